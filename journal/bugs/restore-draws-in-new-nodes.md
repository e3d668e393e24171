---
topic: Saved data is lost, or a node is stuck
summary: "a new node stays if most of its seeds are silent."
---

# A restore could draw in a new node of the original

*2027-01-10. Status: partly fixed. Found by a model, in an audit of weakened promises.*

## How it showed

A copy was restored without `--drill`, at an address that the original's nodes have as a seed. A new node of the original that could not reach its other seeds joined the restored cluster after 5 s, with any writes that it had saved.

## Cause

[One seed's word](../restoring.md#new-nodes-with-the-old-file) was enough.

## Fix

The node then asks all its seeds, and stays unless more say so than are out of reach. A node that stays keeps its writes, and its log names `--restored-as`.

At first a tie was enough, and a seed that refused the connection did not count, since no node runs there. A second tester drew a node in through a firewall that rejects, through a seed that was restarting, and with two seeds.

## Cost

After a real restore, a machine with the old file needs `--restored-as` if half of its seeds are dead.

## What remains

A node that has most of its seeds among the restored nodes, and reaches none of the original, is still drawn in. It hears exactly what it would after a real disaster, where it must join or strand its writes. Only the operator knows which it is, and `--drill` is how to say so.
Making that the default would turn the same case into stranded writes after each real restore that was done by the earlier manual.

## Test

`a_new_node_that_cannot_hear_most_of_its_seeds_joins_no_restore_at_another`.
`a_new_node_whose_other_seeds_are_only_stopped_joins_no_restore` is expected to fail.
