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

## Fresh memory is dear

The same samples had runs of 5 to 10 ms in the kernel's zeroing of pages. These virtual machines give memory that has been free for 2 s back to their host.
Touching a huge page then took 4.7 to 12 ms, against 0.1 ms for one that had just been freed. A flush had about 18 such faults.

| Change | By itself |
|---|---|
| The allocator keeps what one flush frees for the next | Four flushes then had from 1 to 14. They were over 30 s apart, and so found less kept than they would at the target |
| A write buffer gets all its room at once, and its table grows alone. Either had been copied whole whenever one was full, by a thread that is not nice | That copy was 70 ms of zeroing on a restarted node, 20 s after its start, and the second's read p99 was 137 ms. A later profile of one restarted node had none |

## What it gained

Niceness was not measured by itself on an idle machine. With it and [reads without a vote](reads-without-a-vote.md), a profile-guided build kept read p99 at 39 to 44 ms through a minute's outage at 11,667 a node, in three runs. Without them it had 39 to 50.
On a busy host, seconds with a flush no longer stand out from the others. **The rest for a disk that is behind has only a unit test**: no run of ours got that far behind.

## Wrong guesses

- That flushes slow the log's syncs, since nine nodes share one disk here. Of four commits that took over 35 ms, two fell outside any flush. Single windows with a write p99 of 128 ms are untraced.
- That the node's own thread has long steps. In 70 s of samples through a kill and a restart, its only run of over 5 ms was such a fault.
