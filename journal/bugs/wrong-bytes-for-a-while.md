---
topic: Saved data is lost, or a node is stuck
summary: "what a salvage cannot read is kept, and taken back when it can be."
---

# Wrong bytes for a while cost a node its rows for good

*2027-01-05. Status: fixed.*

## How it showed

In an attack on [the fix for failing reads](failing-reads.md). For some seconds one table of a single node read as zeros, with no error. When it read well again, the
node had deleted it, and its carts were gone. And a bad sector that had been given up was never read again, even when it worked and the other owners had lost their disks.

## Cause

A salvage read each file once, and took what it got for final. It kept the old files only after an I/O error, and then only for an operator to use.

## Fix

A salvage notes how much it read of each file that was not whole, and keeps the old folder (`storage/src/original.rs`). The node reads those files again, past the page cache.
If they yield more, it salvages the folder once more and merges those rows into its own, as it would a hint's (`admin/src/originals.rs`). The folder goes once it has been read in full and
the rows are synced, or once the node has caught up and all the other owners vote.

A salvage also starts over if a file reads differently while it runs, and waits if no file has anything sound in it.

## Tests

On real processes, `the_only_copy_is_taken_back_from_a_table_that_gave_wrong_bytes_for_a_while` and `a_sector_that_was_given_up_is_taken_back_when_the_other_owners_have_lost_theirs`.
In the storage crate, `a_device_that_gives_nothing_but_wrong_bytes_is_waited_for` and `what_a_salvage_could_not_read_is_kept_and_is_read_again_once_it_can_be`.

## Cost

- After damage, the old files take their room and are not erased until all the other owners vote. With W = 1, or fewer than N owners, an operator must delete them.
- The flawed files are read every few seconds meanwhile. Taking rows back needs room for a third copy.
- A disk on which every file is garbage has to be replaced. The node used to start afresh on it.
- Nothing tells wrong bytes that will pass from those that will not. So until they pass, the rows count as lost, and a node with no other owner refuses reads.
- Only rows are taken back, and not idempotency records.

## Independent attack

By reading: a crash at each step of taking rows back, rows that were removed or handed off since, and a disk that fails meanwhile. No lost row was found. The two tests that were changed
ask for more than they did. [The empty carts of a lone node](lone-node-shows-lost-rows-as-empty.md) were fixed later.
