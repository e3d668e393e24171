---
topic: Security
summary: "folders that are no backup are passed over, and a failure is reported."
---

# `lost+found` kept deleted backups for good

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools, and again from public reports.*

## How it showed

At the top of a volume, the chunks of deleted backups were never freed. Only the log said so.

## Cause

Pruning took every folder for a backup, and gave up at one that it could not enter.

## Fix

It passes over `lost+found`. It passes over a folder that it may not enter only if that was there before its first backup. Anything else that it cannot read still stops it, since that may be a real backup. `cartwheel backup` then says why, and `cartwheel_backup_unpruned` is 1.

At first it passed over every name that `cartwheel backup` refuses. A second tester renamed a backup to `monday (keep)`, and the next one deleted its chunks. Release 0.4.0 did the same to a name with an accent or a `%`, which it escaped twice.
It also passed over any closed folder that its record lacked, and so pruned a backup that had been renamed and given to root.

## Test

`a_backup_says_what_keeps_it_from_freeing_deleted_ones` and `a_backup_that_is_renamed_keeps_its_chunks`.
