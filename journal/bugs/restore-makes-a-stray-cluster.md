---
topic: Saved data is lost, or a node is stuck
summary: "both are now refused."
---

# A damaged backup id, or a reused name, restored a stray cluster

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. Two of six copies had a `backup-id` that was cut short, or were left from the night before under the same name. Restored, they made a cluster of their own, and 20 of 20 writes that they confirmed were lost.

## Cause

The id names the new cluster, and nothing checked it. A node that still had a copy of that name counted only as missing, so the backup succeeded.

## Fix

Each copy has the id a second time, in `backup-id.check`, and `restore` compares them. A checksum in the id itself would have split a backup taken during an upgrade.
Nodes list the copies that they still have as they prepare, and a backup whose name any of them has fails before it copies anything.

## Cost and limits

Copies that 0.2.0 made cannot be checked. A node that is down cannot say that it has the name, and nor can an archive. `coverage.txt` then lists the node as having made no copy, and its older one must be left out.

## Tests

`a_copy_whose_id_is_damaged_is_not_restored` and `no_node_makes_a_copy_under_a_name_that_one_still_has`.
