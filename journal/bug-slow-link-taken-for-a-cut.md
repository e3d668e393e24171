# A link that has just become slow is taken for a cut

*2027-01-05. Status: open.*

## How it showed

The recorder's `slow` (seed 9103) had 92 avoidable findings. All that we looked at but one fell in the six seconds in which the links carried 0.1 Mbit/s. The other came with a delay of 1.5 s and 30% loss.
Most were degraded reads, many of them answered within 20 ms. Three were strict reads, and one `DEL` left five lines.

## Cause

A peer is down after 40 to 350 ms of silence, and a read that is not strict waits for no replica that is down. After 2.5 s it is unreachable, and every read passes over it as a holder.
A degraded write waits for its mark only as long as its 2 s allow.

## Fix

None has been tried. A read could wait for owners that are down and not yet unreachable, which would hold up the small side's reads for the first 2.5 s of every real cut.
The write would have to be late, or every read would have to hear every owner.

## Tests

These are expected to fail:

- `a_read_waits_for_owners_whose_links_have_just_become_slow`
- `a_strict_read_finds_a_degraded_write_from_behind_a_link_that_has_just_become_very_slow`

## Cost

None.
