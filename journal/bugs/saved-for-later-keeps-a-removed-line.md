---
topic: Wrong answers
summary: "a move of some items no longer takes that for an emptying."
---

# A line that was saved for later missed its removal

*2027-01-09. Status: superseded, since [a merge takes nothing back](../taking-nothing-back.md). Found by independent testing by a model, of carts.*

## How it showed

One side of a cut removed the hats, and the other then saved them for later. They stayed in the list: 10 of 10. With a new quantity of 5 in place of 3, and a move there and back, the cart had 8.

## Cause

A move of which nothing was left counted as an emptied guest, to spare a shop that tidies up line by line. For a move of one line, that is any removal.

## Fix

That rule no longer applies to a merge with `items`. Later removals are spared by [their dates](tidying-takes-a-line.md), so this begins with level 12 too. It costs one bit in the move.

## Tests

`a_line_that_was_saved_for_later_follows_its_removal`.
