//! How fast this node takes in background work.
//!
//! Credit, in bytes, accrues at a rate that follows the foreground: it is cut when replies run late and
//! grows while it is all being used, between a floor and a ceiling. Each other data center also has a fixed
//! allowance, this node's equal share of the link's cap. Only receivers spend credit, so the cap holds
//! however many nodes have something to send.

use std::time::Duration;

use crate::{Pacing, Time};

const STARTING_RATE: f64 = (4 << 20) as f64;
/// Credit is kept for this many seconds, which bounds a burst.
const BURST: f64 = 0.05;
/// More late replies than this share, in one beat, and the rate is cut.
const LATE_SHARE: f64 = 0.02;

pub(crate) struct Pacer {
    pacing: Pacing,
    rate: f64,
    /// Either may go negative: a load's size is not always known before it comes.
    credit: f64,
    link_credit: Vec<f64>,
    refilled: Time,
    samples: u32,
    late: u32,
    ran_out: bool,
    is_strained: bool,
}

impl Pacer {
    pub fn new(pacing: Pacing, datacenters: usize, now: Time) -> Self {
        let mut pacer = Self {
            pacing,
            rate: STARTING_RATE,
            credit: 0.0,
            link_credit: vec![0.0; datacenters],
            refilled: now,
            samples: 0,
            late: 0,
            ran_out: false,
            is_strained: false,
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

    /// Whether the foreground ran late in the last beat.
    pub fn is_strained(&self) -> bool {
        self.is_strained
    }

    /// Something that clients wait for took this much longer than it had to.
    pub fn observe(&mut self, lateness: Duration) {
        self.samples = self.samples.saturating_add(1);
        self.late = self.late.saturating_add((lateness > self.pacing.tolerance).into());
    }

    /// Once a beat. Says whether it cut the rate of work that was going on.
    pub fn adjust(&mut self) -> bool {
        self.is_strained = self.late > 1 && f64::from(self.late) > LATE_SHARE * f64::from(self.samples);
        let (before, ran_out) = (self.rate, std::mem::take(&mut self.ran_out));
        (self.samples, self.late) = (0, 0);
        self.rate = match (self.is_strained, ran_out) {
            (true, _) => self.rate * 0.75,
            (false, true) => self.rate * 1.1,
            // What was safe for the last job says little about the next.
            (false, false) => self.rate + (STARTING_RATE - self.rate) * 0.01,
        };
        self.retune(self.pacing);
        ran_out && self.rate < before
    }

    /// A peer that is serving this node's fetches is running late itself.
    pub fn peer_is_strained(&mut self) {
        self.late = self.late.saturating_add(1 + self.samples / 50);
    }

    pub fn refill(&mut self, now: Time, own_dc: usize, members_in_own_dc: usize) {
        let seconds = (now - std::mem::replace(&mut self.refilled, now)).as_secs_f64();
        let accrue = |credit: &mut f64, rate: f64| *credit = (*credit + rate * seconds).min(rate * BURST);
        accrue(&mut self.credit, self.rate);
        // Half of the cap is for the other direction.
        let share =
            self.pacing.link_cap_bytes_per_second.max(1024) as f64 / 2.0 / members_in_own_dc.max(1) as f64;
        self.link_credit.iter_mut().for_each(|credit| accrue(credit, share));
        self.link_credit[own_dc] = f64::INFINITY;
    }

    pub fn has_credit(&mut self, source_dc: usize) -> bool {
        self.ran_out |= self.credit <= 0.0;
        !self.pacing.enabled || self.credit > 0.0 && self.link_credit[source_dc] > 0.0
    }

    /// Negative to give back what was set aside and not used.
    pub fn spend(&mut self, source_dc: usize, bytes: i64) {
        if self.pacing.enabled {
            self.credit -= bytes as f64;
            self.link_credit[source_dc] -= bytes as f64;
        }
    }
}
