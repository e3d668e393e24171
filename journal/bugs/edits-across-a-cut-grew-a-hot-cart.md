---
topic: Bounds
---

# Edits whose contexts crossed a cut grew a cart with their square

*2027-01-10. Status: fixed.*

## How it showed

Load testing of a hot cart's metadata found it. With new items, 6,000 edits took a context to 106,818 characters. Ninety removals of 199 items took a cart of one line to 8.5 million, and its edits then got 413.

## Cause

An edit kills its own line's dots, and buries the context's other dead dots under that line's tag. The far side never sees those, so they stay, cut into ever more groups with ever more tags.

## Fix

[Attestations](../seals-and-attestations.md#attestations).

## Tests

`a_cart_does_not_grow_with_edits_whose_contexts_cross_a_cut`, `nor_with_new_items_that_are_removed_on_the_other_side` and `half_of_a_request_that_one_disk_had_is_not_taken_for_saved`. The two cases now end at 2,806 and 2,338 characters.

## Cost

See the decision.
