# A degraded read counts a retry twice just after a heal

*2027-01-05. Status: open.*

## How it showed

In the recorder's `links` (seed 330109), an add of one line was attempted on both sides of a cut. One side had two of the cart's owners. 0.3 s after the heal, the third answered a degraded read
from its own copy, with twice the quantity. No disk was lost, and nobody had edited the line. `links,long` (seed 320139) had one such read behind a one-way cut.

In the simulator, with no message held back, that owner's copy had both attempts after 4 of 40 such cuts, for 8 to 69 ms.

## Cause

A record travels with its row only while it is [unsettled](bug-retry-counts-twice.md). The two owners are a majority, so theirs is settled, and repair brings the third their dots without it.
That owner's own record has not reached them yet. Its copy then has a live dot of each attempt, and nothing says that they are twins.

A read that is not degraded shares the unsettled record with a majority, and learns of the twin. One that this owner answers alone cannot.

## Fix

None has been tried. An owner with unsettled records of a key would have to show them to whoever sends it new dots of that key, and take the dots only with the answer.
Or a degraded read that cannot share its records would have to fail, which ends reads of such carts on the small side of every cut.

## Tests

`a_degraded_read_just_after_a_heal_does_not_count_a_retry_twice` is expected to fail.

## Cost

None yet.
