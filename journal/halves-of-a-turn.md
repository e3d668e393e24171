---
topic: Speed and scale
summary: "packets leave twice in a turn, syncs come half as often, and fat LTO gained nothing that we could show."
---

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

**Profile-guided optimisation failed twice**, and [was taken later](profile-guided-builds.md). Counters that were mapped to a file, so as to survive a kill, came out truncated. The second profile, from nodes that were stopped in order, changed nothing.
But it came from a build without LTO, and Cargo hashes that setting into every symbol, so it probably matched no function. A profile is 5 MB, or 0.8 MB packed. The code's profile is flat, which is where it should help most.

## Wrong guesses

That a machine whose cores are reserved is quiet. Beside compilers on its other cores, the host took a third of each core, in pauses of up to 60 ms. No p99 from such a run means anything.

On such a host `over_one_slow_link_the_stale_reads_of_r_1_are_caught` also failed once. Its writes took 0.6 s at the median, so they had crossed the slow link's 60 ms before they were answered, and no read was stale. With its cores to itself it finds about 90.
It now asks for none only if the median write took over 60 ms in every data center, where it is usually 20 to 30. `across_a_cut_link_the_stale_reads_of_r_1_are_caught` asks at any speed, and finds about 200. Cutting the west off altogether did not serve, since the checker then excuses its reads.

## The main job

Nine one-core nodes ran 11,667 operations a second each, with a fault from second 21 to 81. `e693753c` has these changes, [reads with no second round](second-rounds.md), [returning nodes](returning-nodes.md) with the wait of 30 s, and cheaper writes and rows.
It ran alternately with 0.3.0, under one seed. This is the worst data center's read p99 in each 10 s, in ms. The last column is how long the host kept the processors waiting, over both faults.

| Build | Fault | Before | Its first | The rest | From its end on | Worst write p99 | Waited, s |
|---|---|---|--:|---|---|--:|--:|
| 0.3.0 | Cut | 256, 442 | 4129 | 1597, 598, 1122, 77, 156 | 24510, 26083, 22151, 15794 | 18481 | 0.4 |
| 0.3.0 | Cut | 393, 557 | 5243 | 2769, 246, 1098, 983, 285 | 32244, 30671, 23986, 17170 | 24642 | 0.4 |
| 0.3.0 | Cut | 18612, 21758 | 24510 | 28443 to 46399 | 42205 to 23855 | 38797 | 172 |
| `e693753c` | Cut | 33, 33 | 1630 | 41, 40, 53, 40, 42 | 86, 67, 45, 44 | 104 | 1.1 |
| `e693753c` | Cut | 30, 31 | 1597 | 39, 39, 40, 39, 41 | 98, 57, 45, 44 | 120 | 134 |
| `e693753c` | Cut | 30, 36 | 1688 | 46, 41, 42, 40, 41 | 107, 88, 39, 36 | 127 | 48 |
| `e693753c` | Killed | 33, 34 | 161 | 77, 179, 61, 56, 65 | 46, 45, 36, 34 | 228 | 1.1 |
| `e693753c` | Killed | 35, 44 | 175 | 50, 61, 85, 62, 73 | 301, 1352, 178, 55 | 610 | 134 |
| `e693753c` | Killed | 31, 34 | 45 | 43, 52, 70, 48, 108 | 87, 88, 46, 44 | 138 | 48 |

With the wait cut to 5 s (`4ddbadd5`), a quiet host and another seed, the killed runs had 125, 110 and 77 ms. At 8,000 a second they had 60, 62 and 58, only in the 20 s after the restart.

**Short faults had misled us.** After a cut of 12 or 14 s only the heal's first 2 s were slow, and with a data center killed for 14 s reads took 40 to 50 ms. Those runs had 402,000 carts, and these have 603,000.
So what is left grows with the outage or the data: the heal's first 20 s, and the six nodes that serve nine nodes' clients. Neither is traced.
In three short runs the cut-off side's writes also had a p99 of 2.2 to 2.3 s in its first 2 s, against a limit of 2. The long runs did not print that figure.

One short run each, with a cut of 12 s, at `dc5982ac`:

| | Read p99 of each 2 s: before the cut | In it, on the large side | After it |
|---|--:|--:|--:|
| 15,000 a second | 24 to 32 | 39 to 61 | 25 to 80 |
| HTTP | 32 to 125 | 44 to 97 | 37 to 995 |
| An idempotency key on every write | 46 to 93 | 57 to 115 | Up to 10,224 |
