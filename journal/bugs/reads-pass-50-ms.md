---
topic: Bounds
---

# Read p99 passes 50 ms

*2027-01-05. Status: open.*

## How it showed

Read p99 was 61 and 77 ms [at 600 nodes](../../docs/known-issues.md#load-and-size) with local reads, and 82 to 221 ms in a data center that rejoins
at 20,000 operations a second a core. With quorum reads it is about 55 ms with no fault at all.

## Cause

A node with few requests is slow to call a peer down. Replay is slowed only once replies are already late (`protocol/src/pacing/`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `reads_keep_their_p99_through_a_data_centers_outage`
- `a_hot_cart_whose_owners_limp_starts_no_storm`
- `six_hundred_nodes_keep_the_promise_through_a_data_centers_outage`: read p99 is 21 ms with no fault, 193 as the cut begins, 74 in the 5 s after the heal, and about 30 for 20 s more.
- `six_hundred_nodes_keep_the_promise_once_they_have_founded_a_cluster_under_load`: they are [not all ready after 30 s](founding-runs-away.md#what-is-left), and read p99 is 554 ms in the next five.
- `six_hundred_nodes_keep_the_promise_while_a_hot_carts_owners_limp`: packets reach 3.8 times steady, and some 4,000 requests go unanswered.

The last three take 5, 10 and 5 minutes of one core, side by side. The hot cart's is stopped for its cost after 28 of its 35 s. The founding is not at rest a minute after its load has stopped. So only the outage has its final copies checked.

## Cost

None yet.
