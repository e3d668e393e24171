# A heal no longer waits for half the cut's length

*2027-01-08. Status: current.*

**Decision.** When a peer is back from silence, each stream's next probe waits for no backlog.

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

That row is for a first cure, in which a [backlog](../crates/channel/src/path.rs) began no earlier than the end of the last silence. Under it, seed 3000000000011 never settled across its slow link.
So only the first probe after a silence is hurried. The channel's test and that seed both pass, but this form has not been measured on real nodes.
