---
topic: Hangs, crashes and refusals
summary: "a degraded read holds a cart only to four times the limit."
---

# A full cart refused wrongly

*2027-01-05. Status: fixed.*

## How it showed

The retry of a stored write was refused as too large if no owner had the first attempt's record yet, as when that was on fallbacks. The client was told
that nothing was written, and the first attempt then appeared. On the small side of a split, a cart that was cleared on the other side still counted as
full.

## Cause

Only owners were asked for the record, and a degraded read counted as proof that the cart was full (`protocol/src/coordinator/size_check.rs`).

## Fix

A degraded read holds a cart only to its ceiling, which is four times the limit. If the read is refused or late, the write is accepted. The error says that *this attempt* wrote nothing, since an earlier one may be in flight or out of reach.

The read [asks the fallbacks that hold the cart's degraded writes](reads-miss-degraded-writes.md), and [gives the owners](retry-counts-twice.md) any record that it meets there.

## Tests

- `a_cart_that_was_cleared_across_a_split_refuses_no_add`
- `the_retry_of_a_write_that_was_saved_on_fallbacks_is_not_refused`

A story that expected the small side of a split to refuse now expects it to accept.

## Cost

The small side of a split lets a cart grow to its ceiling. One that is over the ceiling there is still called full if it has been cleared on the other side.

## Attempts that failed

- **Making the check's read strict.** On the small side it always failed, so a cart there grew without end, and each write waited 700 ms.

## Independent attack

That growth was found by `a_cart_stops_at_the_ceiling_on_the_small_side_of_a_split_and_then_reaches_every_owner`, which failed before the ceiling was put back.
