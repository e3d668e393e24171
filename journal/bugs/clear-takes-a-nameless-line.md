---
topic: Saved data is lost, or a node is stuck
summary: "the empty name was taken for an object's."
---

# Clearing a guest took a nameless item from the shopper

*2027-01-09. Status: fixed. Found by independent testing by a model, of carts.*

## How it showed

A guest was cleared after the login, with an earlier context whose only item was `""`. The shopper lost that line: 10 of 10, with no fault.

## Cause

Objects need no shadows, and were told by their empty field. So the clear saved none, and passed for a removal that the merge had missed.

## Fix

Objects are told by their key space. It costs nothing.

## Tests

`clearing_a_guest_whose_item_has_no_name_takes_nothing_from_the_shopper`.
