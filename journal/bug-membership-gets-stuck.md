# Membership can get stuck

*2027-01-05. Status: open.*

## How it showed

After half a year of 30 changes an hour under new names, no node can join. A process may never learn that a later one has its name, and the cluster
then never settles. Someone with no key can forward one hello to another member, and so cut its sender off from a peer for a minute. A member's packets
can be counted as another cluster's, which gives a false warning. `cartwheel-faults --rush` with seed 73 did not settle in two tries.

## Cause

Names that have left count towards the limit, and a process drops the news of its successor if it takes the sender for outdated
(`protocol/src/gossip/mod.rs`). A caller takes the address that it called for an alias of whoever answered (`transport/src/peers/handshakes.rs`). A
hello that is answered twice leaves the two ends with different keys for one session (`transport/src/peers/receive.rs`). Why seed 73 does not settle is
not known.

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_node_can_join_after_half_a_year_of_churn`
- `a_process_learns_of_its_successor_from_a_sender_that_it_refuses`
- `a_hello_that_is_shown_to_the_wrong_member_does_not_cut_off_the_right_one`
- `a_member_whose_hello_was_answered_twice_is_not_taken_for_a_stranger`

No test yet shows the run with seed 73.
