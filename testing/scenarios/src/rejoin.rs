//! A data center is out for a long time, and rejoins with the traffic still on.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use cartwheel_bench::{Bench, Load};

use crate::copies;
use crate::findings::{Findings, megabytes};
use crate::metrics::{BACKGROUND, CPU_SECONDS, HINTS, LINKS, RESIDENT_BYTES, SENT_BYTES};
use crate::show::{Show, WARM_UP};
use crate::stage::{Stage, addresses};

/// The nearest to both others, so that the quorums that remain are the slowest.
const OUT: &str = "central";
/// How many of the carts written in the outage are compared at the end, at most.
const MOST_COMPARED: usize = 200_000;
/// Credit comes in bursts, so the cap is judged over stretches of this many seconds.
const CAP_SECONDS: f64 = 5.0;

#[derive(clap::Args)]
#[group(id = "rejoin")]
pub struct Args {
    // `--cut` and `--new-keys` gain harder cases: writes on both sides, and the most hints. journal/results/scenarios.md
    // has a run of each. They are off because the standard case is a power cut. Turn them on after a change to replay.
    // See journal/background-bytes.md.
    /// Leave the data center running and serving its shoppers, instead of powering it off
    #[arg(long)]
    cut: bool,
    /// The worst case: every write goes to a new cart, so no hints merge
    #[arg(long)]
    new_keys: bool,
    // Gains a faster rejoin, 23 s against 35. Off, as on a node, because read p99 was then 69 ms against 48. Turn it on
    // to see what pacing costs. See journal/pacing.md.
    #[arg(long)]
    no_pacing: bool,
    /// The most background traffic between two data centers, in MB a second
    #[arg(long, default_value_t = 20.0)]
    link_cap: f64,
    /// Operations a second
    #[arg(long, default_value_t = 105_000)]
    rate: u64,
    #[arg(long, default_value_t = 603_000)]
    carts: u64,
    /// Seconds of traffic before the outage
    #[arg(long, default_value_t = 30)]
    before: u64,
    /// Seconds of outage
    #[arg(long, default_value_t = 1200)]
    outage: u64,
    /// Seconds of traffic after it
    #[arg(long, default_value_t = 180)]
    after: u64,
    #[command(flatten)]
    pub stage: Stage,
}

pub fn run(args: &Args) -> Result<Findings> {
    let &Args {
        rate,
        before,
        outage,
        after,
        ..
    } = args;
    let (healing, seconds) = (before + outage, before + outage + after);
    let carts = if args.new_keys {
        rate * (WARM_UP + seconds) * 3 / 10
    } else {
        args.carts
    };
    let workload = if args.new_keys { "new-keys" } else { "holiday" };
    let load = Load::from_flags(&format!(
        "--workload {workload} --rate {rate} --carts {carts} --warm-up {WARM_UP} --seconds {seconds} --threads 3"
    ))?;
    let pacing = if args.no_pacing {
        "--no-pacing".into()
    } else {
        format!("--link-cap={:.0}", args.link_cap * 1e6)
    };
    let cluster = args.stage.start_with(&[pacing], 3, 0)?;
    let mut bench = Bench::preload(&addresses(&cluster), &load)?;
    bench.note_writes(before..healing);
    let (nodes, out) = (cluster.names().len(), cluster.names_in(OUT));
    let mut show = Show::new(cluster)?;
    let running = show.play(bench);

    show.wait_until(before)?;
    show.mark(if args.cut {
        "central is cut off"
    } else {
        "central is powered off"
    });
    if args.cut {
        show.cluster.cut_off(&out)?
    } else {
        show.cluster.kill_all(&out)?
    }
    show.wait_until(before + outage / 2)?;
    let halfway = show.sample();
    show.wait_until(healing)?;
    let healed = show.mark("it is back");
    if args.cut {
        show.cluster.heal()?
    } else {
        show.cluster.restart_all(&out)?
    }

    // Under load some node may always hold a fresh hint, so each need only have been settled once.
    let mut unsettled: BTreeSet<String> = show.cluster.names().into_iter().collect();
    show.wait_for(|cluster, _| {
        unsettled.retain(|name| {
            !cluster
                .client(name)
                .status()
                .is_ok_and(|status| status["settled"] == true)
        });
        ensure!(unsettled.is_empty(), "{unsettled:?} never settled");
        Ok(())
    })?;
    // The hottest carts always have a write on its way.
    let mut differing = copies::sample(&copies::carts_of(&load)[carts as usize / 50..]);
    show.wait_for(|cluster, _| {
        differing = copies::differing(cluster, &differing)?;
        ensure!(
            differing.is_empty(),
            "{} carts still differ",
            differing.len()
        );
        Ok(())
    })?;
    let agreed = show.mark("replicas agree");
    show.wait_until(seconds)?;

    let bench = running.finish()?;
    let changed = bench.written();
    let changed_bytes = copies::stored_bytes(&show.cluster, &changed)?;
    let compared: Vec<_> = changed
        .iter()
        .step_by(changed.len().div_ceil(MOST_COMPARED))
        .copied()
        .collect();
    show.cluster.settle()?;
    let differing = copies::differing(&show.cluster, &compared)?.len();
    let report = bench.audit()?;

    let mut findings = Findings::new(format!(
        "Rejoin: {} for {outage} s{}{}",
        if args.cut { "cut off" } else { "powered off" },
        if args.new_keys {
            ", every write to a new key"
        } else {
            ""
        },
        if args.no_pacing { ", pacing off" } else { "" },
    ));
    let per_node = report.ops_per_second / nodes as f64;
    findings.time(
        "Operations a second for each node",
        format!("{per_node:.0}"),
        "11,667",
        per_node > 11_600.0,
    );
    findings.answers("Shoppers", &report);
    findings.latency("before", &report, 0..before);
    findings.latency("in the outage", &report, before..healing);
    findings.latency("after it", &report, healing..seconds);

    let replay = agreed.seconds - healed.seconds;
    let traffic = if agreed.seconds < seconds as f64 {
        ""
    } else {
        " (the traffic had ended)"
    };
    findings.time(
        "Replicas agree after",
        format!("{replay:.0} s{traffic}"),
        "600 s",
        replay <= 600.0,
    );
    let measured = format!("{differing} of {}", compared.len());
    findings.count(
        "Carts of the outage whose copies differ at the end",
        measured,
        "0",
        differing == 0,
    );
    let (hints, writes) = (healed.sum(HINTS, &[]), rate * outage * 2 / 7);
    findings.note(
        "Writes in the outage / carts they changed / hints",
        format!("{writes} / {} / {hints}", changed.len()),
    );
    let sent = agreed.since(&healed, SENT_BYTES, &[BACKGROUND]);
    findings.overhead(
        "Background bytes until then, over the stored size of those carts",
        [sent, changed_bytes],
        3.0,
        &args.stage,
    );
    if args.new_keys {
        let minutes = 10e6 / (changed.len() as f64 / out.len() as f64 / replay) / 60.0;
        findings.time(
            "At that rate, 10 million keys a node take",
            format!("{minutes:.0} min"),
            "120 min",
            minutes <= 120.0,
        );
    }

    let links = LINKS.map(|link| {
        (
            link.join("-"),
            show.watch
                .rate(CAP_SECONDS, |at| at.sent_between(link, BACKGROUND) / 1e6),
        )
    });
    let busiest = links
        .iter()
        .flat_map(|(_, rates)| rates)
        .map(|rate| rate.1)
        .fold(f64::NAN, f64::max);
    let (what, measured) = (
        "Background traffic on the busiest link",
        format!("{busiest:.1} MB/s"),
    );
    if args.no_pacing {
        findings.note(what, measured);
    } else {
        findings.count(
            what,
            measured,
            &format!("{} MB/s", args.link_cap),
            busiest <= args.link_cap,
        );
    }
    let resident = [&halfway, &healed].map(|at| {
        format!(
            "{} with {} hints in all",
            megabytes(at.largest(RESIDENT_BYTES)),
            at.sum(HINTS, &[])
        )
    });
    findings.note(
        "The largest node's memory, halfway through the outage and at its end",
        resident.join("; "),
    );

    let mut plot = show.plot(&report);
    plot.panel(
        "Hints, thousands",
        vec![(
            "all nodes",
            show.watch.over_time(|at| at.sum(HINTS, &[]) / 1e3),
        )],
        &[],
    );
    plot.panel(
        "Background traffic, MB/s",
        links.into(),
        &[args.link_cap][usize::from(args.no_pacing)..],
    );
    plot.panel(
        "Cores busy",
        vec![(
            "all nodes",
            show.watch.rate(CAP_SECONDS, |at| at.sum(CPU_SECONDS, &[])),
        )],
        &[],
    );
    plot.panel(
        "Memory, MB",
        vec![(
            "largest node",
            show.watch.over_time(|at| at.largest(RESIDENT_BYTES) / 1e6),
        )],
        &[],
    );
    findings.plot = Some(plot);
    show.conclude(&args.stage, &mut findings)?;
    Ok(findings)
}
