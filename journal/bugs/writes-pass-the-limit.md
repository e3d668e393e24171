---
topic: Bounds
summary: "issuers count what is on its way, and doubt has a ceiling."
---

# Concurrent and keyed writes passed the limit on a cart without bound

*2027-01-05. Status: fixed.*

## How it showed

On a healthy cluster, 120 clients each finished an `HSET` of 1 MB on one empty cart at the same moment, and the cart grew to dozens
of times its limit. With one owner down, ten adds of 7 MB with idempotency keys were all saved in one cart.

## Cause

- An issuer judged each request against its own copy, which shows nothing of the writes that it has just given dots. So did the
  coordinator's read. A write that had been checked was then accepted however large the cart had become.
- A keyed write may be a retry whose record is on any one owner. So while an owner was down, every one was accepted.

## Fix

- An issuer remembers the growth that it has promised, until the write comes, is cancelled, or is 10 s late (`replica/promised.rs`).
- A check holds only until the cart, with those promises, has grown by one more limit. After that the write waits 50 ms and is
  checked again, by when a read shows the others. A promise never refuses a write: only a read does. If the promised writes have not
  come by the check's deadline, the write is accepted.
- Doubt has a ceiling, of four times the limit and at least 256 KiB. A keyed write that the read shows to pass it is put to every owner
  in reach, and a busy one is waited for. It is refused if none has its record.

The 120 writes now leave 3 or 4 MiB.

**What cannot be bounded.** Each side of a split can fill a cart, and no merge may be refused. A cart that cannot be read may have been
cleared, so an add to it must be accepted. A fallback that gives dots knows only its own copy. That is why
[a row of any size must travel](large-row-never-travels.md).

## Tests

In `testing/sim/tests/traps/full_carts.rs`, with four planted bugs:

- `writes_that_are_made_at_once_take_a_cart_only_a_little_past_its_limit`
- `keyed_writes_stop_at_a_ceiling_while_an_owner_is_down_and_their_retries_are_not_refused`
- `over_the_ceiling_a_retry_is_put_to_every_owner_in_reach`
- `a_write_is_not_refused_for_others_that_were_promised_room_and_never_came`

## Cost

- Over the ceiling, the retry of a write whose only record is on an owner that is down, or has not answered in 5 s, is refused. The first
  attempt appears later. `a_cart_far_over_its_limit_knows_a_retry_whose_only_record_is_out_of_reach` shows it, and is expected to fail.
- In a burst of writes that together pass the limit, later ones wait, up to 2 s more for each MiB of excess. They are then judged against the earlier
  ones. So concurrent sets of one field, whose values are all kept, can be refused where all used to slip in.
- The messages `Allocate` and `Allocated` have changed. The disk format has not.

## Independent attack

No refusal of an add to a cart with room was found. In `a_hot_cart_takes_ordinary_adds_while_large_writes_are_promised_room_and_lost`, seven
coordinators make 1,400 adds while more than the limit is promised to writes that do not come. Each is saved within 2 s, at a limit of 100 KB.
The three planted bugs whose places were rewritten plant the same faults as before.
