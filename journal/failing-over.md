---
topic: Clients and operators
summary: "a check for balancers, stale reads by prefix, and how a proxy is known."
---

# A cut-off side fails one check, and goes on selling

*2027-01-10. Status: current.*

**Decision.** `/health/reads` fails where fewer than half the keys have R owners in reach, and `/health/quorum` stays as it was, so a balancer can rank a cut-off side last without dropping it.
Stale Redis reads can be accepted by key prefix. An address that polls the slot map on a connection of its own is taken for a proxy, and is not redirected while it does.

## The problem

With the west cut off, Redis clients there added 209 of 209 times, and viewed a cart 0 of 53 times. Every check passed, `status` said "Impaired, still serving", and redis-py's `MultiDBClient` stayed there through 113 errors.
`CART.STALE ON` restored carts, and with them a session that had been logged out.

Behind Envoy, two pauses of one node gave shoppers five `MOVED` errors, and each planned restart failed commands until Envoy's next map.

## The check

| Option | Verdict |
|---|---|
| Fail `/health/quorum`, or say `cluster_state:fail` | A balancer then has nowhere to go when the other sites are down, and cluster clients drop their stale reads too |
| Fail if any key lacks R owners | One dead node during an outage would fail every node of both healthy sites |
| Go by the share of recent reads that were degraded | A side that gets no traffic would never recover |
| **Half of the keys, by the failure detector** | Chosen. Only this was built |

The detector learns only from what a node asks, so the check pings six members of each data center. At first each call did that. A check that came once, five seconds into a cut, then passed on an idle node.
The pings now go on, three rounds a second, until nobody has asked for two minutes.

On six nodes with regional links, a session could be read again through HAProxy 3.2 to 3.4 s after a cut, and through redis-py after 3.2 s. That is three cuts, on a busy machine.

## Proxies

Nothing in the protocol says who will pass `MOVED` on.

| Option | Verdict |
|---|---|
| Tell users to turn on `enable_redirection` | The default would stay wrong |
| Redirect only connections that have named a library | It would also silence the cluster port for old clients that were told of it |
| Give the plain ports to a connection that only asks for the map (`a6438284`) | Envoy passed, and so did six stock clients, which name themselves first. But a hand-written cluster client asks in the very same bytes, and lost its news for good |
| No `MOVED` for a pause or a restart | Joins and leaves would still reach shoppers |
| **Spare an address for as long as it polls** | Chosen. Envoy's connection stays open and silent after its request. A client that only looks like that gets its news 7 s late |

Envoy asks one node at random, so that node tells its data center. An address that has polled for long is spared for up to a minute, so 1,000 proxies cost a node about 33 small messages a second.
A proxy moves only when it polls, so a node that knows of one keeps its ports open for 6.5 s after it leaves the map.

## Wrong guess

That Envoy sends `cluster slots` in lower case, which would have told it from almost everything else. A test written to that guess passed. The real Envoy 1.40 sends capitals.
