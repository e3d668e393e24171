//! Latency above, outcomes below, and a grey band for each trouble.

use cartwheel_checker::{Operation, Outcome, SECOND, Time, Verdict};

use crate::Stretch;

const LEFT: f64 = 70.0;
const WIDTH: f64 = 1200.0;
/// The top and bottom of each panel.
const LATENCY: (f64, f64) = (130.0, 400.0);
const OUTCOMES: (f64, f64) = (440.0, 570.0);
/// The latency axis, in powers of ten of a millisecond.
const DECADES: std::ops::RangeInclusive<i32> = -1..=4;

const READ: &str = "#0072b2";
const WRITE: &str = "#d55e00";
const KINDS: [(&str, &str); 4] =
    [("succeeded", "#009e73"), ("degraded", "#e69f00"), ("refused", "#cc0033"), ("unanswered", "#555555")];

#[derive(Clone, Default)]
struct Window {
    reads: Vec<Time>,
    writes: Vec<Time>,
    /// In the order of `KINDS`.
    counts: [u32; 4],
}

struct Canvas {
    svg: String,
    origin: Time,
    span: Time,
    step: Time,
}

pub(crate) fn percentile_ms(times: &mut [Time], share: f64) -> Option<f64> {
    let rank = ((times.len() as f64 * share).ceil() as usize).checked_sub(1)?;
    Some(*times.select_nth_unstable(rank).1 as f64 / 1e6)
}

pub(crate) fn plot(operations: &[Operation], stretches: &[Stretch], verdict: &Verdict) -> String {
    let starts = || operations.iter().map(|operation| operation.start);
    let origin = starts().min().unwrap_or(0);
    let span = starts().max().unwrap_or(0) - origin + 1;
    let mut canvas = Canvas { svg: String::new(), origin, span, step: (span / 300).max(SECOND / 2) };
    let mut windows = vec![Window::default(); span.div_ceil(canvas.step) as usize];
    for operation in operations {
        windows[((operation.start - origin) / canvas.step) as usize].count(operation);
    }
    stretches.iter().for_each(|stretch| canvas.band(stretch));
    canvas.latency(&mut windows);
    canvas.outcomes(&windows);
    canvas.time_axis();
    for id in verdict.anomalies.iter().take(100).filter_map(|anomaly| anomaly.operation) {
        if let Some(operation) = operations.iter().find(|operation| operation.id == id) {
            canvas.text(canvas.x(operation.start), LATENCY.0 + 14.0, "middle", KINDS[2].1, "✕");
        }
    }
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1340 615' font-family='sans-serif' font-size='12'>\n\
         <rect width='1340' height='615' fill='white'/>\n{}</svg>\n",
        canvas.svg
    )
}

impl Window {
    fn count(&mut self, operation: &Operation) {
        let (times, kind) = match operation.outcome {
            Outcome::Shown { degraded, .. } => (Some(&mut self.reads), usize::from(degraded)),
            Outcome::Saved { degraded } => (Some(&mut self.writes), usize::from(degraded)),
            Outcome::Refused | Outcome::Rejected => (None, 2),
            Outcome::Unanswered => (None, 3),
            Outcome::NotSent => return,
        };
        self.counts[kind] += 1;
        times.into_iter().for_each(|times| times.push(operation.end - operation.start));
    }
}

impl Canvas {
    fn x(&self, at: Time) -> f64 {
        LEFT + WIDTH * at.saturating_sub(self.origin).min(self.span) as f64 / self.span as f64
    }

    fn window_x(&self, window: usize) -> f64 {
        self.x(self.origin + window as Time * self.step)
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, colour: &str, text: &str) {
        self.svg +=
            &format!("<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{colour}'>{text}</text>\n");
    }

    fn rect(&mut self, (left, right): (f64, f64), (top, bottom): (f64, f64), fill: &str) {
        let (width, height) = (right - left, bottom - top);
        self.svg += &format!(
            "<rect x='{left:.1}' y='{top:.1}' width='{width:.1}' height='{height:.1}' fill='{fill}'/>\n"
        );
    }

    fn rule(&mut self, y: f64, label: &str) {
        self.rect((LEFT, LEFT + WIDTH), (y, y + 0.5), "#bbb");
        self.text(LEFT - 6.0, y + 4.0, "end", "black", label);
    }

    fn band(&mut self, stretch: &Stretch) {
        let left = self.x(stretch.start);
        self.rect((left, self.x(stretch.end).max(left + 2.0)), (LATENCY.0, OUTCOMES.1), "#e6e6e6");
        let (x, y, name) = (left + 6.0, LATENCY.0 - 4.0, &stretch.name);
        self.svg += &format!("<text transform='translate({x:.1} {y}) rotate(-60)'>{name}</text>\n");
    }

    fn latency(&mut self, windows: &mut [Window]) {
        let (low, high) = (f64::from(*DECADES.start()), f64::from(*DECADES.end()));
        let y = |ms: f64| {
            LATENCY.1 - (ms.log10().clamp(low, high) - low) / (high - low) * (LATENCY.1 - LATENCY.0)
        };
        for ms in DECADES.map(|power| 10_f64.powi(power)) {
            self.rule(y(ms), &format!("{ms} ms"));
        }
        let series = [
            ("read p50", READ, 0.5),
            ("read p99", READ, 0.99),
            ("write p50", WRITE, 0.5),
            ("write p99", WRITE, 0.99),
        ];
        for (place, (name, colour, share)) in series.into_iter().enumerate() {
            let (mut path, mut pen) = (String::new(), 'M');
            for (index, window) in windows.iter_mut().enumerate() {
                let times = if colour == READ { &mut window.reads } else { &mut window.writes };
                let ms = percentile_ms(times, share);
                if let Some(ms) = ms {
                    let x = (self.window_x(index) + self.window_x(index + 1)) / 2.0;
                    path += &format!("{pen}{x:.1} {:.1}", y(ms));
                }
                pen = if ms.is_some() { 'L' } else { 'M' };
            }
            let (dashes, mark) = if share < 0.9 { ("2 2", "┈") } else { ("none", "─") };
            self.svg +=
                &format!("<path d='{path}' fill='none' stroke='{colour}' stroke-dasharray='{dashes}'/>\n");
            self.text(
                LEFT + 110.0 * place as f64,
                LATENCY.1 + 20.0,
                "start",
                colour,
                &format!("{mark} {name}"),
            );
        }
    }

    fn outcomes(&mut self, windows: &[Window]) {
        let most = windows.iter().map(|window| window.counts.iter().sum::<u32>()).max().unwrap_or(0).max(1);
        for (index, window) in windows.iter().enumerate() {
            let mut bottom = OUTCOMES.1;
            for (&count, (_, colour)) in window.counts.iter().zip(KINDS).filter(|(count, _)| **count > 0) {
                let top = bottom - f64::from(count) / f64::from(most) * (OUTCOMES.1 - OUTCOMES.0);
                self.rect((self.window_x(index), self.window_x(index + 1)), (top, bottom), colour);
                bottom = top;
            }
        }
        self.rule(OUTCOMES.0, &format!("{}/s", Time::from(most) * SECOND / self.step));
        self.rule(OUTCOMES.1, "0");
        for (place, (name, colour)) in KINDS.into_iter().enumerate() {
            self.text(LEFT + 110.0 * place as f64, OUTCOMES.1 + 38.0, "start", colour, &format!("■ {name}"));
        }
    }

    fn time_axis(&mut self) {
        let seconds = self.span / SECOND;
        for second in (0..=seconds).step_by((seconds / 60 + 1) as usize * 5) {
            self.text(
                self.x(self.origin + second * SECOND),
                OUTCOMES.1 + 16.0,
                "middle",
                "black",
                &format!("{second} s"),
            );
        }
    }
}
