# A replaced process that was given an order never stops

*2027-01-05. Status: open.*

## How it showed

At `602b82f`, seeds 7313839 and 7319964 never settled. In each, one process kept a member list of its own, and compared it with the others three times a second for good.

## Cause

An operator's removal of a third member was given to a process that then lost its name, or that had been removed itself. The members [take no dismissal from such a process](bug-last-word-of-a-removed-machine.md), since it may be a thief's.
But the process cannot take the order back, because a member list only ever merges. It exits only when a member holds the same list, so it never does. If the order changed the ring, owners also turn down its handoffs
in the partitions that moved. The rows stay on its disk, and reads miss any write that only it has. The order was answered as accepted, and has no effect.

## Fix

None. The process would have to forget a revocation on its peers' word, or the members would have to take a thief's, and either needs more care than a hang is worth. To let it exit without an agreed list would not bring its rows over.

Give the same order to a member. The lists then agree, and the process hands over and exits.

## Tests

`a_replaced_process_hands_over_and_stops_although_it_was_given_an_order` is expected to fail. Its control repeats the order.

## Cost

None yet.
