---
topic: Wrong answers
summary: "a move from a split now stays open for 20 s longer."
---

# A chain of merges kept a removed line

*2027-01-09. Status: superseded, since [a merge takes nothing back](../taking-nothing-back.md). Found by independent testing by a model, of carts.*

## How it showed

One side of a cut removed a line. The other merged that guest into a shopper, and her cart into a third. 68 and 78 of 1,200 third carts kept the line.

## Cause

At the heal both moves fall due at once, on different nodes. The second was closed before the first had been corrected.

## Fix

When the horizon first passes a move from a split, the sweep does not close it. It adds an empty move that is dated 20 s later, which keeps the others open. Version 0.2.0 obeys that too.

At first only a merge that had missed an owner counted as made in a split. 3 and 5 of 1,200 then still failed, all from the cut's first seconds. So a move also counts if the horizon passes it by 10 s at once.

## What remains

This goes by time. A correction that is over 20 s later than the horizon still comes too late. To be exact, the horizon would have to carry each member's progress with corrections, for any length of chain.

## Cost

One more write for each such guest, whose name and moved lines stay on disk for 20 s longer.

## Tests

`a_merge_in_a_cut_follows_the_correction_of_a_merge_into_its_guest`, and the expected failure `a_merge_in_a_cut_follows_a_correction_that_is_a_minute_late`.
