//! Tests of `docs/known-issues.md`. Each asks for the right answer, and is expected to fail.

use std::time::Duration;

use super::Pacer;
use super::pacer::time;
use crate::{Pacing, Time};

#[test]
#[should_panic = "repair fell below its floor"]
fn pulls_keep_to_the_floor_on_a_node_with_no_idle_time() {
    const ROW_BYTES: usize = 200;
    let (pacing, mut now) = (Pacing::default(), Time::default());
    let mut pacer = Pacer::new(pacing, now);
    pacer.set_idle_share(0.0);
    let mut pulled = 0;
    for tick in 0..2500_u32 {
        _ = tick.is_multiple_of(50) && pacer.adjust();
        now += Duration::from_millis(2);
        pacer.refill(now);
        while pacer.has_time() && pacer.has_credit() {
            pacer.take_time(time::of_merging(ROW_BYTES));
            pacer.spend_on_load(ROW_BYTES as i64);
            pulled += ROW_BYTES as u64;
        }
    }
    assert!(
        pulled >= 5 * pacing.floor_bytes_per_second,
        "repair fell below its floor: {pulled} bytes in five seconds"
    );
}
