---
topic: Hangs, crashes and refusals
---

# A rolling restart gave Envoy's clients `-MOVED`

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, from public reports about other systems.

**How it showed.** Once Envoy had run for over a minute, a rolling restart gave its shoppers one or two errors.

**Cause.** A proxy that keeps asking is announced only every 30 s, so a node that had just started took it for a cluster client.

**Fix.** As its ports open, a node asks six neighbours at random for the proxies that they know. The question is an announcement with no address, which release 0.4.0 ignores.

**Test.** `a_node_that_restarts_learns_of_a_proxy_from_its_neighbour`

**Cost.** Six small messages at each start.
