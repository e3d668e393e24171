//! Faults at random, each with its own end.

use std::time::Duration;

use cartwheel_ring::Key;
use fastrand::Rng;

use super::{World, pick};
use crate::cluster::Standing;
use crate::{Cluster, Host, Snapshot, Weather, any_duration, millis, seconds};

const LONGEST: Duration = seconds(10);
const MOST_JOINERS: u64 = 6;

type Fault = fn(&mut World, Host);

const FAULTS: &[Fault] = &[
    World::crash,
    World::pause,
    World::jump_clock,
    World::cold_start,
    World::lose_datacenter,
    World::split,
    World::cut_one_way,
    World::cut_some_links,
    World::flap,
    World::storm,
    World::fill_disk,
    World::fail_reads,
    World::slow_disks,
    World::hang_disks,
    World::slow_reads,
    World::hang_reads,
    World::starve,
    World::delay_links,
    World::throttle_links,
    World::throttle_streams,
    World::narrow_paths,
    World::wipe,
    World::roll_back,
    World::damage,
    World::join,
    World::leave,
    World::remove,
    World::churn,
    World::revert,
    World::replace,
    World::move_machine,
    World::start_on_empty_volume,
    World::start_leaver_again,
    World::restore_elsewhere,
];

pub struct Nemesis {
    allowed: Vec<Fault>,
    /// How many faults to plan, and how many more to spring on a write that is under way.
    planned: usize,
    ambushes: usize,
    /// With too many lost, the promises would cover nothing.
    disks_to_lose: usize,
    /// Whether the first data center may be left with fewer members than it has replicas. A cluster
    /// that is short from the start is not founded at all, by design.
    may_run_short: bool,
}

impl Nemesis {
    pub fn of_unseen_reverts() -> Self {
        let allowed: Vec<Fault> = vec![World::revert_unseen];
        Self {
            allowed,
            planned: 4,
            ambushes: 0,
            disks_to_lose: 1,
            may_run_short: false,
        }
    }

    pub fn in_outages(rng: &mut Rng) -> Self {
        let mut allowed: Vec<Fault> = vec![
            World::kill,
            World::kill_all,
            World::crash,
            World::wipe,
            World::roll_back,
            World::join,
            World::leave,
        ];
        allowed.extend([(); 3].map(|()| pick(rng, FAULTS)));
        rng.shuffle(&mut allowed);
        allowed.truncate(rng.usize(2..=allowed.len()));
        Self {
            allowed,
            planned: rng.usize(2..10),
            ambushes: rng.usize(..3),
            disks_to_lose: pick(rng, &[1, 2, 4]),
            may_run_short: false,
        }
    }

    /// A quarter of the runs have no fault, and none has enough to excuse a loss.
    pub fn beside_merges(rng: &mut Rng) -> Self {
        let mut allowed: Vec<Fault> = vec![
            World::crash,
            World::pause,
            World::cold_start,
            World::lose_datacenter,
            World::split,
            World::split,
            World::split,
            World::cut_one_way,
            World::cut_some_links,
            World::flap,
            World::storm,
            World::fill_disk,
            World::slow_disks,
            World::wipe,
            World::roll_back,
            World::join,
            World::leave,
            World::churn,
        ];
        rng.shuffle(&mut allowed);
        allowed.truncate(pick(rng, &[1, 2, 4, 8]));
        let has_faults = usize::from(rng.u8(..4) > 0);
        Self {
            allowed,
            planned: has_faults * rng.usize(2..10),
            ambushes: has_faults * rng.usize(..6),
            disks_to_lose: 1,
            may_run_short: false,
        }
    }

    pub fn has_plans(&self) -> bool {
        self.planned > 0
    }

    /// Half of the faults are such reverts, and many of those are sprung on a write.
    pub fn with_reverts_at_any_moment(mut self) -> Self {
        let others = self.allowed.len();
        self.allowed.resize(2 * others, World::revert_at_any_moment);
        Self {
            ambushes: self.ambushes + 4,
            disks_to_lose: self.disks_to_lose.max(1),
            ..self
        }
    }

    pub fn new(rng: &mut Rng, is_founded: bool) -> Self {
        // One fault alone, in the middle of a write.
        if rng.u8(..10) == 0 {
            return Self {
                allowed: vec![World::crash, World::pause],
                planned: 0,
                ambushes: 1,
                disks_to_lose: 0,
                may_run_short: false,
            };
        }
        let (mut allowed, may_run_short) = (FAULTS.to_vec(), rng.u8(..8) == 0 && is_founded);
        rng.shuffle(&mut allowed);
        allowed.truncate(pick(rng, &[2, 3, 5, 8, FAULTS.len()]));
        Self {
            allowed,
            planned: rng.usize(2..14),
            ambushes: rng.usize(..4),
            disks_to_lose: if may_run_short {
                1
            } else {
                pick(rng, &[1, 1, 2, 4])
            },
            may_run_short,
        }
    }
}

impl World {
    pub(super) fn plan_faults(&mut self, length: Duration) {
        for _ in 0..self.nemesis.planned {
            let at = self.any_time_in(length);
            self.after(at.saturating_sub(millis(30)), Self::flurry);
            self.after(at, |world| {
                if let Some(host) = world.any_host(|_, _| true) {
                    world.strike(host);
                }
            });
        }
    }

    /// Perhaps strikes a write's coordinator, or one of its owners, in the middle of it.
    pub(super) fn ambush(&mut self, coordinator: Host, key: &Key) {
        if self.nemesis.ambushes == 0
            || self.rng.u8(..12) > 0
            || self.cluster.node(coordinator).is_none()
        {
            return;
        }
        self.nemesis.ambushes -= 1;
        let owners = self.cluster.owners_at(coordinator, key);
        let victim = self
            .rng
            .choice(owners)
            .filter(|_| self.rng.bool())
            .unwrap_or(coordinator);
        self.within(millis(60), move |world| world.strike(victim));
    }

    pub(super) fn any_host(&mut self, suits: impl Fn(&Cluster, Host) -> bool) -> Option<Host> {
        let hosts: Vec<Host> = self
            .cluster
            .hosts()
            .filter(|host| suits(&self.cluster, *host))
            .collect();
        self.rng.choice(hosts)
    }

    fn strike(&mut self, host: Host) {
        self.cluster.note_if_settled();
        if !matches!(
            self.cluster.standing(host),
            Standing::Left | Standing::Removed
        ) {
            pick(&mut self.rng, &self.nemesis.allowed)(self, host);
        }
    }

    /// Ends a fault at some later time, with shoppers there to see it.
    fn later(&mut self, end: impl FnOnce(&mut Cluster) + 'static) {
        let delay = any_duration(&mut self.rng, millis(8), LONGEST);
        self.after(delay, |world| {
            end(&mut world.cluster);
            world.flurry();
        });
    }

    pub(super) fn start_later(&mut self, host: Host) {
        self.later(move |cluster| {
            if cluster.standing(host) != Standing::Left {
                cluster.start(host);
            }
        });
    }

    fn crash(&mut self, host: Host) {
        self.cluster.crash(host);
        self.start_later(host);
    }

    fn pause(&mut self, host: Host) {
        self.cluster.pause(host);
        self.later(move |cluster| cluster.resume(host));
    }

    fn jump_clock(&mut self, host: Host) {
        let by = any_duration(&mut self.rng, millis(10), seconds(1 << 17));
        self.cluster.jump_clock(host, by);
    }

    fn cold_start(&mut self, _: Host) {
        self.cluster.count_fault("cold start of everything");
        self.crash_all(self.cluster.hosts().collect());
    }

    fn lose_datacenter(&mut self, host: Host) {
        self.cluster.count_fault("data center loses power");
        self.crash_all(self.neighbours(host));
    }

    fn crash_all(&mut self, mut hosts: Vec<Host>) {
        hosts.retain(|host| self.cluster.node(*host).is_some());
        hosts.into_iter().for_each(|host| self.crash(host));
    }

    fn neighbours(&self, host: Host) -> Vec<Host> {
        self.cluster
            .hosts()
            .filter(|other| self.cluster.dc(*other) == self.cluster.dc(host))
            .collect()
    }

    /// `host` alone, with its data center, or with any others; and the rest.
    pub(super) fn any_sides(&mut self, host: Host) -> (Vec<Host>, Vec<Host>) {
        let side = match self.rng.u8(..3) {
            0 => vec![host],
            1 => self.neighbours(host),
            _ => self
                .cluster
                .hosts()
                .filter(|other| *other == host || self.rng.bool())
                .collect(),
        };
        self.cluster.hosts().partition(|host| side.contains(host))
    }

    fn split(&mut self, host: Host) {
        self.cluster.count_fault("partition");
        let (side, _) = self.any_sides(host);
        let cuts = self.cluster.isolate(&side);
        self.later(move |cluster| cuts.into_iter().for_each(|cut| cluster.mend(cut)));
    }

    fn cut_one_way(&mut self, host: Host) {
        self.cluster.count_fault("partition, one-way");
        let (side, rest) = self.any_sides(host);
        let cut = if self.rng.bool() {
            self.cluster.cut(&side, &rest)
        } else {
            self.cluster.cut(&rest, &side)
        };
        self.later(move |cluster| cluster.mend(cut));
    }

    /// Two groups lose each other, while others still reach both.
    fn cut_some_links(&mut self, host: Host) {
        self.cluster.count_fault("partition, partial");
        let (side, mut rest) = self.any_sides(host);
        rest.retain(|_| self.rng.bool());
        let cuts = [
            self.cluster.cut(&side, &rest),
            self.cluster.cut(&rest, &side),
        ];
        self.later(move |cluster| cuts.into_iter().for_each(|cut| cluster.mend(cut)));
    }

    fn flap(&mut self, host: Host) {
        self.cluster.count_fault("partition, flapping");
        let (side, _) = self.any_sides(host);
        let period = any_duration(&mut self.rng, millis(20), seconds(2));
        for flap in 0..self.rng.u32(2..10) {
            let side = side.clone();
            self.after(period * flap, move |world| {
                let cuts = world.cluster.isolate(&side);
                world.after(period / 2, move |world| {
                    cuts.into_iter().for_each(|cut| world.cluster.mend(cut))
                });
            });
        }
    }

    fn storm(&mut self, _: Host) {
        self.cluster
            .count_fault("storm of loss, duplication and delay");
        let [loss, duplication, straggling] = [(); 3].map(|()| 0.4 * self.rng.f64());
        self.cluster.set_storm(Some(Weather {
            loss,
            duplication,
            straggling,
        }));
        self.later(|cluster| cluster.set_storm(None));
    }

    fn fill_disk(&mut self, host: Host) {
        self.cluster.fill_disk(host);
        self.later(move |cluster| cluster.mend_disk(host));
    }

    fn fail_reads(&mut self, host: Host) {
        self.cluster.fail_reads(host);
        self.later(move |cluster| cluster.mend_disk(host));
    }

    pub(super) fn may_lose_disk(&mut self, host: Host) -> bool {
        // On an empty disk, a machine that has been replaced would replace its successor in turn.
        let is_out = matches!(
            self.cluster.standing(host),
            Standing::Left | Standing::Replaced
        );
        let may = self.nemesis.disks_to_lose > 0 && !is_out;
        self.nemesis.disks_to_lose -= usize::from(may);
        may
    }

    fn wipe(&mut self, host: Host) {
        if self.may_lose_disk(host) {
            self.cluster.wipe(host);
            self.start_later(host);
        }
    }

    /// Takes a snapshot now, and uses it against the node later.
    fn with_old_disk(&mut self, host: Host, fault: impl FnOnce(&mut Self, Snapshot) + 'static) {
        let snapshot = self.cluster.snapshot(host);
        let delay = any_duration(&mut self.rng, millis(200), seconds(8));
        self.after(delay, move |world| {
            if world.may_lose_disk(host) {
                world.cluster.note_if_settled();
                fault(world, snapshot);
            }
        });
    }

    fn roll_back(&mut self, host: Host) {
        self.with_old_disk(host, move |world, snapshot| {
            world.cluster.roll_back(snapshot);
            world.start_later(host);
        });
    }

    fn damage(&mut self, host: Host) {
        self.with_old_disk(host, |world, snapshot| {
            world.cluster.damage(&snapshot, 0.5 * world.rng.f64())
        });
    }

    fn join(&mut self, beside: Host) {
        let has_left = |cluster: &Cluster, host| {
            cluster.standing(host) == Standing::Left
                && cluster.node(host).is_none()
                && cluster.has_its_name(host)
        };
        match self.any_host(has_left) {
            Some(host) if self.rng.bool() => self.cluster.rejoin(host),
            _ if self.cluster.faults().get("join") < MOST_JOINERS => {
                let dc = self.cluster.dc(beside);
                match self.seed % 3 {
                    0 => self.cluster.join(dc),
                    _ => self.cluster.join_with_care(dc),
                };
            }
            _ => {}
        }
    }

    /// A node to give the order to, if `host`'s data center can do without it.
    pub(super) fn may_go(&mut self, host: Host) -> Option<Host> {
        let stays =
            |other: &&Host| **other != host && self.cluster.standing(**other) == Standing::Member;
        let others = self.neighbours(host).iter().filter(stays).count();
        let can_be_spared = others >= self.cluster.shape().replicas_per_dc
            || self.nemesis.may_run_short && self.cluster.dc(host) == 0;
        let has_its_name = self.cluster.has_its_name(host);
        self.any_host(Cluster::is_awake)
            .filter(|_| can_be_spared && has_its_name)
    }

    pub(super) fn leave(&mut self, host: Host) {
        if let Some(via) = self.may_go(host) {
            self.cluster.leave(host, via);
        }
    }

    fn remove(&mut self, host: Host) {
        let Some(via) = self
            .may_go(host)
            .filter(|via| *via != host && self.may_lose_disk(host))
        else {
            return;
        };
        // A node that was taken for dead may come back.
        if !self.cluster.remove(host, via) || self.rng.u8(..3) == 0 {
            self.start_later(host);
        }
    }

    /// Several changes at once, each told to a different node, so that rings disagree.
    fn churn(&mut self, _: Host) {
        self.cluster.count_fault("burst of joins and leaves");
        for _ in 0..self.rng.u8(2..6) {
            self.within(seconds(4), |world| {
                let Some(host) =
                    world.any_host(|cluster, host| cluster.standing(host).is_staying())
                else {
                    return;
                };
                if world.rng.bool() {
                    world.join(host)
                } else {
                    world.leave(host)
                }
                world.flurry();
            });
        }
    }
}
