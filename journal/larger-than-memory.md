# Data larger than memory

The figures are in [docs/results](../docs/results/larger-than-memory.md). Those below were taken on an overloaded machine.

## Filling the disk

| Option | |
|---|---|
| Write through a node | 150 million writes: over an hour, and some 100 GB written. Estimated, not run. |
| A few huge carts | Quick, but the indexes, filters and tree leaves would be tiny, and those are what might break. |
| **Real rows and leaves, straight into tables** | Chosen: under two minutes on ten threads. |

Both faults below came from the number of rows, so huge carts would have shown neither.

## What broke

**The first ten seconds.** Tables were opened at their first read, a megabyte of index and filter each, 350 times over.
Read p99 in the first window was 379 ms. Opening them all before serving would add that time to every start, twice, and
more as the disk grows. A thread now loads them while the node starts: 13, 16, 18 and 28 ms.

That thread shares the core with the start itself, which took 4.3 s without it (one run) and 5.2 to 5.9 s with it. Making it
give way did not show a gain: 7.1 and 6.0 s at loads of 74 and 88, with worst read p99s of 14 and 88 ms while compacting.

**The first batch after a salvage** held every tree leaf, 4.2 million on a node of a small cluster, copied through five
layers. With only 2 GB of carts the kernel killed the node at 2,086 MB; at 1.5 GB it got through. And the salvaged mark ends
only with that batch. The leaves now go in 1,024 batches, under a mark of their own. The peak is 293 MB.

## Scans on a cold disk

*Superseded by [cold reads](cold-reads.md): nothing is read ahead any more.*

A chore of a few hundred bytes can ask for 64 cold scans, on the node's one thread. While the disk is slow, two other threads
now make them first. The asker does so as it sends, so the round trip hides its own.

Worst read p99 while a node catches up, in ms, each pair run one after the other:

| | Read ahead | Not | Load |
|---|---|---|---|
| Ordinary priority, an earlier build | 750; 315; **17,826** | 3,310; 2,015; 1,393 | 74 to 141 |
| Seconds to the first read answered | 8.6; 5.4; 3.7 | 4.6; 4.7; 4.8 | |
| Niceness -10, commit b87e14f | 82; 116 | 121; 122 | 49 to 75 |
| Seconds to the first read answered | 2.9; 6.9 | 2.6; 3.8 | |
| Operations for each CPU-second | 8,014; 7,055 | 9,143; 8,006 | |

It wins four pairs of five and may cost a tenth of the CPU meanwhile. That is weak evidence. We kept it because a slower disk
can only widen the gap. For the other column, `Warmer::wants_scans` returned false.

The 17,826 is not explained. The three nodes together got one core in that run. It also refused 206 requests, on a build that
still refused when others were merely slow ([bugs.md](bugs.md)).

## What is left

- A start reads all 4.2 million leaves: 2.6 s on a shared core. The rest is replaying the log. Storing the roots, and
  loading a partition's leaves when they are first needed, would take that away.
- Voting takes a minute after a ten-second outage, because most partitions then differ, and 64 are synced at a time, each in
  several round trips. We did not separate that from the pacer's share.
- The audit after a salvage lists every object's key in memory.
- Indexes and filters stay in memory: by our estimate 300 MB here, so 2 GiB will not do for much more than 80 GB.

**Wrong guess.** We expected trouble from the page cache being charged to the limit, and from compaction. Neither gave any.
