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
(`admin/src/bad_sectors.rs`). [The runbook](../docs/runbook.md#a-disk-that-cannot-be-read) lists the conditions. A node that has salvaged counts as having
lost its disk until it has synced with every other owner, so two owners never both give up a sector. It keeps the old files until then.

## Tests

`crates/cartwheel/tests/promises/failing_reads.rs` has four, on real processes whose reads fail: the only copy, a whole device, two owners at once,
and one bad sector while an owner is away and then back.

## Cost

- A node with a bad sector has no disk for a minute longer, and for as long as a member that shares a partition with it is down.
- It never mends a bad sector by itself if W is 1, or if another owner has one too or is on an empty disk that cannot catch up. An operator must copy its disk.
- Before such a salvage the disk is read once more. Afterwards the old files take their room, and are not erased, until the node has caught up.
- A write that asked for `w=1`, reached no other node, and lies in a sector that is given up, is lost, as it is with any disk that is lost.
