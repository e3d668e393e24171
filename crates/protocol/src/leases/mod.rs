//! Read leases, by which an owner answers a read alone and is still as fresh as a quorum.
//!
//! A lease is between two owners, and covers the partitions that they share. The **grantor** lends its vote to the
//! **holder** for a short term, which the holder keeps renewing. Three rules make that safe:
//!
//! 1. The grantor names the holder in every acknowledgement of a write. The coordinator does not answer the write until
//!    each holder that was named has it too, or has lost its lease. `coordinator/write/holders.rs` has that rule.
//! 2. An **epoch** is a time in which the grantor named the holder without a break, and no write went on without the
//!    holder. The grantor begins a new one whenever a lease has lapsed or been revoked, or the ring has moved.
//! 3. The holder uses a lease for a partition only once it has synced that partition from the grantor, in the present epoch.
//!
//! So whatever the grantor has acknowledged, the holder has: by the sync if it came before the epoch, and by rule 1 if
//! it came during it. Nothing is tracked for each write, and nothing is stored on disk.
//!
//! - `shared`: which partitions this node shares with whom.
//! - `granted` and `held`: the two ends of a lease.

mod granted;
mod held;
mod shared;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

use self::granted::Granted;
#[cfg(test)]
pub(crate) use self::granted::Holder;
pub(crate) use self::granted::Holders;
use self::held::Held;
use self::shared::SharedPartitions;
use crate::health::Wait;
use crate::local::Local;
use crate::message::{Body, Id, ReplicaResponse};
use crate::readiness::Readiness;
use crate::store::Digest;
use crate::{Reads, Time, Traffic};

/// What the two ends of a lease say to each other.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum LeaseMessage {
    /// Asks for a lease, or for its renewal.
    Ask(Terms),
    /// Repeats the terms that were asked for. A refusal is not answered.
    Grant { terms: Terms, epoch: Id },
}

/// What a lease is for.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The holder's run, since a lease is for one process with one disk.
    run: Id,
    /// A hash of the partitions that the two share, and of their owners.
    shared: Digest,
    /// When the holder asked, on its driver's clock. It counts the term from then.
    asked: Time,
}

/// The leases that a node holds and grants.
#[derive(Default)]
pub(crate) struct Leases {
    /// The run in which the present leases were given and taken.
    run: Option<Id>,
    shared: SharedPartitions,
    pub granted: Granted,
    pub held: Held,
}

impl Local {
    /// How many other owners' votes this node may cast beside its own, in a read of `partition` that has just arrived.
    pub fn leased_votes(&mut self, partition: Partition) -> usize {
        let has_use_for_leases = self.settings.reads == Reads::Local
            && (2..self.settings.layout.replicas()).contains(&self.settings.r);
        if !has_use_for_leases || self.partitions.of(partition).readiness != Readiness::Quorum {
            return 0;
        }
        self.update_leases();
        self.leases.held.note_read(self.now);
        self.leases.held.count_covering(partition, self.real_now)
    }

    /// Ends every lease that the node's present run and ring no longer support.
    pub fn update_leases(&mut self) {
        let Leases {
            run,
            shared,
            granted,
            held,
        } = &mut self.leases;
        if run.replace(self.run) != Some(self.run) {
            granted.end_epochs(|_, _| true);
            held.drop_leases(|_, _| true);
        }
        if shared.follow(&self.view, &self.settings.layout, self.me) {
            granted.end_epochs(|holder, digest| !shared.is_same(holder, digest));
            held.drop_leases(|grantor, digest| !shared.is_same(grantor, digest));
        }
    }
}

/// Asks for the leases that this node wants, and forgets those that it granted and that have run out.
pub(crate) fn beat(local: &mut Local) {
    local.update_leases();
    local.leases.granted.expire(local.now);
    if !local.leases.held.is_wanted(local.now) || !local.store.is_open() {
        return local.leases.held.drop_leases(|_, _| true);
    }
    for (grantor, shared) in local.leases.shared.closest_peers() {
        if local.is_reachable(grantor) {
            let terms = Terms {
                run: local.run,
                shared,
                asked: local.real_now,
            };
            local.send(grantor, Traffic::Request, LeaseMessage::Ask(terms));
        }
    }
}

/// Tells coordinators of the writes that are waiting for a slow disk, if this node is at either end of a lease.
pub(crate) fn report_buffered_writes(local: &mut Local) {
    while let Some(late) = local.unsynced.next_late(local.now) {
        if let Body::Response(ReplicaResponse::Stored {
            id,
            ref acknowledgement,
            ..
        }) = late.body
            && !(acknowledgement.holders.is_empty() && local.leases.held.is_empty())
        {
            let (to, acknowledgement) = (late.to, acknowledgement.clone());
            local.answer(
                to,
                ReplicaResponse::Buffered {
                    id,
                    acknowledgement,
                },
            );
        }
    }
}

pub(crate) fn receive(local: &mut Local, from: NodeId, message: LeaseMessage) {
    local.update_leases();
    let (LeaseMessage::Ask(terms) | LeaseMessage::Grant { terms, .. }) = message;
    let Some(share) = local
        .leases
        .shared
        .with(from)
        .filter(|share| share.digest == terms.shared)
        .cloned()
    else {
        return;
    };
    match message {
        LeaseMessage::Ask(_) => {
            let new_epoch = local.new_id();
            if let Some(epoch) = local
                .leases
                .granted
                .grant(from, terms.run, share, new_epoch, local.now)
            {
                local.counters.lease_epochs += u64::from(epoch == new_epoch);
                local.send(from, Traffic::Request, LeaseMessage::Grant { terms, epoch });
            }
        }
        LeaseMessage::Grant { epoch, .. } if terms.run == local.run => {
            local.leases.held.renew(from, share, epoch, terms.asked);
            // Reads under a lease cross no link, so renewals take their place in showing that a link is queueing.
            let took = local.real_now - terms.asked;
            local.detector.timed(from, Wait::Network, took, local.now);
            let distance = local.detector.distance(local.view.dc_of(from));
            local.pacer.observe(took.saturating_sub(distance));
        }
        LeaseMessage::Grant { .. } => {}
    }
}
