---
topic: Wrong answers
summary: "an edit says which removals it only repeats."
---

# An add was told of units that had been removed

*2027-01-09. Status: fixed. Found by a model's review of [turns](../keeping-turns.md#what-is-left).*

## How it showed

Only stand-ins had a cart's `DEL`. An `HINCRBY` raced with a second `DEL`, and was told 102 for 2. If the first had emptied the cart, it was told the quantity after later commands.

## Cause

The home sifts later writes out of an add's recount. It took all that such a write ended for that write's own work, though a clear repeats every removal that it has read.

An add that goes round again to amend its stamp dropped its first report if that was in doubt. It was then recounted from its second turn.

## Fix

An edit's entry tells the home which dots its read had found ended, and the home's copy had not (`Item::Found`, at level 12). No sift undoes those. An amended add keeps its first report, and is recounted from its first turn.

To answer nil whenever a sift undoes an ending was not built. The stories of turns ask for the number there.

## Cost

One small message in the data center, for each edit whose home lacked a removal.

## Tests

`an_add_is_not_told_of_removed_units_whose_removal_a_later_edit_repeats` fails without either part.
