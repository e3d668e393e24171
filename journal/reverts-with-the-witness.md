---
topic: Carts and causality
---

# A revert is told by the hypervisor, where it can be

*2027-01-08. Status: current.*

**Decision.** A node reads VMClock's generation counter before every event and before it sends, and takes a change for a revert. Where there is no counter, replicas compare the values of puts that have
lost their hashes, and a node that wakes waits for more of the peers that may know better.

## The problem

A node that is [reverted together with its witness](bugs/revert-loses-a-write.md) issues dots again, and two equal adds then count as one. No bounded row can tell them apart, so the sign must come from outside.
Two puts with one dot could also stay on different replicas for good, and a reverted owner answered strict reads while [a slow witness](bugs/ousted-owners-read-stale.md) knew better.

## The counter

| Option | Outcome |
|---|---|
| The kernel's event for a new `vmgenid` | Not built. The node runs before the event comes, and may issue a dot meanwhile |
| Read the counter only when a witness confirms a step | Not built. It guards dots, and leaves reads and leases stale |
| Map the page, and read it wherever fresh entropy is stirred in | Chosen. It is one read of memory |

A machine that is saved and resumed once, with nothing lost, gets a new generation too, and pays with a round of catching up. The witnesses stay, since many machines have no such device.
The tests use a file in the device's place. No real hypervisor has been tried.

## Puts with one dot

Repair sends an object's values with its row. A replica now compares each with its own, if either side has no hash of it. Where they differ it gives both their hashes back, and the usual rule moves them.
A version that must move is hashed first too. Otherwise two values with no hash would move to one new dot, and collide again. The receiver of a pile so reads as many values as its sender.

Each lane also keeps at least one hash, which [was measured](bugs/pile-of-many-lanes-loses-a-put.md#the-attempt-that-failed) at 14 bytes for 66 lanes. Alone that cured little. Now it makes the rows differ, which is all that repair needs.

One case is left. A replica misses the second put, and takes enough later ones of that lane to drop the hash before any repair. The rows are then equal, and nothing sends the values.
Digests that covered values would end it, but every delete would have to read the values that it ends, and old disks would need a pass over them all. That was not built. From level 13, [each lane keeps the sum of the hashes that it drops](reverts-that-can-be-mended.md#a-put-in-a-pile).

## Slow witnesses

After a short pause, reads now wait up to 2.5 s for all the peers that were asked, which are its fellow owners and the six others last heard. While the owners counted among the six, the story of nine nodes read stale under 4 of 11 seeds. To ask every member would cost 600 messages at each hiccup of a busy machine, so a witness beyond those six is still missed.
On nine processes with 700 ms of delay at one that shares no partition, the first read after a pause of 0.6 s took 186 ms (175–197), against 37 (33–51) before, in eight pauses each. With no slow node it took 35 and 34.

After a long pause, reads wait up to 8.8 s for another owner that was unreachable before it, if somebody has heard that very owner since this node last ran. Three wider rules came first, and each made a pause cost 8.8 s while an owner was dead:

| Wait for the owner if | What it cost |
|---|---|
| The unreachable members and this node are half of the cluster | Every long pause or step of the clock, with one node of three down. `a_long_pause_costs_no_vote_while_another_owner_is_down` was loosened to 9 s for it, and has its 60 ms again |
| Any absentee has been heard | A pause in which some other member came back. Answers now name the absentees |
| It has been heard during the pause, by the sleeper's clock | A step by more than the owner had been dead. Answers now say when the echoed message came, which shows how long the sleeper was really silent |

So one case is a limit: the witness was down at the snapshot, and nobody in reach has heard it since. Until its answer comes, the node has the same memory and the same messages as after a pause with that owner dead.
It must wait in both or in neither, and pauses beside a dead node are by far the commoner. `a_reverted_node_waits_for_a_slow_witness_that_was_unreachable_at_the_snapshot` is expected to fail.
