# 20 GB of carts in 2 GiB of memory

*These runs are from version 0.1 or earlier. See [where the results stand](README.md).*

    bench/scenario larger-than-memory --seconds 20        # --gigabytes, --memory-mib, --parts; see --help

It needs the right to make a memory cgroup (run only on version 1), and about 22 GB of disk.

**The data** is 20.2 GB of keys and rows: the holiday workload's carts for 159 million shoppers. It was loaded in bulk,
not written through a node, with a tenth repeated in newer levels as compaction would leave it. **The load** is the
holiday mix, Zipf 0.99 over 10 million of those carts, which lie scattered among the rest. Every answer is checked, and
every cart that was written is read again at the end. Each part starts with an empty page cache and no warm-up. The limit
counts the page cache.

The machine ran nothing else. Its disk is virtual and its host may have cached it, so a real one may be slower. Three runs of 20 s for each
part, at bc8e6d5, with one filled disk and one seed. [The journal](../larger-than-memory.md) has earlier ones, on an overloaded machine.

## One node (N=1)

There was room on the disk for only one copy of the data.

| | Runs | Target |
|---|---|---|
| Saturation, operations a second | 27,187; 25,080; 26,541 | |
| At 11,667 a second: read p99 in the first 10 s, ms | 49; **78**; 20 | 50, missed once |
| In the next 10 s | 3; 4; 3 | 50 |
| Write p99 in the worst 10 s | 71; **105**; 49 | 100, missed once |
| **The same, compacting throughout**: read p99 in the worst 10 s | 7; 9; 10 | 50 |
| Write p99 | 11; 14; 15 | 100 |
| From `kill -9` while compacting, to the first read answered, s | **5.5**; **5.3**; **5.4** | 5, **missed** |
| To voting, which a lone home does before it answers | the same | |
| Disk bytes per stored byte, log included | 0.89; at most 0.95 while compacting | |
| Most resident memory, MB | 515; 514; 514 | |
| Commits that stalled; wrong, refused or unanswered | 0; 0 of 3 million | 0 |

Of that start, 2.2 s is the wait for old acknowledgements to expire, which a node with other homes need not sit out before it answers.

Twenty seconds of writes do not start a compaction, so that part begins with a backlog of 1 GB. Writes that go on for
hours at this size were not tried. The workload's item names compress well, which flatters the disk figure.

## Three nodes (N=3), regional links

Each has its own 2 GiB, but they share their tables by hard links, so one's read warms a page for the others. That
flatters these figures. One node is killed for 5 s under 11,667 operations a second, and started cold.

| | Runs | Target |
|---|---|---|
| To the first read answered, s | 2.5; 2.5; 2.5 | 5 |
| To voting on all 16,384 partitions, s; the load stops after 10 | 25; 25; 25 | |
| Read p99 in the 10 s before the start, ms | 30; 29; 29 | 50 |
| While it catches up | 45; 46; 47 | 50 |
| Wrong, refused or unanswered | 0 of 698,000 | 0 |

## A salvage

With `--gigabytes 2 --parts salvage`, at a load of 99, a node served again after 94 s and peaked at 293 MB. At 20 GB it
needs room for a second copy, and was not run.
