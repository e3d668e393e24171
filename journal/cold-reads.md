---
topic: The disk
summary: "a step that needs the disk is abandoned and run again, so a slow disk cannot freeze its node."
---

# A node never waits for its disk

*2027-01-04. Status: current. It replaces the prefetcher of [an earlier
entry](larger-than-memory.md#scans-on-a-cold-disk).*

**Decision.** The node's thread reads only data that is in memory. When a step needs data from the disk, the step is
abandoned, another thread does the read, and the step is run again from its start.

## The problem

The node's one thread read from RocksDB directly. A prefetcher watched for slow reads, and then began reading rows ahead
on other threads. But it knew only about owners' rows, it stopped when its queue was full, and nothing guaranteed that a
prefetched row was still cached when the node wanted it. With a disk limited to 40 reads a second, the node's thread sat
in `pread`, and its clients went unanswered although every other node was healthy. The simulator could not show this,
because its reads took no time.

In the test below, three nodes hold 100,000 carts. One is restarted on a disk that serves one read at a time, in 25 ms,
and is sent 6,000 requests 2 ms apart.

| Not answered within 2 s | Writes | Reads | Health checks |
|---|---|---|---|
| With the prefetcher | 2,994 of 3,000 | 2,795 of 2,800 | 153 of 200 |
| Now | 0 | 0 | 0 |

## Options

| Option | Verdict |
|---|---|
| A better prefetcher | It would have to foresee every read of every handler. The old one missed object values, idempotency records and half of a handoff's reads. |
| Handlers as `async` functions | Each would hold state across a wait, and would have to check afterwards whether the ring, the disk or the partition's state had changed. |
| **Abandon the step, and run it again** | Chosen. A request that is run again is just a delayed message, and every handler already copes with those. |

The price is one rule for programmers: before its last read, a step must do nothing that would be wrong to do twice. The
simulator enforces the rule. In three runs of four it makes reads miss at random, and it panics if a running node calls
a read that can block.

Four details make it work:

- **A step always makes progress.** The result of a read is held for the step that asked until that step has finished
  with it. A cache could evict it too soon.
- **A held result stays current.** A write may leave the write buffer while a result is held. Discarding such results
  would starve a scan of a busy range, so each write batch is applied to every held result.
- **A slow disk says so.** Once a client's read has waited 200 ms, later requests that miss still wait, but their
  coordinators are told to try elsewhere. That includes the node's own coordinator. As a last resort, a coordinator
  issues dots without seeing the row, from actors kept for that purpose.
- **The queue of reads is limited to one second's age**, as well as by count and bytes. At 40 reads a second, 4,096
  requests would be 100 seconds of work for senders that had long since given up.

Other blocking work left the node's thread too. Reopening and checking a failed disk, and writing the [founding
note](catching-up.md#founding), moved to the disk writer's thread. Logging has its own thread, and drops lines when
nobody reads them, because a full pipe used to stop the node.

## Rows in the kernel's page cache

RocksDB can be told to use only its own cache. That answers for absent keys, through their Bloom filters. But a row that
is in the kernel's page cache then costs a second lookup and a trip to another thread.

We built an alternative in `2968836`. It replaces `pread` for the whole process, and on the node's thread turns it into
`preadv2` with `RWF_NOWAIT`, which returns data only if the kernel has it cached. These figures are for one node with
caches of 1 MiB and all its tables in the page cache:

| | Instructions an operation, when nearly all miss | Context switches an operation, when half miss |
|---|--:|--:|
| **Another thread** (chosen) | 78,551 | 0.074 |
| `RWF_NOWAIT` | 54,321 | 0.051 |

So our choice is slower, by about a fifth of the operations per CPU-second in runs side by side. We accepted that for
three reasons. A read that `RWF_NOWAIT` declines still starts its I/O on the calling thread (200 ms later the page was
cached), so that thread can still wait for file system metadata, or for room in a failing device's queue. RocksDB would
also open tables on that thread. And the trick overrides a symbol of libc. A node whose reads often miss should be given
its spare memory through `--row-cache-mib`.

When rows are cached, the cost is unchanged: 27,311 instructions an operation before, and 27,485 after.

## Wrong guesses

- **That the trip to another thread would be nearly free if wake-ups were shared.** They are shared: reads are passed
  over once a turn, and there is only one extra context switch for every sixteen reads. The cost turned out to be the
  second lookup, and setting the step aside.
- **That keeping single rows out of RocksDB's cache would be cheaper**, as it had been before. It took 81,760
  instructions, because fewer neighbouring rows were found in the cache.
- **That held results could be dropped automatically.** A step that works through a long list would hold every page of
  it. So in `8f058e5` we kept only the results that the step's last run had used, and argued that the step must still
  finish. It did not always. A run finds a row in the cache, so the held copy is dropped, and loading the next row then
  evicts the first. About one simulator run in 120 never settled. Such a step now says when it has finished with an
  item.

## What is left

A node that is starting still reads its Merkle leaves before it serves. Stopping waits for reads that are under way. The
kernel can still stall the thread in order to page the program's own code back in.
