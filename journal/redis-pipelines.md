---
topic: Clients and operators
summary: "commands run concurrently and stay in order for each key, and a queue beat futures by about a fifth."
---

# Running a Redis pipeline

*2027-01-04. Status: current, except for `MULTI`, which [became a real transaction](transactions.md), and for commands that wait, which are now [gathered into jobs](jobs.md).*

**Decision.** The commands on one connection run concurrently and are answered in order. On any one key, consecutive
reads overlap, and so do consecutive adds, while any other command waits for those before it. A simple command takes
only a place in a queue, not a future of its own, which gained 18 to 25%.

## The problem

A command takes a round trip between data centers, so a connection that ran one at a time would do 80 a second. This is
also the main benchmark's path, so the cost of the Redis front end is paid on every operation.

## Order on one key

Redis users expect an `HGET` to see an `HSET` that came before it in the same pipeline.

| Option | Verdict |
|---|---|
| No ordering | Programs that are right on Redis would get wrong answers. |
| Stop the whole pipeline at each conflict | With skewed keys, nearly every batch has a conflict. |
| One command at a time for each key | A hot cart would take only one add for each round trip from each connection. |
| **Group the commands for each key** | Chosen, and the only one built. |

The price is that two overlapping adds may report the same quantity, as [the clients' guide](../docs/redis.md) says. A
test compares random pipelines against a real Redis for everything else.

## A future for each command, or a place in a queue

The first front end (last in `7b0f99e`) made every command a future in a `FuturesOrdered`. The second (`7145405`)
submits a one-step command at once, and keeps only its reply channel in a queue. Only the head of the queue is polled,
so a reply that arrives out of order wakes nothing, and replies are written straight into the output buffer. Commands
that must wait for others, or that read before they write, are still futures.

The table gives operations per server CPU-second on three nodes with no link delay. Figures are the median and range of
three alternating runs on a busy shared machine. `redis-benchmark` does not check its answers.

| Load | A future for each command | The queue |
|---|---|---|
| `cartwheel bench --in-flight 2048 --carts 30000`, with every answer checked | 58,871 (55,459–63,265) | 70,387 (69,533–74,744) |
| `redis-benchmark -P 32`, `HGETALL` | 212,765 (204,918–221,238) | 235,849 (225,225–261,780) |
| The same, `HINCRBY` | 41,753 (37,313–43,478) | 40,241 (40,241–43,668) |
| The same, `HSET` | 52,264 (51,020–57,915) | 46,153 (43,103–49,833) |
| `HGETALL`, not pipelined | 89,552 (56,074–92,307) | 88,235 (75,949–98,360) |

So the queue gained 18 to 25% on the main load, and nothing beyond the noise for adds or unpipelined commands. It cost
`HSET` 14%, because we had sent that through the code for a `DEL` of many keys. Giving `HSET` its own path raised it
from 53,475 (52,910–58,939) to 65,075 (60,728–66,964).

## Where we chose to differ from Redis

- **Lowering a quantity below zero left zero** (it [now stores the result](lowering.md), as Redis does). An error would punish a shopper for pressing minus on a line that her
  other device had already removed.
- **An `HDEL` that finds nothing still writes.** Its read may have seen a removal that was never saved. Without the
  write, the line could come back after the client had been told that it was gone.
- **Item names must be UTF-8.** JSON could show other bytes only by mangling them, and a mangled item could not be
  removed over HTTP.
- **`MULTI` was an error** in version 0.1, and so were the writes that arrived with it. An error for `MULTI` alone was
  not enough, because redis-py sends the whole transaction before it reads any reply, so its writes would have run while
  the program was told that they had failed. Refusing everything until `EXEC` would have left a client that gave up at
  the first error with a useless connection. This rule [turned out to be wrong too](transactions.md).

## Wrong guess

**That a future for each command cost about 150 ns of an operation's 18 µs, and was not worth a thought.** A profile put
the front end at 35% of a node's time. Nine points of that were system calls, and the rest was spread over polling,
waking, and copying requests from one nested future into the next.
