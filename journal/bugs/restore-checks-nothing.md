---
topic: Saved data is lost, or a node is stuck
summary: "backup and restore now read every checksum."
---

# A restore checked no file

*2027-01-05. Status: fixed.*

## How it showed

By reading the code. `cartwheel restore` copied whatever it was given, and printed that the backup held every write. A node that started on a copy with a missing or
damaged file salvaged it, or took it for an empty disk. A backup also linked tables with damage that the scrub had yet to find, and reported success.

## Cause

Nothing read the files.

## Fix

Both commands check their copy with the engine's own checksums: that the log fits the tables, that every table is there, and every block of entries in it. That needs no list
of files, so it works on older backups too. A node whose copy fails makes none. A restore fails and leaves nothing behind, unless it is given `--salvage`, and then it withdraws the backup's claim.

## Tests

`a_damaged_copy_is_neither_made_nor_restored_without_a_word` on real processes. `a_copy_that_passes_the_check_has_lost_nothing` deletes, cuts and flips a bit in each file.

## Cost

A backup on the data's own file system took a moment, and now reads all the data once, at a low priority. At the scrub's 2 ms of CPU for each MiB, that would be 100 s for 50 GB.

## Independent attack

By reading: a manifest cut short, a damaged index, and a copy made during a salvage. The first and last are refused, and the second costs no entry. Nothing was found.
