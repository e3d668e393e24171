---
topic: Saved data is lost, or a node is stuck
summary: "a sync steps aside while it waits, and hints are paid by instalments too."
---

# Paying for a large row stopped the repair of other keys

*2027-01-05. Status: fixed.*

## How it showed

Two stories were written to attack [the fix for large rows](large-row-never-travels.md), at a pace of 100 KB/s. In one, a node lacked two
carts of 8 MB. In the other, it was handed them as hints. Either way, repair brought it none of a dozen small writes in three rounds.
At 600 nodes, a node's share of a link is not much above that pace.

## Cause

- A sync that was waiting for arrears to be paid kept its place as the partition's one descent. The partition differed, so each peer's next
  round of repair queued behind it, and a peer has one round at a time.
- Only fetched rows were paid for by instalments. A row that was handed over was paid for at once, which stopped all paced work.

## Fix

- A sync for large rows steps aside again whenever it would wait for arrears, and is not taken up until they are paid.
- A handed row is paid for by instalments too. So that the pace still holds, a handoff says when its chunk has a large row, and an owner
  that owes 2 MiB or more answers that it is busy.

## Tests

In `testing/sim/tests/traps/stuck_rows.rs`, each with a planted bug. Both failed before the fix.

- `repair_goes_on_while_a_second_large_row_waits_for_the_first_to_be_paid_for`
- `paying_for_large_hints_stops_no_other_background_work`

## Cost

The survey of a handoff has one more byte. A handoff that waits for arrears keeps its place among its sender's 32, and later hints of
the same partition wait with it.

## Independent attack

By reading: a sync that steps aside keeps its job, so it cannot count toward a vote early, and a handoff that is told to wait releases nothing. No existing test was changed.
A large row [still holds its stream](large-row-holds-its-stream.md) while it crosses.
