---
topic: Saved data is lost, or a node is stuck
summary: "a copy is sent from its cut, and never lies in the backup directory."
---

# A backup deleted itself

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

With `--backup-url file:///X` and `--backup-dir /X`, the backup said that it held every write, and no copy could be restored.

## Cause

The node wrote `X/NAME/NODE/manifest.json`, and then deleted its local copy `X/NAME/NODE`.

## Fix

A copy is sent from its cut in the data directory. [Reading back](../reading-backups-back.md) has the design and its cost.

## Test

`a_bucket_may_be_the_backup_directory_and_is_private`.
