---
topic: Saved data is lost, or a node is stuck
summary: "it now counts the voters of each partition."
---

# A backup counted an empty node as a copy

*2027-01-05. Status: fixed.*

## How it showed

Carts were saved on two owners while the third was down. One of the two then died, and the other was started on an empty disk. A backup said that it
held every write, and lacked all 200 carts.

## Cause

The rule counted the nodes that made no copy, and found fewer than W. It assumed that every other node still had whatever had been confirmed under its name.

## Fix

Each node says in which partitions it votes, and the backup counts those voters for each partition, as a read does. It claims the writes that were not degraded
if every partition has more than N − W voters among the copies. It claims every write only if every member made a copy and let go of nothing: a degraded write may be on
one dead node and one that has lost its disk, and catching up does not bring that back. A node that knows of no founded cluster cannot make a complete backup alone.

## Tests

`a_node_on_an_empty_or_old_disk_is_not_counted_as_a_copy` on real processes, and the unit tests of `coverage.rs`.

One older test demanded a complete backup while one owner was dead and another had restarted and not caught up. That is this bug, if the disk is an old one.
Its run is kept, and must still restore every cart, but the command must now say that it cannot be sure. A second run restarts a node that shares no partition with the
dead one, and must be complete.

## Cost

With one node dead, a backup now claims `writes_not_degraded` where it claimed `every_write`. If an owner that shares a partition with the dead node has restarted or
joined since, the command fails until the dead node is back or removed. The copies are made all the same.

## Attempts that failed

We looked for a way to doubt only empty disks, so that a plain restart would cost nothing. But an old disk looks like any restart, and only the dead owner could tell them apart.

## Independent attack

- A voter's copy could lack rows that it had yet to sync. [That is fixed](backup-before-sync.md).
- A process that was removed or replaced is not asked. A write is missed only if all W of its nodes are such, or have lost their disks, and nothing in the cluster shows that. The statement now says so.
- The tests of an outage had stopped checking degraded writes, which they had checked whenever fewer than W nodes were in doubt. They do so again. The new unit tests cover every case of the old.
