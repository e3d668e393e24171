---
topic: Bounds
---

# Requests and hints outlasted an overload

*2027-01-05. Status: fixed.*

## How it showed

After [an overload of 600 nodes](../results/fleet.md#overload-with-admission), 105,000 requests were still in flight 40 s after their clients had gone. 2.4 million hints were delivered at 2,500 a second.

## Cause

A node dropped the requests of clients that had gone only while it was full, and never a write that still waited for its dots.

A cluster began 1,640 handoffs a second at most. That suits an outage, whose hints are in few partitions. An overload leaves each node a hint or two in each of thousands.

## Fix

A request that has waited 2 s is dropped if its clients have gone, at whatever stage. Unless the node is full, it keeps its own requests, and a hot key's writes that have dots, which would leave gaps.

A node begins handoffs fast enough to go round its partitions of hints in two minutes. The pacer still slows it when clients wait.

## Tests

`so_are_writes_that_still_wait_for_their_dots` and `hints_in_nearly_every_partition_are_handed_off_within_three_minutes`. The run with 600 real nodes has not been repeated.

## Cost

A node with requests under way looks through them ten times a second. One with hints in 4,000 partitions sends some 650 messages a second for them, where it sent 55.

## Independent attack

`stalled_writes_are_dropped_once_their_clients_have_gone_and_no_others_are` now shows the dropping on real nodes. A write that is dropped while its dots wait for a witness does not give them back, so a revert cannot make two writes share them.
