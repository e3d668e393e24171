---
topic: Saved data is lost, or a node is stuck
summary: "a line now leaves its cart only if the other has it."
---

# A move could leave a line in neither cart

*2027-01-09. Status: fixed. From level 13 [a merge sends every line](../sending-every-line.md), which closes what remained. Found by independent testing by a model, of carts and of suspected losses.*

## How it showed

1. A save-for-later stopped halfway, at a kill or a client's reset, and the shopper removed one of the two copies. Her next save took the other: 17 of 17.
2. After such a stop, a move back with `max` and the first move's retry emptied both lists: 9 of 9.
3. A login with `max` or `plain` on the small side of a cut emptied both carts, if the shopper's had been checked out or had expired on the large: 10 of 10.

## Cause

A merge cleared its source whatever its graft had brought. In 1 the graft had dots that the receiving cart had already removed, or a merge of other `items` settled a claim that was not its own.
In 2 and 3 the terms sent nothing, since they counted on a line that was on its way out, or gone.

## Fix

A line leaves its source only if this request knows that the receiving cart has it (`causal/src/claim/receiver.rs`).

- A new merge gives a line whose first copy was removed new dots, and moves those. A retry leaves it in the source, since the shopper may have bought the first copy.
- Only the retry of a whole merge follows a removal from the source. So a claim now ends with 8 bytes for its request. Version 0.2.0 never reads past a claim's third row, so this needs no level.
- With `max` or `plain`, a line stays if the receiving cart's own is under a claim, or was seen by a degraded read.

To refuse those merges would have been simpler, but fails logins in every split.

A second independent test found two more ways, which are fixed. A majority's read can miss a checkout on the small side, so a line also stays if an owner of the receiving cart is silent
(`max_on_the_large_side_leaves_the_guest_its_line_once_the_cut_is_noticed`). And a whole merge with no key passed for the retry of one with `items`, so the request includes the terms (`a_whole_merge_with_no_key_is_no_retry_of_one_that_had_items`).

That test found two further ways, and reading the code a third. They were fixed later.

- Dots that the receiving cart had moved on counted as delivered, even if they had come back to the guest and a decrement had taken them there. They no longer count if the guest's line has lost units that the receiving cart never had.
  That was half of it: 7 of 13 real carts still lost the line, seconds later. There the decrement had taken the original units. The merge took their first copy back, and two corrections followed that round to the units which it had just moved.
  So a decrement is not followed into units that have moved on (`a_half_moved_line_outlasts_a_move_back_a_decrement_and_a_new_move`).
- A first copy that was lowered to zero is still live, and passed for a line (`a_copy_that_was_lowered_to_nothing_counts_as_removed`).
- The large side trusted its read until it had noticed the cut. With `max` or `plain` it now asks every owner (`max_on_the_large_side_leaves_the_guest_its_line_as_a_cut_begins`).

A third test found that the first rule also held for units that were lowered before the first move, so such a line moved twice. It now counts only units that the first claim lacks (`a_line_that_was_lowered_before_it_was_half_moved_moves_once`).
And a line was still lost if its first copy had been set to zero, or both copies were lowered (`a_half_moved_line_that_a_merge_would_leave_at_zero_is_moved_anew`).

The simulator's search of merges found the opposite, in 1 run of 1,500. A retry left a whole line with the guest, and yet sent the units that had been added to it since, which were then in both carts.
It now sends nothing of such a line (`a_retry_brings_no_new_unit_of_a_line_that_it_leaves`).

## What remains

No read finds a removal that only fallbacks beyond a cut have (`max_does_not_rely_on_a_line_whose_removal_only_fallbacks_have`, expected to fail).
We tried having `max` bring all of the guest's units, with tickets that see only the shopper's. That test then passes. But a correction takes the units back and leaves the tickets, which take the shopper's own:
she had 0 mugs for 2 in `a_degraded_merge_with_max_follows_a_removal`, and 2 for 3 in `a_merge_with_max_is_corrected_to_the_larger_quantity`.
Corrections, retries and twins would each have to end those tickets, and details and `plain` would still need a cure. We went no further, and undid it.

## Cost

A line may stay in both carts until it is moved again. At first no move recorded such a line, so what `max` had added to it followed no removal. From level 12 a move that hides nothing does (`a_degraded_merge_with_max_follows_a_removal`).
It follows no decrement or new quantity. The guest's copy still shows, and those have no date, so a later one would take from the shopper.
 A merge with `max` or `plain` waits for the farthest owner, which takes about 1.75 s as a cut begins, and reads twice while one is away. Giving new dots takes a few more rounds. A merge that is not degraded saves its last write on a majority, even with `w=1`.

## Tests

`a_new_merge_brings_a_line_whose_first_copy_was_removed`, `a_retry_leaves_a_line_whose_first_copy_was_removed`,
`another_merge_does_not_follow_the_removal_of_a_line_that_was_in_both_carts` and `max_does_not_rely_on_a_line_that_may_have_left_the_receiving_cart`.
