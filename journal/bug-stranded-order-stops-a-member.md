# An order that only a replaced process has can stop the member that it names

*2027-01-05. Status: open.*

## How it showed

In the first run of [an order that was given to a replaced process](bug-order-to-a-replaced-process.md) on real processes, west-1 exited and said that it had been removed. No member had taken the order, and all went on listing it.

## Cause

The replaced process refuses the credential that it takes to be revoked. A node that is informed believes one refusal from any peer that is not revoked itself (`runtime/src/revocation.rs`).
A replacement revokes nothing, and a refusal shows only a credential's name, which the successor shares.

## Fix

None has been tried. The node would have to hear other peers before it believed a refusal, and would then serve old copies for longer after a real removal.

The member's data is untouched, and it is one that an operator meant to remove. Give the order again, to a member. Or start the node again, once the process has forgotten the order or has been stopped.

## Tests

`a_member_does_not_stop_on_an_order_that_only_a_replaced_process_has` is expected to fail.

## Cost

None yet.
