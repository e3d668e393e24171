# No lease without a timekeeper

*2027-01-08. Status: current.*

**Decision.** A node asks for a lease only with a reading from its timekeeper, so a data center's only machine reads by quorum. With one machine in each data center, `--reads local` gains nothing.

## The problem

[Two cases were left](bug-leases-read-stale.md#what-is-left) in which a local read was stale and did not say so. A data center's only machine went by its own clock, which a suspension stops.
And a write is answered at 1.7 s whatever has become of the leases, so a holder can miss it for a second. The second is still open.

## Options

| Option | Outcome |
|---|---|
| Leave it to the operator, with a warning | That was the state before. A warning makes no answer right |
| A timekeeper in another data center | Not built. Each read would cross the link, as a quorum read does, and writes would still wait for the holder |
| No lease for such a machine | Chosen. The terms of a lease now need a reading, so no code is left that could do without one |

## What failed

We took the limit of 1.7 s out again, so that every write waited its leases out. The story of the late write then passed, as did every other, and the two seeds that had failed the last time.
But random search found writes of 2.05 to 2.25 s with W healthy nodes in reach: seeds 807, 1483 and 1593 of the first 2,000, and 4000000000299. One had no idempotency key, so a retry's second round is not the only cause.
Stock Redis clients resend at 2 s, and an add then counts twice for good. The branch is `wait-every-lease`.

A grantor may first have a write when that is about 1.4 s old, and its lease can run for 1.06 s more. To fit, the term and the time to confirm would have to come to about half a second together, with renewals
crossing links of 80 ms. That was not tried. It is a choice between two promises, and the 2 s are kept.

## Tests

Most stories of leases had three nodes, and would have passed with no lease at all. They now give each owner a neighbour, and the planted bugs show that they still bite.
Two of those bugs, which break the holder's own clock, must now take the timekeeper's out too. The simulator no longer excuses a read after a revert for an old lease.
