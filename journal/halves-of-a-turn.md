# Packets leave in the middle of a turn, and the disk is synced half as often

*2027-01-10. Status: current. It adds to [the waits of a read](waits-of-a-read.md).*

**Decision.** What the first half of a turn has to say leaves at once, if nothing has left for half a millisecond. A busy node with far peers syncs every 8 ms, where it was 4.

## The problem

In an outage a read has 20 ms to spare, and meets a node's turn five times. We timed each stage of the loop on the busiest of nine nodes, at 11,667 operations a second each. In a cut it spent half of its time in turns of over 1.5 ms, and a quarter in turns of over 2.
An answer that was ready in the first half waited for clients' connections and for the second half.

## Options

Nine one-core nodes on a machine with nothing else to do. The settings ran alternately from one build, through a cut of 14 s or with a data center killed. Figures are the west's, as the range of the p99s of each 2 s, without a fault's first 2 s.
Four of the eight runs are left out: the host kept their processors waiting for 35 to 128 s in all, against 0.2 s, and their p99s reached seconds under both settings. So each column has one run of each fault.

| | Once a turn, 4 ms | **Twice, 8 ms** |
|---|--:|--:|
| Reads with no fault, ms | 31 to 33 | 30 to 34 |
| Reads in the cut | 41 to 45 | 39 to 42 |
| Reads after its heal | 32 to 40 | 30 to 34 |
| Reads with a data center killed | 43 to 50 | 40 to 45, and once 56 |
| Writes in the cut | 50 to 60 | 52 to 57 |
| The busiest node's time in the cut with over 1.5 ms between sendings | 49% | 14% |
| Mean CPU with no fault | 63 to 65% | 61 to 69% |

**The two changes were not measured apart.** The shorter gaps can only come from the first. The second is meant to pay for it: syncs took 5% of a node, and a write has 50 ms to spare.

## Build settings that were not taken

Three nodes on the same machine, saturated, three alternate runs:

| | µs of CPU for an operation | Build, without RocksDB |
|---|--:|--:|
| **Thin LTO** | 46.4, 43.6, 45.1 | 180 s |
| Fat LTO, one unit of code | 54.1, 41.6, 40.8 | 476 s |

At 11,667 a second they took 68.7, 62.2, 57.7 and 67.6, 58.8, 63.3. So fat LTO may gain 5%, which these runs cannot show.

**Profile-guided optimisation is untested, after two tries.** Counters that were mapped to a file, so as to survive a kill, came out truncated. The second profile, from nodes that were stopped in order, changed nothing.
But it came from a build without LTO, and Cargo hashes that setting into every symbol, so it probably matched no function. A profile is 5 MB, or 0.8 MB packed. The code's profile is flat, which is where it should help most.

## Wrong guesses

That a machine whose cores are reserved is quiet. Beside compilers on its other cores, the host took a third of each core, in pauses of up to 60 ms. No p99 from such a run means anything.
