---
topic: Security
summary: "a burial waits for dots that were lost. Keying the hash by the cart's name failed."
---

# A deleted cart can keep a hash of an item's name

*2027-01-05. Status: open.*

## How it showed

In a review of [burials](request-seen-in-part.md#fix). A test then found four bytes of the hash of "mug" in a cart that had been cleared.

## Cause

A burial waits for its dots, under a hash of each field that its edit replaced. Dots that were only on a lost disk never come. Nothing tells them from dots that are late.

## Fix

None. A clear could take the buried dots for dead, but they may be a saved line that its shopper never saw, whose removal was never saved. It could drop the burial, but the removed item would then be back if its dots were only late.
So the cleared row must go on telling that item from others, and can hide it only under a secret that a late write brings along. The cart's name is the only one.

## Tests

`a_cleared_cart_keeps_nothing_of_an_item_that_was_edited_after_a_lost_removal` is expected to fail.

## Cost

None.

## Attempts that failed

**Keying the hash by the cart's name.** A row was given its name in memory wherever it is decoded, and old hashes were still matched. The simulator's stories and searches passed, once its own rows were given names too.
But two copies that have both erased the name can no longer match a burial to a dot, and such a copy can still have dots in a field: superseded ones, and a lowering's. The searches met that in 68 comparisons.
A test then merged a burial of the mug with a superseded mug. With the name that dot died. Without it the burial was dropped, and the row kept the word "mug" in full. So the order of merges came to matter, and a deleted cart could keep more than it does now.
Any place that decoded a row and forgot its name would also have brought a removed item back, in silence. It was undone.

Not built: a sweep could take buried dots for dead once every member has handed over all that it held, as it destroys [expired carts](../../crates/protocol/src/expiry/horizon.rs). Dots that have not come by then are on no disk. That needs an index of the rows with burials, and a date for each.
