---
topic: Saved data is lost, or a node is stuck
summary: "every chunk is read, and sent again if it cannot be."
---

# A new backup rested on archived or damaged chunks

*2027-01-10. Status: fixed. Found by a model, in black-box testing drawn from public reports about other systems, and in an audit of the journal.*

## How it showed

After a lifecycle rule had archived old chunks, the next backup held "every write", and none of its copies could be restored. A chunk with a flipped bit likewise spoilt every later backup that shared it.

## Cause

A chunk that was listed was trusted.

## Fix

Each backup reads every chunk that it needs, and sends whichever is missing, different or refused. That mends the earlier backups too. Manifests have a checksum. It costs a download of the whole copy: see [Reading back](../reading-backups-back.md).

## Test

`every_upload_that_succeeds_can_be_restored` and `a_damaged_chunk_can_be_salvaged_and_the_next_backup_mends_it`.
