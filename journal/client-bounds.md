---
topic: Clients and operators
summary: "one memory budget, idle timeouts, and checks that keep web pages out."
---

# The first limits on clients, and keeping web pages out

*2027-01-04. Status: mostly superseded. [Memory for replies](client-memory.md) and [unauthenticated
connections](strangers.md) replaced the limits, and [the tokens file](tokens-file.md) has its own entry. The checks
against web pages stand.*

**Decision.** In version 0.1, all clients shared one memory budget, and waited when it was spent. One timer for each
connection closed clients that stalled. The node checks `Origin` and `Host` so that a web page cannot use a browser to
reach it, and rereads its credentials every second.

We did not measure any of these choices against an alternative. We settled each by reasoning about what would fail.

## Memory

A limit for each connection is no real bound, since 10,000 connections may each send 8 MiB. So each connection got 64
KiB, which ordinary requests never exceed, and anything more came from one shared budget. When the budget was spent,
clients waited, as the contract asks under overload. A Redis command of unknown size reserved room for the largest
possible command at once, because commands that each held half of what they needed would wait for each other for ever.

We knew that replies were the weak spot, because their size is known only when they arrive. Each was charged a guess (1
MiB for a page of an object, and otherwise the size of the connection's recent replies), and later its true size. So a
burst of unexpectedly large replies overdrew the budget before it held anyone back. [That proved
serious](client-memory.md).

## Slow clients

hyper's own header timeout also closes idle connections, and does not notice a client that will not read. So the HTTP
and Redis front ends instead record whether they are waiting for the client or for the store. One timer for each
connection checks that four times in each timeout period, and a request needs no timer of its own.

## Web pages

The usual guard against a web page sending requests is to insist on a JSON content type, but `curl -d` must work. So the
node checks the `Origin` header, on the data API as well as the admin API. A DNS rebinding attack passes that check, and
shows only in the `Host` header. A list of allowed hosts would have broken every service name such as `carts:8080`. So
names with no dot are allowed, on the grounds that nobody can register one. That allowance is now [a known
defect](../docs/known-issues.md#security).

## Rotating credentials

The node reads its token and certificate files again every second. Reloading on a signal would need someone to send it,
and Kubernetes sends none when it swaps a mounted secret.
