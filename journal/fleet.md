---
topic: Speed and scale
summary: "pings and fallback searches multiplied into storms, and mirrored placement cut the packets."
---

# What running 600 nodes taught us

*2027-01-04. Status: mirrors are now [made by number](mirrors.md), and not by name; the rest describes runs made before version 0.1. Later runs found [storms that
are still open](../docs/known-issues.md#load-and-size).*

**Decision.** Rehearse a large run at its full node count on a few machines first, because storms depend on the number
of nodes. Limit how many messages one message can cause. And let operators name nodes so that they *mirror* each other
across data centers, which gives each node far fewer peers.

The figures are in [the results](results/fleet.md).

## The rehearsal

The simulator had run 3,000 nodes, and one machine had run 600 processes, with no trouble. But neither had healed a
network split at that size. So before renting 124 machines we ran the whole script with 600 nodes on twelve machines for
three minutes. That cost three core-hours, and found three ways in which traffic multiplied.

**Pings caused more pings.** A ping names up to 16 members that its sender cannot reach, and the receiver pings those to
see for itself. During a split that costs nothing, since everyone is already waiting for the same members. After the
split heals, some nodes have cleared a member and others have not, and each ping then causes up to 32 more. Gossip rose
from 26 to 510 MB/s, the worst read p99 was 4.6 s, and one write went unanswered for five seconds. With a limit of two
such pings in each gossip period, the same run peaked at 39 MB/s, and its hints were gone 15 s after the heal. A partial
split would have kept the storm going indefinitely, so the simulator's test uses one. We had checked that each message
has a bounded size, and had never asked how many messages one message can cause.

**Each write's search for fallbacks multiplied.** A coordinator that heard from nobody doubled the number of fallbacks
in each round, up to the whole cluster. On a machine whose network is saturated it does hear from nobody, so each write
went to hundreds of nodes. That made 48,000 needless hints in the rehearsal, and 1.7 million while the large run loaded
its data. We stopped the doubling at twelve nodes, after which the coordinator pinged the others. [Fixed
deadlines](deadlines.md) later replaced that search.

**Every coordinator repaired the hot cart.** A read repair waits 100 ms, so that a key has only one at a time. With 600
coordinators each reading the cart eight times a second, that saved nothing. The wait now grows with the number of
members. We did not measure this change alone.

## Mirrors

Each data center computes its own ring from its own members' names. So at 200 nodes a data center, one node's 82
partitions have about 70 different owners in each other data center. Messages share a packet only if they go to the same
peer in the same loop turn, and with 140 peers they almost never do. In a nine-node cluster a node has six such peers.

| Option | Verdict |
|---|---|
| Wait longer between turns | With 140 peers, getting two messages into a packet needs ten times the wait. Not tried. |
| Fewer virtual nodes | That means fewer peers, but worse balance and more data movement, which have targets too. Not tried. |
| Always use the same ring in every data center | A nine-node cluster would have only three sets of owners, so tests would cover fewer cases. |
| **Use the same ring when the names ask for it** | Chosen. `cart-7.east` and `cart-7.west` both take their ring positions from `cart-7.`. It needs no setting, message or change of format. |

Older commits call mirrors *twins*. Placement stays a pure function of the member list, and nothing depends on mirrors:
a node whose mirror is missing shares its partitions with many peers, as before.

Mirrors have costs. A wiped node has two sources to copy from instead of 140. When a node dies, its two mirrors take
over all its reads. If three mirrors die together, 0.5% of the keys are lost, whereas three random nodes would otherwise
share one partition or none. On the other hand, only 200 of the eight million possible trios are then mirrors, against
about 16,000 trios that share some data without mirroring.

**Wrong guess: that packets were most of a node's cost at any rate.** At 60 nodes doing 3,000 operations a second each,
mirrors sent 39% fewer packets and saved no CPU: 14,283 operations per CPU-second against 14,836. At such rates the cost
is in waking up (and this was before [nodes batched their work](gathering.md)). At the target rate, mirrors sent half
the packets with nine nodes and a quarter with 42, and did 21% and 15% more work per CPU-second. Each figure is from one
run, on different machines, so trust the packet counts more than the percentages.

## What else the machines showed

- **One stall made the hottest cart large for good.** That cart had run for 110 s on a third of a core. Then a network
  stall queued its writes, hundreds of lines were live at once, and each took a
  [lane](rows-and-lanes.md#lanes-were-never-given-back). The row stayed at 2,492 bytes, too large for a datagram, which
  doubled its owner's work and led to the next stall. We had never seen this, because on one machine no link stalls for
  half a second. Our fix was not enough: in the next run the cart fell behind after a heal, and ended with 425 *live*
  lines and 13 KB. We think that late removes, which carry old contexts, lose the race against adds of new items, but we
  did not confirm it.
- **Reading a hot cart through many coordinators is expensive.** A coordinator that is not an owner must fetch two whole
  rows, and the writes in flight make those rows large. In the rehearsal this saturated a machine that held 49 other
  nodes, and four writes through that machine went unanswered for five seconds. Clients that know the ring avoid the
  problem. [Batching by key](convoys.md) came later, and was tried on 150 nodes.
- **Some stalls were not ours.** Single nodes seemed to stop for up to a second. But two separate clusters on the same
  machines stalled in the same ten seconds between the same two machines, while a sleeping process saw no stall. The
  cause was the network tunnel between the machines. Our monitoring now records both the machine's own stalls and the
  latency at the coordinator.
- **A power-cut test needs a control.** With `fsync` replaced by a function that does nothing, one power cut of all nine
  machines made the checker report lost writes at once. On later code that control *passed*, which told us that the test
  could no longer detect anything: the new log uses direct writes, which these virtual power cuts preserve. We ran both
  again with direct writes turned off, and then only the control lost writes.

## What we would do differently

The long run began before we had made the fixes that its rehearsal called for, so its refusals say little about the
fixed code, and the run after the fixes was short. To save time we ran the hot cart and the membership changes during
the cut, so we cannot say what each cost alone. And the machines were 84% busy, so part of the latency is theirs.
