---
topic: Saved data is lost, or a node is stuck
summary: "the inventory has a hash of RocksDB's manifest."
---

# One flipped bit made a refilled node lose a table, unnoticed

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the data path and storage.*

## How it showed

A node was refilled and stopped, and one bit flipped in the length of the last record of its manifest. It started without complaint and voted, but lacked 197 of 200 carts, which its Merkle leaves still claimed. After two more faults that the guarantees allow, strict reads showed those as empty.

## Cause

RocksDB takes such a record for one that a crash cut short, and deletes its tables. We noticed that only by the mark, which a flush moves and an import does not. The check of a backup, an export from disks and the search of a salvage for missing tables trusted the manifest in the same way.

## Fix

The inventory, which is written after each flush and import, has the length and the hash of the manifest so far (`storage/src/seal.rs`). Every read-only open compares them, and a mismatch is damage. The salvage then keeps the table. Release 0.4.0 passes over the new line, so no format changes. It costs a read of the new records and one sync for each inventory.

Three other ways were rejected by reasoning. A count in the mark is lost with the same tail. File numbers do not rise in the order of the records, since a compaction can overtake an import. And forcing a sequence number on each import would have RocksDB rewrite every shipped table.

## Test

`a_fill_outlasts_any_damage_to_its_record_in_the_manifest`.
