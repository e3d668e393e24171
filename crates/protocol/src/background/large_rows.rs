//! The syncs that have only large rows left to fetch.
//!
//! A large row fills its peer's stream for as long as it takes, and over a bad link it may never arrive. So a sync that
//! is waiting for one steps aside: further syncs with the peer can begin, and bring other keys and other votes. It
//! counts toward a vote or a lease only when its large rows have come. It steps aside again whenever it must wait for
//! arrears to be paid, since the other syncs of its partition, and so their peers' next rounds, wait for it.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use super::descent::Descent;
use super::syncs::{Job, Purpose, Source};
use crate::local::Local;
use crate::store::Digest;
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;

/// A node's first syncs do not count toward its votes. It fetches no large row until those that do have had time to begin.
const AFTER_START: Duration = ACKNOWLEDGEMENT_LIFE.saturating_add(millis(1000));
/// How many waiting syncs are looked at, to find one that can go on.
const MAX_CONSIDERED: usize = 64;

type Place = (NodeId, Partition, Option<Purpose>);

/// Whether a further large row from `peer` must wait until earlier ones are paid for.
pub(super) fn is_in_arrears(local: &Local, peer: NodeId) -> bool {
    local.pacer.is_in_arrears() || local.links.is_in_arrears(local.view.dc_of(peer))
}

#[derive(Default)]
pub(super) struct LargeRowSyncs {
    waiting: BTreeMap<Place, (Job, Descent)>,
    /// They take turns, so that one which always fails starves no other.
    last_considered: Option<Place>,
    members: Digest,
}

impl LargeRowSyncs {
    /// It takes the place of an earlier sync of the same kind.
    pub fn add(&mut self, job: Job, descent: Descent) {
        let place = (job.synced.peer, job.synced.partition, job.purpose);
        self.waiting.insert(place, (job, descent));
    }

    /// Forgets the partitions that this node has lost. It hands their other rows back, so those would no longer count.
    pub fn follow_ring(&mut self, local: &Local) {
        if std::mem::replace(&mut self.members, local.view.digest()) != self.members {
            self.waiting
                .retain(|(_, partition, _), _| local.partitions.of(*partition).is_owner);
        }
    }

    pub fn job(&self, Source { partition, peer }: Source, purpose: Purpose) -> Option<&Job> {
        let (job, _) = self.waiting.get(&(peer, partition, Some(purpose)))?;
        Some(job)
    }

    pub fn has_any_with(&self, peer: NodeId) -> bool {
        let mut from_here = self.waiting.range((peer, Partition(0), None)..);
        from_here
            .next()
            .is_some_and(|((next, ..), _)| *next == peer)
    }

    /// The next whose turn it is, of those that `may_go_on`.
    pub fn take_next(
        &mut self,
        local: &Local,
        may_go_on: impl Fn(Source) -> bool,
    ) -> Option<(Job, Descent)> {
        if local.now - local.run_began < AFTER_START {
            return None;
        }
        for _ in 0..MAX_CONSIDERED.min(self.len()) {
            let after = self
                .last_considered
                .map_or(Bound::Unbounded, Bound::Excluded);
            let later = self.waiting.range((after, Bound::Unbounded));
            let (&place, _) = later.chain(&self.waiting).next()?;
            let (peer, partition, _) = place;
            self.last_considered = Some(place);
            if !is_in_arrears(local, peer) && may_go_on(Source { partition, peer }) {
                return self.waiting.remove(&place);
            }
        }
        None
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }
}
