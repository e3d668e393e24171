---
topic: The disk
---

# Nobody votes on a copy with holes, unless enough others are whole

*2027-01-08. Status: current.*

**Decision.** Each copy of a partition is whole, unproven or holed, and says which in every sync. An owner that meets holes, its own included, votes only if all but W − 1 of the owners are whole.
Otherwise it takes writes and answers no read, until the files are read or an operator gives them up.

## The problem

Catching up takes whatever the sources have for all that there is. A node knew of its holes only while it was the sole owner, since it worked them out from the present ring.
When all three owners lost the same tables, 100 of 100 strict reads showed saved carts as empty, the cluster called itself settled, and the folders into which the tables could have been put back were deleted.
The same happened when two nodes joined a last owner that had lost a table.

## The design

- A vote stores that the copy is **whole**. A salvage that could not read everything deletes those notes, and so does dropping a partition's rows.
- A copy with no such note is **holed** while the node keeps unread files. That needs no member list, which the salvage may have lost.
- An owner that is held up stores whose holes it waits for, and on which disk. A sync in which that disk has no holes ends the wait. If the disk is removed or wiped first, the holes become the owner's own.
- `cartwheel repair --accept-loss` marks as whole every copy that is held up. Deleting the unread files ends that node's holes, as before.
- A whole previous owner counts in the place of an owner that is new. So a join during a salvage needs no operator.

Since such a copy does not vote, the four checks for holes in reads and listings are gone, and so is the refusal to answer a sync.

The inventory of tables now names the last commit that they hold. One that is behind the tables is not believed, unless the log has the commits between.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| A bit that every heir copies | Heirs give it back to each other, so putting the table back would clear nothing |
| No inheritance: the holed node speaks for itself | Removing it, or wiping the owners one by one, shows the carts as empty |
| Take "has moved in" for "whole" | A join beside a restarting owner resets that, and a lone node of format 4 has it despite its holes |
| One whole voter is enough | It may have been cut off while the other two saved a write. `one_whole_owner_does_not_fill_the_holes_of_two` tells that story |

## A wrong guess

A node first told a backup of holes only where they had held up its vote. But that is known only once it has synced with the other owners. A backup that was taken a second after all three had lost
their tables said `every_write`. A copy now counts as holed from the node's start until it is whole.

## Cost

A byte for each run of like partitions in a comparison, and a four-byte entry for each owned partition. Two salvages at once, or a salvage while another owner is wiped or replaced,
now stop strict reads of the shared partitions until an operator acts. Before, the third owner's copy was taken for complete, as it usually is.

## Limits

A whole copy on a disk that was put back counts as whole. An heir that never synced with the holed node before its removal inherits nothing. With W = 1, all the other owners are taken for enough.
A cluster's only member still reports `settled`, since it has nobody to catch up with, though `cartwheel status` says that it is failing.
