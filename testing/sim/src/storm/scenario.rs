//! Which faults strike in each scenario, and when.

use std::time::Duration;

use cartwheel_protocol::Time;
use cartwheel_ring::Key;
use fastrand::Rng;

use super::Storm;
use crate::cluster::Agenda;
use crate::{Cluster, Cpu, DiskSpeed, Host, millis, seconds};

const POWER_CUT: Duration = seconds(12);
const DATACENTER_CUT: Duration = seconds(30);
const SLOW_DISKS: Duration = seconds(20);
const SLOW_MACHINE: Duration = seconds(20);
const SLOW_FSYNC: Duration = millis(500);
const LIMP: Duration = seconds(15);
/// A node that limps stands still for this much of every second.
const STALL: Duration = millis(800);
/// Nodes that are started together come up at random within this time.
const START_SPREAD: Duration = seconds(1);

/// What happens to the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// One machine loses power for 12 s
    PowerCut,
    /// One data center is cut off for 30 s, and rejoins
    DatacenterCut,
    /// Every fsync on every node takes half a second, for 20 s
    SlowDisks,
    /// One machine has too little processor time for its nodes, for 20 s
    SlowMachine,
    /// Every node starts at once, with an empty disk
    Founding,
    /// Every node loses power, and all start again at once
    Restart,
    /// One cart is written through every node. For 15 s its owners stand still for 0.8 s of each second
    HotCart,
    /// The power cut and then the data center's cut, with the hot cart
    Combined,
}

impl Scenario {
    pub(super) fn has_hot_cart(self) -> bool {
        matches!(self, Self::HotCart | Self::Combined)
    }

    pub(super) fn is_cold_start(self) -> bool {
        matches!(self, Self::Founding | Self::Restart)
    }
}

/// One thing that is done to the cluster.
pub(super) enum Step {
    /// Does nothing but put a word in the table.
    Announce(&'static str),
    /// From now on, the time until every node is ready is measured.
    BeginColdStart,
    Crash(Host),
    Start(Host),
    Pause(Host),
    Resume(Host),
    CutOff {
        dc: usize,
    },
    Rejoin,
    SlowDisk(Host),
    MendDisk(Host),
    Starve(Host, Cpu),
    MendCpu(Host),
}

impl Step {
    pub fn apply(self, cluster: &mut Cluster) {
        match self {
            Self::Announce(_) | Self::BeginColdStart => {}
            Self::Crash(host) => cluster.crash(host),
            Self::Start(host) => cluster.start(host),
            Self::Pause(host) => cluster.pause(host),
            Self::Resume(host) => cluster.resume(host),
            Self::CutOff { dc } => {
                let side: Vec<Host> = cluster
                    .hosts()
                    .filter(|host| cluster.dc(*host) == dc)
                    .collect();
                cluster.isolate(&side);
            }
            Self::Rejoin => cluster.mend_all(),
            Self::SlowDisk(host) => {
                cluster.limp_disk(
                    host,
                    DiskSpeed {
                        fsync: SLOW_FSYNC,
                        is_steady: true,
                        ..DiskSpeed::default()
                    },
                );
            }
            Self::MendDisk(host) => cluster.mend_disk(host),
            Self::Starve(host, cpu) => cluster.starve(host, cpu),
            Self::MendCpu(host) => cluster.mend_cpu(host),
        }
    }
}

/// The steps that have yet to be taken.
#[derive(Default)]
pub(super) struct Timeline {
    steps: Agenda<Step>,
    /// The time that a plan's offsets count from.
    origin: Time,
}

impl Timeline {
    pub fn next_time(&self) -> Option<Time> {
        self.steps.next_time()
    }

    pub fn take_due(&mut self, now: Time) -> Option<Step> {
        self.steps.pop_until(now).map(|(_, step)| step)
    }

    /// Schedules a scenario from now on, and returns how long it is until its last fault ends. That is always at the
    /// end of a window.
    pub fn plan(&mut self, storm: &Storm, cluster: &Cluster, hot_key: Option<&Key>) -> Duration {
        self.origin = cluster.now();
        let mut rng = Rng::with_seed(storm.seed);
        let everyone: Vec<Host> = cluster.hosts().collect();
        let last_machine = cluster.machine_of(everyone.len() - 3);
        let mut one_machine = everyone.clone();
        one_machine.retain(|host| cluster.machine_of(*host) == last_machine);

        match storm.scenario {
            Scenario::PowerCut => self.cut_power(seconds(3), POWER_CUT, &one_machine, &mut rng),
            Scenario::DatacenterCut => self.cut_off_datacenter(Duration::ZERO),
            Scenario::Combined => {
                let powered = self.cut_power(seconds(3), POWER_CUT, &one_machine, &mut rng);
                self.cut_off_datacenter(powered + seconds(15))
            }
            Scenario::SlowDisks => {
                self.at(Duration::ZERO, Step::Announce("slow"));
                everyone
                    .iter()
                    .for_each(|host| self.at(Duration::ZERO, Step::SlowDisk(*host)));
                self.at(SLOW_DISKS, Step::Announce("well"));
                everyone
                    .iter()
                    .for_each(|host| self.at(SLOW_DISKS, Step::MendDisk(*host)));
                SLOW_DISKS
            }
            Scenario::SlowMachine => {
                let cpu = Cpu {
                    per_event: Duration::from_micros(storm.slow_event),
                    ..cluster.shape().cpu
                };
                self.at(Duration::ZERO, Step::Announce("slow"));
                self.at(SLOW_MACHINE, Step::Announce("well"));
                for &host in &one_machine {
                    self.at(Duration::ZERO, Step::Starve(host, cpu));
                    self.at(SLOW_MACHINE, Step::MendCpu(host));
                }
                SLOW_MACHINE
            }
            Scenario::Founding => {
                self.at(Duration::ZERO, Step::BeginColdStart);
                self.start(Duration::ZERO, &everyone, &mut rng);
                Duration::ZERO
            }
            Scenario::Restart => {
                self.at(seconds(5), Step::BeginColdStart);
                self.cut_power(Duration::ZERO, seconds(5), &everyone, &mut rng)
            }
            Scenario::HotCart => {
                self.limp(&cluster.owners(hot_key.expect("this scenario has a hot cart")))
            }
        }
    }

    fn at(&mut self, offset: Duration, step: Step) {
        self.steps.schedule(self.origin + offset, step);
    }

    fn cut_power(
        &mut self,
        from: Duration,
        length: Duration,
        hosts: &[Host],
        rng: &mut Rng,
    ) -> Duration {
        self.at(from, Step::Announce("off"));
        hosts
            .iter()
            .for_each(|host| self.at(from, Step::Crash(*host)));
        self.start(from + length, hosts, rng);
        from + length
    }

    fn start(&mut self, from: Duration, hosts: &[Host], rng: &mut Rng) {
        self.at(from, Step::Announce("on"));
        hosts
            .iter()
            .for_each(|host| self.at(from + START_SPREAD.mul_f64(rng.f64()), Step::Start(*host)));
    }

    fn cut_off_datacenter(&mut self, from: Duration) -> Duration {
        self.at(from, Step::Announce("cut"));
        self.at(from, Step::CutOff { dc: 1 });
        self.at(from + DATACENTER_CUT, Step::Announce("heal"));
        self.at(from + DATACENTER_CUT, Step::Rejoin);
        from + DATACENTER_CUT
    }

    fn limp(&mut self, hosts: &[Host]) -> Duration {
        self.at(Duration::ZERO, Step::Announce("limp"));
        for second in (0..LIMP.as_secs()).map(seconds) {
            hosts
                .iter()
                .for_each(|host| self.at(second, Step::Pause(*host)));
            hosts
                .iter()
                .for_each(|host| self.at(second + STALL, Step::Resume(*host)));
        }
        self.at(LIMP, Step::Announce("well"));
        LIMP
    }
}
