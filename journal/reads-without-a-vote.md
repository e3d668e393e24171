---
topic: Speed and scale
summary: "it keeps what its two voters differ in, and marks the context."
---

# A read through an owner that is catching up takes one round

*2027-01-10. Status: current. It follows [returning nodes](returning-nodes.md) and [second rounds](second-rounds.md).*

**Decision.** Such an owner merges its voters' copies, keeps the result, and marks the context, so that an edit with it [expects all that it saw](expected-causes.md). It shares nothing before it answers.

## The problem

After a restart that followed a minute's outage, read p99 was 58 to 62 ms for 20 s, even at 8,000 operations a second a node. The restarted node asks two voters, 12 and 20 ms away.
The near one has writes that the far one gets 14 ms later, and the other way round. On a hot cart that is so at every read, and each then shared its row, which took a second 20 ms. A connection's other replies waited behind it.

A voter has no such trouble. Its own writes go ahead of its question, and it is itself the second disk for the other's.

## Options

| Option | Verdict |
|---|---|
| Stay closed until the vote | Ports are promised within 5 s |
| Hand the read to the near voter | 12 ms and then 28 |
| Push the entry's copy ahead | It lacks the last 12 ms of writes too |
| Show only what both voters have | A meet of two rows is no row that any replica could have |
| Count the entry's copy as the second, though it has no vote | Right for quorums of two. But the voters are [covers](pairs.md) by then, and one may answer alone. It would show an edit without the request that it built on |
| Only mark the context | If the write's home died, that cart's strict reads would fail for the whole outage |
| **Both** | A read is degraded only if the home and the entry are both gone, and it would otherwise be wrong |

Rows with receipts or deadlines, and reads for the node's own edits, still share.

## What the slowest reads wait for

Nine one-core nodes at 7,000 operations a second each, after an outage of 50 s. These are the restarted data center's 97,000 reads in its first 6 s without a vote, from one build with a switch.
It is one run each, and **the host starved the second far more**: in it the other two data centers had 2 to 12% of their reads over 50 ms, and in the first 0.2 to 5%.

| | Sharing | One round |
|---|--:|--:|
| Median | 29 ms | 29 ms |
| Over 50 ms | 10.6% | 1.8% |
| Of those, only behind another reply on their connection | 92% | 88% |
| The others, which were slow themselves | 872 | 210 |
| Of those, for the three hottest carts | 573 | 27 |
| Reads that shared, a second, on two of the nodes | 155 | 0 |

So a hundred reads a second of three carts made a tenth of all reads slow. What is left is on no cart in particular, and came with the host's pauses.
On an idle machine at 11,667, a profile-guided build had a read p99 of 53 to 71 ms there before this change, and 36 to 46 with it.

## The rest of a restart

| Change | By itself |
|---|---|
| Nodes that have not caught up in time also open together. Each had opened 4 s after it read its log, so the first could get every client of a data center | Not measured. A client greets a dead node twice a second, and reading a log takes up to 0.7 s |
| Releasing hints pays for each seek. A stand-in has about four in each of 11,000 partitions, so seeks were two thirds of the work and cost no credit | It took 8% of the hottest node for 6 s. By the prices, it now takes under 3% for three times as long |

After an outage of 10 s at 6,000 a node, all three voted within 3.5 s of their start, before they opened. After 40 s at 7,000 or 8,000 they fetched 26,000 to 46,000 of some 50,000 rows while closed, and voted after 7 to 19 s.
All of that was on a starved host, where an open node pulls at the floor. **We left the pace alone**: the sources are at their busiest just then, and a node without a vote now answers in time.

In the simulator, which charges no CPU, a kill slows only the reads of its first 30 ms, and a restart none. A lost datagram costs the 3 ms until its repeat. A link's first loss costs a round trip, since nothing is repeated before it. The dead are sent some 50 packets a second in all.

## The door, the channel and the kernel were not halved

With twelve threads of load and a data center killed, in percent of all CPU:

| Rendering, with contexts | Parsing | Own writes | The rest of the door | Clients' sockets | Channel | Link and cipher | UDP | Loop |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5.8 | 3.2 | 2.3 | 4.2 | 4.4 to 7.4 | 2.8 | 2.4 | 2.3 | 2.6 |

No function in those has over 1%, but for waking the load generator, which is up to 4.6%. A busy connection now keeps its output buffer between rounds. Growing it again had been about 1%, and the gain was not measured apart.

| Not built | By reckoning |
|---|---|
| A parity frame in place of repeats | Under 2% of CPU, and two fifths of the bytes between data centers |
| A node without a vote sends its digests, so that voters leave rows out | Traffic is 1.4 times the usual meanwhile, which is about 1% of CPU |
| Merging a connection's own writes only when it reads | 2%, but only for a client that writes on connections of their own |
