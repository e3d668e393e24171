---
topic: Wrong answers
---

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
data center since it fell silent (`Peer::may_be_queued`). That ends when it is given up on, or in the second case when a neighbour of its has replied promptly.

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

Behind a cut that goes one way, a node's reads wait up to 8.8 s before the first degraded answer. So do the Redis writes that need such a read, as `DEL` and `HDEL` do.
They wait about 5 s for an owner that was lagging when it died.
A clean cut between data centers costs nothing.

## Attempts that failed

Waiting for every owner until it was given up on, or its data center was found to be cut off, passed the first of the two tests above. But read p99 was 2,458 ms as the simulated outage of 210 nodes began,
and `a_data_centers_rejoin_starts_no_storm` allows 100.

## Independent attack

With two of a key's owners killed and all else healthy, `HDEL` took 4.8 s on real nodes. A stock client gives up after 2 s, and sends its pipeline again with any adds in it.
The dead owners' neighbours were heard from, and that was taken for a full link. A prompt reply from one of them now shows that it is not. `a_read_does_not_wait_for_dead_owners_whose_neighbours_are_prompt` tests that.

Counting only late replies as a sign would have spared a one-way cut too, but it failed `a_read_waits_for_owners_behind_a_link_that_is_narrow_and_full`. There only requests get through at first.

The two arguments above hold. The first rests on the promise of 50 ms, and a strict read, which has no such promise, does wait.
