---
topic: Wrong answers
summary: "it moved only what its first read had shown."
---

# Edits during a merge were miscounted, or got the wrong deadline

*2027-01-09. Status: fixed while requests take turns, now [however busy the guest is](../exclusive-checkouts.md#a-guest-that-never-rests). Found by independent testing by a model, of clients.*

## How it showed

With no fault, through one node:

| During a merge | Outcome |
|---|---|
| An add to the cart's only line, which `items` names | It expired with the emptied cart, 100 times of 100 |
| An add with `EXPIRE NX` | It never expired, 100 of 100. [An earlier fix](requests-race-with-a-merge.md) caused that |
| 2 added to a `plain` 4 | The shopper got 6, and the guest kept 2 |
| A decrement and an add, or a decrement below zero | The shopper got units that had been taken off |

## Cause

A merge has its turn at its last read, but moved only what its first had shown. An edit in between came before the merge by its answer, and after it by its effect.

## Fix

A merge claims anew if any of its first five reads shows a write that it would have moved. So it moves all that its turn finds. A `plain` field that has changed is always claimed anew.
A merge with `items` that leaves no line now counts as emptying the cart.

## Cost

Up to four more rounds each time. Without the bound, a guest that is written all the time could never be merged.

## What is left

A guest that is edited throughout a merge uses up the bound, and its last edits fare as before. `EXPIRE NX` in another data center takes no turn with the merge, and can still leave its line without a deadline.

## Tests

`an_add_beside_the_move_of_a_carts_only_line_does_not_expire` and `an_add_that_has_its_turn_before_a_merge_moves_with_the_rest`.
