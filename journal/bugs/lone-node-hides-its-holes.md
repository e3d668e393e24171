---
topic: Wrong answers
summary: "a missing table counts as unread, and the backup fails."
---

# A lone node hid its holes after a lost table, and in a backup

*2027-01-06. Status: fixed. Found by a separate check of the operator's tools.*

## How it showed

A node with no other owner [refuses reads](lone-node-shows-lost-rows-as-empty.md) while it knows that a salvage has missed rows. There were two ways round that.

- If a table was missing and not damaged, the node salvaged the rest, and strict reads showed 500 of 500 saved carts as empty.
- While it did refuse, its backup claimed `every_write`. The restored node showed 255 of 500 as empty.

## Cause

A salvage goes by the files that are there, and not by the manifest, so it found nothing wrong. And a backup did not ask about holes.

## Fix

When the engine complains of a table that is not there, an empty file is put in its place. The salvage then keeps the folder, as for any table that it could not read. If the file is put back there, the node takes its rows back.
That missed four cases, and [an inventory has replaced it](lone-node-misses-lost-tables.md).

A node says whether it has holes when a backup begins. Its copy then counts for nothing, so the command fails and `restore` calls the backup incomplete. A node that is restored from it all the same serves what the copy has.

## Tests

`a_lone_node_that_lacks_a_table_refuses_reads_until_that_is_put_back` and `the_backup_of_a_lone_node_that_lacks_rows_is_called_incomplete`.

## Cost

After a lost table, any node keeps its old files until it has caught up, as it does after other damage.
