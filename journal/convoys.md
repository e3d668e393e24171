---
topic: Reads and writes
summary: "requests for a hot cart share one read or one delta, which took it from 1,200 to 75,000 operations a second."
---

# Batching the requests for a hot cart

*2027-01-04. Status: current for writes, which now also wait for [a departure](departures.md). Reads now go in [ballots](ballots.md). It was not enough at 600 nodes: see [known
defects](../docs/known-issues.md#load-and-size).*

**Decision.** When a coordinator has several requests waiting for one key, it sends them as one batch, which the code
calls a *convoy*. The reads share one read, and the writes share one allocation of dots and one merged delta. The slower
the key's owners are, the longer a coordinator waits between convoys.

## The problem

A cart that kept gaining and losing new items stopped answering altogether once it fell behind, and then refused writes.
Every message about a key costs its owners a walk over the [row](words.md#causality). The row grows with the
writes in flight, because each leaves a gap or a run, and shoppers cannot remove items that they have not yet read. Late
requests were also resent. So a slow owner received more messages, and each cost more than the last. [Admission
control](admission.md) did not help, since it allows at least 64 requests from each coordinator. This command showed the
collapse:

    bench/holiday --workload hot-cart-new-items --nodes-per-dc 4 --reads-per-write 0.3 --in-flight 12000

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Apply deltas in place, and encode the row once for each disk batch | That makes plain adds cheaper. But a read, an allocation of dots and an edit with a context each still cost a whole row, and the row still grows. The collapse would only come later. |
| A fixed number of requests in flight for each key | With 20 ms round trips, 64 requests allow one coordinator only 3,200 a second, and with 600 coordinators they are no limit at all. |
| A fixed number of batches in flight | The batches bunch up: all leave in one millisecond, and later requests wait a whole round trip. A few batches that wait on a dead node would stop the key. |
| **Batches spaced in time** | Chosen. Four may be under way with no delay. The fifth waits 0.25 ms, and the wait doubles for each further one. |

A line's adds within one convoy form one run, so the row now grows with the number of convoys, not of writes. Replicas
and the wire format did not change.

The table gives thousands of operations a second with 12,000 in flight, on twelve cores of a shared machine. Ranges are
of three runs, and other figures are single runs. Every answer was checked and none was wrong. With convoys, nothing was
refused or unanswered.

| | Before | With convoys |
|---|---|---|
| The command above | 1.2, with 25 refused and 3,720 unanswered | 74.8 (73.6–81.5) |
| The same with `--idempotency-keys` | not run | 52.6 |
| 20 fixed items, 30 nodes | 79.6 (78.1–80.0); write p99 684–1,212 ms | 443 (428–443); write p99 at most 43 ms |
| New items, 150 nodes on six cores, one read for each write | 1.3, with 2,910 refused and 7,304 unanswered | 14.5 |

In the first row the cart has some 450 lines and its owners used 60% of a core, so the limit was probably the load
generator's one thread. The third row is the most that 12,000 requests in flight allow at these round trips.

## What we had to add

- **A wait that follows the owners' latency.** With many coordinators, each has only a few convoys under way, yet
  together they swamp the owner. So if a convoy takes longer than 200 ms, the next one waits for the excess. Without
  this rule the 150 nodes did 8,700 operations a second and 57% of reads were degraded. With it they did 14,500, and 3%
  were degraded (one run each). [A later change](deadlines.md) capped the wait at 300 ms.
- **Batching of writes with idempotency keys.** At first each got its dots alone, because the issuer may already know a
  retry's dots (`3ed14ba`). That gave 14,600 operations a second with a p99 of 5.6 s. We then let them share the
  allocation and the delta, and only their [claims](idempotency.md), which have since been removed, stayed separate.
- **Session tokens are not pooled.** One token that could not be satisfied would degrade everybody's read. If the shared
  read does not cover a reader's token, that reader reads again alone.

## What it costs

This is the holiday workload at 105,000 operations a second, whose hottest carts also travel in convoys. Figures are the
median and range of three alternating runs.

| | Before | With convoys |
|---|---|---|
| Operations per server CPU-second | 28,084 (23,175–30,120) | 29,928 (23,286–30,219) |
| Worst read p99, ms | 29.2 (28.2–29.7) | 29.6 (29.4–30.7) |
| Request bytes between data centers, for each operation (one run) | 153 | 127 |
| With `--idempotency-keys`: operations per CPU-second | 23,673 (22,576–24,934) | 22,153 (21,142–23,305) |
| With `--idempotency-keys`: worst read p99, ms | 27.9 (27.6–28.2) | 30.2 (30.2–30.3) |
| Three nodes, no link delay, 1,024 in flight: operations per CPU-second | 55,744 (48,513–63,798) | 61,616 (42,063–65,913) |

So convoys add up to 3 ms to the p99. Any change in throughput is lost in the noise, except for a loss of 2% or more
with idempotency keys.

## Twice saturation

The target is that a cluster offered twice the load that saturates it keeps 80% of its peak rate. With convoys alone,
`scripts/faults overload --seconds 20` kept 95% (82–111). But that average hid a decline, and the last seconds ran at 60
to 90%. A profile of the busiest node showed 9% of its time in futures of the Redis front end: each command that found
the node's queue full became a future, up to 1,024 for each connection. Now a connection that finds the queue full stops
reading until there is room for 64 commands.

| Median and range | Before (`2a76ade`) | After |
|---|---|---|
| At saturation, thousands a second (five runs) | 60 (58–76) | 61 (49–66) |
| At twice that load (five runs) | 55 (48–64) | 64 (51–90) |
| Share of the peak that was kept (five runs) | 87% (73–94) | 110% (93–136) |
| The last 15 s, thousands a second (three runs) | 41 (40–46) | 61 (51–62) |
| Largest node, MiB (three runs) | 205 (200–213) | 129 (123–131) |

Three pairs of runs alternated, and two ran side by side. A lower peak would flatter the share that was kept, and the
three alternating pairs suggested one (73 before, 61 after). So we ran four more pairs at saturation, side by side with
no node down. They gave 88–95 before and 83–104 after, so we put the difference down to the machine.

## Two refusals found on the way

Reading the code showed two more cases in which a write was refused although its nodes were only slow. Each got a
simulator test that fails without its fix. [Fixed deadlines](deadlines.md) later replaced this logic.

- A write was refused if fewer than W *of the nodes that it had asked* were reachable, but it never asked a slow
  fallback. In a cut-off data center where both other nodes were slow, that left one node. We made members that had not
  been asked count too.
- Acknowledgements were valid for only two seconds. If they all came later than that, the write was refused after 15 s.
  We let late acknowledgements keep it alive for up to 200 rounds.

## Wrong guesses

- **That convoys would speed up the ordinary workload.** They made no measurable difference.
- **That convoys caused a write p99 of over 100 ms under `--fault kill-dc`.** That comes from the second in which the
  data center restarts. Two runs with the spacing turned off gave 102 and 153 ms, against 134 and 146 ms with it on.
