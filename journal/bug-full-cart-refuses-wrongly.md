# A full cart can refuse wrongly

*2027-01-05. Status: open.*

## How it showed

The retry of a stored write is refused as too large if no owner has the first attempt's record yet, as when that is on fallbacks. The client is told
that nothing was written, and the first attempt then appears. On the small side of a split, a cart that was cleared on the other side still counts as
full.

## Cause

Only owners are asked for the record, and a degraded read counts as proof that the cart is full (`protocol/src/coordinator/size_check.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `the_retry_of_a_write_that_was_saved_on_fallbacks_is_not_refused`
- `a_cart_that_was_cleared_across_a_split_refuses_no_add`
