---
topic: Clients and operators
summary: "one `MOVED` there announces a change of the map, and no plain client meets it."
---

# A second port for cluster clients

*2027-01-08. Status: current.*

**Decision.** The slot map names a second Redis port. After a change, three neighbours of the member that changed answer one command on each connection
there with `MOVED`, to themselves. The client fetches the map and sends the command again.

## The problem

[No node sent `MOVED`](stock-clients.md#no-redirects). So a joiner got no commands, and clients learnt of a leave from a refused connection. ioredis, node-redis and Lettuce
never left a machine that had lost power, since it closes no connection. A plain client takes `MOVED` for an error, and nothing on a connection says which kind it is.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who gets it? | Whoever came by the map's port | Connections that asked for the map: most clients ask on another |
| Where to? | The same node, or a neighbour if it is leaving | The slot's owner: Lettuce refuses a node that it does not know, and ioredis sends `CART.*` to any node, so it would fetch the map for each |
| Who sends it? | The member, and the three before it | Every node: at 200 in a data center, 200 pings a round each, and 200 maps for each client |
| Which command? | One that came alone, and those for its slot that follow before it is sent again | Any: Jedis and ioredis fail a pipeline with one, and a `DEL` could overtake the `HGETALL` before it |
| How do peers learn the port? | `host:6379@16379` in the member's opaque address | A new field, which changes the stored record |

## Results

A firewall rule dropped all packets of one of four nodes. Each client began 25 reads a second, with default settings. The figure is how long after the cut the last read began that failed or took over a second.
The recipes ran beside them, one command at a time, so nothing could tell them; theirs is the longest wait. These are two runs, with all 18 processes on two busy cores.

| Client | Defaults, s | Recipe, s |
|---|---|---|
| redis-py | 1.4, 6.1 | 5.2, 0.6 |
| ioredis | 1.2, 0.8 | 4.2, 4.4 |
| node-redis | 1.3, 1.0 | 5.0, 5.4 |
| go-redis | 1.1, 0.9 | gave up; 4.3 with its new dialer |
| Jedis | 0.5, 1.1 | 6.3, 0.6 |
| Lettuce | 11.5, 0 | 10.9, 0.3 |

Where the second run has next to no wait, the client's map had probably left the starved node out already. Lettuce dials every node for a map, and waits 10 s for the dead one.

## Wrong guesses

- That a `MOVED` is free. It uses one of a command's attempts: go-redis spent three on the dead node, got it on the fourth, and gave it to the program.
- That the OpenAPI document could be mended for Go. OpenAPI Generator calls its receiver `r`, as our read quorum is called, and no extension renames a parameter. Its flags do. oapi-codegen 2.9 needs none.

## The attack

A detour ended when its first command came again, so a new command could overtake the second. Over six changes of the map, ioredis pushed 0, 1, 2, 3 and twice read 0, 2, 1, 3.
It now lasts until all have come again, or for its second.
Twelve further changes still gave two swaps, so that was not the only way. A client that learns a new map also sends a key's next command to another node, while the last is under way.
Whole pipelines and transactions kept their order.
