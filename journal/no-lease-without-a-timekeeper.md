---
topic: Reads and writes
summary: "a data center's only machine reads by quorum. [A patch](no-lease-without-a-timekeeper.patch) that waits every lease out took writes past 2 s."
---

# No lease without a timekeeper

*2027-01-08. Status: current, but writes now [wait every lease out](leases-at-the-home.md).*

**Decision.** A node asks for a lease only with a reading from its timekeeper, so a data center's only machine reads by quorum. With one machine in each data center, `--reads local` gains nothing.

## The problem

[Two cases were left](bugs/leases-read-stale.md#what-is-left) in which a local read was stale and did not say so. A data center's only machine went by its own clock, which a suspension stops.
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
Stock Redis clients resend at 2 s, and an add then counts twice for good.

A grantor may first have a write when that is about 1.4 s old, and its lease can run for 1.06 s more. To fit, the term and the time to confirm would have to come to about half a second together, with renewals
crossing links of 80 ms. That was not tried. It is a choice between two promises, and the 2 s are kept.

### Where the time goes

The waits come one after another. Each late acknowledgement makes a new grantor known, whose leases are revoked only then, and cost up to 560 ms more. Meanwhile the next one comes.
In seed 807, with six owners, the first three grantors were clear at 0.95 s. A fourth answered at 0.96 s and a fifth at 1.44 s, which was clear at 1.93 s. The retry's second round took the rest.

We tried three changes, alone and together. **Enough:** a write that W owners have, with no holder of theirs lacking it, waits for no further grantor. **Resend:** a late resend has the grantor revoke the leases
of the owners that have not answered. **Sooner:** a holder is late at 200 ms, and not at 400. The table has the writes of over 2 s. Only the odd seeds use leases.

| Every lease is waited out, and | Seeds 807, 1483, 1593 and 2913 | Failures in the first 3,000 |
|---|---|---|
| nothing else | 2.25, 2.22, 2.22 and 2.01 s | 4 |
| enough | 1483: 2.19 s | not run |
| resend | 1483: 2.21 s. 2913: 2.31 s | not run |
| enough and resend | 1483: 2.21 s | 1 |
| resend and sooner | none | not run |
| all three | none | 1: seed 1085, 2.19 s |
| (the limit of 1.7 s, as it is) | none | 0 |

So tuning only moves the failure. With enough and resend, the write of seed 1483 first meets a lease at 1.69 s, which has 530 ms to run. No revocation can come sooner than the grantor does.
The granted term would have to be under 300 ms, and it has 160 ms of margin for steps of the clock alone. A shorter one was not built.

Resend, with the limit kept, narrows the defect to a grantor that has the write about 1.3 s late. The story of the late write then read fresh under 9 of 11 seeds, and stale under one, so it is no fix.
`a_keyed_write_that_a_slow_grantor_saves_late_is_read_at_the_holder` meets the defect too, under 1 of 41 seeds, and under none with resend.
[The patch](no-lease-without-a-timekeeper.patch) has all of these, as they were measured.

## Tests

Most stories of leases had three nodes, and would have passed with no lease at all. They now give each owner a neighbour, and the planted bugs show that they still bite.
Two of those bugs, which break the holder's own clock, must now take the timekeeper's out too. The simulator no longer excuses a read after a revert for an old lease.
