//! How fast this node does background work.
//!
//! Credit accrues at a rate that follows the foreground: it is cut when replies run late or the node has
//! no time to spare, and grows while it is all being used, between a floor and a ceiling. It is counted in bytes taken in. Work that moves few
//! bytes is charged as the bytes that would take as long, or it would have no pace at all.
//!
//! A pull must also read all that its source logs meanwhile, and no fixed floor keeps up with every rate of writes. So writes
//! **earn** credit of their own, which pays only for that.

use std::time::Duration;

use super::arrears::Arrears;
use crate::{Pacing, Time};

/// What each row costs, from timing them: a byte is some 40 ns.
pub(crate) mod cost {
    use crate::store::Parcel;

    /// Beginning a scan. After an outage, a stand-in has a few hints in each of thousands of partitions.
    pub const SOUGHT: i64 = 768;
    /// A walk's request for rows begins one at each end, which mostly has to wait for the device and begin again.
    pub const FETCHED: i64 = 4 * SOUGHT;
    pub const SCANNED: i64 = 16;
    pub const RELEASED: i64 = 96;
    pub const KEPT: i64 = 96;
    /// A read and a write, with this node's share of serving those of the other owners.
    pub const SWEPT: i64 = 4096;

    pub fn of_keeping(parcels: &[Parcel]) -> i64 {
        parcels
            .iter()
            .map(|parcel| KEPT.max(parcel.bytes() as i64))
            .sum()
    }
}

/// What each step of a pull takes of a [slice](Pacer::has_time), in microseconds.
pub(crate) mod time {
    pub const SLICE: usize = 500;
    /// Sending one, merging it or letting go of it.
    pub const ROW: usize = 8;
    pub const LOOKUP: usize = 2;
    pub const SEEK: usize = 16;

    /// Merging a row of so many bytes. A busy cart has kilobytes.
    pub fn of_merging(bytes: usize) -> usize {
        ROW + bytes / 64
    }

    pub fn of_scanning(rows: usize) -> usize {
        SEEK + rows
    }
}

/// What a byte earns that is added to a peer's log. That pays for reading it nearly three times.
const EARNED_PER_BYTE: u64 = 2;
/// Enough for a few pages. Reading them takes milliseconds.
const MOST_EARNED: u64 = 256 << 10;
const STARTING_RATE: f64 = (4 << 20) as f64;
/// Credit is kept for this many seconds, which bounds a burst.
const BURST: f64 = 0.025;
/// More late replies than this share, in one beat, and the rate is cut.
const LATE_SHARE: f64 = 0.02;
/// It is also cut if a node with many clients is idle for less than this share of its time.
const LEAST_IDLE_SHARE: f64 = 0.2;
/// Or for less than this, unless a vote waits for the work. With less to spare, a pause of the machine takes long to make up for.
const USUAL_IDLE_SHARE: f64 = 0.3;
/// With less than this, the next job begins at the floor. The starting rate would stall clients for the beats that it takes to cut it.
const AMPLE_IDLE_SHARE: f64 = 0.7;
/// Sending a row takes a fraction of the time that merging it does. So a strained source holds a pull to so many floors.
const FLOORS_OF_A_SOURCE: f64 = 4.0;

pub(crate) struct Pacer {
    pacing: Pacing,
    rate: f64,
    /// It may go negative: a load's size is not always known before it comes.
    credit: f64,
    earned: u64,
    /// How much of the present slice has been used.
    time_taken: usize,
    arrears: Arrears,
    refilled: Time,
    samples: u32,
    late: u32,
    ran_out: bool,
    is_strained: bool,
    has_strained_source: bool,
    idle_share: f64,
}

impl Pacer {
    pub fn new(pacing: Pacing, now: Time) -> Self {
        let mut pacer = Self {
            pacing,
            rate: STARTING_RATE,
            credit: 0.0,
            earned: 0,
            time_taken: 0,
            arrears: Arrears::default(),
            refilled: now,
            samples: 0,
            late: 0,
            ran_out: false,
            is_strained: false,
            has_strained_source: false,
            idle_share: 1.0,
        };
        pacer.retune(pacing);
        pacer
    }

    pub fn retune(&mut self, pacing: Pacing) {
        self.pacing = pacing;
        self.rate = self
            .rate
            .min(pacing.ceiling_bytes_per_second as f64)
            .max(pacing.floor_bytes_per_second.max(1024) as f64);
    }

    pub fn pacing(&self) -> Pacing {
        self.pacing
    }

    pub fn rate(&self) -> u64 {
        self.rate as u64
    }

    /// Whether the foreground ran late in the last beat, or left no time to spare.
    pub fn is_strained(&self) -> bool {
        self.is_strained
    }

    /// Something that clients wait for took this much longer than it had to.
    pub fn observe(&mut self, lateness: Duration) {
        self.samples = self.samples.saturating_add(1);
        self.late = self
            .late
            .saturating_add((lateness > self.pacing.tolerance).into());
    }

    pub fn set_idle_share(&mut self, share: f64) {
        self.idle_share = share;
    }

    /// Whether clients take a good part of the node's time.
    pub fn is_busy(&self) -> bool {
        self.idle_share < AMPLE_IDLE_SHARE
    }

    /// Once a beat. Says whether it cut the rate of work that was going on.
    pub fn adjust(&mut self, is_vote_awaited: bool) -> bool {
        let is_late = self.late > 1 && f64::from(self.late) > LATE_SHARE * f64::from(self.samples);
        self.is_strained = is_late || self.idle_share < LEAST_IDLE_SHARE;
        let (before, ran_out) = (self.rate, std::mem::take(&mut self.ran_out));
        (self.samples, self.late) = (0, 0);
        let is_tight = !is_vote_awaited && self.idle_share < USUAL_IDLE_SHARE;
        self.rate = match (self.is_strained || is_tight, ran_out) {
            (true, _) => self.rate * 0.75,
            (false, true) => self.rate * 1.1,
            (false, false) if self.is_busy() => self.rate * 0.9,
            // What was safe for the last job says little about the next.
            (false, false) => self.rate + (STARTING_RATE - self.rate) * 0.01,
        };
        if std::mem::take(&mut self.has_strained_source) {
            let least = FLOORS_OF_A_SOURCE * self.pacing.floor_bytes_per_second as f64;
            self.rate = self.rate.min(least.max(before * 0.75));
        }
        self.retune(self.pacing);
        ran_out && self.rate < before
    }

    /// A peer that is serving this node's pull is strained. That is not passed on, or two that pull from each other would stay so.
    pub fn source_is_strained(&mut self) {
        self.has_strained_source = true;
    }

    /// The same for a walk, whose source must scan its disk.
    pub fn peer_is_strained(&mut self) {
        self.late = self.late.saturating_add(1 + self.samples / 50);
    }

    /// Credit comes in bursts, and a peer's requests need none. So pulls also stop after half a millisecond, until the next tick.
    pub fn has_time(&self) -> bool {
        self.time_taken < time::SLICE
    }

    pub fn take_time(&mut self, micros: usize) {
        self.time_taken += micros;
    }

    /// Walks and lists keep to the slices only while clients are waiting. A node that fills an empty disk has none.
    pub fn has_time_to_walk(&self) -> bool {
        self.has_time() || !self.is_busy()
    }

    pub fn take_time_to_walk(&mut self, micros: usize) {
        self.time_taken += micros * usize::from(self.is_busy());
    }

    /// Once a tick. Gives the seconds since the last time.
    pub fn refill(&mut self, now: Time) -> f64 {
        let seconds = (now - std::mem::replace(&mut self.refilled, now)).as_secs_f64();
        self.time_taken = 0;
        self.credit = (self.arrears).share(self.rate * seconds, self.credit, self.rate * BURST);
        self.ran_out |= self.is_in_arrears();
        seconds
    }

    /// The next refill is to pay the floor for time that the node's clock has lost.
    pub fn make_up_for(&mut self, lost: Duration) {
        let share = self.pacing.floor_bytes_per_second as f64 / self.rate;
        self.refilled = self.refilled.saturating_sub(lost.mul_f64(share.min(1.0)));
    }

    pub fn has_credit(&mut self) -> bool {
        self.has_more_than(0.0)
    }

    /// For work that is in no hurry. Running out does not raise the rate, which would go on rising until replies ran late.
    pub fn has_spare_credit(&self) -> bool {
        !self.pacing.enabled || self.credit > 0.0
    }

    fn has_more_than(&mut self, least: f64) -> bool {
        self.ran_out |= self.credit <= 0.0;
        !self.pacing.enabled || self.credit > least
    }

    pub fn is_in_arrears(&self) -> bool {
        self.pacing.enabled && self.arrears.are_owed()
    }

    /// As [`Self::spend`], for rows that this node has fetched or been handed. A large one leaves it in [arrears](super::arrears).
    pub fn spend_on_load(&mut self, bytes: i64) {
        if self.pacing.enabled {
            self.credit -= self.arrears.incur(bytes);
        }
    }

    /// The logs that this node pulls have grown by about so many bytes.
    pub fn earn(&mut self, logged: u64) {
        self.earned = (self.earned + logged.min(MOST_EARNED) * EARNED_PER_BYTE).min(MOST_EARNED);
    }

    /// For comparing so many keys of a peer's log.
    pub fn spend_on_log(&mut self, keys: usize) {
        let price = cost::SCANNED as u64 * keys as u64;
        let paid = self.earned.min(price);
        self.earned -= paid;
        self.spend((price - paid) as i64);
    }

    /// Negative to give back what was set aside and not used.
    pub fn spend(&mut self, bytes: i64) {
        if self.pacing.enabled {
            self.credit -= bytes as f64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After five seconds in which no reply is late.
    fn rate(idle_share: f64, has_work: bool) -> u64 {
        rate_if(idle_share, has_work, false)
    }

    fn rate_if(idle_share: f64, has_work: bool, is_vote_awaited: bool) -> u64 {
        let mut pacer = Pacer::new(Pacing::default(), Time::default());
        pacer.set_idle_share(idle_share);
        for _ in 0..50 {
            assert!(!has_work || !pacer.has_credit());
            pacer.adjust(is_vote_awaited);
        }
        pacer.rate()
    }

    #[test]
    fn work_speeds_up_only_while_the_node_has_time_to_spare() {
        let pacing = Pacing::default();
        assert_eq!(rate(0.4, true), pacing.ceiling_bytes_per_second);
        assert_eq!(rate(0.1, true), pacing.floor_bytes_per_second);
    }

    #[test]
    fn only_work_that_a_vote_waits_for_speeds_up_with_a_quarter_of_the_time_to_spare() {
        let pacing = Pacing::default();
        assert_eq!(rate_if(0.25, true, true), pacing.ceiling_bytes_per_second);
        assert_eq!(rate_if(0.25, true, false), pacing.floor_bytes_per_second);
    }

    #[test]
    fn pulls_keep_to_the_floor_on_a_node_with_no_idle_time() {
        const ROW_BYTES: usize = 200;
        let (pacing, mut now) = (Pacing::default(), Time::default());
        let mut pacer = Pacer::new(pacing, now);
        pacer.set_idle_share(0.0);
        let mut pulled = 0;
        for tick in 0..2500_u32 {
            _ = tick.is_multiple_of(50) && pacer.adjust(false);
            now += Duration::from_millis(2);
            pacer.refill(now);
            while pacer.has_time() && pacer.has_credit() {
                pacer.take_time(time::of_merging(ROW_BYTES));
                pacer.spend_on_load(ROW_BYTES as i64);
                pulled += ROW_BYTES as u64;
            }
        }
        assert!(pulled >= 5 * pacing.floor_bytes_per_second, "{pulled}");
    }

    #[test]
    fn a_strained_source_slows_a_pull_but_does_not_make_its_puller_strained() {
        let mut pacer = Pacer::new(Pacing::default(), Time::default());
        for _ in 0..50 {
            assert!(!pacer.has_credit());
            pacer.source_is_strained();
            pacer.adjust(false);
        }
        assert_eq!(pacer.rate(), 4 * pacer.pacing.floor_bytes_per_second);
        assert!(!pacer.is_strained());
    }

    #[test]
    fn a_busy_node_begins_its_next_job_at_the_floor() {
        assert_eq!(rate(0.4, false), Pacing::default().floor_bytes_per_second);
        assert_eq!(rate(1.0, false), STARTING_RATE as u64);
    }
}
