---
topic: Tests and examples
summary: "one shard that is told other owners makes three report doubled lines."
---

# Shards of the load generator wrote each other's carts

*2027-01-10. Status: fixed. Found by the run of 600 nodes, whose load reported 230,507 wrong reads.*

**How it showed.** Three of twenty shards reported doubled lines, and items that they had not added. The other seventeen reported nothing. [We inferred](../where-the-time-goes.md#the-long-run-failed) that the generator was at fault, but had not kept the shards' lists of slots.

**Cause.** With `--by-owner`, each shard dealt partitions to lanes from the list of slots that one node had given it. That list differs while a node is down or starting, as many were after the restart in that run.

**The pattern, reproduced.** Twelve nodes of release 0.4.0 took eight shards. Shard 4 started while one node of the first data center was dead, and the node was back before the load began. There was no other fault.

| Shard | 0 to 2 | 3 | 4 | 5 | 6, 7 |
|---|--:|--:|--:|--:|--:|
| Wrong reads in the first 5 s | 0 | 279 | 706 | 420 | 0 |

So one odd list gives just three shards with doubled lines: its own, and the two whose partitions it overlaps. That matches the large run. It cannot prove that each of the 230,507 was of this kind, so the next such run must report none.

**Fix.** Only shard 0 deals. It stores the deal in the cluster, as an object named after the seed, and the other shards and later runs read that. The object is also the record that the large run lacked.

| Option | Verdict |
|---|---|
| Compare fingerprints, and stop on a difference | A load could then not start in an outage, which is when it is wanted |
| A file that the operator copies to each machine | Forgetting it brings the bug back |
| One writer, in the cluster | Chosen. Shards wait up to two minutes for the first |

**Test.** `shards_that_are_told_different_owners_share_no_cart`.
