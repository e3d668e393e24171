//! Runs many seeds on many threads, and adds up what they reached.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cartwheel_checker::Coverage;
use cartwheel_protocol::Counters;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Run, run_past_late_writes};
use crate::KnownIssue;

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub why: String,
    /// How long the latest of its late writes took, if the run went on to its end and kept every other promise.
    pub only_late: Option<Duration>,
}

#[derive(Default)]
pub struct Report {
    pub seeds: u64,
    pub failures: Vec<Failure>,
    /// The seeds that met each, with the first case in each run.
    pub known_issues: BTreeMap<KnownIssue, BTreeMap<u64, String>>,
    /// One hash of everything observable in all the runs, whatever order they ended in. Of a run that failed, only
    /// the seed counts.
    pub fingerprint: u64,
    simulated: Duration,
    faults: Reach,
    counters: Reach,
    checked: Reach,
}

/// For each thing: how many times it happened, and in how many runs.
#[derive(Default)]
struct Reach(BTreeMap<&'static str, (u64, u64)>);

/// Runs `seeds` in order, until they are done or `stop` says so.
pub fn search(seeds: Range<u64>, threads: usize, stop: impl Fn(&Report) -> bool + Sync) -> Report {
    let (next, report) = (AtomicU64::new(seeds.start), Mutex::new(Report::default()));
    let work = || {
        while let Some(seed) =
            Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| *seed < seeds.end)
        {
            let result = catch_unwind(|| run_past_late_writes(seed));
            let report = &mut *report.lock().expect("adding up does not panic");
            report.seeds += 1;
            let fingerprint = result.as_ref().map_or(0, |run| run.fingerprint);
            report.fingerprint ^= xxh3_64_with_seed(&fingerprint.to_le_bytes(), seed);
            match result {
                Ok(run) => report.add(seed, run),
                Err(panic) => report.failures.push(Failure {
                    seed,
                    why: reason(&*panic).into(),
                    only_late: None,
                }),
            }
            if stop(report) {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut report = report.into_inner().expect("adding up does not panic");
    report.failures.sort_by_key(|failure| failure.seed);
    report
}

pub(crate) fn reason(panic: &(dyn Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or_else(|| panic.downcast_ref::<&str>().copied())
        .unwrap_or("a panic")
}

impl Report {
    /// The runs in which a fault struck, or a node's counter moved.
    pub fn runs_reaching(&self, what: &str) -> u64 {
        self.faults
            .0
            .get(what)
            .or_else(|| self.counters.0.get(what))
            .map_or(0, |(_, runs)| *runs)
    }

    fn add(&mut self, seed: u64, run: Run) {
        if !run.late_writes.is_empty() {
            let (times, cases): (Vec<_>, Vec<_>) = run.late_writes.into_iter().unzip();
            self.failures.push(Failure {
                seed,
                why: cases.join("; "),
                only_late: times.into_iter().max(),
            });
        }
        for (issue, case) in run.known_issues {
            self.known_issues
                .entry(issue)
                .or_default()
                .insert(seed, case);
        }
        self.simulated += run.simulated;
        self.faults.add(run.faults.iter());
        self.counters.add(run.counters.iter());
        self.checked.add(checked(&run.coverage));
    }
}

fn checked(coverage: &Coverage) -> [(&'static str, u64); 11] {
    [
        ("writes saved", coverage.saved_writes),
        (
            "writes saved, then excused by lost disks",
            coverage.excused_writes,
        ),
        ("writes unconfirmed", coverage.unconfirmed_writes),
        (
            "retried writes held to counting once",
            coverage.retries_held_to_once,
        ),
        (
            "retried writes allowed to stay doubled",
            coverage.retries_excused,
        ),
        ("reads not degraded", coverage.fresh_reads),
        ("reads degraded", coverage.degraded_reads),
        ("reads failed", coverage.failed_reads),
        ("quantities checked", coverage.quantities),
        ("quantities checked exactly", coverage.exact_quantities),
        ("items seen to have expired", coverage.expired_items),
    ]
}

impl Reach {
    fn add(&mut self, run: impl IntoIterator<Item = (&'static str, u64)>) {
        for (what, times) in run {
            let (total, runs) = self.0.entry(what).or_default();
            *total += times;
            *runs += u64::from(times > 0);
        }
    }

    fn table(
        &self,
        f: &mut fmt::Formatter<'_>,
        heading: &str,
        label: fn(&'static str) -> String,
    ) -> fmt::Result {
        writeln!(f, "\n| {heading} | Times | Runs |\n|---|--:|--:|")?;
        self.0.iter().try_for_each(|(what, (times, runs))| {
            writeln!(f, "| {} | {times} | {runs} |", label(what))
        })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, why, .. } = self;
        write!(
            f,
            "seed {seed} failed: {why:.400}\n  replay it with: scripts/simulate replay {seed}"
        )
    }
}

/// In Markdown.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hours = self.simulated.as_secs_f64() / 3600.0;
        writeln!(
            f,
            "{} seeds, {} failed; {hours:.0} simulated hours.",
            self.seeds,
            self.failures.len()
        )?;
        for (issue, runs) in &self.known_issues {
            let first = Vec::from_iter(runs.keys().take(3));
            writeln!(
                f,
                "- Known issue in {} runs, such as {first:?}: {issue}.",
                runs.len()
            )?;
        }
        self.checked
            .table(f, "Seen by the history checker", String::from)?;
        self.faults.table(f, "Fault", String::from)?;
        self.counters.table(f, "Path in the node", |name| {
            let help = Counters::default()
                .iter()
                .find(|counter| counter.0 == name)
                .map_or("", |counter| counter.1);
            format!("{help} (`{name}`)")
        })
    }
}
