# Merging a guest's cart can go wrong for good

*2027-01-05. Status: open.*

## How it showed

A merge whose read is stale brings back what the guest had removed, counts a line again if its quantity was changed meanwhile, or clears details that
it has not moved. With no fault, two merges at once move one line into two carts, and a merge that is repeated with its idempotency key moves what the
guest has added since.

## Cause

A merge is a read and two writes, and acts on a degraded read too (`api/src/merge.rs`). A graft carries only what is live, so nothing that the guest
removed or replaced later reaches the shopper's cart (`causal/src/graft.rs`). The idempotency key is ignored.

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_merge_in_a_cut_does_not_bring_back_what_the_guest_removed`
- `merges_on_both_sides_of_a_cut_count_a_line_once`
- `a_merge_in_a_cut_keeps_the_details_that_it_has_not_seen`
- `a_guests_line_is_merged_into_only_one_cart`
- `a_merge_that_is_retried_with_its_key_leaves_what_the_guest_has_added_since`
