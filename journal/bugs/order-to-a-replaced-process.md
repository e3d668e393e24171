---
topic: Hangs, crashes and refusals
summary: "it now forgets an order that the members will not take."
---

# A replaced process that was given an order never stops

*2027-01-05. Status: fixed. A [signed order](../signed-orders.md) is now passed on, and only an unsigned one is forgotten.*

## How it showed

At `602b82f`, seeds 7313839 and 7319964 never settled. In each, one process kept a member list of its own, and compared it with the others three times a second for good.

## Cause

An operator's removal of a third member was given to a process that then lost its name, or that had been removed itself. The members [take no dismissal from such a process](last-word-of-a-removed-machine.md), since it may be a thief's.
But the process could not take the order back, because a member list only ever merged. It exits only when a member holds the same list, so it never did. If the order changed the ring, owners also turned down its handoffs
in the partitions that moved. The rows stayed on its disk, and reads missed any write that only it had.

## Fix

Such a process now gives way (`protocol/src/gossip/outvoted.rs`). Once more than half of the active members have shown it one list, and its own differs from that only by dismissals of others, it takes theirs, on disk too.
Its transport admits those members again. It is then like a process that never heard of the order, and releases a row only when all of its real owners have it.

No member believes anything that it did not believe before. Nor can a thief have the process forget a removal that most members knew of when it last pinged them.

## Tests

- `a_replaced_process_hands_over_and_stops_although_it_was_given_an_order`, with the planted bug `an-ousted-process-keeps-its-own-orders`
- `a_replaced_process_forgets_no_removal_on_the_word_of_half_of_the_members`, with `an-ousted-process-gives-way-to-a-minority`
- `a_removed_process_stops_although_it_was_given_an_order`
- `a_link_is_made_again_once_the_revocation_is_forgotten`, for the transport
- `a_replaced_node_that_was_given_an_order_hands_over_to_the_member_that_it_had_removed`, on real processes

The first was expected to fail in another form, in which the process had to exit while the owner that it had removed stayed dead. That owner is still a member, so the process must keep its rows for it.
The story now asks that the other owners get the write meanwhile, and that the process exits once the dead one is back or has really been removed.

## Cost

The order still removes nobody, and must be given again, to a member. The process learns the members' lists from its ordinary pings, and starts again whenever its own changes. Among 600 nodes that should take about two minutes.
It waits for as long as it reaches only half of the members that it lists. No format or message has changed.

## Independent attack

- **One thief could be a majority**, by [joining under made-up names](thief-joins-under-made-up-names.md). That is fixed.
- **On real processes, [the member that the order names stops](stranded-order-stops-a-member.md)** if it meets the process first. The simulator has no credentials, and so could not show that. It is open.
- **No member gives way**, nor a node that is leaving or has left (`only_a_process_that_has_been_removed_is_outvoted`). The majority's list must itself say that the process is removed.
  Nothing else lowers a revocation in a list, so no member's transport forgets one.
- **A vote does not age.** If the members hear of a removal just after they have voted, the process may still forget it. It is then like any node that has yet to hear, until its next ping.
- **The story that replaced the expected-to-fail one** is as strict. The old one needed the process to drop rows that a listed owner lacked. The new one checks that it keeps them, and allows 120 s in all, as the old one did.
