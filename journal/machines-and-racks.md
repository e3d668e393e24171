---
topic: Membership, catching up and repair
summary: "within a data center, copies share a machine or a rack only when they must."
---

# Keeping copies on different machines and racks

*2027-01-04. Status: current.*

**Decision.** A member's record names its machine (by default its peer IP) and, if the operator gives one, its rack. Within a
data center, a further owner or a fallback is the first member clockwise that shares nothing with those that hold a copy; failing
that, one that shares only a rack; and failing that, any. Keeping copies apart comes before an even load.

## The problem

A node is meant to have one core, so a real machine runs many: forty in our runs of 600 nodes. W counts nodes. When a data center
is cut off, a write is saved on its owner and on the next node clockwise, and with five machines that node is on the owner's machine one
time in five. One power supply then holds both copies. The same is true of two owners, when a data center has several replicas.

## Owners

Every partition gets its first owner before any gets its second. First owners therefore do not depend on machines at all, and are
[mirrors](mirrors.md) even if the data centers are housed differently. We tried this with 200 members in each of two data centers and two
replicas in each. One had 10 nodes to a machine and 40 to a rack, and the other 7 and 49. The fullest node held 1.154 times the mean,
and 18% of the second owners were not mirrors of each other.

The cap on a member's share gives way when it must. With eight nodes on one machine and one on another, the lone node owns a
copy of everything. We prefer that to a silent loss of redundancy, and `cartwheel ring` shows it.

With several replicas in a data center, a node that moves to another machine can change who owns what. So its neighbours treat a
move as they do a join: whatever they have not yet caught up on, they [move into again](catching-up.md). With one replica, the usual
case, machines never affect ownership.

## Fallbacks

| Option | Verdict |
|---|---|
| Sort the data center's members for each write | It looks at all 200 members, for every write of an outage. Not built. |
| Give the preference list in three passes, and let the caller skip the dead | Two fallbacks that are chosen together may share a machine with each other. Counting each candidate as a holder mends that, but then a dead candidate counts against its live neighbours. Not built. |
| **Choose one at a time, with the caller's test of who is usable** | Chosen. |

A walk stops at the first member that shares as little as any member could. The ring keeps each data center's distinct
machines to know what that is. So a step usually looks at one or two members, also when all 200 are on one machine, as in a test on
loopback. It looks at all of them only when every member that would be better is out of reach.

## What it does not do

A write does not wait for another machine, and is not marked if its copies share one. If a fallback on another machine is late, the
next is asked as well, and the first W to confirm count wherever they are. The last resort, which takes any node that has
proved that it can write, ignores machines too.
