---
topic: Testing
summary: "one round trip at any size of cluster, where it took three."
---

# A slow pong gives links their patience at once

*2027-01-09. Status: current. It replaces the four calls of [telling a slow link from a cut](slow-or-cut.md).*

**Decision.** When a gossip pong takes so long that the channel would have called it silence, that link is presumed to be as long until it has been timed.
A second such peer extends that to every link that has not answered promptly since. A link that turns very slow now hides only the degraded writes of its first round trip, at any size of cluster.

## The problem

A holder passes over a member that is silent, and a read does the same with a holder. Silence is 1.6 s and two measured round trips, and the channel believes the shortest of its last four.
So it took one round trip to notice a change, one to measure every link, and one for the news. Up to 25 members, an unanswered ping had every link timed, but only once in 30 s. Larger clusters could not afford that for each member that dies.

But the first slow pong already says how long the link is. Nothing needs measuring before it is used as patience, since too much patience costs only time.

## Options

Simulated, with a node cut off for 3 s shortly before. One write is sent so many seconds after the change, and a strict read follows its answer. The figure is the last second in which that missed the write, at worst of three seeds.
*Holders* slows the links out of the writer's data center. *Reader* slows the reader's own, and cuts the writer's side off from all others.

| Round trip | 9 nodes, holders | 9, reader | 36, holders | 36, reader |
|---|---|---|---|---|
| 2 s | 4, now none | 2, now none | 4, now none | 2, now none |
| 3 s | 5, now none | 4, now none | 6, now none | none, and none |
| 5 s | 8, now 4 | 10, now 2 | 10, now none | 10, now none |
| 8 s | 13, now 6 | 11, now 6 | 16, now 6 | none, and none |

Each part was taken out by itself, and has a planted bug:

| Without | What fails |
|---|---|
| The presumption, with only the sweep that measures all links | Nine nodes miss a write after one round trip |
| Taking back a verdict of silence that the new patience would not have given | The same, after an earlier fault |
| Extending two peers' pongs to all links | Nothing at 36 nodes, where nearly every member is pinged in time. At 120, the members that read the key are not among those pinged |

Not built:

- **Calling the roll at a slowdown**, as after a pause. A reader would then miss nothing once it had noticed. But two starved members of 600 would have every node ask every other, and stop all reads meanwhile.
- **Feeding the pong to the estimate of the round trip.** That also decides who is nearest and who is late, and would stay long for a peer that is seldom used.

## What it costs

A peer that dies just after two others have turned slow is found silent later, by their round trip and at most 10 s. A paused peer also answers late, but it answers its last ping promptly, so a pong counts only after 100 ms.

| Fresh seeds with a late write | Without the presumption | With it |
|---|--:|--:|
| 3,000 small clusters | 9 | 10 |
| 33 of over a hundred nodes | 5 | 8 |

The last row is within chance, but we did not trace its three further seeds. The unanswered ping's 4 calls to each member are gone.

## What is left

A write that is answered in the first round trip was answered as in a cut. Its news then takes half a round trip to cross, or one and a half if it must open a session. The simulator excuses a miss only for such a write, where it excused any read within three round trips.

A node pings three members a second. So if only the link between two of many members turns slow, and no other of either, neither knows until one uses it, and the round trip counts from then.
To know sooner, every pair would have to exchange a packet every two seconds.

## Wrong guesses

The first three large seeds had two late writes against none, which looked like a regression. Thirty more had six against five.
We expected `a_read_through_a_node_whose_links_have_just_become_very_slow_finds_a_degraded_write` to pass. Its write and its read both begin in the first round trip, and it still fails.
