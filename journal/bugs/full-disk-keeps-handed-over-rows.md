---
topic: Hangs, crashes and refusals
summary: "a few large deletions started no compaction."
---

# Full disks stayed full after nodes were added

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** Values of 30 KB filled three disks, and the cluster was tripled. The old nodes handed over two thirds of their rows, and were still full seven minutes later.

**Cause.** RocksDB compacts for deletions only once there are 8,192. A full node writes nothing else, so the room came back only with the daily erasure.

**Fix.** Every ten seconds, a full disk that has room for a compaction flushes its deletions, and counts every table as old. A manual compaction would have held a thread, and the disk's lock, for as long as it takes.

**Cost.** A full node rewrites the tables that its deletions overlap, on the compaction thread.

**Test.** `it_has_room_again_once_a_few_large_rows_are_deleted`
