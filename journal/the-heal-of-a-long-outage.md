---
topic: The network
summary: "after three minutes the log is cut and a heal is walks. They now wait for clients, keep to slices, and spare the hints."
---

# The heal of a long outage costs clients what a short one does

*2027-01-10. Status: current. It amends [the tail of a heal](the-tail-of-a-heal.md), [pulls](pulls.md) and [pacing](pacing.md).*

**Decision.** After a long cut a busy node pulls nothing for 3 s, and then walks in slices, at their true price. It speeds up only with 30% of its time idle, unless a vote waits. Hints wait for the walk that makes them needless.
A read whose voter is behind takes one merge, and rows go ahead of reads for as long as that voter lags. **The replicas of a busy cluster take longer to agree.**

## The problem

Read p99 after a minute's cut was 45 to 63 ms. After eleven minutes it was 150, 108, 64 and 116 ms in the next four windows.

**The two heals run different code.** The log of changes keeps 32 MiB, which is two and a half minutes at the target's rate. After that every cursor is unknown, and each pair of owners walks its Merkle trees. The simulator's runs had never been long enough to cut a log.

## Method

Six one-core nodes with regional links, built without LTO or a profile, which is about a third slower than a release. A temporary patch timed each step and logged slow ballots, second rounds and long turns.
For a *long backlog*, a burst wrote to all 300,000 carts during the cut, each from its own side and a quarter from the other too, and the log's bound was divided by 32 or 64. A run then takes a minute.
In the earlier build it stayed so after the heal, and was the shorter of the two, which may have cost that build a few further walks.
Other work shared the machine, and its pauses alone gave windows of 60 to 110 ms. **So trust the shares of a node's time, and the latencies only as a whole.**

A returning node at 8,500 operations a second, in percent of its core:

| | Before, by the log | Before, by walks | Now, by walks |
|---|--:|--:|--:|
| Repair, in the heal's first 2 s | 5 to 8 | 9 to 10 | 1 |
| From 4 to 12 s | 10 to 12 | 10 | 7 |
| Merging pushed rows, and mending its own, in the first 2 s | 2.3 | 2.6 | 2.5 |
| The busier node's whole core, from 0.5 to 4 s | 92 | 95 | 74 |
| Rows that it mended a second, at 4 to 8 s | 9,400 | 4,300 | 760 |

A walk of a partition with 37 rows cost each end some 200 µs, half of it in RocksDB's iterators, and was charged for about 25. So "the floor" was a tenth of a node, where its prices say a fiftieth.

## What each change gained

| Cause | Change | By itself |
|---|---|---|
| A stand-in's [forerunner](../crates/protocol/src/repair/forerunners.rs) could not be pulled without a cursor, so every hint was listed and fetched too | Those partitions wait for its walk | [No hint is fetched](bugs/long-outage-fetches-every-hint.md). That shortens the work, and does not lighten any second of it |
| Bulk repair began in the same second as the link's replay, and as reads mended every busy row | A busy node waits 3 s after an absence of 9 | Repair in the first 2 s fell from 10% to 1% |
| A walk merged 128 rows for each of up to 64 partitions in a turn, and a list scanned 512 KB | They keep to the pulls' half a millisecond, while the node is busy | With the first change, on a saturated node: no less time in all. Lists had made turns of 4 to 6 ms |
| Small fetches were nearly free | Each costs 3 KB, on a busy node with all its votes | From 10.5% to 7% at the floor |
| The pace rose until a fifth of the loop's time was idle, which is 92% of the core with the disk's threads | It rises only above 30% | Not isolated. In the first column it had reached 9,500 rows a second |
| The large side found its voter behind at a third of its reads. Each got state of its own, decoded both rows twice, and often shared with itself | If W owners have the entry's copy, [one merge](../crates/protocol/src/serve/read/settled.rs) answers | 1.4% of a node where it took 2.8%, and with its own mend included |
| Pushes ended with the last holding, which [a fence](holdings-that-end.md) now ends sooner | They go on until the voter has pulled everything | [In a story](bugs/second-rounds-after-a-heal.md), one round trip where there were two |
| A copy was settled as its ballot left, and no longer known to be as the answer came | The ballot remembers | 0 second rounds in 18 s, against 4. A real long cut had had bursts of 20 |

**The cheapest right read** when copies differ is the one that we had: a digest out, a row back, one merge. If only the entry has part of it, the row must go out too. That is the work that a pull would do, so reads that mend are no waste, and they take the busiest rows first. It had been done the long way, and beside everything else.

## All together

The worst data center's read p99 in each 2 s after the heal, in ms, with the long backlog at 11,000 a node. The runs alternated. The later build also has that hour's work on hot carts.

| | |
|---|---|
| Before | 171 82 90 67 157 97 88 129 91 54 |
| Now | 41 35 33 36 32 35 31 30 32 30 |
| Before | 41 35 44 44 36 78 52 62 37 36 |
| Now | 38 34 32 34 33 59 40 67 37 39 |

| Single runs of later builds | |
|---|---|
| A real cut of 44 s, at 10,000 | 42 37 52 44 36 36 36 33 34 34 |
| A real cut of 274 s, at 8,000, with the load on the nodes' own cores and without the last change. The logs were cut, and no hint was fetched | 45 43 38 44 42 40 56 45 42 42 43 45 52 50 42 41 54 60 41 38 |
| The main job on nine idle cores, before the last change and with 30% for every node: the four windows of 10 s after a cut, and after a kill | 44 37 33 33, and **51** 39 39 30 |
| The cut at 17,500 | **65 79 74 71** |
| Killed and restarted, with the long backlog, at 9,500. The nodes voted within 30 s | 41 43 40 45 46 40 40 39 39 39 47 41 42 45 49 40 35 31 30 30 |

No answer was wrong or refused. A random search of 750 seeds, with logs of 256 bytes and two nodes of three told that they were busy, had six late writes and no other failure.

## What it costs

At the floor a returning node walks 55 to 70 small partitions a second, and has two walks for each that it owns. So by arithmetic nine busy nodes agree about three minutes after a long cut, and six after five. **We did not run one to its end.**
Holdings and hints last as long. The large partitions of 600 nodes pay little of the new price: by the same arithmetic they need six or seven minutes, at the link's cap, which the hints would have doubled.

## What failed

- **30% and the new price for every node.** A restarted node's sources then always counted as strained, and it mended 900 rows a second where it now does 4,000. Until it votes, the others' reads have only 15 ms to spare. So work that a vote waits for keeps the old pace.
- **Leaving hints only in the partitions that still had no cursor.** One that earned it during the pull was in neither list, and was fetched.

## Wrong guesses

- That fences had made the heal dearer. They take under 0.2% of a returning node, and only their earlier end of holdings mattered. We did not time attestations or seals, or run 0.4.0 through a cut beside this build.
- That a healed link was taken for full, or lacked credit. None was full, and ballots waited for credit only on saturated nodes.
- That many stand-ins would overflow a puller's eight orders. An owner has two in each data center, and no story of 48 nodes showed it.

## What is left

- A returning node walks both other owners' trees, and each of them walks its. If each owner named the other as forerunner for half the partitions, it would walk half as much.
- Owners fetch the rows that a restarted owner has changed while it is behind: 2,000 a second, of which under 1% change anything. That is 1 or 2% of a node.
- The store remembers 56,000 changes. While the other owner's confirmation is older, every row passes for unsettled, and the large side pushes 800 a second.
- During the warm-up one owner gets a hot cart's replayed writes before the other, and some 15 reads take 70 ms.
- A restarted node's cold cache takes 4 or 5% of it for half a minute.
- Only stories cut the log or make a node busy. The random search does neither.
