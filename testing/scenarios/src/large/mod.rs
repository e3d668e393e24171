//! A node whose data is ten times its memory.
//!
//! Each part starts on the same disk, with nothing of it in memory. One node alone shows speed. Voting needs
//! three, and those share their tables to save space, so that one's read warms the page for the others.

pub mod at_size;
mod cgroup;
mod image;
mod site;

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_bench::{Bench, Load, Percentiles, Report, Window, sleep_until};
use cartwheel_harness::{Cluster, Spec};

use clap::ValueEnum;

use self::cgroup::Cgroup;
use self::image::Carts;
use self::site::{Memory, Site, peak_resident_bytes};
use crate::findings::{Findings, megabytes};
use crate::metrics::{COMPACTION_BACKLOG, ROWS_FETCHED, STALLED_COMMITS, Watch};
use crate::plot::windows;
use crate::stage::{Stage, addresses};

const SERVING_TARGET: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(id = "larger-than-memory")]
pub struct Args {
    /// Of keys and rows. Leave as much disk free, and a fifth more
    #[arg(long, default_value_t = 20.0)]
    gigabytes: f64,
    /// The carts that shoppers use, by Zipf 0.99. They lie scattered among the rest
    #[arg(long, default_value_t = 10_000_000)]
    active_carts: u64,
    /// Operations a second, except at saturation
    #[arg(long, default_value_t = 11_667)]
    rate: u64,
    /// Of each part
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "saturation,steady,compaction,rejoin"
    )]
    parts: Vec<Part>,
    /// Keep the filled disk here, or use the one that an earlier run of the same size and seed left
    #[arg(long, value_name = "DIR", requires = "seed")]
    image: Option<PathBuf>,
    #[arg(long)]
    seed: Option<u32>,
    #[command(flatten)]
    memory: Memory,
    #[command(flatten)]
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    /// One node, as fast as it goes
    Saturation,
    /// One node at the rate
    Steady,
    /// The same while it compacts; then kill -9, and a start
    Compaction,
    /// Three nodes, one of which is killed for a quarter of the time
    Rejoin,
    /// One node at the rate; then kill -9, damage, and a start. It takes a second copy's room on the disk
    Salvage,
}

pub fn run(args: &Args) -> Result<Findings> {
    let (seed, scratch) = (args.seed.unwrap_or_else(rand::random), tempfile::tempdir()?);
    let carts = Carts::of_at_least((args.gigabytes * 1e9) as u64, seed.into())?;
    let image = args
        .image
        .clone()
        .unwrap_or_else(|| scratch.path().join("image"));
    if !image.exists() {
        eprintln!("filling {}", image.display());
        carts.fill(&image)?;
    }
    let (stored, memory) = (carts.bytes as f64, args.memory.memory_mib);
    let mut findings = Findings::new(format!(
        "{:.1} GB of carts in {memory} MiB of memory",
        stored / 1e9
    ));
    let active = args.active_carts.min(carts.ranks);
    findings.note(
        "Shoppers, and those who are active",
        format!("{}, {active}", carts.ranks),
    );

    // Now, before the stage moves this thread to fewer cores.
    let behind = scratch.path().join("behind");
    if args.parts.contains(&Part::Compaction) {
        image::copy(&image, &behind)?;
        carts.add_backlog(&behind)?;
    }
    let spec = args.stage.spec(&[], 1, 0)?;
    for &part in &args.parts {
        let pace = match part {
            Part::Saturation => "--in-flight 512".into(),
            _ => format!("--rate {}", args.rate),
        };
        let load = format!(
            "--seed {seed} --carts {active} --seconds {} --warm-up 0 {pace}",
            args.seconds
        );
        let image = if part == Part::Compaction {
            &behind
        } else {
            &image
        };
        Trial::start(args, part, spec.clone(), image)?.run(
            &Load::from_flags(&load)?,
            stored,
            &mut findings,
        )?;
    }
    Ok(findings)
}

struct Trial {
    part: Part,
    cluster: Cluster,
    /// After the cluster, whose nodes must end first.
    cgroups: Vec<Cgroup>,
}

/// Since the process was started.
struct Start {
    serves: Duration,
    votes: Duration,
}

impl Trial {
    fn start(args: &Args, part: Part, mut spec: Spec, image: &Path) -> Result<Self> {
        if part != Part::Rejoin {
            spec.datacenters.truncate(1);
            spec.links = Default::default();
        }
        let Site { cluster, cgroups } = Site::start(spec, &args.memory, image)?;
        Ok(Self {
            part,
            cluster,
            cgroups,
        })
    }

    fn run(mut self, load: &Load, stored_bytes: f64, findings: &mut Findings) -> Result<()> {
        let name = self.cluster.names().pop().expect("there is a node");
        let data_dir = self.cluster.node(&name).data_dir.clone();
        let mut bench = Bench::over_stored_carts(&addresses(&self.cluster), load)?;
        let (began, mut watch, mut start, mut disk) = (Instant::now(), Watch::default(), None, 0);
        thread::scope(|scope| {
            scope.spawn(|| bench.run(began));
            for second in 0..=load.seconds {
                sleep_until(began + Duration::from_secs(second));
                watch.sample(&self.cluster, second as f64);
                disk = disk.max(image::bytes_on_disk(&data_dir)?);
                if self.part == Part::Rejoin && second == load.seconds / 4 {
                    self.cluster.kill(&name)?;
                } else if self.part == Part::Rejoin && second == load.seconds / 2 {
                    start = Some(self.start_cold(&name)?);
                }
            }
            self.cluster.check_alive()
        })?;
        let load_average = fs::read_to_string("/proc/loadavg")?
            .split(' ')
            .next()
            .unwrap_or("")
            .to_owned();
        let resident = peak_resident_bytes(&self.cluster, &name)?;
        if matches!(self.part, Part::Compaction | Part::Salvage) {
            self.cluster.kill(&name)?;
            if self.part == Part::Salvage {
                image::damage(&data_dir)?;
            }
            start = Some(self.start_cold(&name)?);
        }
        let report = bench.audit()?;

        let part = self.part.to_possible_value().expect("no part is hidden");
        let part = part.get_name();
        findings.note(
            &format!("**{part}**: the machine's load average"),
            load_average,
        );
        self.speed(&report, load, &watch, findings);
        let resident = megabytes(resident.max(peak_resident_bytes(&self.cluster, &name)?));
        let peak = self.cgroups.last().map(Cgroup::peak_bytes).transpose()?;
        let peak = peak.map_or("no limit".into(), |bytes| megabytes(bytes as f64));
        findings.note(
            "Most memory: resident, and with the page cache",
            format!("{resident}, {peak}"),
        );
        findings.note(
            "Most disk bytes per stored byte",
            format!("{:.2}", disk as f64 / stored_bytes),
        );
        if let Some(Start { serves, votes }) = start {
            let (what, met) = (
                "From a cold start after kill -9 to serving",
                serves <= SERVING_TARGET,
            );
            match self.part {
                Part::Salvage => findings.note(what, format!("{serves:.1?}")),
                _ => findings.time(
                    what,
                    format!("{serves:.1?}"),
                    &format!("{SERVING_TARGET:?}"),
                    met,
                ),
            }
            findings.note("To voting on every partition", format!("{votes:.1?}"));
        }
        findings.answers(part, &report);
        Ok(())
    }

    fn speed(&self, report: &Report, load: &Load, watch: &Watch, findings: &mut Findings) {
        let (operations, cpu) = (
            report.tally.counts.measured as f64,
            report.tally.server_cpu_seconds,
        );
        let rates = format!(
            "{:.0}, {:.0}",
            operations / load.seconds as f64,
            operations / cpu
        );
        findings.note("Operations a second, and for each server CPU-second", rates);
        if self.part != Part::Saturation {
            findings.latency("from the first request on", report, 0..load.seconds);
            let p99 =
                |dcs: &[Window]| Percentiles::of(dcs.iter().map(|dc| &dc.reads)).worst_window_p99;
            let each: Vec<_> = windows(report).map(|(_, dcs)| p99(dcs)).collect();
            findings.note("Read p99 in each window", format!("{each:.0?} ms"));
        }
        let last = &watch.samples[watch.samples.len() - 1];
        let behind = watch
            .samples
            .iter()
            .filter(|sample| sample.largest(COMPACTION_BACKLOG) > 0.0)
            .count();
        let compaction = format!(
            "{behind} of {}, {}",
            watch.samples.len(),
            last.sum(STALLED_COMMITS, &[])
        );
        findings.note(
            "Seconds with compaction under way, and commits that stalled",
            compaction,
        );
        if self.part == Part::Rejoin {
            findings.note(
                "Rows fetched to catch up",
                last.sum(ROWS_FETCHED, &[]).to_string(),
            );
        }
    }

    fn start_cold(&mut self, name: &str) -> Result<Start> {
        image::evict(&self.cluster.node(name).data_dir)?;
        let (began, mut client) = (Instant::now(), self.cluster.client(name));
        self.cluster.restart(name)?;
        self.cluster
            .wait_for("a read", |_| client.cart("any")?.json())?;
        let serves = began.elapsed();
        self.cluster.wait_for("votes", |_| {
            ensure!(
                client.metric("cartwheel_catching_up_partitions", &[])? == 0.0,
                "it is catching up"
            );
            Ok(())
        })?;
        Ok(Start {
            serves,
            votes: began.elapsed(),
        })
    }
}
