//! Faults in large clusters under load, to see whether a fault multiplies the work.
//!
//! The cluster is the one in which the storms were first seen: fifteen machines in three data centers, whose links
//! limit them. Its load and its links are scaled down, so that one core can simulate it.
//!
//! - `scenario`: which faults strike, and when.
//! - `founding`: a quick way to the cluster that they strike.
//! - `load`: the clients.
//! - `watch`: what is measured in each window.
//! - `trace`: what the nodes did in each second.
//! - `report`: the table, and the verdict against the limits.

mod founding;
mod load;
mod report;
mod scenario;
mod trace;
mod watch;

use std::time::Duration;

use cartwheel_protocol::{KindSent, Reads, Settings};
use cartwheel_ring::{Member, SLOTS};

use load::Load;
pub use report::{Limit, Report};
pub use scenario::Scenario;
use scenario::{Step, Timeline};
use trace::Trace;
use watch::{Watch, Window};

use crate::{Cluster, Cpu, Shape, Uplink, millis, seconds};

const WINDOW: Duration = seconds(5);
const WARM_UP: Duration = seconds(2);
/// As long as the slowest periodic work takes to come round.
const STEADY: Duration = seconds(10);

const MACHINES: usize = 15;
/// The real cluster had 600 nodes, and these rates.
const REAL_NODES: f64 = 600.0;
const REAL_OPERATIONS_PER_SECOND: f64 = 90_000.0;
const REAL_HOT_WRITES_PER_SECOND: f64 = 5_000.0;
const REAL_LINK_PACKETS_PER_SECOND: f64 = 60_000.0;
const REAL_LINK_BYTES_PER_SECOND: f64 = 125_000_000.0;
/// Links are scaled down by this much less than the load is, because what a fault adds to each node's traffic is not
/// scaled down at all. journal/simulating-storms.md compares the choices with the real runs.
const LINK_HEADROOM: f64 = 3.0;
/// A founder syncs with every other, so founding may cost this many messages for each pair of nodes, beside the
/// load, before it counts as a storm that has run away.
const FOUNDING_MESSAGES_PER_PAIR: f64 = 30.0;

/// About what a real node spends on a message, and on merging a KiB of a row. This is not scaled.
const CPU: Cpu = Cpu {
    per_event: Duration::from_micros(10),
    per_kib: Duration::from_micros(10),
};

/// One run of a scenario.
#[derive(Debug, Clone, clap::Args)]
pub struct Storm {
    pub scenario: Scenario,
    /// They share fifteen machines, so a multiple of 15 is best
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(15..))]
    pub nodes: u16,
    // Gains a test of a fault and a hot cart at once; what that adds was not measured. Off so that each storm has one
    // cause. Turn it on after a change to hot carts. See journal/simulating-storms.md.
    /// Add the hot cart to a scenario that has none
    #[arg(long)]
    pub hot_cart: bool,
    // Gains a storm with the reads that a cluster has by default; the difference was not measured here. Off because the
    // storms' limits date from when leases were the default. Turn it on after a change to reads. See
    // journal/simulating-storms.md.
    /// Have the nodes hold no leases, so that every read asks R owners
    #[arg(long)]
    pub quorum_reads: bool,
    /// Each node's load, in percent of the real 150 operations a second
    #[arg(long, default_value_t = 10.0)]
    pub scale: f64,
    /// Writes a second to the hot cart. The real one took 5000
    #[arg(long, default_value_t = 1000.0)]
    pub hot_writes: f64,
    /// How many microseconds a node of the slow machine takes over each event
    #[arg(long, default_value_t = 2000)]
    pub slow_event: u64,
    /// Each node's share of a link, in percent of the real one [default: three times --scale, and up to 100]
    #[arg(long)]
    pub link_scale: Option<f64>,
    // Gains answers to check from a storm whose links let next to nothing through. Off because a cluster must come to rest on the
    // links that it has. Turn it on with a --link-scale that is too low for the load. See journal/overloads-that-end.md.
    /// End with five seconds of the load on links that have no limit
    #[arg(long)]
    pub mend_links: bool,
    /// A real cluster has 16384 [default: about 20 for each node to own, which is quicker]
    #[arg(long)]
    pub partitions: Option<u16>,
    /// How many milliseconds a packet may wait for a link before it is dropped
    #[arg(long, default_value_t = 100)]
    pub queue: u64,
    /// How many milliseconds apart a node's timers can fire. 1 is like a real node, and much slower to simulate
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    pub timer: u8,
    /// How many seconds to watch after the last fault has ended
    #[arg(long, default_value_t = 60)]
    pub after: u64,
    /// How many seconds the owners have to agree, once the load has stopped
    #[arg(long, default_value_t = 60)]
    pub rest: u64,
    /// Stop a storm once it has cost this many times what the whole run would cost with no fault
    #[arg(long, default_value_t = 2.0)]
    pub effort: f64,
    /// Stop a storm once this process holds this many GiB of memory
    #[arg(long, default_value_t = 4.0)]
    pub memory: f64,
    /// How many kinds of message to name in each window
    #[arg(long, default_value_t = 4)]
    pub kinds: usize,
    // Gains the cause of a failure. Off because it is long. Turn it on when a storm fails. See journal/followers.md.
    /// Print what the nodes did in each second
    #[arg(long)]
    pub trace: bool,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Storm {
    /// With the command's defaults.
    pub fn new(scenario: Scenario, nodes: u16) -> Self {
        #[derive(clap::Parser)]
        struct Defaults {
            #[command(flatten)]
            storm: Storm,
        }
        Self {
            scenario,
            nodes,
            ..<Defaults as clap::Parser>::parse_from(["storm", "power-cut"]).storm
        }
    }

    /// Runs the scenario, and hands `print` each line of the table as soon as it is known.
    pub fn run(&self, mut print: impl FnMut(&str)) -> Report {
        let mut run = Run::new(self, self.founded_cluster());
        print(&self.describe());
        print(&report::heading(self));
        run.run_for(WARM_UP);
        run.close_window();
        run.run_for(STEADY);
        let mut report = Report::new(self, run.close_window());
        print(&report.steady_line());

        let mut fair_work = 0.0;
        if self.scenario == Scenario::Founding {
            drop(run);
            run = Run::new(self, Cluster::unstarted(self.shape(), self.seed));
            fair_work = FOUNDING_MESSAGES_PER_PAIR * f64::from(self.nodes).powi(2);
        }
        let length = run.plan(self);
        fair_work += work_of(report.steady.kinds.iter().copied()) * length.div_duration_f64(STEADY);
        let most_work = work_of(run.cluster.messages_sent().iter()) + self.effort * fair_work;
        let mut trace = Trace::default();
        trace.line(&run.cluster);
        for second in 1..=length.as_secs() {
            run.run_for(seconds(1));
            if self.trace {
                print(&format!("#{second}{}", trace.line(&run.cluster)));
            }
            let is_last = second == length.as_secs();
            let is_too_costly = work_of(run.cluster.messages_sent().iter()) > most_work
                || resident_gib().is_some_and(|gib| gib > self.memory);
            report.has_run_away = is_too_costly && !is_last;
            if second.is_multiple_of(WINDOW.as_secs()) || is_last || report.has_run_away {
                print(&report.add(run.close_window()));
                report.has_run_away |= report.is_far_beyond_its_limit() && !is_last;
            }
            if report.has_run_away {
                break;
            }
        }
        report.ready_after = run.watch.ready_after();
        if self.mend_links {
            run.cluster.refit(self.boundless_uplink(), CPU);
            run.run_for(WINDOW);
        }
        run.finish(seconds(self.rest), &mut report);
        report
    }

    fn describe(&self) -> String {
        let Uplink {
            nodes_per_machine,
            packets_per_second,
            ..
        } = self.uplink();
        let hot_cart = match self.has_hot_cart() {
            true => format!(
                ", and {:.0} writes a second to one cart",
                self.hot_writes_per_second()
            ),
            false => String::new(),
        };
        format!(
            "{:?}: {} nodes, {nodes_per_machine} to a machine whose link carries \
             {packets_per_second} packets a second; {:.0} operations a second{hot_cart}",
            self.scenario,
            self.nodes / 3 * 3,
            self.operations_per_second(),
        )
    }

    fn has_hot_cart(&self) -> bool {
        self.hot_cart || self.scenario.has_hot_cart()
    }

    /// The share of a real rate that this cluster gets, at so many percent for each node.
    fn share(&self, percent: f64) -> f64 {
        percent / 100.0 * f64::from(self.nodes) / REAL_NODES
    }

    fn operations_per_second(&self) -> f64 {
        REAL_OPERATIONS_PER_SECOND * self.share(self.scale)
    }

    fn hot_writes_per_second(&self) -> f64 {
        if self.has_hot_cart() {
            self.hot_writes
        } else {
            0.0
        }
    }

    fn uplink(&self) -> Uplink {
        // Starting costs the same under any load, so a link that was scaled down would only make it slower.
        let percent = if self.scenario.is_cold_start() {
            100.0
        } else {
            LINK_HEADROOM * self.scale
        };
        let for_hot_cart = self.hot_writes_per_second() / REAL_HOT_WRITES_PER_SECOND;
        let usual = self.share(percent.min(100.0)).max(for_hot_cart);
        let share = self.link_scale.map_or(usual, |percent| self.share(percent));
        Uplink {
            nodes_per_machine: usize::from(self.nodes).div_ceil(MACHINES),
            packets_per_second: (REAL_LINK_PACKETS_PER_SECOND * share).ceil() as u64,
            bytes_per_second: (REAL_LINK_BYTES_PER_SECOND * share).ceil() as u64,
            queue: millis(self.queue),
        }
    }

    fn boundless_uplink(&self) -> Uplink {
        Uplink {
            packets_per_second: 1 << 30,
            bytes_per_second: 1 << 40,
            ..self.uplink()
        }
    }

    fn shape(&self) -> Shape {
        let usual = Settings::new(
            Member::new("any", "a"),
            Cluster::unstarted(Shape::default(), 0).layout().clone(),
        );
        Shape {
            nodes_per_dc: usize::from(self.nodes) / 3,
            partitions: self
                .partitions
                .unwrap_or(self.nodes.saturating_mul(6))
                .min(SLOTS)
                .next_power_of_two(),
            reads: if self.quorum_reads {
                Reads::Quorum
            } else {
                Reads::Local
            },
            cache_bytes: usual.cache_bytes,
            repair_interval: usual.repair_interval,
            cpu: CPU,
            timer_resolution: millis(self.timer.into()),
            uplink: Some(self.uplink()),
            audit: false,
            watches_disks: false,
            ..Shape::default()
        }
    }

    /// A cluster that is ready for use. Its founding is helped along, since that is a scenario of its own.
    fn founded_cluster(&self) -> Cluster {
        let mut cluster = Cluster::unstarted(self.shape(), self.seed);
        cluster.refit(self.boundless_uplink(), Cpu::default());
        founding::found_quickly(&mut cluster);
        cluster.refit(self.uplink(), CPU);
        cluster
    }
}

/// The memory that this process holds, on a system that has `/proc`. Nothing else from outside can affect a run, and
/// this can only stop it.
fn resident_gib() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))?
        .split_whitespace()
        .next()?;
    Some(kib.parse::<f64>().ok()? / f64::from(1 << 20))
}

/// What some messages cost to simulate, in small messages.
fn work_of(kinds: impl Iterator<Item = KindSent>) -> f64 {
    const BYTES_LIKE_A_MESSAGE: f64 = 1000.0;
    kinds
        .map(|sent| sent.messages as f64 + sent.bytes as f64 / BYTES_LIKE_A_MESSAGE)
        .sum()
}

/// A cluster, with its clients and all that is to happen to it.
struct Run {
    cluster: Cluster,
    load: Load,
    timeline: Timeline,
    watch: Watch,
}

impl Run {
    fn new(storm: &Storm, cluster: Cluster) -> Self {
        Self {
            load: Load::new(storm, &cluster),
            timeline: Timeline::default(),
            watch: Watch::new(&cluster),
            cluster,
        }
    }

    /// Schedules the scenario's faults from now on, and returns how long to watch.
    fn plan(&mut self, storm: &Storm) -> Duration {
        let last_heal = self
            .timeline
            .plan(storm, &self.cluster, self.load.hot_key());
        last_heal + seconds(storm.after)
    }

    /// `length` is a whole number of seconds.
    fn run_for(&mut self, length: Duration) {
        for _ in 0..length.as_secs() {
            let end = self.cluster.now() + seconds(1);
            while self.cluster.now() < end {
                let next_step = self.timeline.next_time().unwrap_or(end);
                let until = end.min(next_step).min(self.load.next_time());
                while self.cluster.step(until) {}
                while let Some(step) = self.timeline.take_due(until) {
                    self.take(step);
                }
                self.load.advance(&mut self.cluster);
            }
            self.watch.look(&self.cluster);
        }
    }

    fn take(&mut self, step: Step) {
        self.watch.note(&step, &self.cluster);
        if let Step::CutOff { dc } = step {
            self.load.note_cut(dc);
        }
        step.apply(&mut self.cluster);
    }

    fn close_window(&mut self) -> Window {
        self.watch
            .close_window(&self.cluster, self.load.take_answers(), self.load.hot_key())
    }

    /// Stops the load, lets the cluster come to rest if it can, and checks every answer.
    fn finish(mut self, rest: Duration, report: &mut Report) {
        self.load.stop();
        let deadline = self.cluster.now() + rest;
        while !report.has_run_away && !report.has_converged && self.cluster.now() < deadline {
            self.run_for(seconds(2));
            report.has_converged = self.cluster.has_converged();
        }
        if report.has_converged {
            self.cluster.record_final_copies();
        }
        report.last_answers = self.load.take_answers();
        report.checked = self.cluster.check_answers();
        if !report.has_converged {
            self.cluster.check_for_losses(&mut report.checked);
        }
    }
}
