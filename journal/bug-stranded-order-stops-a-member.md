# An order that only a replaced process had stopped the member that it named

*2027-01-05. Status: fixed.*

## How it showed

In the first run of [an order that was given to a replaced process](bug-order-to-a-replaced-process.md) on real processes, west-1 exited and said that it had been removed. No member had taken the order, and all went on listing it.

## Cause

The replaced process refuses the credential that it takes to be revoked. A node that is informed believed one refusal from any peer that is not revoked itself (`runtime/src/revocation.rs`).
A replacement revokes nothing, and a refusal shows only a credential's name, which the successor shares.

## Fix

The member list already keeps the address of a process that was replaced, so that members can call on it. A node now drops a refusal that comes under that name from that address, unless the name is listed there again.
The members take no order from such a process, and now no refusal either. It is dropped, and not merely passed over, so that it cannot come to count if the name moves back.

To wait for other peers before believing any refusal would have worked too, but every node that really is removed would then serve old copies for longer.

## Tests

`a_member_does_not_stop_on_an_order_that_only_a_replaced_process_has`, on real processes, fails without the fix. While it was expected to fail, it only waited for west-1 to exit, which now would take the whole of its patience.
So it waits until west-1 has been refused, and then asks that it takes a write, and is handed the original's.

## Cost

A node that really is removed, and reaches nobody but a replaced process, runs on as if it were cut off, until a member calls on it. A member logs each refusal by such a process, and not only the first.

A node still believes a process that it does not know to be replaced: one whose successor it has yet to hear of, or whose disk was copied or moved to another address.
