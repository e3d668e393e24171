---
topic: Wrong answers
---

# A merge ignored a huge negative number, and drops a line that was lowered to zero

*2027-01-06. Status: fixed, the second by [tickets that carry their views](../views.md). Found by a separate check of the clients.*

## How it showed

1. A shopper had 5 mugs, and a guest -2^62. The merge succeeded, and the shopper still had 5.
2. A guest added 2 mugs and took 2 off with `HINCRBY`, which leaves the field with 0. After the merge neither cart had the field.
3. A shopper had set a field to -3, and a guest to 0. After the merge it showed 0.

## Cause

1. A [graft](../grafts.md) turns a number into that many units, and a lane holds fewer than 2^48. A larger debt was brought as a value, which the shopper's larger one hid. Only positive quantities were checked against a limit.
2. A graft leaves behind the units that lowerings have taken, and nothing else was in the line.
3. That is as documented. A 0 is not a quantity but a value, which is set beside the shopper's. Of concurrent numbers the largest shows, and HTTP lists both under `concurrent`.

## Fix

A merge is refused, with nothing moved, if the guest has a number as far from 0 as 2^48. Smaller debts were exact already.

## Attempts that failed

The line that was lowered to zero was brought as one unit and one that is owed, which adds nothing to any quantity. The tests of grafts and merges passed. But lowerings can take that unit: when two of them each took 2
of the shopper's 3 mugs, the line went to -1 and not to 0, and the next add did not show. That is worse than a missing 0, so it was undone.

Bringing it as the value 0 would hide a shopper's negative number, as in 3, where today the sum is right. That was not tried.

## Tests

`a_negative_quantity_is_taken_off_exactly_or_refused`. `a_merge_brings_a_line_that_was_lowered_to_zero` is expected to fail.

## Cost

Such a guest's cart cannot be merged until that field is removed.
