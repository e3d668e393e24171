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

## Measurements

`bench/scenario at-size --keys 5000000 --parts empty-disk --memory-mib 0`: 619 MB in four partitions, and one core a node. The machine had a load average of 60 to 100, so trust counts more than times.

| Build | Operations a second a node | MB/s | Its CPU-seconds | Written, over the data | Sent |
|---|--:|--:|--:|--:|--:|
| Row by row | 100 | 6 | 62 | 5.3 | 1.31 |
| Shipments, five runs | 100 | 14 to 20 | 17 to 21 | 1.04 | 0.88 |
| Shipments | 10 | 32 | 15 | 1.01 | 0.86 |
| Target | 11,667 | 60 | | 1.5 | 1.1 |

At 100 operations a second the load ended before the refill did, after about 28 s. Read p99 was 70 to 131 ms in the worst window, and 94 ms row by row.

**The roofline.** Plain TCP moves the same tables at 282 MB/s. The receiver spends 3 µs a row, which is 41 MB/s on one core, and it comes near that whenever the pace allows.
Three quarters are in the thread that makes tables. Compressing blocks again is 14% of the whole, and decoding rows 8%. The rest is flat.

**A wrong guess** was that this thread, being niced, was starved. The pace was at its floor, because reads on that machine ran late even before the refill.

## What is left

- **A node whose reads run late ships at eight times `--pace-floor`**, which is 4 MB/s, or three and a half hours for 50 GB.
- 60 MB/s needs blocks that are copied without being opened.
- One source sends everything, so its link's cap is the limit.
- Under writes, each peer scanned its own rows of the first partition while that was being shipped. Probably their void cursors made them walk its tree.
- No node of 50 GB has been tried, nor one with less memory than data.

## Smaller changes

- **Catching up is planned 128 partitions at a time**, with a tick between slices, so that a node that has just started answers reads meanwhile. Its gain alone was not measured.
