//! Records the metrics of one machine's nodes.
//!
//! It runs beside the nodes, so a network cut does not hide them. Readings fall on multiples of ten seconds of the
//! wall clock, so those of different machines line up.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use cartwheel_admin_client::{Client, Metrics};
use serde::{Deserialize, Serialize};

pub const INTERVAL_SECONDS: u64 = 10;
const NAP: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(4);
/// The watch ends after this many rounds in which no node answered.
const SILENT_ROUNDS: u32 = 3;
/// The unit of `/proc/stat`, which Linux fixes at this value on x86 and ARM.
const CLOCK_TICKS_A_SECOND: f64 = 100.0;

/// Each figure that is kept: its short name, its metric, and the labels that its samples must have.
const KEPT: &[(&str, &str, &[&str])] = &[
    ("cpu", "process_cpu_seconds_total", &[]),
    ("resident", "process_resident_memory_bytes", &[]),
    ("started", "process_start_time_seconds", &[]),
    ("reads", "cartwheel_reads_total", &[]),
    ("writes", "cartwheel_writes_total", &[]),
    ("degraded_reads", "cartwheel_degraded_reads_total", &[]),
    ("degraded_writes", "cartwheel_degraded_writes_total", &[]),
    (
        "timed_reads",
        "cartwheel_request_duration_seconds_bucket",
        &[r#"kind="read""#, r#"le="+Inf""#],
    ),
    (
        "prompt_reads",
        "cartwheel_request_duration_seconds_bucket",
        &[r#"kind="read""#, r#"le="0.05""#],
    ),
    ("homes_left", "cartwheel_homes_left_total", &[]),
    ("batches", "cartwheel_batches_total", &[]),
    ("packets", "cartwheel_peer_sent_packets_total", &[]),
    (
        "request",
        "cartwheel_peer_sent_bytes_total",
        &[r#"traffic="request""#],
    ),
    (
        "background",
        "cartwheel_peer_sent_bytes_total",
        &[r#"traffic="background""#],
    ),
    (
        "gossip",
        "cartwheel_peer_sent_bytes_total",
        &[r#"traffic="gossip""#],
    ),
    ("hints", "cartwheel_hints", &[]),
    ("rows", "cartwheel_owned_rows", &[]),
    ("members", "cartwheel_members", &[]),
    ("settled", "cartwheel_settled", &[]),
    ("deaths", "cartwheel_members_found_unreachable_total", &[]),
];
/// The kept figures that are levels. The others are totals since the node started.
pub const GAUGES: [&str; 6] = ["resident", "hints", "rows", "members", "settled", "started"];

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "NAME=HOST:PORT", required = true)]
    nodes: Vec<String>,
}

/// One node's kept figures, by their short names.
pub type Figures = BTreeMap<String, f64>;

/// One line of a `.watch` file.
#[derive(Deserialize, Serialize)]
pub struct Reading {
    /// Unix time.
    pub at: u64,
    pub machine: String,
    /// The seconds of CPU time that the whole machine has used since it started.
    pub busy: f64,
    /// The most, in seconds, by which a short sleep overran. That is a stall of the machine, not of a node.
    pub stall: f64,
    /// The nodes that answered, by name.
    pub nodes: BTreeMap<String, Figures>,
    /// Every series but the histograms' buckets, summed over those nodes, for tracing what went wrong. Zeros are left out.
    #[serde(default)]
    pub series: Figures,
}

pub fn run(args: &Args) -> Result<()> {
    let nodes: Option<Vec<_>> = args.nodes.iter().map(|node| node.split_once('=')).collect();
    let nodes = nodes.context("give each node as NAME=HOST:PORT")?;
    let machine = fs::read_to_string("/proc/sys/kernel/hostname")?
        .trim()
        .to_owned();
    let mut silent_rounds = 0;
    while silent_rounds < SILENT_ROUNDS {
        let at = (UNIX_EPOCH.elapsed()?.as_secs() / INTERVAL_SECONDS + 1) * INTERVAL_SECONDS;
        let stall = longest_stall_until(at)?.as_secs_f64();
        let mut reading = Reading {
            at,
            machine: machine.clone(),
            busy: busy_seconds()?,
            stall,
            nodes: BTreeMap::new(),
            series: Figures::new(),
        };
        for &(name, address) in &nodes {
            if let Ok(metrics) = Client::new(address, TIMEOUT).metrics() {
                reading.nodes.insert(name.into(), kept(&metrics));
                add_series(&mut reading.series, &metrics);
            }
        }
        println!("{}", serde_json::to_string(&reading)?);
        silent_rounds = if reading.nodes.is_empty() {
            silent_rounds + 1
        } else {
            0
        };
    }
    Ok(())
}

fn kept(metrics: &Metrics) -> Figures {
    KEPT.iter()
        .filter_map(|&(short, name, labels)| Some((short.into(), metrics.sum(name, labels)?)))
        .collect()
}

fn add_series(sums: &mut Figures, metrics: &Metrics) {
    for sample in metrics.samples() {
        if sample.value.is_normal()
            && !sample.name.ends_with("_bucket")
            && sample.name != "cartwheel_info"
        {
            *sums
                .entry(format!("{}{{{}}}", sample.name, sample.labels))
                .or_default() += sample.value;
        }
    }
}

fn longest_stall_until(unix_seconds: u64) -> Result<Duration> {
    let mut longest = Duration::ZERO;
    while UNIX_EPOCH.elapsed()?.as_secs() < unix_seconds {
        let start = Instant::now();
        sleep(NAP);
        longest = longest.max(start.elapsed().saturating_sub(NAP));
    }
    Ok(longest)
}

fn busy_seconds() -> Result<f64> {
    let stat = fs::read_to_string("/proc/stat")?;
    let ticks: Vec<f64> = stat
        .split_whitespace()
        .skip(1)
        .map_while(|word| word.parse().ok())
        .collect();
    let &[user, nice, system, _idle, _iowait, irq, softirq] = ticks
        .first_chunk()
        .context("/proc/stat has too few figures")?;
    Ok((user + nice + system + irq + softirq) / CLOCK_TICKS_A_SECOND)
}
