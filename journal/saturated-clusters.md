---
topic: Reads and writes
summary: "600 real nodes stopped for good in any overload, until a node with no time to spare slowed its clock too."
---

# A saturated node of a large cluster slows its clock, and lateness keeps a write near its owners

*2027-01-10. Status: current. It amends [the slow clock](overloads-that-end.md), and is amended by [outposts](outposts.md).*

**Decision.** In a cluster of over 25 members, a node that has no time to spare halves the rate of its clock every 100 ms, down to 1/128, even if it has a core to itself. It doubles the rate twice as fast once it has.
And lateness takes a write beyond its owners and their stand-ins only while most members answer without a queue. Silence still takes it anywhere.

## The problem

[Six hundred real nodes](results/fleet.md#600-nodes-on-the-channel) stopped serving three times in twenty minutes: with no fault, when one machine was slow; on the small side of a cut; and three seconds into a closed loop of writes.
They were still 99% busy 110 s after the load had ended. Only a restart of all helped. No answer was wrong.

The counters showed one loop. A write that is 1.2 s old turns to any two nodes that look prompt, and in an overload some always do, for a moment. Those lie outside the partition's scope, so each tells all 599 members that it holds
82 partitions. They are then late themselves, and the write finds two more. Nodes ended with 37 episodes where three were meant, and every read asked dozens of holders.

The slow clock had been built for this loop, and had ended it for 120 nodes on one core, where it ran at 1/60. But its rate went by the share of time spent waiting for a processor. Forty nodes on eight cores wait for 80%, which gives 0.4, and a node with its own core
never waits. That entry's own table says that 1/8 is not enough. So the mechanism worked only on the machine on which it was tested.

## Options

Ninety simulated nodes with uneven, slow processors were sent 3,600 writes in 3.6 s. Each row is one run.

| | Writes waiting 5 s later | 17 s later | Episodes at 1 s | At 17 s |
|---|--:|--:|--:|--:|
| Before | 3,254 | 2,598 | 73 | 198 |
| Lateness keeps to the stand-ins | 3,088 | 2,012 | 40 | 194 |
| That, and a saturated node's clock slows | 0 | 0 | 0 | 0 |

The last row is from a later build. In the story as it is now, two episodes begin.

On the real nodes, each figure is one run. The later builds also have all else that changed since `381dfe34`, such as states that are sent as outlines.

| | Closed loop of keyed writes, a second | Twice that rate for 20 s, beside the usual load |
|---|--:|---|
| `381dfe34` | Stopped in 3 s | Could not be tried |
| Lateness keeps to the stand-ins | 199,000 | Stopped in 15 s, and still was 90 s after the flood. 305 episodes a second |
| The slow clock | 212,000 | Not run |
| Both | 187,000 | Served throughout, and began about 20 episodes in all |

So the clock is what ends a flood. The closed loop does not tell the changes apart, and the outlines alone may be enough for it.
The rule on stand-ins matters in a cut, where holders cannot be avoided. With its first form the small side had 22 episodes a node, at 60,000 operations a second. With the present one it had four, at 30,000, where `381dfe34` had 37. No run differs in that rule alone.

## Wrong guesses

- That keeping writes near their owners would do. Probes, alarms and writes that leave their homes still took all the time. And in a flood holders still spread, perhaps by false silences, or by a finding of calm from just before it. That was not traced.
- That those ninety nodes sent writes beyond the stand-ins, as the real ones did. Our first story asserted that none strayed, and passed without the rule too. There the rule only halves the episodes of the first seconds, from 79 to 36, which the story now counts. That the real holders lay beyond is inferred from their number.
- That one slow machine would show the collapse in the simulator. With 150 nodes, `storm slow-machine` raised the packets to only 1.4 times, since simulated nodes share no processor and a state costs them no more than any other event.
- That "most members in reach are calm" was enough to go further. On the small side of a cut they are calm at first, while every write is late because it waits for silence. Nodes there had 22 episodes each. So that side now keeps to the stand-ins for 6 s.

## What it costs

- A saturated node is slow to find a peer silent, and its repair is slow too. Both resume once it has time to spare. After a heal on machines that stayed saturated, 226,000 hints took 90 s to fall to a sixth, and reads asked holders all that time.
- If most members of a large cluster are slow, a write whose owners and stand-ins are all among them waits for those, although some other nodes may be prompt. So the bound of 2 s does not hold there. The same goes for the small side of a cut: with both stand-ins' syncs taking 2.5 s, a simulated write took 5.2 s, where it had taken 2.5. [Outposts](outposts.md) have since restored the bound.
- A hot cart through all nodes still stalled 600 of them, until [relays](relays.md).
- Time that a hypervisor takes counts as time to spare.
