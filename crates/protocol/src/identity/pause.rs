//! The one place that notices a pause.
//!
//! A process cannot see itself stand still. It can only see, afterwards, that it is late for a tick. Whatever
//! stopped it (a signal, a starved processor, a suspended or reverted machine) looks the same from here.

use std::time::Duration;

use crate::Time;
use crate::timing::identity::{HICCUP, PAUSE};

/// How many times a process has been paused. Two that differ have a pause between them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PauseEpoch(u64);

/// Tells the [`PauseEpoch`] at any moment until the node's next event, even before the node has woken.
#[derive(Debug, Clone, Copy)]
pub struct PauseDetector {
    epoch: PauseEpoch,
    next_tick: Time,
}

impl PauseDetector {
    pub(crate) fn new(now: Time) -> Self {
        Self {
            epoch: PauseEpoch::default(),
            next_tick: now,
        }
    }

    pub fn epoch_at(&self, now: Time) -> PauseEpoch {
        PauseEpoch(self.epoch.0 + u64::from(now - self.next_tick > PAUSE))
    }

    /// Takes note of an event at `now`, which follows one at `previous`. Returns how much of the time between
    /// the two the node was running, as far as it can tell.
    pub(crate) fn observe(&mut self, previous: Time, now: Time) -> Duration {
        let running = (now - previous).min((self.next_tick - previous) + HICCUP);
        self.epoch = self.epoch_at(now);
        self.next_tick = self.next_tick.max(now);
        running
    }

    /// The node will have another event by `next_tick`, unless it is stopped.
    pub(crate) fn expect_event_by(&mut self, next_tick: Time) {
        self.next_tick = next_tick;
    }

    pub(crate) fn epoch(&self) -> PauseEpoch {
        self.epoch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn a_pause_shows_before_the_node_wakes_and_counts_once() {
        let start = Time::default();
        let mut detector = PauseDetector::new(start);
        detector.expect_event_by(start + millis(100));
        let before = detector.epoch_at(start);
        assert_eq!(
            detector.epoch_at(start + millis(400)),
            before,
            "a hiccup is no pause"
        );

        let woken = start + millis(5000);
        let after = detector.epoch_at(woken);
        assert_ne!(after, before);
        assert_eq!(detector.observe(start, woken), millis(125));
        assert_eq!(detector.observe(woken, woken + millis(1)), millis(1));
        assert_eq!(detector.epoch_at(woken + millis(1)), after);
    }
}
