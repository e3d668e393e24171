# A degraded write is answered before its mark has arrived

*2027-01-05. Status: open.*

## How it showed

In the recorder's `leases` (seed 320110), five reads that were not degraded missed a saved write. One was `strict`. Random pairs of nodes had been cut off from each other for over 3 s.
In the four whose histories name the write, it was degraded, its coordinator could not reach the owners that were read, and the read began about 0.1 s after its answer.

In `links` (seed 320109), a node that had been cut off from all others saved a write as the cut healed. A quorum read 4 ms later missed it.

## Cause

`Marking::advance` waits only for nodes in the coordinator's reach. The others hear of the mark from an owner that has confirmed it or from the holders, and nobody waits for that.
A read that comes first has its quorum among owners that know nothing, although a fallback in its reach has the write.

## Fix

None has been tried. The node that passes the mark on could confirm it only once the owners in its own reach have. That would cost such a write one more round trip.

## Tests

These are expected to fail:

- `a_strict_read_finds_a_degraded_write_from_an_owner_that_is_cut_off_from_the_other_owners`
- `a_strict_read_at_once_finds_a_degraded_write_whose_coordinator_reaches_no_owner`

In both, a strict read 0.2 s later finds the write.

## Cost

None yet.
