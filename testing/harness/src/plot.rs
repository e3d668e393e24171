//! Panels of lines over one time axis, drawn as SVG by `plotters`. Every report and benchmark uses this.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

const WIDTH: u32 = 1100;
const PANEL_HEIGHT: u32 = 200;
const Y_AXIS_WIDTH: u32 = 70;
const LEGEND_WIDTH: u32 = 150;
const FONT: (&str, u32) = ("sans-serif", 14);
/// A generous estimate of the width of one letter of [`FONT`].
const LETTER_WIDTH: u32 = 6;
/// Okabe and Ito's colours, which colour-blind readers can tell apart.
const COLOURS: [RGBColor; 4] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
];
const EVENT_COLOUR: RGBColor = RGBColor(215, 215, 215);

/// A line's seconds and values. A value that is not finite leaves a gap.
pub type Points = Vec<(f64, f64)>;

/// A figure of one or more panels.
#[derive(Default)]
pub struct Plot {
    events: Vec<Event>,
    panels: Vec<Panel>,
}

/// Something that happened during the run. It is a grey band across every panel, named at the top.
struct Event {
    seconds: Range<f64>,
    name: String,
}

/// One chart of a [`Plot`].
pub struct Panel {
    title: String,
    lines: Vec<Line>,
    limits: Vec<f64>,
    is_logarithmic: bool,
    crosses: Vec<f64>,
}

struct Line {
    name: String,
    points: Points,
}

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

impl Plot {
    /// Names a stretch of time, or a moment if the range is empty.
    pub fn event(&mut self, seconds: Range<f64>, name: &str) {
        self.events.push(Event {
            seconds,
            name: name.into(),
        });
    }

    /// Adds a panel of named lines. Each limit is drawn dashed, in the colour of the line at the same index.
    pub fn panel(
        &mut self,
        title: &str,
        lines: Vec<(impl Into<String>, Points)>,
        limits: &[f64],
    ) -> &mut Panel {
        let lines = lines
            .into_iter()
            .map(|(name, points)| Line {
                name: name.into(),
                points,
            })
            .collect();
        let (title, limits) = (title.into(), limits.to_vec());
        self.panels.push_mut(Panel {
            title,
            lines,
            limits,
            is_logarithmic: false,
            crosses: Vec::new(),
        })
    }

    pub fn to_svg(&self) -> Result<String> {
        let longest_name = self
            .events
            .iter()
            .map(|event| event.name.len() as u32)
            .max()
            .unwrap_or(0);
        let names_height = 10 + LETTER_WIDTH * longest_name;
        let height = names_height + PANEL_HEIGHT * self.panels.len() as u32;
        let end = self
            .panels
            .iter()
            .flat_map(Panel::points)
            .map(|&(seconds, _)| seconds)
            .fold(1.0, f64::max);

        let mut svg = String::new();
        {
            let root = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
            root.fill(&WHITE)?;
            let (names, charts) = root.split_vertically(names_height);
            self.draw_event_names(&names, end)?;
            for (panel, area) in self
                .panels
                .iter()
                .zip(charts.split_evenly((self.panels.len().max(1), 1)))
            {
                let values = || {
                    panel
                        .points()
                        .map(|&(_, value)| value)
                        .chain(panel.limits.iter().copied())
                };
                let top = 1.05 * values().fold(1e-3, f64::max);
                if panel.is_logarithmic {
                    let least = values().filter(|&value| value > 0.0).fold(top, f64::min);
                    let decades =
                        10f64.powf(least.log10().floor())..10f64.powf(top.log10().floor() + 1.0);
                    panel.draw(&area, end, decades.log_scale(), &self.events)?;
                } else {
                    panel.draw(&area, end, 0.0..top, &self.events)?;
                }
            }
            root.present()?;
        }
        Ok(svg)
    }

    fn draw_event_names(&self, area: &Area, end: f64) -> Result<()> {
        let mut builder = ChartBuilder::on(area);
        let mut chart = builder
            .margin_left(Y_AXIS_WIDTH)
            .margin_right(LEGEND_WIDTH)
            .build_cartesian_2d(0.0..end, 0.0..1.0)?;
        let upwards = FONT.into_font().transform(FontTransform::Rotate270);
        let name = |event: &Event| {
            Text::new(
                event.name.clone(),
                (event.seconds.start, 0.0),
                upwards.clone(),
            )
        };
        chart.draw_series(self.events.iter().map(name))?;
        Ok(())
    }
}

impl Panel {
    pub fn logarithmic(&mut self) -> &mut Self {
        self.is_logarithmic = true;
        self
    }

    /// Puts a red cross at the top of the panel at each of these seconds.
    pub fn crosses(&mut self, seconds: impl Iterator<Item = f64>) {
        self.crosses.extend(seconds);
    }

    fn points(&self) -> impl Iterator<Item = &(f64, f64)> {
        self.lines
            .iter()
            .flat_map(|line| &line.points)
            .filter(|(_, value)| value.is_finite())
    }

    fn draw<Y>(&self, area: &Area, end: f64, y_axis: Y, events: &[Event]) -> Result<()>
    where
        Y: AsRangedCoord<Value = f64>,
        Y::CoordDescType: ValueFormatter<f64>,
    {
        let (area, legend) = area.split_horizontally(WIDTH - LEGEND_WIDTH);
        let mut chart = ChartBuilder::on(&area)
            .caption(&self.title, FONT.into_font().style(FontStyle::Bold))
            .x_label_area_size(35)
            .y_label_area_size(Y_AXIS_WIDTH)
            .build_cartesian_2d(0.0..end, y_axis)?;
        let Range {
            start: bottom,
            end: top,
        } = chart.y_range();
        for Event { seconds, .. } in events {
            let corners = [
                (seconds.start, top),
                (seconds.end.max(seconds.start + end / 500.0), bottom),
            ];
            chart
                .plotting_area()
                .draw(&Rectangle::new(corners, EVENT_COLOUR.filled()))?;
        }
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .y_labels(6)
            .label_style(FONT)
            .x_label_formatter(&|seconds| format!("{} s", rounded(*seconds)))
            .y_label_formatter(&|value| rounded(*value).to_string())
            .draw()?;

        for (&limit, colour) in self.limits.iter().zip(COLOURS) {
            chart.draw_series(DashedLineSeries::new(
                [(0.0, limit), (end, limit)],
                8,
                8,
                colour.into(),
            ))?;
        }
        for ((line, colour), row) in self.lines.iter().zip(COLOURS.iter().cycle()).zip(0..) {
            for unbroken in line.points.split(|(_, value)| !value.is_finite()) {
                let points = unbroken
                    .iter()
                    .map(|&(seconds, value)| (seconds, value.max(bottom)));
                chart.draw_series(LineSeries::new(points, colour))?;
            }
            legend.draw_text(
                &line.name,
                &FONT.into_font().color(colour),
                (15, 25 + 18 * row),
            )?;
        }
        chart.draw_series(
            self.crosses
                .iter()
                .map(|&seconds| Cross::new((seconds, top), 5, RED)),
        )?;
        Ok(())
    }
}

/// Hides the error of floating point in an axis label.
fn rounded(value: f64) -> f64 {
    (value * 1e4).round() / 1e4
}
