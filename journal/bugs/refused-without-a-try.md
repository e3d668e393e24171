---
topic: Hangs, crashes and refusals
---

# A write was refused without a try of a member that was back

*2027-01-05. Status: fixed.*

## How it showed

In the simulator, one of 120 nodes was cut off and refused writes. Then its link to one other member came back. The next write was refused, although those two were W.

## Cause

A write that lacks W nodes searches the cluster. But a node repeats that search only after 20 ms for each member, which is 12 s at 600 nodes, and a write is refused after 1.8 s.
So most writes never tried most members. A search also begins only when the write is 1.1 s old, which left 0.7 s for an answer.

## Fix

While a write will be refused unless a member that was given up on is back, its node probes all of those, at once and then twice a second (`coordinator/write/search.rs`).
So every member has at least 1.3 s to answer before any refusal.

## Tests

`a_write_is_not_refused_without_a_try_of_every_member`, with a planted bug.

## Cost

A node that has given up on nearly all of 600 members, and is being sent writes, sends 1,200 small packets a second. It sends none of them once W nodes may yet answer.

## Independent attack

In the simulator, with 600 nodes and 20 writes a second, a lone node sent at most 1,198 probes in a second, and none after the heal. A data center that was cut off sent none.
