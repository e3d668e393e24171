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
