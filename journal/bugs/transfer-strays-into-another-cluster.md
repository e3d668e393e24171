---
topic: Saved data is lost, or a node is stuck
summary: "each request now names its cluster."
---

# An import or export went on in another cluster

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. A dead member's address had passed to a node of another cluster with the same tokens, and the asked node restarted.
An export had 1,001 of 6,000 keys. An import wrote 5,476 keys into the other cluster. Both exited with 0.

## Cause

The commands tried the members' addresses in turn, and believed whoever answered. So did those that watch a move.

## Fix

After its first answer, such a command sends `Cartwheel-Cluster` with each request. A node of another cluster answers 421, whatever the token, and the command tries the next address.
The name includes that of a restore, since a restored cluster has its original's id. A resumed export compares the same name.

Comparing ids at each change of node was rejected: an idle `import --follow` never sees its node fail before the address is reused.

## Cost and limits

Nodes of 0.2.0 ignore the header, so a stranger of that release is still believed. An export that was begun before the upgrade must start again.

## Tests

`an_import_passes_over_an_address_that_another_cluster_has_taken`. The watching commands share the code, and have no test of this.
