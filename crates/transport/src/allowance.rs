//! A token bucket, for work that others can ask of a node.

use std::time::Duration;

use tokio::time::Instant;

/// Allows something once in each `interval`, and `burst` times in a row after a rest.
pub(crate) struct Allowance {
    interval: Duration,
    burst: u32,
    /// When all that has been allowed will have been paid for.
    paid: Instant,
}

impl Allowance {
    pub fn new(interval: Duration, burst: u32) -> Self {
        Self {
            interval,
            burst,
            paid: Instant::now(),
        }
    }

    pub fn take(&mut self, now: Instant) -> bool {
        let is_allowed = self.paid < now + self.interval * self.burst;
        if is_allowed {
            self.paid = self.paid.max(now) + self.interval;
        }
        is_allowed
    }

    /// A time by which [`Self::take`] succeeds again.
    pub fn refilled(&self) -> Instant {
        self.paid
            .checked_sub(self.interval * (self.burst - 1))
            .unwrap_or(self.paid)
    }
}
