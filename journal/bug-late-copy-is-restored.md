# A copy that its backup had given up on lost merged lines

*2027-01-06. Status: fixed. Found by an independent tester, in an attack on [the hold for merges](bug-backup-loses-a-merge.md).*

## How it showed

A node was paused for over 3 s while it made its copy. The backup went on without it, and let merges go on. The node then finished its copy, `restore` took it, and about 120 guests' lines were in neither cart.

## Cause

The late copy had the clearings of merges that came after all the others. Nothing in it said that the backup had not counted it.

## Fix

Every copy begins with a file `uncounted`. The order that ends the hold names the nodes that are late, and each other node then deletes that file. The backup counts a copy only once its node has confirmed that.
`restore` refuses a copy that has the file, unless it is given `--salvage` or `--same-cluster`. Earlier backups have no such file, and are restored as before.

## Tests

`a_copy_that_was_made_after_the_backup_gave_up_on_it_is_not_restored`.

## Cost

A copy no longer counts if its node dies before the last copy is made.
