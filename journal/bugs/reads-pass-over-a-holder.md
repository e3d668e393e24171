---
topic: Wrong answers
summary: "both are deleted."
---

# Two shortcuts let a read pass over a holder in reach

*2027-01-09. Status: fixed.*

The first was found by independent testing by a model, of the core. The second was found by a model's review of the code.

## How it showed

Of 30 nodes, two held a degraded write. One came back on an older disk, and the other answered 50 ms later than its neighbours. The first strict read of that partition missed the write through 12 of 18 nodes.

## Cause

A first read went on without the last of those that it had called, since a write lies on two of them. But one that has lost its copy answers truthfully that it holds nothing.

And a read that was under way at a heal ignored a holder that it then heard of, to save a round trip.

## Fix

Both shortcuts are deleted. A read waits for each node that it has called until that is silent, and heeds every holder that it hears of.

## Cost

With over 25 members, a node's first read of a partition waits up to 1.7 s if an owner or stand-in is dead and the node has yet to notice. It pays that once for each dead node.
A read at a heal may take one more round trip.

In the storm of a machine's power cut, read p99 is now 673 ms in the first five seconds, against a limit of 100. That limit is an expected failure, `reads_keep_their_p99_through_a_machines_power_cut`.
`a_machines_power_cut_starts_no_storm` keeps every other limit, and allows that p99 2 s. Passing over only a node that is late would bring the stale read back.

`a_first_read_does_not_wait_for_one_dead_node` demanded the shortcut. It is now `only_a_first_read_waits_for_a_dead_node_to_fall_silent`, which gives the first read 2 s and the second the old 150 ms.

A write to one node is still told to everybody. Only a reader of 0.2.0 needs that, so no story catches its planted bug any more.
Nor does one catch `only-followers-hear-of-a-write-on-an-unusual-node`. Three were tried, with the write out of reach on every stand-in, and passed without the rule. Probably the holder's state reaches the reader with its probes.

## Tests

`a_first_read_waits_for_a_holder_whose_partner_has_lost_its_disk` and `a_read_that_is_under_way_at_a_heal_heeds_a_holder_that_it_hears_of`, each with a planted bug.
