//! How many requests a node takes on at once.
//!
//! A request that waits inside the cluster is asked for again and sent to fallbacks, which adds to the load that made
//! it wait. One that waits at the door costs nothing. So when requests keep taking longer than the links explain, the
//! node admits only as many as it has been finishing in that time (Little's law), and feels its way back up.
//!
//! Nothing else must look like load, or healthy writes would queue at the door behind it. So the slowness has to last
//! and to show in most peers' replies, refusals are no evidence of it, and a request that has waited for long,
//! presumably on a dead or limping node, stops counting against the limit.
//!
//! Large values are no evidence either. They are admitted to each link by bytes, in the protocol's send windows, and
//! wait for those in nobody's way.

use std::time::Duration;

use cartwheel_protocol::{Reply, Request, Time};

const WINDOW: Duration = Duration::from_millis(250);
/// The mean queueing that is put up with, beyond two round trips: one to allocate dots, and one to store the write.
const QUEUEING: Duration = Duration::from_millis(200);
const SLOW_WINDOWS_TOLERATED: u32 = 2;
const LOWEST_LIMIT: usize = 64;

/// A request or a reply with more than this in it takes a time that depends on its size.
const BULKY_BYTES: usize = 16 << 10;

/// What the node knows of its peers.
pub(crate) struct Network {
    /// The longest between data centers, when nothing is queued.
    pub round_trip: Duration,
    /// As [`Node::has_prompt_quorum`](cartwheel_protocol::Node::has_prompt_quorum).
    pub has_prompt_quorum: bool,
}

pub(crate) fn is_bulky_request(request: &Request) -> bool {
    matches!(request, Request::Write(write) if write.edit.bytes() > BULKY_BYTES)
}

/// Whether the time that this reply took says anything about load.
pub(crate) fn tells_of_load(reply: &Reply) -> bool {
    match reply {
        Reply::Found(found) => found.bytes() - found.row.len() <= BULKY_BYTES,
        Reply::Saved(_) => true,
        Reply::Refused(_) | Reply::Inspected(_) | Reply::Listed(_) | Reply::TooLarge { .. } => {
            false
        }
    }
}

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
        Self {
            limit: highest,
            highest,
            slow_windows: 0,
            windows: Default::default(),
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn room(&self) -> usize {
        self.limit
            .saturating_sub(self.windows.iter().map(|window| window.under_way).sum())
    }

    pub fn admitted(&mut self) {
        self.windows[0].under_way += 1;
    }

    pub fn answered(&mut self, now: Time, admitted: Time, tells_of_load: bool) {
        if let Some(window) = self
            .windows
            .iter_mut()
            .find(|window| admitted >= window.began)
        {
            window.under_way = window.under_way.saturating_sub(1);
        }
        if tells_of_load {
            self.windows[0].served += 1;
            self.windows[0].took += now - admitted;
        }
    }

    pub fn review(&mut self, now: Time, network: impl FnOnce() -> Network) {
        let last = self.windows[0];
        if now - last.began < WINDOW {
            return;
        }
        self.windows = [
            Window {
                began: now,
                ..Window::default()
            },
            last,
        ];
        let Network {
            round_trip,
            has_prompt_quorum,
        } = network();
        // That nothing at all has finished is no sign of speed.
        if last.served == 0 && !has_prompt_quorum {
            return;
        }
        let allowed = 2 * round_trip + QUEUEING;
        let mean = if has_prompt_quorum {
            Duration::ZERO
        } else {
            last.took / last.served
        };
        self.slow_windows = if mean > allowed {
            self.slow_windows + 1
        } else {
            0
        };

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
        has_prompt_quorum: bool,
    }

    impl Trial {
        fn new() -> Self {
            Self {
                admission: Admission::new(4096),
                now: Time::default(),
                inside: VecDeque::new(),
                has_prompt_quorum: false,
            }
        }

        /// Serves so many each millisecond, none sooner than `least`. Gives the last one's latency.
        fn run(
            &mut self,
            millis: u32,
            per_milli: usize,
            least: Duration,
            is_refusal: bool,
        ) -> Duration {
            let mut latency = Duration::ZERO;
            for _ in 0..millis {
                self.now += MS;
                self.admission.review(self.now, || Network {
                    round_trip: 20 * MS,
                    has_prompt_quorum: self.has_prompt_quorum,
                });
                for _ in 0..per_milli {
                    if let Some(admitted) =
                        self.inside.pop_front_if(|since| self.now - *since >= least)
                    {
                        self.admission.answered(self.now, admitted, !is_refusal);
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
            assert!(
                (150 * MS..350 * MS).contains(&latency),
                "{latency:?}, where 4,096 would take 2 s"
            );
        }
        trial.run(1500, 1000, 20 * MS, false);
        assert_eq!(trial.admission.limit, 4096);
    }

    #[test]
    fn owners_that_limp_while_other_peers_are_prompt_put_no_queue_at_the_door() {
        let mut trial = Trial {
            has_prompt_quorum: true,
            ..Trial::new()
        };
        trial.run(10_000, 2, 700 * MS, false);
        assert_eq!(trial.admission.limit, 4096);
    }

    #[test]
    fn neither_a_bad_moment_nor_slow_refusals_lower_the_limit() {
        let mut trial = Trial::new();
        for (millis, least, is_refusal) in [
            (500, 20, false),
            (650, 300, false),
            (500, 20, false),
            (9000, 900, true),
        ] {
            trial.run(millis, 100, least * MS, is_refusal);
            assert_eq!(trial.admission.limit, 4096);
        }
    }
}
