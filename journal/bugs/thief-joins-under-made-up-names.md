---
topic: Hangs, crashes and refusals
summary: "a name with a suffix is never a member."
---

# A thief could join under made-up names

*2027-01-05. Status: fixed.*

## How it showed

By reading the code, and then in two unit tests. One credential put any number of active members on a node's ring. With those, one thief could outvote
[a replaced process](order-to-a-replaced-process.md), and have it forget another machine's removal. A member would also have vouched for them to the others, and no removal of the thief's own name takes them off the ring.

## Cause

A credential admits its name with any suffix such as `~0badcafe`, so that a replaced process can hand over its rows. A joiner's own word needs no hearing. Only a node that was not yet informed checked that such a record is a removed one.

## Fix

Every node ignores a record whose name has a suffix, unless it is removed.

## Tests

`a_thief_joins_under_no_name_with_a_suffix` and `a_thief_outvotes_nobody_under_many_names` fail without the fix.

## Cost

None. No honest node sends such a record. `cartwheel_members_ignored_total` counts them.
