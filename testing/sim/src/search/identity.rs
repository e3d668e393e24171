//! The faults of [`crate::cluster`]'s `identity`, at random.

use std::time::Duration;

use cartwheel_protocol::Time;

use super::{FIRST_LARGE_SEED, FIRST_REVERT_SEED, UPGRADE_SEEDS, World};
use crate::cluster::Standing;
use crate::{Cluster, Host, Revert, any_duration, millis, seconds};

/// Each revert repeats the run so far, with its reverts.
const MOST_SNAPSHOTS: usize = 2;
/// The shortest time from snapshot to revert that a node is sure to notice, on the slowest clock.
const SOONEST_REVERT: Duration = millis(2100);

/// The snapshots of whole machines in one run.
#[derive(Default)]
pub struct Snapshots {
    taken: usize,
    /// In a run that is repeated for a revert: the snapshot at which it stops.
    wanted: Option<usize>,
    /// When the last snapshot that has been taken is to be put back.
    last_revert: Time,
}

impl Snapshots {
    pub fn is_reached(&self) -> bool {
        self.wanted.is_some_and(|wanted| self.taken >= wanted)
    }
}

impl World {
    pub(super) fn revert(&mut self, host: Host) {
        self.revert_later(host, Revert::ClockRunsOn);
    }

    pub(super) fn revert_unseen(&mut self, host: Host) {
        self.revert_later(host, Revert::ClockGoesBack);
    }

    /// Mostly unseen, and at times within a millisecond of the snapshot.
    pub(super) fn revert_at_any_moment(&mut self, host: Host) {
        let revert = match self.rng.u8(..4) {
            0 => Revert::ClockRunsOn,
            _ => Revert::ClockGoesBack,
        };
        self.take_snapshot(host, revert, true);
    }

    /// A request that is inside the snapshot may be applied again, so none is.
    fn revert_later(&mut self, host: Host, revert: Revert) {
        if self.cluster.under_way_at(host).is_empty() {
            self.take_snapshot(host, revert, false);
        }
    }

    fn take_snapshot(&mut self, host: Host, revert: Revert, at_any_moment: bool) {
        // A node that is reverted unseen together with its witness is a known defect.
        let overlaps = self.cluster.now() <= self.snapshots.last_revert;
        let has_any_reverts =
            (FIRST_REVERT_SEED..FIRST_LARGE_SEED).contains(&(self.seed % UPGRADE_SEEDS));
        if !self.cluster.can_snapshot_machine(host)
            || (has_any_reverts && overlaps)
            || self.snapshots.taken >= MOST_SNAPSHOTS
            || self.cluster.standing(host) != Standing::Member
        {
            return;
        }
        self.snapshots.taken += 1;
        let number = self.snapshots.taken;
        let soonest = if at_any_moment {
            millis(1)
        } else {
            SOONEST_REVERT
        };
        let delay = any_duration(&mut self.rng, soonest, seconds(8));
        self.snapshots.last_revert = self.cluster.now() + delay;
        self.after(delay, move |world| {
            if world.cluster.standing(host) == Standing::Member && world.may_lose_disk(host) {
                let past = world.as_it_was_at(number);
                if at_any_moment {
                    world.cluster.expect_untimely_revert(host, &past);
                    if !past.under_way_at(host).is_empty() {
                        world.cluster.count_fault("machine reverted in mid-request");
                    }
                }
                world.cluster.revert(host, past, revert);
                world.rush_at(host);
            }
        });
        if at_any_moment {
            // So that the past which is lost has writes in it.
            self.after(Duration::ZERO, move |world| world.rush_at(host));
        }
    }

    fn as_it_was_at(&self, snapshot: usize) -> Cluster {
        let mut world = World::new(self.seed, false);
        // This run has judged them already.
        world.cluster.late_writes = Some(Vec::new());
        world.snapshots.wanted = Some(snapshot);
        world.run_until(self.cluster.now());
        assert!(world.snapshots.is_reached(), "a seed gave another run");
        world.cluster
    }

    /// The operator takes a node for dead that is only paused, cut off, or about to be started again.
    pub(super) fn replace(&mut self, host: Host) {
        let is_member = self.cluster.standing(host) == Standing::Member;
        if !is_member || !self.may_lose_disk(host) {
            return;
        }
        let (side, _) = self.any_sides(host);
        let cuts = self.rng.bool().then(|| self.cluster.isolate(&side));
        match self.rng.u8(..4) {
            0 => self.cluster.crash(host),
            1 => {}
            _ => self.cluster.pause(host),
        }
        let remover = self
            .may_go(host)
            .filter(|via| !side.contains(via) && self.rng.u8(..3) == 0);
        let is_removed = remover.is_some_and(|via| self.cluster.remove_alive(host, via));
        let successor = if is_removed {
            host
        } else {
            self.cluster.replace(host)
        };
        let beside = cuts.filter(|_| !is_removed).map(|_| {
            [
                self.cluster.cut(&side, &[successor]),
                self.cluster.cut(&[successor], &side),
            ]
        });

        let absence = any_duration(&mut self.rng, seconds(1), seconds(8));
        self.after(absence, move |world| {
            world.cluster.resume(host);
            if world.cluster.standing(host) != Standing::Left {
                world.cluster.start(host);
            }
            world.rush_at(host);
        });
        let healing = absence + any_duration(&mut self.rng, millis(8), seconds(4));
        self.after(healing, move |world| {
            cuts.into_iter()
                .chain(beside)
                .flatten()
                .for_each(|cut| world.cluster.mend(cut));
        });
    }

    /// A node restarts at a new address.
    pub(super) fn move_machine(&mut self, host: Host) {
        if self.cluster.standing(host) == Standing::Member {
            self.cluster.crash(host);
            self.cluster.move_machine(host);
            self.start_later(host);
        }
    }

    /// A bad rollout starts a node on an empty volume, and is rolled back: the real volume comes back at a new address.
    pub(super) fn start_on_empty_volume(&mut self, host: Host) {
        if self.cluster.standing(host) != Standing::Member || !self.may_lose_disk(host) {
            return;
        }
        self.cluster.crash(host);
        let mistake = self.cluster.replace(host);
        let lifetime = any_duration(&mut self.rng, millis(100), seconds(8));
        self.after(lifetime, move |world| {
            world.cluster.crash(mistake);
            if world.cluster.standing(host) == Standing::Replaced
                && world.cluster.node(host).is_none()
            {
                world.cluster.move_machine(host);
                world.cluster.start(host);
            }
        });
    }

    pub(super) fn start_leaver_again(&mut self, beside: Host) {
        self.leave(beside);
        self.after(seconds(5), |world| {
            let is_stopped = |cluster: &Cluster, host| cluster.node(host).is_none();
            let leaver = world
                .any_host(|it, host| it.standing(host) == Standing::Left && is_stopped(it, host));
            leaver
                .into_iter()
                .for_each(|host| world.cluster.start_leaver_again(host));
        });
    }

    pub(super) fn restore_elsewhere(&mut self, host: Host) {
        let snapshot = self.cluster.snapshot(host);
        if !snapshot.is_salvaged {
            self.cluster.restore_elsewhere(host, snapshot);
        }
    }
}
