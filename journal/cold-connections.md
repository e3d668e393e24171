---
topic: Speed and scale
summary: "a connection's state is fetched before its turn, for 7% over HTTP. A quarter of the node is the kernel's, and nothing that we tried moved that."
---

# A connection is fetched before its turn, and keeps no buffer

*2027-01-10. Status: current. It adds to [the fast path](http-shortcut.md).*

**Decision.** While one connection runs, the scheduler has the processor fetch the next one's task and client. A plain HTTP request takes its buffers only while it uses them. The socket lies inside the task, and a waiting request stays boxed.

## The problem

Over HTTP the main job's busiest node has no headroom. Three one-core nodes at 11,667 operations a second each took 59 to 62 µs for one, against 44 over a Redis pipeline.

A profile showed no slow code, but waits for memory. `Client::credential`, which is one load, took 0.7% of a node, or about 240 ns a call. A request meets its connection twice, 25 ms apart, and both times all of it has left the caches.
Some twenty lines were then fetched one after another. The fixes since 0.4.0 were not the cause: the check for a waiting write took 0.2%, and a plain request makes no system call but its `recv` and its `send`.

## How it was measured

Equal runs on this shared machine differ by 15%. So one node of the three runs the variant, and its CPU is divided by the mean of the other two. With equal builds that ratio was 0.97 to 1.02 in most runs, and once 0.92.
The builds have no LTO and no compiler profile. Each figure is one run of 4 s.

| Variant | Ratio | |
|---|---|---|
| **Prefetching, no kept buffers, and a stop that is polled without a lock** | 0.915. With the old build as the odd one, 1.072 | Kept. The three were not measured apart |
| The same for the boxed state of a Redis connection, unpipelined | 0.975, 1.016. The other way round, 0.993, 0.967 | No gain. Its pipeline and its own writes lie in further blocks |
| A turn's sends held back, and made one after another | 1.041, 1.008, 0.974 | No gain |
| The same in one `io_uring_enter` | 0.984, 0.989, 0.977 | About 1%. Containers often forbid it, so it would be a second path |
| Reno in place of this machine's BBR | 0.979, 0.970 | About 2%, and the operator's choice |
| The program's code in huge pages | 0.990, 1.000. At 2,500 a second over Redis, 1.013 and 1.016 against 0.965 | No gain, or a loss. Each node then has a copy of its own in the shared cache |

The last four were tried through a preloaded library.

We also cut the connections' slice from 2 ms to 0.5, on all three nodes at 12,000 a second, so that a burst of replies would keep peers waiting less. In three pairs the median read stayed at 28 ms, and an operation cost 7 to 10% more.

## What is left

Percent of a node, after the change:

| `send` | `recv` | `epoll` and waking | Rendering and signing | Parsing and checking | The rest of the connection |
|--:|--:|--:|--:|--:|--:|
| 20.7 | 5.2 | 2.7 | 5.8 | 3.7 | 5.6 |

So the limit of one `recv` and one `send` for each request is 29% of a node, or 17 µs, and the door takes one and a half times that. Rendering costs a Redis client about as much.
On loopback over half of a `send` is the client's kernel receiving it, and a fifth is waking the load generator. A real node pays for its network card instead, so that was left as it is.

A pipeline shares those calls, and HTTP cannot. So saturation makes an HTTP request little cheaper: at 18,000 a second the old build still took 52 µs, and fell behind. Over Redis 22,000 took 30 µs.
Replies that take over 40 ms also miss the kernel's delayed acknowledgement. `recv` then took 8% and not 4.5, most likely for sending those.

## Is the tail the load generator's?

Not by its CPU. With nine nodes and twelve threads at 22,500 a second, the thread with the hottest cart took 10% of a core, so at most 46% at the main job's rate. A thread takes about 21 µs for a request, so on too few cores it does become the tail, as it did in two of our runs.

Its connections were part of it. Each thread had an equal share of them to every node. But nine tenths of a cart's requests go to one data center, and with twelve threads all of a thread's carts have the same one.
So the thread with the hottest cart sent about 6,200 reads a second to one node, through 220 connections. By that count they cannot keep up once a read takes 35 ms on average, and they drain a backlog slowly. The threads now borrow from 1,024 spare connections to each node, and give them back when idle. The nodes get the same requests, sooner.

## The main job still misses

Nine nodes of `4aecb9ff` as shipped, at 11,667 operations a second each, with the central data center cut off from second 21. Each row is one run with a seed of its own, beside other work on the machine's last eight cores. Cells are read p99 in each 10 s, in ms.

| Generator | Cut | Before | The cut, on the large side | The cut, on the side of the hottest cart | From the heal on, anywhere | The busiest node |
|---|--:|---|---|---|---|---|
| Before | 30 s | 8847, 9437 | 1114, 159, 305 | 7733, 1360, 508 | 3801, 5046, 4555, 5767 | 77% at first, then 86 to 99 |
| With spares | 30 s | 113, 129 | 107, 42, 44 | 1655, 602, 10 | 4686, 7700, 10355, 8847 | 87 to 94%, and 99 after the heal |
| With spares, and a compiler beside it at first | 60 s | 4293, 590 | 108, 57, 41, 42, 43, 89 | 1622, 909, 782, 2327, 647, 184 | 618, 1319, 1270, 803 | 87 to 100% |

The first row has reads of seconds while no node was over 77% busy, which we take for the generator's limit. But **what remains is the hottest cart's owner**. By our count it has about 16,000 requests a second, and it has no idle time. A heal adds a tenth or more to every node, and that one then falls behind.

Its profile in the cut is flat: 45% for the protocol, 23% for `send`, 4% for `recv`, 16% for the rest of the door, and 4% for the disk. Waking the load generator is 7 of those 23.

A longer slice for connections makes a saturated node's batches larger. With 3,000 requests in flight on three nodes, three alternate pairs took 55.5, 54.3 and 53.7 µs with 2 ms, and 52.2, 47.9 and 49.9 with 5 ms.
That would keep peers and other tokens waiting longer, so we tried 5 ms only while 32 of a client's connections are ready. It took 50.6, 54.1 and 49.7 µs against 47.2, 47.6 and 48.9. We do not know why the two disagree, and kept neither.

## Wrong guesses

- **That a system call's entry is what costs.** It is the two sockets' cold memory, which no batch fetches sooner.
- **That the generator's connections bind only beyond 90 ms.** We had spread the hottest cart over three data centers.
- **That a hot cart's JSON was rendered for every reader.** Only [behind hyper](http-shortcut.md#taking-the-connection-back).
