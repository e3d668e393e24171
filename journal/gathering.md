---
topic: Speed and scale
summary: "a busy node waits a millisecond or two, so that packets and fsyncs are shared."
---

# Waiting briefly so that work is batched

*2027-01-04. Status: current, except for the prefetcher, which [cold reads](cold-reads.md) replaced. The measurements
are poor, and [better ones](cost-of-an-operation.md) have since lengthened the turn and turned huge pages on.*

**Decision.** When a busy node has nothing left to do, its thread sleeps for the rest of a period of up to 1 ms, so that
its next loop turn handles many events together. It also spaces fsyncs up to 4 ms apart. Both periods shrink with the
requests' latency, and a node with little load or no link delay never waits. The change is `b65b1f7`.

## The problem

The first event loop handled every event at once, and batched only when it fell behind. But on our virtual machines, a
turn that sends one message costs 29 µs of CPU, while a turn that sends 200 costs 0.4 µs for each
([transport](transport.md)). An fsync costs about 40 µs however little it writes. At the target rate a node is never
behind, so it paid those fixed costs in full.

Clients' connections share the node's thread, so the sleep batches their socket reads and writes too.

## Choosing the periods

We ran `bench/holiday` at 105,000 operations a second with 100,000 carts. Figures are the median and range of three
alternating runs.

| Period of a turn | Time between fsyncs | Operations per server CPU-second |
|---|---|---|
| No wait | No wait | 25,200 (16,400–25,400) |
| No wait, but clients' tasks run before sending | No wait | 25,400 (19,600–25,700) |
| 1 ms | No wait | 29,400 (26,100–29,800) |
| **1 ms** | **4 ms** | 29,700 (29,100–30,800) |
| 2 ms | 4 ms | 29,400 (27,500–34,500) |
| 2 ms | 8 ms | 33,300 (30,800–33,300) |
| 1 ms, with huge pages for the heap | 4 ms | 31,200 (30,700–34,800) |

**These are poor measurements.** The machine's load average was 45 to 85 on 20 cores, which made every latency figure
meaningless. A process that is short of CPU also batches by itself, which flatters the first rows: the only fairly quiet
run there is the 16,400. [A quiet machine](baseline.md) later timed this change together with two others.

We stopped at 1 ms and 4 ms. A read passes through three turns, and with a data center out it has under 20 ms to spare.
We would not spend more of that on a gain that we could not time. Huge pages stay off, because they took an idle node
from 35 to 49 MiB, and a page fault can then wait for memory compaction. Setting
`MALLOC_CONF=thp:always _RJEM_MALLOC_CONF=thp:always` tries them without a rebuild.

## Why the periods follow latency

A fixed millisecond would triple the latency of a single client on loopback. So a turn's period is a tenth of the mean
request latency, and the time between fsyncs is a third of it. Below 1,000 requests a second, or a latency of 2 ms,
there is no waiting at all. The latency that counts is capped at the longest link's round trip, for the reason given
next.

## Wrong guesses

- **That a node should sleep whenever events are frequent.** A single client on loopback makes tens of thousands of
  events a second, and would have been slowed down.
- **That high latency always means there is time to spare.** Latency also comes from queues, and in a closed loop any
  extra wait costs throughput. We ran five alternating pairs on the same overloaded machine, with three nodes, no link
  delay and 1,024 requests in flight:

  | Median and range | Thousands of operations a second | Read p99, ms | Thousands per CPU-second |
  |---|---|---|---|
  | No waiting | 157 (150–225) | 17 (12–19) | 67 (59–70) |
  | Waiting | 137 (114–146) | 33 (18–49) | 66 (58–69) |

  The queue had already batched the work, and the sleep only lengthened it. That is why the latency is capped at the
  link's round trip, so that a node with no link delay never waits.

## The first prefetcher

This section describes a design that [no longer exists](cold-reads.md).

The node read its disk directly, which kept the protocols simple, and was cheapest while the kernel had the data cached.
But a read that went to the device stalled every other request. Handing every cache miss to another thread would have
cost a wake-up for what is usually a 6 µs read. So the loop timed its reads, and read ahead on other threads only while
more than one read in sixteen took 80 µs.

We ran three pairs on the overloaded machine, with three one-core nodes, 20,000 operations a second, tiny caches, and
the page cache emptied every 50 ms.

| Median and range | Median read latency, ms | Operations per CPU-second |
|---|---|---|
| Reading in the loop | 3,359 (975–4,031) | 8,600 (4,400–12,400) |
| Reading ahead | 840 (26–1,393) | 14,600 (11,200–15,500) |

Reading ahead won each pair, but five of the six runs were saturated. Scans for repair and handoff, objects' values and
idempotency records were still read in the loop.
