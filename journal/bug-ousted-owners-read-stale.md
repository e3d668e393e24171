# Replaced, removed or reverted owners give stale reads that are not flagged

*2027-01-05. Status: open.*

## How it showed

Two owners are replaced or removed while they run on together. Until they hear of that they are a quorum, for their own clients and for any member that
is cut off with them, and the other nodes' reads miss what they confirm. That goes on for a moment when they are back in reach. A machine that was put
back to a memory snapshot gives a stale `strict` read too, if its witness takes over 300 ms to answer or has restarted.

## Cause

Only a ping or a check on waking gets a replaced process told (`protocol/src/gossip/mod.rs`), and a read counts its vote meanwhile
(`coordinator/read/quorum.rs`). A node that wakes waits only 300 ms (`identity/gate.rs`), and what a witness has heard is only in its memory
(`identity/contacts.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_member_that_is_cut_off_with_two_replaced_owners_gives_no_stale_strict_read`
- `two_replaced_owners_that_are_in_reach_hide_no_write`
- `a_reverted_node_waits_for_a_witness_that_is_only_slow`
- `a_reverted_node_is_found_out_by_a_witness_that_has_restarted`
