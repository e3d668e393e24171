---
topic: Testing
summary: "probes and sweeps filled the links, so a node's probes share a ration and a large cluster is seldom swept."
---

# Storms on the new data path

*2027-01-08. Status: current. It uses [the simulated storms](simulating-storms.md). [Followers](followers.md) have since cured the cut.*

**Decision.** All of a node's probes share one ration. A cluster of over 25 members is swept only on good evidence, and not at all by a node whose own link seems full.
Only the beginning of an episode is announced at once.

## The problem

On their first run, all the storms that got as far as their fault collapsed, from 60 nodes up. Late peers were probed and all members swept, which filled the links and made every peer late.
No request was ever resent. The work came from finding out about peers, whose bounds were for each peer and not for the node.
We counted each second's packets by the line of code that had caused them.

## What was tried

Figures are packets in a window as a multiple of the steady rate, and read p99, from one run each with quorum reads. Changes were measured in these groups, and not one by one.

| Group | Effect |
|---|---|
| None | Restart of 120: 34x, never ready. Founding of 60: 29x, never ready. Rejoin of 60: 16x, no recovery. Power cut of 60: 2.3x, 1.1 s. First window of a cut of 210: 4.5x |
| A ration of 100 probes a second. Repeated sweeps cost 25 to 50 a second. Entries sweep only if the few cannot help. The end of an episode trickles | Restart: ready in 4 s. Power cut: 1.25x, 195 ms. Cut of 210: 1.95x. Rejoin of 60: 9.5x, no recovery |
| A delay alarms at 200 ms, and a late owner only if it has stopped answering. A slow disk makes no sweep. Steps in bulk are not repeated. Episodes narrow as the ring grows | Power cut: 1.14x, 50 ms. Slow disks: from 1.96x and 249 ms to 1.21x and 126 ms |
| A node that loses one frame in 50 raises no alarm. A fallback must have shown that it stores. No recall of the silent at a heal. Reads that find no voter back off | The rejoin of 60 recovers, at 2.6x. Founding of 60: ready in 7 s |
| A founder's requests wait until its member list has stopped growing | Founding of 60: ready in 5 s |
| An outage is no loss, so a heal starts no repeats. A rejoin counts as congestion. Crowds of holders are asked only once an owner votes | Rejoin of 210: from 2.3x to 1.8x, and 110 ms. That became 69 ms once short writes spared late owners. Founding of 150: ready in 13 s |

Unused tracks and ways now take no memory, and an emptied tree of early frames gives back its kilobyte. 600 nodes have 360,000 ends of sessions. They passed 3.8 GB before they were founded, and now hold 3.1 GB once they are.
The storms' quick founding had stopped working, because it held back the testimony that a node needs to believe a seed.

## What failed

- **Sampling ten disks instead of searching all.** Slow disks then cost nothing, but the last two working disks of 150 took 16 s to find. Now all are searched, unless the disks at hand are slow and still confirm.
- **Asking the panel less often in congestion.** Reads at a heal waited 800 ms for it.
- **Fewer sweeps, by themselves.** Members that nobody had asked looked prompt, so an overload gave a hot cart 86 actors. In a large cluster a new home or witness must now have answered without queueing.
- **Narrowing episodes while the ring still grows** doubled the announcements of a founding.

## What it costs

All of this is for over 25 members.

- A second fault soon after a sweep, or during congestion, gets no sweep of its own, so a degraded write can wait for two silences in a row.
- A peer can be silent after four unanswered probes, where it used to take sixteen.
- A heal takes up to 2 s to be known on every link.
- A member that exchanges nothing with a former holder hears of its release within five minutes, at 600 nodes. Until then its first read there asks that node too.

## What is left

- **A cut of 600 cannot keep within 2x at a tenth of the load**, by our arithmetic. That allows 270,000 further packets, and four probes from 200 nodes to 400 are 320,000. It was 4.3x, with 3,500 requests unanswered. Silence would have to be one fact for a data center.
- **A hot cart whose owners limp** began at 2.1x in place of 8.6x at 120 nodes, but still runs away, at 7.4x. Its short writes leave holders, and every read asks them all.
- **A founding of 600** passes the storms' limit on memory.
- **The rejoin of 60 nodes at a tenth of the load**, which is no test, was last seen at 2.2x.
- **The rejoin of 210 with leases** reaches 2.2x, and leaves about 85 requests a second unanswered for 20 s. One earlier run with quorum reads did the same. [Part of the cause](#why-a-rejoin-left-reads-unanswered) is known.

## The storms of 600, before and after

All three failed on the old path too, and all three are now worse. These are single runs with seed 0 and quorum reads, from a build with some printing added, whose channel lacked the change of `4d4b0761`. No answer was wrong.

| Storm | Old path | New path |
|---|---|---|
| Cut | Ran through its heal, and had its final copies checked. Read p99 was 193 ms as the cut began, and 74 ms after the heal | 4.4x packets, then about 2.8x. 3,874 requests unanswered, read p99 4.5 s, healthy nodes found unreachable 5,308 times. Stopped after 29 s, before the heal |
| Founding | 17x in the first 5 s. Ready after 37 s, with a read p99 of 554 ms | 21x, with 864 refusals, 88 saved writes and no read served. Stopped after 3 s, so we do not know when it would be ready |
| Hot cart | 3.8x, and some 4,000 unanswered. Calm 5 s after the fault. Stopped for its cost after 28 s | 7.8x, then 12.6x, with 59% dropped and 51,000 dials a second. 1,631 unanswered, healthy nodes found unreachable 111,593 times. Stopped after 6 s, still rising |

Each is stopped by the limit of 4 GiB, of which a calm cluster of 600 now takes 3.1. So no test sees 600 nodes heal, become ready or come to rest, and none checks their final copies.
On an overloaded machine they took 506, 456 and 652 s of processor time, nearly four minutes of it before the fault.

## Why a cut of 600 fails

We printed each request that was over 3 s old, and each node whose announcement was unfinished.

1. **Announcements fill the links.** Nearly all 200 nodes that are cut off become holders at once, and each must tell 599 members or find them silent. The first second has 296,000 packets against a steady 50,000, and 45% are dropped.
2. **The ration then puts off silence.** A congested node may probe each peer only every 3 s (`PROBE_SPACING` for 600 peers), and `silent_at` waits for four probes. That makes about 9 s in place of 1.6.
   From the second second to the tenth, 173 to 195 nodes had an unfinished announcement, and in the twelfth none had. The writes that we sampled were on three disks, and lacked only that.
   All the unanswered requests were on the cut-off side, and 3,423 of them were writes.
3. **The traffic stays at 2.8x**, some 65,000 channel packets and 20,000 pings and pongs a second beyond steady. Probes of 400 silent peers by 200 nodes, every 1.5 s, would be 53,000 of those. We did not count them apart.

So the traffic does not grow. The verdict "ran away" is for memory, which rises by a steady 23 MiB a second.
If silence were one fact for a data center, both the wait and the probes would go.

## Why a rejoin left reads unanswered

In the same build, the rejoin of 210 with leases left 1,275 requests unanswered. All that we counted were reads, a third in each data center. Only three nodes had reads over 3 s old, and they own the same partitions.

From the heal on, one of the three got no reply from the other two, nor they from it. Its requests had been handed to the channel, and were not waiting for credit. The two were prompt with each other, as were the other holders with all three.
Each end held the other late, and not silent. So the one's reads waited for a second vote. The others' reads had two votes, and waited for the one because it was a holder. Only silence excuses a node, so two stalled sessions stop about all the reads of three nodes.
It ended about 21 s after the heal, in a second with two dials, after at least thirteen with none. No read that we sampled was waiting for a lease.

**We do not know why those sessions stalled.** The dials suggest a stream whose knocks had backed off during the cut: doubling from 0.4 s puts them at 25.6 and 51.2 s. That is a guess.
A second run, with the channel of `4d4b0761`, was to print the sessions' state, and had no stall. That may be luck. It still failed, with 2.27x the packets and a read p99 of 761 ms.
Our first guess was wrong: 85 a second is also the rate of the hottest cart's writes through one data center.
