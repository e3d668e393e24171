---
topic: The network
summary: "all at once, and where that departs from the model."
---

# Homes and holders replace the coordinator's rounds

*2027-01-08. Status: current.*

**Decision.** A write goes to its key's home, which numbers and saves it. Nodes that keep a write which too few voters have tell every member, and reads ask them. All of it travels on [the channel](channel.md).
Chains, marks, the retry budget, hedges, send windows and the requests' resend loops are deleted.

## The problem

Each request was a small distributed transaction with its own timers, so a fault added work to every one. A cut of 60 s at the target's rate took read p99 to between 36 and 72 s. And marks lived only on a key's owners,
so a read that could reach a fallback and no marked owner missed a saved write.

## One step or two

The plan was writes first, still leaving marks, and then holders. That needs the new write path to speak to marks, and two passes through 825 stories. We replaced both at once, on a branch.
On its first run 655 stories passed, and 123 of 150 random seeds. No seed failed for a wrong answer: eight met one endless loop in a read, one a request with no answer, and the rest a write that took over 2 s.
[Dots](dots-at-the-home.md) and [reads](finding-held-writes.md) have what was then found and changed.

Stories had held single messages, and on a channel that holds all that follows. They now see work as its receiver takes it, so a node whose work is held looks slow and not cut off. That is why most needed no change.

## Where it departs from the model

| The model | Built | Why |
|---|---|---|
| Only a home that votes makes a write full | Any home does, if W voters confirm within 2 s | Catching up already waits that long. An entry's own hiccup would otherwise make holders, and every node's state would have to list its votes |
| A write goes to the first three prompt nodes | To every owner that is not silent. A stand-in gets a copy later, if one turns silent | A pause of 50 ms would otherwise make hints and differing rows |
| An episode for each partition | One for all the partitions of a set of owners | At 600 nodes an outage would cost each node some 250 announcements, where it now costs three |
| A read repeats if an episode's name has changed | If the holder has let go of rows since the read began | It keeps names out of the state |
| `Stored` counts a session's deltas | One reply for each | It carries quantities and idempotency records. Counting is left to the work on speed |
| Reads go through the home | The entry polls | Its poll always includes the local owner, which is enough for [turns](turns.md) |

The model was not extended for these. The simulator's random search is their evidence.

## What it costs

A cut-off side's first write or read takes about 1.75 s. It was sooner, and a read could then miss it. A short write waits for every member that is only slow, and so can pass 2 s.
A home merges before it stores elsewhere, so one that is put back to a snapshot with its witness can keep an edit that the other owners refuse.

## Through a cut at the target's rate

Nine one-core nodes took 105,000 operations a second, with a data center cut off from 21 s to 81 s. The two builds ran alternately. Latencies are read and write p99, in ms.

| Build | Healthy | The cut side's first 10 s | Worst other 10 s | Unanswered | Operations per CPU-second | Wait for the host's processors, s |
|---|---|---|---|--:|--:|--:|
| `207d5b7c` | 61, 54 | 110, 1,221 | 30,147, 27,525 | 292,346 | 27,423 | 0.4 |
| `207d5b7c` | 72, 65 | 494, 1,229 | 46,137, 38,011 | 284,397 | 25,388 | 61 |
| `207d5b7c` | 179, 110 | 782, 1,237 | 40,632, 32,899 | 71,727 | 25,627 | 0.8 |
| `077d590a` | 41, 52 | 1,827, 1,671 | 51,905, 44,040 | 186,553 | 19,686 | 275 |
| `077d590a` | 92, 107 | 2,212, 1,729 | 3,211, 1,950 | 0 | 22,435 | 1.1 |
| `077d590a` | 73, 88 | 2,040, 1,753 | 30,147, 21,889 | 0 | 25,098 | 50 |

No answer was wrong or refused. The new path has not ended the stall around the heal, and its median costs 14% more processor time for each operation. The contended host makes that figure uncertain.
It has not been profiled yet.

## Wrong guesses

That probing every member whenever a voter is late would be cheap. From 60 nodes up, the probes filled links, which made more nodes late, and every storm collapsed.

That a home could declare dead any dots that it had numbered and not offered. After a revert they may be another write's.

That looking through all requests at each change in a peer's standing was harmless. On a starved node one look outlasted the pause before the next.
