# Letting work gather

**Problem.** The first loop answered every event at once, and batched only when it fell behind. But a turn that sends one
message costs 29 µs of CPU on our virtual machines, and one that sends 200 costs 0.4 µs for each ([transport](transport.md)).
A sync costs about 40 µs however little it holds. At the target's rate a node is never behind, so it paid in full.

**What we do** (`b65b1f7`). When nothing is left to do, the node's thread sleeps out the rest of a period, through any events,
and only then looks at its sockets. Clients' connections share the thread, so their reads and writes gather too. Syncs are
spaced as well.

`bench/holiday` at 105,000 operations/s with 100,000 carts, three alternating runs, in operations per server CPU-second:

| Turn | Between syncs | Runs |
|---|---|---|
| at once | at once | 16,400, 25,200, 25,400 |
| at once, letting clients run before the flush | at once | 19,600, 25,400, 25,700 |
| 1 ms | at once | 29,400, 29,800, 26,100 |
| **1 ms** | **4 ms** | 29,700, 30,800, 29,100 |
| 2 ms | 4 ms | 27,500, 34,500, 29,400 |
| 2 ms | 8 ms | 30,800, 33,300, 33,300 |
| 1 ms, with huge pages for the heap | 4 ms | 34,800, 31,200, 30,700 |

**These are poor measurements.** The machine's load average was 45 to 85 on 20 cores, which drowned every latency figure.
A starved process also gathers work by itself, so the first rows are flattered: the one fairly quiet run is the 16,400.

We stopped at 1 and 4 ms. A read meets three turns, and with a data center out it has under 20 ms to spare; we would not spend
more of that on a gain that we could not time. Huge pages took an idle node from 35 to 49 MiB, and a fault on one can wait for
compaction, so they are off. `MALLOC_CONF=thp:always _RJEM_MALLOC_CONF=thp:always` tries them with no rebuild.

**Why the periods follow latency.** A fixed millisecond would triple the latency of a lone client on loopback. Our first idea
was to sleep when events are frequent, but that same lone client makes tens of thousands a second. So the turn is a tenth of
the mean latency and the sync a third, and below 1,000 requests a second or 2 ms there is no waiting.

**Where that went wrong.** Latency also comes from queues, and in a closed loop waiting is throughput. Three nodes, no link
delay, 1,024 requests in flight, five alternating pairs on the same overloaded machine:

| | Thousands of operations/s | Read p99, ms | Thousands per CPU-second |
|---|---|---|---|
| At once | 225, 151, 171, 157, 150 | 12, 17, 15, 19, 17 | 69, 70, 59, 67, 63 |
| Gathering | 114, 126, 137, 141, 146 | 49, 28, 18, 33, 36 | 61, 69, 58, 66, 67 |

A queue had already done the gathering, and the sleep only added to it. So the latency that counts is now capped at the longest
link's round trip, and with no link delay a node never waits.

## Rows that are not in memory

The node reads its disk directly, which keeps the protocols simple and is cheapest while the kernel has the data. A read that
goes to the device, though, stalls every other request. Handing every cache miss to another thread would cost a wake-up for
what is usually a 6 µs read. So the loop times its reads, and reads ahead on other threads only while more than one in sixteen
takes 80 µs.

Three one-core nodes, 20,000 operations/s, tiny caches, and the page cache emptied every 50 ms, on the overloaded machine:

| | Read p50, three runs | Operations per CPU-second |
|---|---|---|
| Reading in the loop | 975, 3,359, 4,031 ms | 12,400, 8,600, 4,400 |
| Reading ahead | 840, 1,393, 26 ms | 15,500, 14,600, 11,200 |

It won each pair, but five of the six runs were saturated. Scans for repair and handoff, objects' values and receipts are still
read in the loop.
