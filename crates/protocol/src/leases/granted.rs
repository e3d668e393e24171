//! The grantor's end of a lease.
//!
//! Its times are on the clock that stands still while the node is paused, so a pause can only make a grant last longer. A step
//! of the clock can take up to 125 ms off it, and the term allows for one. Grants are lost at a restart, and need not be remembered:
//! a node votes again only long after they have run out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::shared::Share;
use crate::Time;
use crate::message::Id;
use crate::store::Digest;
use crate::timing::leases::{GRANTED_TERM, HOLDDOWN, HOLDDOWN_MEMORY};

/// A further peer is refused, and reads by quorum.
const MAX_HOLDERS: usize = 64;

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
        run: Id,
        share: Arc<Share>,
        new_epoch: Id,
        now: Time,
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
        let epoch = last.and_then(|last| last.epoch).unwrap_or(new_epoch);
        self.grants.insert(
            holder,
            Grant {
                run,
                share,
                epoch: Some(epoch),
                until: now + GRANTED_TERM,
            },
        );
        Some(epoch)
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
    pub fn holders(&self, partition: Partition, now: Time) -> Holders {
        let covering = self
            .grants
            .iter()
            .filter(|(_, it)| it.share.partitions.contains(partition.index()));
        let name = |(&node, grant): (&NodeId, &Grant)| Holder {
            node,
            run: grant.run,
            ends_in: grant.epoch.is_none().then(|| grant.until - now),
        };
        covering.map(name).collect()
    }

    pub(super) fn expire(&mut self, now: Time) {
        self.grants.retain(|_, grant| now < grant.until);
        self.holddowns
            .retain(|_, holddown| now - holddown.until < HOLDDOWN_MEMORY);
    }
}
