---
topic: Bounds
---

# Idempotency keys grew a hot cart for as long as a cut lasted

*2027-01-10. Status: fixed.*

## How it showed

Load testing of a hot cart's metadata found a stand-in's row going from 2,809 to 7,981 bytes in 15,000 edits. With edits that crossed the cut, owners and contexts grew too.

## Cause

There were two. A stand-in that lacked over 2,048 of a cart's receipts was never sent the row that it asked for. And each receipt that an edit brought across the cut was an island in the row.

## Fix

[Arrears](../troubled-hot-carts.md#arrears) and [copies](../troubled-hot-carts.md#copies).

## Tests

`a_stand_in_does_not_grow_with_the_edits_of_a_cart_that_has_many_receipts` and `receipts_that_edits_bring_across_a_cut_make_few_islands_and_still_end_retries`. The first case now stays between 1,200 and 1,400 bytes.

## Cost

A heal has about 3% more receipts to move, if a tenth of the edits crossed.
