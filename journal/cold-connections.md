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
On loopback over half of a `send` is the client's kernel receiving it, and a fifth is waking the load generator. A real node pays for its network card instead. The generator was left as it is.

A pipeline shares those calls, and HTTP cannot. So saturation makes an HTTP request little cheaper: at 18,000 a second the old build still took 52 µs, and fell behind. Over Redis 22,000 took 30 µs.
Replies that take over 40 ms also miss the kernel's delayed acknowledgement. `recv` then took 8% and not 4.5, most likely for sending those.

## Is the tail the load generator's?

Not by its CPU. With nine nodes and twelve threads at 22,500 a second, the thread with the hottest cart took 10% of a core, so at most 46% at the main job's rate. A thread takes about 21 µs for a request, so on too few cores it does become the tail, as it did in two of our runs.

Its connections can lengthen a tail, by our count. That thread may open about 220 for reads to each node, and sends the hottest cart's owner 2,400 reads a second. So once that node takes over 90 ms, reads also queue in the generator, with their clocks running.
With a data center killed that begins at 60 ms. A figure under 50 ms is the nodes' own, and one of 852 overstates them. A shop's pool would do the same.

## Wrong guesses

- **That a system call's entry is what costs.** It is the two sockets' cold memory, which no batch fetches sooner.
- **That a hot cart's JSON was rendered for every reader.** Only [behind hyper](http-shortcut.md#taking-the-connection-back).
