---
topic: Wrong answers
summary: "the small side of a cut settles no record, and those that it had settled are woken to go with their rows."
---

# A retry counted twice just after replaced owners were back

*2027-01-05. Status: fixed in part.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, one attempt of `33.84` on `l2562-3` was stored through west-1, and the other through the old east-2, which was cut off.
1.1 s after the heal an `HGETALL` through west-2 showed 6,000 for 3,000. A read 0.2 s later was right.

## Cause

Two owners were replaced while they were cut off with a member, which stood in for the third. They still voted, so an attempt's idempotency record seemed to be on a majority, and the fallback let go of its own.
After the heal it handed the dots to the new owners with no record. Both attempts counted until the replaced processes had handed theirs over.

## Fix

Owners on the small side of a cut may have been ousted unawares. Reads and the replies to writes already allowed for that, and now records do. A coordinator that has lost most of the cluster calls no record safe.
And what an owner confirms to such a node counts toward no majority until every owner has it, or the panel has agreed that nobody was ousted. So the record stays unsettled, and travels with its dots.

## Tests

`a_read_does_not_count_a_retry_twice_just_after_replaced_owners_are_back` was expected to fail, and now passes. Each half of the fix has a planted bug. Of 64 seeds of that story, 21 showed the bug, and none does now.

## Cost

Where a small side has two of a key's three owners, its records are delivered to the third after the heal, as those of keys with one owner there always were.

## An attempt from before the cut was known

*Added 2027-01-06.* A separate check of the fix above found this. An attempt that is saved before its side knows of the cut has a settled record. If it was on only two owners, and both were replaced,
its dots reached the new owners before its record. They came from the replaced processes, and more often from the fallback that had stood in for the third owner. Reads counted both attempts after 21 heals of 32, in up to 31 reads that were 10 ms apart.

Such a record was already kept dormant on the two owners. Now the fallback keeps it so too. A node wakes a partition's dormant records as *unsettled* before it hands off any of its rows,
if it has been ousted itself, or has seen most of the owners removed or given another disk while it had those rows (`background/handoff.rs`). They then travel with their dots, so no row waits for a delivery. None of the 32 heals shows the bug now.

`a_read_does_not_count_a_retry_twice_whose_first_record_was_settled_on_two_replaced_owners` was expected to fail, and now passes. It has a planted bug for the fallback's half,
and `two_replaced_owners_hand_off_no_row_without_the_records_that_only_they_have` has one for the other. Mending the replaced processes alone left 18 heals of 32.

**Cost.** While an owner is away, a fallback writes each keyed write's record twice, as the owners do. An ousted process sends its dormant records to every owner, where it sent them only to its successor.

## What is left

These were found by reading the code. Each needs the same two ousted owners.

- A fallback counts the oustings in memory. One that restarts between hearing of them and its handoff sends the dots alone, and both attempts count until a replaced process is heard from. `a_fallback_that_restarts_after_two_owners_were_replaced_hands_off_its_records_too` is expected to fail.
- Waking stops while 65,536 records are unsettled on the node. The rows go all the same, since a saved write must not stay out of sight for long.
- A read that asks the fallback for another write's sake gets the dots before the records are woken.

## Independent attack

- **The fix kept a small side's records unsettled for as long as any owner was down.** After the heal, strict reads of a cart with over 8,192 of them were refused until that owner was back. A node now counts what was
  confirmed in the cut as soon as its panel agrees on who has been ousted. `the_records_of_a_small_side_settle_after_the_heal_although_an_owner_stays_down` has a planted bug.
- Objects, and attempts whose coordinator restarted before it answered, counted once in 12 seeds each. An attempt at the start of the cut did not, until it was mended as above.
- The recorder's `undead` with seed 340101, on a very busy machine, had no avoidable double count in a read that was not degraded, and no avoidable miss. One degraded read counted a retry twice, two writes took 2.3 s,
  and four retries were refused as too large after an attempt through a node that was replaced or removed while it ran. Those were not traced, but for [the refusals](full-cart-refuses-a-retry.md).
