//! What a read learns of the time, when any one machine's clock may be wrong.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// What a read asks the replicas for, beside their copies.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Evidence {
    #[default]
    None,
    /// Their clocks: for an expiry, or a write that goes by the time.
    Clocks,
    /// The same, for a sweep, which alone may destroy a cart.
    Sweep,
}

/// What the clocks of several machines said during one read. Of three, both times are the middle one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// Two clocks had reached it, so it had truly come when the read ended. It is safe to judge a deadline by.
    pub earliest: Timestamp,
    /// Two clocks had not passed it, so it had not truly passed when the read began. It is safe to set a deadline by.
    pub latest: Timestamp,
    /// Neither time can be far from the true one.
    pub agree: bool,
}

/// Two right clocks differ by no more than the read took, and this. If two differ by more, a third is asked for.
pub const SKEW: Duration = Duration::from_millis(20);
/// Where there is no third, two still agree if they differ by no more than the read took, and this.
const TOLERANCE: Duration = Duration::from_millis(1000);

impl Clocks {
    /// From one reading of each machine's clock, all taken `within` so long.
    pub fn of(
        readings: impl Iterator<Item = Timestamp>,
        needed: usize,
        within: Duration,
    ) -> Option<Self> {
        let mut readings: SmallVec<[_; 4]> = readings.collect();
        readings.sort_unstable();
        let (a, b) = (
            readings[readings.len().checked_sub(needed)?],
            readings[needed - 1],
        );
        let (earliest, latest) = (a.min(b), a.max(b));
        Some(Self {
            earliest,
            latest,
            agree: readings.len() > 2
                || Duration::from_millis(latest.0 - earliest.0) <= within + TOLERANCE,
        })
    }

    /// Whether no further clock could tell more, after a read that took so long.
    pub fn are_close(self, within: Duration) -> bool {
        Duration::from_millis(self.latest.0 - self.earliest.0) <= within + SKEW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_true_time_lies_between_the_bounds_whatever_one_clock_says() {
        for (right_clocks, wrong) in
            (1..5).flat_map(|count| [0, 99, 100, 101, u64::MAX].map(|wrong| (count, wrong)))
        {
            let readings = std::iter::repeat_n(100, right_clocks)
                .chain([wrong])
                .map(Timestamp);
            let Clocks {
                earliest, latest, ..
            } = Clocks::of(readings, 2, Duration::ZERO).unwrap();
            assert!(
                (earliest.0..=latest.0).contains(&100),
                "{right_clocks} clocks and {wrong}"
            );
            assert!(
                right_clocks == 1 || earliest == latest,
                "two right clocks outvote {wrong}"
            );
        }
        assert_eq!(
            Clocks::of([Timestamp(100)].into_iter(), 2, Duration::ZERO),
            None
        );
    }
}
