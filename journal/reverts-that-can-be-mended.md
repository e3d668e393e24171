---
topic: Carts and causality
summary: "a refused edit, a twin, a decrement and a put in a pile are kept. A saved edit under a removed dot is not."
---

# Four losses after a revert that no proof excused

*2027-01-09. Status: current, but for the refused set or put, which [a later mechanism](stranded-edits.md) now mends along with saved ones.*

**Decision.** [Two proofs](bugs/revert-loses-a-write.md#why-no-fix-is-complete) excuse like writes, replaced ones and older removals after a node is put back together with its witness. Four other cases had been listed with them, and are now mended. One more stays open.
All were tried in the simulator alone.

## A refused set or put

The home merges its delta, and then hears that it was reverted. The new dot is dead elsewhere, so the delta only took away what it replaced.

The home now keeps such deltas, up to 1,024, and asks the other owners for their copies. Whatever removes a write also ends what that replaced in its own field. So a copy that has the new dot dead and a replaced one live has never met the delta, and the home merges it again under the dots of a collision.

| Option | Why not |
|---|---|
| Save every such delta again | Under load, every snapshot has writes under way. The lost past has finished them, and those that it then removed would come back |
| Look at the home's own row after it has caught up: the old value is superseded and not dead | A put or a clear kills what it replaces, and leaves no such sign |
| Make that test in every merge | [See below](#what-is-left) |

The first build took a replaced dot in any field for proof. A check by another model showed that a write of two changes, under way at a snapshot, then came back after the removal of one.

A context from the lost past can also have the very dot that its write is offered, which then ends itself. The entry sees that, and takes an actor of its own.

## A twin

An alias that arrived after one twin had moved was dropped, and the other twin then moved without it. [No rule of merging](bugs/revert-loses-a-write.md#a-third-independent-attack) can mend that order, but only the store caused it, by filing receipts before their row.
It now merges the alias with that row too. So the test of rows in that order is replaced by `a_twin_that_brings_its_alias_after_that_has_been_dropped_counts_once`, and by the story `a_twin_that_comes_after_the_other_has_moved_counts_once`.

## A decrement

A view named only the new dots of units that had moved, so it took nothing on a copy that had the old ones. It now names both, as it names both twins.

## A put in a pile

Two copies that had dropped the hashes of two puts with one dot were equal, and no repair compared the values. From level 13, a lane's older versions share a label with the sum of their hashes and the counter that it goes up to.
That is about 15 bytes for each lane, and no further run. A merge keeps the greater label, so copies that have had other versions still come to agree.

| Option | Why not |
|---|---|
| A sum with no counter | A pull that overtakes a put would count its hash twice. The copies would differ again, and a busy pile would be fetched for ever |
| Take a sum from any page | The copies would be equal before the later pages' values were compared. It counts only with the lane's last older version |
| Each put names the hash before it, or those that it drops | With two homes, a hash can be dropped that neither names. It also reads old values in the data path |
| Keep hashes until they have been compared | A replica cannot tell that it has missed a put, since the other hides the gap |

## What is left

A set or put whose dot is dead elsewhere is still lost if the reverted nodes save it, or if its home restarts before it finds out. It removes what it replaced all the same.
The proofs do not cover this where another copy still has the replaced value, since that copy could tell.

Every merge could make the test above, for each line. But it holds only if no kind of removal ever kills a write and leaves what that replaced, and merges, checkouts and expiry all end dots by name.
One exception would bring removed lines back with no snapshot at all, so it was not built. It is now made, and [acted on only with proof of a revert](stranded-edits.md).
