# From the first complete version to the last

**The baseline is `a3a9eff`**, the first version that did the whole job. On the holiday workload it did about 18,500 operations
per server CPU-second at 157,500 a second, and 12,700 at 105,000. Those are both eight to nine busy cores: it spent whatever
CPU there was, and batched only by falling behind. `2ff4509` does 25,400 and 23,700 with the same client, and 29,000 and 23,900
with replies in any order. Every run of that comparison is in [the results](../docs/results/speed.md).

## The steps

On a quiet machine, `bench/holiday --rate 157500 --driver pipelined`:

| Commit | Operations per CPU-second (worst read p99, ms) | |
|---|---|---|
| `a3a9eff` | 18,229 (309); 18,291 (379); 18,114 (238) | |
| `d2ba602` | 18,191 (141); 17,787 (1,475); 17,973 (222) | Decodes a hot row once, and keeps names encoded |
| `974c8a8` | 25,267 (38); with four connections, 31,355 (50) | Gathers work, and has its own log. Single runs |
| `a3a9eff` again | 18,282 (53); 18,507 (47); 18,802 (37) | 10 s runs, alternating with the next row |
| `2ff4509` | 25,402 (36); 24,469 (39); 32,314 (35) | |

The baseline's p99 was far better the second time. Those runs were one window long, and it has no CPU to spare at this rate,
so we would trust the worse figures.

**Wrong guess: that decoding was the cost.** `d2ba602` bought nothing here, because the system calls of each turn dominated. It
shows only where turns are full: on three nodes with Cassandra's mix, 29,912, 29,060 and 19,040 became 31,963, 32,874 and 21,109.

**Fewer turns and fewer syncs were the gain.** Three changes lie between `d2ba602` and `974c8a8`. The quiet machine timed only
their sum, about 40%; each was timed alone on a busy one.

- [Letting work gather](gathering.md) (`b65b1f7`): 16,000–25,000 to about 30,000 at 105,000 a second.
- [Our own log and write buffer](storage-engine.md) (`b854e07`): about half the CPU for each rewritten row.
- [A queue in the Redis door](redis-pipelines.md) (`7145405`): 18 to 25% on three nodes.

The price is in the median. At 105,000 a second a read took 15.6–17.4 ms and now takes 17.8–18.0; a write took 16.9–19.7 and
now takes 21.1–21.6.

**Replies in any order** (`bc31c2b`). Fewer connections batch better, but at `974c8a8` killing a node at 105,000 a second gave the
west a read p99 of 54.8 ms: one lost datagram held up all the replies behind it. With `CLIENT UNORDERED` and one connection, the
same fault gives 36. Clients that need their replies in order were not timed again under that fault.

Nothing after `974c8a8` moved the pipelined median. Those commits were about [overload](admission.md), [size](fleet.md) and bugs.

## What is left

- The slowest requests have [a page of their own](slow-requests.md), and so has [HTTP](http-shortcut.md).
- A node given four cores used little more than one, so more cores call for more nodes.
- Full turns give 47,600 per CPU-second, so at the target's rate about two fifths of the CPU still goes on thin batches.
