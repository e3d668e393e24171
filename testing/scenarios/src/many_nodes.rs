//! Hundreds of nodes as processes on this machine: what grows with the size of a cluster?

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cartwheel_admin_client::Metrics;
use cartwheel_bench::{Bench, Load};
use cartwheel_harness::{Cluster, Node, wait_for_each};

use crate::findings::Findings;
use crate::metrics::{CPU_SECONDS, RESIDENT_BYTES, SENT_BYTES};
use crate::stage::{Stage, addresses};

const PATIENCE: Duration = Duration::from_secs(180);
const FOUND_UNREACHABLE: &str = "cartwheel_members_found_unreachable_total";

#[derive(clap::Args)]
#[group(id = "many-nodes")]
pub struct Args {
    /// How long to watch the idle cluster
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    idle: u64,
    #[command(flatten, next_help_heading = "The load")]
    load: Load,
    #[command(flatten)]
    pub stage: Stage,
}

pub fn run(args: &Args) -> Result<Findings> {
    let spec = args.stage.spec(&["--log-level=error".into()], 200, 1)?;
    let mut cluster = Cluster::plan(spec)?;
    let mut findings = Findings::new(format!("{} nodes on one machine", cluster.nodes().count()));

    time_change(&mut cluster, &mut findings, "Founding", |cluster| {
        cluster.restart_all(&cluster.names())
    })?;
    watch_idle(&cluster, &mut findings, args.idle)?;
    let newcomer = time_change(&mut cluster, &mut findings, "A join", |cluster| {
        cluster.join("east")
    })?;
    time_change(&mut cluster, &mut findings, "A leave", |cluster| {
        cluster.leave(&newcomer)
    })?;

    let unreachable_before = found_unreachable(&cluster)?;
    let load = &args.load;
    let mut bench = Bench::preload(&addresses(&cluster), load)?;
    bench.run(Instant::now() + Duration::from_secs(load.warm_up));
    let report = bench.audit()?;
    let unreachable = found_unreachable(&cluster)? - unreachable_before;
    findings.time(
        "Nodes found unreachable under load",
        format!("{unreachable}"),
        "0",
        unreachable == 0.0,
    );
    findings.latency("under load", &report, 0..load.seconds);
    findings.answers("The load", &report);
    if let Some(logs) = &args.stage.logs {
        cluster.save_logs(logs)?;
    }
    Ok(findings)
}

/// Times how long a change of members takes to reach every node, and to settle. Asking takes time too, so both err high.
fn time_change<T>(
    cluster: &mut Cluster,
    findings: &mut Findings,
    what: &str,
    change: impl FnOnce(&mut Cluster) -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    let outcome = change(cluster)?;
    let members: Vec<_> = cluster.nodes().collect();
    // A status lists every member, so at this size the metrics are cheaper to ask for.
    let seconds_until = |metric: &str, wanted: f64| {
        wait_for_each(
            &format!("{metric} to be {wanted}"),
            PATIENCE,
            &members,
            |node| {
                ensure!(
                    node.admin().metrics()?.sum(metric, &[]) == Some(wanted),
                    "it is not, on {}",
                    node.name
                );
                Ok(())
            },
        )?;
        anyhow::Ok(start.elapsed().as_secs_f64())
    };
    let known = seconds_until("cartwheel_members", members.len() as f64)?;
    let settled = seconds_until("cartwheel_settled", 1.0)?;
    findings.note(
        &format!("{what}: known to all, and settled"),
        format!("{known:.1} s, {settled:.1} s"),
    );
    Ok(outcome)
}

/// One node's metrics, and when they were read.
struct Reading {
    at: Instant,
    metrics: Metrics,
}

impl Reading {
    fn of(node: &Node) -> Result<Self> {
        let metrics = node.admin().metrics().with_context(|| node.name.clone())?;
        Ok(Self {
            at: Instant::now(),
            metrics,
        })
    }

    fn get(&self, metric: &str) -> f64 {
        self.metrics.sum(metric, &[]).unwrap_or(f64::NAN)
    }

    fn rate_since(&self, earlier: &Self, metric: &str) -> f64 {
        (self.get(metric) - earlier.get(metric)) / (self.at - earlier.at).as_secs_f64()
    }
}

fn read_all(cluster: &Cluster) -> Result<Vec<Reading>> {
    cluster.nodes().map(Reading::of).collect()
}

fn found_unreachable(cluster: &Cluster) -> Result<f64> {
    Ok(read_all(cluster)?
        .iter()
        .map(|reading| reading.get(FOUND_UNREACHABLE))
        .sum())
}

fn watch_idle(cluster: &Cluster, findings: &mut Findings, seconds: u64) -> Result<()> {
    let before = read_all(cluster)?;
    sleep(Duration::from_secs(seconds));
    let after = read_all(cluster)?;
    let mut note = |what: &str, of: fn(&Reading, &Reading) -> f64| {
        let mut values: Vec<_> = after
            .iter()
            .zip(&before)
            .map(|(late, early)| of(late, early))
            .collect();
        values.sort_by(f64::total_cmp);
        let (median, most) = (values[values.len() / 2], values[values.len() - 1]);
        findings.note(what, format!("median {median:.2}, most {most:.2}"));
    };
    note("An idle node's memory, MiB", |late, _| {
        late.get(RESIDENT_BYTES) / f64::from(1 << 20)
    });
    note("Its CPU, % of a core", |late, early| {
        100.0 * late.rate_since(early, CPU_SECONDS)
    });
    note("Its traffic, kB/s", |late, early| {
        late.rate_since(early, SENT_BYTES) / 1e3
    });
    findings.note(
        "Nodes found unreachable while founding",
        format!("{}", found_unreachable(cluster)?),
    );
    Ok(())
}
