---
topic: Hangs, crashes and refusals
---

# Membership got stuck

*2027-01-05. Status: fixed, except that [the member list never shrinks](../../docs/known-issues.md#no-node-can-join-once-1048576-names-have-been-used).*

## How it showed

After half a year of 30 changes an hour under new names, no node could join. A process might never learn that a later one had its name, and the cluster
then never settled. Someone with no key could forward one hello to another member, and so cut its sender off from a peer for a minute. A member's packets
could be counted as another cluster's, which gave a false warning.

## Cause

Names that have left counted towards a limit of 65,536, and a process dropped the news of its successor if it took the sender for outdated
(`protocol/src/gossip/mod.rs`). A caller took the address that it called for an alias of whoever answered (`transport/src/peers/handshakes.rs`). A
hello that is answered twice leaves the two ends with different keys for one session (`transport/src/peers/receive.rs`).

## Fix

- A process takes a later record of its own name even from a sender that it refuses.
- A hello to a member's address says so, and a node that advertises another address ignores it. A seed may be known by any address, so its hello can still be answered by
  the wrong node. An alias is therefore called again whenever it is used, at most once a second, and the real node's answer ends it.
- A datagram that does not open under an unused offer counts as stale.
- The limit of 65,536 now counts only members that are present. All names together may be 1,048,576.

The last only puts the end off, to eight years. No record can be forgotten: a credential never expires, so a revocation must not, and a node that has been away would bring back
a member whose record was gone. A list of bounded size needs credentials that expire.

## Tests

- `a_process_learns_of_its_successor_from_a_sender_that_it_refuses`. Seed 879879 never settled before the fix, and did after it.
- `a_hello_that_is_shown_to_the_wrong_member_does_not_cut_off_the_right_one`, and the others in `transport/tests/links/hellos.rs`
- `a_node_can_join_after_half_a_year_of_churn` and `three_years_of_churn_keep_no_joiner_out_and_let_no_removed_member_in`

`a_node_can_join_after_nine_years_of_churn` is expected to fail.

## Cost

- A full list takes several hundred MB on every node, and each change to it walks it. No cluster has been run with such a list.
- A seed under a second address costs a handshake whenever it is called. If a member is still listed at that address, the first call waits about 2 s.
- Someone who forwards every hello, faster than the seed answers, can still hide a seed that is not yet listed as a member.

## Independent attack

**The run with seed 73 that does not settle has nothing to do with membership.** In the simulator, nine nodes took 200 writes a second, and were asked 99 times whether all were settled.

| | No racing retries | One write in ten sent through two nodes at once |
|---|---|---|
| Nothing fails | 99 | 0 |
| One message in 1,000 is lost | 98 | 0 |
| A join, a leave and a power cut came first | 99 | 0, with that loss |

Two attempts that meet leave records to deliver, and a node that has those is not settled (`is_behind` in `background/record_delivery.rs`). Records also wait in one queue, so one
whose coordinator's verdict was lost holds up the rest for 3 s. The real run failed again, and its unsettled nodes had up to 105 records in that queue, and no hints.

That has [since been fixed](racing-retries-never-settle.md).
