# Six hundred nodes

The figures are in [docs/results/fleet.md](../docs/results/fleet.md). This is what they taught us.

## Rehearse at full count before full size

The simulator had run 3,000 nodes, and one machine 600 processes, with no trouble. Neither had healed a split at that
count. So before renting 124 machines we ran the whole script with 600 nodes on twelve, for three minutes, which cost
three core-hours.

**Pings multiplied.** A ping names up to 16 members that its sender cannot reach, and the receiver pings those to see for
itself. During a split that costs nothing, since everyone is already waiting for the same members. After the heal some
nodes have cleared a member and others have not, and each ping then sets off up to 32 more. Gossip went from 26 to
510 MB/s, the worst read p99 was 4.6 s, and the checker found a write left unanswered for five seconds. With two such
pings allowed in a beat, the same run peaked at 39 MB/s and its hints were gone 15 s after the heal. A partial split would
have kept the storm going for good, and that is how the simulator's story now tells it. We had checked that one
message is bounded, and never asked how many messages one message can cause.

**A write's search multiplied too.** A coordinator that hears from nobody doubled its stand-ins each wave, up to everyone.
On a machine whose network is saturated it hears from nobody, so each write went to hundreds of nodes: 48,000 needless
hints in the rehearsal, and 1.7 million from the large run's preload. The search now stops doubling at twelve, and pings.

**Every coordinator repaired the hot cart.** A read repair waits 100 ms so that a key has one at a time. With 600
coordinators, each reading the cart eight times a second, that saves nothing. The wait now grows with the member list.
We did not measure this change alone.

## Twins

**Problem.** Each data center draws its own circle from its own members' names, so a node's 82 partitions have about 70
different homes in each other data center. Messages share a packet only if they go to one peer within one turn, and
with 140 peers they almost never do. At nine nodes there are six peers.

| Option | |
|---|---|
| Wait longer between turns | With 140 peers, a packet of two needs ten times the wait. Not tried. |
| Fewer virtual nodes | Fewer peers, but worse balance and more movement, which are targets too. Not tried. |
| The same circle in every data center, always | Nine nodes would have three sets of homes, and tests would meet fewer cases. |
| **The same circle for those who ask** | `cart-7.east` and `cart-7.west` take their places from `cart-7.`. No setting, no message, no change to any format. |

Placement stays a pure function of the member list, and nothing depends on twins: a node whose twin is missing shares its
partitions with many peers, as before.

**Cost.** A wiped node has two sources and not 140. When a node dies, its two twins take all of its part in reads. And if
all three die together, 0.5% of the keys are gone, where three nodes at random would share none or one partition; but only
200 of the eight million trios are twins, against about 16,000 that share something otherwise.

**A wrong guess.** We expected the packets to be most of a node's cost, and at 60 nodes and 3,000 operations a second each
twins sent 39% fewer and saved nothing (14,283 operations a CPU-second against 14,836; one run each, before a busy node
learnt to gather its work). At such rates the cost is in waking up. At the target's rate twins sent half the
packets at nine nodes and a quarter at 42, and did 21% and 15% more for each CPU-second. That is one run each, on different
machines, so trust the packets more than the percentages.

## What else the machines showed

- **Lanes ratcheted.** The holiday workload's hottest cart ran for 110 s on a third of a core. Then one hiccup in the
  network queued its writes, hundreds of lines were live at once, and each took a lane. The row stayed at 2,492 bytes for
  good, too large for a datagram, which doubled its home's work and led to the next hiccup. On one machine no link
  ever stalls for half a second, so we had never seen it. The fix is in [rows-and-lanes.md](rows-and-lanes.md).
  It was not enough: on the next run the cart fell behind after a heal and ended with 425 *live* lines, 13 KB. We think that
  late removes, which carry old contexts, lose the race with adds of new items. We did not confirm it.
- **A hot cart's reads do not scale with its coordinators.** One that is not a home must fetch two whole rows, and the
  rows are large because of the writes in flight. In the rehearsal this saturated a machine that also held 49 other nodes,
  and four writes through it went unanswered for five seconds. Ring-aware clients avoid it. [Convoys](convoys.md) came later, and were tried on 150 nodes.
- **Stalls that were not ours.** Single nodes seemed to stop for up to a second. Two separate clusters on the same
  machines did so in the same ten seconds between the same two machines, and a sleeping process saw no stall: it was the
  tunnel between them. The watch now records both the machine's stalls and the latency at the coordinator.
- **A control for the power cuts.** With `fsync` replaced by a function that does nothing, one cut of all nine machines
  made the checker report lost writes at once. Without that, a clean report would have shown little. On the final
  code the same control *passed*, which told us that the test had gone blind: the new log uses direct writes, which these
  power cuts keep. We ran both again with direct writes turned off, and then only the control lost writes.

## What we would do differently

The long run began before the fixes that its rehearsal had called for, so its refusals say little about the final code,
and the run after them was short. We also put the hot cart and the churn inside the cut, to save time, and so cannot say
what each cost alone. And at 84% busy, the machines had no slack: the latencies are partly theirs.
