//! Stale reads under `--reads local`. Each data center has one machine, so a holder has no timekeeper.

use cartwheel_sim::{Revert, millis};

use crate::lease_clocks::{
    assert_fresh, lose_holder_and_grantor, put_a_holder_back, suspend_a_data_center,
    suspend_a_holder,
};

#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_was_suspended_with_its_clock_shows_no_removed_item() {
    assert_fresh(|key, reads| suspend_a_holder(key, reads, 1));
}

#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_is_put_back_by_less_than_a_term_shows_the_write_that_it_confirmed() {
    assert_fresh(|key, reads| put_a_holder_back(key, reads, 1, Revert::ClockRunsOn));
}

/// The write is answered at 1.7 s, and the lease may run until 1.06 s after the grantor has stored it.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_write_that_reaches_the_grantor_late_and_then_loses_it_is_read_at_the_holder() {
    assert_fresh(|key, reads| lose_holder_and_grantor(key, reads, millis(1100)));
}

/// Here the data center has three machines, but none of their clocks has run.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_was_suspended_together_with_its_timekeeper_shows_no_removed_item() {
    assert_fresh(suspend_a_data_center);
}
