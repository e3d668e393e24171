//! A storm's table, and its verdict against the limits.

use std::fmt::{self, Write};
use std::time::Duration;

use cartwheel_checker::{AnomalyKind, Verdict};
use cartwheel_protocol::KindSent;

use super::load::Answers;
use super::watch::{RowSize, Window};
use super::{Scenario, Storm, WINDOW};
use crate::{millis, seconds};

/// In any five seconds, as a multiple of the steady rate.
const MOST_PACKETS: f64 = 2.0;
/// In the last window, as a multiple of the steady rate.
const MOST_BYTES_AT_THE_END: f64 = 1.25;
/// If the last window is quieter than this, the steady rate was measured while something else was going on.
const LEAST_PACKETS_AT_THE_END: f64 = 0.85;
const READ_P99: Duration = millis(100);
/// In the first window of a side that is cut off. Its reads wait until the owners beyond the cut are silent.
const STRANDED_READ_P99: Duration = seconds(2);
const HOT_ROW_BYTES: usize = 4096;
const COLD_START: Duration = seconds(30);

/// All that a run has shown.
pub struct Report {
    storm: Storm,
    pub(super) steady: Window,
    windows: Vec<Window>,
    /// It was stopped early, for costing too much time or memory.
    pub(super) has_run_away: bool,
    pub(super) has_converged: bool,
    pub(super) ready_after: Option<Duration>,
    /// Those that came after the last window.
    pub(super) last_answers: Answers,
    pub(super) checked: Verdict,
}

/// One thing that a run must keep to.
#[derive(Debug)]
pub struct Limit {
    pub name: &'static str,
    pub is_kept: bool,
    /// What was measured, in words.
    pub figure: String,
}

pub(super) fn heading(storm: &Storm) -> String {
    let hot = if storm.has_hot_cart() {
        " hot: read write  bytes   runs actors"
    } else {
        ""
    };
    format!(
        "Rates are per second, and latencies are p99 in milliseconds. \"node\" is the most packets that any one node \
         sent, and was sent.\n\
         until       packets  bytes drop dials node:out    in  read write unansw refuse degrad unreach{hot}  \
         messages beyond steady"
    )
}

impl Report {
    pub(super) fn new(storm: &Storm, steady: Window) -> Self {
        Self {
            storm: storm.clone(),
            steady,
            windows: Vec::new(),
            has_run_away: false,
            has_converged: false,
            ready_after: None,
            last_answers: Answers::default(),
            checked: Verdict::default(),
        }
    }

    /// How long the windows so far have lasted.
    pub(super) fn watched(&self) -> Duration {
        self.windows.iter().map(|window| window.length).sum()
    }

    pub(super) fn steady_line(&self) -> String {
        let steady = &self.steady;
        let (packets, bytes) = (
            steady.per_second(steady.packets()),
            steady.per_second(steady.bytes),
        );
        let rates = steady
            .kinds
            .iter()
            .map(|sent| (sent.kind, steady.per_second(sent.messages)));
        let kinds = self.largest(rates.collect());
        format!(
            "steady      {:>7} {:>6} {}  ({kinds})",
            short(packets),
            short(bytes),
            self.columns(steady)
        )
    }

    /// Returns the window's line of the table.
    pub(super) fn add(&mut self, window: Window) -> String {
        let beyond_steady = |(sent, steady): (&KindSent, &KindSent)| {
            (
                sent.kind,
                window.per_second(sent.messages) - self.steady.per_second(steady.messages),
            )
        };
        let line = format!(
            "{:>3} s {:<6}{:>6.2}x {:>5.2}x {}  {}",
            (self.watched() + window.length).as_secs(),
            window.events.join(","),
            self.times_steady(&window, Window::packets),
            self.times_steady(&window, |window| window.bytes),
            self.columns(&window),
            self.largest(
                window
                    .kinds
                    .iter()
                    .zip(&self.steady.kinds)
                    .map(beyond_steady)
                    .collect()
            ),
        );
        self.windows.push(window);
        line
    }

    /// Such a storm has failed, and is too dear to follow further.
    pub(super) fn is_far_beyond_its_limit(&self) -> bool {
        let last = self.judged_windows().last();
        last.is_some_and(|it| self.times_steady(it, Window::packets) > 1.25 * MOST_PACKETS)
    }

    pub fn passed(&self) -> bool {
        self.limits().iter().all(|limit| limit.is_kept)
    }

    pub fn limits(&self) -> Vec<Limit> {
        let mut limits = Vec::new();
        let mut add = |name, is_kept, figure: String| {
            limits.push(Limit {
                name,
                is_kept,
                figure,
            })
        };

        // The checker's own complaints about refusals would only repeat the count below.
        let mut wrong = self
            .checked
            .anomalies
            .iter()
            .filter(|it| it.kind != AnomalyKind::WronglyRefused);
        let coverage = &self.checked.coverage;
        match wrong.next() {
            Some(first) => add(
                "right answers",
                false,
                format!("{first:?}, and {} more", wrong.count()),
            ),
            None => {
                let (reads, writes) = (
                    coverage.fresh_reads + coverage.degraded_reads,
                    coverage.saved_writes,
                );
                let figure = format!(
                    "{reads} reads, {writes} writes and {} final copies",
                    coverage.final_copies
                );
                add("right answers", reads > 0 && writes > 0, figure);
            }
        }
        // Otherwise the rates that the others are compared with would mean nothing.
        let dropped = self.steady.dropped;
        let at_the_end = self
            .windows
            .last()
            .map_or(1.0, |last| self.times_steady(last, Window::packets));
        let figure = format!(
            "{dropped} packets dropped, and the last window has {at_the_end:.2}x the packets"
        );
        add(
            "calm before the fault",
            dropped == 0 && at_the_end >= LEAST_PACKETS_AT_THE_END,
            figure,
        );
        let ending = match (self.has_run_away, self.has_converged) {
            (true, _) => {
                format!(
                    "ran away, and was stopped after {} s (see --effort and --memory)",
                    self.watched().as_secs()
                )
            }
            (false, false) => "not at rest in the time that --rest allows".into(),
            (false, true) => "the owners agree, and no hints are left".into(),
        };
        add("comes to rest", self.has_converged, ending);
        if self.storm.scenario.is_cold_start() {
            let figure = self
                .ready_after
                .map_or("never".into(), |took| format!("{} s", took.as_secs()));
            add(
                "ready within 30 s",
                self.ready_after.is_some_and(|took| took <= COLD_START),
                figure,
            );
        }

        let windows = self.judged_windows();
        let Some(last) = windows.last() else {
            return limits;
        };
        let peak = self.peak_packets(windows);
        add(
            "packets at most 2x steady",
            peak <= MOST_PACKETS,
            format!("{peak:.2}x in the worst 5 s"),
        );
        let bytes = self.times_steady(last, |window| window.bytes);
        add(
            "bytes back within 1.25x",
            bytes <= MOST_BYTES_AT_THE_END,
            format!("{bytes:.2}x in the last window"),
        );

        let with_steady = || windows.iter().chain([&self.steady]);
        let answers = || {
            with_steady()
                .map(|window| &window.answers)
                .chain([&self.last_answers])
        };
        for (name, count) in [
            (
                "nothing unanswered",
                answers().map(|answers| answers.unanswered).sum::<u64>(),
            ),
            (
                "nothing refused",
                answers().map(|answers| answers.refused).sum(),
            ),
            (
                "no healthy node unreachable",
                with_steady().map(|window| window.wrongly_unreachable).sum(),
            ),
        ] {
            add(name, count == 0, count.to_string());
        }
        let slowest = with_steady()
            .filter(|window| !window.has_pause)
            .map(|window| p99(&window.answers.reads).max(p99(&window.answers.hot_reads)))
            .max()
            .unwrap_or_default();
        add(
            "read p99 under 100 ms",
            slowest < READ_P99,
            format!("{} ms in the worst window", slowest.as_millis()),
        );
        let stranded = windows.iter().map(|window| &window.answers.stranded_reads);
        if let Some(slowest) = stranded.filter(|it| !it.is_empty()).map(|it| p99(it)).max() {
            add(
                "a cut-off side's first reads under 2 s",
                slowest < STRANDED_READ_P99,
                format!("{} ms", slowest.as_millis()),
            );
        }
        if let Some(RowSize {
            bytes,
            runs,
            actors,
        }) = last.hot_row
        {
            add(
                "hot row under 4 KiB",
                bytes < HOT_ROW_BYTES,
                format!("{bytes} bytes, {runs} runs, {actors} actors"),
            );
        }
        limits
    }

    /// A cluster that starts from cold has 30 s in which it is held to nothing but right answers.
    fn judged_windows(&self) -> &[Window] {
        let excused = match self.storm.scenario {
            Scenario::Founding => COLD_START,
            Scenario::Restart => WINDOW + COLD_START,
            _ => Duration::ZERO,
        };
        self.windows
            .get((excused.as_secs() / WINDOW.as_secs()) as usize..)
            .unwrap_or_default()
    }

    /// The busiest five seconds need not be one of the windows.
    fn peak_packets(&self, windows: &[Window]) -> f64 {
        let each_second: Vec<u64> = windows
            .iter()
            .flat_map(|window| window.packets_each_second.clone())
            .collect();
        let span = each_second.len().min(WINDOW.as_secs() as usize);
        let most = each_second
            .windows(span)
            .map(|seconds| seconds.iter().sum::<u64>())
            .max();
        most.unwrap_or(0) as f64 / span as f64 / self.steady.per_second(self.steady.packets())
    }

    fn times_steady(&self, window: &Window, count: impl Fn(&Window) -> u64) -> f64 {
        window.per_second(count(window)) / self.steady.per_second(count(&self.steady))
    }

    fn columns(&self, window: &Window) -> String {
        let Answers {
            reads,
            writes,
            hot_reads,
            hot_writes,
            unanswered,
            refused,
            degraded,
            ..
        } = &window.answers;
        let mut columns = format!(
            "{:>3.0}% {:>5} {:>8} {:>5} {:>5} {:>5} {unanswered:>6} {refused:>6} {degraded:>6} {:>7}",
            100.0 * window.dropped as f64 / window.packets().max(1) as f64,
            short(window.per_second(window.dials)),
            short(window.per_second(window.most_sent_by_a_node)),
            short(window.per_second(window.most_sent_to_a_node)),
            p99(reads).as_millis(),
            p99(writes).as_millis(),
            window.wrongly_unreachable,
        );
        if self.storm.has_hot_cart() {
            let RowSize {
                bytes,
                runs,
                actors,
            } = window.hot_row.unwrap_or(RowSize {
                bytes: 0,
                runs: 0,
                actors: 0,
            });
            let (read, write) = (p99(hot_reads).as_millis(), p99(hot_writes).as_millis());
            _ = write!(
                columns,
                " {read:>9} {write:>5} {bytes:>6} {runs:>6} {actors:>6}"
            );
        }
        columns
    }

    /// The kinds with the highest rates, leaving out any under a hundredth of the steady packets.
    fn largest(&self, mut rates: Vec<(&'static str, f64)>) -> String {
        rates.retain(|(_, rate)| *rate >= self.steady.per_second(self.steady.packets()) / 100.0);
        rates.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        let words = rates
            .iter()
            .take(self.storm.kinds)
            .map(|(kind, rate)| format!("{kind} {}", short(*rate)));
        words.collect::<Vec<_>>().join(", ")
    }
}

/// Every kind of message that was sent, and then the verdict.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "\nkind            messages: steady    peak   bytes: steady    peak"
        )?;
        let peak = |index: usize, count: fn(&KindSent) -> u64| {
            self.windows
                .iter()
                .map(|window| window.per_second(count(&window.kinds[index])))
                .fold(0.0, f64::max)
        };
        let mut kinds: Vec<usize> = (0..self.steady.kinds.len()).collect();
        kinds.retain(|index| peak(*index, |sent| sent.messages) >= 1.0);
        kinds.sort_by_key(|index| std::cmp::Reverse(peak(*index, |sent| sent.messages) as u64));
        for index in kinds {
            let KindSent {
                kind,
                messages,
                bytes,
            } = self.steady.kinds[index];
            let [messages, bytes] =
                [messages, bytes].map(|count| short(self.steady.per_second(count)));
            let [most_messages, most_bytes] = [
                peak(index, |sent| sent.messages),
                peak(index, |sent| sent.bytes),
            ]
            .map(short);
            writeln!(
                f,
                "{kind:<15} {messages:>16} {most_messages:>7} {bytes:>15} {most_bytes:>7}"
            )?;
        }
        writeln!(f)?;
        for Limit {
            name,
            is_kept,
            figure,
        } in self.limits()
        {
            writeln!(
                f,
                "{} {name}: {figure}",
                if is_kept { "ok  " } else { "FAIL" }
            )?;
        }
        Ok(())
    }
}

fn p99(latencies: &[Duration]) -> Duration {
    let mut latencies = latencies.to_vec();
    match latencies.len() {
        0 => Duration::ZERO,
        count => *latencies.select_nth_unstable(count * 99 / 100).1,
    }
}

/// Two or three digits, such as 950, 4.1k or 37M.
fn short(number: f64) -> String {
    let (number, unit) = match number {
        ..1e3 => return format!("{number:.0}"),
        ..1e6 => (number / 1e3, "k"),
        _ => (number / 1e6, "M"),
    };
    if number < 10.0 {
        format!("{number:.1}{unit}")
    } else {
        format!("{number:.0}{unit}")
    }
}
