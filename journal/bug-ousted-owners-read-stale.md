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

No message can reach a side that is cut off, but that side can tell that it is small. A coordinator that finds an owner down, or whose random pings go unanswered, trusts a quorum only if
most of its *panel* has agreed with it, within 1.5 s, on who has been removed or replaced (`protocol/src/membership/panel.rs`). No successor votes sooner than that. Otherwise the read is degraded, and a
`strict` or Redis read fails. The panel is up to seven members of each data center, and each data center weighs the same.

Two owners that are most of their cluster see just what they would if the rest had died, and reads must go on then. A write does not wait for the panel, but is degraded if most of that is down.

After a pause of 2 s or more, a node's copies answer no read until every member that was in reach has sent its echo, or for 2.5 s. If one of them has restarted during the pause, its word shows nothing, and the node catches up.

## Tests

- `a_member_that_is_cut_off_with_two_replaced_owners_gives_no_stale_strict_read`, with the planted bug `a-minority-trusts-its-quorum`
- `a_member_that_is_cut_off_with_two_removed_owners_flags_its_reads_from_the_first_write_on`, with `unanswered-pings-raise-no-doubt`
- `two_replaced_owners_that_are_in_reach_hide_no_write`, with `only-a-ping-gets-a-replaced-process-told`
- `three_removed_owners_that_are_cut_off_together_give_no_stale_strict_read`, with `all-owners-need-no-backing`
- `two_removed_owners_on_a_small_side_flag_the_writes_that_they_confirm`, with `a-small-side-flags-no-write`
- `a_reverted_node_waits_for_a_witness_that_is_only_slow`, with `reads-wait-for-no-late-echo`
- `a_reverted_node_is_found_out_by_a_witness_that_has_restarted`, with `a-restarted-peer-vouches-for-a-pause`

These are expected to fail:

- `two_replaced_owners_that_are_most_of_their_cluster_give_no_stale_strict_read`
- `a_reverted_node_waits_for_a_witness_that_takes_seconds`

## Cost

- With half of the cluster or more out of reach, reads are degraded or fail even where the owners are up. Writes go on, and are degraded.
- In an outage, a node that serves reads sends up to 20 more pings every 750 ms, and its first read after a rest waits for them.
- Pings and pongs carry one more hash.
- If a member dies during a node's long pause, that node's copies answer no read for 2.5 s. If one restarts, the node catches up as after its own restart. `Checked` has one more flag.

## Independent attack

- Three removed owners that were cut off together gave a stale `strict` read at `r=3`, since a quorum of all the owners needed no panel. Now it needs none only if they are most of the cluster.
- The flag on writes and the two rules for reverted nodes were added.
- Not tried: a cut so recent that no ping has gone unanswered yet, in a large cluster.
- A first version of the flag had writes ping the panel, which they do not wait for. With those pings, seeds 1183 (a write took 2.005 s) and 1626 (a process that had lost a contest for its name kept its own member list) failed. They pass without, and were not traced.
