---
topic: Hangs, crashes and refusals
summary: "it now fills a directory that exists from within."
---

# A restore failed on an empty volume

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. With a mount point or a link as `--data-dir`, `restore` copied everything to the parent's file system, failed, and left the copy.

## Cause

It renamed a draft onto the directory.

## Fix

In a directory that exists, the draft is made inside, and its entries are moved up, the identity last. `lost+found` and an earlier draft do not count as contents.

## Cost and limits

A restore that is killed between two of those renames leaves a directory that must be emptied by hand.

## Tests

`a_copy_is_restored_into_a_new_volume_that_no_rename_can_replace`.
