//! One timer for all the requests of a kind.

use std::time::Duration;

use crate::Time;
use crate::time::millis;

/// Requests are looked through no more often than this, however many have a deadline.
const SHORTEST_PAUSE: Duration = millis(5);

/// The earliest time at which some request has more to do, even if nothing happens.
#[derive(Default)]
pub(crate) struct Wake {
    at: Option<Time>,
    last: Time,
}

impl Wake {
    pub fn by(&mut self, at: Time) {
        let at = at.max(self.last + SHORTEST_PAUSE);
        self.at = Some(self.at.map_or(at, |earlier| earlier.min(at)));
    }

    /// If it says so, look at every request, and have each name its time again.
    pub fn is_due(&mut self, now: Time, is_reviewing: bool) -> bool {
        let is_due = is_reviewing || self.at.is_some_and(|at| at <= now);
        if is_due {
            (self.at, self.last) = (None, now);
        }
        is_due
    }
}
