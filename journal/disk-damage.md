---
topic: The disk
summary: "a node rebuilds its database from every block that is still readable."
---

# Salvaging a damaged disk

*2027-01-04. Status: current.*

**Decision.** When a node finds damage, it reads RocksDB's data blocks itself, keeps every block whose checksum is
right, and merges them into a new database. It then catches up from its peers. We call this *salvage*, and it is the one
path for every kind of damage.

## The problem

Damaged data must never be served. But the disk cannot simply be thrown away: it may hold one of only two copies of a
write, and the other node may be the next to fail.

## Options

| Option | Verdict |
|---|---|
| Wipe the disk, and catch up | One flipped bit would cost every write that only this node holds. |
| RocksDB's own repair | It discards a whole table for one bad block or a lost footer, and leaves overlapping tables whose order is right only after a full compaction. We judged this from its design, and did not run it. |
| Iterate over the database, and seek past errors | The database has to open first, and the next good key is unknown. |
| **Read the blocks ourselves** | Chosen. The old files are only read, so a crash during salvage just starts it again. |

A data block's length can be found by walking through its entries, and its checksum then confirms it. That needs no
index, footer or manifest, and takes 200 lines (`table_file.rs`). It ties us to RocksDB's table format 5, which we pin.
The background scrub uses the same reader, because an ordinary scan is answered from the cache and skips blocks that
newer ones hide.

## Telling damage from a power cut

Commits to [our log](storage-engine.md) are numbered, each starts on its own page, and only one is written at a time. So
a bad last record is a torn write, and a gap in the numbers is damage. The tables record the last commit that they hold.
Each log record says how far the tables had got, and how long its own file was. So a log or a manifest that has been cut
short is noticed too.

That last check must come first, on a read-only open. RocksDB takes a truncated manifest for a torn one, and then
**deletes the tables that the manifest no longer lists**.

A salvage also replays commits that had already been flushed, which makes up for a lost recent table. It goes back only
as far as the first gap, because log files are reused, and a record left from a file's earlier use would undo newer
writes.

The `salvaged` flag is stored with the tables, and any commit in the log overrides it. So the flag ends exactly when the
node's first commit after the salvage is durable, and a backup carries it along.

A damaged identity file cannot be checked against itself, so its hash is also the name of the engine's folder.

## What it costs, and what it cannot do

- A salvage rewrites everything. It took 76 s for 2.3 GiB on one core of an overloaded machine, which suggests half an
  hour for 50 GB. It needs as much free space again, and the node has no usable disk until it ends. Rewriting only the
  bad table would be far quicker, but RocksDB cannot put a table back at its old place in the order.
- A scrub costs 2 ms of CPU for each MiB.
- Ranges that were deleted but not yet compacted come back. A range tombstone may reach beyond its table, and only the
  manifest says how far it applies. Without that, it could delete newer rows, and we would rather keep too much.
- After a restart, damage to the very last commit looks like a torn write. The disk is then one commit old, which
  catching up corrects.
- A stored value could itself contain one of our table blocks, and [was once mistaken for real data](bugs/salvage-believes-a-value.md).
  Log records are salted against the same trick.
- Damage together with a crash while RocksDB is deleting a compaction's inputs can bring back older versions.
- Wrong bytes may be right again later, so the old files [are kept and read again](bugs/wrong-bytes-for-a-while.md).
- A read that fails is not damage. A node [gives a sector up](bugs/failing-reads.md) only if the other owners are sound.
- A power cut during a flush, together with a gap in the log, also costs the commits before the gap, because the
  unfinished table claims to hold them.

## Evidence

The tests in `crates/storage/tests/disk` flip bits in, truncate and delete every kind of file. They kill commits and
salvages at random moments, and fill a small file system at twenty different points. They caught each of five planted
bugs: ignoring a gap in the log, replaying records from before a gap, opening for writing before the check, believing a
block inside a value, and merging oldest first. They cannot show that fsync really reaches the disk, which takes [real
power cuts](fleet.md#what-else-the-machines-showed).
