# A memory snapshot can lose a saved write

*2027-01-05. Status: open.*

## How it showed

A machine is put back to a memory snapshot, and sees no pause: its clocks went back too, or the snapshot is under 2 s old. It numbers a new write like
one that was saved since, and the saved one is lost on every owner. That happens at `w=1`, when a message from before the revert arrives late, when the
node numbers another coordinator's write, after a rolling restart, and behind a one-way cut.

## Cause

Only a message from a *witness*, a peer that has heard from the node since the snapshot, shows the revert (`protocol/src/identity/contacts.rs`). A
plain restart keeps its revision (`identity/name.rs`), so peers take the old life for a new one. When two writes have one dot, a merge ends both.

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_late_echo_from_the_lost_past_ends_no_saved_write`
- `a_late_acknowledgement_from_the_lost_past_confirms_no_other_write`
- `a_write_to_one_node_after_an_unseen_revert_ends_no_write_that_is_on_every_owner`
- `dots_that_a_reverted_issuer_gives_another_coordinator_end_no_saved_write`
- `a_machine_that_is_put_back_to_before_a_rolling_restart_ends_no_saved_write`
- `a_machine_that_is_put_back_to_before_a_rolling_restart_finds_out`
- `a_witness_that_is_heard_again_after_a_one_way_cut_ends_the_stale_reads`
- `a_witness_that_is_heard_again_after_a_one_way_cut_stores_no_dot_twice`
