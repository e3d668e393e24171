# A node never waits for its device

2027-01-04. **The node's thread reads only what is in memory. Any other read is an event, as an fsync already was.** The step that
missed is abandoned, another thread makes the read, and the step is run again. This replaces the prefetcher of
[data larger than memory](larger-than-memory.md).

## The problem

The node read RocksDB directly. A prefetcher watched for slow reads, and then read rows on other threads first. It knew only of
owners' rows, stood down when its queue was full, and nothing made the node find what it had fetched. With a disk held to 40 reads a
second, the node's thread sat in `pread`, and its clients went unanswered with every other node healthy. The simulator could not see it:
its reads took no time.

Three nodes with 100,000 carts; one is restarted, its reads take 25 ms each in turn, and it is sent 6,000 requests, 2 ms apart:

| Not answered within 2 s | Writes | Reads | Health checks |
|---|---|---|---|
| With the prefetcher | 2,994 of 3,000 | 2,795 of 2,800 | 153 of 200 |
| Now | 0 | 0 | 0 |

## How a step waits

| Option | |
|---|---|
| A better prefetcher | It must foresee every read of every handler. The old one missed values, idempotency records and half of a handoff. |
| Handlers as `async` functions | Each would hold state across a wait, and have to ask afterwards whether the ring, the disk or its standing had changed. |
| **Abandon the step and run it again** | Chosen. A request that is run again is only a delayed message, which every handler copes with already. |

The price is one rule: a step does nothing before its last read that would be wrong to do twice. The simulator enforces it by making
reads cold at random, in three seeds of four, and panics if a running node calls a read that may wait.

- **Progress.** A result is not put in a cache and hoped for. It is held for the step that asked, until that step is done with it.
- **Freshness.** A result may be older than a batch that has since left the write buffer. Throwing such results away would starve a
  scan of a busy range, so each batch is laid over every held read instead.
- **A slow disk says so.** Once a client's read has waited 200 ms, a request that misses is still parked, but its coordinator is told
  to go on. A coordinator hears that from itself as from anyone. As the last resort it issues dots without the row, from actors kept for that.
- **The queue is bounded by age,** one second, as well as by count and bytes. At 40 reads a second, 4,096 requests are 100 seconds of
  work for senders that have long gone.

Opening a disk again after a failure, with its audit of every row, moved to the writer's thread. So did the note of founding. The log
has a thread of its own, and drops lines when nobody reads it: a full pipe used to stop the node at its first line.

## The page cache

RocksDB can be told to use only its own cache. That answers for absent keys, by their filters, but a row in the kernel's page cache then
costs a second lookup and a trip to another thread. We built the alternative in 2968836: replace `pread` for the process, and on the
node's thread make it `preadv2` with `RWF_NOWAIT`. One node, with caches of 1 MiB and all its tables in the page cache:

| | Instructions an operation, nearly all missing | Context switches an operation, half missing |
|---|---|---|
| **Another thread** | 78,551 | 0.074 |
| `RWF_NOWAIT` | 54,321 | 0.051 |

That is a real loss, and in runs side by side it was about a fifth of the operations for each CPU-second. We took it. A read that
`RWF_NOWAIT` refuses still starts the I/O, on the caller's thread: 200 ms later the page was there. So that thread may have to wait for the file
system's own blocks, or for room in a sick device's queue, which is the very case at hand. RocksDB would also open tables on it, and the
trick means overriding a symbol of libc. A node whose rows miss often should be given its spare memory as `--row-cache-mib`.

Where rows are cached, nothing changed: 27,311 instructions an operation before, and 27,485 after.

## Wrong guesses

- That with wake-ups shared, the trip would be nearly free. Reads go over a turn's worth at a time, and a thread wakes another only if it
  leaves work behind, so there is just one more switch for every sixteen reads. The cost is the second lookup and the parking.
- That keeping single rows out of RocksDB's cache would be cheaper, as it was before. It took 81,760 instructions, since fewer neighbours were found there.
- That a hold could tell by itself what it no longer needs. A step that works through a long list would hold every page of it, so in
  8f058e5 a hold kept only what its last run had used, with an argument that this must end. It did not: a run finds a row in the cache,
  its hold lets that row go, and loading the next row evicts it. About one seed in 120 never settled. Now such a step says when it has finished an item.

## What is left

A node that is starting still reads its leaves before it serves. Stopping waits for reads under way. The kernel may still stall the thread
to page the program itself back in.
