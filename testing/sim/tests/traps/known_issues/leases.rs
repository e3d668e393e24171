//! Stale reads under `--reads local`.

use cartwheel_sim::millis;

use crate::lease_clocks::{assert_fresh, lose_holder_and_grantor, suspend_a_data_center};

/// The write is answered at 1.7 s, and the lease may run until 1.06 s after the grantor has stored the write.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_write_that_reaches_the_grantor_late_and_then_loses_it_is_read_at_the_holder() {
    assert_fresh(|key, reads| lose_holder_and_grantor(key, reads, millis(1100)));
}

/// The data center has three machines, but none of their clocks has run.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_was_suspended_together_with_its_timekeeper_shows_no_removed_item() {
    assert_fresh(suspend_a_data_center);
}
