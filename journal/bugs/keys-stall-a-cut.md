---
topic: Hangs, crashes and refusals
summary: "each read fetched and compared the same receipts."
---

# Idempotency keys stalled a busy cluster in a cut, and at its heal

*2027-01-10. Status: fixed, but for [a wait that grows with the outage, and an overload with a data center dead](../receipts-at-a-heal.md#what-is-left). Found by the benchmark, and traced by independent testing by a model.*

## How it showed

With a key on every write, nine nodes at the target's rate had a read p99 of 50 s through a cut of a minute, and left 900,000 requests unanswered. After 100,000 keyed adds to one cart in each data center, its reads never came back.

## Cause

A degraded read of any cart with receipts left the fast path, and scanned the disk for the latest 48. Its edit brought sixteen of them back, and each replica looked those up again.

At the heal, every read of a busy cart fetched and compared the same pages. Slower reads let more begin, so 100,000 adds led to 38 million comparisons.

## Fix

[Receipts that an owner may lack stay in memory, and a busy cart's move once](../receipts-at-a-heal.md). That entry has the costs.

## Tests

`a_read_in_a_cut_costs_no_more_for_the_carts_idempotency_keys` and `reads_at_a_heal_compare_a_carts_idempotency_keys_once` were expected failures.
The other stories of `receipt_costs.rs` are new, and so are four tests in `store/receipts/tests.rs`. `a_carts_first_read_at_a_heal_costs_no_more_after_a_longer_cut` is expected to fail.
