# A cut-off side fails one check, and goes on selling

*2027-01-10. Status: current.*

**Decision.** `/health/reads` fails where fewer than half the keys have R owners in reach, and `/health/quorum` stays as it was, so a balancer can rank a cut-off side last without dropping it.
Stale Redis reads can be accepted by key prefix. A client that sends nothing but `CLUSTER SLOTS` is taken for a proxy, and is never redirected.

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

## Proxies

Nothing in the protocol says who will pass `MOVED` on.

| Option | Verdict |
|---|---|
| Tell users to turn on `enable_redirection` | The default would stay wrong |
| Redirect only connections that have named a library | It would also silence the cluster port for old clients that were told of it |
| Learn a proxy's address from its polling | Only the nodes that it happens to ask would know |
| **Give the plain ports to a connection that only asks for the map** | Chosen. The six stock clients all send `HELLO`, `INFO` or `CLIENT SETINFO` first. One that does not loses only the news, since any node serves any key |

Such a client moves only when it polls, so a node that has met one keeps its ports open for 6.5 s after it leaves the map. In a large data center a node is asked seldom, but once in its life is enough.

## Wrong guess

That Envoy sends `cluster slots` in lower case, which would have told it from almost everything else. A test written to that guess passed. The real Envoy 1.40 sends capitals.
