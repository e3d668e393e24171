---
topic: Wrong answers
summary: "its replicas relay the mark, and it waits for that."
---

# A degraded write was answered before its mark had arrived

*2027-01-05. Status: fixed.*

## How it showed

In the recorder's `leases` (seed 320110), five reads that were not degraded missed a saved write. One was `strict`. Random pairs of nodes had been cut off from each other for over 3 s.
In the four whose histories name the write, it was degraded, its coordinator could not reach the owners that were read, and the read began about 0.1 s after its answer.

In `links` (seed 320109), a node that had been cut off from all others saved a write as the cut healed. A quorum read 4 ms later missed it.

## Cause

`Marking::advance` waited only for nodes in the coordinator's reach. The others heard of the mark from an owner that had confirmed it or from the holders, and nobody waited for that.
A read that came first had its quorum among owners that knew nothing, although a fallback in its reach had the write.

## Fix

While too few owners know of the write, its coordinator asks each node that has stored it to **relay** the mark to the owners that are down for the coordinator. A relay says at once which of them are down
for it too, and passes back the others' confirmations. It keeps nothing. The write waits for those for up to 150 ms. A relay whose link takes longer is [another matter](slow-link-taken-for-a-cut.md).

That moved a heal in another test by a fraction of a second, and showed a second cause. An owner that had been unreachable stayed so until it *replied*, which could take over a second, though its marks had come
long before. A read now also waits for a node that has been heard from since it fell silent.

## Tests

- `a_strict_read_finds_a_degraded_write_from_an_owner_that_is_cut_off_from_the_other_owners`
- `a_strict_read_at_once_finds_a_degraded_write_whose_coordinator_reaches_no_owner`
- `an_owner_that_is_heard_from_again_is_in_reach_before_it_has_replied`

## Cost

There are two new messages between nodes. On the small side of a cut each write sends one to each of its other replicas, within the data center, and gets one back. That is a tenth of the steady packets in the
simulated outage of 210 nodes. In a partial cut, a degraded write takes a round trip more.

## Attempts that failed

Waiting for relays made a Redis `SET` take over 2 s when all its owners had just died. So a write that is sure to be degraded now sends its mark at once, and not after its other waits.
