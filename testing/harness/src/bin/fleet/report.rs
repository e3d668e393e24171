//! Sums up a run on many machines, as a Markdown table and a plot.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cartwheel_bench::{Percentiles, Report, Window};
use cartwheel_harness::{Plot, Points};

use crate::watch::{Figures, GAUGES, INTERVAL_SECONDS, Reading};

const INTERVAL: f64 = INTERVAL_SECONDS as f64;
const HEADINGS: [&str; 12] = [
    "",
    "ops/s",
    "per node CPU-second",
    "per machine CPU-second",
    "peer packets an op",
    "copies an fsync",
    "worst p99 read / write, ms",
    "reads over 50 ms at the coordinator, worst 10 s",
    "longest machine stall, ms",
    "degraded",
    "background, MB",
    "found unreachable",
];

#[derive(clap::Args)]
pub struct Args {
    /// The folder to search for `.watch` files
    folder: PathBuf,
    /// The merged report of `cartwheel bench --json`
    bench: PathBuf,
    /// The Unix time at which measuring began: a multiple of ten
    start: u64,
    /// Parts of the run, in seconds [default: the whole run]
    #[arg(value_name = "NAME:FROM:TO", value_parser = parse_stretch)]
    stretches: Vec<Stretch>,
    /// Draw the run, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(Clone)]
struct Stretch {
    name: String,
    seconds: Range<u64>,
}

fn parse_stretch(text: &str) -> Result<Stretch> {
    let (name, seconds) = text.split_once(':').context("write NAME:FROM:TO")?;
    let (from, to) = seconds.split_once(':').context("write NAME:FROM:TO")?;
    Ok(Stretch {
        name: name.into(),
        seconds: from.parse()?..to.parse()?,
    })
}

/// The whole fleet in one interval of the watch.
#[derive(Default)]
struct Tick {
    /// The sum over the nodes of each gauge, and of how much each total rose since the node's last reading.
    sums: Figures,
    nodes: u32,
    largest_resident: f64,
    busy_seconds: f64,
    longest_stall: f64,
}

impl Tick {
    fn get(&self, figure: &str) -> f64 {
        self.sums.get(figure).copied().unwrap_or(0.0)
    }

    fn add_node(&mut self, now: &Figures, before: Option<&Figures>) {
        // A restart sets a node's totals back to zero.
        let before = before.filter(|before| before.get("started") == now.get("started"));
        for (figure, value) in now {
            let earlier = before.and_then(|before| before.get(figure));
            let earlier = earlier.filter(|_| !GAUGES.contains(&figure.as_str()));
            *self.sums.entry(figure.clone()).or_default() += value - earlier.unwrap_or(&0.0);
        }
        self.nodes += 1;
        self.largest_resident = self
            .largest_resident
            .max(*now.get("resident").unwrap_or(&0.0));
    }
}

pub fn run(args: &Args) -> Result<()> {
    let Report { tally, .. } = serde_json::from_slice(&fs::read(&args.bench)?)?;
    let mut watched = ticks(&readings_under(&args.folder)?);
    let ends =
        (1..=tally.seconds / INTERVAL_SECONDS).map(|count| args.start + count * INTERVAL_SECONDS);
    let run: Vec<_> = ends
        .map(|at| watched.remove(&at).unwrap_or_default())
        .collect();

    println!(
        "| {} |\n{}|",
        HEADINGS.join(" | "),
        "|---".repeat(HEADINGS.len())
    );
    let whole = [Stretch {
        name: "all".into(),
        seconds: 0..tally.seconds,
    }];
    for stretch in if args.stretches.is_empty() {
        &whole[..]
    } else {
        &args.stretches
    } {
        let index = |seconds: u64| (seconds / INTERVAL_SECONDS) as usize;
        let within = index(stretch.seconds.start)..index(stretch.seconds.end);
        let (ticks, windows) = (run.get(within.clone()).zip(tally.windows.get(within)))
            .with_context(|| {
                format!(
                    "{} is not within the run's {} s",
                    stretch.name, tally.seconds
                )
            })?;
        println!(
            "| {} | {} |",
            stretch.name,
            cells(ticks, windows).join(" | ")
        );
    }
    let counts = tally.counts;
    let largest_mib = run
        .iter()
        .map(|tick| tick.largest_resident)
        .fold(0.0, f64::max) as u64
        >> 20;
    println!(
        "\n{} wrong, {} refused, {} unanswered; {} carts audited, with {} stale reads; largest node {largest_mib} MiB",
        counts.wrong, counts.refused, counts.unanswered, counts.audited_carts, counts.stale_audits
    );
    if let Some(path) = &args.plot {
        fs::write(path, plot(&run, &tally.windows, &args.stretches).to_svg()?)?;
    }
    Ok(())
}

fn readings_under(folder: &Path) -> Result<Vec<Reading>> {
    let mut readings = Vec::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?
    {
        let path = entry?.path();
        if path.is_dir() {
            readings.extend(readings_under(&path)?);
        } else if path
            .extension()
            .is_some_and(|extension| extension == "watch")
        {
            for line in fs::read_to_string(&path)?.lines() {
                readings
                    .push(serde_json::from_str(line).with_context(|| path.display().to_string())?);
            }
        }
    }
    Ok(readings)
}

/// The fleet at each Unix time. A machine may have several watches, so readings are first sorted by node and machine.
fn ticks(readings: &[Reading]) -> BTreeMap<u64, Tick> {
    let mut by_node: BTreeMap<&str, BTreeMap<u64, &Figures>> = BTreeMap::new();
    let mut by_machine: BTreeMap<&str, BTreeMap<u64, &Reading>> = BTreeMap::new();
    for reading in readings.iter().filter(|reading| !reading.nodes.is_empty()) {
        by_machine
            .entry(&reading.machine)
            .or_default()
            .insert(reading.at, reading);
        for (name, figures) in &reading.nodes {
            by_node.entry(name).or_default().insert(reading.at, figures);
        }
    }
    let mut ticks: BTreeMap<u64, Tick> = BTreeMap::new();
    for node in by_node.values() {
        let mut before = None;
        for (&at, &now) in node {
            ticks
                .entry(at)
                .or_default()
                .add_node(now, before.replace(now));
        }
    }
    for machine in by_machine.values() {
        for (&at, now) in machine {
            let tick = ticks.entry(at).or_default();
            tick.busy_seconds +=
                now.busy - machine.get(&(at - INTERVAL_SECONDS)).unwrap_or(now).busy;
            tick.longest_stall = tick.longest_stall.max(now.stall);
        }
    }
    ticks
}

/// The p99 of reads and of writes, in the worst of these windows and data centers.
fn worst_p99s(windows: &[Vec<Window>]) -> [f64; 2] {
    let reads = Percentiles::of(windows.iter().flatten().map(|window| &window.reads));
    let writes = Percentiles::of(windows.iter().flatten().map(|window| &window.writes));
    [reads.worst_window_p99, writes.worst_window_p99]
}

/// One row of the table, in the order of [`HEADINGS`].
fn cells(ticks: &[Tick], windows: &[Vec<Window>]) -> Vec<String> {
    let total = |figure: &str| ticks.iter().map(|tick| tick.get(figure)).sum::<f64>();
    let worst = |of: fn(&Tick) -> f64| ticks.iter().map(of).fold(0.0, f64::max);
    let operations = (total("reads") + total("writes")).max(1.0);
    let [read_p99, write_p99] = worst_p99s(windows);
    let late_reads =
        worst(|tick| 1.0 - tick.get("prompt_reads") / tick.get("timed_reads").max(1.0));
    vec![
        format!("{:.0}", operations / (INTERVAL * ticks.len() as f64)),
        format!("{:.0}", operations / total("cpu")),
        format!(
            "{:.0}",
            operations / ticks.iter().map(|tick| tick.busy_seconds).sum::<f64>()
        ),
        format!("{:.2}", total("packets") / operations),
        // Each write has three copies.
        format!("{:.1}", 3.0 * total("writes") / total("batches").max(1.0)),
        format!("{read_p99:.0} / {write_p99:.0}"),
        format!("{:.2}%", 100.0 * late_reads),
        format!("{:.0}", 1000.0 * worst(|tick| tick.longest_stall)),
        format!(
            "{:.2}%",
            100.0 * (total("degraded_reads") + total("degraded_writes")) / operations
        ),
        format!("{:.0}", total("background") / 1e6),
        format!("{:.0}", total("deaths")),
    ]
}

fn plot(ticks: &[Tick], windows: &[Vec<Window>], stretches: &[Stretch]) -> Plot {
    let ends = || (1..).map(|count| f64::from(count) * INTERVAL);
    let line = |of: fn(&Tick) -> f64| -> Points { ends().zip(ticks.iter().map(of)).collect() };
    let p99s: Vec<_> = windows.chunks(1).map(worst_p99s).collect();
    let latencies = vec![
        (
            "reads",
            ends().zip(p99s.iter().map(|&[read, _]| read)).collect(),
        ),
        (
            "writes",
            ends().zip(p99s.iter().map(|&[_, write]| write)).collect(),
        ),
    ];
    let cores = vec![
        ("nodes", line(|tick| tick.get("cpu") / INTERVAL)),
        ("whole machines", line(|tick| tick.busy_seconds / INTERVAL)),
    ];
    let operations = line(|tick| (tick.get("reads") + tick.get("writes")) / INTERVAL);
    let background = line(|tick| tick.get("background") / 1e6 / INTERVAL);
    let nodes = vec![
        ("up", line(|tick| tick.nodes.into())),
        ("settled", line(|tick| tick.get("settled"))),
    ];

    let mut plot = Plot::default();
    for Stretch { name, seconds } in stretches {
        plot.event(seconds.start as f64..seconds.start as f64, name);
    }
    plot.panel("Operations a second", vec![("all nodes", operations)], &[]);
    plot.panel("p99 in the worst data center, ms", latencies, &[50.0])
        .logarithmic();
    plot.panel("Cores busy", cores, &[]);
    plot.panel(
        "Hints held",
        vec![("all nodes", line(|tick| tick.get("hints")))],
        &[],
    );
    plot.panel(
        "Background traffic, MB/s",
        vec![("all nodes", background)],
        &[],
    );
    plot.panel("Nodes", nodes, &[]);
    plot
}
