---
topic: Hangs, crashes and refusals
summary: "the order is now signed, and passed on. An earlier fix let a removed node go on serving, and was undone."
---

# An order that only a replaced process has can stop the member that it names

*2027-01-05. Status: fixed since, by [signed orders](../signed-orders.md).*

## How it showed

In the first run of [an order that was given to a replaced process](order-to-a-replaced-process.md) on real processes, west-1 exited and said that it had been removed. No member had taken the order, and all went on listing it.

## Cause

The replaced process refuses the credential that it takes to be revoked. A node that is informed believes one refusal from any peer that is not revoked itself (`runtime/src/revocation.rs`).
A replacement revokes nothing, and a refusal shows only a credential's name, which the successor shares.

## Fix

None stands: [one was undone](#a-fix-that-was-undone). The node would have to hear other peers before it believed a refusal, and would then serve old copies for longer after a real removal.

The member's data is untouched, and it is one that an operator meant to remove. Give the order again, to a member. Or start the node again, once the process has forgotten the order or has been stopped.

## Tests

`a_member_does_not_stop_on_an_order_that_only_a_replaced_process_has` is expected to fail.

## Cost

None yet.

## A fix that was undone

**The attempt.** The member list keeps the address of a process that was replaced, so that members can call on it. A node dropped any refusal that came under that name from that address, unless its list had the name there again.
West-1 then outlived the refusal in the story above, took a write, and was handed the original's.

**What it broke.** A separate check had east-1 replaced at a new address, and west-1 cut off and removed. The new east-1 was then restarted at the old address, and the cut healed with central-1 down.
A removed node gets no gossip, so west-1 never learned that the name had moved back, and it dropped the refusals of a real member. In four runs of four it was still running 60 s after the heal, having logged 12 to 78 of them.
It showed a cleared item, as `degraded`, and confirmed adds with `w=1`. Without the fix it exited with code 3, after 6.4 s in one run and 15 s in another.

**What it missed.** The same check still had a stranded order stop a member:

- if that member had been cut off too, and had not heard of the replacement. It stopped in four runs of four if it met the original first, and in two of eight if everything healed at once.
- if the name had been replaced four times, in three runs of three. The fix looked at the last three processes of a name (`REPLACED_TOLD`), and held with three replacements. No other limit was tried, since none would help with the rest.

**Why it was undone.** The old bug stops a member that an operator meant to remove, with its data untouched. The new one let a removed node go on serving and confirming writes, which is worse.
A node's own list cannot say whose refusal to believe, since it goes stale just when the node has been removed or cut off.
