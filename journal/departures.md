---
topic: Speed and scale
summary: "a tenth less CPU for a node, for 2 to 8 ms of gathering. Why the loopback and convoys stay."
---

# A busy entry's writes leave together

*2027-01-10. Status: current.*

**Decision.** An entry with 16 or more writes in hand lets new ones gather, for 2 to 8 ms and at most a third of the longest round trip. They then share a witness's step, their shipments and warm code, and their rows are fetched from memory together.
A write or a shipment that waits is left alone until its own time, or until news that concerns it.

## The problem

Writes are two operations in seven, and took about 40% of a node. The profile was flat. No function of the write path had over 1% to itself, and the dearest lines were first touches of memory.
[Shipments](shipments.md) had made the batch the unit of saving, but a turn of 1 ms has only three writes. Every turn also sent the witness a packet, which carried nothing else.

| Share of all nodes' CPU, at 11,667 operations a second | Healthy | In a cut |
|---|--:|--:|
| Replicas, of which merging and storing the row | 14.1%, 9.2% | 17.0%, 9.6% |
| Numbering | 5.2% | 4.7% |
| Making shipments, and hearing of them | 5.4% | 7.1% |
| The entry, from the request to the answer | 8.7% | 11.3% |

## How it was measured

The machine lost up to half its time to its host, from one minute to the next. Two whole runs with the same settings differed a hundredfold in p99.
So one build had all the variants, and its nine nodes changed between them every 200 ms by the wall clock. Each figure is the ratio of their CPU time to that of the plain slice just before, over 30 cycles.
The load was the holiday workload at 7,000 operations a second for each node, and the build had no LTO.

## What each change gained

| Variant | CPU of all nodes, reads included: median | Quartiles |
|---|--:|--:|
| Each write leaves at once | 1 | |
| A pause of 4 ms | 0.936 | 0.91 to 0.96 |
| The same, and a batch's rows are fetched together | 0.921 | 0.89 to 0.97 |
| The same with 8 ms | 0.900 | 0.85 to 0.92 |

So the pause is worth 6 to 8% of a node, and the fetching about 1.5%, which is within the noise. Write p99 was 37 to 53 ms across all slices. The pause that was kept grows by 125 µs for each write in hand, so a node with few writes pays little latency.

| Other change | Before | After |
|---|--:|--:|
| Going through all requests, in a cut | 1.5%; 3.1 to 4.5% when overloaded | 0.2 to 0.3% |
| Going through all shipments, in a cut, with the closing of offers | 1.0%; 1.9 to 3.3% when overloaded | 0.6 to 0.7% |
| One `Done` for a shipment's usual writes, no lock for the laggards, and holders only for a report: allocations for an add | 40.8 | 38.9 |

The first two are single profiles. The overloaded ones were taken while shipments still had one timer, and every write heeded all news. Those after were at 8,000 a node, so they overstate the gain.
An edit also used to send replicas all its issuer's dead dots, to be checked for its updated context. It now sends only those that its context lacks, which after a fresh read are none. That was not timed.

## What it costs

A busy entry's write waits for half the pause on average. The pause ends with the next write or tick, so it can run 2 ms over. Edits that take turns do not wait, and nor does anything in a cluster whose round trips are under 6 ms.

## What was not built

The aim was half the CPU for a write. These changes take a tenth off a node. That is a sixth to a quarter of what writes cost, depending on how much of the network and the door is put down to them.

| Option | Why not |
|---|---|
| Typed calls in place of a node's four items to itself | Routing them is about 3% of a write's instructions, and 1% of a node. A home answers its entry in a later turn, so a queue must stay, and turns rely on its order |
| No convoys, since a home merges a turn's deltas | The hottest cart would be numbered, merged and encoded in every turn, and not once in a pause. A remote entry would send it a request for each write |
| One record for `Writing` and `Errand` | They are one allocation already, and a hold needs an errand too |
| A heap of deadlines | A time beside each request was enough. The cost was in touching cold requests, and not in going through the table |
| Longer gaps for hot carts | By their rows' sizes, under 0.5% of the cluster |
| Shipments of several datagrams | Only requests that fit one are timed, and that is how a slow disk is noticed |
| Hashing a key once for each node | It is hashed eleven times for a write, but all hashing is 0.4% of a node |

What is left is mostly the three merges and encodes of the row, and an edit's work on its context.

## Wrong guesses

- That the entry's state and the messages to itself were the cost. Counting instructions put them at a quarter and 3%.
- That fetching rows ahead would gain 3 or 4% with larger batches. It had [gained nothing](slots.md#what-failed-or-was-not-built) with small ones, and now gains little.
- That one timer for all requests was cheap enough, since scans are rationed. In an overload some peer's standing changes all the time, and each scan touched every waiting write.

## Tests

`a_busy_entrys_writes_share_steps_and_shipments` counts both, and has a planted bug.
