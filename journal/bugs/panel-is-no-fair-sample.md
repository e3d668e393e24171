---
topic: Wrong answers
summary: "a node in doubt now asks every member, and seats only those that answer."
---

# A large cluster's panel could take a small side for the large one, and the reverse

*2027-01-10. Status: fixed, except under strain.*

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

A count is one ping to each member, at 100 a second, or 500 while reads wait. The next is at least 10 ms for each member later. A data center that is silent as a whole is not asked, so a plain outage starts none. Nor does a node whose link is full, or within 4 s and that rest of a data center's return. Without the last rule, the 600 simulated nodes counted at a heal, and their packets reached 2.02 times the steady rate.
**A strained node does not count, so both bugs remain for a minute after links have flapped.** Black-box testing showed 6 of 16 members reading stale then. Commit `30e658ab` has a cure that passes the story: such a node counts whenever a read is in doubt. It adds pings on links that may be full, and was taken out until the storms have judged it.
In a cut's first few seconds a node still goes by its sample. A stale read then needs two owners to be replaced and caught up within that time.

## Tests

`no_member_of_a_side_of_just_under_half_gives_a_stale_strict_read` and `every_member_of_a_side_of_just_over_half_reads_strictly_and_writes_in_full`. `no_strained_member_of_a_small_side_gives_a_stale_strict_read` is expected to fail.
