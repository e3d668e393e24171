//! What it takes a large node to catch up, at two sizes ten times apart.
//!
//! Three nodes each hold every key, and serve the holiday workload. In each part the last of them comes back with nothing in
//! memory, as after a power cut. The three share their first tables to save space, so one's read warms the page for the others.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_bench::{Bench, Load, sleep_until};
use cartwheel_harness::{Cluster, Spec};
use cartwheel_ring::SLOTS;
use clap::ValueEnum;

use super::image::{self, Carts};
use super::site::{self, Memory, Site};
use crate::findings::{Findings, megabytes};
use crate::metrics::{
    BACKGROUND, CPU_SECONDS, ROWS_FETCHED, ROWS_SCANNED, SENT_BYTES, Sample, Watch,
};
use crate::stage::{Stage, addresses};

/// Of 30 TB in 16,384 partitions, with three copies.
const KEYS_PER_PARTITION: u64 = 1_200_000;
/// Seconds of load before the node is killed.
const BEFORE: u64 = 10;
const BRIEFLY: u64 = 10;
const REFILL_BYTES_PER_SECOND: f64 = 60e6;

#[derive(clap::Args)]
#[group(id = "at-size")]
pub struct Args {
    /// On each node. Leave 800 bytes of disk free for each. A partition gets 1.2 million or more, if that leaves two
    #[arg(long, value_delimiter = ',', default_value = "3000000,30000000")]
    keys: Vec<u64>,
    /// Operations a second for each node
    #[arg(long, default_value_t = 11_667)]
    rate: u64,
    /// Seconds of the long absence
    #[arg(long, default_value_t = 1200)]
    away: u64,
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "kill,sources-restart,away,old-disk,empty-disk,join"
    )]
    parts: Vec<Part>,
    /// Keep the filled disks here, or use those that an earlier run left
    #[arg(long, value_name = "DIR")]
    images: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u32,
    #[command(flatten)]
    memory: Memory,
    #[command(flatten)]
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    /// The node is killed for ten seconds
    Kill,
    /// The same, and the other two are killed and started again as it returns
    SourcesRestart,
    /// It is killed for long
    Away,
    /// It comes back on a disk that lacks one cart in a thousand, and has no cursors
    OldDisk,
    /// It comes back with nothing
    EmptyDisk,
    /// It stays, and a new node beside it takes half of its partitions. The two share their memory
    Join,
}

/// The disks of one size.
struct Disks {
    keys: u64,
    partitions: u16,
    ranks: u64,
    whole: PathBuf,
    lacking: PathBuf,
}

pub fn run(args: &Args) -> Result<Findings> {
    let scratch = tempfile::tempdir()?;
    let folder = args.images.as_deref().unwrap_or(scratch.path());
    // Now, before the stage moves this thread to fewer cores.
    let sizes = (args.keys.iter()).map(|keys| Disks::make(*keys, args.seed, folder));
    let sizes = sizes.collect::<Result<Vec<_>>>()?;
    let mut findings = Findings::new(format!(
        "Catching up in {} MiB of memory, under {} operations a second a node",
        args.memory.memory_mib, args.rate
    ));
    let mut spec = args
        .stage
        .spec(&[], 1, args.parts.contains(&Part::Join).into())?;
    for disks in &sizes {
        spec.init_args.retain(|it| !it.starts_with("--partitions"));
        (spec.init_args).push(format!("--partitions={}", disks.partitions));
        let bytes = megabytes(image::bytes_on_disk(&disks.whole)? as f64);
        findings.note(
            &format!("**{} keys**: disk and partitions", disks.keys),
            format!("{bytes}, {}", disks.partitions),
        );
        for &part in &args.parts {
            part.run(args, spec.clone(), disks, &mut findings)?;
        }
    }
    Ok(findings)
}

impl Disks {
    fn make(keys: u64, seed: u32, folder: &Path) -> Result<Self> {
        let partitions = 1 << (keys / KEYS_PER_PARTITION).clamp(2, SLOTS.into()).ilog2();
        let carts = Carts::numbering(keys, seed.into(), partitions)?;
        let [whole, lacking] =
            ["whole", "lacking"].map(|name| folder.join(format!("{name}-{keys}-{seed}")));
        if !whole.exists() {
            eprintln!("filling {}", whole.display());
            carts.fill_both(&lacking, &whole)?;
        }
        Ok(Self {
            keys,
            partitions,
            ranks: carts.ranks,
            whole,
            lacking,
        })
    }
}

/// One node's return. Times are seconds since its process was started.
struct Return {
    first_votes: f64,
    votes: f64,
    all_settled: f64,
    /// As the load began, as the node was killed, as it was started, and once all had settled.
    samples: [Sample; 4],
    written_bytes: f64,
    /// The share of the partitions that it owns.
    share: f64,
    most_resident_bytes: f64,
}

impl Part {
    fn run(self, args: &Args, spec: Spec, disks: &Disks, findings: &mut Findings) -> Result<()> {
        let bytes = image::bytes_on_disk(&disks.whole)? as f64;
        // The load outlasts the target for the return.
        let (away, after) = match self {
            Self::Kill | Self::SourcesRestart => (BRIEFLY.min(args.away), 20),
            Self::Away => (args.away, args.away / 2 + 10),
            Self::OldDisk => (0, 20 + disks.keys / 1_000_000),
            Self::EmptyDisk | Self::Join => {
                (0, 10 + (1.5 * bytes / REFILL_BYTES_PER_SECOND) as u64)
            }
        };
        let load = Load::from_flags(&format!(
            "--seed {} --carts {} --rate {} --seconds {} --warm-up 0",
            args.seed,
            disks.ranks,
            3 * args.rate,
            // No request could be answered while all three are down.
            BEFORE + away + after * u64::from(self != Self::SourcesRestart),
        ))?;
        let mut site = Site::start(spec, &args.memory, &disks.whole)?;
        let mut bench = Bench::over_stored_carts(&addresses(&site.cluster), &load)?;
        let began = Instant::now();
        let outcome = thread::scope(|scope| {
            let running = scope.spawn(|| bench.run(began));
            let end_load = || _ = running.join();
            self.bring_back(&mut site.cluster, disks, began, away, end_load)
        });
        if let Some(logs) = &args.stage.logs {
            site.cluster.save_logs(logs)?;
        }
        let (outcome, report) = (outcome?, bench.audit()?);

        self.judge(&outcome, away, bytes, findings);
        findings.latency("throughout", &report, 0..load.seconds);
        let unloaded = (outcome.samples[3].seconds - load.seconds as f64).max(0.0);
        findings.note(
            "Seconds of it after the load had ended, and most resident memory",
            format!("{unloaded:.0}, {}", megabytes(outcome.most_resident_bytes)),
        );
        let name = self.to_possible_value().expect("no part is hidden");
        findings.answers(name.get_name(), &report);
        Ok(())
    }

    fn bring_back(
        self,
        cluster: &mut Cluster,
        disks: &Disks,
        began: Instant,
        away: u64,
        end_load: impl FnOnce(),
    ) -> Result<Return> {
        let (mut others, mut watch) = (cluster.names(), Watch::default());
        let mut name = others.pop().expect("there are three nodes");
        let data_dir = cluster.node(&name).data_dir.clone();
        let mut sample = |cluster: &Cluster| watch.sample(cluster, began.elapsed().as_secs_f64());

        let at_first = sample(cluster);
        sleep_until(began + Duration::from_secs(BEFORE));
        let when_killed = sample(cluster);
        if self != Self::Join {
            cluster.kill(&name)?;
        }
        sleep_until(began + Duration::from_secs(BEFORE + away));
        match self {
            Self::Kill | Self::Away => image::evict(&data_dir)?,
            Self::SourcesRestart => {
                end_load();
                cluster.kill_all(&others)?;
                image::evict(&data_dir)?;
                cluster.restart_all(&others)?;
            }
            Self::OldDisk => image::install(&disks.lacking, &data_dir)?,
            Self::EmptyDisk => cluster.wipe(&name)?,
            Self::Join => {}
        }

        let when_started = sample(cluster);
        let started = Instant::now();
        match self {
            Self::Join => name = cluster.join(&cluster.node(&name).dc.clone())?,
            _ => cluster.restart(&name)?,
        }
        let (name, mut client) = (&name, cluster.client(&name));
        let [first_votes, votes] = [false, true].map(|wants_all| {
            cluster.wait_for("votes", |_| {
                let owned = client.metric("cartwheel_owned_partitions", &[])?;
                let behind = client.metric("cartwheel_catching_up_partitions", &[])?;
                ensure!(
                    behind < owned && (behind == 0.0 || !wants_all),
                    "it is catching up"
                );
                Ok(started.elapsed().as_secs_f64())
            })
        });
        cluster.settle()?;
        let resident = |name: &String| site::peak_resident_bytes(cluster, name);
        let resident: Result<Vec<_>> = cluster.names().iter().map(resident).collect();
        Ok(Return {
            first_votes: first_votes?,
            votes: votes?,
            all_settled: started.elapsed().as_secs_f64(),
            samples: [at_first, when_killed, when_started, sample(cluster)],
            written_bytes: site::written_bytes(cluster, name)?,
            share: client.metric("cartwheel_owned_partitions", &[])? / f64::from(disks.partitions),
            most_resident_bytes: resident?.into_iter().fold(0.0, f64::max),
        })
    }

    fn judge(self, outcome: &Return, away: u64, bytes: f64, findings: &mut Findings) {
        let [at_first, when_killed, when_started, at_last] = &outcome.samples;
        let grown = |metric, labels: &[&str]| at_last.since(when_started, metric, labels);
        let fetched = grown(ROWS_FETCHED, &[r#"from="west""#]);
        let mut at_most = |what: &str, measured: f64, most: f64, unit: &str| {
            let (shown, target) = (format!("{measured:.2}{unit}"), format!("{most}{unit}"));
            findings.time(what, shown, &target, measured <= most);
        };
        match self {
            Self::Kill => {
                let what = format!("**Killed for {away} s**, until it votes");
                at_most(&what, outcome.votes, 10.0, " s");
            }
            Self::SourcesRestart => {
                let what =
                    format!("**Killed for {away} s, and its sources restarted**, until it votes");
                at_most(&what, outcome.votes, 10.0, " s");
            }
            Self::Away => {
                let what = format!("**Away for {away} s**, until replicas agree");
                at_most(&what, outcome.all_settled, away as f64 / 2.0, " s");
            }
            Self::OldDisk => {
                let what = "**An old disk**: rows that all nodes read for each that it fetched";
                at_most(what, grown(ROWS_SCANNED, &[]) / fetched, 200.0, "");
            }
            Self::EmptyDisk | Self::Join => {
                let bytes = bytes * outcome.share;
                let usual = when_killed.since(at_first, SENT_BYTES, &[BACKGROUND]) / BEFORE as f64;
                let sent = grown(SENT_BYTES, &[BACKGROUND]);
                let part = if self == Self::Join {
                    "A join"
                } else {
                    "An empty disk"
                };
                let what = format!("**{part}**: bytes written, over those of the data on disk");
                at_most(&what, outcome.written_bytes / bytes, 1.5, "");
                at_most(
                    "Background bytes that all nodes sent",
                    sent / bytes,
                    1.1,
                    "",
                );
                let rate = bytes / outcome.votes;
                let [shown, target] =
                    [rate, REFILL_BYTES_PER_SECOND].map(|it| format!("{}/s", megabytes(it)));
                findings.time("Its rate", shown, &target, rate >= REFILL_BYTES_PER_SECOND);
                findings.note(
                    "Its rows a second, and background bytes a second before it",
                    format!("{:.0}, {}", fetched / outcome.votes, megabytes(usual)),
                );
            }
        }
        findings.note(
            "Seconds until its first votes, all its votes, and all nodes had settled",
            format!(
                "{:.1}, {:.1}, {:.1}",
                outcome.first_votes, outcome.votes, outcome.all_settled
            ),
        );
        findings.note(
            "Rows that it fetched, that the others fetched, and that all scanned; its CPU-seconds",
            format!(
                "{fetched}, {}, {}; {:.1}",
                grown(ROWS_FETCHED, &[]) - fetched,
                grown(ROWS_SCANNED, &[]),
                grown(CPU_SECONDS, &[r#"from="west""#]),
            ),
        );
    }
}
