---
topic: Saved data is lost, or a node is stuck
summary: "so do leaves, and a removal fails the backup."
---

# A backup lost the rows of nodes that left meanwhile

*2027-01-06. Status: fixed, and the fix since replaced by [one cut](../backup-cut.md). Found by a separate check of the operator's tools.*

## How it showed

One node's backup volume took 25 s over a sync. Meanwhile three mirrors left and were removed. The backup claimed `every_write`, and strict reads of the restored cluster showed 99 of 600 carts as empty, for good.

## Cause

A restored cluster merges the member lists of all its copies, so the latest wins. The late copy said that the three were gone, so their copies were shut out. Their heirs' early copies did not have the rows yet.

## Fix

A node now keeps its rows [until every copy is made](backup-loses-a-merge.md#fix), and so cannot finish leaving before that. No copy is begun afterwards.

Nothing holds up a removal. So the backup fails if any copy knows of one that the nodes did not know of at its start. It fails too if the members have changed at all, and a node that made a copy has broken its hold.

## Tests

`a_node_that_has_made_its_copy_leaves_only_once_all_have`, `a_backup_fails_if_a_member_is_removed_between_two_copies` and `a_copy_that_may_know_of_a_member_gone_can_hide_any_write`.

## Cost

One slow backup volume holds up every leave. A removal while the copies are being made fails the backup, even if it was harmless.
