---
topic: Saved data is lost, or a node is stuck
summary: "an absence stays open until its renewals have been copied again."
---

# Two empty volumes in turn had a renewed cart destroyed

*2027-01-10. Status: fixed. Found by a model, in black-box testing of the operator's tools.*

## How it showed

One owner was catching up. The other two started on empty volumes by mistake, 5 s apart, and after the old deadline on their real ones. 26 of 40 renewed carts were gone, and no disk had been awaited.

## Cause

An [absence](../absent-volumes.md) closed once the other members had handed over what they held for others. An owner hands nothing over, so it said yes at once, although it now had the only copy. When its own disk went, that was a lone absence too.
The same held if the first node was a fallback, or was removed.

## Fix

From level 14, while any absence is open, a pong also says whether its sender is catching up, and whether it holds short writes.

- A holder's word does not count, since an owner may be the only one with a degraded renewal.
- An absence closes only once its member has caught up on its new disk. For a removed member, that goes for each node that says it is catching up.
- That word does not count while W − 1 fellow owners are being refilled for other absences, since it may have caught up from them.

An absence that waits only for its refill is not counted toward the W that stop the sweep. Without that, any two of 600 nodes whose refills overlapped would have needed the operator's order.

A member that is back on its first disk closed the absences of its later disks too, though those may have renewals. If no other member is absent, they now close by the same rule as any. Beside another absence they are still written off, or every mended mistake would need the order.

## What was rejected

- **Only the member closes its absence**, which needs no new message. A removed member cannot.
- **A node that is catching up says that it has handed nothing over.** That also stops the horizon, and so every sweep, for each refill.

## Cost

Two owners of one partition that are truly replaced while the first is still being refilled now need `volumes give-up`. Until `upgrade finish`, absences close as in 0.4.0.

## Tests

`a_renewal_holds_although_its_owners_go_in_turn_while_the_third_lags`, `a_renewal_holds_although_its_owner_goes_back_to_the_disk_that_it_had_replaced` and `a_degraded_renewal_holds_although_its_fallback_goes_and_then_its_owner`, each with a planted bug. `refills_that_overlap_need_no_order_if_they_share_no_partition` bounds the cost.
