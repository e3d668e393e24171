//! Stale reads under `--reads local`.

use crate::lease_clocks::{assert_fresh, suspend_a_data_center};

/// The data center has three machines, but none of their clocks has run.
#[test]
#[should_panic = "a read under a lease is stale"]
fn a_holder_that_was_suspended_together_with_its_timekeeper_shows_no_removed_item() {
    assert_fresh(suspend_a_data_center);
}
