//! Panels of lines over one time axis, as SVG.

use std::fmt::{self, Formatter};
use std::ops::Range;

use cartwheel_bench::{Latencies, Report, Window};

use crate::findings::{READ_P99_MS, WRITE_P99_MS};

const LEFT: f64 = 60.0;
const WIDTH: f64 = 860.0;
const TOP: f64 = 70.0;
const PANEL_HEIGHT: f64 = 130.0;
const PANEL_PITCH: f64 = 170.0;
const COLOURS: [&str; 4] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"];

pub type Points = Vec<(f64, f64)>;

struct Panel {
    title: String,
    lines: Vec<(String, Points)>,
    /// Drawn dashed, in the colours of the first lines.
    limits: Vec<f64>,
}

pub struct Plot {
    marks: Vec<(f64, String)>,
    panels: Vec<Panel>,
}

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
    windows(report).map(|(span, dcs)| ((span.start + span.end) as f64 / 2.0, largest(dcs))).collect()
}

impl Plot {
    pub fn new(marks: Vec<(f64, String)>) -> Self {
        Self { marks, panels: Vec::new() }
    }

    pub fn panel(&mut self, title: &str, lines: Vec<(impl Into<String>, Points)>, limits: &[f64]) {
        let lines = lines.into_iter().map(|(name, points)| (name.into(), points)).collect();
        self.panels.push(Panel { title: title.into(), lines, limits: limits.to_vec() });
    }

    pub fn latency(&mut self, title: &str, report: &Report) {
        let p99 = |of: fn(&Window) -> &Latencies| by_window(report, |window| of(window).millis(0.99));
        let lines = vec![("read", p99(|window| &window.reads)), ("write", p99(|window| &window.writes))];
        self.panel(title, lines, &[READ_P99_MS, WRITE_P99_MS]);
    }
}

impl Panel {
    fn points(&self) -> impl Iterator<Item = &(f64, f64)> {
        self.lines.iter().flat_map(|(_, points)| points)
    }

    fn draw(&self, f: &mut Formatter, top: f64, x: impl Fn(f64) -> f64) -> fmt::Result {
        let largest =
            self.points().map(|point| point.1).chain(self.limits.iter().copied()).fold(1e-3, f64::max);
        let step = round_step(largest / 4.0);
        let steps = (largest / step).ceil();
        let y = |value: f64| top + PANEL_HEIGHT * (1.0 - value / (steps * step));
        for value in (0..=steps as u32).map(|count| f64::from(count) * step) {
            writeln!(f, "<path d='M{LEFT} {:.1}h{WIDTH}' stroke='#ddd'/>", y(value))?;
            text(
                f,
                (LEFT - 6.0, y(value) + 4.0),
                "text-anchor='end'",
                &((value * 1e4).round() / 1e4).to_string(),
            )?;
        }
        text(f, (LEFT, top - 8.0), "font-weight='bold'", &self.title)?;
        for (limit, colour) in self.limits.iter().zip(COLOURS) {
            writeln!(
                f,
                "<path d='M{LEFT} {:.1}h{WIDTH}' stroke='{colour}' stroke-dasharray='5 4'/>",
                y(*limit)
            )?;
        }
        for (((name, points), colour), place) in self.lines.iter().zip(COLOURS).zip(0..) {
            let points = points.iter().filter(|point| point.1.is_finite());
            let points: Vec<_> =
                points.map(|&(time, value)| format!("{:.1},{:.1}", x(time), y(value))).collect();
            writeln!(
                f,
                "<polyline points='{}' fill='none' stroke='{colour}' stroke-width='1.5'/>",
                points.join(" ")
            )?;
            text(
                f,
                (LEFT + WIDTH + 8.0, top + 12.0 + 16.0 * f64::from(place)),
                &format!("fill='{colour}'"),
                name,
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Plot {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let end = self.panels.iter().flat_map(Panel::points).map(|point| point.0).fold(1.0, f64::max);
        let x = |seconds: f64| LEFT + WIDTH * seconds / end;
        let bottom = TOP + PANEL_PITCH * (self.panels.len() as f64 - 1.0) + PANEL_HEIGHT;
        writeln!(
            f,
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1040 {}' font-family='sans-serif' \
             font-size='12'>\n<rect width='100%' height='100%' fill='white'/>",
            bottom + 30.0
        )?;
        for ((seconds, event), row) in self.marks.iter().zip([14.0, 28.0, 42.0].into_iter().cycle()) {
            writeln!(f, "<path d='M{:.1} {}V{bottom}' stroke='#aaa'/>", x(*seconds), row - 10.0)?;
            text(f, (x(*seconds) + 4.0, row), "fill='#555'", event)?;
        }
        for (panel, place) in self.panels.iter().zip(0..) {
            panel.draw(f, TOP + PANEL_PITCH * f64::from(place), x)?;
        }
        for seconds in (0..=end as usize).step_by(round_step(end / 12.0).max(1.0) as usize) {
            text(f, (x(seconds as f64), bottom + 18.0), "text-anchor='middle'", &format!("{seconds} s"))?;
        }
        writeln!(f, "</svg>")
    }
}

fn text(f: &mut Formatter, (x, y): (f64, f64), style: &str, words: &str) -> fmt::Result {
    writeln!(f, "<text x='{x:.1}' y='{y:.1}' {style}>{words}</text>")
}

/// The next number up that is 1, 2 or 5 times a power of ten.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|step| *step >= least).unwrap_or(10.0 * power)
}
