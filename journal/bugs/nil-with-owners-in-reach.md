---
topic: Hangs, crashes and refusals
summary: "it reads its line for as long as its 2 s allow."
---

# `HINCRBY` answers nil with healthy owners in reach

*2027-01-05. Status: fixed.*

## How it showed

Seven adds in the recorder's `leases` (seed 320110) were answered with nil in the first 1.5 s of a cut, while two of their owners were in reach.
One in `crashes` (seed 320111) came just after an owner's pause, with another owner dead. All were saved, and each took 0.53 to 1.35 s. The machine was overloaded.

## Cause

The simulator shows two. The first fits the times above, though the records cannot prove which it was.

- An add that may not know its whole line reads it (`coordinator/recount.rs`). It gave that read 500 ms, even with over a second of its 2 s left.
- An add that W owners had confirmed was answered at once, even if none of them was fit to report. Two owners that had just restarted so outran the third, which knew the quantity.

## Fix

The read may now take until the add is 1.6 s old. An add that has no report also reads its line, if an owner that is not down has yet to confirm it.

A nil remains if that read takes longer, and no fix is possible. The only copy of an earlier add may be in reach and over 2 s away. A number would then be wrong,
and a later answer breaks the promise of 2 s, after which stock clients send the add again and it counts twice.

## Tests

- `an_add_waits_for_slow_fallbacks_rather_than_leave_its_quantity_unknown` and `an_add_that_two_restarted_owners_confirm_is_told_its_quantity_by_the_third` got nil before the fix.
- `an_add_is_answered_in_time_and_with_no_quantity_if_fallbacks_are_too_slow_for_both` holds the limit.

## Cost

Such an add is answered later: after up to 1.6 s in all. While the two nearest owners of a key catch up, each add to it makes a read, and waits for the third.

## Attempts that failed

The simulator gave the right quantity with an owner cut off, with one dead and one paused, with two behind slow links, and with the holders of a mark cut off.
It takes holders that are slow and known to be alive.

Waiting until the age of 1.8 s made four seeds of the search answer after 2.06 to 2.11 s. In the one that was traced, the coordinator's clock had jumped, which stops a request's age for up to 300 ms.

## An add that is late anyway (2027-01-08)

With one owner down and the others 2 s away, an add is saved after over 3 s, and then gave its read 0.8 s. Stock clients that resend have done so by then, so the nil bought nothing.
Such an add now waits for its owners' round trip as well. One that is saved between 2 and 3 s does not, since go-redis would resend it meanwhile.
