---
topic: Testing
summary: "what kept the slowest read in a hundred over 50 ms, even with processor time to spare."
---

# Reads keep 50 ms through an outage, at a low rate

*2027-01-08. Status: current.*

**Decision.** After a heal, the links of a small cluster come back together. Clients' frames pass background ones. A restarted owner is tried beside a voter, and not in its place.

## The problem

Read p99 passed 50 ms in an outage at any rate, so processor time was not the only cause. With the middle data center out, a read takes 34 ms at best. One in a hundred of ten seconds is 100 ms of reads,
and a connection's replies wait for each other. So one fault may slow reads for less than a tenth of a second in all.

Our machine was too busy for such timing. We ran the nodes and the load with their clocks slowed two or three times, through a preloaded library, and logged whom each read of over 44 ms had asked.

## What we found

The gains are from single runs of six or nine nodes on that rig, at 2,500 to 3,500 operations a second each. Trust the counts more than the times.

| Cause | Change | Its gain alone |
|---|---|---|
| Five times a second, all reads went to an owner that was catching up, and then on to the far one | One read in 10 ms asks it as well as a voter | Some 2,700 slow reads in the 2 s after a restart, and then under 40 in any quarter of a second |
| Each link found the heal by itself, over 400 ms. Meanwhile reads asked holders whose backers were still silent | The first link to return has the others dialled and probed at once, if they are few | All return within 50 ms. Slow reads at the heal fell from 1,100 to 650 |
| The cut-off side asked its panel only each 250 ms, and only those members that were back | In a small cluster, each seat has its own timer. Among 30 nodes on links that drop 70%, that left no write saved, from three | That side's worst read took 114 ms, from 250 |
| An acknowledgement describes 256 frames, so the rest of those lost took another round trip | One that has none beyond its count lacks them all | One round of resends, from two |
| The replay window of 128 datagrams dropped parts of a burst. The link was then taken for full, and got no repeats for 10 s | A window of 1,024 | No link was taken for full after a heal in six runs. Two were in the run before |
| A copy that differed had both halves written back, in a second round trip | A reader's own copy counts as shared if another owner has pulled it | Not seen apart from the noise |
| A holder's state went by stream, and all reads waited behind it | It goes as datagrams | Only together with the next two, below |
| Fetched rows came 48 KB at a time, in one queue with clients' frames | They give way for up to 100 ms, and come 64 at a time | The same |
| A pull that waited for its pace looked through thousands of partitions at each tick, as did pairs and episodes at each beat | They look once, or a few at a time | They had taken 2.3%, 2.4% and 0.8% of a node's time |
| Reads under way at the heal also asked the holders that had just come back | A prompt read that has asked only on its own side does not | Not measured alone |
| 32 KB of old requests were replayed to each peer | A peer that answers nothing is queued 8 KB | Not measured alone |

The read that passes over a holder is within [the first limit](../docs/impossible.md): that holder was silent under 150 ms ago, and its word came after the read had begun. **We did not extend the model for that, or for the shared copy.**

## On a machine that ran nothing else

These are nine nodes and an outage of 20 s, one run each. The figure is the worst read p99 in ten seconds, but for the first of the side that is cut off.

| Rate, fault | `b99c94b9` | With the restarted owner, the window, the state and the background work | With all |
|---|--:|--:|--:|
| 3,000, cut | | | 50 |
| 3,000, kill | | | 48 |
| 5,000, cut | 128 | 83 | 77, on a busy host |
| 5,000, kill | 73 | **113** | |
| 8,000, cut | 1,204 | 242 | |

In the run that got worse, the restarted node that we watched was at 100% of its core. We did not repeat it.

## What limits it now

A node is 70% busy at 5,000 operations a second, which is 140 µs each, against 41 µs when it is saturated. The roofline is 3.3 µs. With five operations in a turn, nothing shares a system call or a warm cache.
The profile is flat. A heal's extra work then waits in the node's queue, and there are 16 ms to spare.

At 600 nodes each has 82 partitions, so the bookkeeping hardly matters there. And there links come back in turn, on purpose, since all at once would fill the healed link.

## Tried, and left

- **Repeating a frame after 3 ms, not 6.** The p99 did not move.
- **Whole-program optimisation, in one unit.** The build took 8 minutes, and used 3% less, 9% more and 8% less processor time in three pairs of runs.

## Wrong guesses

- That a hot cart's write-back cost every read of it a second round trip. In a steady outage the owner that lacks something is the reader itself.
- That the slow reads in an outage's first seconds were due to pairs. Our rig's preload had left the links marked as full.
