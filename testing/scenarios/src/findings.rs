//! What a scenario measured, beside what it should have been.

use std::fmt::Display;
use std::fs;
use std::ops::Range;

use anyhow::{Result, ensure};
use cartwheel_bench::{Percentiles, Report};
use cartwheel_harness::Plot;

use crate::stage::Stage;

pub const READ_P99_MS: f64 = 50.0;
pub const WRITE_P99_MS: f64 = 100.0;

pub struct Findings {
    title: String,
    rows: Vec<String>,
    quotes: Vec<String>,
    missed_counts: Vec<String>,
    pub plot: Option<Plot>,
}

impl Findings {
    pub fn new(title: String) -> Self {
        Self {
            title,
            rows: Vec::new(),
            quotes: Vec::new(),
            missed_counts: Vec::new(),
            plot: None,
        }
    }

    /// A figure with no target.
    pub fn note(&mut self, what: &str, measured: String) {
        self.rows.push(format!("| {what} | {measured} | | |"));
    }

    /// A figure that depends on the machine's speed.
    pub fn time(&mut self, what: &str, measured: String, target: &str, met: bool) {
        let verdict = if met { "met" } else { "**missed**" };
        self.rows
            .push(format!("| {what} | {measured} | {target} | {verdict} |"));
    }

    /// A figure that any machine must meet.
    pub fn count(&mut self, what: &str, measured: String, target: &str, met: bool) {
        if !met {
            self.missed_counts
                .push(format!("{what}: {measured}, not {target}"));
        }
        self.time(what, measured, target, met);
    }

    /// Bytes sent, against a multiple of the bytes that had to be.
    pub fn overhead(&mut self, what: &str, [sent, needed]: [f64; 2], target: f64, stage: &Stage) {
        let ratio = sent / needed;
        let measured = format!("{} / {} = {ratio:.2}", megabytes(sent), megabytes(needed));
        if !(f64::MIN_POSITIVE..=target * stage.leeway).contains(&ratio) {
            self.missed_counts
                .push(format!("{what}: {measured}, not {target}"));
        }
        self.time(what, measured, &target.to_string(), ratio <= target);
    }

    /// The worst window of a load among those that overlap these seconds.
    pub fn latency(&mut self, when: &str, report: &Report, seconds: Range<u64>) {
        let windows = crate::plot::windows(report)
            .filter(|(span, _)| span.start < seconds.end && seconds.start < span.end);
        let windows: Vec<_> = windows.flat_map(|(_, dcs)| dcs).collect();
        let read = Percentiles::of(windows.iter().map(|window| &window.reads)).worst_window_p99;
        let write = Percentiles::of(windows.iter().map(|window| &window.writes)).worst_window_p99;
        self.time(
            &format!("Worst window's read / write p99 {when}"),
            format!("{read:.0} / {write:.0} ms"),
            &format!("{READ_P99_MS} / {WRITE_P99_MS} ms"),
            read <= READ_P99_MS && write <= WRITE_P99_MS,
        );
    }

    /// A load's answers, and its whole report.
    pub fn answers(&mut self, whose: &str, report: &Report) {
        let counts = report.tally.counts;
        let answers = counts.reads + counts.writes;
        self.count(
            &format!("{whose}: wrong / refused / unanswered"),
            format!(
                "{} / {} / {} of {answers}",
                counts.wrong, counts.refused, counts.unanswered
            ),
            "0 / 0 / 0",
            counts.wrong + counts.refused + counts.unanswered == 0 && answers > 0,
        );
        self.quote(format!("{whose}\n{report}"));
    }

    pub fn quote(&mut self, text: impl Display) {
        self.quotes
            .push(format!("```text\n{}\n```\n", text.to_string().trim_end()));
    }

    pub fn publish(self, stage: &Stage) -> Result<()> {
        let command: Vec<String> = std::env::args().skip(1).collect();
        let mut text = format!(
            "# {}\n\n    bench/scenario {}\n\n",
            self.title,
            command.join(" ")
        );
        text += &format!(
            "| | Measured | Target | |\n|---|---|---|---|\n{}\n\n",
            self.rows.join("\n")
        );
        if let Some((path, plot)) = stage.save.as_ref().zip(self.plot) {
            let path = path.with_extension("svg");
            fs::create_dir_all(path.parent().unwrap_or(&path))?;
            fs::write(&path, plot.to_svg()?)?;
            text += &format!(
                "![The run over time]({})\n\n",
                path.file_name().unwrap_or_default().display()
            );
        }
        text += &self.quotes.join("\n");
        println!("{text}");
        if let Some(path) = &stage.save {
            fs::create_dir_all(path.parent().unwrap_or(path))?;
            fs::write(
                path.with_extension("md"),
                text.trim_end().to_string() + "\n",
            )?;
        }
        ensure!(
            self.missed_counts.is_empty(),
            "{}",
            self.missed_counts.join("; ")
        );
        Ok(())
    }
}

pub fn megabytes(bytes: f64) -> String {
    format!("{:.*} MB", if bytes < 1e7 { 2 } else { 0 }, bytes / 1e6)
}
