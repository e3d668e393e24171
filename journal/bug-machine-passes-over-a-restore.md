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

If it has the old file and clients before any restored seed is up, it cannot be told from wiped nodes in a cut. Its writes then stay on its disks.

## Tests

`a_machine_passes_over_no_restored_folder_and_its_further_nodes_join_that_cluster` and `new_nodes_that_their_seeds_reject_confirm_no_write`. Both fail without the fix. `new_nodes_whose_only_seed_is_paused_save_writes` failed with its first version.
