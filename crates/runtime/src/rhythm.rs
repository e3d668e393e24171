//! How long a busy node lets work gather before it does it.
//!
//! Waking a thread, sending a packet and syncing the disk each cost about as much as a request does,
//! and a node that answers every event at once pays for them nearly every time. So while requests are
//! many, and slow anyway because of the links, it sleeps out a short period from one turn to the next,
//! and leaves a longer one between syncs. Both are small shares of the latency that its clients see.
//! Where that is low, or requests are few, it does not wait at all.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cartwheel_protocol::Time;
use tokio::runtime::{Builder, Runtime};

use crate::clock;

const WINDOW: Duration = Duration::from_millis(100);
/// With requests further apart than this, a period would gather too little to be worth it.
const BUSY_GAP: Duration = Duration::from_millis(1);
/// A request that took longer counts as this long, so that a few timeouts do not slow the rest.
const LONGEST_SAMPLE: Duration = Duration::from_millis(30);
/// A shorter sleep costs as much as it saves.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);
/// For files other than the store's, names to resolve and large answers to render. They end when idle.
const BLOCKING_THREADS: usize = 16;

/// A request meets about three turns, and waits half a period for each.
const TURN: Period =
    Period { latency_over: 10, range: Duration::from_micros(200)..=Duration::from_millis(1) };
/// Only writes meet a sync. The timer that ends this period is good to a millisecond.
const SYNC: Period = Period { latency_over: 3, range: Duration::from_millis(2)..=Duration::from_millis(4) };

/// A share of the mean latency: nothing if that is below the range, and never above it.
struct Period {
    latency_over: u32,
    range: RangeInclusive<Duration>,
}

impl Period {
    fn at(&self, latency: Duration) -> Duration {
        let period = (latency / self.latency_over).min(*self.range.end());
        if self.range.contains(&period) { period } else { Duration::ZERO }
    }
}

#[derive(Default)]
pub struct Rhythm {
    /// Shared with the runtime, which does the sleeping.
    turn_micros: Arc<AtomicU64>,
    between_syncs: Duration,
    window_began: Time,
    requests: u32,
    waited: Duration,
}

impl Rhythm {
    /// The runtime for the node's one thread. It sleeps only when no task has anything to do, and
    /// then sleeps through events: not being woken by each is the point.
    pub fn runtime(&self) -> io::Result<Runtime> {
        let (period, woke) = (self.turn_micros.clone(), Arc::new(AtomicU64::default()));
        let awake_since = woke.clone();
        let sleep_out_the_period = move || {
            let rest = Time::from_micros(awake_since.load(Relaxed) + period.load(Relaxed)) - clock::now();
            if rest >= SHORTEST_SLEEP {
                std::thread::sleep(rest);
            }
        };
        Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(BLOCKING_THREADS)
            .on_thread_park(sleep_out_the_period)
            .on_thread_unpark(move || woke.store(clock::now().as_micros(), Relaxed))
            .build()
    }

    pub(crate) fn finished(&mut self, latency: Duration) {
        self.requests += 1;
        self.waited += latency.min(LONGEST_SAMPLE);
    }

    /// Latency beyond the longest `round_trip` comes from queues, and those gather work by themselves.
    pub(crate) fn review(&mut self, now: Time, round_trip: impl FnOnce() -> Duration) {
        let window = now - self.window_began;
        if window < WINDOW {
            return;
        }
        let is_busy = BUSY_GAP * self.requests >= window;
        let latency = if is_busy { round_trip().min(self.waited / self.requests) } else { Duration::ZERO };
        self.turn_micros.store(TURN.at(latency).as_micros() as u64, Relaxed);
        self.between_syncs = SYNC.at(latency);
        (self.window_began, self.requests, self.waited) = (now, 0, Duration::ZERO);
    }

    pub(crate) fn between_syncs(&self) -> Duration {
        self.between_syncs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The two periods in microseconds, after a window with these requests.
    fn periods_after(round_trip_micros: u64, requests: &[(u32, u64)]) -> (u64, u128) {
        let mut rhythm = Rhythm::default();
        for &(count, micros) in requests {
            (0..count).for_each(|_| rhythm.finished(Duration::from_micros(micros)));
        }
        rhythm.review(Time::default() + WINDOW, || Duration::from_micros(round_trip_micros));
        (rhythm.turn_micros.load(Relaxed), rhythm.between_syncs().as_micros())
    }

    #[test]
    fn only_many_slow_requests_make_a_node_wait() {
        assert_eq!(periods_after(28_000, &[]), (0, 0));
        assert_eq!(periods_after(28_000, &[(50, 20_000)]), (0, 0));
        assert_eq!(periods_after(28_000, &[(5000, 500), (50, 2_000_000)]), (0, 0));
        assert_eq!(periods_after(28_000, &[(5000, 3_000)]), (300, 0));
        assert_eq!(periods_after(28_000, &[(1000, 20_000)]), (1000, 4000));
        assert_eq!(periods_after(100, &[(1000, 20_000)]), (0, 0));
    }
}
