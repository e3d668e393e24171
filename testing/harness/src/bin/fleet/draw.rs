//! Draws a run on many machines.

use anyhow::{Context, Result};
use cartwheel_harness::{Plot, Points};
use serde::Deserialize;

#[derive(Deserialize)]
struct Curves {
    /// The second at which each phase began, and its name.
    phases: Vec<(f64, String)>,
    panels: Vec<Panel>,
}

#[derive(Deserialize)]
struct Panel {
    title: String,
    lines: Vec<(String, Points)>,
    #[serde(default)]
    limits: Vec<f64>,
    #[serde(default)]
    logarithmic: bool,
}

pub fn run() -> Result<()> {
    let curves: Curves = serde_json::from_reader(std::io::stdin().lock())
        .context("standard input is not what `table --curves` writes")?;
    let mut plot = Plot::default();
    for (second, name) in curves.phases {
        plot.event(second..second, &name);
    }
    for panel in curves.panels {
        let drawn = plot.panel(&panel.title, panel.lines, &panel.limits);
        if panel.logarithmic {
            drawn.logarithmic();
        }
    }
    print!("{}", plot.to_svg()?);
    Ok(())
}
