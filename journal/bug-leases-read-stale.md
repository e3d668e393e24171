# Local reads can be stale without saying so

*2027-01-05. Status: fixed in part.*

## How it showed

With `--reads local`, a read misses a saved write and is not degraded. That happens if the holder's machine was suspended with its clocks, or put back
to a snapshot under 400 ms old, or if the grantor's clock steps forward several times in a term. A holder also misses, for up to 8 s, a degraded write
that two owners have and that a quorum read shows at once.

## Cause

Each end times a lease by its own clock (`protocol/src/timing.rs`). A write is answered after 1.7 s, whatever has become of the lease, and can end
before a slow grantor has named its holders (`coordinator/write/holders.rs`).

## Fix

A write names the owners that its coordinator cannot reach, and a grantor revokes their leases as the write arrives. So nothing depends on a later message, or on the
grantor's disk. That costs 8 bytes a write for each such owner. A holder also heeds [marks](bug-reads-miss-degraded-writes.md).

If the coordinator loses the holder and the grantor together, it can tell neither. The grantor would then have to check for itself that its holders have each write,
which has not been tried. No lease can be right with a clock that stops or steps.

## Tests

These were expected to fail, and now pass:

- `a_write_whose_grantor_is_lost_just_after_it_has_acknowledged_is_read_at_the_holder`
- `a_keyed_write_that_a_slow_grantor_saves_late_is_read_at_the_holder`
- `a_keyed_write_that_reaches_the_grantor_after_it_has_ended_is_read_at_the_holder`

These are expected to fail:

- `a_holder_that_was_suspended_with_its_clock_shows_no_removed_item`
- `a_holder_that_is_put_back_by_less_than_a_term_shows_the_write_that_it_confirmed`
- `several_steps_of_the_grantors_clock_do_not_end_a_lease_before_the_holder_stops_using_it`
- `a_write_whose_coordinator_loses_holder_and_grantor_together_is_read_at_the_holder`

## Independent attack

The revocation was checked on paper against keyed writes that wait for their records, and leases that are granted meanwhile. Nothing was found beyond the open case above.
