# The storage engine

**Problem.** A node has one core. At peak it writes about 15,000 rows a second, each with a tree leaf, in 500 to 2,000
synced commits. Whatever the engine spends, compaction included, comes out of the number.

**What we chose.** RocksDB keeps and compacts the tables. The log and the write buffer in front of it are ours.

## How it was measured

`crates/storage/examples/measure`, pinned to one core, with jemalloc: 3 million rows of about 150 bytes, then Zipf 0.99
rewrites and reads in 16 rounds, so that reads meet every stage of compaction. Every answer is checked. CPU is the whole
process's, and includes about 0.5 µs a row for making the data. Each engine ran three times, in rotating order, three
runs side by side. **The machine was shared and overloaded** (load 60 to 330 on 32 cores, one disk). CPU times are
about 30% above those of a quieter hour, and rates and latencies are good only for comparing the columns.

| Three runs each | fjall 3.1.13 | RocksDB 11.8 | RocksDB, recycled log | **RocksDB behind our log** |
|---|---|---|---|---|
| Rewrite, 16 a commit, µs CPU a row | 23.7, 23.9, 24.0 | 18.4, 19.8, 22.7 | 15.3, 15.6, 17.4 | **8.0, 8.2, 8.5** |
| New row, 100 a commit, µs CPU | 11.2, 12.3, 13.6 | 8.6, 9.4, 9.5 | 8.4, 8.8, 9.3 | **5.3, 5.9, 5.9** |
| Commit of 2 rows, µs CPU | 79, 96, 99 | 106, 118, 149 | 82, 95, 95 | **57, 67, 69** |
| Such commits a second | 1,305 to 2,292 | 1,332 to 1,774 | 1,843 to 1,988 | 2,506 to 3,057 |
| Rows rewritten a second, synced | 14k to 20k | 16k to 19k | 23k to 24k | 35k to 46k |
| Get of a cold row, µs CPU | 12.2, 12.2, 12.4 | 11.8, 13.2, 13.9 | 11.1, 12.4, 14.0 | **7.9, 8.6, 8.8** |
| Get of a missing row, µs CPU | 2.9, 3.0, 3.0 | 3.4, 3.9, 4.2 | 3.3, 3.6, 4.3 | **2.3, 2.3, 2.6** |
| Scan of one leaf, µs CPU | 38, 38, 40 | 29, 34, 36 | 30, 31, 37 | 33, 33, 34 |
| Read p99 beside 16,000 writes/s, ms | 49, 54, 72 | 1.4, 3.9, 5.0 | 0.9, 2.8, 3.6 | 1.7, 4.5, 10.5 |
| Commit p99 at that rate, ms | 271 to 4,293 | 152 to 3,623 | 99 to 320 | 29 to 55 |
| Memory empty, and after the load, MB | 14, 289 | 14, 209 | 209 after | 15, 100 |
| Threads at rest (all under 0.02% CPU) | 3 | 4 | | 4 |
| Disk bytes per stored byte | 1.41 | 1.41 | 1.46 | 1.63 (the log is 128 MiB of it) |
| Start, s | 0.1 | 0.8 to 1.0 | 0.7 to 1 | 0.4, 0.5, 2 |
| Build, CPU time | 50 s | 29 min | | 29 min |

The first three have a 128 MiB block cache and ours has 16 MiB, which is most of the difference in memory and in cold
gets. At a load of about 12, ours took 6.0 to 6.3 µs a rewrite, with read p99 under 0.6 ms and commit p99 about 3 ms.

Commit f919c44 has plain RocksDB and fjall (`ENGINE=fjall`). Commit b854e07 has ours and fjall. The recycled log is
f919c44 with `recycle_log_file_num=2;wal_recovery_mode=kPointInTimeRecovery`.

## fjall against RocksDB

fjall builds 35 times faster and starts faster. But on one core its read p99 under writes is about our
whole 50 ms budget (we did not try to lower its workers' priority), and it has no range deletes. Its record on
durability is young: in 2026 a failed journal write could be reported as synced (#304) or lose later commits (#308),
both now closed. Still open are silent truncation at damage in mid-journal (#311) and a hang after a kill (#257).

## Why not RocksDB's own log and memtable

A profile of plain RocksDB showed a third of the time in the memtable's skip list, and a fifth in the sync.
A small C program then gave the CPU cost of one synced write of 3 KB, over four runs:

| Append | Over existing blocks | Over existing blocks, direct | The same with `O_DSYNC` |
|---|---|---|---|
| 66 to 92 µs | 29 to 45 | 20 to 22 | 19 to 24 |

RocksDB can reuse log files, but only in a recovery mode that stops at the first bad record without a word, and its
authors took that feature out of their crash tests over a loss of data (#12918). We need to tell a torn tail from damage
anyway ([disk-damage.md](disk-damage.md)). So the log is ours, about 300 lines. Its cost: every commit takes whole 4 KiB
pages, and a busy node keeps 128 MiB of log.

With our own log, the buffer can be ours too: a B-tree that compares eight inline bytes and holds one value a key.
RocksDB gets each full buffer as one sorted batch. Ingesting a finished table would save a copy, but an ingested table's
age is recorded only in the manifest, and a salvage must work without that. Its other memtables were not tried: the
hashed ones need a fixed prefix to scan by, and the vector cannot serve reads cheaply.

## Tuning

One run each unless two figures are given, side by side with the row that it is compared to, with the system allocator.
Differences under about 10% are noise. Figures are µs of CPU.

| Question | Result | Kept |
|---|---|---|
| A value in its own allocation, or all in one | New row 5.8, 6.1 against 5.1, 5.2; commit p99 10, 11 ms against 2.4, 2.6 | One |
| Filters and indexes paged through the cache, or resident | Missing row 4.1 against 1.9; cold row 12.7 against 9.3 | Resident: 2% of the tables' size in memory |
| Block cache: LRU, clock, or none | Cold row 8.3, 8.4, 6.4; no gain either when all the data fits | Gets do not fill it; 16 MiB for scans |
| Compact at 4 or at 8 new tables | New row 8.3 against 6.6; missing row 1.6 against 1.9 | 8 |
| Levelled or universal compaction | New row 6.6 against 7.1; scan 31 against 42; disk 1.62 against 1.26 | Levelled |
| LZ4 on the older levels, or none | New row 6.6 against 6.0; disk 1.62 against 1.83 | LZ4: most data is cold |
| Buffer of 32 or 64 MiB | The same CPU overall; start 0.3 s against 0.7 | 32 |

Background threads run at niceness 6, a fifth of a contended core, in place of a rate limit: a fixed rate is either too
slow for a busy node or no protection. That value was reasoned, not searched for.

With 20 million rows (2.3 GiB of tables, one run, overloaded machine): a new row 9.1 µs, a rewrite 10.6, a cold get 13.0,
a missing row 3.0; 0.81 disk bytes per stored byte; 199 MB of memory; start in 0.6 s. All of it was in the page cache.

**Wrong guesses.** We expected a block cache to help, and paged filters to be nearly free. Both cost more than they saved:
the protocol's row cache has already taken the hot keys, and the page cache does the rest.

**What is left.** A commit costs 40 µs or more however small it is, as much as a dozen rows. Fewer and larger commits
are worth more than anything else here.
