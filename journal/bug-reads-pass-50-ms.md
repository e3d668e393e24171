# Read p99 passes 50 ms

*2027-01-05. Status: open.*

## How it showed

Read p99 was 61 and 77 ms [at 600 nodes](../docs/known-defects.md#storms-at-600-nodes) with local reads, and 82 to 221 ms in a data center that rejoins
at 20,000 operations a second a core. With quorum reads it is about 55 ms with no fault at all.

## Cause

A node with few requests is slow to call a peer down. Replay is slowed only once replies are already late (`protocol/src/pacing/`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `reads_keep_their_p99_through_a_data_centers_outage`
- `a_hot_cart_whose_owners_limp_starts_no_storm`

No test yet shows the cost of replay, or the storms that fail only at 600 nodes: benchmarks and `scripts/simulate storm` show those.
