---
topic: Wrong answers
summary: "a node that did not answer counted as having nothing to move."
---

# `remove` returned before anything had moved

*2027-01-10. Status: fixed. Found by black-box testing of the operator's tools.*

**How it showed.** The node that was to get a dead node's partitions was paused. `remove` exited with 0 after five seconds.

**Cause.** It waited for the nodes that reported a move, and a silent one reports none. `join` and `leave` share that code.

**Fix.** They wait for every node that is to get partitions. If one stays unreachable for a minute they fail, and name it. Waiting without end would hang a script that removes two dead nodes in turn.
At first, nodes of a data center that was silent as a whole were not waited for, since the runbook has a dead one removed node by node. But silence does not say that it is dead: with two nodes in it, one dead and one paused, `remove` still exited with 0 after a second, and nothing moved. It now exits with 1 after a minute.
Now only the operator's order to retire the data center excuses them.

**Cost.** Removing one of two dead nodes can take a minute, and end with an error. So can removing a dead data center's nodes before it is retired. `--no-wait` avoids that.

**Tests.** `a_removal_waits_for_a_silent_node_that_is_to_get_partitions`, `a_removal_waits_although_the_whole_data_center_is_silent`.
