//! The main number: operations for each second of the servers' CPU time, and the latency that goes with it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_bench::{Bench, Load, Tally, sleep_until};
use cartwheel_harness::Cluster;

use crate::metrics::{LINKS, RESIDENT_BYTES, Sample, Watch};
use crate::stage::{Stage, addresses};

const VICTIM: &str = "central-2";

#[derive(clap::Args)]
#[group(id = "holiday")]
pub struct Args {
    /// What happens a third of the way through. It is undone at two thirds
    #[arg(long, value_enum)]
    fault: Option<Fault>,
    #[command(flatten, next_help_heading = "The load")]
    load: Load,
    #[command(flatten)]
    stage: Stage,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    /// kill -9 one node of the data center that is nearest to both others
    Kill,
    /// SIGSTOP that node
    Pause,
    /// kill -9 all of that data center
    KillDc,
    /// Cut that data center off, still serving
    CutDc,
}

impl Fault {
    fn begin(self, cluster: &mut Cluster) -> Result<()> {
        match self {
            Self::Kill => cluster.kill(VICTIM),
            Self::Pause => cluster.pause(VICTIM),
            Self::KillDc => cluster.kill_all(&cluster.names_in("central")),
            Self::CutDc => cluster.cut_off(&cluster.names_in("central")),
        }
    }

    fn end(self, cluster: &mut Cluster) -> Result<()> {
        match self {
            Self::Kill => cluster.restart(VICTIM),
            Self::Pause => cluster.resume(VICTIM),
            Self::KillDc => cluster.restart_all(&cluster.names_in("central")),
            Self::CutDc => cluster.heal(),
        }
    }
}

pub fn run(Args { fault, load, stage }: &Args) -> Result<()> {
    load.validate()?;
    let mut cluster = stage.start(3, 0)?;
    ensure!(
        fault.is_none() || cluster.names().contains(&VICTIM.into()),
        "a fault needs --nodes-per-dc 2 or more"
    );
    let mut bench = Bench::preload(&addresses(&cluster), load)?;
    cluster.settle()?;

    let start = Instant::now() + Duration::from_secs(load.warm_up);
    let wait_for_thirds =
        |thirds: u32| sleep_until(start + Duration::from_secs(load.seconds) * thirds / 3);
    let mut watch = Watch::default();
    let (first, last) = thread::scope(|scope| {
        scope.spawn(|| bench.run(start));
        wait_for_thirds(0);
        let first = watch.sample(&cluster, 0.0);
        if let Some(fault) = fault {
            wait_for_thirds(1);
            watch.sample(&cluster, 0.0);
            fault.begin(&mut cluster)?;
            wait_for_thirds(2);
            fault.end(&mut cluster)?;
        }
        wait_for_thirds(3);
        anyhow::Ok((first, watch.sample(&cluster, 0.0)))
    })?;
    let report = cluster.check_alive().and_then(|()| bench.audit());
    if let Some(logs) = &stage.logs {
        cluster.save_logs(logs)?;
    }
    let report = report?;

    if fault.is_some() {
        print_windows(&report.tally);
    }
    let per_operation = |traffic: &str| {
        let label = format!("traffic=\"{traffic}\"");
        let sent = |sample: &Sample| {
            LINKS
                .iter()
                .map(|link| sample.sent_between(*link, &label))
                .sum::<f64>()
        };
        format!(
            "{:.1} {traffic}",
            (sent(&last) - sent(&first)) / report.tally.counts.measured as f64
        )
    };
    let traffic = ["request", "ordered", "bulk", "background", "gossip"]
        .map(per_operation)
        .join(", ");
    println!("bytes between data centers for each operation: {traffic}");
    println!(
        "largest node: {:.0} MiB resident\n\n{report}",
        last.largest(RESIDENT_BYTES) / f64::from(1 << 20)
    );
    ensure!(report.tally.counts.wrong == 0, "there were wrong answers");
    Ok(())
}

/// With `--window 1`, this shows which moment of a fault was slow, and where.
fn print_windows(tally: &Tally) {
    println!("p99 of reads / writes, in ms, in {}", tally.dcs.join(", "));
    for (index, dcs) in tally.windows.iter().enumerate() {
        let p99s = dcs.iter().map(|dc| {
            format!(
                "{:6.0} /{:4.0}",
                dc.reads.millis(0.99),
                dc.writes.millis(0.99)
            )
        });
        println!(
            "{:4} s{}",
            index as u64 * tally.window_seconds,
            p99s.collect::<String>()
        );
    }
}
