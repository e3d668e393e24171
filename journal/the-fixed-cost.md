---
topic: Speed and scale
summary: "turns, packets and syncs take 14% of a core, where 8% is their limit. The rest of the fixed 37% is ordinary work that runs cold."
---

# What the fixed third of a core is made of

*2027-01-10. Status: current.*

**Finding.** [A line through the loads](what-stands-in-the-way.md) gave a fixed 37% of a core. Only 14% is the cost of taking turns. The rest is the requests' own work, which costs twice as much in small batches. We found no cut that does not lengthen reads, and made none.

## The line is a curve

Three one-core nodes, the holiday workload over a Redis pipeline, and a build with no LTO or compiler profile. Each column is one run of 4 s on a shared machine.

| Operations a second, a node | 1,500 | 4,000 | 8,000 | 11,667 | 16,000 | 22,000 |
|---|--:|--:|--:|--:|--:|--:|
| Share of a core, % | 24 | 33 | 41 | 49 | 59 | 67 |
| µs for each further request | | 38 | 20 | 20 | 23 | 14 |

## One node's time

One of nine nodes at 2,500 a second took 34% of its core, in about 950 turns a second. These are percents of the core, from 8,552 samples.

| | Measured | The kernel's part, which is the limit at this turn |
|---|--:|--:|
| Sleeping, waking and `epoll` | 2.7 | 2.1 |
| Sealing and sending 2,800 packets a second | 4.1 | 3.2 |
| Receiving and opening packets, and encoding and decoding the channel's | 2.2 | 0.5 |
| The channel's flush | 1.3 | |
| Ticks | 0.7 | |
| The log's syncs | 2.9 | 2.0 |
| **Turns, in all** | **13.9** | **7.8** |
| Clients' connections | 5.0 | |
| Reads and writes | 15 | |

Reads and writes take 60 µs each here, and under 30 at 11,667 a second. Every part is dearer alike: a packet's seal takes 1 µs, and its `sendmmsg` 11. A turn runs most of its code once, from memory that is no longer near.

A sync makes three requests of this machine's disk: the record, the inode, and a flush. Its file system has no journal, and so writes the inode for a changed time.

## What was tried

| | Result |
|---|---|
| Keeping the core awake with an idle-class spinner, in case a halt empties its caches | Ratios to the other nodes of 0.97 and 0.84 against 0.96 at 2,500 a second, and of 0.94 and 0.99 against 0.99 at 11,667. So a few percent at most, where it would matter |
| [The code in huge pages](cold-connections.md#how-it-was-measured) | No gain |
| No packets in [the middle of a turn](halves-of-a-turn.md), over HTTP at 12,000 a second | A fifth fewer packets. The CPU was within the noise, and the median read took 1 to 4 ms more |
| Other turns, at 6,000 a second | Below |

| Turn, ms | 0.5 | **1** | 2 | 2.8 |
|---|--:|--:|--:|--:|
| Share of a core, % | 47 | 44 | 36 | 36 |
| The west's median read, ms | 24.8 | 26.1 | 28.6 | 30.1 |
| Its p99 | 29 | 30 | 35 | 38 |

A read has about 5 ms to spare in an outage, and 2 ms would take them all.

## Why it is not what holds a busy node back

A node with no idle time never sleeps, and its turns grow by themselves. At 67% busy over HTTP it already slept only 320 times a second. So the fixed cost is paid from time that is idle anyway, and what the busiest node needs is a cheaper request.

## Wrong guesses

That the cost was a few things that every turn does, such as ticks, the clock and fresh entropy. Together those take about 1% of a core.
