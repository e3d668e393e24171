---
topic: Membership, catching up and repair
summary: "one stored bit for each partition decides when a restarted, wiped or new node may serve reads."
---

# When a replica's answers may be trusted again

*2027-01-04. Status: current, except that a newcomer now usually asks a voter for the [previous owners](previous-owners.md), and not its whole data center.*

**Decision.** Each owner stores one bit for each partition, *moved in*, which says that it has finished copying that
partition. After any start, a node *votes* (counts towards read quorums) only once it has compared its data with all the
other owners that have moved in. When there are too few of those, it compares with every member, which we call a
*census*. No history of the ring is needed.

## The problem

A node cannot tell whether its disk is old, so it must catch up after every start. [The starting
design](starting-design.md#4-the-starting-design) had two rules, and neither had been modelled. A restarted node was to
compare with N−W+1 other owners. A new owner was to compare with N−W+1 *previous* owners, going back through their
predecessors if necessary.

The second rule cannot be implemented. With no leader there is no single history of the ring: two nodes can pass through
different member lists on their way to the same one, and a wiped node remembers none of them. So a node cannot know who
the previous owners were.

## Options

We worked through these by hand.

| Option | Verdict |
|---|---|
| Store each partition's list of past owners on its replicas | The list is lost with the disk, which is the very case that needs it. |
| Join in two phases, pending and then active | Concurrent changes then need a ring for every subset of the pending nodes. That is why Cassandra forbids them. |
| Always compare with every member | Simple and right, but at 600 nodes some member is always down. |
| **One stored bit, "moved in"** | Chosen. |

A write that is not degraded needs W owners that have moved in. So comparing with N−W+1 other moved-in owners finds
every such write, whether the node is restarted, wiped or new. The simulator [later
showed](simulation.md#three-failures-that-changed-the-design) that two owners wiped together can defeat that count, so a
node now compares with all N−1 others. A census is needed when a cluster is founded, and when two of a partition's
owners change at once.

## Schedules that broke earlier drafts

We found the first five before any code ran, and the last two by reading the finished code. Those two are now simulator
tests.

1. **A new owner's acknowledgement counted as an owner's.** D replaces C. A write lands on B and D, while A and C, which
   have not heard of D, serve a stale read that is not degraded. So an owner that has not moved in confirms a write only
   as a fallback.
2. **One node never sees a ring.** C is cut off. D joins, replaces C, takes a write together with A, and is removed. C
   hears of both events at once, sees its partitions unchanged, and keeps voting without the write. So before a new
   owner moves in, it must compare with its *neighbours*, the other members of its data center, which include C. They
   are also the cheapest place to copy from.
3. **The source is wiped in the middle of a comparison**, and then truthfully says that it has nothing more. So every
   reply identifies the lifetime of the disk that it came from.
4. **Three wiped nodes that are cut off together** found a second cluster, and answer that every cart is empty. So a
   member list counts only if a member of a founded cluster holds the same list, or the seeds do. See
   [Founding](#founding).
5. **All three owners are new**, as after a burst of joins in a small cluster, and reads are refused until the copy
   ends. So a previous owner answers degraded reads until it starts to delete its rows.
6. **A node leaves and nobody replaces it.** With one data center empty, "all the other owners" is a single node, and a
   write's second copy is on the leaving node. So too few owners, together with a leaving node, call for a census.
7. **An old disk's bit is old too.** It may date from before the node lost the partition and regained it, and then
   nobody asks the node that owned it in between. So a join or leave in a node's data center clears the bit of every
   partition on which that node does not yet vote.

## What it costs

Under these rules alone, while a member is dead and not yet removed, no new or wiped node in its data center votes. When a
census is needed, a dead member anywhere has that effect. The waiting nodes still answer, and reads rely on the other owners
or are marked degraded. We preferred that to a wrong answer. At 600 nodes some member is nearly always dead, so these rules
are now the fallback, for when no other owner can name the [previous owners](previous-owners.md).

## Founding

A new cluster must be able to start while some of its seeds are down. Yet wiped nodes of an existing cluster that cannot
reach their seeds must not found a second one. Judging by the data directories and the network alone, the two cases are
identical.

| A cluster may be founded with | What happened |
|---|---|
| Half of the seeds | Random search broke this once in 400,000 runs. A wiped seed and some new nodes founded a cluster while the rest were down, and served a stale read. |
| More than half | This passes that one run, and fixes nothing. |
| Every seed | This is sound, but a new cluster that lists one dead seed never serves a read. |
| Half within an hour of `cartwheel init`, and every seed after that | We used this for a while. It left the wrong answer possible for an hour, and that hour is when people test a cluster by wiping it. |
| **The same, with a note kept outside the data directory** | Chosen. Wiping the data no longer hides that a cluster existed. |

A node writes the note beside the cluster file when it first belongs to a founded cluster. Half of the seeds are enough
only if this node, and every node that it has met, could have written a note and has not. In any doubt (an old cluster
file, a read-only directory, an unreadable note) every seed is required. We dislike writing outside the data directory.
We did not put the note in the cluster file itself, because that holds secrets and is often managed by other tools. The
one-hour limit stays, to cover machines that are replaced whole. When we wrote it, it was the store's only use of the
wall clock.

One case remains. Within that first hour, machines can found a second cluster if they never ran this one, were given its
file without the note, fill every data center, and are half of each other's seeds. But that is exactly how a new cluster
is meant to be started. The simulator copies the note along with the file.

## Wrong guesses

- **That the nearest five nodes on the ring were enough neighbours.** We chose five so that one dead node among two
  hundred would not hold up every move. We noticed that simultaneous joins could push an owner further down the ring
  than that, so that it would not be told, and thought the case too remote to matter. Written as a simulator test with
  thirty joins, it gave a stale read that was not degraded. We found no cheaper exact rule. The replaced owner cannot
  notice until gossip reaches it, and stopping at the first previous owner can stop at a stale one.
- **That the stricter founding rule had broken something.** It at once failed two simulator runs, in which a completely
  wiped cluster was never founded again. The simulator was at fault: it dropped a node's ping to its own seed address,
  as our first transport had done, so that seed stayed silent. Real datagrams do arrive, and a test on real processes
  now checks that.
