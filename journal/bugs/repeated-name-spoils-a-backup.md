---
topic: Saved data is lost, or a node is stuck
summary: "a backup claims its name in the bucket."
---

# A repeated name spoilt a backup in a slow bucket

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

A node that had been down for the first backup added a copy of another moment to it. The export then refused the backup, and `restore` made two clusters of it.

## Cause

The only check was a listing, and one that took over a second passed for empty.

## Fix

Before its manifest, a node claims `NAME/@cut` with the id of its cut, and fails if another has it. A backup of 0.4.0 has no claim, so one of its manifests is compared instead.

## Test

`every_upload_that_succeeds_can_be_restored` repeats names. `a_backup_of_the_last_release_keeps_its_chunks_and_its_name`.
