---
topic: Hangs, crashes and refusals
---

# Joins or leaves in two data centers stopped reads

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the replication core.

**How it showed.** With every node up, a join in each of two data centers made strict and Redis reads of a quarter of all carts fail until the data had moved. Beside a dead node, two joins stopped a tenth of them until it was back.

**Cause.** A previous owner stopped voting as the ring changed, and its successor began only after the copy. A partition that moved away from a dead node had no voter in that seat either.

**Fix.** [The previous owner counts until it is relieved](../caretakers.md). That entry has the options, the costs and what is left.

**Test.** `joins_in_several_data_centers_stop_no_reads`, `leaves_in_several_data_centers_stop_no_reads`, `joins_beside_a_dead_node_stop_no_reads`
