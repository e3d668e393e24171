---
topic: Speed and scale
summary: "a healthy node holds 23,000 operations a second. A heal's first seconds, cache misses and hot carts keep an outage far below that."
---

# What stands between the main job and its limit

*2027-01-10. Status: current.*

**Finding.** A request takes 30 µs of CPU at saturation, where [the limit](where-the-time-goes.md) is 4.7. So we are at six times the limit, and the aim was two. Through an outage, the heal gives way long before the steady load does.

## How far a healthy cluster goes

Nine one-core nodes on an idle machine ran the holiday workload for 12 s at each rate, once. The build was close to `f48ede84`, with an older [profile](profile-guided-builds.md). The p99s are the west's, in its worst 4 s.

| Operations a second, a node | Read p99, ms | Write p99 | Mean CPU | Busiest node | µs a request |
|--:|--:|--:|--:|--:|--:|
| 11,667, in three runs | 30 to 34 | 45 to 50 | 57% | 67% | 49 |
| 17,500 | 32 | 48 | 70% | 83% | 40 |
| 23,000 | 40 | 56 | 79% | 91% | 34 |
| 30,000 | **129** | **143** | 90% | 98% | 30 |
| 11,667, with idempotency keys | 46 | 57 | 74% | 90% | 63 |
| 11,667, over HTTP | 41 | 60 | 74% | 95% | 63 |

A straight line through the first four gives a fixed 37% of a core and 18 µs for each further request. So at the target's rate most of a node's time goes to what does not grow with the load: turns, small batches, and the rows of hot carts.

## What gives way, in order

| What | The measurement | What it would take |
|---|---|---|
| **The heal's first seconds** | Returning nodes are saturated for a second or two, and have a tenth more work for half a minute. At 17,500 the cut itself kept 44 ms, and its heal took reads to 121 | [Fewer pushes and listings](the-tail-of-a-heal.md#what-is-left) |
| **The cut-off side's first writes** | In two short runs of six their p99 over 4 s was 2.2 s, where 2 are allowed | [Not traced](the-first-seconds-of-a-cut.md#what-is-known-of-that-miss) |
| **Idempotency keys in a cut** | At 11,667 the busiest node was saturated within 20 s, and reads reached 41 s | Fewer [searches for receipts](cheaper-writes.md#idempotency-keys), by reads that have one copy |
| **A write's cache misses** | Writes take 45% of a node, and no function of the entry or home has over 0.6%. [Prefetching](cheaper-writes.md) gained 9 to 14% of a write | Rows in one block, and state for each batch and not each write |
| **The owners of hot carts, at 600 nodes** | They have up to six times the median node's requests. A cart at the cap brings 17,500 requests a second | More owners or cores for such a cart. Neither is designed |
| **A shop's hottest cart** | Unpipelined, 1,500 a node kept the limits through a 20 s cut. At 4,000 one data center was seconds behind before any fault | [Edits that share their turns](the-shops-hottest-cart.md) |

[The results](results/through-an-outage.md) have those runs.
