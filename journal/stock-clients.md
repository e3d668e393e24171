---
topic: Clients and operators
summary: "pinging before giving out the cluster's map cut failover to about a second."
---

# Working with stock Redis Cluster clients

*2027-01-04. Status: current, but [a second port](cluster-port.md) now has redirects.*

**Decision.** When a client asks for the cluster's map, the node first pings its own data center, and leaves out any
member that stays silent for 250 ms. Any node serves any key, so there are no redirects. After a node is killed, stock
clients now recover in about a second instead of three to eight.

## A dead node's clients

The map at first left out only members that were [*unreachable*](failure-detection.md), which takes 2.5 s of ignored
probes. The tests passed, but timing them showed that clients stalled for far longer: each asked for the map, was sent
back to the dead node, and backed off further.

| Option | Verdict |
|---|---|
| Leave out unreachable members | Built first, and too slow. |
| Leave out suspects | Nodes in one data center seldom send each other requests, so there is no evidence until gossip happens to pick the dead node. |
| List other nodes as each master's replicas | Stock clients send writes only to masters. |
| **Ping the data center when asked for the map** | Chosen. |

The table gives the longest time that one add took after `kill -9`, in seconds. Figures are the median and range of
three alternating runs on a very busy shared machine.

| Client | Unreachable members left out (`faf44bb`, release build) | Ping when asked (`8ff662a`, test build) |
|---|---|---|
| redis-py | 4.2 (3.5–5.8) | 1.1 (0.9–1.7) |
| go-redis | 3.6 (3.3–6.2) | 1.1 (0.8–1.2) |
| Jedis | 7.0 (5.8–8.5) | 0.6 (0.5–1.4) |
| ioredis | 0.2 (0.2–0.4) | under 0.15 (at most 0.5) |

ioredis had little to gain, because it sends a command that it does not recognise to any node.

The price is that each `CLUSTER` command costs a ping to every node in the data center. A live node that stalls for 250
ms is left out of that map, and its keys then take an extra hop until the client asks again.

*2027-01-08.* PHP asks for the map on every page, so after a burst of eight a node now calls the roll only every 250 ms. A plain cache of that age would
send the first client after a crash back to the dead node. A node that reaches fewer than W nodes used to
give itself every slot, and so kept its clients. It now gives the ring's map.

## No redirects

A `MOVED` reply would tell clients about a node that has joined or come back. But it would break every client that is
not cluster-aware, and a disagreement about the ring would become a redirect loop. So any node serves any key, and [the
guide](../docs/redis.md) tells users to turn on periodic refresh of the map.

## The size of the map

[Placement](placement.md) first hashed each partition onto the ring, so neighbouring slots had unrelated owners. By our
arithmetic, three nodes would have needed about 11,000 ranges in `CLUSTER SLOTS`, or 900 KB, which clients fetch again
at every failure. We changed it before measuring. With evenly spaced partitions, a nine-node cluster has 499 ranges.

## A test that could not fail

The guide has a recipe in each language for adding an item exactly once. Killing a node under those recipes showed that
clients recover. But that test would usually have passed with a plain `HINCRBY` too, because the kill seldom lands
between a write and its reply. So each recipe also runs through a proxy that drops every second reply.

## Client versions

The recipes began on the newest clients, go-redis 9.24 and ioredis 6.2, which the timings above used. Those need Go 1.26
and Node 20, while Debian 12 has Go 1.19 and Node 18, so `scripts/test` could not pass on a fresh machine. Fetching
toolchains from outside Debian would have made the set-up longer and more fragile. The recipes now use go-redis 9.14 and
ioredis 5.11.
