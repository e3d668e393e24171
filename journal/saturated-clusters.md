# A saturated node of a large cluster slows its clock, and lateness keeps a write near its owners

*2027-01-10. Status: current. It amends [the slow clock](overloads-that-end.md).*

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

ABLATIONS

## Wrong guesses

- That keeping writes near their owners would do. It bounds the holders, but probes, alarms and writes that leave their homes still took all the time.
- That one slow machine would show the collapse in the simulator. With 150 nodes, `storm slow-machine` raised the packets to only 1.4 times, since simulated nodes share no processor and a state costs them no more than any other event.
- That "most members in reach are calm" was enough to go further. On the small side of a cut they are calm at first, while every write is late because it waits for silence. Nodes there had 22 episodes each. So that side now keeps to the stand-ins for 6 s.

## What it costs

- A saturated node is slow to find a peer silent, and its repair is slow too. Both resume as soon as it waits for anything.
- If most members of a large cluster are slow, a write whose owners and stand-ins are all among them waits for those, although some other nodes may be prompt. So the bound of 2 s does not hold there.
- Time that a hypervisor takes counts as time to spare.
