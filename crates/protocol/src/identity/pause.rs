//! The one place that notices a pause.
//!
//! A process cannot see itself stand still. It can only see, afterwards, that it is late for a tick. Whatever
//! stopped it (a signal, a starved processor, a suspended or reverted machine) looks the same from here.
//!
//! The clock that the node's patience goes by leaves pauses out. It also runs slow while the node is **starved**, and mostly
//! waits for a processor. All that the node asks for is then late, and its peers often share the machine or the overload. To
//! turn to others, raise alarms and make holders would only add to the work. With a slow clock it does what a prompt node would.
//! The same goes for a node that stays **saturated**, with never a moment to spare.
//!
//! Catching up and pulls have a clock of their own, the **work clock**, which only starvation slows. They are what ends many an
//! overload, and the pacer already keeps them to a small share of the time that the node gets.

use std::time::Duration;

use crate::Time;
use crate::timing::identity::{HICCUP, PAUSE};

/// A node is starved if it waits for a processor for more than this share of its time.
const STARVED_FROM: f64 = 0.5;
/// The least rate of its clock.
const SLOWEST: f64 = 1.0 / 128.0;

/// A node is saturated if it runs, or waits for a processor, for more than this share of its time.
const SATURATED_FROM: f64 = 0.85;
/// Its clock is not slowed for so long, since bursts are common. After that its rate halves in each such time, and doubles twice as fast once it has time to spare.
const BURST: Duration = Duration::from_millis(100);

/// How many times a process has been paused. Two that differ have a pause between them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PauseEpoch(u64);

/// Tells the [`PauseEpoch`] at any moment until the node's next event, even before the node has woken.
#[derive(Debug, Clone, Copy)]
pub struct PauseDetector {
    epoch: PauseEpoch,
    next_tick: Time,
    /// The share of the time that counts as running.
    rate: f64,
    /// The same for the work clock.
    work_rate: f64,
    /// The most that saturation leaves of that. It is above 1 while a burst may still pass.
    ceiling: f64,
}

impl PauseDetector {
    pub(crate) fn new(now: Time) -> Self {
        Self {
            epoch: PauseEpoch::default(),
            next_tick: now,
            rate: 1.0,
            work_rate: 1.0,
            ceiling: 2.0,
        }
    }

    pub fn epoch_at(&self, now: Time) -> PauseEpoch {
        PauseEpoch(self.epoch.0 + u64::from(now - self.next_tick > PAUSE))
    }

    /// Takes note of an event at `now`, which follows one at `previous`. Returns how much of the time between
    /// the two the node was running, as far as it can tell: by the clock of its patience, and by the work clock.
    pub(crate) fn observe(&mut self, previous: Time, now: Time) -> [Duration; 2] {
        let running = [self.rate, self.work_rate].map(|rate| {
            let passed = ((now - previous).as_micros() as f64 * rate).ceil();
            Duration::from_micros(passed as u64).min((self.next_tick - previous) + HICCUP)
        });
        self.epoch = self.epoch_at(now);
        self.next_tick = self.next_tick.max(now);
        running
    }

    /// The node has had no time to spare in this share of a `window`. Call it before [`Self::note_wait`].
    pub(crate) fn note_load(&mut self, share: f64, window: Duration) {
        let bursts = (window.as_millis() / BURST.as_millis()).clamp(1, 8) as i32;
        let factor: f64 = if share > SATURATED_FROM { 0.5 } else { 4.0 };
        self.ceiling = (self.ceiling * factor.powi(bursts)).clamp(SLOWEST, 2.0);
    }

    /// The node has lately waited for a processor for this share of its time. Says whether that, or the last, makes it starved.
    pub(crate) fn note_wait(&mut self, share: f64) -> bool {
        self.work_rate = ((1.0 - share) / (1.0 - STARVED_FROM)).clamp(SLOWEST, 1.0);
        let rate = self.work_rate.min(self.ceiling);
        std::mem::replace(&mut self.rate, rate).min(rate) < 1.0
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
        assert_eq!(detector.observe(start, woken), [millis(125); 2]);
        assert_eq!(detector.observe(woken, woken + millis(1)), [millis(1); 2]);
        assert_eq!(detector.epoch_at(woken + millis(1)), after);
    }

    #[test]
    fn a_burst_slows_no_clock_and_saturation_does_only_while_it_lasts() {
        let mut detector = PauseDetector::new(Time::default());
        let rates = [1.0, 0.8, 1.0, 1.0, 1.0, 1.0, 0.8, 0.8].map(|share| {
            detector.note_load(share, BURST);
            detector.note_wait(0.0);
            assert_eq!(detector.work_rate, 1.0);
            detector.rate
        });
        assert_eq!(rates, [1.0, 1.0, 1.0, 0.5, 0.25, 0.125, 0.5, 1.0]);
    }

    #[test]
    fn only_a_node_that_mostly_waits_has_a_slow_clock_and_it_still_notices_a_pause() {
        let start = Time::default();
        for (share, micros) in [(0.0, 16_000), (0.5, 16_000), (0.875, 4000), (1.5, 125)] {
            let mut detector = PauseDetector::new(start);
            assert_eq!(detector.note_wait(share), share > 0.5);
            let running = detector.observe(start, start + millis(16));
            assert_eq!(running, [Duration::from_micros(micros); 2]);
            assert_ne!(detector.epoch_at(start + millis(400)), detector.epoch());
        }
    }
}
