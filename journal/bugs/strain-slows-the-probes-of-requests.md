---
topic: Wrong answers
summary: "a first read, and a write that lacks nodes, now probe the silent whatever the strain."
---

# A strained node's requests went by silences that were many seconds old

*2027-01-10. Status: fixed.*

Black-box testing of clusters of over 25 members, with links that flap, found two cases that [the earlier fix](strain-hides-a-return.md) had left out.

## How it showed

- A first strict read lacked a degraded write whose holder had been in reach for 2.5 s: 4 to 12 of 16 reads.
- Adds were refused for up to 17 s after a second healthy node had come back in reach: 30 of 99.

## Cause

A strained node's silent peers share one probe a second. A first read did not wait for a possible holder that was silent, however old that verdict was. A write that lacked nodes called the silent, but a call sends nothing to a peer that is being probed anyway.

## Fix

Both now send a probe at once. The read waits two round trips and 150 ms for its answer, and for the member's word if it comes.

## Cost

That wait, for a strained node's first read of a partition. And up to 50 probes a second, while a write has fewer than W prompt nodes.

## Tests

`a_strained_nodes_first_read_probes_the_silent_members_that_may_hold_its_key` and `two_nodes_whose_links_have_flapped_find_each_other_for_a_write`.
