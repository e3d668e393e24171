---
topic: Testing
summary: "it takes one round trip, and why no store can do much better."
---

# Telling a slow link from a cut

*2027-01-08. Status: the proof holds, and the four calls are replaced by [presumed round trips](presumed-round-trips.md). It follows [finding held writes](finding-held-writes.md#slow-links).*

**Decision.** In a cluster of up to 25 members, a ping that goes unanswered for 0.4 s has every link timed, by four calls that are never repeated. A link that turns very slow then passes for a cut for about one round trip, where it did for two.
No store can do much better, and none can see past a link that drops everything.

## The problem

A holder passes over a member that is silent, and a read does the same with a holder. Both go by the link's last round trip. Links were timed again only once a slow pong had come, which took a second slow round trip.

## What no store can do

Take two runs that are the same until time 0. In one, a side is then cut off. In the other, its links take `d` each way. A client writes on that side at time `t`, and once that is answered, another reads on the far side.

In the cut, the write must be saved by `t` + 2 s. The read must be answered, and not as degraded, or two dead machines would spoil every read. No packet crosses in either run before `d`. So if `t` + 2 s is less than `d`, every node has had the same
events in both, and gives the same answers: the read misses the write. A link that drops every packet one way for 2 s gives the nodes the same events as a cut one way, so the same holds for as long as it stays that full.

Packets do arrive between `d` and `2d`, but none answers anything that was sent after 0. The writer's side sees the same if it is cut off one way and slow the other, and must then save in time. Only the reader could wait, on hearing from a holder that does not answer,
and every cut one way would then stall reads. We chose not to. So the bound for this design is a round trip, less the 1.7 s that the write takes.

## Options

Nine simulated nodes, and a write and a strict read in each second after the change. The figure is the last second in which a write was missed, with the holders' links slow, and with the reader's. Each is from one seed.

| Round trip | Bound | Sweep after a slow pong | Sweep while a ping is unanswered | **Four calls then** |
|---|--:|--:|--:|--:|
| 2 s | 0 | 3, 2 | 2, none | none, none |
| 3 s | 1 | 6, 6 | 3, none | none, none |
| 5 s | 3 | 10, 7 | 5, 5 | 4, none |
| 8 s | 6 | 16, 12 | 8, 8 | 7, 6 |

"None" beats the bound where the holder's word crosses in time. The last column had 40 s of calm before the change, and the others 10.

The sweep broke three stories. It leaves each silent peer to be probed for good, so a cut that nobody writes across cost 3,960 probes, and two thin links stayed full. A call that gets no answer has no consequence.

## What is left

- The calls are made once in 30 s. A link that turns slow sooner after another fault takes two or three round trips, as it does in any larger cluster. So the simulator's allowance is still three.
- A round trip for all of a node's links would cure that. But one paused peer would then make degraded writes late in a cut.

## A link that stays full

Seed 1000000000006 never settled. In it 79 nodes share 29 kB/s toward 39. We had blamed the questions of inquests, and were wrong: they fall from 920 a second to 27 within 20 s. This is what was offered to the seed's three thin links after 30 s, in kB/s.

| The channel's datagrams | Its probes by stream | Pings and pongs | Repair's glances | Comparing member lists | Questions |
|--:|--:|--:|--:|--:|--:|
| 1,005 | 314 | 230 | 92 | 20 | 3 |

The streams had queued 7 MB by then. By our arithmetic, the pings and pongs of those nodes take 35 kB/s with no fault, which is more than the link has. To know of a heal within 2 s, its 3,081 pairs need about 500 kB/s of probes.
So no bound on one kind of upkeep is enough.

We tried one, on 61 nodes behind 8 and 16 kB/s: an idle pair whose stream answers slowly stops probing by datagram. The joiner caught up, at 8 kB/s after six minutes. But datagrams then got through at times, peers seemed to come and go,
and 17 to 34 nodes were always unsettled, mostly while parting from pairs. It was not kept. A cure must slow all of a node's upkeep together, and give up knowing of a heal within 2 s on such a link.

Seed 1859 fails in the same way with 28 members, nine of them behind 19 kB/s. In its last minute, 25,000 of the channel's datagrams and 10,500 pings were dropped. It passed on two builds just before,
and seed 1000000000007 failed so on one of those. We did not find out whether [the third cure of the heal's stall](heal-stall.md) made this likelier. It passes again since the fixes of level 12, which did nothing for this bug: seed 1950 failed so on a build among them.
