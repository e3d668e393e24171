---
topic: Clients and operators
summary: "whoever has least goes first, so a thousand connections count as one."
---

# Sharing a node by credential

*2027-01-04. Status: current.*

**Decision.** A node's thread, its queue of requests, its connections and its memory are shared by *credential*: each API token is one, and all
connections that have shown no token are one together. The credential that has least goes first, and the one that has most gives way. The code is
`api/src/limits/`. This replaces the turns by address in [client-memory.md](client-memory.md), and adds to [strangers.md](strangers.md).

## The problem

Our limits bounded what one connection or one address could take, and an attacker has as many of those as it likes. Nothing shared the thread at all: every
connection was a task in the runtime's one queue, with the node's own loop among them.

Each row is one run on loopback, on a busy machine, so only the orders of magnitude mean anything. The first column is from commit `0442714`.

| Attack | Before | After |
|---|---|---|
| 1,000 connections with no token pipeline health checks | A client's write takes 1 s | 8 ms (1.4 with no attack) |
| One read token opens 10,000 connections | Writers and the admin are refused for good | All are served |
| One read token at 500 addresses asks for a 1 MB cart and never reads | Another token's large requests take over 10 s | 10 ms |
| Eight connections send transactions of 1,000 `HGETALL`s | A client's write takes over 100 ms | 5 ms |
| A flood of TLS hellos, 4 to 6 Mbit/s | A read takes 85 ms | 4 ms |

The tests in `clients/sharing.rs` count instead of timing. They stop the node, send it the attack and then one good request, and let it go on. With the old code
all 200,000 adds of one token went before a few commands of another, and 189,810 of 200,000 pipelined health checks before one from a quiet stranger.

## The thread

| Option | Verdict |
|---|---|
| A rate limit for each credential | Not built. Someone must choose the rate, and a lone credential could not use an idle node. |
| Keep the runtime's tasks, and have each ask for leave before it runs | Not built. A task that is told to wait has been polled for nothing, so on a busy node most requests would pay for two polls. |
| Charge for requests, commands and bytes | Not built. Every new kind of work needs a price, and the ones that were forgotten (a signature, a long transaction) were the attacks. |
| **Run the connections inside one task, with a queue for each credential, and charge by the clock** | Chosen. It costs one reading of the clock for each poll. |

The next turn goes to the credential that has used least time. After a *slice* of 2 ms of turns, the node runs and the sockets are polled. Fair turns are no
use if one turn is long, so a connection gives way after eight socket calls, and between replies or a transaction's commands once it has had half a millisecond.
Short turns also let a quiet health check through a flood that shares its credential. Accepting connections takes its turns among the strangers.

Sharing the thread is not enough. When the node's queue is full, requests line up for it, and a thousand pipelines would stand in that line ahead of another token. So
each credential has 64 places in the line.

**TLS handshakes stay on the thread.** We considered a thread of their own. Accepting would then no longer wait for handshakes, so a flood would push honest
newcomers out of the strangers' places before their hellos were answered. With turns, a flood costs others one slice at each step.

*2027-01-05: they have a thread of their own after all.* The objection is met by having the listener wait for that thread after every 64 connections. The thread runs at a lower
priority, since a node may be confined to one core. With the node on one core and about 1,200 hellos a second, the median read took 3.9 ms (3.8–4.0) before and 0.8 ms (0.8–0.9) after, in three
alternating runs on a busy machine. It takes 1.0 ms with no flood.

## Connections and memory

Fixed shares would waste most of a node on tokens that are not in use, so both are first come, first served until they run short. A full listener closes a
connection of the token that has most. An admin token's first 64 do not count against it.

Memory cannot be taken back at once: a stalled holder is cut off only after two seconds. With turns alone, every large request of another token would wait that long.
So a credential may hold only seven times what it leaves free, and the next one finds room at once. Only the credential that holds most has its slow clients cut off,
so an attacker cannot get another token's closed by causing a shortage.

A connection's own buffers are counted twice a second, and never waited for. Reserving 60 KiB for each would allow only 4,000 connections in the default budget,
and waiting for them would put ordinary requests behind stalled ones. So that bound is soft, and is in [the known defects](../docs/known-issues.md).

## The price

Instructions of the node's thread for one operation, on one node with five lines a cart (callgrind, dev profile, one run of 8,192 operations; repeats differ by
about 0.5%). Callgrind runs some fifty times slower, so the slice and the turn were both set to 25 ms for it.

| | Before | After | |
|---|--:|--:|--:|
| `HGETALL`, 64 deep | 19,640 | 19,890 | +1.3% |
| `HINCRBY`, 64 deep | 70,970 | 70,480 | -0.7% |
| `HGETALL`, one at a time on 32 connections | 25,270 | 24,710 | -2.2% |
| `HINCRBY`, likewise | 74,910 | 74,170 | -1.0% |
| HTTP read | 37,970 | 38,380 | +1.1% |
| HTTP add | 61,530 | 62,060 | +0.9% |

**A wrong guess: that instructions would tell the whole story.** The slice was first 0.5 ms. That costs no instructions of its own, but it makes a saturated node
take its requests in smaller batches. These are operations per CPU-second of one saturated node, as a ratio to the code before, in alternating runs of a second on a
busy machine: median (least to greatest).

| Slice | Runs | Pipelined | Unpipelined | HTTP | A write beside 1,000 busy strangers |
|---|--:|--:|--:|--:|--:|
| 0.5 ms | 8 | 0.97 (0.68–1.32) | 0.92 (0.83–0.99) | 0.90 (0.71–1.12) | 3 ms |
| **2 ms** | 14 | 1.01 (0.88–1.06) | 1.02 (0.89–1.48) | 1.05 (0.91–1.34) | 8 ms |
| 25 ms | 14 | 1.04 (0.69–1.34) | 1.10 (0.87–1.52) | 1.06 (0.76–1.59) | not run |

We chose the shortest slice that cost nothing that we could measure.

**Another.** We expected freeing an idle connection's input buffer to cost nothing, since the allocator would hand the same block to the next connection. With
arithmetic on `Duration` in the scheduler, that first version cost an unpipelined read about 10%. Connections now read onto the stack and keep a small buffer, and a
request takes two polls where it took three.

We also hoped for less code. `limits/` grew from 957 lines to about 1,130, without comments and tests. The scheduler and the line for the node's queue, which had no
counterpart before, are 150 of those.
