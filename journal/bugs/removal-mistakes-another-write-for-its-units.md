---
topic: Saved data is lost, or a node is stuck
summary: "it took another line's write for the units that a decrement had seen."
---

# After a revert, a removal raised a quantity

*2027-01-06. Status: fixed.*

## How it showed

A separate check of the causal rows found it by random search. Three mugs are lowered by two. A node is [reverted together with its witness](revert-loses-a-write.md), and gives the mugs' dots
to tvs. A read has the tvs and the lowering, and not the mugs. A removal of the mugs with that context left three, where there had been one.

## Cause

A context [leaves out a lowering whose units it has not seen](removal-undoes-a-decrement.md). `Row::for_context` asked only whether the row knew those dots, and it knew them as tvs. So the removal ended the tickets and no mug.

## Fix

Units whose dots are live or superseded in another line count as not seen (`Row::has_in_another_field`). Only a dot that was issued twice can be so.

The first fix counted only live dots, since the search never replaced its tvs. Another check gave them a `set`, and on six real nodes a removal then left three mugs in 40 of 120 carts.
`a_removal_spares_a_lowering_whose_units_it_knows_only_as_a_replaced_write` shows that.

## Tests

`a_removal_spares_a_lowering_whose_units_it_knows_only_as_another_write` failed before. The check's search runs each history with and without tvs on some of its dots. Of 60,000 that have removals or sets, 74 ended with too many mugs, and 3 do now.
Those 3 end right with the first attempt at [another bug](moved-units-come-back.md), which is open.

A second search gave two or three issuers the same dots, and compared each ending with that of issuers that share none. Of 100,000 endings, 8 became right and 11 became wrong. Five of those 11 were traced. In three the undone lowering had made up for
an add that was lost to a known collision. In two a later write took other dots, and so met a known collision.

## Cost

Making a context looks up the runs that each account names. No format changes.
