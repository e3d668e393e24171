---
topic: Speed and scale
summary: "54 nodes carry 95% of their load through the outage, and 68% through its heal. Machines that lose half their time hold up the rest, so 600 were not run."
---

# Twenty minutes without a data center, on many machines

*2027-01-10. Status: open. It follows [where the time goes](where-the-time-goes.md).*

**Finding.** The outage itself no longer stops 54 nodes. Its heal did, twice, and in a third run it still cost a third of the throughput for the ten minutes that we watched. Nothing was lost or wrong.
**No run recovered under load, so 600 nodes were not run.**

## The questions, written before any machine was borrowed

1. **Does the rehearsal that [never recovered](where-the-time-goes.md#a-rehearsal-of-the-long-run) recover, now that [holdings end](holdings-that-end.md)?** It has 54 nodes at 5,800 requests a second each, one cart that takes 5,000 writes a second through every node, and a join or a leave each minute. The outage is now 20 minutes.
   That load needs some 70 cores, so one machine cannot answer it. Nine servers and three load generators can.
2. **Only if it does: do 600 nodes keep serving, and what gives way first?** They stopped 170 s into the outage, by a trigger that nothing smaller has shown.

## Three runs

Each of nine eight-core virtual machines had six pinned nodes, and up to two unpinned joiners. The links were 12, 20 and 28 ms long, with 2 ms of jitter and 0.1% loss. [bench/fleet](../bench/fleet/README.md) sent 313,200 requests a second to 3.6 million carts by owner, and 10,000 to the hot one.
The west was cut off from 30 to 1,230 s. Moves wait for absent owners, so about twenty were waiting at the heal. For its size, that is 22 times the target's churn. The runs took 151 core-hours.

| | `4473b871` | With [the work clock and a leaky lull](moves-at-a-heal.md) | `4aecb9ff` |
|---|--:|--:|--:|
| Share of the load answered, in the cut | 95% | 97% ¹ | 95% |
| After the heal | **40%** | **35%** ¹ | **68%** |
| Hints left, of 8 or 9 million | 524,000 after 600 s | 438,000 after 340 s | 11,000 after 600 s |
| Moves | Three joiners never voted | Most began at the heal | They went in turn. Three joins and three leaves were left after 650 s |
| Never answered | 140 million, and 124,000 of the hot cart's | Stopped 380 s after the heal | 77 million, and none of the hot cart's |
| Refused | 0 | 0 | 1,146, by a node that was stopping |
| Wrong answers; carts right at the end | 0; all | 0; not audited | 0; all |
| The recorder's saved writes; those with no answer in 5 s | 232,248; 338 | Not checked | 224,388; 155 |

¹ Of the load by owner alone, from the generators' logs.

The recorder found no other anomaly. Over 99% of the unanswered requests were never sent, since their generator had too many waiting. The last build also has a fresh compiler profile, and [the door's stall](owners-of-hot-carts.md) cured. The runs do not tell its changes apart.

## The table, of the third run

Three figures in a cell are for half, 90% and the last of the machines. Limits and shares are counted [as before](where-the-time-goes.md#the-first-table).

| | Healthy | The west cut off | Rejoin |
|---|--:|--:|--:|
| **It took** | 21.4 s, for 20 s of load | 1,827 s, for 1,200 s | Not over after 600 s |
| **The limit** | 20 s | 1,200 s | 23 s, for 5.7 GB more than usual |
| Servers finished, s | | | never / never / never |
| Requests answered a second, of 323,200 | 318,500 | 306,300 | 221,000 |
| Reads: typical / slowest 1% (limit 14 ms) | 40 / 244 ms | 44 ms / 424 s | 11 s / 338 s |
| Writes: the same (limit 15 ms) | 74 / 354 ms | 88 ms / 422 s | 9 s / 340 s |
| The hot cart's reads: the same | 103 / 473 ms | 100 ms / 4.6 s | 303 ms / 4.8 s |
| A node's core: **computing** | 26% | 39% | 41% |
| **sending** and receiving | 6% | 7% | 6% |
| working for the **disk** | 3% | 3% | 5% |
| **waiting**, in all | 65% | 51% | 47% |
| of which its loop was queued for the core | 9% | 10% | 17% |
| The host took, of a machine's time | 26 / 51 / 51% | 12 / 44 / 44% | 10 / 47 / 47% |
| Cores busy: median / 90% / busiest node | 33 / 43 / 60% | 49 / 60 / 80% | 60 / 73 / 83% |
| CPU for a request (limit 4.7 µs) | 60 µs | 87 µs | 153 µs |
| Packets and bytes between nodes, for a request | 0.42, 311 | 0.47, 407 | 0.92, 829 |
| The median node's mean read, where the host took over 30% | 52 ms | 242 ms | 1,155 ms |
| **Why the last were last** | A slower machine: 49% taken | More work (8,300 and 17,000 requests), one on a machine with 44% taken | A machine with eight nodes and 36% taken |

![The third run](results/54-nodes.svg)

## What stands in the way

- **A request costs 2.5 times as much in the rejoin as when healthy.** The first run had 3.5 times. Machines with eight nodes, of which the host takes a third to two thirds, cannot pay that.
- **Slow machines hold up the rest.** On calm machines nodes were 60 to 90% busy with full doors, and their reads waited for slow owners. The generator's threads are shared by three data centers too. We have no run with a calm machine for every node.
- **The hottest cart's owner falls behind in the cut.** In the first run its core was the limit, at 94%. With [cheaper replies](owners-of-hot-carts.md) it was 46 to 75% busy in the second, and its machine's link was the limit: 147 MB a second, with 2 MB queued on a connection.
  Delay makes contexts long, each reply carries one, and bytes make delay. That loop is untouched, and it is most of the 5%.
- **A request grows dearer through the cut**, from 60 µs to 87 on average. We did not trace that.

## Nine nodes, on an idle machine

[The results](results/through-an-outage.md#with-the-work-on-heals-keys-and-hot-carts) have those runs. Healthy nodes are [as far from the limit as before](what-stands-in-the-way.md): the work went into faults, and [the fixed cost](the-fixed-cost.md) stayed.

## Wrong guesses, and waste

- That the first run's slow machines were not robbed. Our live view took a joiner's sampler, which reports each second, for the machine's. So did `bench/fleet/table`, which failed on it.
- That the second run was worth finishing, although two cures had landed three minutes after it began.
- Earlier rehearsals put every joiner of a data center on one server. They now go round.
