---
topic: Saved data is lost, or a node is stuck
summary: "clocks and notes count by machine."
---

# One machine's wrong clock expired carts

*2027-01-05. Status: fixed.*

## How it showed

- A machine ran two nodes, and its clock was an hour out. Carts with half an hour to live were gone when read through it, and so were sessions that were written through it.
- A new node with a slow clock confirmed sessions before it had heard from its seeds. They were gone within seconds.
- With a data center down and one clock a year fast, sessions of 3 s were given a year, and kept it when the clock was put right.

## Cause

Witnesses were counted by node. The number that was needed came from the key's owners, of which a node that has not joined knows one. And of two clocks that differed, the later was used.

## Fix

Clocks and notes count once for each machine. Two are needed unless N is 1, or the founded cluster has one machine. If the owners' clocks differ, the read asks the nearest member on a third machine.
If there is none, the lifetime is stored without a time, and a later sweep starts to count it.

Pongs carry their sender's clock, so a node whose own is slow soon knows that a deadline has passed. It used to rely on the sweep for that, which now [may have to wait](renewals-were-lost.md).

## Tests

`two_nodes_on_one_machine_are_one_clock`, `a_node_that_has_yet_to_join_does_not_believe_its_own_clock`, `a_fast_clock_sets_no_late_deadline_while_the_third_owner_is_down`,
`a_node_with_a_slow_clock_hides_a_cart_that_cannot_be_destroyed` and `a_disk_that_moves_to_another_machine_is_no_second_clock`. In the simulator a wrong clock is now wrong for every node of its machine.

## Cost

Where only two machines are in reach and their clocks differ by over a second, new lifetimes do not start to run. Nodes that share a clock must name the same `--machine`, as they do by default if they share an IP address.

## Attempts that failed

Counting by machine was not enough. In seed 3000000000165 two owners on the slow machine noted a late line, and one then moved to another machine with its disk. A disk that has moved now vouches for nothing that had fallen due.

## Independent attack

The reproductions on real processes pass, and so did three fresh runs of mixed faults with one wrong clock. Nothing new was found.
