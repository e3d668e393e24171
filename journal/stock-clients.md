# What stock clients are told, and when

## The size of the map

Placement first hashed each partition to its place on the circle, so neighbouring slots had unrelated homes. With three
nodes that comes to about 11,000 ranges in `CLUSTER SLOTS`, or 900 KB, which clients fetch again at every failure. (That is
arithmetic: we changed it before measuring.) With partitions spaced evenly, a nine-node cluster gives 499 ranges.

## A dead node's clients

The map first left out the members that were *unreachable*, which takes 2.5 s of ignored probes. The tests passed, but
timing them showed clients stalled for far longer than that: each asked for the map, was sent back to the dead node, and
backed off further.

| Option | Why not, or why |
|---|---|
| Leave out the unreachable | Built; see below. |
| Leave out suspects | Nodes of one data center seldom ask each other anything, so there is no evidence until gossip happens on it. |
| Name other nodes as each master's replicas | Stock clients send writes only to masters. |
| **Call the roll when asked** | Chosen. Ping the data center, and leave out whoever is silent for 250 ms. |

The longest that one add took after `kill -9`, in seconds. Three alternating runs, on a machine that was shared and very
busy. The old side was a release build of faf44bb, and the new a test build of 8ff662a.

| Client | Unreachable | Roll call |
|---|---|---|
| redis-py | 5.8, 3.5, 4.2 | 1.1, 0.9, 1.7 |
| go-redis | 3.6, 3.3, 6.2 | 0.8, 1.1, 1.2 |
| Jedis | 5.8, 7.0, 8.5 | 1.4, 0.6, 0.5 |
| ioredis | 0.2, 0.4, 0.2 | 0.5, under 0.15, under 0.15 |

ioredis sends a command that it does not know to any node, so it had little to lose.

The price: each `CLUSTER` question costs a ping to each neighbour, and a live node that stalls for 250 ms is left out of
that map. Its keys then take an extra hop until the client asks again.

## No redirects

`MOVED` would tell clients of a node that has joined or come back. But it would break every plain client, and turn a
disagreement about the ring into a loop. So any node serves any key, and the guide says to turn on periodic refresh.

## A test that could not fail

Killing a node under the recipes showed that clients recover, but would have passed with a plain `HINCRBY` most of the time:
the kill seldom lands between a write and its reply. So each recipe also runs through a proxy that loses every other reply.

## Which versions

The recipes began on the newest clients, go-redis 9.24 and ioredis 6.2, and the timings above are theirs. They need
Go 1.26 and Node 20, and Debian 12 has 1.19 and 18, so `scripts/test` could not pass on a fresh machine. Fetching
toolchains from outside Debian would have made the set-up longer and easier to break. The recipes now use go-redis 9.14
and ioredis 5.11.
