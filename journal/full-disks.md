---
topic: The network
summary: "a reserve of room keeps a full disk readable, and indexes have a limit."
---

# A full disk keeps a reserve, and indexes have a limit

*2027-01-08. Status: current.*

**Decision.** A disk calls itself full while some room is left, and its node then takes no rows but goes on committing its own notes. A file holds back more room, for when another program fills the volume.
RocksDB's indexes and filters are cut into blocks, and live in its cache.

## The problem

A write that failed closed the disk, and opening it needs room, because the log's last commits become a table. Mirrors hold the same rows, so they fill together: 20 carts of 20 could not be read from three sound disks, and a node that was restarted exited.

Indexes and filters were held whole for every open table, with no limit.

## Options

| Option | Verdict |
|---|---|
| Open the disk read-only | Not built. A node stores its ring before it answers a comparison, and its name before it serves, so every rule that rests on a commit would need a second form. It could not let go of rows either |
| Only stop early, by the free space | Not enough: a backup or a log can take the rest |
| **Stop early, and hold a reserve** | Chosen. To its peers the node is silent for writes, and an ordinary voter for reads. Quorums already allow for a voter that misses writes |

The reserve is given up only to open the disk, not as soon as the volume is full, or whatever is filling that would take it at once. Half of what is left is then held again.

A full node that restarts cannot fetch what it has missed, so it does not vote in those partitions. Letting it fetch could spend the reserve without bound.

## Room for a compaction

At first a thirty-second of the tables' size was kept free, on the guess that a compaction rewrites a small share of them. It can rewrite most of the first GiB. So a compaction could fail before the disk was full, and with it a commit that had to wait for one, as commits do when cores are short.
`it_says_that_it_is_full_before_a_commit_fails` showed that, run three at a time on two cores of a busy machine:

| Kept free besides | Failures | Tables on 16 MiB, when full |
|---|---|---|
| Nothing | 12 of 43 | 7.1 MB |
| **The tables' size, up to 1 GiB** | 0 of 209 | 4.7 MB |

What a running compaction has written counts towards that room, or each one would make a nearly full disk full for a while. The price is that a volume under 2 GiB holds less than half its size.
A larger reserve was not tried, since compaction cannot use what the file holds.

## Cost

Nodes of 30 million keys took 231 to 440 MB in all. What the cache's extra lookups cost a cold read has not been measured by itself.

`a_start_or_a_salvage_waits_for_room` now deletes the reserve first, since the start would otherwise succeed.
