# Replaced, removed or reverted owners give stale reads that are not flagged

*2027-01-05. Status: fixed for removed and replaced owners, unless they are cut off with most of the cluster.*

## How it showed

Two owners are replaced or removed while they run on together. Until they hear of that they are a quorum, for their own clients and for any member that
is cut off with them, and the other nodes' reads miss what they confirm. That goes on for a moment when they are back in reach. A machine that was put
back to a memory snapshot gives a stale `strict` read too, if its witness takes over 300 ms to answer or has restarted.

## Cause

Only a ping or a check on waking gets a replaced process told (`protocol/src/gossip/mod.rs`), and a read counts its vote meanwhile
(`coordinator/read/quorum.rs`). A node that wakes waits only 300 ms (`identity/gate.rs`), and what a witness has heard is only in its memory
(`identity/contacts.rs`).

## Fix

Any message from a replaced process now gets it told, at the address that the member list keeps for it.

No message can reach a side that is cut off, but that side can tell that it is small. A coordinator that finds an owner down, or whose random pings go unanswered, trusts a quorum that lacks an owner only if
most of its *panel* has agreed with it, within 1.5 s, on who has been removed or replaced (`protocol/src/membership/panel.rs`). No successor votes sooner than that. Otherwise the read is degraded, and a
`strict` or Redis read fails. The panel is up to seven members of each data center, and each data center weighs the same.

Two owners that are most of their cluster see just what they would if the rest had died, and reads must go on then. Nor do ousted owners flag the writes that they confirm.

## Tests

- `a_member_that_is_cut_off_with_two_replaced_owners_gives_no_stale_strict_read`, with the planted bug `a-minority-trusts-its-quorum`
- `a_member_that_is_cut_off_with_two_removed_owners_flags_its_reads_from_the_first_write_on`, with `unanswered-pings-raise-no-doubt`
- `two_replaced_owners_that_are_in_reach_hide_no_write`, with `only-a-ping-gets-a-replaced-process-told`

These are expected to fail:

- `two_replaced_owners_that_are_most_of_their_cluster_give_no_stale_strict_read`
- `a_reverted_node_waits_for_a_witness_that_is_only_slow`
- `a_reverted_node_is_found_out_by_a_witness_that_has_restarted`

## Cost

- With half of the cluster or more out of reach, reads are degraded or fail even where two owners are up. Writes go on.
- In an outage, a node that serves reads sends up to 20 more pings every 750 ms, and its first read after a rest waits for them.
- Pings and pongs carry one more hash.
