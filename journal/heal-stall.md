---
topic: Testing
summary: "a frame that was lost with its stream waited for half the length of the cut."
---

# A heal no longer waits for half the cut's length

*2027-01-08. Status: current. The runs below used `1289b6fd`, the first of three cures. [Later runs](reads-through-an-outage.md) have the third.*

**Decision.** The time that a peer was silent does not count as a stream's backlog.

## The problem

Nine one-core nodes, at 5,000 operations a second each, [stalled for 30 s](faults-that-made-work.md#on-a-machine-that-ran-nothing-else) at the heal of a 60 s cut.
We ran that again and read every metric each 2 s. The worst read p99 was 20 s at `fc80d465`, and 23 s at `9ea587df`.

**The nodes were idle.** These figures are from 3 to 9 s after the heal, at `fc80d465`:

| | A node that was cut off | Any other |
|---|--:|--:|
| Processor time | 11% | 38 to 43% |
| Reads answered in a second | 0 to 6 | 0 to 87 |
| Late peers, and silent ones | 6, 0 | 0, 0 |
| Bytes that waited in the channel, on one such node | 3.2 MB, outbound | 1.2 MB, inbound |

So frames had arrived, and waited behind one that had not. Nothing was being sent again.

## The cause

1. As a cut begins, each node of the small side becomes a holder. With nine nodes its `State` names 16,000 partitions, which is too much for a datagram. So that frame of the quick track goes by stream.
2. The connection breaks in the cut, and the frame is lost. Only an answer by the same stream can show that.
3. While a peer is silent, probes on a stream pause for as long as they have waited, up to 30 s. In a cut of 60 s, the last leaves at 51 s.
4. At the heal a datagram is answered, and the peer is no longer silent. Probes on a stream now pause for half of its *backlog*, the time that it has gone unanswered. That rule keeps probes from filling a narrow stream, and has no upper limit.
5. So the next probe leaves at 77 s. Until then the whole quick track waits. Reads wait too, since they must hear a holder that is not silent.

The channel's own test shows it with two nodes and no load. This is how long after the heal a step is acknowledged, behind a state of 16 KB:

| Length of the cut, s | 12 | 20 | 30 | 45 | 60 | 120 | 300 | 1,200 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, s | 0.9 | 1.1 | 8.5 | 1.1 | 16.9 | 46.9 | 137 | 587 |
| With the cure, s | 0.9 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |

| Cure | Outcome |
|---|---|
| A backlog begins no earlier than the end of the last silence (`1289b6fd`) | The row above. But seed 3000000000011 never settled across its slow link |
| Only the first probe after a silence is hurried (`d0c8fa65`) | The seed passed. If that one probe was lost, the stall was back |
| **The silence's length is taken off the [backlog](../crates/channel/src/path.rs)** | Chosen. The seed passes, and so does a test in which streams come back 2.5 s after datagrams |

We inferred these steps from the metrics and the code, and traced no packets. With the cure, all 982 stories and seeds 1 to 200 pass.

## What the cure gains

These are single runs of nine nodes and 603,000 carts, on an idle 32-core AMD EPYC. The outage lasts from 21 s to 81 s.

| Build | Rate for each core | Fault | Read p99 in each 10 s, ms | Worst write p99 |
|---|--:|---|---|--:|
| `fc80d465`, the earlier run | 5,000 | Cut | 36, 39, 1,712, 44, 43, 43, 44, 43, **30,278, 25,297, 18,874, 10,158** | 9,568 |
| With the cure | 5,000 | Cut | 35, 35, 1,679, 48, 44, 46, 44, 47, **133, 167, 37, 41** | 193 |
| `51679401`, the cure's parent | 11,667 | Cut | 795, 590, 2,736, 91, 100, 80, 77, 155, 44,827, 42,729, 32,375, 22,675 | 31,326 |
| The same | 11,667 | Kill | 606, 979, 1,065, 8,356, 8,585, 10,551, 11,862, 22,675, 17,564, 9,175, 3,310, 2,998 | 5,046 |

Nothing was wrong or refused. In the third run 12,052 requests went unanswered, and the load fell behind. The others answered everything.

**The limits of 50 and 100 ms are still missed for 20 s after the heal, even at 5,000.** The cure was not run at 11,667. There the limits are missed with no fault at all.

## Stamps cost 18% of the speed

Three saturated nodes ran each build four times. Six such clusters shared the machine, so all figures are about a third lower than for one alone. Each row includes the commits since the row before.

| Build | Adds | Operations per CPU-second, median | Range |
|---|---|--:|--:|
| `95a5912a` | | 20,100 | 19,900–20,400 |
| `026bacc8` | New types | 20,700 | 20,300–20,800 |
| `7a227d2c` | Pairs | 20,400 | 20,000–20,900 |
| `b53daddd` | Smaller leaves | 19,700 | 19,300–20,100 |
| `c7276b6e` | Receipts | 19,600 | 18,900–20,100 |
| `dabf32b0` | **Stamps, in one commit** | **16,100** | 15,800–16,300 |
| `bd0c3a26` | Followers | 15,800 | 15,400–16,000 |
| `fc80d465` | | 16,100 | 15,600–16,400 |
| `1289b6fd` | The cure | 16,000 | 15,600–16,200 |

So stamps add 11 µs to an operation's 51. One profile of each build shows where about half of that goes. The times include callees, so they may overlap.

| Function | Before stamps, µs an operation | With them |
|---|--:|--:|
| `Row::decode` | 2.7 | 5.5, of which `with_encoded_stamps` takes 2.6 |
| `Row::encode` | 0.8 | 2.2 |
| `Row::merge` | 3.2 | 4.2 |
| `Row::thinning_stamps` | 0 | 1.1 |
| `Engine::commit` | 1.6 | 2.7 |

We tried no cure for this. Leaving stamps encoded until they are needed would be the first to try.
It probably explains why the healthy read p99 at 11,667 rose from 55 ms to hundreds, since nodes were already 60 to 96% busy. We did not measure that p99 for each commit.

## Wrong guesses

- That the stall was an overload, as the earlier ones were. A profile showed nothing: a cut-off node spent its little time in `epoll_wait` and its beat.
- That it took many carts. It takes a large state and a long cut. By the probes' timing, cuts of 12, 20 and 45 s hide it.
- That 5,000 a second leaves a node three quarters idle. With two clusters on the machine, the four healthy nodes that we looked at were 64 to 85% busy.
