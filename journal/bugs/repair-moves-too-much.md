---
topic: Bounds
---

# Replay and repair can move far more than differs

*2027-01-05. Status: open.*

## How it showed

After a rolling restart, a rejoin's replay grows with the writes and not with the carts, to about eight times the usual bytes. When churn met an
outage, one run on a busy machine moved 11.5 times our estimate of what had to move, against 1.04 for churn alone.

## Cause

For 65 minutes after a start, a node does not count towards the majority that makes an idempotency record safe, so every record is delivered
(`protocol/src/idempotency.rs`).

With churn, the excess was all one joiner's. It had its 285 rows within seconds, but never counted as caught up, and fetched about 150 of them again each second until the heal. All member lists agreed.
Why it stuck is not known, and nothing was done to that loop. The planted bug `a-signed-order-needs-a-members-word`, which has the leave wait for hearings, brings it back.
Without that, about 200 variations of the order, the timing and the nodes did not.

## Fix

None has been made yet. A node that has restarted would have to prove that its disk has every record that it ever confirmed, and only the coordinators of those writes know which they are.
Comparing records with the other owners at each start would only move the same replay to every restart. [Numbering a disk's runs](../records-in-a-leave.md#what-we-did-not-cure) would cover clean stops.

## Tests

These are expected to fail:

- `a_rejoin_after_a_rolling_restart_replays_no_more_than_any_other`

`churn_during_an_outage_moves_no_more_than_twice_what_the_two_do_apart` has passed since [orders are signed](../signed-orders.md#wrong-guesses).

In the second, a join and a leave move 576 copies. With no outage 582 rows are fetched, and during one 12,633. In all, nine times the bytes move that the outage and the churn move apart.

## Cost

None yet.

## The stuck joiner

*2027-01-09.* The planted bug no longer brings it back, in ten seeds of ten. Its cause was never found, and [pulls](../pulls.md) have since replaced the code that fetched those rows.

[A further attempt](../showing-open-bugs.md#not-shown) did not show it either.
