---
topic: The network
summary: "leaves divide, walks are on the channel, and an idle share of the link's cap is lent."
---

# Merkle leaves divide, and walks travel on the channel

*2027-01-08. Status: current.*

**Decision.** A leaf of over 80 rows is halved, by reading just that leaf. A walk compares digests that are in memory down to single leaves, and each end then reads a leaf that differs once.
Walks and comparisons travel on the channel, so markers, resends and nudges are gone. Walks go in the order of their partitions, and a node may borrow its neighbours' idle share of a link's cap.

## The problem

[Pulls](pulls.md) need a cursor, and an old or empty disk has none. A tree had 256 leaves, of 4,770 rows each at the target's size, and each level below them was worked out by reading the whole leaf again.
`bench/scenario at-size` showed the cost with only 3 million keys: 96 million rows were read to fetch 15,561, and the healthy nodes fetched 20,784 that they had.
An empty disk voted nowhere until it had everything.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| How a tree grows | One leaf at a time. A leaf is stored under its first position, so an old disk's leaves are valid as they are, and a crash leaves nothing half done | A depth for each partition: two sets of leaves while it changes, and a cursor to recover |
| Where fine leaves live | On disk, one entry each, and 16 bytes of memory | Only in memory. Every start would read the whole disk, which is 1,000 rows for each that is missing |
| Who says how to divide | The puller, along its own leaves. The source says when it cannot tell, and is then sent digests | The source reads rows to answer exactly, which is what cost so much |
| Repair in both directions | Each side walks for itself | Nudges and the weights of rows. They save bytes only where a log has missed something |
| Lending the cap | A node that is held back asks its neighbours in turn, and is given allowance that they have already earned | Shares by gossiped demand. News takes minutes to reach 200 nodes, and meanwhile the cap would not hold |

## What failed

- **Walks on the same track as pulls.** A notice that is held up then holds up catching up, as seven stories showed. They have a track of their own. Small comparisons go as datagrams, so a census opens no streams.
- **Healthy owners walked a returning node's trees at once**, to see whether it had hints for them. They found every row in which it was behind. They now wait until it has finished a sync.
- **Guessing that one cause made a refill slow.** The profile is flat. Lookups that could find nothing were about 15%, and the caches 20%.

## Measurements

These are single runs of `bench/scenario at-size --keys 3000000`, in the dev profile, on four cores of a machine with a load average of 35 to 150. Trust counts, and not times.

| Build | Operations a second a node | Old disk: rows read for each fetched | Seconds until it votes |
|---|---|---|---|
| 256 leaves | 3,000 | 6,141 | 93 |
| Dividing leaves | 3,000 | 200 | 27 |
| The same | 2,000 | 222 | 25 |
| And peers wait for its first sync | 100 | 135 | 3.1 |

The last row has a lighter load, so it does not show that change alone.

| Build | Empty disk: its CPU-seconds | Seconds until its first and last votes |
|---|---|---|
| 256 leaves, with 3,000 operations a second for the first 20 s | 63 | 167, 167 |
| Dividing leaves and walks in order, all but idle, two runs | 49 and 52 | 36, 82 |
| And one scan in place of a lookup for each row, with no caching | 29 | 23, 42 |
| And merging 128 rows at a time | 35 | 32, 60 |
| The same in the release profile, on a quiet machine | 19 | 21, 30 |

Merging in slices showed no gain in speed. It took read p99 from 189 to 93 ms, but that is of under 1,000 requests.

[The results](results/before-0-4.md#large-nodes) have the runs at the target's rate. With 4,000 operations a second, neither an old disk of 30 million keys nor an empty one of 3 million had caught up when the run was ended at 110 s.
The old disk of 30 million first voted after 20 s, and last after 188 s. Its peers fetched 179,000 rows meanwhile, and it fetched 106,000.

Loans are measured only in the simulator. A node whose own share would have taken three minutes refilled within 30 s.

## What is left

- **Rows moved one by one, through the log**, at 6 µs each. [Shipments](shipping-tables.md) now bring most of an empty disk's.
- **Under load the pace stays near its floor**, which is 4,000 rows fetched or 32,000 scanned a second. It was there on all three nodes when sampled at 2,000 operations a second.
- **A walk cannot tell which end is ahead**, so an owner with no cursor fetches a lagging peer's older rows.
- Other threads read and decompress a leaf, but the node's own hashes its rows, up to about 1,000 in a turn.
- A start reads every leaf, which is two million at 100 million keys. That size, a join and an absence of 20 minutes have not been run.

## Tests that changed

| Test | Change |
|---|---|
| `a_reply_that_is_really_lost_*`, `a_reply_that_waits_for_a_slow_disk_is_not_taken_for_lost` | They counted markers and resends. They now count rows, requests and abandoned syncs |
| `writes_are_saved_after_a_heal_although_a_clock_jumped_many_times_in_the_cut` | The late messages that show its bug were comparisons, which now need a session. It delivers late gossip too |
| The search's list of rare paths | `syncs_abandoned` replaces `background_requests_lost` |

The planted bugs `no-markers`, `echoes-overtake-fsyncs`, `echoes-overtake-cold-reads` and `a-sync-counts-without-what-it-gave-up` went with their mechanisms.
`no-merkle-repair` has a new story, which counts only the rows that the lagging replica fetches. With pulls blinded the old one now fails, probably since it counts every node's.
