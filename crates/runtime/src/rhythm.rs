//! How long a busy node lets work gather before it does it.
//!
//! Waking a thread, sending a packet and syncing the disk each cost about as much as a request does, and a node
//! that answers every event at once pays for them nearly every time. So a busy node sleeps out a short period from one
//! turn to the next, and leaves a longer one between syncs. Both are small shares of the round trip between data
//! centers. Where that is short, or requests are few, the node does not wait at all.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cartwheel_protocol::Time;
use tokio::runtime::{Builder, Runtime};

use crate::clock;

const WINDOW: Duration = Duration::from_millis(100);
/// A shorter sleep costs as much as it saves.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);
/// For files other than the store's, names to resolve and large answers to render. They end when idle.
const BLOCKING_THREADS: usize = 16;

/// A node with fewer requests a second has CPU to spare, and would gather too little to be worth the wait.
const BUSY_FROM: f64 = 1000.0;
/// The same for the pieces of work that peers bring. The owner of a cart that is used through every node may have few clients.
const BUSY_FOR_PEERS_FROM: f64 = 2000.0;
/// A busier node's turns grow longer by themselves.
const LONGEST_TURN: Duration = Duration::from_millis(1);
/// A write waits for one sync, and for the rest of the one before.
const LONGEST_BETWEEN_SYNCS: Duration = Duration::from_millis(8);
/// A request to another data center meets about three turns, and waits half a period for each.
const TURNS_IN_A_ROUND_TRIP: u32 = 10;
/// Only writes meet a sync.
const SYNCS_IN_A_ROUND_TRIP: u32 = 3;
/// With a shorter round trip, the periods would be below what the timers can keep.
const SHORTEST_ROUND_TRIP: Duration = Duration::from_millis(4);

/// While the disk's threads are behind, the node leaves them one part of its time in so many.
const PARTS_FOR_THE_DISK: u32 = 4;
/// The disk's word on that comes with each commit, and holds for so long.
const DISKS_WORD_LASTS: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_millis(2);

/// The periods that are in force, and the count from which the next are chosen.
#[derive(Default)]
pub struct Rhythm {
    /// Shared with the runtime, which does the sleeping.
    turn_micros: Arc<AtomicU64>,
    /// How long the runtime has been parked in this window.
    idle_micros: Arc<AtomicU64>,
    idle_share: f64,
    between_syncs: Duration,
    window_began: Time,
    requests: u32,
    pieces: usize,
    is_busy: bool,
    is_disk_behind_until: Time,
    /// When the last rest for the disk was reckoned to end.
    rested: Time,
}

impl Rhythm {
    /// The runtime for the node's one thread. It sleeps only when no task has anything to do, and
    /// then sleeps through events: not being woken by each is the point.
    pub fn runtime(&self) -> io::Result<Runtime> {
        let (period, woke) = (self.turn_micros.clone(), Arc::new(AtomicU64::default()));
        let awake_since = woke.clone();
        let (idle, parked) = (self.idle_micros.clone(), Arc::new(AtomicU64::default()));
        let idle_since = parked.clone();
        let note_waking = move || {
            let now = clock::now().as_micros();
            woke.store(now, Relaxed);
            idle.fetch_add(now.saturating_sub(idle_since.load(Relaxed)), Relaxed);
        };
        let sleep_out_the_period = move || {
            let now = clock::now();
            parked.store(now.as_micros(), Relaxed);
            let rest = Time::from_micros(awake_since.load(Relaxed) + period.load(Relaxed)) - now;
            if rest >= SHORTEST_SLEEP {
                std::thread::sleep(rest);
            }
        };
        Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(BLOCKING_THREADS)
            .on_thread_park(sleep_out_the_period)
            .on_thread_unpark(note_waking)
            .build()
    }

    pub(crate) fn finished(&mut self) {
        self.requests += 1;
    }

    pub(crate) fn worked(&mut self, pieces: usize) {
        self.pieces += pieces;
    }

    /// `round_trip` is the longest, when nothing is queued. Queues gather work by themselves.
    pub(crate) fn review(&mut self, now: Time, round_trip: impl FnOnce() -> Duration) {
        let window = now - self.window_began;
        if window < WINDOW {
            return;
        }
        let (rate, round_trip) = (
            f64::from(self.requests) / window.as_secs_f64(),
            round_trip(),
        );
        self.is_busy = rate >= BUSY_FROM;
        self.idle_share =
            Duration::from_micros(self.idle_micros.swap(0, Relaxed)).div_duration_f64(window);
        let works_for_peers = self.pieces as f64 / window.as_secs_f64() >= BUSY_FOR_PEERS_FROM;
        let spare = match (self.is_busy || works_for_peers) && round_trip >= SHORTEST_ROUND_TRIP {
            true => round_trip,
            false => Duration::ZERO,
        };
        let turn = LONGEST_TURN.min(spare / TURNS_IN_A_ROUND_TRIP);
        self.turn_micros.store(turn.as_micros() as u64, Relaxed);
        self.between_syncs = LONGEST_BETWEEN_SYNCS.min(spare / SYNCS_IN_A_ROUND_TRIP);
        (self.window_began, self.requests, self.pieces) = (now, 0, 0);
    }

    pub(crate) fn note_disk(&mut self, now: Time, is_behind: bool) {
        self.is_disk_behind_until = now + DISKS_WORD_LASTS * u32::from(is_behind);
    }

    /// How long to sleep now. The disk's threads are so nice that they get little but idle time, and cannot be made less so.
    pub(crate) fn rest_for_the_disk(&mut self, now: Time) -> Option<Duration> {
        let owed = 1.0 / f64::from(PARTS_FOR_THE_DISK) - self.idle_share();
        if now >= self.is_disk_behind_until || owed <= 0.0 {
            self.rested = now;
            return None;
        }
        let rest = (now - self.rested).mul_f64(owed / (1.0 - owed));
        (rest >= SHORTEST_SLEEP).then(|| {
            self.rested = now + rest.min(LONGEST_REST);
            rest.min(LONGEST_REST)
        })
    }

    /// Whether the last window had many requests, however short the links are.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Of the last window. A node with few requests may give all its time to other work, so it counts as idle.
    pub(crate) fn idle_share(&self) -> f64 {
        if self.is_busy { self.idle_share } else { 1.0 }
    }

    pub(crate) fn between_syncs(&self) -> Duration {
        self.between_syncs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The two periods in microseconds, after a window with requests at this rate.
    fn periods_after(round_trip_micros: u64, requests_a_second: u32) -> (u64, u128) {
        let mut rhythm = Rhythm::default();
        (0..requests_a_second / 10).for_each(|_| rhythm.finished());
        rhythm.review(Time::default() + WINDOW, || {
            Duration::from_micros(round_trip_micros)
        });
        (
            rhythm.turn_micros.load(Relaxed),
            rhythm.between_syncs().as_micros(),
        )
    }

    #[test]
    fn a_node_with_no_idle_time_rests_a_quarter_of_it_while_its_disk_is_behind() {
        let (mut rhythm, mut now) = (Rhythm::default(), Time::default() + WINDOW);
        (0..1000).for_each(|_| rhythm.finished());
        rhythm.review(now, || Duration::ZERO);
        let mut millis_rested = |is_behind| {
            let (began, mut rested) = (now, Duration::ZERO);
            rhythm.note_disk(now, is_behind);
            while now - began < 2 * DISKS_WORD_LASTS {
                now += Duration::from_millis(3);
                let rest = rhythm.rest_for_the_disk(now).unwrap_or_default();
                (now, rested) = (now + rest, rested + rest);
            }
            rested.as_millis().div_ceil(10) * 10
        };
        assert_eq!([false, true].map(&mut millis_rested), [0, 250]);
    }

    #[test]
    fn a_node_that_is_busy_only_for_its_peers_lets_their_work_gather() {
        let between_syncs = |pieces| {
            let mut rhythm = Rhythm::default();
            rhythm.worked(pieces);
            rhythm.review(Time::default() + WINDOW, || Duration::from_millis(28));
            rhythm.between_syncs().as_millis()
        };
        assert_eq!([50, 400].map(between_syncs), [0, 8]);
    }

    #[test]
    fn only_many_requests_and_slow_links_make_a_node_wait() {
        assert_eq!(periods_after(28_000, 0), (0, 0));
        assert_eq!(periods_after(28_000, 500), (0, 0));
        assert_eq!(periods_after(28_000, 2000), (1000, 8000));
        assert_eq!(periods_after(28_000, 50_000), (1000, 8000));
        assert_eq!(periods_after(6_000, 50_000), (600, 2000));
        assert_eq!(periods_after(100, 50_000), (0, 0));
    }
}
