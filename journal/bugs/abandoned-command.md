---
topic: Saved data is lost, or a node is stuck
summary: "a node now looks at the connection between a request's read and its write."
---

# An abandoned command removed a later add

*2027-01-05. Status: fixed.*

## How it showed

A node was cut off for two seconds. A client's `DEL` timed out there, and the client closed the connection. The shopper added a mug through another node. When the cut healed, the `DEL` made its read,
found the mug and removed it. Over HTTP, a request for a deadline did the like even after a pause of the node.

## Cause

A node [looked for closed connections only after a pause](../late-commands.md), and only at the Redis door. Anything else that held up a read left the command to run.

## Fix

Every request that builds a write on its own read looks at its socket between the two, at both doors: `api/src/presence.rs`. If the connection is open, the read ended before the client gave up,
so the write's context holds nothing that was added afterwards. If it is closed, the write is dropped, and so is every later write of that connection. A merge looks once, before its first write.

The look after a pause stays, for Redis writes that need no read. Without it, an `HINCRBY` that lay in a paused node for minutes would be added to a cart that has since been checked out.

The history checker used to let an unanswered command read for as long as any fault lasted. It now allows only the time that a node may take to see the close.

## Tests

`a_request_that_was_held_up_by_other_nodes_spares_what_was_added_since`, `a_client_that_half_closes_is_told_why_its_removal_was_not_made`, and the checker's
`no_fault_lets_an_abandoned_del_take_what_was_added_well_after`.

## Cost

- One system call for each such write.
- A node cannot tell a half closed connection from a closed one. So `echo DEL cart | nc -N` now gets an error, as does any client that closes before the answer to a command that reads
  first. Reads and adds are served as before, and so is an `HSET` of new items. The test of half closing used to send a lowering and `DEL` too.
- A command still runs late if the node cannot see the close: the client keeps the connection, a proxy hides it, or it is lost.

## Attempts that failed

Looking before every write, adds too, would have made the look after a pause needless. We did not build it, since it refuses the adds of a client that half closes, with no fault at all.

To serve a half closed connection whenever the read was quick would let the bug back in: the command and the close may have been held up together in the network.

## Independent attack

- The fix refused an `HSET` of a new item from a client that half closes, although that is an add and can take nothing away. Such a write is now made. Like an `HINCRBY`, it may then run late.
  `a_client_that_half_closes_may_add_and_read_unless_the_node_was_paused_meanwhile` fails without that.
- [A close behind a full socket](close-behind-a-full-socket.md) still let a `DEL` remove a later add. That has since been fixed.
- The checker's changed test is stricter than before: the same histories, and fewer outcomes allowed.
