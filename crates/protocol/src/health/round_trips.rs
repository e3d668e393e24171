//! How long replies usually take, from one peer and from a data center.

use std::time::Duration;

use crate::time::millis;

/// A reply is late after its usual time and at least this much more.
const LEAST_MARGIN: Duration = millis(6);
/// Round trips with no more spread than this have not been waiting in queues.
const STEADY_SPREAD_MICROS: u32 = 2000;
pub(super) const LONGEST_SAMPLE: Duration = millis(1000);

/// A smoothed round trip and its spread, as TCP keeps them (RFC 6298), in microseconds.
#[derive(Debug, Clone, Copy)]
pub(super) struct Estimate {
    mean: u32,
    spread: u32,
}

impl Estimate {
    pub const UNKNOWN: Self = Self {
        mean: 0,
        spread: 12_000,
    };

    pub fn add(&mut self, took: Duration) {
        let sample = took.min(LONGEST_SAMPLE).as_micros() as u32;
        if self.mean == 0 {
            *self = Self {
                mean: sample.max(1),
                spread: sample / 2,
            };
        } else {
            self.spread = (self.spread * 15 + self.mean.abs_diff(sample)) / 16;
            self.mean = ((self.mean * 15 + sample) / 16).max(1);
        }
    }

    /// The smoothed round trip, or zero if none has been timed.
    pub fn mean(self) -> Duration {
        Duration::from_micros(self.mean.into())
    }

    /// How long to wait for a reply before taking it to be late.
    pub fn timeout(self) -> Duration {
        self.mean() + Duration::from_micros(4 * u64::from(self.spread)).max(LEAST_MARGIN)
    }

    /// A time that every round trip takes, if they are all alike, and otherwise zero.
    pub fn steady_minimum(self) -> Duration {
        let micros = if self.spread <= STEADY_SPREAD_MICROS {
            self.mean.saturating_sub(4 * self.spread)
        } else {
            0
        };
        Duration::from_micros(micros.into())
    }
}
