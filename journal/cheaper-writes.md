---
topic: Speed and scale
summary: "fetching memory ahead took a ninth off a write, where the aim was half."
---

# A write waits less for memory

*2027-01-10. Status: current. It changes the table of [slots](slots.md).*

**Decision.** Slots lie in a table of our own, one to a line of the processor's cache, and a batch's slots, rows and leaves are prefetched in three passes. A tree keeps only the branches that have had rows.
A small block that grows is copied, and recent receipts stay in memory. No message or stored form has changed.

## The problem

Nine nodes ran the holiday workload with a data center killed. Writes are two operations in seven, and took 45% of the six nodes' time, without their share of the door and the network. That is 70 to 100 µs each.

| Replicas | Entry | Saving | Numbering | Disk thread | Making batches | Decoding shipments |
|--:|--:|--:|--:|--:|--:|--:|
| 14.8% | 10.8% | 6.3% | 5.6% | 5.0% | 2.1% | 0.8% |

No function of the entry or the home had over 0.6% to itself. Even one that makes a row of one run took 0.2 µs for each write. A core has 1 MiB of cache of its own, for code and data together, and a write returns to its state four times, milliseconds apart.

## How it was measured

The machine was several times overloaded, and its speed changed by the minute. So the east ran one build and the west the other, in one cluster, where they own the same keys. They then changed sides.
The figures are samples of a profile with frame pointers, at 5,000 operations a second for each node, over 120,000 carts. The builds had no LTO, and were a few other commits apart.

| Samples | Old in the east, new in the west | Old in the west, new in the east |
|---|--:|--:|
| Writes | 6,180 to 5,338 | 5,126 to 4,674 |
| Reads | 1,496 to 1,337 | 1,193 to 1,136 |
| The door, which had hardly changed | 2,174 to 2,105 | 1,780 to 1,875 |
| Everything | 14,925 to 14,479 | 12,947 to 12,899 |

So a write costs **9 to 14% less**. The total barely fell, since a node with time to spare takes more turns. The rate at which a node saturates was not measured by itself.

## What each change gained

These are shares of all the nodes' time in the second of those runs, in the functions that each change touches. The changes ran together, so time may have moved between rows.

| Change | Before | After |
|---|--:|--:|
| The table of slots and prefetching: finding and fetching rows, for reads too | 4.6% | 3.1% |
| A hint whose branch is empty is not looked for in RocksDB | 0.9% | 0.3% |
| Leaves are prefetched, and a tree of 37 rows takes 0.5 KiB where it took 3 | 1.1% | 0.4% |
| Copying a small block in place of jemalloc's `realloc`, without the new block's cost | 1.6% | 0.2% |
| Larger thread caches: the allocator's slow paths, in a pair of runs of their own | 2.2% | 1.0% |
| A node's promises and covers as sets of partitions | 0.8% | 0.4% |

The entry fell from 9.4% to 8.2% over both runs. Four changes share that: its state is prefetched, a context is updated in place, burials are a list where they were a tree, and maps shrink after a stall.
jemalloc also keeps freed memory for a minute, where it was 10 s, so that one [flush](flushes-in-idle-time.md) reuses the last one's. That was not timed here. An idle node takes as much memory as before.

A merge used to copy the whole row first if it had a deadline, or the feed had a reader. It now notes when the row fell due, and decodes the old row only for a cart that has ended. Copying was 10% of an add to 5,000 lines, while a new process held changes for the feed.

| Allocations, from the test of costs | Before | After |
|---|--:|--:|
| An add; to a cart with a deadline | 39; 61 | 38; 44 |
| An add with an idempotency key | 87 | 76 |
| A set; a removal | 101; 59 | 94; 54 |

The figures before are the old ceilings, less their 5% of slack.

## Idempotency keys

With a key on every write, overloaded nodes spent 10% of their time scanning the disk for the receipts of a hot cart's writes in flight. Each scan seeks in the write buffer's sorted runs and in every young table.

| Build, in one overloaded run each | Giving receipts to reads | Looking for earlier attempts |
|---|--:|--:|
| Before | 10.4% | 4.4% |
| Recent receipts are kept in memory | 9.3% | 5.0% |
| No scan for those that the row lacks, what was scanned is kept, and a home does not look twice | 5.3% | 4.9% |

So the last of those shows no gain, and the cache alone had little: a read asks each source for all that it wants, and one missing receipt was enough for a scan. At a lower rate, giving receipts took 0.9%.
What is left is probably reads that have one copy, because the other data center is late. They want each cart's last 48 receipts, however old.

Keys still cost each replica a search of every table's filter, and two more entries. While they are flushed, the disk's threads take 12 to 14% of a node.

## What was not built

| Option | Why not |
|---|---|
| One state machine for a turn's writes, and calls in place of a node's items to itself | Routing is [1% of a node](departures.md#what-was-not-built), and the time is in the work on rows and contexts |
| No hint for a full write | By estimate, hints and their pulls are a tenth of a node in an outage. But they are the third copy |
| Keeping hints as unmerged shipments | Reads, exports and pulls would all have to merge them, and the work would move to the heal |
| A replica takes its home's word that a key is new | It needs a digest of receipts in each load, for about 2% with keys |
| A longer pause between departures | Going from 4 to 8 ms gained 2%, and a longer burst delays reads |

## Distance from the roofline

The prototype took 19 µs for an add, and the roofline is 7. A write of the mix is still over three times the first. Prefetching a row still takes about 1 µs: it is 25 lines in nine blocks, and the processor has room for only so many misses.

An add to 5,000 lines takes 1,194 µs, against 157 for five lines. The old build took 1,260 and 168, in one run each on three nodes. So that is still over seven times, where the aim is three. Encoding is 28% of it, hashing 10%, and patching the log 7%.
Only a stored form in parts, each with its own digest, can end those.

## Wrong guesses

- That a plain load fetches ahead as well as a prefetch. It holds up the instructions behind it, so few of them overlap. That may be why [the first attempt](slots.md#what-failed-or-was-not-built) gained nothing.
- That true prefetches would be nearly free. They took a third off.
- That hot carts were the place to look. Encoding and hashing all rows is under 2% of a node.
