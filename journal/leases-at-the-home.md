---
topic: Reads and writes
summary: "every write waits out the leases that lack it, and the next has a late holder's revoked. Also hurried looks."
---

# Leases at the home

*2027-01-08. Status: current.*

**Decision.** No write, full or short, is answered while a lease that lacks it is known to be running. A lease never makes a write short. A home remembers who has kept a write waiting for 250 ms,
and its next writes have the grantors revoke that node's leases. The code is `serve/home/lessees.rs`.

## The problem

The new data path first kept only the grantor's rule: a lease that lacks a write ends by itself within 1.06 s. A full write waited for that, and became short at 1.2 s. We found no stale read after a full write,
because a lessee's grantors and the write's voters always meet. The stories and a reading of the code found four other faults.

| Fault | How we knew |
|---|---|
| Only a *silent* lessee was revoked. One that was late kept every write waiting | 240 of 240 writes were delayed in `a_holder_whose_acknowledgements_stay_lost_…`, whose limit is 14 |
| A short write waited for no lease. Its holders need not reach the lessee, though a grantor does | Read in the code. `a_short_write_waits_out_the_lease_that_a_late_grantor_names` now tells it |
| A write that had lost 140 ms, as when its home was the dead lessee, became short. The other owners would then be holders for the whole outage, and read from each other | Read in the code. `a_write_whose_home_dies_with_its_leases_is_still_full` |
| The term began again when a slow disk confirmed what it had reported from memory | `a_write_that_a_slow_grantor_saves_late_…` was degraded, and by quorum was not |

## Options

| Option | Outcome |
|---|---|
| The grantor holds down a lessee whose renewal it has withheld | Not built. A lessee that has the write, and only cannot tell the home, is never overdue |
| Revoke whoever is late at storing | Only for a write that is 500 ms old. Otherwise every blip, and every slow disk, would end local reads for seconds |
| The waiting write asks for the revocation, as it used to | Not built. It saves the first writes 0.4 s, for another round for each |
| The home remembers, and the next `Store` revokes | Chosen. The 250 ms count from when the write is on its disks, so an overloaded home blames nobody |
| Wait for every grantor that answers | Seeds 389 and 1277, with six owners, took 2.3 and 2.02 s: each slow grantor began another term. A write now heeds only the leases named by the time that it is on its disks |

[Twice before](no-lease-without-a-timekeeper.md) the bound of 2 s was put before a fresh read. It is now the other way round. Of the 1,000 odd seeds below 2,000, which use leases, those two and seed 1873 (2.1 s) met that.

## Looks

A look's read used to be degraded 200 ms into a cut. It now waited 1.6 s for silence, and its write went on without it at 0.7 s. A dropped deadline then came back and took later lines, in
`nor_does_it_if_the_renewal_or_the_clear_was_on_the_small_side_of_a_cut`. A look now makes do at 500 ms. We first forgot its wait for a third clock, which lost lines under 3 of 17 seeds of
`nor_does_it_if_one_of_two_clocks_is_wrong`. That story now also runs just after its cut.

## What was deleted, and what was not

The failure detector lost its knocks, diversions, times for disks and guesses about queues, and gossip no longer pings every member when it is alone. The rest stays: the channel judges only the peers that owe it
something, and gossip, the panel and operators must know of idle ones too. The panel took any reply that was under way for a sign of a cut, which made healthy local reads wait for a round of pings
under 2 of 17 seeds. It now takes only silence ever since the ping.

We had hoped that pulls would replace `mending.rs`. They do not. A read mends owners that cannot reach each other, as the guarantees say, and a stand-in with a ragged copy pulls from nobody.

## Changed tests

- The checker allows a write up to 1.06 s more, but only until 200 ms after a write of its key, at least 1.5 s old, was last seen to wait for nothing but a lease (`lease_waits.rs`).
- `a_dead_holder_delays_writes_once_…`: the first write may take 1,120 ms, not 700, since it asks for no revocation. Each survivor makes one untimed read under its lease first, which may wait for the panel.
- `a_write_that_reaches_the_grantor_late_and_then_loses_it_…` was expected to fail, and is now an ordinary story.
- Holds that can no longer match, because a cut or an earlier hold stops the same work, may now match nothing: in `lose_holder_and_grantor`, and in two stories of `expiry.rs`.
- Planted bugs whose rules are gone: `a-degraded-write-outruns-the-news-of-a-ring`, `requests-ping-a-data-center-that-is-cut-off`, `a-dead-owner-is-taken-for-a-full-link` and `a-full-link-is-taken-for-a-cut`.

## A live anchor is not enough

Once every anchor matched again, 50 of 483 planted bugs were still missed. Some sat in code that the data path no longer uses, as `acknowledge-before-fsync` did. Other stories passed by a second defence,
or held a copy only after it had been sent. Our own new story of a short write was one: a hung stand-in told the lessee. Nine have been mended here, and `scripts/planted-bugs` names the rest.
