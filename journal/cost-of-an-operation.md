---
topic: Speed and scale
summary: "a longer turn and huge pages gave most of the gain, and new data structures gave little."
---

# What an operation costs

*2027-01-05. Status: current, but for [the turn](waits-of-a-read.md). It changes the periods that [letting work gather](gathering.md) chose, and the write buffer of [the storage engine](storage-engine.md).*

**Decision.** A very busy node now takes a turn every 2 ms where it took one every millisecond, and a busy node's heap uses huge pages. The
write buffer and the row cache were rebuilt to fetch less from memory. With quorum reads these gave 14% more operations per CPU-second, for 4 ms
more on the median read. A draft from before leases and expiry had gained 35%. [The results](results/cost.md) have every run, and the targets that are still missed.

## The problem

The holiday workload did about 21,000 operations per server CPU-second. To hold 20,000 a second for each core while a third of the cores are away
needs well over 30,000.

The virtual machines have no hardware counters, so we sampled by the clock (`perf record -e cpu-clock --call-graph dwarf`), on three nodes at
11,667 operations a second each. No function took over 4%. These were the shares at `e889645`:

| Where | Share of CPU time |
|---|--:|
| Finding, decoding, merging and encoding rows | 18% |
| The coordinator's state for each request | 16% |
| System calls for clients and peers | 13% |
| The two write buffers, and flushing to RocksDB | 9% |
| Writing and syncing the log | 9% |
| Building and signing a context, and writing the reply | 9% |
| Messages, encryption, parsing, channels and the rest | 26% |

The expensive lines were those that first touch something in memory. One lookup in the row cache took 1.2 µs, and sending a reply down a channel
that had been made 20 ms earlier took 0.5 µs. A request waits that long for another data center, and by then its state seems to have left the
processor's caches. So we looked for fewer fetches from memory and fewer turns, and not for fewer instructions.

## The options

Each row adds to the one above it, unless it says otherwise. Two clusters of nine nodes ran side by side on an otherwise idle machine, at 105,000
operations a second each, for 10 s. That makes all figures lower than those of a cluster alone. They are the median of three runs, and times are in ms.
The variants were switches in a build that was not kept.

| | Operations per CPU-second | Median read, write | p99 of reads, writes | Largest node, MiB |
|---|---|---|---|--:|
| `e889645` | 17,283 (16,750–18,306) | 21.0, 24.4 | 52, 40 | 157 |
| The new write buffer, row cache and contexts (kept) | 17,939 (17,615–18,728) | 20.7, 24.1 | 52, 41 | 137 |
| Huge pages (kept) | 19,341 (19,146–19,647) | 20.9, 24.6 | 52, 40 | 143 |
| Larger caches in the allocator (not in the rows below) | 19,505 (19,073–19,903) | 20.6, 24.3 | 52, 40 | 144 |
| A sync every 8 ms, where it was 4 | 19,847 (19,491–19,909) | 20.1, 26.1 | 54, 42 | 143 |
| A turn every 2 ms (kept) | 22,494 (21,609–22,683) | 24.4, 29.4 | 53, 44 | 142 |
| A turn every 3 ms | 23,680 (22,998–24,581) | 26.9, 33.0 | 58, 50 | 143 |

**The turn.** Those three periods fit a cost of 38 µs for an operation, plus 12 µs divided by the period in ms. We stopped at 2 ms, because a
[leased read](leases.md) waits up to one period and must be answered in 5 ms. The period now follows the rate of requests and the links' round trip. It used
to follow the mean latency, which leases would have shortened although the writes still have time to spare. Below 8,000 requests a second it is still 1 ms.

**The sync** stays at 4 ms. We first took 8. But once [the coordinator stored its own copy last](own-copy-last.md), a write waited for two syncs in a
row, and one with an idempotency key for four. Their medians rose to 33 and 50 ms, for a gain of 3%.

**Huge pages** took an idle node from 44 to 76 MiB, which is 19 GB for 600 nodes on one machine. So the kernel is told to withhold them until the node first
answers 1,000 requests a second. Where free memory is fragmented, a page fault may wait for the kernel to compact it. Our machines never did so, and we have not measured that case.

**The write buffer** was a B-tree, and is now a hash table with the keys' order kept beside it in sorted runs. A scan must now search ten to twenty runs.
**The row cache** probes one table where it probed two, and copies a short row where it used to share it through a reference count. Its rule for eviction is the same.
A replica that agrees with the coordinator reads only the row's digest. The gain of all these together, 4%, is inside the range of the runs, though the new code won each
of the three pairs. They also save 20 MiB.

## Idempotency keys

A write with a key stores its record twice: once for lookups, and once in a log of undelivered records, from which it is deleted a moment later. Those deletions reached
RocksDB as tombstones, in such numbers that they kept it compacting. A flush now leaves out the tombstone of a key that no table has. In one pair of runs of 28 s on a busy
machine, flushing and compacting fell from 14% of the node's CPU time to 4.5%.

That is not enough. A key on every write still takes about a third off the throughput, and the target is a fifth. A profile shows where the rest goes:

- Each write looks for its record four times, at the issuer and at three replicas. It is nearly never there, but each look probes the filter of every young table.
- The undelivered log is about a third of what fills the write buffer, and costs a message to each replica to strike off.
- Each replica handles the write twice, before and after its record is synced.

All three follow from [the protocol](twins.md), which we did not change.

## Not built

- **Deltas in the log, with rows reaching the tree and RocksDB later.** Copying whole rows into the log took 0.3% of the time, and the write buffer now takes 3%. The log's cost is in
  its two system calls. That is little to win for a second way of recovering rows.
- **Keeping a hot cart's rendered reply.** With five reads to two writes over three replicas, a replica shows each version of a cart less than once.
- **Decoding a read's row only when its answer is due.** The decoded row is cold by then, which costs about 2%. A leased read does not wait, so it has no such cost.

## Wrong guesses

- **That huge pages do not help.** [Two](gathering.md) earlier [entries](http-shortcut.md) found no gain, on overloaded machines. On an idle one they gave 8%.
- **That the worst lines of a profile would add up to a large gain.** Rebuilding the data structures was most of the work, and gave 4%. Two settings gave 22%.
- **That channels and fair sharing between connections were dear.** The channels took about 2%, and the scheduler under 1%.
- **That comparing empty rows is free.** It took 0.4% of the time, all of it in `memcmp` with a length of zero. We believe that the vectorised routine is slow on the dangling pointer of an empty vector. Labels now check for that case first.
