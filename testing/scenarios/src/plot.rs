//! Turns a load's report into lines for a plot.

use std::ops::Range;

use cartwheel_bench::{Latencies, Report, Window};
use cartwheel_harness::{Plot, Points};

use crate::findings::{READ_P99_MS, WRITE_P99_MS};

/// Each window's seconds, and its data centers.
pub fn windows(report: &Report) -> impl Iterator<Item = (Range<u64>, &[Window])> {
    let length = report.tally.window_seconds;
    report
        .tally
        .windows
        .iter()
        .zip(0..)
        .map(move |(dcs, index)| (index * length..(index + 1) * length, &dcs[..]))
}

/// The largest value among the data centers, in the middle of each window.
pub fn by_window(report: &Report, value: impl Fn(&Window) -> f64) -> Points {
    let largest = |dcs: &[Window]| dcs.iter().map(&value).fold(0.0, f64::max);
    windows(report)
        .map(|(span, dcs)| ((span.start + span.end) as f64 / 2.0, largest(dcs)))
        .collect()
}

/// Adds a panel with the worst data center's p99 of reads and writes in each window, and their targets.
pub fn add_latency_panel(plot: &mut Plot, title: &str, report: &Report) {
    let p99 = |of: fn(&Window) -> &Latencies| by_window(report, |window| of(window).millis(0.99));
    let lines = vec![
        ("read", p99(|window| &window.reads)),
        ("write", p99(|window| &window.writes)),
    ];
    plot.panel(title, lines, &[READ_P99_MS, WRITE_P99_MS]);
}
