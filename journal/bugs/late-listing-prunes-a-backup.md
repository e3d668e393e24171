---
topic: Saved data is lost, or a node is stuck
summary: "each node records its backups' names, and prunes before it sends."
---

# A late listing had a backup delete its own chunks

*2027-01-10. Status: fixed. Found by a model, in black-box testing drawn from public reports about other systems.*

## How it showed

With listings half a second late, `backup` exited with 0, and 0 of 3 copies could be restored.

## Cause

The pruning that followed an upload learnt of that upload from a listing. It could miss the backup before in the same way.

## Fix

Pruning comes first and spares the coming copy. It reads the manifests that the node's own record names, as well as those that are listed. See [Reading back](../reading-backups-back.md).

## Test

`every_upload_that_succeeds_can_be_restored`, whose store lists up to four backups late.
