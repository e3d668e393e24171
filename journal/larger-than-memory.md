---
topic: The disk
summary: "20 GB on a node with 2 GiB showed two faults, both caused by the number of rows."
---

# Serving data that is larger than memory

*2027-01-04. Status: current, except for the prefetcher, which [cold reads](cold-reads.md) replaced.*

**Decision.** We test with a disk of real, small rows that is ten times the node's memory. That showed two faults. So a
node now opens its tables in the background while it starts, and rebuilds its Merkle leaves in many small batches after
a [salvage](disk-damage.md).

The final figures are in [the results](results/larger-than-memory.md). Those below were taken on an overloaded
machine.

## Filling the disk

| Option | Verdict |
|---|---|
| Write the data through a node | We estimated 150 million writes, over an hour, and some 100 GB written. Not run. |
| Use a few huge carts | Quick, but the indexes, filters and Merkle leaves would be tiny, and those are what might break. |
| **Write real rows and leaves straight into RocksDB's tables** | Chosen. It takes under two minutes on ten threads. |

Both faults below came from the number of rows, so huge carts would have shown neither.

## What broke

**The first ten seconds were slow.** Each of 350 tables was opened at its first read, which loads a megabyte of index
and filter. Read p99 in the first window was 379 ms. Opening them all before serving would add that time to every start,
twice, and more as the disk grows. So a thread now loads them while the node starts, and four runs gave a first-window
p99 of 17 ms (13–28).

That thread shares a core with the start itself, which took 4.3 s without it (one run) and 5.2–5.9 s with it. Making the
thread give way showed no gain: starts took 7.1 and 6.0 s at load averages of 74 and 88, and the worst read p99s during
compaction were 14 and 88 ms.

**The first batch after a salvage was too large.** It held every Merkle leaf, which is 4.2 million on a node of a small
cluster, and was copied through five layers. With only 2 GB of carts the kernel killed the node at 2,086 MB (with 1.5 GB
it survived). A salvage ends only when that batch is stored. The leaves now go in 1,024 batches, under a mark of their
own that shows the job is unfinished, and memory peaks at 293 MB.

## Scans on a cold disk

This section describes a prefetcher that [no longer exists](cold-reads.md).

A background request of a few hundred bytes can ask for 64 scans of uncached data, which ran on the node's one thread.
While the disk was slow, we had two other threads do those scans first, to warm the cache. The asking node did its own
as it sent the request, so that the round trip hid them.

Each pair of runs was made back to back while a node caught up. To turn the prefetcher off, we made
`Warmer::wants_scans` return false.

| | With the prefetcher | Without | Load average |
|---|---|---|---|
| *An earlier build at ordinary priority: median and range of three pairs* | | | 74–141 |
| Worst read p99, ms | 750 (315–17,826) | 2,015 (1,393–3,310) | |
| Seconds until the first read was answered | 5.4 (3.7–8.6) | 4.7 (4.6–4.8) | |
| *`b87e14f` at niceness −10: range of two pairs* | | | 49–75 |
| Worst read p99, ms | 82–116 | 121–122 | |
| Seconds until the first read was answered | 2.9–6.9 | 2.6–3.8 | |
| Operations per CPU-second | 7,055–8,014 | 8,006–9,143 | |

The prefetcher won four pairs of five, and may have cost a tenth of the CPU while it worked. That was weak evidence, and
we kept it only because a slower disk could only widen the gap. We never explained the run with 17,826 ms, in which the
three nodes together got one core. That run also refused 206 requests, on a build that [still refused when other nodes
were merely slow](bugs.md#slowness-mistaken-for-failure).

## Wrong guess

**That the trouble would come from compaction, or from the page cache being charged to the node's memory limit.**
Neither caused any.

## What is left

- A start reads all 4.2 million Merkle leaves, which takes 2.6 s on a shared core. The rest of the start is replaying
  the log. Storing each tree's root, and loading a partition's leaves on first use, would remove the 2.6 s.
- After a ten-second outage a node needs a minute to catch up. Most partitions then differ, 64 are compared at a time,
  and each takes several round trips. We did not separate that from the time that pacing adds.
- The check after a salvage lists every object's key in memory.
- Indexes and filters stay in memory. We estimate 300 MB here, so 2 GiB is not enough for much more than 80 GB of data.
