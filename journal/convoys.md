# A hot cart that falls behind

**Problem.** A cart that keeps gaining and losing new items fell to no answers at all once it was behind, and refused writes.
Every message about a key costs its homes a walk over the row. The row grows with the writes in flight: each leaves a gap or a
run, and shoppers cannot remove what they have not read. Late replies were then asked for again. So a slow home was sent more
messages, each dearer than the last. [Admission](admission.md) did not help: 64 requests from each coordinator are too many.

    bench/holiday --workload hot-cart-new-items --nodes-per-dc 4 --reads-per-write 0.3 --in-flight 12000

## Options

Only the last was built.

- *Apply a delta in place, and encode once a batch.* That cheapens blind adds. A read, a lease and an edit with a context
  still cost a row each, and the row still grows with the writes in flight. The collapse would only come later.
- *A fixed number of requests in flight for each key.* With 20 ms round trips, 64 allows 3,200 a second from a coordinator,
  and from 600 coordinators it is no bound.
- *A fixed number of batches in flight.* They bunch: all leave in one millisecond, and everybody else waits a round trip.
  And a few that wait on a dead node stop the key.
- **Convoys, spaced in time** (chosen). Requests for one key that have to wait go together: one read, or one lease and one
  merged delta. Four may be under way freely. Beyond that the next waits 0.25 ms, doubled for each further one. A line's adds
  in a convoy are one run, so the row grows with the convoys and not with the writes. Replicas and the wire are unchanged.

Thousands of operations a second, on twelve cores of a shared machine. Every answer was checked, and none was wrong.

| 12,000 in flight | Before | Convoys |
|---|---|---|
| The command above | 1.2, with 25 refused and 3,720 unanswered | 74.8, 81.5, 73.6 |
| The same with `--idempotency-keys` | not run | 52.6 |
| 20 items, 30 nodes, alternately | 79.6, 80.0, 78.1; write p99 684 to 1,212 ms | 443, 428, 443; write p99 43 ms at most |
| New items, 150 nodes on six cores, a read for each write | 1.3, with 2,910 refused and 7,304 unanswered | 14.5 |

With convoys nothing was refused or unanswered. The first row's cart has some 450 lines, and its homes used 60% of a core, so the
limit there is probably the load's one thread. The third is what 12,000 in flight allow at these round trips.

## What we had to add

**Counting convoys is not enough with many coordinators.** Each has only a few under way, and together they swamp the home. So
whatever a convoy took beyond 200 ms, the next waits too. Without that rule the 150 nodes did 8,700 a second and 57% of reads were
degraded; with it, 14,500 and 3% (one run each).

**Writes with idempotency keys** at first leased alone, since the issuer may know a retry's first dots (`3ed14ba`). That gave
14,600 a second with a p99 of 5.6 s. Now they share the lease, claim alone, and share the store. A retry in a crowd learns its
first dots from the claim, one round later.

**Tokens are not pooled.** One that cannot be met would degrade everybody's read. A reader whose token the shared read does
not cover reads again by itself.

## What it costs

The holiday workload at 105,000 a second, alternately. Its hottest carts travel in convoys too.

| | Before | Convoys |
|---|---|---|
| Operations per server CPU-second | 23,175; 28,084; 30,120 | 23,286; 30,219; 29,928 |
| Worst read p99, ms | 29.7; 29.2; 28.2 | 30.7; 29.4; 29.6 |
| Request bytes between data centers, each operation (one run) | 153 | 127 |
| With `--idempotency-keys`, per CPU-second | 23,673; 22,576; 24,934 | 23,305; 22,153; 21,142 |
| ... and worst read p99 | 27.9; 28.2; 27.6 | 30.2; 30.2; 30.3 |
| Three nodes, no link delay, 1,024 in flight, per CPU-second | 55,744; 48,513; 63,798 | 42,063; 61,616; 65,913 |

So 1 to 3 ms of p99, and no change in throughput that the noise lets us see, but for 2% or more with idempotency keys. We had
guessed at a gain. We also took a write p99 of 100 ms and more under `--fault kill-dc` for their doing. It is the second in which the
data center restarts, and is there with the spacing off as well (102 and 153 ms, against 134 and 146).

## Two ways in which slowness was still refused

Both were found by reading the code, and each now has a story that fails without its fix.

- A write was refused if fewer than W *of the nodes it had asked* were reachable. But it asks no stand-in that is slow to reply.
  In a data center that was cut off, with both neighbours slow, that left one. Now members not yet asked count too.
- Acknowledgements count only for two seconds. If all came later than that, the write was refused after 15 s. Now late ones keep
  it alive, for up to 200 rounds. *(Superseded by [deadlines.md](deadlines.md): there are no rounds. A convoy now gathers for 300 ms at most.)*

## Twice saturation

`scripts/faults overload --seconds 20` gave 82, 95 and 111% with convoys alone, but the average hid a decline: the last seconds ran
at 60 to 90%. A profile of the busiest node showed 9% of its time in the Redis door's futures. Each command that found the node's
queue full became a future, up to 1,024 a connection. Now a connection that finds no room stops reading until there is room for 64.

| Alternately; then two pairs side by side | Before (`2a76ade`) | After |
|---|---|---|
| At saturation, thousands a second | 73, 59, 76; 60, 58 | 66, 61, 49; 54, 66 |
| At twice that | 64, 48, 55; 52, 55 | 64, 68, 60; 51, 90 |
| Kept | 88, 81, **73**%; 87, 94% | 97, 110, 122%; 93, 136% |
| The last 15 s of the first three | 46, 41, 40 | 62, 61, 51 |
| Largest node, MiB, in the first three | 213, 205, 200 | 123, 131, 129 |

A lower peak would flatter the share kept, and the first three suggest one. Four more pairs of closed loops, side by side with no node
down, gave 90, 88, 95 and 89 before, and 88, 96, 83 and 104 after. We put it down to the machine.
