---
topic: Hangs, crashes and refusals
summary: "no attempt begins twice."
---

# Two backups at once, or a bad name, stopped every merge

*2027-01-06. Status: fixed, and the fix since replaced by [one cut](../backup-cut.md). Found by a separate check, in an attack on [the hold for merges](backup-loses-a-merge.md).*

## How it showed

Two backups that began 0.15 s apart were both still running after 40 s, and every merge failed meanwhile. A backup with a name that is not allowed made merges fail for 30 s. No data was lost.

## Cause

A node remembered one attempt. Each command found the other's there, and so began its own again. That loop was old, but now it renewed the hold. And the name was first checked after the hold had begun.

## Fix

A node remembers its last sixteen attempts, and begins none of them again. One of the two backups may then fail. The command checks the name first.

The test of the OpenAPI document then failed, because it begins backups and never ends them. A hold on merges now lapses after 4 s with no order, which is less than a merge waits.

## Tests

`a_backup_that_another_has_overtaken_does_not_begin_again` and `a_backup_that_is_abandoned_fails_no_merge`.

## Cost

If the command is paused for 4 s, the backup can no longer vouch for merges, and says so.

## Independent attack

Another backup's start made a hold that had lapsed pass for unbroken, so a backup claimed `every_write` without some guests' lines. That is mended: `a_hold_that_has_lapsed_is_not_mended_by_another_backups_start`.
