//! The holder's end of a lease. Its terms are on the driver's clock, which runs on through a pause.

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{NodeId, Partition};
use fixedbitset::FixedBitSet;

use super::shared::Share;
use super::timekeeper::Reading;
use crate::Time;
use crate::message::Id;
use crate::store::Digest;
use crate::timing::leases::{HELD_TERM, SPARE_SYNC_DELAY, SYNC_AGAIN_AFTER, WANTED_FOR};

struct Lease {
    share: Arc<Share>,
    epoch: Id,
    /// When the first grant of this epoch was asked for.
    began: Time,
    /// When the latest renewal that has been granted was asked for.
    asked: Time,
    /// The same by the timekeeper's clock.
    timed: Reading,
    /// The partitions that have been synced from the grantor in this epoch.
    synced: FixedBitSet,
    next_sync: Time,
}

impl Lease {
    fn is_running(&self, real_now: Time) -> bool {
        real_now - self.asked < HELD_TERM
    }
}

/// Partitions to sync from a grantor, before its lease covers them.
pub(crate) struct SyncWanted {
    pub grantor: NodeId,
    pub epoch: Id,
    pub partitions: Vec<Partition>,
}

/// The leases that this node holds.
#[derive(Default)]
pub(crate) struct Held {
    leases: BTreeMap<NodeId, Lease>,
    /// A node that serves no reads holds no leases, so that writes need not wait for it.
    wanted_until: Time,
}

impl Held {
    pub(super) fn note_read(&mut self, now: Time) {
        self.wanted_until = now + WANTED_FOR;
    }

    pub(super) fn is_wanted(&self, now: Time) -> bool {
        now < self.wanted_until
    }

    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    /// Takes a grant, unless it was overtaken by a later one.
    pub(super) fn renew(
        &mut self,
        grantor: NodeId,
        share: Arc<Share>,
        epoch: Id,
        asked: Time,
        timed: Reading,
    ) {
        match self.leases.get_mut(&grantor) {
            Some(lease) if asked <= lease.asked => {}
            Some(lease) if lease.epoch == epoch => (lease.asked, lease.timed) = (asked, timed),
            _ => {
                let lease = Lease {
                    share,
                    epoch,
                    began: asked,
                    asked,
                    timed,
                    synced: FixedBitSet::new(),
                    next_sync: Time::default(),
                };
                self.leases.insert(grantor, lease);
            }
        }
    }

    /// For each lease that covers the partition by this node's clock, when it was asked for by the timekeeper's.
    pub fn covering(&self, partition: Partition, real_now: Time) -> impl Iterator<Item = Reading> {
        let covers = move |lease: &&Lease| {
            lease.is_running(real_now) && lease.synced.contains(partition.index())
        };
        self.leases.values().filter(covers).map(|lease| lease.timed)
    }

    /// The syncs that are due from the grantors that are free for one. They then count as begun.
    ///
    /// A read needs `needed` leases. One beyond those waits for a while, and then usually finds nothing left to fetch. Otherwise
    /// every pair of owners would walk the same differences at once, after a cut.
    pub fn take_syncs(
        &mut self,
        needed: usize,
        real_now: Time,
        is_free: impl Fn(NodeId) -> bool,
    ) -> Vec<SyncWanted> {
        let running = || {
            self.leases
                .iter()
                .filter(|(_, lease)| lease.is_running(real_now))
        };
        let due =
            running().filter(|(grantor, lease)| real_now >= lease.next_sync && is_free(**grantor));
        let wanted = Vec::from_iter(due.map(|(&grantor, lease)| {
            let older =
                || running().filter(|(other, it)| (it.began, **other) < (lease.began, grantor));
            let is_urgent = |index: &usize| {
                real_now - lease.began >= SPARE_SYNC_DELAY
                    || older()
                        .filter(|(_, it)| it.share.partitions.contains(*index))
                        .count()
                        < needed
            };
            let unsynced = lease
                .share
                .partitions
                .difference(&lease.synced)
                .filter(is_urgent);
            SyncWanted {
                grantor,
                epoch: lease.epoch,
                partitions: unsynced.map(|index| Partition(index as u16)).collect(),
            }
        }));
        for SyncWanted { grantor, .. } in &wanted {
            self.leases
                .entry(*grantor)
                .and_modify(|lease| lease.next_sync = real_now + SYNC_AGAIN_AFTER);
        }
        wanted
    }

    /// A sync has finished that began in `epoch`, and found the grantor voting.
    pub fn synced(&mut self, grantor: NodeId, epoch: Id, partition: Partition) {
        if let Some(lease) = self
            .leases
            .get_mut(&grantor)
            .filter(|lease| lease.epoch == epoch)
        {
            lease.synced.grow_and_insert(partition.index());
        }
    }

    /// Drops each lease for which `is_over` holds, given its grantor and the digest of its partitions.
    pub(super) fn drop_leases(&mut self, is_over: impl Fn(NodeId, Digest) -> bool) {
        self.leases
            .retain(|grantor, lease| !is_over(*grantor, lease.share.digest));
    }
}
