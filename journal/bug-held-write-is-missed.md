# Reads can miss a write that a node held while it took its name

*2027-01-05. Status: open.*

## How it showed

In the recorder's `undead` with seed 340101, at `6f02adf`, the new east-2 answered several held writes at once, 3.7 s after it started. Two of them, `16.83` on `h2561-0` and `11.101` on `h2562-3`,
were then missed by 34 reads on its own side that were not degraded, some through that very node. A `DEL` 7.5 s after the answer left the first for good. Neither write was lost.

## Cause

Not fully traced. The log shows that the node had heard of no other member until it had its name, then of the other new node, and of the rest 0.1 to 0.2 s later.
The likely cause is that it starts the held writes at once, with that short member list. The two new nodes then store them, and the marks do not reach the real owners.
In the simulator the reads missed only when the new nodes were kept from hearing the others at that moment. Three seconds later, each cart that is missed is on the two new nodes alone,
and has one owner that is cut off. The other carts have reached their owners by then.

## Fix

None has been tried.

## Tests

`reads_find_the_writes_that_a_node_held_while_it_took_its_name` is expected to fail.

## Cost

None yet.
