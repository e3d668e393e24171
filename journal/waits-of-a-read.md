---
topic: Speed and scale
summary: "shorter turns, sooner repeats and short time slices, at the price of idle CPU."
---

# A read waits less for turns, repeats and the processor

*2027-01-10. Status: current. It takes back the turn of 2 ms that [the cost of an operation](cost-of-an-operation.md) chose.*

**Decision.** A busy node takes a turn every millisecond at any rate. A frame is repeated after 3 ms, also on a busy link that has rested. The node's thread asks the kernel for slices of 0.3 ms.

## The problem

In an outage a read crosses the link of 28 ms, so it has 20 ms to spare. With no fault and nodes 65% busy, the *median* read already took 14 ms more than its round trip.
It meets a turn three times, and shaped links twice more, since they let packets go only as a turn ends.

## Options

Six one-core nodes ran the holiday workload at 5,000 operations a second each, for 8 s, with no fault. Each row is one run on a very busy machine, where equal runs differ by about 5 ms.
So only the largest steps are shown, and not proved. The figures are the west's, whose round trip is 20 ms.

| Turn | Repeat | Short slices | Median, ms | p99 | The hottest node's CPU |
|--:|--:|---|--:|--:|--:|
| 2 ms | 6 ms | Yes | 31 | 44 | 77% |
| **1** | 6 | Yes | 28 | 39 | 84% |
| 0.5 | 6 | Yes | 28 | 42 | 87% |
| 0.5 | 2 | Yes | 26 | 36 | 90% |
| 0.5 | 2 | No | 28 | 44 | 87% |
| 0.5, and answers to peers leave in mid-turn | 2 | Yes | 26 | 36 | 94% |

**The turn.** The main job is judged by its p99, so we spend CPU that is idle anyway. A node that has none to spare never sleeps, and its turns grow by themselves. The price is that CPU for each operation looks higher at a paced load, and that the pacer sees less idle time.

**Short slices** gained 8 ms of p99 there, but mostly against other programs' compilers. What they gain against a node's own compactions, on an idle machine, has not been measured alone.

**Repeats.** On the channel's simulated network, which repeats exactly:

| Loss | Delay p99 with 6 ms | With 3 ms |
|--:|--:|--:|
| 0.1% | 18 | 15 |
| 1% | 21 | 23 |

We did not trace why 1% got worse. We stopped at 3 ms because a sooner repeat can overtake its original, which counts as a loss. A burst of loss that lasts 3 to 6 ms now costs a round trip.

Repeats also used to end 10 s after the last loss. So after a heal, each link's first loss stalled its track for a round trip. A link with four frames out now goes by its last 20,000 frames, however old, unless its peer is slow to take them.

## Turning to another voter

A read now does that 25 ms beyond a round trip, where it waited 30. After the move to ballots, the simulated outage of 600 nodes missed its limit of 50 ms. These are its read p99s, each from the test's one seed:

| A voter is late after | Ballots that leave at once | The cut's first 5 s | The heal's |
|--:|--:|--:|--:|
| 30 ms | 4 | 51 | 50 |
| **25** | 4 | 49 | 49 |
| 20 | 4 | 51 | 50 |
| 30 | 16 | 49 | 52 |
| 25 | 16 | 49 | 49 |
| 20 | 16 | 50 | 50 |
| 30 | All | 51 | 51 |

**The differences look like noise, so the test passes with no real margin**, and any change of schedule can fail it again. [It once had](followers.md) 43 and 50 ms. Throughout the cut p99 is about 45 ms, which is two round trips. So over 1% of the reads probably take a second round, and that is what to mend. [It since has been](second-rounds.md).

## Wrong guesses

That a new session could be taken for lossy for its first 2,000 frames, at little cost (`f086c1be`). Sixty simulated nodes then sent a fifth more packets for half a minute, and two storms failed for it. So after a restart, each link's first loss still costs a round trip.

That four frames out mean a busy link. They can also mean a starved peer, whom the repeats then saturated: its refill took 9.8 s, against 4.6 with no repeats and 5.4 once we told the two apart.

## Not built

A parity frame for each turn would send about 1.4 times the bytes, where repeats send 2.3. But the channel, the cipher and UDP together were 7% of a node's time, so it would save about 1 µs of an operation's 90.

## The main job, with all the batching

Nine one-core nodes on an idle machine ran 11,667 operations a second each, with a cut from second 21 to 81. `93dc2f5c` has ballots, shipments, slots, merging in place, pulls by the group and these waits. It ran alternately with 0.3.0, under one seed. This is the worst data center's read p99 in each 10 s, in ms:

| Build | Before | The cut's first | The rest of the cut | From the heal on |
|---|---|--:|---|---|
| 0.3.0 | 2032, 7438 | 7242 | 4260, 5243, 20972, 12976, 618 | 28836, 37487, 33161, 24510 |
| 0.3.0 | 436, 342 | 2998 | 3375, 3080, 3113, 922, 1036 | 33817, 32506, 25952, 19399 |
| 0.3.0 | 2425, 4194 | 5439 | 1130, 5439, 8585, 6521, 27656 | 31326, 30278, 23069, 16122 |
| `93dc2f5c` | 48, 39 | 1696 | 50, 45, 54, 47, 48 | 520, 66, 68, 94 |
| `93dc2f5c` | 40, 43 | 5014 | 44, 42, 45, 43, 46 | 124, 184, 120, 68 |
| `93dc2f5c` | 40, 39 | 1843 | 50, 64, 65, 56, 49 | 142, 55, 52, 72 |

The first run of 0.3.0 left 1.5 million requests unanswered. The 5 s of one first window is not traced. No run had a data center killed.
