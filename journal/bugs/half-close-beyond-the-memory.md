---
topic: Saved data is lost, or a node is stuck
summary: "a look with no memory or time let the removal run."
---

# A half closed connection's removal ran when the node had no memory to find the close

*2027-01-10. Status: fixed before it was released. Found by a model's review of a fix.*

**How it showed.** A hundred clients each sent a paused node a `DEL`, filled their sockets and half closed. Their carts then got an add, and the `DEL`s took it. Release 0.4.0 had refused those `DEL`s.

**Cause.** To stop refusing open connections' writes, [a look that ran out of memory or time](../doubt-delays.md) settled for an acknowledgement. A half closed socket gives one too.

**Fix.** The look [goes on into a file](../reading-ahead-into-a-file.md), and has no time limit. If the file fails too, the write is refused, as in 0.4.0.

**Tests.** `a_removal_spares_a_later_add_although_its_half_close_is_beyond_the_nodes_memory`, which was expected to fail, `a_thorough_look_lasts_for_as_long_as_a_backlog_trickles_in` and `a_look_that_has_nowhere_to_read_to_gives_up`.
