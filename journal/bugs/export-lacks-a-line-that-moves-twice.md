---
topic: Saved data is lost, or a node is stuck
summary: "the third pass is always made. An export is still no snapshot."
---

# An export lacked a line that moved twice

*2027-01-10. Status: partly fixed. Found by a model, in an audit of weakened promises, and a trial of the manual as a shop.*

## How it showed

One line in 1,080 moves was in no cart of the file, and 182 were in two or three. The export exited with 0. Its failing test had been turned into one that demanded the loss.

## Cause

A line can dodge the first pass with one move, and the second with another. The second may then see no change at all, and the third was made only after certain changes.

## Fix

The third pass is always made, so a line that moves twice stays put through one of them. A quiet export costs half as many reads again. `an_export_has_a_line_that_moves_twice` is back as it was.

## What remains

A line is still missed if it moves during all three passes, or leaves a cart that gains another during the last. And it is in two carts if each is exported from a moment when it had the line.

No number of passes ends that. Let the export read cart A and then cart B, whatever else it reads. A line that is in B for the first read and in A for the second gives the same answers as no line. One that goes the other way gives the same answers as two.
Contexts would show that a cart has changed, but in a shop that is open some always has.

| Option | Verdict |
|---|---|
| Fail if anything has changed | Every export of an open shop would fail, and the manual has always allowed those |
| Let the last pass take only carts that have lost nothing | It trades a line that leaves such a cart for one that has come to it |
| Read every node's disk as of one cut | It is exact, and is what `backup` and `export --from-backup` do. For the plain export it would need an admin's token, hold writes up, and could not resume. Not built |

Two expected failures show what is left.
