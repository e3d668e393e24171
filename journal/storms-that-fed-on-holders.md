---
topic: Testing
summary: "a hot key's writes stay with its owners, and a founding's reads ask only those."
---

# Two storms fed on holders

*2027-01-08. Status: current. It follows [followers](followers.md#what-is-left).*

**Decision.** In a cluster of over 25 members, a hot key's writes stay with its owners while two of those answer. And until a large new cluster has a voter, a read that has no fit copy asks only owners.
Both storms were one loop: late writes made holders, every read asked those, and the full links made more writes late.

All figures are from single simulated runs, with seed 0 and quorum reads. Packets are a multiple of the steady rate, in the worst 5 s.

## The hot cart

We printed each write that turned short. At 120 nodes the first three had all gone to a stand-in at 0.7 s. That waited for the same limping owners, and made the write short at 1.2 s. Those three writes doubled the questions of reads.

At 600 nodes an entry writes twice a second, and gets no offer while the owners stall. So it forgot within 5 s that the key was hot. Later the owners' queues made them look stuck.

| Change | Nodes | Packets | Unanswered | First holders |
|---|--:|--:|--:|--:|
| None | 120 | 3.02, and stopped | 117 in 10 s | 4 s |
| A hot delta goes to no stand-in for lateness | 120 | 1.68 | 0 | 15 s, from one write |
| None | 600 | 7.31, and stopped | 6,452 in 10 s | 3 s |
| The same | 600 | 4.58, and stopped | 5,098 in 10 s | 3 s |
| A key also stays hot for 30 s, and an owner that seems stuck still counts | 600 | 4.04, and stopped | 5,400 in 10 s | 7 s |

That one write at 120 nodes kept the bytes at 1.5x for the rest of the run. Its holder had a backer, so no read asked it, and it told two members a second that it had let go. Until then each add read its line.
One of a crowd now calls a holder whose word is 5 s old. With all these changes that storm peaks at 1.53x, and ends with 1.16x the bytes.

**A wrong guess:** that writes turned short because they were already old when they reached an owner. Giving prompt voters their chance first changed nothing, not by one packet.

## The founding

No owner votes in the first seconds, so every read is refused. But each first asked up to twelve holders and twelve previous owners, none of which could have helped.

| 240 founders | Questions in the fourth second | Dropped in it | First 5 s | Outcome |
|---|--:|--:|--:|---|
| Before | 60,407 | 75,600 | 19.6 | Still full after 5 s, when we stopped it |
| Reads ask only owners | 24,600 | 0 | 11.6 | Ready after 13 s, and within every limit |

A node knows of a founding from its roll call: over 25 members have said that they have never voted, and none that it has. Holding reads back was not built, since `HSET` would wait with them.

At 600 nodes that was not enough. News of so long a list comes less often than every 0.6 s, so founders took theirs for whole. And the writes of the first second went from home to home, with new holders at each.
A founder now waits 4 ms for each member, and meanwhile a late write stays where it is. Together, those took the episodes of the fourth second from 2,692 to 603, and its dropped packets from 197,000 to 94,000.

## What it costs

A hot key's write whose owners all limp can take longer than 2 s, although stand-ins are healthy. At 120 nodes its p99 was 3.3 s, where it had been over 5.
A write to a large cluster that is being founded waits until its list has settled.

## What is left

- At 120 nodes, reads that waited through the last stall end in the next window, whose p99 is then 1.1 s. Every other limit is kept.
- A founding of 600 still fills its links for over 5 s, and has not been followed to its end. The test stops it at 4 GiB.
- At 600, the owners finish about 100 of 1,000 saves a second in their 200 ms. After 6 s writes leave them, and the storm begins. Entries would have to gather a hot key's requests for each machine or data center.
