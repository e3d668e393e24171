---
topic: Saved data is lost, or a node is stuck
summary: "the sweep waits for disks that go together."
---

# Two empty volumes had a renewed cart destroyed

*2027-01-09. Status: fixed. [A stored list of absences](../absent-volumes.md) has replaced the hour's wait. Found by a model, in independent testing of the core. Release 0.2.0 has it too.*

## How it showed

Carts were renewed in a data center that was cut off. Its two nodes came back without their volumes, and 20 s later with them. All 20 carts were gone. If the nodes stayed down for those 20 s, none was.

## Cause

A member on an empty disk says that it holds nothing for others. The horizon took its old disk for lost, so the sweep destroyed the carts by their old deadline. For fewer than W disks that is safe, since another has each renewal.

## Fix

A member's record names its disk. A node that sees W members change disks, with no handover known between, destroys nothing until the old disks are back or an hour has passed (`expiry/volumes.rs`).
Its pongs meanwhile say that it has handed nothing over. So the nodes that missed the change wait too, and those on the empty disks. What a member said on one disk no longer counts once it is listed on another. Rows and messages keep their forms.

On real processes, 0 of 20 carts are now lost.

## What was rejected

These were reasoned, and not built.

- **Wait after every new disk.** With 600 nodes, routine replacements could stop the sweep for good.
- **Wait without end.** A lost disk looks like an unmounted one, so expired carts would never be erased. It needs an operator's order that gives the disks up.

## What remained

The cart was still destroyed if the volumes stayed away for over an hour, or if every node that saw them go restarted first.

## Cost

After W disks are truly replaced together, the sweep stands still for an hour, as it does while W members are down. Carts are hidden on time. "Together" is within one round of pings, which takes minutes with 600 nodes, or while some node is away and learns of both at once. With W=1 it is every new disk.

At first the wait also held up `datacenter add`, which read the same word on handing over. Independent testing found that, and now only pongs carry it.

## Tests

`a_new_data_center_does_not_wait_for_volumes` shows that regression.
`a_renewal_holds_although_both_its_nodes_start_on_empty_volumes_for_a_while` and `owners_that_restart_wait_for_the_volumes_that_others_saw_go` fail without the fix. `empty_volumes.rs` also bounds the cost.
