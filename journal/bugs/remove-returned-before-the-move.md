---
topic: Wrong answers
summary: "a node that did not answer counted as having nothing to move."
---

# `remove` returned before anything had moved

*2027-01-10. Status: fixed. Found by black-box testing of the operator's tools.*

**How it showed.** The node that was to get a dead node's partitions was paused. `remove` exited with 0 after five seconds.

**Cause.** It waited for the nodes that reported a move, and a silent one reports none. `join` and `leave` share that code.

**Fix.** They wait for every node that is to get partitions. If one stays unreachable for a minute they fail, and name it. Waiting without end would hang a script that removes two dead nodes in turn.
Nodes of a data center that is down as a whole are not waited for, since the runbook has those removed one by one.

**Cost.** Removing one of two dead nodes can take a minute, and end with an error. `--no-wait` avoids that.

**Test.** `a_removal_waits_for_a_silent_node_that_is_to_get_partitions`.
