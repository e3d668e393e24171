//! What replicas cost when they agree, and what Merkle repair sends when one cart in a thousand differs.
//!
//! With one node in each data center there is no fallback, so no hint can do repair's work; and nothing is
//! read, so read repair cannot either.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_bench::{Bench, Load};
use cartwheel_harness::Plot;

use crate::copies;
use crate::findings::{Findings, megabytes};
use crate::metrics::{BACKGROUND, CPU_SECONDS, HINTS, RESIDENT_BYTES, SENT_BYTES, Watch};

use crate::stage::{Stage, addresses};

/// Long enough for coordinators to give up on the replica that is cut off.
const CUT_TIME: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
#[group(id = "repair")]
pub struct Args {
    #[arg(long, default_value_t = 1_000_000)]
    carts: u64,
    /// Seconds to watch the idle cluster
    #[arg(long, default_value_t = 60)]
    idle: u64,
    #[command(flatten)]
    pub stage: Stage,
}

pub fn run(args: &Args) -> Result<Findings> {
    let load = Load::from_flags(&format!("--carts {}", args.carts))?;
    let mut cluster = args.stage.start(1, 0)?;
    let carts = copies::carts_of(&load);
    Bench::preload(&addresses(&cluster), &load)?;
    cluster.settle()?;
    let mut findings = Findings::new(format!(
        "Repair: one in a thousand of {} carts differs",
        args.carts
    ));
    let (start, mut watch, nodes) = (
        Instant::now(),
        Watch::default(),
        cluster.names().len() as f64,
    );
    let mut sample = |cluster: &_| watch.sample(cluster, start.elapsed().as_secs_f64());

    // The first third lets the storage engine finish its work on the preload.
    let idle: Vec<_> = (0..=args.idle)
        .map(|_| (sleep(Duration::from_secs(1)), sample(&cluster)).1)
        .collect();
    let (first, last) = (&idle[idle.len() / 3], &idle[idle.len() - 1]);
    let each_second =
        |metric, labels| last.since(first, metric, labels) / (last.seconds - first.seconds) / nodes;
    let (all, background) = (
        each_second(SENT_BYTES, &[]),
        each_second(SENT_BYTES, &[BACKGROUND]),
    );
    findings.note(
        "An idle node sends",
        format!("{all:.0} bytes/s, {background:.0} of them for repair"),
    );
    let (cpu, resident) = (
        100.0 * each_second(CPU_SECONDS, &[]),
        megabytes(last.largest(RESIDENT_BYTES)),
    );
    findings.note(
        "It uses, scraped each second",
        format!("{cpu:.2}% of a core and {resident}"),
    );

    let stale: Vec<_> = carts.iter().step_by(1000).copied().collect();
    cluster.cut_off(&cluster.names_in("west"))?;
    let east = addresses(&cluster)[0];
    copies::in_parallel(stale.chunks(stale.len().div_ceil(32)), |carts| {
        let mut client = cartwheel_harness::Client::new(east);
        carts.iter().try_for_each(|cart| {
            client
                .add(&cart.to_string(), "0123456789abcdef", 1)?
                .json()
                .map(drop)
        })
    })?;
    sleep(CUT_TIME);
    let healed = sample(&cluster);
    ensure!(
        healed.sum(HINTS, &[]) == 0.0,
        "hints would do repair's work; use one node in each data center"
    );
    cluster.heal()?;

    // Looking at copies costs only gossip traffic, but look at a few until those are mended.
    let mut differing = stale.clone();
    cluster.wait_for("repair", |cluster| {
        sample(cluster);
        if copies::differing(cluster, &differing[..differing.len().min(8)])?.is_empty() {
            differing = copies::differing(cluster, &differing)?;
        }
        ensure!(
            differing.is_empty(),
            "{} carts still differ",
            differing.len()
        );
        Ok(())
    })?;
    cluster.settle()?;
    let mended = sample(&cluster);
    let (sent, size) = (
        mended.since(&healed, SENT_BYTES, &[BACKGROUND]),
        copies::stored_bytes(&cluster, &stale)?,
    );
    findings.note(
        "Mended in",
        format!("{:.0} s", mended.seconds - healed.seconds),
    );
    let what = format!(
        "Repair's bytes, hashes included, over the stored size of the {} carts",
        stale.len()
    );
    findings.overhead(&what, [sent, size], 3.0, &args.stage);

    let mut plot = Plot::default();
    plot.event(last.seconds..healed.seconds, "west is cut off");
    let kilobytes =
        |traffic| watch.over_time(|at| at.since(&idle[0], SENT_BYTES, &[traffic]) / 1e3);
    plot.panel(
        "Sent so far by all nodes, kB",
        vec![("repair", kilobytes(BACKGROUND))],
        &[],
    );
    findings.plot = Some(plot);
    Ok(findings)
}
