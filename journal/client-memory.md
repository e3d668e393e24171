---
topic: Clients and operators
summary: "memory is reserved before a read, after 13.5 KB of requests took a node to 3 GiB."
---

# Reserving memory for a reply before its size is known

*2027-01-04. Status: current, except for the turns by address, which [sharing by credential](sharing.md) replaced. It
replaces the memory budget in [the first limits on clients](client-bounds.md).*

**Decision.** Every read tells the coordinator how large a row its client has memory for. A larger row ends the read at
once, and the front end then reserves more memory and reads again. The budget is three pools, which requests wait for in
a fixed order, and a client that is slow to release memory that others want is disconnected.

The code is in `api/src/limits/`.

## The problem

A reply was charged to the memory budget at a guessed size until it arrived. One connection sent 500 reads of a 2 MB
cart, which is 13.5 KB of requests, and took the node to 3 GiB with a budget of 256 MiB. The same input now costs 24
MiB.

## Options

| Option | Verdict |
|---|---|
| Guess from the connection's recent replies | This is what we had. The first burst has no recent replies. |
| Reserve the largest possible reply | The node could do only one read at a time. |
| Charge each reply when the node delivers it | Too late: each of 4,096 reads in flight holds a decoded copy while it waits for a second owner. Not built. |
| **Put a size limit in the read** | Chosen. A copy over the limit is neither decoded nor kept. |

The first limit is 8 KiB, or some 300 lines, so nearly every cart is read only once. When the coordinator is an owner, a
failed first attempt sends no message. Any other coordinator would fetch a large row twice, so the node remembers the
sizes of 4,096 large rows. The metric `cartwheel_oversized_reads_total` counts the repeated reads.

A reservation is three times the row's size, and is corrected when the reply is built. It is an estimate, since a name
that JSON must escape takes more. Only `HMGET` can have a reply a thousand times the size of its row, so that reply is
built piece by piece as the client reads it.

## Avoiding deadlock

With one pool, a command can hold memory for its arguments while it waits for memory for its reply, and a reply can hold
memory while queued behind an earlier reply that is waiting. So there are three pools, taken in a fixed order, and only
the first command of a pipeline may wait for the pool of replies. Whoever holds memory from that pool then depends only
on the node and its own client. A request that is larger than its pool gets the whole pool to itself.

## Avoiding starvation

Bounded memory can all be taken by an attacker. So when a pool is short, the node disconnects any client that has gone 2
s without moving bytes at a pace that would free its memory within 10 s. When no pool is short, a client has the whole
`--client-timeout`.

That frees some twenty clients every few seconds, so the order of the queue decides how long an honest request waits
behind 500 stalled ones. Each source (a token at an address) takes its turn, and within one source the oldest, the
newest and the smallest request take turns (`369f972`).

## What it withstands

We attacked one node that had the default budget. After each attack we sent nine probes on new connections: small and
large reads and writes over both protocols, a status request, and a pipeline of 1,000 commands. All were answered.

| Clients with a token that never read their replies, or never finish their requests | Growth of peak memory, MiB |
|---|--:|
| 2,000 clients, each with 500 reads of a 2 MB cart | 129 |
| 2,000 clients, each with 500 reads of 60 KB carts | 163 (202 with TLS) |
| 5,000 clients, each with 500 reads of carts just under the limit | 330 |
| 5,000 clients, each with 100 HTTP reads of all three sizes | 182 |
| 500 clients, each with 5 `HMGET`s whose replies are 1 GiB | 104 |
| 1,000 clients, each with an `EXISTS` that names a 2 MB cart 1,000 times | 88 |
| 3,000 HTTP bodies of 8 MB | 36 |
| 1,000 commands of 8 MB | 32 |
| 500 transactions of 3 MB | 71 |
| 10,000 requests of 16 KB, just small enough to need no reservation | 457 |

The last row is the allowance that each connection has so that ordinary requests never wait. `--max-connections` bounds
it, and the budget does not.

## What it costs

The table gives the instructions that the node's thread spends on one operation, on a single node with carts of five
lines (callgrind, dev profile; runs differ by about 1%). The last column is the further cost inside the protocol,
measured separately, of the size limit and of [recording when a row last changed](abandoned-commands.md).

| | Front end, before | Front end, after | In the protocol |
|---|--:|--:|--:|
| `HGETALL`, pipelined 64 deep | 19,100 | 19,800 | +320 |
| `CART.GET`, pipelined 64 deep | 26,600 | 27,200 | +270 |
| `HGETALL`, one at a time | 35,200 | 35,300 | −160 |
| `HINCRBY`, pipelined 64 deep | 54,900 | 55,500 | +330 |
| `HSET`, pipelined 64 deep | 86,800 | 90,600 | +460 |
| HTTP read | 37,900 | 38,600 | +340 |
| HTTP add | 62,600 | 62,100 | +310 |

So the total is up to 5%, including the check for abandoned commands that was added at the same time. For a read, no one
function accounts for it.

## Wrong guesses

- **That the honest request is the newest in the queue.** We first served the oldest and the newest in turn (`ccd772e`).
  But attackers keep arriving from another pool's queue. Behind 500 unread `HMGET`s, two of the nine probes timed out.
  With sources taking turns, all nine were answered, even from the attacker's own token and address.
- **That only a pool with a queue can be short.** A test timed out on two cores. Stalled clients held the spare part of
  the common pool, which nobody waits for, so they were never disconnected. A read of 60 KB then queued behind reads of
  2 MB that each took the whole pool of replies. A mid-sized request now keeps trying for spare memory while it waits,
  and that counts as a shortage.
