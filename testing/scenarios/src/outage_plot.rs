//! Draws read p99 through an outage, for the README, from the figures of earlier runs.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Plot, Points};

const WINDOW_SECONDS: f64 = 10.0;
const LIMIT_MS: f64 = 50.0;
/// A cut's first window takes seconds, and would flatten the rest.
const OFF_SCALE_MS: f64 = 500.0;

#[derive(clap::Args)]
pub struct Args {
    /// A line for each run, such as `Cut off: 30 31 42`, with p99 in ms for each 10 s. Runs of one name share a panel
    figures: PathBuf,
    /// The SVG file to write
    output: PathBuf,
    /// The second at which the outage began
    #[arg(long, default_value_t = 21.0)]
    from: f64,
    /// The second at which it ended
    #[arg(long, default_value_t = 81.0)]
    until: f64,
}

pub fn run(args: &Args) -> Result<()> {
    let text = fs::read_to_string(&args.figures)
        .with_context(|| format!("cannot read {}", args.figures.display()))?;
    let mut plot = Plot::default();
    plot.event(args.from..args.until, "outage");
    for (name, mut runs) in panels(&text)? {
        let (mut title, mut crosses) = (format!("{name}: read p99 in ms"), Vec::new());
        let most = runs.iter().flatten().map(|it| it.1).fold(0.0, f64::max);
        let steps = runs.iter_mut().flat_map(|run| run.chunks_mut(2));
        for step in steps.filter(|step| step[0].1 > OFF_SCALE_MS) {
            crosses.push(step[0].0 + WINDOW_SECONDS / 2.0);
            step.iter_mut().for_each(|it| it.1 = f64::NAN);
        }
        if !crosses.is_empty() {
            title += &format!(". A cross is off the scale, at up to {most}");
        }
        let lines = (runs.into_iter().zip(1..)).map(|(run, number)| (format!("run {number}"), run));
        plot.panel(&title, lines.collect(), &[LIMIT_MS])
            .crosses(crosses.into_iter());
    }
    fs::write(&args.output, plot.to_svg()?)
        .with_context(|| format!("cannot write {}", args.output.display()))
}

/// Each figure is a step as wide as its window. Lines that begin with `#` are comments.
fn panels(text: &str) -> Result<BTreeMap<&str, Vec<Points>>> {
    let mut panels = BTreeMap::<_, Vec<_>>::new();
    for line in text
        .lines()
        .filter(|it| !it.trim().is_empty() && !it.starts_with('#'))
    {
        let wrong = || format!("this must be a name, a colon and numbers: {line}");
        let (name, figures) = line.split_once(':').with_context(wrong)?;
        let mut points = Points::new();
        for (figure, window) in figures.split_whitespace().zip(0_u32..) {
            let millis: f64 = figure.parse().with_context(wrong)?;
            points.extend([window, window + 1].map(|it| (f64::from(it) * WINDOW_SECONDS, millis)));
        }
        ensure!(!points.is_empty(), wrong());
        panels.entry(name).or_default().push(points);
    }
    ensure!(!panels.is_empty(), "the file has no runs");
    Ok(panels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_one_name_share_a_panel_and_wrong_lines_are_refused() {
        let found = panels("# a: b\nCut: 30 40\n\nKilled: 5\nCut: 7\n").unwrap();
        let first = vec![(0.0, 30.0), (10.0, 30.0), (10.0, 40.0), (20.0, 40.0)];
        assert_eq!(found["Cut"], [first, vec![(0.0, 7.0), (10.0, 7.0)]]);
        assert_eq!(found["Killed"].len(), 1);
        for wrong in ["", "30 40", "Cut:", "Cut: 30 ms"] {
            assert!(panels(wrong).is_err(), "{wrong}");
        }
    }
}
