# The link cap, and the pace

## The cap did not hold

**Problem.** No run had come near the cap. In the simulator, with 6,000 carts to replay under 40 kB/s, the busiest link carried up to
**127 kB/s** after a cut and 55 after a power cut. Receivers paid for the rows that they took in, and nobody paid for requests,
headers, or an offer that was turned down for lack of credit and sent again. So the tighter the cap, the more was wasted.

| Option | |
|---|---|
| Receivers pay for all that they get | They cannot stop it coming. Enough senders asking "now?" pass any cap |
| Each sender queues behind its share | Replies would wait in the queue, time out, and be asked for again |
| **Whoever asks pays for the request and its reply** | Built. A request that is held back costs nothing, and its timer has not started |

Each node has an equal part of 45% of the cap, for each other data center. Two things failed on the way, both with 36 nodes:

- The cluster never finished founding. New requests took the allowance ahead of old ones for ever, and what was set aside and not
  used was lost. Now a request cannot overtake one that has waited 100 ms longer, and keeps its change.
- Sending whenever the allowance was positive let every node overdraw at the same moment: 40.3 kB/s in the first five seconds. Now a
  request waits until it can be paid for.

The busiest five seconds are now 35 kB/s, and `replay_stays_under_the_cap_however_many_nodes_send` holds them to it. The price: a
node cannot use the share of an idle one, so a lone stand-in gets 45% of the cap divided by its data center's size. A load is still
sent whole, so over a short enough time any cap is passed.

On real processes, at 0.3 MB/s after a power cut, both old and new stayed near 0.2. But the old sent 5.55× what changed and took 101 s,
and the new 2.76× and 60 s.

## The pace counted the wrong thing

An offered row cost its home 12 µs, for a seek, and was charged 32 bytes. At the starting pace that allows one and a half cores. A surveyed
row was charged 8 bytes, and releasing one, 7 µs, nothing at all. Now each is charged as the bytes that would take as long to store, the sender
pays for its own chunks, and rows that lie close together are found in one scan. We did not time these apart from the changes below.

## Why moves ran at the floor

Nodes that were a fifth busy moved at 512 kB/s. Logging each late read showed two causes, and neither was load.

- A read whose homes are all new takes a second round, to the former homes. That counted as late, which slowed the move, which kept the
  homes new. A read that meets a home that is catching up is no longer counted.
- Our own harness told a node of its links only after it had started. For a moment its packets had no delay, so it and its peers learnt
  round trips of half the length, and lateness is measured from the shortest ever seen, which creeps up by 0.2 ms a second. A node now
  starts with its links. After a power cut of 15 s, catching up fell from over 16 s to 6.

A real route that gets 12 ms longer would do the same for a minute. We left that: it errs toward a slow replay, and a shortest round trip
that followed the queues would hide overload.

## Latency when the replay starts

We suspected long scans on the node's one thread. No background message took more than 16 ms in any rejoin, and the longest turns were 14 to 23
ms on a quiet machine, much as before the outage. In one-second windows, at 70,000 and 90,000 operations a second:

| Read p99 in the worst data center, ms | The second of the restart | The next two | After that |
|---|---|---|---|
| A quiet run | 64 | 38, 38 | 38 to 42 |
| At a load average of 113 | 82 | 57, 65 | 30 to 42 |
| Another busy run, before the harness was mended | 324 | 774, 291 | 35 to 227 |

The last had 100 to 400 ms all through the outage too, with no background work at all, though nothing else ran on its cores. So the
machine's other work does reach them, and explains more of the earlier 196 and 272 ms than we can pin on the store. Writes are slow for the one
second in which three nodes open their data on the disk that all nine share (106 to 150 ms).
