---
topic: Reads and writes
summary: "the door took a cut for an overload."
---

# A side that is cut off prepares its requests while it waits

*2027-01-10. Status: current.*

**Decision.** A node that has stopped hearing from several peers does not take the lack of answers for an overload. Its stalled writes turn short 64 at a time, the oldest first.

## The problem

Such a side must wait 1.6 s to tell a cut from a slow link, and answer within 2. At the target's rate its writes took 2.3 and 3.3 s. Past 2 s clients fail over, which makes more work.

We logged when each ballot left. None did from 0.2 to 0.7 s after the cut, on nodes that were idle. At the silence, the hottest node had about 400 writes in hand, where over 1,000 would have come in.

Requests had waited for the credit of peers that still counted as answering, and none was answered. [The door](overloads-that-end.md) took that for an overload, and let 64 in. So the rest began only after the silence, behind the reads.

## Measurements

Nine nodes at 7,000 operations a second each, on cores that compilers shared. This is the cut-off side's p99 over the first 2 s, in ms. **Each is one run, and equal runs differ by about 150.**

| The door | Stalled writes | Reads | Writes |
|---|---|--:|--:|
| Shuts | In batches | 2097 | 2089 |
| Stays open | All at once | 1737 | 2064 |
| **Stays open** | **In batches** | 1737 | 1884 |

At 6,000 with the door shutting, writes took 1,982 all at once and 2,130 in batches. So the batches gain nothing by themselves, and their gain beside the open door is within the noise.

## Wrong guess

That the oldest writes were slowest, since an edit that is sent before the silence is saved twice, and its second round would wait behind all the others. We built the batches for that. But inside the node no write took over 1.84 s.
Most stalled writes turn short at 1.2 s, while the node is idle. The batches stay for those that are too young then.

## What is left

- A connection has at most 1,024 commands under way. A busy one fills in 0.3 to 1 s, and its later commands wait for the silence.
- Every edit of those 1.6 s is saved twice.
- One earlier run had a first window of 5 s. It was not traced.
