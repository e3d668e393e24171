---
topic: Hangs, crashes and refusals
summary: "the node catches up, for which a starved one has no time."
---

# A write can be late after its coordinator's clock has jumped

*2027-01-05. Status: not fixed. It takes a node that is starved of processor time, of which 2 s are not promised.*

## How it showed

In `crashes` with seed 340111, three clocks jumped 45 days, and one write through each of those nodes, begun 1.8 to 1.9 s later, took 2.3 to 2.4 s.
In `disks` with seed 340104, a clock that was a day behind was put right, and a write through that node 2.2 s later took 2.5 s. The machine's load average was about 100.
The records show that most requests through those nodes were slow for two or three seconds, and that the nodes logged further pauses meanwhile.

## Cause

A jump of the wall clock counts as a pause. If a peer has restarted within what seems to be that pause, it cannot vouch for it, so the node catches up as after a restart. For about 2.5 s that takes three times its usual processor time.
A node that has only just enough then falls behind with everything.

Nine real nodes of a development build were restarted once, and given adds from six clients. Three clocks were then put on by 45 days. One of those nodes shared a core with busy loops:

| Busy loops | Its processor time in each 0.5 s, before and after | Slowest add before | Slowest add after |
|--:|---|--:|--:|
| None | 25 ms, then 50 to 130 | 0.05 s | 0.16 s |
| 12 | 18 ms, then 30 to 45 | 0.05 s | 0.47 s |
| 32 | 14 ms, and it can get no more | 0.06 s | **5.1 s** |

Without the restart no node catches up, and the processor time does not rise. So the writes were late because the machine was overloaded, which the recorder cannot see. Two seconds are promised only for healthy nodes.

## Fix

None. The node cannot tell such a jump from a revert, so it must catch up. Give each node a core.

## Tests

`writes_are_saved_in_time_while_their_coordinators_catch_up_after_a_jump_of_the_clock` passes.
`a_starved_node_saves_writes_in_time_after_a_jump_of_its_clock` is expected to fail. At 10 ms an event its slowest write takes 1.0 s, and 2.7 s after a jump.
The simulator charges for events and bytes, and not for the work on each partition, so that is only part of the real cost.

## Cost

None.
