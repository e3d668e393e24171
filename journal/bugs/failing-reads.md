---
topic: Saved data is lost, or a node is stuck
summary: "a failed read is no longer damage, and a sector is given up only if the other owners are sound."
---

# Failing reads made a node erase a healthy disk

*2027-01-05. Status: fixed.*

## How it showed

For ten seconds every uncached read of a node's volume failed, while writes worked, as behind a write-back cache whose backing store is away.
No byte was damaged. Afterwards the node, which was a cluster of one, had lost 3,000 of 3,000 saved carts.

## Cause

A failed read counted as damage, and began a salvage. The salvage gave a page up if it failed twice and a *write* worked in between. So it
gave up every page, built an empty store, and deleted the original.

## Fix

A failed read is now an error of its own, `DiskError::Unreadable`. The disk stays closed until the file can be read from end to end, and is then
opened as it is. A node that meets such an error at its start runs without a disk, where it used to salvage.

Nothing on one machine tells a bad sector from a device that is away, so the decision to do without a sector is made with the other owners
(`admin/src/bad_sectors.rs`). [The runbook](../../docs/runbook.md#a-disk-that-cannot-be-read) lists the conditions. All of them must vote, and a node that has
salvaged does not until it has synced with every other owner. So two owners never give up sectors at once. It keeps the old files until then.

## Tests

`crates/cartwheel/tests/promises/failing_reads.rs` tests it on real processes whose reads fail: the only copy, a whole device, two owners at once,
an owner that has restarted, and one bad sector among sound owners.

## Cost

- A node with a bad sector has no disk for a minute longer, and for as long as a member that shares a partition with it is down.
- It never mends a bad sector by itself if W is 1, or if another owner has one too, or restarts before the sector is given up. An operator must copy its disk.
- Before such a salvage the disk is read once more. Afterwards the old files take their room, and are not erased, until the node has caught up.
- A sector that is given up counts as a lost disk. A write in it that no other owner ever had is lost, if it asked for `w=1`, or was degraded and its fallbacks have lost it too.

## Attempts that failed

The first rule asked only that the other owners be up, and not on empty disks. But one that has restarted may be on an old disk, and the sector may then hold the last copy of a write.

## Independent attack

- Wrong bytes in place of an error still lost rows, and a sector that was given up was never read again. [Both are fixed](wrong-bytes-for-a-while.md).
- The other owners had to vote in *all* their partitions, so a dead member that shared none with this node could keep it waiting. Now only the shared ones count:
  `a_bad_sector_does_not_wait_for_votes_in_other_partitions`.
- A node of three that starts on a disk that it cannot read serves from the others, and one with a bad sector in its log mends itself. Both held, and are now tests.
- The test of a sector that is given up lost no row, because the log made up for the table. It now writes over the log first. The reading of pages has a unit test again.
- If another owner restarts before the sector is given up, each still waits for the other until an operator acts, and strict reads of their partitions fail. We left that: the other choice can give a wrong answer.
