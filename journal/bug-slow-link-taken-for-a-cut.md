# A link that has just become slow is taken for a cut

*2027-01-05. Status: fixed, from when anything has crossed the link. The rest cannot be.*

## How it showed

The recorder's `slow` (seed 9103) had 92 avoidable findings. All that we looked at but one fell in the six seconds in which the links carried 0.1 Mbit/s. The other came with a delay of 1.5 s and 30% loss.
Most were degraded reads, many of them answered within 20 ms. Three were strict reads, and one `DEL` left five lines. Seed 320107 had 631, all while the links were that narrow.

## Cause

A peer is down after 40 to 350 ms of silence, and a read that was not strict waited for no replica that was down. After 2.5 s it is unreachable, and every read passed over it as a holder.
A degraded write waits for its mark only as long as its 2 s allow.

## Fix

A link that is full goes on delivering something, and a cut one does not. So a read asks, and waits for, an owner or a holder that is down, if its last reply had been in a queue, or if anything has come from its
data center since it fell silent (`Peer::may_be_queued`). That ends when it is given up on.

## What cannot be fixed

**A link whose delay has just grown by a second delivers nothing for that second**, which is just what a cut does. A read that begins then must wait in both cases or in neither. Reads are promised
within 50 ms through a data center's outage, so it answers, and says `degraded`.

**A write behind a link that takes 2 s** has W healthy nodes beside it, so it must be answered within 2 s, or a stock Redis client sends its add again. Nothing about it has reached the far side by then. A read
there is in the same state whether or not the write was made. To be right, it would have to wait for every slow or silent node that could be a holder, and so for every outage.

## Tests

`a_read_waits_for_owners_behind_a_link_that_is_narrow_and_full` fails without the fix. These are expected to fail:

- `a_read_waits_for_owners_whose_links_have_just_become_slow`
- `a_strict_read_finds_a_degraded_write_from_behind_a_link_that_has_just_become_very_slow`

## Cost

When a key has no quorum because owners have died in data centers that are otherwise up, a node's reads of it wait about 5 s before the first degraded answer. Behind a cut that goes one way they wait up to 8.8 s.
A clean cut between data centers costs nothing.

## Attempts that failed

Waiting for every owner until it was given up on, or its data center was found to be cut off, passed the first of the two tests above. But read p99 was 2,458 ms as the simulated outage of 210 nodes began,
and `a_data_centers_rejoin_starts_no_storm` allows 100.
