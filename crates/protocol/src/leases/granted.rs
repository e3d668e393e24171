//! The grantor's end of a lease.
//!
//! Its terms are on the steady clock, so a pause can only make a grant last longer, and a step of the clock takes little off it.
//! Grants are lost at a restart, and need not be remembered:
//! a node votes again only long after they have run out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Terms;
use super::shared::Share;
use crate::Time;
use crate::message::Id;
use crate::store::Digest;
use crate::timing::leases::{CONFIRM_WITHIN, GRANTED_TERM, HOLDDOWN, HOLDDOWN_MEMORY};

/// A further peer is refused, and reads by quorum.
const MAX_HOLDERS: usize = 64;
/// With so many writes that its holder has yet to confirm, an epoch ends.
const MAX_UNCONFIRMED: usize = 1 << 15;

/// A holder of a lease, as its grantor names it to a coordinator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub run: Id,
    /// When the lease will have run out, if it is no longer being renewed.
    pub ends_in: Option<Duration>,
}

pub(crate) type Holders = SmallVec<[Holder; 2]>;

struct Grant {
    run: Id,
    share: Arc<Share>,
    /// `None` once the epoch is over. The holder is still named until its term is too.
    epoch: Option<Id>,
    until: Time,
    /// When the holder last asked, by its own clock.
    asked: Time,
    /// The deltas of this epoch that the holder has yet to confirm, each with `asked` as it was when the delta came.
    unconfirmed: BTreeMap<Digest, Time>,
}

/// A holder that kept a write waiting gets no lease for a while, and for longer each time.
struct Holddown {
    until: Time,
    revocations: u32,
}

/// The leases that this node has granted.
#[derive(Default)]
pub(crate) struct Granted {
    grants: BTreeMap<NodeId, Grant>,
    holddowns: BTreeMap<NodeId, Holddown>,
}

impl Granted {
    /// Grants or renews a lease, and returns its epoch. That is `new_epoch` unless the last one is unbroken.
    pub(super) fn grant(
        &mut self,
        holder: NodeId,
        Terms { run, asked, .. }: Terms,
        share: Arc<Share>,
        new_epoch: Id,
        now: Time,
        steady_now: Time,
    ) -> Option<Id> {
        let last = self.grants.get(&holder);
        // Only one process is named for each holder, and the earlier one may still be using its lease.
        let is_taken = last.map_or(self.grants.len() >= MAX_HOLDERS, |last| last.run != run);
        if is_taken
            || self
                .holddowns
                .get(&holder)
                .is_some_and(|holddown| now < holddown.until)
        {
            return None;
        }
        let unbroken = self.grants.remove(&holder).filter(|it| it.epoch.is_some());
        let epoch = unbroken
            .as_ref()
            .and_then(|it| it.epoch)
            .unwrap_or(new_epoch);
        self.grants.insert(
            holder,
            Grant {
                run,
                share,
                epoch: Some(epoch),
                until: steady_now + GRANTED_TERM,
                asked: unbroken.as_ref().map_or(asked, |it| it.asked.max(asked)),
                unconfirmed: unbroken.map(|it| it.unconfirmed).unwrap_or_default(),
            },
        );
        Some(epoch)
    }

    /// This node has stored a delta, which the holders of its partition must come to have.
    pub(super) fn note_write(&mut self, partition: Partition, delta: Digest) {
        for grant in self.grants.values_mut() {
            grant
                .epoch
                .take_if(|_| grant.unconfirmed.len() >= MAX_UNCONFIRMED);
            if grant.epoch.is_some() && grant.share.partitions.contains(partition.index()) {
                grant.unconfirmed.entry(delta).or_insert(grant.asked);
            }
        }
    }

    /// The deltas that `holder` has yet to confirm, and whether one has waited too long for a renewal on these terms.
    pub(super) fn unconfirmed(&self, holder: NodeId, terms: Terms) -> (Vec<Digest>, bool) {
        let running = self
            .grants
            .get(&holder)
            .filter(|it| it.epoch.is_some() && it.run == terms.run);
        let all = || running.iter().flat_map(|it| &it.unconfirmed);
        let is_overdue = all().any(|(_, since)| terms.asked - *since >= CONFIRM_WITHIN);
        (all().map(|(delta, _)| *delta).collect(), is_overdue)
    }

    pub(super) fn confirm(&mut self, holder: NodeId, run: Id, deltas: &[Digest]) {
        if let Some(grant) = self.grants.get_mut(&holder).filter(|it| it.run == run) {
            deltas
                .iter()
                .for_each(|it| _ = grant.unconfirmed.remove(it));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.grants.is_empty()
    }

    /// A write is about to be answered without `holder`. Says whether that ended an epoch.
    pub fn revoke(&mut self, holder: NodeId, now: Time) -> bool {
        let was_running = self
            .grants
            .get_mut(&holder)
            .is_some_and(|grant| grant.epoch.take().is_some());
        if was_running {
            let revocations = self
                .holddowns
                .get(&holder)
                .map_or(0, |earlier| earlier.revocations);
            let until = now + HOLDDOWN.pause(revocations);
            self.holddowns.insert(
                holder,
                Holddown {
                    until,
                    revocations: revocations.saturating_add(1),
                },
            );
        }
        was_running
    }

    /// Ends the epoch of each holder for which `is_over` holds, given the digest of the partitions that it was granted.
    pub(super) fn end_epochs(&mut self, is_over: impl Fn(NodeId, Digest) -> bool) {
        for (holder, grant) in &mut self.grants {
            grant.epoch = grant
                .epoch
                .filter(|_| !is_over(*holder, grant.share.digest));
        }
    }

    /// Those who may be answering reads of `partition` on this node's word, whatever the ring is now.
    pub fn holders(&self, partition: Partition, steady_now: Time) -> Holders {
        let covering = self
            .grants
            .iter()
            .filter(|(_, it)| it.share.partitions.contains(partition.index()));
        let name = |(&node, grant): (&NodeId, &Grant)| Holder {
            node,
            run: grant.run,
            ends_in: grant.epoch.is_none().then(|| grant.until - steady_now),
        };
        covering.map(name).collect()
    }

    pub(super) fn expire(&mut self, now: Time, steady_now: Time) {
        self.grants.retain(|_, grant| steady_now < grant.until);
        self.holddowns
            .retain(|_, holddown| now - holddown.until < HOLDDOWN_MEMORY);
    }
}
