# Large writes hang when TCP fails and UDP works

*2027-01-05. Status: open.*

## How it showed

Small messages go by UDP and keep a link up, so a firewall forgets its idle TCP connection, and the next write of 4 KB is late or refused. A node whose
peer port is open only for UDP says that it is ready, and holds large writes without end.

## Cause

An idle connection carries nothing (`transport/src/stream.rs`). A peer that answers datagrams counts as reachable, whether or not a connection to it
can be made (`transport/src/peers/receive.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_large_message_gets_through_a_firewall_that_forgets_idle_connections`
- `a_large_write_through_a_node_without_tcp_is_answered`
