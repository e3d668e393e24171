//! One cart is written through every node, with resent writes and edits that cross a long cut. Meanwhile links fail and nodes
//! restart. What a request costs must follow present trouble, and not past trouble.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use cartwheel_bench::{Bench, CartId, Load, Report};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::copies;
use crate::findings::{Findings, READ_P99_MS, WRITE_P99_MS};
use crate::metrics::{CPU_SECONDS, HOLDERS_ASKED, READS, SENT_BYTES, WRITES};
use crate::plot::{by_window, windows};
use crate::show::{Show, WARM_UP};
use crate::stage::{Stage, addresses};

/// All these are seconds.
const BEFORE: u64 = 10;
const WINDOW: u64 = 5;
/// Nothing is measured until the cut has been noticed.
const ONSET: u64 = 5;
const STALL: u64 = 16;
const RECOVERY: u64 = 30;
const RESTARTS: u64 = 15;
/// Every two seconds of the stall, this share of the large side loses all its links.
const FAILING_SHARE: f64 = 0.4;

#[derive(clap::Args)]
#[group(id = "troubled-cart")]
pub struct Args {
    /// Seconds for which the west is cut off: at least 100
    #[arg(long, default_value_t = 1200)]
    outage: u64,
    /// Writes a second
    #[arg(long, default_value_t = 5_000)]
    rate: u64,
    #[arg(long, default_value_t = 1.0)]
    reads_per_write: f64,
    /// The share of writes that also go to a second data center
    #[arg(long, default_value_t = 0.1)]
    sent_twice: f64,
    /// The share of edits that go to another data center than their read
    #[arg(long, default_value_t = 0.1)]
    crossing: f64,
    /// Seconds of traffic after the heal
    #[arg(long, default_value_t = 90)]
    after: u64,
    #[command(flatten)]
    pub stage: Stage,
}

/// What a request cost in some seconds.
struct Cost {
    seconds: Range<u64>,
    holders_asked: f64,
    cpu_micros: f64,
    bytes: f64,
}

impl Cost {
    fn measure(show: &mut Show, seconds: Range<u64>) -> Result<Self> {
        show.wait_until(seconds.start)?;
        let first = show.sample();
        show.wait_until(seconds.end)?;
        let last = show.sample();
        let grown = |metric| last.since(&first, metric, &[]);
        let requests = grown(READS) + grown(WRITES);
        let cost = Self {
            seconds,
            holders_asked: grown(HOLDERS_ASKED) / grown(READS),
            cpu_micros: 1e6 * grown(CPU_SECONDS) / requests,
            bytes: grown(SENT_BYTES) / requests,
        };
        eprintln!(
            "{:?} s: {:.0} µs and {:.0} bytes for each of {requests:.0} requests",
            cost.seconds, cost.cpu_micros, cost.bytes
        );
        Ok(cost)
    }
}

pub fn run(args: &Args) -> Result<Findings> {
    let &Args { outage, rate, .. } = args;
    ensure!(outage >= 100, "the faults need an outage of 100 s or more");
    let (healing, seconds) = (BEFORE + outage, BEFORE + outage + args.after);
    let load = Load::from_flags(&format!(
        "--workload hot-cart --idempotency-keys --threads 1 --warm-up {WARM_UP} --seconds {seconds} --window {WINDOW} \
         --rate {} --reads-per-write {} --sent-twice {} --crossing {}",
        rate as f64 * (1.0 + args.reads_per_write),
        args.reads_per_write,
        args.sent_twice,
        args.crossing
    ))?;
    let cluster = args.stage.start(9, 0)?;
    let cart = CartId::new(load.seed, 0);
    let owners = cluster.owners(&format!("carts/{cart}"))?;
    let bench = Bench::preload(&addresses(&cluster), &load)?;
    let (nodes, west) = (cluster.names().len(), cluster.names_in("west"));
    let mut show = Show::new(cluster)?;
    let running = show.play(bench);

    show.wait_until(BEFORE)?;
    show.mark("west is cut off");
    show.cluster.cut_off(&west)?;
    let length = ((outage - ONSET - STALL - RECOVERY - RESTARTS) / 3).min(60);
    let from = |start| start..start + length;
    let first = Cost::measure(&mut show, from(BEFORE + ONSET))?;
    fail_links(&mut show, &west, first.seconds.end, load.seed)?;
    let later = Cost::measure(&mut show, from(first.seconds.end + STALL + RECOVERY))?;
    show.wait_until((later.seconds.end + healing - length - RESTARTS) / 2)?;
    restart_some(&mut show, &owners)?;
    let last = Cost::measure(&mut show, from(healing - length))?;
    show.mark("healed");
    show.cluster.heal()?;
    let healed = Cost::measure(&mut show, seconds - args.after.min(10)..seconds)?;

    let bench = running.finish()?;
    show.cluster.settle()?;
    let agree = copies::differing(&show.cluster, &[cart])?.is_empty();
    let report = bench.audit()?;

    let mut findings = Findings::new(format!(
        "A troubled cart: {rate} writes a second through {nodes} nodes, and an outage of {outage} s"
    ));
    findings.count(
        "Holders asked for a read, 30 s after the stall",
        format!("{:.3}", later.holders_asked),
        "under 0.05",
        later.holders_asked < 0.05,
    );
    let kept = 100.0 * first.cpu_micros / later.cpu_micros;
    findings.time(
        "Throughput then, by CPU for a request, against that before the stall",
        format!(
            "{kept:.0}%: {:.0} µs against {:.0}",
            later.cpu_micros, first.cpu_micros
        ),
        "90%",
        kept >= 90.0,
    );
    let contexts = by_window(&report, |it| it.largest_context_bytes as f64);
    let [early, late, any] = [&first.seconds, &last.seconds, &(0..seconds)].map(|seconds| {
        let within = contexts
            .iter()
            .filter(|it| seconds.contains(&(it.0 as u64)));
        within.map(|it| it.1).fold(0.0, f64::max)
    });
    findings.count(
        &format!("The largest context in the outage's first {length} s, and in its last"),
        format!("{early} and {late} characters"),
        "4,096",
        early.max(late) <= 4096.0,
    );
    findings.time("... at any time", any.to_string(), "4,096", any <= 4096.0);
    for (when, cost) in [("outage", &last), ("run", &healed)] {
        let growth = cost.bytes / first.bytes;
        findings.count(
            &format!("Bytes for a request at the end of the {when}, over the outage's first"),
            format!("{:.0} / {:.0} = {growth:.2}", cost.bytes, first.bytes),
            "1.2",
            growth <= 1.2 * args.stage.leeway,
        );
    }
    let recovery = normal_from(&report).map(|it| it.saturating_sub(healing));
    findings.time(
        "After the heal, p99 is as before the outage within",
        recovery.map_or("never".into(), |it| format!("{it} s")),
        "30 s",
        recovery.is_some_and(|it| it <= 30),
    );
    findings.count(
        "Its owners hold the same at the end",
        agree.to_string(),
        "true",
        agree,
    );
    let counts = report.tally.counts;
    findings.count(
        "Wrong / unanswered",
        format!("{} / {}", counts.wrong, counts.unanswered),
        "0 / 0",
        counts.wrong + counts.unanswered == 0,
    );
    findings.note(
        "Refused, as are the requests through a node that has no links",
        counts.refused.to_string(),
    );
    findings.quote(&report);

    let mut plot = show.plot(&report);
    let lines = vec![("context", contexts)];
    plot.panel("Largest context, characters", lines, &[4096.0]);
    findings.plot = Some(plot);
    show.conclude(&args.stage, &mut findings)?;
    Ok(findings)
}

fn fail_links(show: &mut Show, west: &[String], from: u64, seed: u64) -> Result<()> {
    let (large_side, mut rng) = (
        show.cluster.names_except(west),
        SmallRng::seed_from_u64(seed),
    );
    let count = (FAILING_SHARE * large_side.len() as f64) as usize;
    show.mark("links begin to fail");
    for second in (from..from + STALL).step_by(2) {
        let failing = large_side.choose_multiple(&mut rng, count);
        let groups = failing.map(|it| vec![it.clone()]).chain([west.to_vec()]);
        show.cluster.cut_off_only(&Vec::from_iter(groups))?;
        show.wait_until(second + 2)?;
    }
    show.cluster.cut_off_only(&[west.to_vec()])
}

/// Kills and starts an owner on each side, and another node of each data center.
fn restart_some(show: &mut Show, owners: &[String]) -> Result<()> {
    let mut names = Vec::new();
    for dc in ["east", "central", "west"] {
        let members = show.cluster.names_in(dc).into_iter();
        let (own, others): (Vec<_>, Vec<_>) = members.partition(|it| owners.contains(it));
        names.extend(own.into_iter().take(usize::from(dc != "central")));
        names.push(others.last().context("too few nodes")?.clone());
    }
    show.mark("five nodes restart");
    show.cluster.kill_all(&names)?;
    show.cluster.restart_all(&names)
}

/// The second from which each window's p99 meets its target, or is within twice the worst before the outage.
fn normal_from(report: &Report) -> Option<u64> {
    let p99s = Vec::from_iter(windows(report).map(|(seconds, dcs)| {
        let worst = dcs.iter().fold([0.0_f64; 2], |[read, write], it| {
            let unanswered = if it.reads.count() == 0 { f64::MAX } else { 0.0 };
            [
                read.max(it.reads.millis(0.99)).max(unanswered),
                write.max(it.writes.millis(0.99)),
            ]
        });
        (seconds, worst)
    }));
    let before = p99s.iter().filter(|it| it.0.end <= BEFORE - 2);
    let limits = before.fold([READ_P99_MS, WRITE_P99_MS], |limits, (_, it)| {
        [0, 1].map(|kind| limits[kind].max(2.0 * it[kind]))
    });
    let is_normal = |it: &&(_, [f64; 2])| it.1[0] <= limits[0] && it.1[1] <= limits[1];
    let normal = p99s.iter().rev().take_while(is_normal);
    normal.last().map(|it| it.0.start)
}
