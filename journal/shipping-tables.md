---
topic: The network
summary: "an empty disk is filled with sorted tables, past the log and the write buffer."
---

# An empty disk is filled with tables

*2027-01-10. Status: current.*

**Decision.** When a [walk](growing-trees.md) finds that this node lacks most of a partition, a *shipment* fetches the rest in compressed *crates* of sorted rows.
Another thread makes tables of them, which the engine takes whole. The rows pass through no log, write buffer or cache. The walk then begins again, and that alone earns the vote.
So a shipment only saves work: whatever it omits or gets wrong, the trees still differ there. One that is cut short needs no record, since the next walk passes over what has come.

## The problem

Rows moved one by one. Each was merged on the node's thread, logged, flushed and compacted, and then both sources read it back from the new node's log. That was 12 µs a row, and five times the data in writes.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| What travels | Rows as they are stored, from a scan that checks its blocks | The source's files. They hold several partitions, shadowed versions and erased values |
| Writes that arrive meanwhile | A table holds only keys that the disk lacks. The other rows are *left over*, and merged as usual | A fence on the stretch, which would make writes wait. Ingesting behind all other levels, which breaks erasure |
| The leaves | The receiver reads the stretch back and works them out. A note on disk makes a start do so after a crash | The source's leaves, which are wrong once a write has landed among the rows |
| Deadlines | The receiver decodes each row, which also keeps nonsense off its disk | Sending the index of deadlines, which is in another order |
| Receipts, objects, large rows | Left to the walk | More kinds of table |
| Peers' cursors | Shipped rows are in no log, so earlier cursors in that partition are void | Logging them, which was the echo |

A salvage cannot tell an ingested table's age. So a table leaves out any gap in which the engine still has a deletion.

## A write can replace a shipped row

A write that found its row missing before the table came is stored over the shipped row. So until the survey is taken, a row on disk can shrink, and all of repair assumes that rows only grow.
The shipment's own walk begins again afterwards and mends that, also after a crash. But a story that holds the fill showed a hole: if the source restarts, the shipment ends and the fill goes on.
New walks then found the rows on disk, passed over them, and **earned a vote**. The node answered "no such cart" from its slots, and the next write made that true of its disk.

- No walk now asks anything while its partition is being unloaded.
- A pull looks rows up and does not scan, so it sees what a write would, unless the slot is evicted while an older read of the device says "missing". A row that a lookup finds meanwhile is therefore written again. Making pulls wait would have stopped all other partitions too.

The story passed at first without the fix, since a walk scans only leaves that count some row. A busy node has one in every leaf.
The other owner's walk mends a replaced row too, so no story fails if only the shipment's own walk is cut short.

## Measurements

`bench/scenario at-size --keys 5000000 --parts empty-disk --memory-mib 0`: 619 MB in four partitions, and one core a node. The machine had a load average of 60 to 100, so trust counts more than times.

| Build | Operations a second a node | MB/s | Its CPU-seconds | Written, over the data | Sent | Rows that all scanned | Worst read p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Row by row | 100 | 6 | 62 | 5.3 | 1.31 | 6.8 million | 94 |
| Shipments, five runs | 100 | 14 to 20 | 17 to 21 | 1.04 | 0.88 | 1.7 to 2.9 million | 70 to 131 |
| The same | 3,000 | 8 | 37 | 1.72 | 1.07 | 15 million | 721 |
| And peers put off their walks | 100 | 33 | 16 | 1.03 | 0.85 | 2,194 | 42 |
| The same | 3,000 | 14 | 29 | 1.15 | 0.86 | 35,869 | 63 |
| Target | 11,667 | 60 | | 1.5 | 1.1 | | 50 |

The others are single runs, and the last two are in the dev profile. The load ends about 28 s into the refill, so every rate under 22 MB/s is partly without it.
With no load at all, the last build refilled at 53 MB/s. A joiner took its 310 MB at 32 MB/s, and its donor then needed 44 s more to let go, and wrote six times that.

**The roofline.** Plain TCP moves the same tables at 282 MB/s. The receiver spends 2 to 3 µs a row, by how busy the machine is, which is 40 to 60 MB/s on one core.
Three quarters are in the thread that makes tables. Compressing blocks again is 14% of the whole, and decoding rows 8%. The rest is flat.

**Two wrong guesses** at why the first runs were slow: that this thread, being niced, was starved, and that the machine was merely noisy. The pace was at its floor while the peers walked the new disk's tree.
A round of settling leaves such a walk until its peer has caught up. But it did not if it began with a cursor, and then found that to be no good.

**A void cursor could also pass for a sign of a revert**, since the log was asked where it had forked. That was found by reading. It takes two empty disks, which give each other cursors before either is filled.

## What is left

- **A node whose reads run late ships at eight times `--pace-floor`**, which is 4 MB/s, or three and a half hours for 50 GB.
- 60 MB/s needs blocks that are copied without being opened.
- One source sends everything, so its link's cap is the limit.
- A donor still releases rows one by one.
- No node of 50 GB has been tried, nor one with less memory than data.

## Smaller changes

- **Catching up is planned 128 partitions at a time**, with a tick between slices, so that a node that has just started answers reads meanwhile. Its gain alone was not measured.
- **A listing passes over deleted rows**, up to 2,048 for each request, without counting them against the page. After 20,000 checkouts a `SCAN` of 200 carts took 52 s, and now takes 1.8 s, in as many calls as before them.
  The story that a replica looks at no more rows than the limit, even if all are deleted, now checks both bounds.
- **Not kept: an export that lists several stretches at once, and reads in batches.** One test of lines that move during an export failed with it, and two ran for minutes. The disk was nearly full, and the cause was not traced.
