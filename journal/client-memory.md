# Reserving a reply before its size is known

2027-01-04. **Every read tells the coordinator how large a row its client has memory for. A larger row ends the read at once; the API
reserves the memory, and reads again. The budget is three pools that are waited for in one order, and a client that is slow with
memory that others want is cut off.** This supersedes the memory part of [client-bounds.md](client-bounds.md). The code is `api/src/limits/`.

## The problem

A reply was charged a guess until it came. One connection sent 500 reads of a 2 MB cart, 13.5 KB in all, and the node went to 3 GiB
with a budget of 256 MiB. The same input now costs 24 MiB.

## Options for the reads

| Option | |
|---|---|
| Guess from the connection's recent replies | What we had. The first burst has no recent replies. |
| Reserve the largest possible | One read at a time. |
| Charge each reply as the node delivers it | Too late: 4,096 reads in flight each hold a decoded copy while they wait for a second owner. Not built. |
| **A limit in the read** | Chosen. A copy over the limit is neither decoded nor kept. |

The limit is 8 KiB, some 300 lines, so nearly every cart is read once. On an owner the first attempt at a larger one sends no message. Any
other coordinator fetches the row twice, so the node remembers the sizes of 4,096 large rows. `cartwheel_oversized_reads_total` counts the repeats.

A reservation is three times the row, and is corrected when the reply is made. It is an estimate: a name that JSON must escape takes more.
`HMGET` alone can be a thousand times its row, and is made piece by piece as the client takes it.

## Deadlock

With one pool, a command can hold memory for its words while it waits for memory for its reply, and a reply can hold memory behind an earlier
one that waits. So there are three pools with an order, and only the first command of a pipeline may wait for the pool of replies. Whoever holds
that pool then depends on nothing but the node and its own client. A request larger than its pool gets the pool to itself.

## Starvation

Memory that is bounded can be taken. When a pool is short, a holder that has not moved bytes for 2 s at a pace that would free it in 10 is cut off.
When nobody is short, it has the whole `--client-timeout`.

That frees some twenty holders every few seconds, so the order of the queue decides how long an honest request waits behind 500 stalled ones.
We first served the oldest and the newest in turn (`ccd772e`), guessing that the honest request is the newest. It is not, when the attackers
trickle in from another pool's queue: behind 500 unread `HMGET`s, two of nine probes had no answer within their timeout. Now sources (a token at an address)
take turns, and within one the oldest, newest and smallest do (`369f972`). All nine were answered, from the attacker's own token and address.

A third flaw showed as a test that timed out on two cores. Stalled clients kept the spare part of the common pool, which nobody waits for, so they were never
cut off, and a read of 60 KB queued behind reads of 2 MB that each had the pool of replies to themselves. A request of middling size now goes on trying for spare memory while
it waits, and that counts as a shortage.

## What it holds against

One node, with the default budget. After each attack, nine probes on new connections: small and large reads and writes through both
listeners, the status, and a pipeline of 1,000. All were answered.

| Clients with a token, that never read or never finish | Growth of peak memory, MiB |
|---|---|
| 2,000 × 500 reads of a 2 MB cart | 129 |
| 2,000 × 500 reads of 60 KB carts; with TLS | 163; 202 |
| 5,000 × 500 reads of carts just under the limit | 330 |
| 5,000 × 100 HTTP reads of all three sizes | 182 |
| 500 × 5 `HMGET`s of 1 GiB | 104 |
| 1,000 × `EXISTS` of a 2 MB cart, named 1,000 times | 88 |
| 3,000 bodies of 8 MB; 1,000 commands of 8 MB; 500 transactions of 3 MB | 36; 32; 71 |
| 10,000 requests of 16 KB, just under what needs no permit | 457 |

The last is the allowance that each connection has so that ordinary requests never wait. `--max-connections` bounds it, and the budget does not.

## The price

Instructions of the node's thread for one operation, on one node, with five lines a cart (callgrind, dev profile; runs differ by about 1%).

| | Before the API's change | After | The limit and the row's age in the protocol, measured apart |
|---|---|---|---|
| `HGETALL`, 64 deep | 19,100 | 19,800 | +320 |
| `CART.GET`, 64 deep | 26,600 | 27,200 | +270 |
| `HGETALL`, one at a time | 35,200 | 35,300 | -160 |
| `HINCRBY`, 64 deep | 54,900 | 55,500 | +330 |
| `HSET`, 64 deep | 86,800 | 90,600 | +460 |
| HTTP read | 37,900 | 38,600 | +340 |
| HTTP add | 62,600 | 62,100 | +310 |

So up to 5% in all, with [the check for abandoned commands](abandoned-commands.md), on a node that has no peers to talk to. For a read it is spread thin.
