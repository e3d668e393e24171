---
topic: Membership, catching up and repair
summary: "a backup counts the nodes that may have let it down, where it used to fail if there were any."
---

# What a backup covers

*2027-01-04. Status: its rule is replaced by [counting voters](bugs/backup-counts-empty-nodes.md), and the copies are now of [one cut](backup-cut.md).*

**Decision.** A backup no longer needs every node, or a quiet cluster. It counts the nodes whose copies are missing or may have
missed something, works out from W which writes it is still sure to hold, and stores that statement in every copy.

## The problem

`cartwheel backup` failed whenever a node was dead, in 8 tries of 8 during a handoff, and in 1 of 5 during a leave. At 600 nodes one
is always dead and some hint is always in flight, so it would never have succeeded.

The caution had a real cause. Copies are made moments apart. A row can travel from a node that has yet to make its copy to owners
that have made theirs, and then be in none. But the check threw away what a quorum gives: a saved write is at W nodes, and it is
lost to the backup only if *all* of them let it down.

## The rule

Before any copy is made, and again after its own, each node reports how many rows it has let go, whether it has partitions to move
out, and a digest of its member list. A node is *doubtful* if it made no copy, restarted, or let rows go in between.

| Doubtful nodes | The backup holds |
|---|---|
| Fewer than W | Every saved write |
| Any number that handed off only hints. Of the others, too few to be W owners of one key: with the defaults, those of one data center | Every write that was not degraded, since W owners confirmed it |
| Dead nodes anywhere, if no partition has lost W owners, the ring stands still and the others have caught up | The same, since the copies are a read quorum for every key. Our first rule lacked this, and called a backup incomplete for any two dead nodes in different data centers |
| More | Only what some other node held. The command fails, and keeps the copies |

## Options

Only the first was built.

| Option | Why, or why not |
|---|---|
| **Count doubtful nodes** | It changes no protocol, and slows nothing. |
| Have nodes keep their handed-off rows from just before the first copy until their own is made | This is the best, since then only missing nodes are doubtful. It needs a switch with a deadline in the handoff protocol. The counting would stay, as its proof. |
| Stop handoff by setting its pace to zero | We expected this to work, but the pacer never goes below 1 KiB/s, which is nine rows a second. |
| Copy every node twice | A row that escapes the first round is nearly always in the second. But it doubles the space, a restore must merge two disks, and a row that moves twice can still escape. |

## Restoring to another size

A restore starts one node on each copy, and the usual joins, leaves and removals then change the size while the cluster serves. A tool
that sorted rows into new data directories would be a second way to move rows, and one that only disasters would exercise. The price is that
a restore needs one process for each copy at first, though they can share machines.
