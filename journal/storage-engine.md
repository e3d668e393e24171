---
topic: The disk
summary: "RocksDB behind our own log takes under half the CPU of plain RocksDB, and a third of fjall's, to rewrite a row."
---

# Choosing the storage engine

*2027-01-04. Status: current, except that the write buffer is [now a hash table](cost-of-an-operation.md).*

**Decision.** RocksDB stores and compacts the tables, but the write-ahead log and the write buffer (memtable) in front
of it are our own. That takes less than half of plain RocksDB's CPU to rewrite a row, and lets us tell a torn write from
damage. We rejected fjall, a pure Rust engine, mainly for its read latency on one core.

## The problem

A node has one core. At peak it writes about 15,000 rows a second, each with a Merkle leaf, in 500 to 2,000 fsynced
commits. All the CPU that the engine uses, compaction included, comes out of the node's throughput.

## The comparison

We ran `crates/storage/examples/measure`, pinned to one core, with jemalloc. It loads 3 million rows of about 150 bytes.
It then does rewrites and reads (Zipf 0.99) in 16 rounds, so that reads meet every stage of compaction, and checks every
answer. CPU is that of the whole process, and includes about 0.5 µs a row for generating the data. Each engine ran three
times, in rotating order, with three runs side by side.

**The machine was shared and overloaded**, with a load average of 60 to 330 on 32 cores and one disk. CPU times are
about 30% above those of a quieter hour, and rates and latencies are good only for comparing the columns. Figures are
the median and range, or the range alone.

| | fjall 3.1.13 | RocksDB 11.8 | RocksDB, reusing its log files | **RocksDB behind our log** |
|---|---|---|---|---|
| Rewrite a row, 16 to a commit, µs CPU | 23.9 (23.7–24.0) | 19.8 (18.4–22.7) | 15.6 (15.3–17.4) | **8.2 (8.0–8.5)** |
| New row, 100 to a commit, µs CPU | 12.3 (11.2–13.6) | 9.4 (8.6–9.5) | 8.8 (8.4–9.3) | **5.9 (5.3–5.9)** |
| Commit of 2 rows, µs CPU | 96 (79–99) | 118 (106–149) | 95 (82–95) | **67 (57–69)** |
| Such commits a second | 1,305–2,292 | 1,332–1,774 | 1,843–1,988 | 2,506–3,057 |
| Rows rewritten and fsynced a second, thousands | 14–20 | 16–19 | 23–24 | 35–46 |
| Read a cold row, µs CPU | 12.2 (12.2–12.4) | 13.2 (11.8–13.9) | 12.4 (11.1–14.0) | **8.6 (7.9–8.8)** |
| Read a missing row, µs CPU | 3.0 (2.9–3.0) | 3.9 (3.4–4.2) | 3.6 (3.3–4.3) | **2.3 (2.3–2.6)** |
| Scan one Merkle leaf's rows, µs CPU | 38 (38–40) | 34 (29–36) | 31 (30–37) | 33 (33–34) |
| Read p99 beside 16,000 writes a second, ms | 54 (49–72) | 3.9 (1.4–5.0) | 2.8 (0.9–3.6) | 4.5 (1.7–10.5) |
| Commit p99 at that rate, ms | 271–4,293 | 152–3,623 | 99–320 | 29–55 |
| Memory when empty, MB | 14 | 14 | | 15 |
| Memory after the load, MB | 289 | 209 | 209 | 100 |
| Threads at rest (all under 0.02% CPU) | 3 | 4 | | 4 |
| Disk bytes for each stored byte | 1.41 | 1.41 | 1.46 | 1.63, including 128 MiB of log |
| Start, s | 0.1 | 0.8–1.0 | 0.7–1 | 0.5 (0.4–2) |
| Build, CPU time | 50 s | 29 min | | 29 min |

The first three columns have a block cache of 128 MiB and ours has 16 MiB, which explains most of the difference in
memory and in cold reads. At a load average of about 12, ours took 6.0–6.3 µs for a rewrite, with read p99 under 0.6 ms
and commit p99 about 3 ms.

Commit `f919c44` has plain RocksDB and fjall (`ENGINE=fjall`), and `b854e07` has ours and fjall. The third column is
`f919c44` with `recycle_log_file_num=2;wal_recovery_mode=kPointInTimeRecovery`.

## Why not fjall

fjall builds 35 times faster than RocksDB, and starts faster. But on one core, its read p99 under writes is about our
whole budget of 50 ms (we did not try lowering its worker threads' priority). It has no range deletes. Its record on
durability is also short. In 2026 a failed journal write could be reported as fsynced (its issue 304) or lose later
commits (308), and both are now closed. Silent truncation at damage in the middle of the journal (311) and a hang after
a kill (257) were still open.

## Why not RocksDB's own log and memtable

A profile of plain RocksDB showed a third of the time in the memtable's skip list, and a fifth in fsync. A small C
program then measured the CPU cost of one fsynced write of 3 KB, over four runs:

| How it is written | µs CPU |
|---|--:|
| Appended to a file | 66–92 |
| Over existing blocks | 29–45 |
| Over existing blocks, with direct I/O | 20–22 |
| The same, with `O_DSYNC` | 19–24 |

So the log should overwrite old files. RocksDB can reuse log files, but only in a recovery mode that silently stops at
the first bad record, and its authors removed that feature from their crash tests after a data loss (its issue 12918).
We need to [tell a torn write from damage](disk-damage.md) anyway. So we wrote our own log, in about 300 lines. Its
costs are that every commit takes whole 4 KiB pages, and that a busy node keeps 128 MiB of log.

With our own log, the write buffer can be ours too. It is a B-tree that compares eight inline bytes of each key, and
holds one value for each key. RocksDB receives each full buffer as one sorted batch. Ingesting a finished table would
save a copy, but an ingested table's age is recorded only in the manifest, and salvage must work without the manifest.
We did not try RocksDB's other memtables: the hashed ones need a fixed key prefix in order to scan, and the vector
cannot serve reads cheaply.

## Tuning

Each comparison ran side by side, with the system allocator, once unless a range is given. Differences under about 10%
are noise. Unlabelled figures are µs of CPU.

| Question | Result | Kept |
|---|---|---|
| Allocate each buffered value separately, or all together? | A new row took 5.8–6.1 against 5.1–5.2, and commit p99 was 10–11 ms against 2.4–2.6. | Together |
| Page filters and indexes through the cache, or keep them resident? | A missing row took 4.1 against 1.9, and a cold row 12.7 against 9.3. | Resident, at 2% of the tables' size in memory |
| An LRU block cache, a clock cache, or none? | A cold row took 8.3, 8.4 and 6.4. A cache gained nothing even when all the data fitted. | 16 MiB, filled only by scans ([since changed](cold-reads.md#wrong-guesses)) |
| Compact at 4 or at 8 new tables? | A new row took 8.3 against 6.6, and a missing row 1.6 against 1.9. | 8 |
| Levelled or universal compaction? | A new row took 6.6 against 7.1, and a scan 31 against 42. Disk bytes for each stored byte were 1.62 against 1.26. | Levelled |
| LZ4 on the older levels, or no compression? | A new row took 6.6 against 6.0. Disk bytes were 1.62 against 1.83. | LZ4, since most data is cold |
| A write buffer of 32 or 64 MiB? | CPU was the same overall, and a start took 0.3 s against 0.7. | 32 MiB |

Compaction threads run at niceness 6, which gives them a fifth of a contended core. We chose that over a rate limit,
because a fixed rate is either too slow for a busy node or no protection. We reasoned our way to the value 6, and did
not try others. *2027-01-10: it is [now 13](flushes-in-idle-time.md).*

With 20 million rows (2.3 GiB of tables, all in the page cache; one run on the overloaded machine), a new row took 9.1
µs, a rewrite 10.6, a cold read 13.0 and a missing row 3.0. The disk held 0.81 bytes for each stored byte, memory was
199 MB, and a start took 0.6 s.

## Wrong guesses

**That a block cache would help, and that paging the filters would be nearly free.** Both cost more than they saved. The
protocol's own row cache has already taken the hot keys, and the kernel's page cache does the rest.

## What is left

A commit costs 40 µs or more however small it is, which is as much as a dozen rows. So [fewer and larger
commits](gathering.md) are worth more than any tuning here.
