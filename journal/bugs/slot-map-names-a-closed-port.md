---
topic: Hangs, crashes and refusals
---

# The slot map named a node whose port was closed

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of Redis clients.

**How it showed.** A cluster client lost its connection to a stopping node, asked another for the slot map, and was sent back to the closed port.

**Cause.** The map has whoever answers a ping. A node does so until it exits, and from its start, which can be 5 s before its ports open.

**Fix.** Such a node [says so](../../crates/protocol/src/gossip/ports.rs) ahead of each pong in its data center, and tells all of that as it begins to stop. It gives itself no slots then, and nobody is redirected to it.
Its Redis ports stay open for 0.3 s more, for the clients that have just been given a map.

No `MOVED` announces the stop. ioredis would [half close its connection](ioredis-drops-writes.md#what-is-left) at each restart, as it does at a leave.

**Cost.** A stop takes 0.3 s longer, and one message to each member of the data center. The message needs level 12.

**What is left.** A stopping node refuses the commands that it cannot start within 2 to 4 s. It has 10 s to stop, and a pipeline can be of any length, so a longer wait would only move the line. To close without an answer makes stock clients send their adds twice.

The word and the pong are two datagrams. If the word is lost or overtaken, the node is in the map until the next one comes. A flag in the pong itself would cure that, and was not built.

**Tests.** `a_stopping_node_is_in_no_slot_map_once_its_port_has_closed`, and `a_neighbour_knows_of_closed_ports_from_the_first_word_to_the_last` for how soon.
