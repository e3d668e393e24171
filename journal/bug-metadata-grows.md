# A cart's metadata can grow without bound

*2027-01-05. Status: open.*

## How it showed

Overload took a hot cart's context from 763 to 27,694 bytes for good, and to 219 KB at 600 nodes. With no fault, adds to a cart of 20,000 lines grow
its context until a node refuses to take it back, so the cart cannot be cleared with it. A cart also
[gains bytes](../docs/known-defects.md#metadata-that-grows-with-time) with each restart of a writer, each retry that was stored twice, and each merge.

## Cause

Late owners probably push the numbering of writes onto fallbacks (`protocol/src/coordinator/write/allocate.rs`). An actor has too few lanes for so many
busy lines (`causal/src/lanes.rs`). A row never forgets an actor, since forgetting has lost writes before.

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `overload_does_not_grow_a_hot_cart`
- `adds_to_the_lines_of_a_large_cart_do_not_grow_it`
- `a_cart_does_not_grow_with_the_restarts_of_its_writer`
- `a_cart_does_not_grow_with_retries_that_were_stored_twice`
- `a_cart_that_is_cleared_keeps_nothing_of_the_guests_that_were_merged_into_it`
