# Running a Redis pipeline

## The problem

A command takes a wide-area round trip, so a connection that ran one at a time would do 80 a second. Its commands must
run at once, and still answer in order. And this is the main benchmark's path: the door's cost is paid on every operation.

## Order on one key

Redis users expect `HSET` then `HGET` in one pipeline to see the write.

| Option | Why not, or why |
|---|---|
| No order | Wrong answers for programs that are right on Redis. |
| Stop the whole pipeline at each conflict | With skewed keys nearly every batch has one. |
| One command at a time for each key | A hot cart would take one add a round trip from each connection. |
| **Groups for each key** | Chosen. Consecutive reads overlap, as do consecutive adds; anything else waits for the group before. |

Only the last was built. Its price is that two overlapping adds may get the same answer, which the guide says.
Random pipelines against a real Redis check the rest.

## A future for each command, or a place in a queue

The first door (last in 7b0f99e) made every command a future in a `FuturesOrdered`. We guessed that this cost 150 ns of
18 µs and was not worth a thought. A profile put the door at 35% of a node, 9 points of that in system calls, and the rest
spread thin: polling, waking, and copying requests from one nested future into the next.

The second (7145405) submits a one-step command at once and keeps only its reply channel in a queue. Only the head is
polled, so a reply that is out of order wakes nobody, and replies are written straight into the output. Commands that must
wait their turn, or read before they write, are still futures.

Operations per server CPU-second, on three nodes with no link delay, run alternately on a machine that was shared and busy:

| Load | A future each | The queue |
|---|---|---|
| `cartwheel bench --in-flight 2048 --carts 30000`, every answer checked | 63,265, 58,871, 55,459 | 74,744, 70,387, 69,533 |
| `redis-benchmark -P 32`, `HGETALL` | 212,765, 204,918, 221,238 | 261,780, 225,225, 235,849 |
| The same, `HINCRBY` | 37,313, 41,753, 43,478 | 40,241, 40,241, 43,668 |
| The same, `HSET` | 51,020, 52,264, 57,915 | 46,153, 43,103, 49,833 |
| `HGETALL`, not pipelined | 89,552, 56,074, 92,307 | 98,360, 88,235, 75,949 |

So 18 to 25% on the main load, and nothing beyond the noise for adds or single commands. (`redis-benchmark` checks no answers.)
It cost `HSET` 14%, because we had sent it through the code for a `DEL` of many keys. With a path of its own it went from
58,939, 52,910 and 53,475 to 66,964, 65,075 and 60,728.

## Where we would not pretend to be Redis

- **`MULTI`** (superseded by [transactions.md](transactions.md))**.** An error alone is not enough: redis-py sends the whole transaction before it reads, so its writes would run
  while the program was told that it had failed. Writes that arrive with a `MULTI` are refused too. To refuse everything
  until `EXEC` would have left a client that gave up at the first error with a dead connection.
- **Lowering below zero** leaves zero. An error would punish a shopper for pressing minus on a line that her other device had removed.
- **An `HDEL` that finds nothing still writes.** Its read may have seen a removal that was never saved, and the line could
  then come back after the client was told that it was gone.
- **Items are UTF-8.** JSON could show other bytes only by mangling them, and a mangled item could not be removed over HTTP.
