---
topic: Wrong answers
summary: "what a node stored under a false ring is now marked."
---

# Reads missed a write that a node held while it took its name

*2027-01-05. Status: fixed. [Holders](../finding-held-writes.md) have since mended what was left.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, the new east-2 answered several held writes at once, 3.7 s after it started. Two of them, `16.83` on `h2561-0` and `11.101` on `h2562-3`,
were then missed by 34 reads on its own side that were not degraded, some through that very node. A `DEL` 7.5 s after the answer left the first for good. Neither write was lost.

## Cause

The node had heard only of one other new node, so the two took themselves for the owners of every key. A write that W owners keep needs no [mark](reads-miss-degraded-writes.md).
When the real member list came, the rows became hints that no owner knew of. Two nodes on old disks did the same under their old ring.

## Fix

Until an owner votes in a partition, it keeps a mark in reserve for each write there (`marks/reserve.rs`). If it turns out that the partition is another's, it passes those marks on, as any holder would.
A node that has no member list yet does so as a fallback too. After a restart the reserve has a mark on each whole partition that has rows. A voter needs none, since its successors sync from it,
unless it has been cut off from most members in the last 30 s: owners on old disks catch up from each other, and then vote under their old ring.

## Tests

- `reads_find_the_writes_that_a_node_held_while_it_took_its_name` was expected to fail, and now passes.
- `reads_find_a_write_that_two_old_disks_took_under_their_old_ring`, and the same with `three_old_disks`
- `reads_find_a_write_that_was_handed_to_three_old_disks`
- `reads_find_the_writes_that_two_joiners_took_while_they_knew_only_each_other`, from seed 41008352 at `a316d8b`, which had no cut and no replacement

Each rule has a planted bug. In 168 further timings, each write was read as soon as it was answered. It was missed only if the answer came within 40 ms of the end of the new nodes' cut,
which [no store can avoid](../../docs/impossible.md).

## Cost

The reserve has the bounds of the table of marks, which is about 2 MiB, and `cartwheel_reserved_marks` counts it. Beyond them, or after a restart, every read of a partition that is lost so asks its holder, for at least 30 s after that started.

## Attempts that failed

Marking whole partitions, when a node first has the member list or loses one without a vote, also passed both tests. But such marks have no dots, so every read asked their holders.
That took the founding of 60 nodes under load to 2.6 times the steady packets, against a limit of 2. Waiting until some node had voted made that no better.

## What is left

Nodes on old disks that are most of their own member list do not know that they are cut off. They vote, and keep no reserve. `reads_find_a_write_that_most_of_an_old_cluster_took_on_old_disks` is expected to fail.
They see just what a healthy cluster sees, so every voter would have to mark each partition that it loses. That would repeat the attempt which failed, at every join.

## Independent attack

Reads found the write of two old disks after a cut of 80 s, and while four more nodes joined. With three old disks they missed it, and so they did if old fallbacks had first taken it. That led to the rule for voters that are cut off.

That rule was then tried on twelve nodes, with 5,000 writes in a data center that was cut off, and a join or leave there 15 s after the heal. It made no read degraded.
If the data center was cut off again within 20 s of that change, up to 8 of 40 reads on the large side were degraded, against none without the rule. A leave during the first cut gave 14 against 9. None was 8 s later, and none missed its write.
