---
topic: Wrong answers
summary: "a holder asks a second machine the time, and a grantor checks that its holders have each write."
---

# Local reads can be stale without saying so

*2027-01-05. Status: fixed. A data center of one machine, and some late writes, were [dealt with later](../no-lease-without-a-timekeeper.md).*

## How it showed

With `--reads local`, a read misses a saved write and is not degraded. That happens if the holder's machine was suspended with its clocks, or put back
to a snapshot under 400 ms old, or if the grantor's clock steps forward several times in a term. A holder also misses, for up to 8 s, a degraded write
that two owners have and that a quorum read shows at once.

## Cause

Each end times a lease by its own clock (`protocol/src/timing.rs`). A write is answered after 1.7 s, whatever has become of the lease, and can end
before a slow grantor has named its holders (`coordinator/write/holders.rs`).

## Fix

A write names the owners that its coordinator cannot reach, and a grantor revokes their leases as the write arrives. So nothing depends on a later message, or on the
grantor's disk. That costs 8 bytes a write for each such owner. A holder also heeds [marks](reads-miss-degraded-writes.md).

**A coordinator that loses the holder and the grantor together** can tell neither. So the grantor now checks for itself. With each renewal it asks the holder about the writes that it has stored, by their
digests, and it renews nothing once one has gone unconfirmed for 500 ms by the holder's clock. A coordinator that hears no more from the grantor knows that the lease is over 1.06 s after the acknowledgement.

**Steps of a clock.** A grantor looks at its clock every 5 ms, and believes no more than 6 ms between two events. So does a coordinator that waits a lease out. It would take over twenty steps within one term to use up the margin,
which is a clock that runs 40% fast.

**A holder that is suspended or put back** has a *timekeeper*: a node on another machine in its data center (`leases/timekeeper.rs`). The term runs by that clock too, and each read waits for a reading that was asked for after the read came.
The holder confirms a write only after such a round trip, so the timekeeper has heard from it since any snapshot that lacks the write, and its next answer shows the revert. If the timekeeper is late, reads go by quorum, the
leases run out, and the holder takes another.

## What is left

A data center's only machine has nobody to ask. Take two histories in which a read reaches it with the same memory and the same clock: in one no time has passed, and in the other it was suspended while a removal was saved.
It cannot tell them apart without a message from another machine, and the nearest is in another data center. So the read is either not local or may be stale. The same holds if holder and timekeeper are suspended together.

Such a machine could read by quorum, which is what `--reads quorum` does. We left the choice to the operator, since a cluster of one machine in each data center has no other use for `--reads local`.

## Tests

These were expected to fail, and now pass:

- `a_write_whose_grantor_is_lost_just_after_it_has_acknowledged_is_read_at_the_holder`
- `a_keyed_write_that_a_slow_grantor_saves_late_is_read_at_the_holder`
- `a_keyed_write_that_reaches_the_grantor_after_it_has_ended_is_read_at_the_holder`
- `a_write_whose_coordinator_loses_holder_and_grantor_together_is_read_at_the_holder`, with the planted bug `a-grantor-renews-for-a-holder-that-lacks-a-write`
- `several_steps_of_the_grantors_clock_do_not_end_a_lease_before_the_holder_stops_using_it`
- `twenty_steps_of_the_grantors_clock_do_not_end_a_lease_early`, with `a-grantor-believes-every-step-of-its-clock`

These are of the timekeeper:

- `a_holder_with_a_timekeeper_shows_no_removed_item_after_it_was_suspended_with_its_clock`
- `a_holder_with_a_timekeeper_shows_the_write_that_it_confirmed_after_it_is_put_back`
- `a_holder_that_was_suspended_with_its_clock_lends_its_neighbours_no_vote`, with `a-lease-is-not-timed-by-the-timekeeper`
- `a_holder_confirms_no_write_that_its_timekeeper_could_not_know_it_to_have_lost`, with `a-holder-confirms-a-write-behind-its-timekeepers-back`
- `a_holder_whose_timekeeper_dies_answers_every_read_and_soon_reads_locally_again`

These tell the first two of those stories with one machine in each data center, and are expected to fail:

- `a_holder_that_was_suspended_with_its_clock_shows_no_removed_item`
- `a_holder_that_is_put_back_by_less_than_a_term_shows_the_write_that_it_confirmed`

## Cost

All of it is with `--reads local` only, and none has been measured on real machines. The published figures for local reads are from before.

- Each local read, and each acknowledgement by a holder, waits for a round trip within the data center. A busy holder asks every 10 ms, so they wait that much longer.
- In the simulated storms, 60 nodes at 150 operations a second each send 29,000 packets a second, where they send 19,000 with no timekeeper.
  Read p99 is 13 ms, against under 1 ms with no timekeeper and 23 ms by quorum. As slow disks set in it is 91 ms, against 82 by quorum.
- A read that has to wait for the disk goes by quorum.
- When a timekeeper falls silent, its holder's acknowledgements wait for up to 560 ms, once, and it has to sync for new leases.
- A write costs 16 bytes more for each lease, and a holder keeps its digest for 4 to 8 s. A grantor wakes every 5 ms.

## Attempts that failed

At first a holder had one question under way at a time, so a read could wait for two round trips. The storm of slow disks fills the links' queues, and read p99 was 132 to 188 ms there, against a limit of 100.

A write is still answered at 1.7 s, as degraded, if a lease may be running. That now takes a grantor that had it over 0.6 s late, and the holder is stale for a second at most.
We took that rule out, so that every write waited its leases out. Random search then found writes of 2.003 and 2.7 s with W healthy nodes in reach (seeds 3000000000047 and 1543). Both were retries, which wait for
leases in each of two rounds. Stock Redis clients resend after 2 s, and then an add counts twice for good, so the rule is back. `a_write_that_reaches_the_grantor_late_and_then_loses_it_is_read_at_the_holder` is expected to fail.

## Independent attack

The revocation was checked on paper against keyed writes that wait for their records, and leases that are granted meanwhile. Nothing was found beyond the open case above.

A holder was then put back across a change of timekeeper, at four moments and with either kind of clock, and no read was stale
(`a_holder_that_is_put_back_across_a_change_of_timekeeper_shows_the_write_that_it_confirmed`). One that is suspended together with its timekeeper is stale, as said above.
`a_holder_that_was_suspended_together_with_its_timekeeper_shows_no_removed_item` is expected to fail.
