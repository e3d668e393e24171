---
topic: Saved data is lost, or a node is stuck
summary: "it now refuses, and new nodes that their seeds reject take no writes."
---

# A machine started nodes of the old cluster beside a restore

*2027-01-09. Status: fixed. Found by independent testing by a model, of suspected losses.*

## How it showed

Restored folders that were not named after their nodes were passed over. The machines founded an empty cluster, whose strict reads showed every cart as empty. And a machine that had made no copy confirmed writes which the restored cluster never got.

## Cause

Only a restored folder knows of the new cluster. On an empty one, the old cluster file means the old cluster. Nodes that are in no cluster yet take writes, to hand them over later.

## Fix

A machine starts no node empty beside a data directory that none of its nodes would use. It gives all its nodes the name of a restore that it finds, with `--restored-as`.

A node that has never been in a cluster refuses writes while a seed runs and no other machine talks to it, and lets no client in until it knows, if it reaches a neighbour to save them with. At first a lone node waited too, which kept a replacement with paused seeds from ever being ready. And at first an open port was enough, so a paused seed made new machines refuse writes. Now the seed must also close the connection.

Refusing writes on every such node was rejected: wiped nodes in a cut must save them.

## Cost

Such a node opens its ports after 8 s, not 2. A lone one still takes writes with `w=1` meanwhile.

If it has the old file and clients before any restored seed is up, it cannot be told from wiped nodes in a cut.

## Writes that were taken before any seed was up

A model's review of this fix found that those stayed on their disks for good: given `--restored-as` afterwards, the node refused its own directory as another cluster's.
It now relabels a directory that has never been part of a cluster and is undamaged, joins, and hands the writes over. A rejected node's log says to do that. A start with that flag on such a directory opens it twice.

It did not join by itself. A seed could tell it the name, but it has no way to know that the operator means it: a wiped node of the original, with a drill's seed, must not take its writes to the drill. So [a restore now says whether it is a drill](../restoring.md#new-nodes-with-the-old-file).

`a_node_that_was_in_no_cluster_yet_brings_its_writes_to_a_restored_one` fails without this, and `a_member_of_the_original_does_not_pass_into_a_restored_cluster` guards it.

## Tests

`a_machine_passes_over_no_restored_folder_and_its_further_nodes_join_that_cluster` and `new_nodes_that_their_seeds_reject_confirm_no_write`. Both fail without the fix. `new_nodes_whose_only_seed_is_paused_save_writes` failed with its first version.
