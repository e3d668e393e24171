//! How many requests a node takes on at once.
//!
//! A request that waits inside the cluster is asked for again, sent to fallbacks, and in the end has its
//! acknowledgements thrown away as stale, all of which adds to the load that made it wait. One that
//! waits at the door costs nothing. So when requests keep taking longer than the links explain, the node
//! admits only as many as it has been finishing in that time (Little's law), and feels its way back up.
//!
//! A failure must not look like load. So the slowness has to last, refusals are no evidence of it, and a
//! request that has waited for long, presumably on a dead node, stops counting against the limit.

use std::time::Duration;

use cartwheel_protocol::Time;

const WINDOW: Duration = Duration::from_millis(250);
/// The mean queueing that is put up with, beyond two round trips: one for a lease, one for the write.
const QUEUEING: Duration = Duration::from_millis(200);
const SLOW_WINDOWS_TOLERATED: u32 = 2;
const LOWEST_LIMIT: usize = 64;

pub(crate) struct Admission {
    /// At `highest` it is off, and the node's own bound is the only one.
    limit: usize,
    highest: usize,
    slow_windows: u32,
    /// This window, and the one before.
    windows: [Window; 2],
}

#[derive(Default, Clone, Copy)]
struct Window {
    began: Time,
    /// Admitted during it, and not yet answered.
    under_way: usize,
    served: u32,
    took: Duration,
}

impl Admission {
    pub fn new(highest: usize) -> Self {
        Self { limit: highest, highest, slow_windows: 0, windows: Default::default() }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn room(&self) -> usize {
        self.limit.saturating_sub(self.windows.iter().map(|window| window.under_way).sum())
    }

    pub fn admitted(&mut self) {
        self.windows[0].under_way += 1;
    }

    pub fn answered(&mut self, now: Time, admitted: Time, is_refusal: bool) {
        if let Some(window) = self.windows.iter_mut().find(|window| admitted >= window.began) {
            window.under_way = window.under_way.saturating_sub(1);
        }
        if !is_refusal {
            self.windows[0].served += 1;
            self.windows[0].took += now - admitted;
        }
    }

    /// `round_trip` gives the longest between data centers, when nothing is queued.
    pub fn review(&mut self, now: Time, round_trip: impl FnOnce() -> Duration) {
        let last = self.windows[0];
        if now - last.began < WINDOW {
            return;
        }
        self.windows = [Window { began: now, ..Window::default() }, last];
        let (mean, allowed) = (last.took / last.served.max(1), 2 * round_trip() + QUEUEING);
        self.slow_windows = if mean > allowed { self.slow_windows + 1 } else { 0 };

        let limit = if mean <= allowed / 2 {
            2 * self.limit
        } else if mean <= allowed {
            self.limit + self.limit / 4
        } else if self.slow_windows > SLOW_WINDOWS_TOLERATED || self.limit < self.highest {
            (f64::from(last.served) * allowed.div_duration_f64(now - last.began)) as usize
        } else {
            self.limit
        };
        self.limit = limit.max(LOWEST_LIMIT).min(self.highest);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A node with any number of requests at its door.
    struct Trial {
        admission: Admission,
        now: Time,
        inside: VecDeque<Time>,
    }

    impl Trial {
        fn new() -> Self {
            Self { admission: Admission::new(4096), now: Time::default(), inside: VecDeque::new() }
        }

        /// Serves so many each millisecond, none sooner than `least`. Gives the last one's latency.
        fn run(&mut self, millis: u32, per_milli: usize, least: Duration, is_refusal: bool) -> Duration {
            let mut latency = Duration::ZERO;
            for _ in 0..millis {
                self.now += MS;
                self.admission.review(self.now, || 20 * MS);
                for _ in 0..per_milli {
                    if let Some(admitted) = self.inside.pop_front_if(|since| self.now - *since >= least) {
                        self.admission.answered(self.now, admitted, is_refusal);
                        latency = self.now - admitted;
                    }
                }
                for _ in 0..self.admission.room().min(4096 - self.inside.len()) {
                    self.admission.admitted();
                    self.inside.push_back(self.now);
                }
            }
            latency
        }
    }

    #[test]
    fn a_slow_cluster_has_its_queue_at_the_door_until_it_recovers() {
        let mut trial = Trial::new();
        trial.run(10_000, 2, 20 * MS, false);
        for _ in 0..20 {
            let latency = trial.run(100, 2, 20 * MS, false);
            assert!((150 * MS..350 * MS).contains(&latency), "{latency:?}, where 4,096 would take 2 s");
        }
        trial.run(1500, 1000, 20 * MS, false);
        assert_eq!(trial.admission.limit, 4096);
    }

    #[test]
    fn neither_a_bad_moment_nor_slow_refusals_lower_the_limit() {
        let mut trial = Trial::new();
        for (millis, least, is_refusal) in
            [(500, 20, false), (650, 300, false), (500, 20, false), (9000, 900, true)]
        {
            trial.run(millis, 100, least * MS, is_refusal);
            assert_eq!(trial.admission.limit, 4096);
        }
    }
}
