---
topic: Hangs, crashes and refusals
---

# A starved node refused a write on word of a disk that was in its backlog

*2027-01-10. Status: fixed.*

## How it showed

Random search found it, in seed 500000000073. A write with `w=6` was refused with all six nodes in reach. Its entry was starved of CPU, and another node's disk had failed and opened again a second before the write.

## Cause

An entry trusts word that a peer has no disk once that peer has answered a packet sent after the write began. But an acknowledgement by stream overtakes datagrams, and states come in order behind those.
The entry had answers that were under a second old, and states that were up to fourteen.

## Fix

A peer's answer that comes after one to a packet sent over 0.4 s later is a *straggler*. If one from before the write comes during it, word of that peer's disk counts as old for 3.1 s, and for as long as its round trips are long, up to 30 s. No message is added.

The first try had only the 3.1 s. The write was then refused six seconds later: stragglers had stopped, since their packets were dropped or too old to time, and the states were still behind.

## Tests

The seed, in which the write is now saved after 28 s. No story covers it.

## Cost

A write that does lack disks can be refused up to 30 s later, on a node with such a backlog. This is evidence of a backlog, and no proof that a state is fresh. That would take a question and its answer, in order.
