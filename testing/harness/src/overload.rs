//! Finds what a cluster can do, then asks for twice as much. One node is down all the while, so
//! that there are hints to drop.

use std::fmt;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_checker::{Time, Verdict, check};
use serde_json::Value;

use crate::{Cluster, Recorder, Spec, Workload};

pub struct Overload {
    pub saturated: Phase,
    pub overloaded: Phase,
    /// On shoppers who shopped beside the load.
    pub verdict: Verdict,
}

pub struct Phase {
    /// Right answers a second.
    pub goodput: f64,
    /// Tells a node that has become wasteful from one that has lost its cores to a neighbour.
    pub per_cpu_second: f64,
    pub refused: u64,
    /// Including carts that the final audit found wanting.
    pub wrong: u64,
    /// The largest node's resident memory, once a second.
    pub memory_mib: Vec<u64>,
}

impl Overload {
    /// Well above what a node's caches and write buffers come to.
    pub const MEMORY_LIMIT_MIB: u64 = 512;

    pub fn measure(spec: Spec, seconds: u64) -> Result<Self> {
        let mut cluster = Cluster::start(spec)?;
        let dead = cluster.names().pop().context("no nodes")?;
        let recorder = Recorder::start(
            cluster.targets(),
            Workload {
                rate: 100,
                ..Workload::default()
            },
        );
        cluster.kill(&dead)?;
        let saturated = Phase::run(&mut cluster, seconds, "--in-flight=2048")?;
        let overloaded = Phase::run(
            &mut cluster,
            seconds,
            &format!("--rate={:.0}", 2.0 * saturated.goodput),
        )?;
        cluster.restart(&dead)?;
        let mut history = cluster.conclude(recorder.stop())?;
        // Overload may slow a write down without limit. It may not refuse one.
        history.setup.patience = Time::MAX;
        Ok(Self {
            saturated,
            overloaded,
            verdict: check(&history),
        })
    }

    /// Everything that does not depend on the machine's speed.
    pub fn held_up(&self) -> bool {
        let sound = |phase: &Phase| {
            phase.refused + phase.wrong == 0
                && phase
                    .memory_mib
                    .iter()
                    .all(|&mib| mib <= Self::MEMORY_LIMIT_MIB)
        };
        sound(&self.saturated) && sound(&self.overloaded) && self.verdict.passed()
    }

    pub fn goodput_kept(&self) -> f64 {
        self.overloaded.goodput / self.saturated.goodput
    }
}

impl Phase {
    fn run(cluster: &mut Cluster, seconds: u64, load: &str) -> Result<Self> {
        let addr = cluster
            .nodes()
            .find(|node| node.is_running())
            .context("no node runs")?
            .http_addr;
        let report = cluster.dir().join("bench.json");
        let words = format!(
            "bench --json --addr={addr} --driver=pipelined --seconds={seconds} --warm-up=1 --carts=20000 {load}"
        );
        let mut bench = Command::new(&cluster.spec.binary)
            .args(words.split(' '))
            // The load generator is not to mistake a slow node for a dead one.
            .arg("--timeout-ms=60000")
            .stdout(std::fs::File::create(&report)?)
            .stderr(Stdio::inherit())
            .spawn()?;
        let mut memory_mib = Vec::new();
        while bench.try_wait()?.is_none() {
            memory_mib.extend(
                cluster
                    .nodes()
                    .filter_map(|node| resident_mib(node.pid()?))
                    .max(),
            );
            std::thread::sleep(Duration::from_secs(1));
        }
        cluster.check_alive()?;
        let report: Value =
            serde_json::from_slice(&std::fs::read(report)?).context("bench left no report")?;
        let count = |name| {
            report["tally"]["counts"][name]
                .as_u64()
                .context("a count is missing")
        };
        ensure!(count("audited_carts")? > 0, "bench audited nothing");
        let goodput = report["ops_per_second"].as_f64().context("no rate")?;
        let per_cpu_second = report["ops_per_server_cpu_second"].as_f64().unwrap_or(0.0);
        Ok(Self {
            goodput,
            per_cpu_second,
            refused: count("refused")?,
            wrong: count("wrong")?,
            memory_mib,
        })
    }
}

/// From the kernel, because an overloaded node is in no state to be asked.
fn resident_mib(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))?
        .split_whitespace()
        .next()?;
    Some(kib.parse::<u64>().ok()? / 1024)
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, phase) in [
            ("at saturation", &self.saturated),
            ("at twice that", &self.overloaded),
        ] {
            let Phase {
                goodput,
                per_cpu_second,
                refused,
                wrong,
                memory_mib,
            } = phase;
            write!(
                f,
                "{name}: {goodput:.0} right answers/s ({per_cpu_second:.0} per CPU-second), "
            )?;
            writeln!(f, "{refused} refused, {wrong} wrong")?;
            writeln!(f, "  the largest node's MiB, each second: {memory_mib:?}")?;
        }
        write!(
            f,
            "{}\ngoodput kept: {:.0}%",
            self.verdict,
            100.0 * self.goodput_kept()
        )
    }
}
