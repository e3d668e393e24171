---
topic: Security
summary: "the copy is the cut, which each start deletes."
---

# A crash in an upload left the copy on the node

*2027-01-10. Status: fixed. Found by a model, in black-box testing drawn from public reports about other systems.*

## How it showed

The copy outlasted the restart and later backups, with carts that had been deleted since.

## Cause

Only the upload deleted it.

## Fix

The copy is sent from its cut, and each start already deleted cuts. Two more things were left in the same way, and are now deleted: the draft of a local backup, at the next start, and the draft of a chunk in a `file://` bucket, at the next upload.

## Test

`a_node_that_stops_or_dies_in_an_upload_neither_waits_for_it_nor_keeps_the_copy`, `a_backup_says_what_keeps_it_from_freeing_deleted_ones` and `only_the_nodes_own_old_drafts_are_deleted`.
