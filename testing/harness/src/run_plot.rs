//! The plot of a fault run: latency above, outcomes below, and a band for each fault.

use cartwheel_checker::{Operation, Outcome, SECOND, Time, Verdict};

use crate::{Plot, Points, Stretch};

const MOST_WINDOWS: Time = 300;
const MOST_ANOMALIES_SHOWN: usize = 100;

/// The operations that started in one short stretch of time.
#[derive(Clone, Default)]
struct Window {
    read_times: Vec<Time>,
    write_times: Vec<Time>,
    succeeded: u32,
    degraded: u32,
    refused: u32,
    unanswered: u32,
}

impl Window {
    fn count(&mut self, operation: &Operation) {
        let (times, degraded) = match operation.outcome {
            Outcome::Shown { degraded, .. } => (&mut self.read_times, degraded),
            Outcome::Saved { degraded } => (&mut self.write_times, degraded),
            Outcome::Refused | Outcome::Rejected | Outcome::CartFull => return self.refused += 1,
            // Redis gives the same answer.
            Outcome::NotANumber => return,
            Outcome::Unanswered => return self.unanswered += 1,
            Outcome::NotSent => return,
        };
        times.push(operation.end - operation.start);
        if degraded {
            self.degraded += 1;
        } else {
            self.succeeded += 1;
        }
    }
}

pub(crate) fn percentile_ms(times: &mut [Time], share: f64) -> Option<f64> {
    let rank = ((times.len() as f64 * share).ceil() as usize).checked_sub(1)?;
    Some(*times.select_nth_unstable(rank).1 as f64 / 1e6)
}

pub(crate) fn plot(operations: &[Operation], stretches: &[Stretch], verdict: &Verdict) -> Plot {
    let starts = || operations.iter().map(|operation| operation.start);
    let origin = starts().min().unwrap_or(0);
    let span = starts().max().unwrap_or(0) - origin + 1;
    let step = (span / MOST_WINDOWS).max(SECOND / 2);
    let mut windows = vec![Window::default(); span.div_ceil(step) as usize];
    for operation in operations {
        windows[((operation.start - origin) / step) as usize].count(operation);
    }

    let seconds = |at: Time| at.saturating_sub(origin) as f64 / SECOND as f64;
    let step_seconds = seconds(origin + step);
    let mut line = |value: &dyn Fn(&mut Window) -> Option<f64>| -> Points {
        let point = |(index, window)| {
            (
                (index as f64 + 0.5) * step_seconds,
                value(window).unwrap_or(f64::NAN),
            )
        };
        windows.iter_mut().enumerate().map(point).collect()
    };
    let latencies = vec![
        (
            "read p99",
            line(&|window| percentile_ms(&mut window.read_times, 0.99)),
        ),
        (
            "write p99",
            line(&|window| percentile_ms(&mut window.write_times, 0.99)),
        ),
        (
            "read p50",
            line(&|window| percentile_ms(&mut window.read_times, 0.5)),
        ),
        (
            "write p50",
            line(&|window| percentile_ms(&mut window.write_times, 0.5)),
        ),
    ];
    let rate = |count: u32| Some(f64::from(count) / step_seconds);
    let outcomes = vec![
        ("succeeded", line(&|window| rate(window.succeeded))),
        ("refused", line(&|window| rate(window.refused))),
        ("degraded", line(&|window| rate(window.degraded))),
        ("unanswered", line(&|window| rate(window.unanswered))),
    ];
    let anomalies = verdict
        .anomalies
        .iter()
        .take(MOST_ANOMALIES_SHOWN)
        .filter_map(|anomaly| {
            let operation = operations
                .iter()
                .find(|operation| Some(operation.id) == anomaly.operation)?;
            Some(seconds(operation.start))
        });

    let mut plot = Plot::default();
    for stretch in stretches {
        plot.event(seconds(stretch.start)..seconds(stretch.end), &stretch.name);
    }
    plot.panel("Latency, ms (a cross marks an anomaly)", latencies, &[])
        .logarithmic()
        .crosses(anomalies);
    plot.panel("Operations a second", outcomes, &[]);
    plot
}
