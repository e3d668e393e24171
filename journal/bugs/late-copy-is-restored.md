---
topic: Saved data is lost, or a node is stuck
summary: "`restore` refuses it."
---

# A copy that its backup had given up on lost merged lines

*2027-01-06. Status: fixed, and the fix since replaced by [one cut](../backup-cut.md). Found by a separate check, in an attack on [the hold for merges](backup-loses-a-merge.md).*

## How it showed

A node was paused for over 3 s while it made its copy. The backup went on without it, and let merges go on. The node then finished its copy, `restore` took it, and about 120 guests' lines were in neither cart.

## Cause

The late copy had the clearings of merges that came after all the others. Nothing in it said that the backup had not counted it.

## Fix

A copy begins with a file `uncounted`. The order that ends the hold names the nodes that are late, and each other node then deletes that file. The backup counts a copy only once its node has confirmed that.
`restore` refuses a copy that has the file, unless it is given `--salvage` or `--same-cluster`. Earlier backups have no such file, and are restored as before.

## Tests

`a_copy_that_was_made_after_the_backup_gave_up_on_it_is_not_restored`.

## Cost

A copy no longer counts if its node dies before the last copy is made.

## Independent attack

A third check found two new bugs, which are fixed. A backup never ended if one volume's syncs took over 350 ms, since each poll began a new sync and gave it up: `a_backup_ends_though_every_sync_of_one_volume_is_slow`.
And an earlier build's command never counts, so none of its copies could be restored. A copy now gets the file only if the command asks for that: `a_copy_that_no_command_means_to_count_is_restored`.
