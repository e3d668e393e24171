//! The time by which a transfer judges deadlines. It is the cluster's: this machine's wall clock is never asked.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cartwheel_admin::api::Overview;

/// Clocks that are right may differ by so many milliseconds.
const SLACK: u64 = 2000;
/// A reading is used for this long, so that it does not drift.
const LIFETIME: Duration = Duration::from_secs(60);

/// The median of the members' clocks, at some moment between two instants.
#[derive(Clone, Copy)]
pub struct Clock {
    /// Milliseconds since 1970, as all times here are.
    time: u64,
    asked: Instant,
    answered: Instant,
}

impl Clock {
    pub fn read(fetch_overview: impl FnOnce() -> Result<Overview>) -> Result<Self> {
        let asked = Instant::now();
        let overview = fetch_overview()?;
        let vitals = overview.nodes().flat_map(|node| &node.vitals);
        let mut times = Vec::from_iter(vitals.map(|vitals| vitals.clock).filter(|time| *time > 0));
        times.sort_unstable();
        let median = times.get(times.len().saturating_sub(1) / 2);
        Ok(Self {
            time: *median.context("the nodes do not tell their time; upgrade them")?,
            asked,
            answered: Instant::now(),
        })
    }

    pub fn is_old(&self) -> bool {
        self.answered.elapsed() > LIFETIME
    }

    /// No right clock shows less than this now.
    pub fn earliest(&self) -> u64 {
        (self.time + self.answered.elapsed().as_millis() as u64).saturating_sub(SLACK)
    }

    /// No right clock shows more than this now.
    pub fn latest(&self) -> u64 {
        self.time + self.asked.elapsed().as_millis() as u64 + SLACK
    }
}
