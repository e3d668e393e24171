//! The figures of a run, for people and as JSON.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::tally::{Latencies, Tally, Window};

#[derive(Debug, Deserialize, Serialize)]
pub struct Report {
    pub ops_per_second: f64,
    /// Absent from shards other than 0.
    pub ops_per_server_cpu_second: Option<f64>,
    pub reads: Percentiles,
    pub writes: Percentiles,
    pub dcs: Vec<DataCenterReport>,
    pub tally: Tally,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct DataCenterReport {
    pub name: String,
    pub reads: Percentiles,
    pub writes: Percentiles,
}

/// Milliseconds, for requests to live coordinators. The worst window is that of one data center.
#[derive(Debug, Deserialize, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub worst_window_p99: f64,
    pub worst_window_p999: f64,
}

impl Percentiles {
    pub fn of<'a>(windows: impl Iterator<Item = &'a Latencies>) -> Self {
        let (mut all, mut worst_window_p99, mut worst_window_p999) =
            (Latencies::default(), 0f64, 0f64);
        for window in windows {
            all.add(window);
            worst_window_p99 = worst_window_p99.max(window.millis(0.99));
            worst_window_p999 = worst_window_p999.max(window.millis(0.999));
        }
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| all.millis(quantile));
        Self {
            p50,
            p99,
            p999,
            worst_window_p99,
            worst_window_p999,
        }
    }
}

impl From<Tally> for Report {
    fn from(tally: Tally) -> Self {
        let both = |windows: Vec<&Window>| {
            let reads = Percentiles::of(windows.iter().map(|window| &window.reads));
            (
                reads,
                Percentiles::of(windows.iter().map(|window| &window.writes)),
            )
        };
        let dcs = tally.dcs.iter().enumerate().map(|(dc, name)| {
            let (reads, writes) = both(
                tally
                    .windows
                    .iter()
                    .filter_map(|windows| windows.get(dc))
                    .collect(),
            );
            DataCenterReport {
                name: name.clone(),
                reads,
                writes,
            }
        });
        let (reads, writes) = both(tally.windows.iter().flatten().collect());
        let (operations, cpu_seconds) = (tally.counts.measured as f64, tally.server_cpu_seconds);
        Self {
            ops_per_second: operations / tally.seconds as f64,
            ops_per_server_cpu_second: (cpu_seconds > 0.0).then(|| operations / cpu_seconds),
            reads,
            writes,
            dcs: dcs.collect(),
            tally,
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            p50,
            p99,
            p999,
            worst_window_p99,
            worst_window_p999,
        } = self;
        write!(
            f,
            "{p50:8.1}{p99:8.1}{p999:8.1}{worst_window_p99:12.1}{worst_window_p999:8.1}"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally {
            counts,
            failed_over,
            seconds,
            seed,
            window_seconds,
            ..
        } = &self.tally;
        let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole.max(1) as f64;
        writeln!(
            f,
            "{:16}{:>24}{:>20}",
            "",
            "whole run",
            format!("worst {window_seconds} s window")
        )?;
        writeln!(
            f,
            "{:16}     p50     p99   p99.9         p99   p99.9",
            "latency, ms"
        )?;
        for DataCenterReport {
            name,
            reads,
            writes,
        } in &self.dcs
        {
            writeln!(f, "{name:10} read {reads}\n{:10} write{writes}", "")?;
        }
        writeln!(
            f,
            "{:10} read {}\n{:10} write{}\n",
            "all", self.reads, "", self.writes
        )?;

        if failed_over.count() > 0 {
            let (count, median, longest) = (
                failed_over.count(),
                failed_over.millis(0.5),
                failed_over.millis(1.0),
            );
            writeln!(
                f,
                "failed over: {count} requests, median {median:.0} ms, longest {longest:.0} ms"
            )?;
        }
        let is_shop = counts.expires > 0;
        let perhaps = if is_shop { "perhaps " } else { "" };
        let lines = counts.lines_read as f64 / counts.reads.max(1) as f64;
        let exact = percent(counts.exact_reads, counts.reads);
        writeln!(
            f,
            "reads: {} checked, {exact:.1}% of them exactly; {} {perhaps}degraded; {lines:.1} lines each",
            counts.reads, counts.degraded_reads
        )?;
        let edits = percent(counts.edits, counts.writes);
        writeln!(
            f,
            "writes: {}, {edits:.1}% with a context; {} {perhaps}degraded",
            counts.writes, counts.degraded_writes
        )?;
        if is_shop {
            writeln!(f, "EXPIREs: {}, each timed as a write", counts.expires)?;
            let owed = counts.reads_owed_degraded_writes;
            writeln!(f, "reads that had to show degraded writes: {owed}")?;
        } else {
            writeln!(
                f,
                "own add missed: {} of {} reads",
                counts.own_adds_missed, counts.own_adds_expected
            )?;
        }
        let exact = percent(counts.exactly_audited_carts, counts.audited_carts);
        writeln!(
            f,
            "audit: {} carts right, {exact:.2}% of them checked exactly",
            counts.audited_carts
        )?;
        for example in &self.tally.examples {
            writeln!(f, "  {example}")?;
        }
        writeln!(
            f,
            "wrong: {}, refused: {}, unanswered: {}",
            counts.wrong, counts.refused, counts.unanswered
        )?;
        if counts.never_sent > 0 {
            writeln!(
                f,
                "{} of the unanswered were never sent: too many were in flight",
                counts.never_sent
            )?;
        }
        writeln!(
            f,
            "worst window p99: read {:.1} ms, write {:.1} ms",
            self.reads.worst_window_p99, self.writes.worst_window_p99
        )?;
        write!(
            f,
            "ops per second: {:.0} (over {seconds} s, seed {seed})",
            self.ops_per_second
        )?;
        if let Some(rate) = self.ops_per_server_cpu_second {
            if counts.unmetered_nodes > 0 {
                let missing = counts.unmetered_nodes;
                write!(
                    f,
                    "\n{missing} nodes gave no CPU time at the end, so what follows may flatter them"
                )?;
            }
            write!(
                f,
                "\nserver cores busy: {:.2}",
                self.tally.server_cpu_seconds / *seconds as f64
            )?;
            write!(f, "\nops per server CPU-second: {rate:.0}")?;
        }
        Ok(())
    }
}
