//! The load generator behind `cartwheel bench`. It shares no code with the store.
//!
//! `dealing` gives carts to machines (shards) and then to threads (lanes). A lane fills its carts, sends
//! their part of the traffic, checks each answer as it arrives, and at the end audits every cart.
//!
//! - `workload` decides what shoppers ask, and `check` judges what they are told. Neither does any I/O.
//! - `lane` keeps the schedule; `ring`, `pool`, `connection` and `wire` get requests there and back.
//! - `survey` follows the cluster's membership and CPU time, and `lookout` its faults; `tally` and `report` hold the results.

mod check;
mod connection;
mod dealing;
mod lane;
mod lookout;
mod options;
mod pool;
mod report;
mod request;
mod ring;
mod survey;
mod tally;
mod tls;
mod wire;
mod workload;

use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use crate::lane::{Clock, Lane, lock};
use crate::lookout::Lookout;
pub use crate::options::{Load, Options, Workload};
pub use crate::report::{Percentiles, Report};
pub use crate::request::CartId;
use crate::ring::Ring;
use crate::survey::{CpuMeter, Survey};
pub use crate::tally::{Counts, Latencies, Tally, Window};
pub use crate::tls::Tls;
pub use crate::workload::starting_items;

/// A node's list of slots can run to a megabyte, and making it is work that the run would measure.
const RING_INTERVAL: Duration = Duration::from_secs(3);
/// A node that dies takes up to this much of its CPU time with it, uncounted.
const CPU_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Runs `cartwheel bench`. A wrong answer is an error, after the report is printed.
pub fn run(options: &Options) -> Result<()> {
    let report = match options.merge.as_slice() {
        [] => {
            let mut bench = Bench::preload(&options.addr, &options.load)?;
            let start_at = match &options.start_file {
                Some(file) => Some(await_time_in(file)?),
                None => options.load.start_at,
            };
            let warm_up_start = match start_at {
                None => Instant::now(),
                Some(at) => {
                    let start = UNIX_EPOCH + Duration::from_secs(at);
                    let wait = start.duration_since(SystemTime::now());
                    Instant::now() + wait.context("the preload ended after --start-at")?
                }
            };
            bench.run(warm_up_start + Duration::from_secs(options.load.warm_up));
            bench.audit()?
        }
        files => merge(files)?,
    };
    println!(
        "{}",
        if options.json {
            serde_json::to_string(&report)?
        } else {
            report.to_string()
        }
    );
    let wrong = report.tally.counts.wrong;
    ensure!(
        wrong == 0,
        "{wrong} wrong answers (or this cluster has seen --seed {} before)",
        report.tally.seed
    );
    Ok(())
}

/// The line must be whole, since it may be read while it is being written.
fn await_time_in(file: &Path) -> Result<u64> {
    eprintln!("preloaded; waiting for a line in {}", file.display());
    loop {
        match std::fs::read_to_string(file) {
            Ok(line) if line.ends_with('\n') => {
                let time = line.trim().parse();
                return time.with_context(|| format!("{} holds no Unix time", file.display()));
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("reading {}", file.display()));
            }
            _ => thread::sleep(Duration::from_millis(100)),
        }
    }
}

fn merge(files: &[PathBuf]) -> Result<Report> {
    let read =
        |file: &PathBuf| -> Result<Report> { Ok(serde_json::from_slice(&std::fs::read(file)?)?) };
    let mut total: Option<Tally> = None;
    for file in files {
        let tally = read(file)
            .with_context(|| format!("reading {}", file.display()))?
            .tally;
        match &mut total {
            Some(total) => {
                ensure!(
                    total.matches(&tally),
                    "{} is from another run",
                    file.display()
                );
                total.add(&tally);
            }
            None => total = Some(tally),
        }
    }
    Ok(total.context("no reports to merge")?.into())
}

/// A run in its three steps, for callers that do something to the cluster in between.
pub struct Bench {
    load: Load,
    lanes: Vec<Lane>,
    survey: Arc<Survey>,
    ring: Arc<Mutex<Arc<Ring>>>,
    server_cpu_seconds: f64,
}

impl Bench {
    /// Finds the cluster through any of these HTTP addresses, and fills this shard's carts.
    pub fn preload(seeds: &[impl ToString], load: &Load) -> Result<Self> {
        Self::prepare(seeds, load, Lane::preload)
    }

    /// The same for a cluster that already holds each cart's [`starting_items`]. Those may be too many to
    /// read, so the audit keeps to the carts that the run writes.
    pub fn over_stored_carts(seeds: &[impl ToString], load: &Load) -> Result<Self> {
        Self::prepare(seeds, load, |lane| {
            lane.assume_preloaded();
            Ok(())
        })
    }

    fn prepare(
        seeds: &[impl ToString],
        load: &Load,
        fill: fn(&mut Lane) -> Result<()>,
    ) -> Result<Self> {
        load.validate()?;
        rlimit::increase_nofile_limit(u64::MAX)?;
        let survey = Arc::new(Survey::new(load.token.clone(), load.tls.clone()));
        let (ring, status, seed) = survey.discover(seeds)?;
        let ranks = dealing::deal(load, &ring, &seed)?;
        let ring = Arc::new(Mutex::new(Arc::new(ring)));
        let lookout = (load.workload == Workload::Shop)
            .then(|| Lookout::start(survey.clone(), ring.clone(), status.replicas));
        let lanes = ranks.iter().filter(|ranks| ranks.count() > 0);
        let lanes = lanes.map(|ranks| {
            Lane::new(
                load,
                ranks,
                status.quorums_overlap(),
                &ring,
                lookout.clone(),
            )
        });
        let lanes: Vec<Lane> = lanes.collect::<Result<_>>()?;
        ensure!(
            !lanes.is_empty(),
            "this shard has no cart; use fewer shards or more carts"
        );

        let mut bench = Self {
            load: load.clone(),
            lanes,
            survey,
            ring,
            server_cpu_seconds: 0.0,
        };
        bench.on_every_lane(fill, |counts| {
            format!("preload: {} carts", counts.preloaded)
        })?;
        Ok(bench)
    }

    /// Asks for a list of the carts written in these seconds of the run, which `written` then gives.
    pub fn note_writes(&mut self, seconds: Range<u64>) {
        let micros = |seconds: u64| seconds as i64 * 1_000_000;
        self.lanes
            .iter_mut()
            .for_each(|lane| lane.noted = micros(seconds.start)..micros(seconds.end));
    }

    pub fn written(&self) -> Vec<CartId> {
        self.lanes
            .iter()
            .flat_map(|lane| &lane.written)
            .copied()
            .collect()
    }

    /// The added units that the audit will accept in each slot of this shard's hottest cart.
    pub fn hottest_bounds(&self) -> Vec<RangeInclusive<u32>> {
        self.lanes[0].shoppers.ledger(0).final_units()
    }

    /// Sends the load. The warm-up ends, and measuring starts, at `start`.
    pub fn run(&mut self, start: Instant) {
        let (survey, ring, load) = (self.survey.clone(), self.ring.clone(), self.load.clone());
        sleep_until(start - Duration::from_secs(load.warm_up));
        let end = start + Duration::from_secs(load.seconds);
        let meter = (load.shard.index == 0).then(|| {
            thread::spawn(move || {
                let read_at = |time| {
                    sleep_until(time);
                    let ring = lock(&ring).clone();
                    survey.cpu_seconds(&ring)
                };
                let mut meter = CpuMeter::new(read_at(start));
                while Instant::now() + 2 * CPU_INTERVAL < end {
                    meter.add(read_at(Instant::now() + CPU_INTERVAL));
                }
                meter.add(read_at(end));
                meter
            })
        });

        let (clock, mut last) = (Clock(start), (Instant::now(), 0));
        let progress = |counts: Counts| {
            let Counts {
                reads,
                writes,
                wrong,
                refused,
                ..
            } = counts;
            let (then, before) = std::mem::replace(&mut last, (Instant::now(), reads + writes));
            let (rate, at) = (
                (reads + writes - before) as f64 / then.elapsed().as_secs_f64(),
                clock.now(),
            );
            format!(
                "{} s of {}: {rate:.0} ops/s, {wrong} wrong, {refused} refused",
                at / 1_000_000,
                load.seconds
            )
        };
        let run = |lane: &mut Lane| {
            lane.run(clock);
            Ok(())
        };
        self.on_every_lane(run, progress)
            .expect("a lane's run does not fail");
        if let Some(meter) = meter.map(|meter| meter.join().expect("the meter does not panic")) {
            self.server_cpu_seconds = meter.seconds;
            let members: usize = lock(&self.ring).dcs.iter().map(|dc| dc.members.len()).sum();
            lock(&self.lanes[0].tally).counts.unmetered_nodes =
                members.saturating_sub(meter.last_read) as u64;
        }
    }

    /// Reads every cart once more, and reports.
    pub fn audit(mut self) -> Result<Report> {
        self.on_every_lane(Lane::audit, |counts| {
            format!("audit: {} carts", counts.audited_carts)
        })?;
        let mut total = lock(&self.lanes[0].tally).clone();
        self.lanes[1..]
            .iter()
            .for_each(|lane| total.add(&lock(&lane.tally)));
        total.server_cpu_seconds = self.server_cpu_seconds;
        Ok(total.into())
    }

    /// Meanwhile this thread follows the ring and shows progress.
    fn on_every_lane(
        &mut self,
        step: impl Fn(&mut Lane) -> Result<()> + Sync,
        mut progress: impl FnMut(Counts) -> String,
    ) -> Result<()> {
        let tallies: Vec<_> = self.lanes.iter().map(|lane| lane.tally.clone()).collect();
        thread::scope(|scope| {
            let threads: Vec<_> = self
                .lanes
                .iter_mut()
                .map(|lane| scope.spawn(|| step(lane)))
                .collect();
            let (mut surveyed, mut shown) = (Instant::now(), Instant::now());
            while !threads.iter().all(|thread| thread.is_finished()) {
                thread::sleep(Duration::from_millis(20));
                if surveyed.elapsed() >= RING_INTERVAL {
                    let ring = lock(&self.ring).clone();
                    let ring = self.survey.refresh(&ring);
                    (*lock(&self.ring), surveyed) = (ring, Instant::now());
                }
                if shown.elapsed() >= PROGRESS_INTERVAL {
                    let mut counts = Counts::default();
                    tallies
                        .iter()
                        .for_each(|tally| counts.add(&lock(tally).counts));
                    eprintln!("{}", progress(counts));
                    shown = Instant::now();
                }
            }
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a lane does not panic"))
        })
    }
}

/// The name of each partition's owner in each data center, as stock clients are told.
pub fn owners(seeds: &[impl ToString]) -> Result<Vec<String>> {
    let (ring, ..) = Survey::new(None, None).discover(seeds)?;
    ensure!(
        ring.dcs.iter().all(|dc| !dc.owners.is_empty()),
        "a data center gave no list of slots"
    );
    let owners = ring.dcs.iter().flat_map(|dc| &dc.owners);
    Ok(owners
        .map(|&owner| ring.nodes[usize::from(owner)].name.clone())
        .collect())
}

pub fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}
