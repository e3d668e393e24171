---
topic: Saved data is lost, or a node is stuck
summary: "merges wait until every copy is made."
---

# A backup lost the lines of guests who logged in meanwhile

*2027-01-06. Status: fixed, and the fix since replaced by [one cut](../backup-cut.md). Found by a separate check of the operator's tools.*

## How it showed

Guests logged in at about 400 a second while a backup was taken, and it claimed `every_write`. In the restored cluster, some guests' lines were in neither cart, though they had been saved long before.
With one slow backup volume that happened to 5 to 12 carts in each of three backups. With no fault at all it happened in 3 of 15.

## Cause

The nodes make their copies moments apart. A merge writes the shopper's cart, and then clears the guest's. If the shopper's owners had all made their copies, and one of the guest's had not, the backup had only the clearing.

## Fix

Nodes already held back the deletes of [handoffs](backup-misses-moving-rows.md) during a backup, each until its own copy was made. They now hold back a merge's clearing too, and hold both until the command says that every copy is made.
A merge that finds no hold has either saved the shopper's lines before any copy began, or clears the guest's after the last. The hold does not last while the copies are read through, which takes far longer.

Each node says whether its hold was unbroken. A backup claims `every_write` only if all were, and otherwise names the nodes through which a merge could have gone.

**What is left.** A node that restarts meanwhile, or hears nothing from the command for 4 s, holds nothing back. No hold can bind a node that has not heard of it, so the backup's statement names it.

## Tests

`a_guests_lines_are_in_the_backup_though_they_were_merged_between_two_copies`. The same through a node that restarted is expected to fail.

## Cost

Merges wait while the copies are made, which is under a second if they are hard links. After 5 s a merge fails, with the lines in both carts, and must be repeated. If the command is killed, merges wait 4 s more, and handoffs 30.
The admin API has one more request, and a backup's JSON has more members.

## Independent attack

A second check found [a late copy that was restored](late-copy-is-restored.md), and [holds that did not end](backups-stop-merges.md). Both are fixed.
It also found that a node which had missed the backup's start could report an earlier backup's hold, and so was not named. Its word no longer counts: `a_node_that_missed_the_start_has_held_nothing_back`.
