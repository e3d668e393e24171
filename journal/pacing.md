---
topic: Membership, catching up and repair
summary: "whoever asks pays for the request and its reply, which made the cap on each link hold."
---

# Capping and pacing background traffic

*2027-01-04. Status: current.*

**Decision.** The node that makes a background request pays for both the request and its reply, out of its own share of
the link's cap, and waits until it can pay. Separately, the *pacer* slows background work when clients' reads are late.
It charges for CPU work as well as bytes, and ignores reads that are late only because a move is unfinished.

## The cap did not hold

Operators can cap the background traffic on each link between data centers, but no test had come near a cap. In the
simulator, with 6,000 carts to replay under a cap of 40 kB/s, the busiest link carried up to **127 kB/s** after a cut,
and 55 kB/s after a power cut. Receivers paid for the rows that they accepted. Nobody paid for requests, for headers, or
for an offer that was turned down for lack of credit and then sent again. So the tighter the cap, the more was wasted.

| Option | Verdict |
|---|---|
| Receivers pay for everything that they get | They cannot stop it arriving. Enough senders asking "are you ready?" exceed any cap. |
| Each sender queues its messages behind its share | Replies would wait in the queue, time out, and be requested again. |
| **Whoever asks pays for the request and its reply** | Built. A request that is held back costs nothing, and its timer has not started. |

For each other data center, each node gets an equal part of 45% of the cap. Two versions failed on the way, both with 36
nodes:

- The cluster never finished founding. New requests kept taking the allowance ahead of old ones, and allowance that was
  reserved but not used was lost. Now a request cannot overtake one that has waited 100 ms longer, and unused allowance
  is kept.
- Sending whenever the allowance was above zero let every node overdraw at the same moment, which gave 40.3 kB/s in the
  first five seconds. Now a request waits until it can be paid for in full.

The busiest five seconds now carry 35 kB/s, and the test `replay_stays_under_the_cap_however_many_nodes_send` checks the
cap. The price is that a node cannot use an idle node's share, so a lone fallback gets only 45% of the cap divided by
the size of its data center. A chunk of rows is still sent whole, so any cap can be exceeded over a short enough time.

On real processes, with a cap of 0.3 MB/s after a power cut, both old and new code stayed near 0.2 MB/s. But the old
code sent 5.55 times what had changed and took 101 s, and the new code sent 2.76 times and took 60 s.

## The pacer charged for the wrong thing

The pacer counted bytes, but some small messages cost a lot of CPU. Each row in an offer cost its owner 12 µs for a disk
seek, and was charged 32 bytes, so the starting pace allowed one and a half cores of that work. Comparing a row's hash
was charged 8 bytes, and deleting a handed-off row (7 µs) was free.

Now each step is charged the number of bytes that would take as long to store. The sender pays for its own chunks, and
rows that lie close together are found in one scan. We did not time these changes apart from those below.

## Why moves ran at the slowest pace

Nodes that were only a fifth busy moved partitions at the pacer's minimum of 512 kB/s. We logged each late read and
found two causes, neither of which was load.

- A read whose owners are all new takes a second round trip, to the previous owners. That counted as late, which slowed
  the move, which kept the owners new. A read that meets an owner that is catching up no longer counts.
- Our test harness told a node about its simulated links only after it had started. For a moment its packets had no
  delay, so it and its peers learnt round trips of half the true length. Lateness is measured against the shortest round
  trip ever seen, which rose by only 0.2 ms a second. A node now starts with its links in place. After a power cut of 15
  s, catching up fell from over 16 s to 6 s.

A real route that became 12 ms longer would have had the same effect for a minute. At first we left that, because it
errs towards a slow replay, and an estimate that followed the queues would hide overload. [A later
change](slow-requests.md#a-link-that-grows-longer) fixed it.

## Wrong guess

**That long scans on the node's thread caused the slow reads at the start of a replay.** No background message took more
than 16 ms in any rejoin. The longest loop turns were 14 to 23 ms on a quiet machine, about the same as before the
outage. These are one-second windows, at 70,000 and 90,000 operations a second:

| Read p99 in the worst data center, ms | The second of the restart | The next two seconds | After that |
|---|--:|--:|--:|
| A quiet machine | 64 | 38 | 38–42 |
| A load average of 113 | 82 | 57–65 | 30–42 |
| Another busy run, before the harness was fixed | 324 | 291–774 | 35–227 |

The last run also had 100 to 400 ms throughout the outage, when there was no background work at all and nothing else ran
on its cores. So other work on the machine does affect those cores, and it explains more of our earlier figures of 196
and 272 ms than the store does. Writes are slow (106 to 150 ms) for the one second in which three nodes open their data
on the disk that all nine share.
