---
topic: Saved data is lost, or a node is stuck
summary: "a store now ends it."
---

# A replaced twin's trace passed for a line

*2027-01-09. Status: fixed. Found by the random model of merges in a split.*

## How it showed

An add was sent through both sides of a split, and one side replaced it. Much later, the removal of the guest's last line beyond a cut took that line from the shopper.

## Cause

The other twin is superseded at the heal. Whatever had removed or moved its line had not seen it, so it stayed, with the item's name. A context cannot tell that from a line, so the removal did not count as an emptying.

## Fix

A store ends what is superseded in an item that has nothing live (`Row::burying_traces`). A `set` always travels with what it replaces, so that `set` has been removed. While a move is open its lines are still live, and a read hides such a trace with them.

We did not change contexts, since expired lines are shown as superseded too, and a removal must end those.

## Cost

One more pass over a row that has superseded dots, at each merge.

## Test

`removing_the_last_line_beside_a_replaced_twin_takes_nothing_back`, which had been expected to fail.
