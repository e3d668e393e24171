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

A second tester then lost 7 of 344 lines that moved only once: the last pass took their old cart for another gain. It now takes a cart that has lost something too only if that has gained a line which the second pass dropped. The names of those are kept as hashes, 8 bytes each.

## What remains

A line is still missed if it moves during all three passes, or twice and into a cart that loses another, or if its old cart gains a dropped line during the last. And it is in two carts if each is exported from a moment when it had the line.

No number of passes ends that. Let the export read cart A and then cart B, whatever else it reads. A line that is in B for the first read and in A for the second gives the same answers as no line. One that goes the other way gives the same answers as two.
Contexts would show that a cart has changed, but in a shop that is open some always has.

| Option | Verdict |
|---|---|
| Fail if anything has changed | Every export of an open shop would fail, and the manual has always allowed those |
| Unite the reads of a cart in the last pass | No line is lost, but the file has [carts that never existed](export-omits-carts.md#lines-that-move) |
| Read every node's disk as of one cut | It is exact, and is what `backup` and `export --from-backup` do. For the plain export it would need an admin's token, hold writes up, and could not resume. Not built |

Two expected failures show what is left.
