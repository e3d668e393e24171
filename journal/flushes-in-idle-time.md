---
topic: Speed and scale
summary: "a flush took a fifth of a busy node's core for over a second."
---

# Flushes and compactions run in idle time

*2027-01-10. Status: current. It replaces the niceness that [the storage engine](storage-engine.md) had reasoned its way to.*

**Decision.** The threads that flush and compact have niceness 13, which is a twentieth of a contended core. When that is too little, the node's loop rests for a quarter of its time.

## The problem

With a data center killed, read p99 in each 10 s went like 77, 179, 61, 56, 65 ms. A profile's totals did not explain it, since flushes were 2.3% of all CPU.
Its samples by tenths of a second did. About every 15 s, the flush's two threads had 18 to 22% of the busiest node's core for 1.3 s on end. That node needs 85 to 90% for its clients.

## Options

| Option | Verdict |
|---|---|
| Niceness 6, as it was | A fifth of the core, whether the flush is in a hurry or not |
| Niceness 19, or the idle policy | Another busy program on the core would starve a flush for a quarter of a minute. Not tried |
| Be less nice when behind | That needs a privilege, and RocksDB's threads are made once |
| RocksDB's rate limit | It paces writes, and most of a flush comes before those |
| **Niceness 13, and the node gives way when the disk is behind** | It is behind if a flush is unfinished when the next buffer is half full, or compaction is two thirds of the way to a stall |

A node with no idle time and a disk that is behind so gives it about what it always did. Any other gives it only what clients leave.
