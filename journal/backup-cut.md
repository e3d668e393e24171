---
topic: Membership, catching up and repair
summary: "one barrier in the disk's writer replaced the holds for merges and handoffs, which could not cover a shop's own moves."
---

# A backup is a power cut

*2027-01-08. Status: current.*

**Decision.** For a backup, each node cuts its disk after the batch in flight, and its writer makes no later commit until every node has cut. The copies are then what one
power cut would have left, which the protocols must survive anyway. A node that is late makes no copy. The holds for merges and handoffs are gone.

## The problem

A shop saves an item for later by adding it to a list, and then removing it from the cart. With one disk of six slow, six backups of six said `every_write`, and each lacked 5 to 21 items in both places.
The list's owners had made their copies before the add, and an owner of the cart made its own after the removal.

It was the fifth bug with that cause, after [handoffs](bugs/backup-misses-moving-rows.md), [merges](bugs/backup-loses-a-merge.md), [leaves](bugs/backup-across-a-leave.md) and [late copies](bugs/late-copy-is-restored.md).
Each fix had held back one kind of delete. No hold can cover a move that the client makes, since the store does not know that it is one.

## Why it is right

The leader sends the order to lift only after it has stopped counting answers to the order to raise. A node takes part only if it was counted, and its barrier still stood when the second order came. So there was a moment at which all of those
barriers stood, and each of those nodes' copies has exactly what its disk could have confirmed by then. No clock is trusted for this. The timers only bound the wait.

A node that takes no part goes on confirming writes, and is to the backup as a disk that the power cut destroyed. [Counting voters](bugs/backup-counts-empty-nodes.md) already says what is left then.

## Options

| Option | Outcome |
|---|---|
| A hold for each kind of move | Built before, up to `207d5b7c`. It loses the items above |
| Stop each process and copy its files, from outside | The trial of the idea. It lost 168 items if each node went on at once, and none if all waited for the last |
| **A job in the queue of the disk's writer** | Built. It lost none of 4,949 moves in seven restored backups, with one disk of six taking 100 ms a sync. Six said `every_write`. In the seventh a link was cut, and one node counted as missing |
| Commit as usual, and hold back only the report | Not built. It saves one sync at the barrier's end, and needs a timer and a held report in the driver |
| Have the command raise and lift the barriers | Not built. Writes would wait for an operator's laptop |
| Cut at an agreed time | Not built. No write would wait, but a wrong clock would give a wrong backup |

A node answers at once, whatever its disk is doing, because the job only takes its place in the queue. The engine then links its tables into a folder of the data directory, and lets no later flush in until that is done.
Only afterwards does the folder go to the backup volume. Copying there directly would have stalled commits for as long as a copy to another file system takes.

On nine nodes with delayed links, six clients each saved one key after another, and one node was paused or killed as each of 14 cuts began. The two commands whose leader was killed failed.
The other twelve backups said `every_write`, and each restored an unbroken beginning of every client's keys.

## Cost

Eight clients added to new carts on six nodes, which shared three cores and had no delay between them. Each row is the slowest write of each of seven runs. No write failed.

| | Median, ms | Range |
|---|---|---|
| No backup | 9 | 7 to 19 |
| A backup | 18 | 16 to 21 |
| With one node dead, which is not asked to cut | 19 | 14 to 27 |
| One node is asked to cut, and is silent | 367 | 363 to 381 |
| The leader is paused while the barriers stand | 714 | 708 to 727 |
| The same, and one of its fellow owners is dead | 1,211 | 1,207 to 1,218 |

Only in the last row were writes degraded, 14% of them: with two owners away, a write waits 1.2 s for one.

## Wrong guesses

- We meant to raise the barrier around the old way of copying. But that copied the tables some time after the flush, so a later flush could get into them. `a_cut_has_no_later_commit_though_those_fill_the_buffer` shows it.
- We meant to keep the command's number for an attempt. A repeated request could then have added a late node to a cut that the others had lifted. So the leader draws a new number for each cut.
- We meant to keep the mark on copies that are finished late. A late copy of a timely cut fits the others, so it needs none. `restore` still heeds the mark in older backups.

## Slow nodes go first

With one of 33 nodes dead, backups passed while a fellow owner's packets were delayed by 0.3 s, and failed at 0.5 s. `207d5b7c` had passed at 1 s. Among 600 nodes one is always dead and one slow.

The proof needs only a moment at which all barriers stand, and they need not rise together.

| Option | Outcome |
|---|---|
| Give every node 1.2 s | Not built. Every write in the cluster would wait for the slowest link, and a dead leader would hold them for over 2 s |
| Time a ping to each node before the cut | Not built. It saves one failed cut, and needs another order. It also stalls slow nodes whose copies are not needed |
| **If a cut holds too little, its late nodes go first in the next** | Built. They have 1.2 s to answer, and only then do the others raise their barriers. Only the slow nodes' own disks wait long, and 1.5 s at most |

On nine processes, one was dead and one had 0.5 s of delay each way, while 42 clients added to carts through the rest. Three backups of three had failed, and three of three now pass. The slowest write took 1.22 s, and 1.21 s with no backup.
A leader that is slow itself finds everyone late, so all writes then wait for its round trip. That backup passed too, and its slowest write took 1.42 s.

## What is left

A degraded write that only missing nodes had is lost, though a later write that built on it may be kept. The backup then says `writes_not_degraded`, and names them. The barrier has not been tried on more than 36 nodes.

With one of 33 nodes dead, and after a join, six of six failed, since a new owner beside a dead one cannot vote.
