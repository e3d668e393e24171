---
topic: Wrong answers
summary: "a node in doubt now asks every member, and seats only those that answer."
---

# A large cluster's panel could take a small side for the large one, and the reverse

*2027-01-10. Status: fixed.*

Black-box testing of clusters of over 21 members found both.

## How it showed

- With 22 of 45 nodes cut off, and two owners replaced on the other side, 5 of 20 members showed a cleared mug in a strict read.
- With a data center and one machine down, 1 of the 25 nodes that were left refused every strict read for the whole outage. Its `/health/reads` passed.

## Cause

The panel was a fixed sample of seven members of each data center. Eleven seats on a node's side were a majority, whatever the other members did.

## Fix

A node *counts heads* if its panel has lost the majority, or if three of its last eight random pings were missed and two absent members are news. It pings every member once. The seats then go to members that have answered, and weigh only the share that has.
A read that the panel cannot back waits for a count that is due. `/health/reads` fails while most of the panel is down.

## Options

- **Ping all members while in doubt.** Exact at every moment, but an outage is one long doubt. It would take 530 pings a second from each of 400 nodes.
- **Refill dead seats as they are found.** A node on any small side would soon have a full panel, and know of too few absent members to doubt it. So a seat is refilled only on the word of a count.
- **Believe the `unreachable` lists in pongs.** A node checks only about three such names a second, and takes nobody's word for them.

## Cost, and what is left

A count is one ping to each member, at 100 a second, or 500 while reads wait. The next is at least 10 ms for each member later. A data center that is silent as a whole is not asked, so a plain outage starts none. Nor does a node that is losing many frames.
A first form also started none under strain, and black-box testing of flapping links brought both bugs back: 6 of 16 members read stale. A strained node's pings are too few to bring the news. So it counts whenever a read is in doubt, with eight times the rest, and the read waits.
In a cut's first few seconds a node still goes by its sample. A stale read then needs two owners to be replaced and caught up within that time.

## Tests

`no_member_of_a_side_of_just_under_half_gives_a_stale_strict_read`, `no_strained_member_of_a_small_side_gives_a_stale_strict_read` and `every_member_of_a_side_of_just_over_half_reads_strictly_and_writes_in_full`.
