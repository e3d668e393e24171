# Disk damage

**Problem.** A damaged disk must never be served. But it cannot simply be thrown away: a stand-in may hold one of only
two copies of a write, and the other node may be the next to fail. So a node keeps everything that it can still read.

## Options

| Option | Why not |
|---|---|
| Wipe, and catch up | One flipped bit would cost every write that only this node holds. |
| RocksDB's repair | It sets aside a whole table for one bad block or a lost footer, and leaves overlapping tables whose order is right only after a full compaction. Judged from its design; not run. |
| Iterate, and seek past errors | The database must open first, and the next good key is unknown. |
| **Read the blocks ourselves, and merge them into a new database** | Chosen. One path for every kind of damage, and the old files are only read, so a crash just starts it over. |

A data block can be measured by walking through it, and its checksum then confirms it. That needs no index, footer or
manifest, and takes 200 lines (`table_file.rs`). It ties us to RocksDB's table format 5, which we pin. The scrub uses the
same reader, because a scan is answered from the cache and skips blocks that newer ones hide.

## Telling damage from a power cut

Commits are numbered, each starts on its own page, and one is written at a time. A bad last record is a torn write. A gap
in the numbers is damage. The tables record the last commit that they hold, and each record says how far the tables
reached and how long its own file was. So a log or a manifest that was cut short is noticed too.

That last check has to come first, on a read-only open. RocksDB takes a truncated manifest for a torn one, and then
**deletes the tables that it no longer lists**.

A salvage also replays commits that were already flushed, which makes up for a lost recent table. It goes back only to the
first gap: the log's files are reused, and a record left from an earlier turn would undo newer writes.

The `salvaged` flag is stored with the tables and is overruled by any commit in the log. So it ends exactly when the
protocol's first commit becomes durable, and it travels with a backup.

The identity file cannot vouch for itself once it is damaged, so its hash is also the name of the engine's folder.

## What it costs, and what it cannot do

- A salvage rewrites everything: 76 s for 2.3 GiB on one core of an overloaded machine, so about half an hour for 50 GB.
  It needs that much free space again, and the node has no disk until it ends. Rewriting only the bad table would be far
  quicker, but RocksDB has no way to put a table back at its old age.
- A scrub costs 2 ms of CPU for each MiB.
- Ranges that were deleted and not yet compacted come back. A range tombstone may reach beyond its table, and only the
  manifest says how far it counts; without that it could delete newer rows. We would rather keep too much.
- After a restart, damage to the very last commit looks like a torn write. The disk is then one commit old, which catching up covers.
- A value that contains one of our table blocks is stepped over if a bit flips beside it. If the damage destroys the
  shape of the block around it, or that block is compressed, the inner block can be believed. Format 6 would stop this,
  but its checksums depend on the footer, and we would lose every truncated table. Log records are salted against this.
- A crash while RocksDB is deleting a compaction's inputs, together with damage, can bring back older versions.
- Unreadable sectors are treated as damage, once a probe shows that the device itself works. Only a unit test makes one.
- A power cut in the middle of a flush, together with a gap in the log, costs the commits before the gap too: the
  unfinished table claims to hold them.

## Evidence

`crates/storage/tests/disk` flips, cuts and deletes every kind of file, kills commits and salvages at random moments, and
fills a small file system at twenty different points. Five planted bugs were each caught: ignoring a gap in the log,
replaying records from before a gap, opening for writing before the check, believing a block inside a value, and merging
oldest first. These tests cannot show that a sync is a sync: that takes real power cuts.
