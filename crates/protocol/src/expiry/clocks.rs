//! Telling the time when any one clock may be wrong.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use smallvec::SmallVec;

use crate::Time;

/// This node's own wall clock, as of the driver's latest reading.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct WallClock {
    pub read_at: Time,
    /// Since 1970.
    pub reading: Duration,
}

impl WallClock {
    pub fn at(self, now: Time) -> Timestamp {
        Timestamp((self.reading + (now - self.read_at)).as_millis() as u64)
    }
}

/// What the clocks of several nodes said during one read. Of three, both of these are the middle one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Clocks {
    /// Two clocks had reached it, so it had truly come when the read ended. It is safe to judge a deadline by.
    pub earliest: Timestamp,
    /// Two clocks had not passed it, so it had not truly passed when the read began. It is safe to set a deadline by.
    pub latest: Timestamp,
}

impl Clocks {
    /// From one reading of each node's clock. `needed` is two, unless keys have only one owner.
    pub(super) fn of(readings: impl Iterator<Item = Timestamp>, needed: usize) -> Option<Self> {
        let mut readings: SmallVec<[_; 4]> = readings.collect();
        readings.sort_unstable();
        let (a, b) = (
            readings[readings.len().checked_sub(needed)?],
            readings[needed - 1],
        );
        Some(Self {
            earliest: a.min(b),
            latest: a.max(b),
        })
    }
}

/// A time that has truly come, as far as this node's reads have shown.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Agreement(pub Timestamp);

impl Agreement {
    /// It goes back only if two clocks were wrong at once, and have been put right.
    pub fn update(&mut self, clocks: Clocks) {
        self.0 = self.0.max(clocks.earliest).min(clocks.latest);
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
            let Clocks { earliest, latest } = Clocks::of(readings, 2).unwrap();
            assert!(
                (earliest.0..=latest.0).contains(&100),
                "{right_clocks} clocks and {wrong}"
            );
            assert!(
                right_clocks == 1 || earliest == latest,
                "two right clocks outvote {wrong}"
            );
        }
        assert_eq!(Clocks::of([Timestamp(100)].into_iter(), 2), None);
    }
}
