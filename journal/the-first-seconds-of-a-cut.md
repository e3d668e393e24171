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
- **At 11,667 a core the first writes miss 2 s in about one run of three**: their p99 is either 1,800 to 1,870 ms or about 2,200. The cause is not known.

### What is known of that miss

In two runs we logged, at the door, each command that took over 1.5 s. The far peers fell silent at 1,640 to 1,790 ms, and most writes were answered by 1,890.
Nearly all that passed 2 s waited a further 220 to 230 ms after the commands before them on their connection, and one 428. Those on different nodes ended together, at about 2,000 to 2,075.
That looks like a second timed wait. It is not the clients' failover, since reads are answered by 1.8 s. None of these suspects was tested:

- After a slow trip a key's next convoy may gather for up to 300 ms (`coordinator/convoy.rs`), and a trip across the cut takes 1.7 s.
- A node waits 125 or 250 ms before it leaves its witnesses.
- The door may let fewer in after so many late answers, while the hottest node works off 6,000 commands.
