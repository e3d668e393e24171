# A deleted cart can keep a hash of an item's name

*2027-01-05. Status: open.*

## How it showed

In a review of [burials](bug-request-seen-in-part.md#fix). A test then found four bytes of the hash of "mug" in a cart that had been cleared.

## Cause

A burial waits for its dots, under a hash of each field that its edit replaced. Dots that were only on a lost disk never come. Nothing tells them from dots that are late.

## Fix

None has been built. A clear could take the buried dots for dead, but they may be a saved line that its shopper never saw, whose removal was never saved. It could drop the burial, but another copy would bring that back.
A hash that is keyed by the cart's name would be of no use once that name is erased, and changes the format of rows.

## Tests

`a_cleared_cart_keeps_nothing_of_an_item_that_was_edited_after_a_lost_removal` is expected to fail.

## Cost

None.
