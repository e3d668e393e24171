//! What a run measured, in a form that adds up over threads and machines: counts and whole histograms.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::connection::Flight;
use crate::options::Load;
use crate::request::{Answer, HashCommand, Request};
use crate::ring::Ring;
use crate::workload::Outcome;

const MOST_EXAMPLES: usize = 10;

/// Microseconds, to within 1%. Stored as (value, count) pairs.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn millis(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    fn record(&mut self, micros: u64, count: u64) {
        self.0
            .record_n(micros, count)
            .expect("the histogram grows as needed");
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        pairs
            .into_iter()
            .for_each(|(micros, count)| latencies.record(micros.min(u32::MAX.into()), count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies
            .0
            .iter_recorded()
            .map(|step| (step.value_iterated_to(), step.count_at_value()))
            .collect()
    }
}

/// The requests that fell due in one window and were answered by a live coordinator in one data center.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Window {
    pub reads: Latencies,
    pub writes: Latencies,
    pub largest_context_bytes: usize,
}

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// These cover the warm-up too, unless they say otherwise.
        #[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
        pub struct Counts {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Counts {
            pub fn add(&mut self, other: &Self) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

counts! {
    preloaded,
    /// Right answers that arrived while measuring.
    measured,
    reads,
    /// Reads for which only one answer would have passed.
    exact_reads,
    /// In the shop workload, all that may have been. The same goes for writes.
    degraded_reads,
    /// The shop workload's reads that had to reflect degraded writes to their cart, as after a heal.
    reads_owed_degraded_writes,
    lines_read,
    writes,
    /// Writes that set, removed or cleared.
    edits,
    /// Each is timed as a write, and makes one operation with the write before it.
    expires,
    degraded_writes,
    /// Reads, not degraded, by a shopper whose latest add could not have been removed.
    own_adds_expected,
    own_adds_missed,
    refused,
    unanswered,
    /// Those of them that an open loop was still holding back when the run ended.
    never_sent,
    wrong,
    /// Members that did not give their CPU time at the end.
    unmetered_nodes,
    audited_carts,
    exactly_audited_carts,
    /// The audit's reads that were wrong without saying `degraded`, and were made again in case hints were on their way.
    /// With every node in reach and quorums that overlap, each is a stale read.
    stale_audits,
}

impl Counts {
    pub(crate) fn audited(&mut self, exact: bool) {
        self.audited_carts += 1;
        self.exactly_audited_carts += u64::from(exact);
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Tally {
    pub seed: u64,
    pub seconds: u64,
    /// The last window also takes what is left over.
    pub window_seconds: u64,
    pub dcs: Vec<String>,
    /// By time, then by data center.
    pub windows: Vec<Vec<Window>>,
    /// Requests whose first coordinator died under them.
    pub failed_over: Latencies,
    pub counts: Counts,
    pub server_cpu_seconds: f64,
    /// The first few wrong answers and refusals.
    pub examples: Vec<String>,
}

impl Tally {
    pub(crate) fn new(load: &Load, ring: &Ring) -> Self {
        let windows = (load.seconds / load.window).max(1) as usize;
        Self {
            seed: load.seed,
            seconds: load.seconds,
            window_seconds: load.window.min(load.seconds),
            dcs: ring.dcs.iter().map(|dc| dc.name.clone()).collect(),
            windows: vec![vec![Window::default(); ring.dcs.len()]; windows],
            failed_over: Latencies::default(),
            counts: Counts::default(),
            server_cpu_seconds: 0.0,
            examples: Vec::new(),
        }
    }

    pub(crate) fn record(
        &mut self,
        flight: &Flight,
        outcome: Outcome,
        answer: &Answer,
        dc: usize,
        now: i64,
    ) {
        let (counts, request) = (&mut self.counts, &flight.operation.request);
        match outcome {
            Outcome::Wrong(why) => return self.wrong(why),
            Outcome::Refused => return self.refused(answer),
            Outcome::SavedAgain => return counts.degraded_writes += u64::from(answer.degraded),
            Outcome::Read(verdict) => {
                counts.reads += 1;
                counts.exact_reads += u64::from(verdict.exact);
                counts.degraded_reads += u64::from(answer.degraded);
                counts.lines_read += answer.lines.len() as u64;
                counts.own_adds_expected += u64::from(verdict.missed_own_add.is_some());
                counts.own_adds_missed += u64::from(verdict.missed_own_add == Some(true));
            }
            Outcome::Saved if matches!(request, Request::Hash(HashCommand::Expire)) => {
                counts.expires += 1
            }
            Outcome::Saved => {
                counts.writes += 1;
                counts.edits += u64::from(request.is_edit());
                counts.degraded_writes += u64::from(answer.degraded);
            }
        }
        let is_done = flight.operation.sequel().is_none();
        counts.measured +=
            u64::from(is_done && (0..self.seconds as i64 * 1_000_000).contains(&now));

        let Ok(due) = u64::try_from(flight.due) else {
            return;
        };
        let index = ((due / 1_000_000 / self.window_seconds) as usize).min(self.windows.len() - 1);
        let window = &mut self.windows[index][dc];
        let latencies = match request.is_read() {
            _ if flight.failed_over => &mut self.failed_over,
            false => &mut window.writes,
            true => {
                window.largest_context_bytes = window.largest_context_bytes.max(answer.text.len());
                &mut window.reads
            }
        };
        latencies.record((now - flight.due).max(0) as u64, 1);
    }

    pub(crate) fn wrong(&mut self, why: String) {
        self.counts.wrong += 1;
        if self.counts.wrong <= MOST_EXAMPLES as u64 {
            self.examples.insert(0, format!("wrong: {why}"));
        }
    }

    pub(crate) fn stale_audit(&mut self, why: &str) {
        self.counts.stale_audits += 1;
        if self.counts.stale_audits <= 3 {
            self.examples.push(format!("stale in the audit: {why}"));
        }
    }

    pub(crate) fn refused(&mut self, answer: &Answer) {
        self.counts.refused += 1;
        if self.counts.refused <= 3 {
            self.examples.push(format!(
                "refused: {}",
                String::from_utf8_lossy(&answer.text)
            ));
        }
    }

    /// Whether the two are parts of one run.
    pub fn matches(&self, other: &Self) -> bool {
        (self.seed, self.seconds, self.window_seconds, &self.dcs)
            == (other.seed, other.seconds, other.window_seconds, &other.dcs)
    }

    pub fn add(&mut self, other: &Self) {
        for (window, theirs) in self
            .windows
            .iter_mut()
            .flatten()
            .zip(other.windows.iter().flatten())
        {
            window.reads.add(&theirs.reads);
            window.writes.add(&theirs.writes);
            window.largest_context_bytes = window
                .largest_context_bytes
                .max(theirs.largest_context_bytes);
        }
        self.failed_over.add(&other.failed_over);
        self.counts.add(&other.counts);
        self.server_cpu_seconds += other.server_cpu_seconds;
        self.examples.extend_from_slice(&other.examples);
        // Wrong answers sort first.
        self.examples.sort_by(|a, b| b.cmp(a));
        self.examples.dedup();
        self.examples.truncate(MOST_EXAMPLES);
    }
}
