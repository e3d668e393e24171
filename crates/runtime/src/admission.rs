//! How many of its clients' requests a node takes on.
//!
//! Overload is to wait at the door, in order, where it costs nothing and slows the senders down. Inside, a write that waits
//! for long is made short. Overload shows as a **queue**: the node is behind with its work or late for its turns, or requests wait
//! for the credit of peers that answer. While there is one and requests are slow, the node holds only as many as it finishes in good time.
//!
//! Slowness alone is no sign of it. So requests that wait for a cut, a paused peer or a slow disk keep no others out, until the
//! node has no [room](cartwheel_protocol::Node::room).

use std::time::Duration;

use cartwheel_protocol::Time;

const WINDOW: Duration = Duration::from_millis(100);
/// The mean wait that is put up with, beyond two round trips.
const QUEUEING: Duration = Duration::from_millis(100);
/// A node that is later than this for a turn has been waiting for a processor.
const LATE_TURN: Duration = Duration::from_millis(25);
const LOWEST_LIMIT: usize = 64;
/// Each request that is answered in half the time allowed makes room for so many more. So the limit triples in a round trip.
const ROOM_FROM_A_PROMPT_ANSWER: usize = 2;
/// With so many waiting for credit the door closes at once, before any of them has shown how long it takes.
const MOST_AWAITING_CREDIT: usize = 512;
/// A write makes about ten pieces of work, all nodes together. So nodes that admit one for so many still catch up, and one
/// that its peers keep busy still serves its own clients.
const WORK_FOR_EACH_REQUEST: usize = 16;

/// How a node stands when its time for work is up.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub pieces_worked: usize,
    pub is_behind: bool,
    /// Of the present turn.
    pub lateness: Duration,
    pub awaiting_credit: usize,
    pub is_awaiting_a_cut: bool,
    pub under_way: usize,
}

pub(crate) struct Admission {
    limit: usize,
    /// How long a request may take.
    allowed: Duration,
    window: Window,
}

#[derive(Default)]
struct Window {
    began: Time,
    had_queue: bool,
    /// More than the lowest limit were under way.
    was_crowded: bool,
    /// Then it says nothing that none was answered. Those that come meanwhile are best prepared while the node is idle.
    has_awaited_a_cut: bool,
    answered: u32,
    took: Duration,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            limit: usize::MAX,
            allowed: QUEUEING,
            window: Window::default(),
        }
    }

    /// How many requests may come in before the node next works.
    pub fn room(&mut self, load: Load) -> usize {
        self.window.had_queue |=
            load.is_behind || load.lateness > LATE_TURN || load.awaiting_credit > 0;
        self.window.was_crowded |= load.under_way > LOWEST_LIMIT;
        self.window.has_awaited_a_cut |= load.is_awaiting_a_cut;
        let room = (self.limit.saturating_sub(load.under_way))
            .min(MOST_AWAITING_CREDIT.saturating_sub(load.awaiting_credit));
        match load.is_behind {
            true => room.min(load.pieces_worked.div_ceil(WORK_FOR_EACH_REQUEST)),
            false => room,
        }
    }

    pub fn answered(&mut self, took: Duration) {
        self.window.answered += 1;
        self.window.took += took;
        if took < self.allowed / 2 {
            self.limit = self.limit.saturating_add(ROOM_FROM_A_PROMPT_ANSWER);
        }
    }

    /// `round_trip` is the longest, when nothing is queued.
    pub fn review(&mut self, now: Time, round_trip: impl FnOnce() -> Duration) {
        let length = now - self.window.began;
        if length < WINDOW {
            return;
        }
        let last = std::mem::take(&mut self.window);
        self.window.began = now;
        self.allowed = 2 * round_trip() + QUEUEING;
        let allowed = self.allowed * last.answered;
        let is_stuck = last.answered == 0 && last.was_crowded && !last.has_awaited_a_cut;
        if !last.had_queue {
            self.limit = self.limit.saturating_mul(2);
        } else if last.took > allowed || is_stuck {
            // Little's law.
            self.limit = LOWEST_LIMIT.max(allowed.div_duration_f64(length) as usize);
        } else if last.answered > 0 {
            self.limit = self.limit.saturating_add(self.limit / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A node with twenty requests a millisecond at its door.
    struct Trial {
        admission: Admission,
        now: Time,
        inside: VecDeque<Time>,
        /// Further ones wait for credit.
        credit: usize,
        lateness: Duration,
        admitted: usize,
    }

    impl Trial {
        fn with_credit_for(credit: usize) -> Self {
            Self {
                admission: Admission::new(),
                now: Time::default(),
                inside: VecDeque::new(),
                credit,
                lateness: Duration::ZERO,
                admitted: 0,
            }
        }

        /// Serves so many each millisecond, none sooner than `least`. Gives the longest latency.
        fn run(&mut self, millis: u32, per_milli: usize, least: Duration) -> Duration {
            let mut longest = Duration::ZERO;
            self.admitted = 0;
            for _ in 0..millis {
                self.now += MS;
                self.admission.review(self.now, || 20 * MS);
                for _ in 0..per_milli {
                    if let Some(since) = self.inside.pop_front_if(|it| self.now - *it >= least) {
                        self.admission.answered(self.now - since);
                        longest = longest.max(self.now - since);
                    }
                }
                let room = self.admission.room(Load {
                    awaiting_credit: self.inside.len().saturating_sub(self.credit),
                    under_way: self.inside.len(),
                    lateness: self.lateness,
                    ..Load::default()
                });
                self.inside.extend(vec![self.now; room.min(20)]);
                self.admitted += room.min(20);
            }
            longest
        }
    }

    #[test]
    fn an_overload_waits_at_the_door_until_it_ends() {
        let mut trial = Trial::with_credit_for(100);
        trial.run(1000, 2, 20 * MS);
        let longest = trial.run(5000, 2, 20 * MS);
        assert!(longest < 230 * MS, "{longest:?}");
        assert!(trial.admitted > 9800, "{} of 10,000", trial.admitted);
        trial.credit = usize::MAX;
        trial.run(300, 100, 20 * MS);
        trial.run(1000, 100, 20 * MS);
        assert_eq!(trial.admitted, 20_000);
    }

    #[test]
    fn requests_that_wait_for_credit_are_never_forgotten() {
        let mut trial = Trial::with_credit_for(100);
        trial.run(10_000, 0, 20 * MS);
        assert_eq!(trial.admitted, 100 + MOST_AWAITING_CREDIT);
    }

    #[test]
    fn requests_that_wait_for_a_cut_or_a_slow_disk_keep_no_others_out() {
        for wait in [300, 700, 1750] {
            let mut trial = Trial::with_credit_for(usize::MAX);
            trial.run(10_000, 100, wait * MS);
            assert_eq!(trial.admitted, 200_000);
        }
    }

    #[test]
    fn nor_do_they_for_long_if_the_cut_comes_in_an_overload() {
        let mut trial = Trial::with_credit_for(100);
        trial.run(2000, 2, 20 * MS);
        trial.credit = usize::MAX;
        trial.run(500, 2, 1750 * MS);
        assert!(trial.admitted >= 1000, "{}", trial.admitted);
    }

    /// Each peer of a large cluster has credit to spare, and nothing is answered for seconds.
    #[test]
    fn a_starved_node_closes_its_door_before_its_first_answer_and_opens_it_soon_after() {
        let mut trial = Trial::with_credit_for(usize::MAX);
        trial.lateness = 50 * MS;
        trial.run(5000, 0, 20 * MS);
        assert!(trial.admitted <= 2000, "{}", trial.admitted);
        trial.run(200, 100, 20 * MS);
        trial.run(1000, 100, 20 * MS);
        assert_eq!(trial.admitted, 20_000);
    }

    #[test]
    fn a_busy_peer_that_delays_no_answer_closes_no_door() {
        let mut trial = Trial::with_credit_for(300);
        trial.run(5000, 100, 30 * MS);
        assert_eq!(trial.admitted, 100_000);
    }

    #[test]
    fn a_node_that_is_behind_gives_its_own_clients_a_share_of_its_work() {
        let behind = |pieces_worked| Load {
            pieces_worked,
            is_behind: true,
            ..Load::default()
        };
        assert_eq!(
            [1, 400].map(|it| Admission::new().room(behind(it))),
            [1, 25]
        );
    }

    #[test]
    fn a_cut_shuts_no_door_though_requests_wait_for_credit_and_turns_are_late() {
        let room_after = |is_awaiting_a_cut| {
            let mut admission = Admission::new();
            let load = Load {
                lateness: 2 * LATE_TURN,
                awaiting_credit: 1,
                is_awaiting_a_cut,
                under_way: 1000,
                ..Load::default()
            };
            admission.room(load);
            admission.review(Time::default() + WINDOW, || 20 * MS);
            admission.room(load)
        };
        assert_eq!(room_after(false), 0);
        assert!(room_after(true) > 0);
    }
}
