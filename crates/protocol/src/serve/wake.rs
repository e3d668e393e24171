//! One timer for all the requests of a kind.

use std::time::Duration;

use crate::Time;
use crate::time::millis;

/// Requests are looked through no more often than this, however many have a deadline.
const SHORTEST_PAUSE: Duration = millis(5);
/// Nor more often than this allows for each. So that takes a small share of the processor, however many a cut has stalled.
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(10);
/// A starved node takes longer over them, and then rests for so many times as long as it took.
const REST_PER_LOOK: u32 = 8;
/// While no peer's standing changes, the pause is so many times longer still, up to a limit. In an overload some request's time has
/// always come, and looking at them all would take a tenth of the processor.
const REST_IF_UNCHANGED: u32 = 7;
const LONGEST_REST_IF_UNCHANGED: Duration = millis(50);

/// The earliest time at which some request has more to do, even if nothing happens.
#[derive(Default)]
pub(crate) struct Wake {
    at: Option<Time>,
    last: Time,
    rests_until: Time,
    /// The further rest, which a change ends.
    rest_if_unchanged: Duration,
    /// The next event shows how long the last look can have taken.
    is_untimed: bool,
    /// The earliest that has been named since the last [look](Self::begin_look) began.
    named: Option<Time>,
    /// Some peer's standing has changed since all requests were looked at.
    has_news: bool,
}

/// When one request is next to be looked at. It lies beside the request, which is then left cold until that time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Due {
    at: Option<Time>,
    /// It need not be looked at sooner if a peer's standing changes.
    pub ignores_news: bool,
}

impl Wake {
    pub fn by(&mut self, at: Time) {
        self.named = Some(self.named.map_or(at, |earlier| earlier.min(at)));
        let at = at.max(self.last + SHORTEST_PAUSE);
        self.at = Some(self.at.map_or(at, |earlier| earlier.min(at)));
    }

    pub fn begin_look(&mut self) {
        self.named = None;
    }

    /// Gives the earliest time that one request has named since its look began.
    pub fn end_look(&self) -> Due {
        Due {
            at: self.named,
            ignores_news: false,
        }
    }

    /// While all requests are gone through: whether this one can be left alone.
    pub fn passes_over(&mut self, due: Due) -> bool {
        let passes = (due.ignores_news || !self.has_news) && due.at.is_none_or(|at| self.last < at);
        (due.at.filter(|_| passes).into_iter()).for_each(|at| self.by(at));
        passes
    }

    /// So many requests have just been gone through.
    pub fn rest(&mut self, requests: usize) {
        const FREE: usize = 100;
        let pause = PAUSE_PER_REQUEST * requests.saturating_sub(FREE) as u32;
        self.rests_until = self.last + pause;
        self.rest_if_unchanged = (pause * REST_IF_UNCHANGED).min(LONGEST_REST_IF_UNCHANGED);
        (self.is_untimed, self.has_news) = (true, false);
    }

    /// If it says so, look at every request, and have each name its time again.
    pub fn is_due(&mut self, now: Time, is_reviewing: bool) -> bool {
        if now > self.last && std::mem::take(&mut self.is_untimed) {
            let took = now.min(self.rests_until) - self.last;
            self.rests_until = self.rests_until.max(now + took * REST_PER_LOOK);
        }
        if is_reviewing {
            (self.at, self.rest_if_unchanged) = (Some(now), Duration::ZERO);
            self.has_news = true;
        }
        let earliest = self.rests_until + self.rest_if_unchanged;
        let is_due = self.at.is_some_and(|at| at.max(earliest) <= now);
        if is_due {
            (self.at, self.last) = (None, now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_left_alone_until_its_time_or_news_that_it_heeds() {
        let (mut wake, at) = (Wake::default(), |it| Time::default() + millis(it));
        let [soon, late, mut deaf] = [10, 50, 50].map(|time| {
            wake.begin_look();
            wake.by(at(time));
            wake.end_look()
        });
        deaf.ignores_news = true;
        let mut go_through = |time, has_news, dues: &[Due]| {
            assert!(wake.is_due(at(time), has_news));
            let passed = Vec::from_iter(dues.iter().map(|it| wake.passes_over(*it)));
            wake.rest(dues.len());
            passed
        };
        assert_eq!(go_through(10, false, &[soon, late]), [false, true]);
        assert_eq!(go_through(20, true, &[late, deaf]), [false, true]);
        assert_eq!(go_through(50, false, &[deaf]), [false]);
    }

    #[test]
    fn looks_take_a_small_share_of_a_nodes_time_even_if_it_is_starved() {
        for micros_each in [1, 5, 20] {
            let (mut wake, mut now, mut looking) =
                (Wake::default(), Time::default(), Duration::ZERO);
            while now < Time::default() + millis(10_000) {
                if wake.is_due(now, true) {
                    wake.rest(1000);
                    looking += millis(micros_each);
                    now += millis(micros_each);
                }
                now += Duration::from_micros(10);
            }
            assert!(looking < millis(2500), "{looking:?} at {micros_each} µs");
        }
    }
}
