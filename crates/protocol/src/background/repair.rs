//! Merkle repair: every pair of replicas compares trees at an interval, whatever else has happened.
//!
//! It is the net under everything else. Hints and read repair only make convergence sooner. A pair that
//! agrees exchanges one hash, for all the partitions that it shares.

use std::collections::BTreeMap;

use cartwheel_ring::{NodeId, Partition};

use super::syncs::{Purpose, Syncs};
use crate::local::Local;
use crate::message::Chore;
use crate::store::Digest;
use crate::{Time, Traffic};

struct Pair {
    shared: Vec<Partition>,
    /// Only one of a pair keeps the time, the one with the lower id.
    due: Option<Time>,
}

#[derive(Default)]
pub(super) struct Repair {
    /// The member list that the pairs were worked out from.
    members: Digest,
    pairs: BTreeMap<NodeId, Pair>,
    is_ordered: bool,
}

impl Repair {
    pub fn beat(&mut self, local: &mut Local) {
        self.follow_ring(local);
        let is_ordered = std::mem::take(&mut self.is_ordered);
        for (peer, pair) in &mut self.pairs {
            if is_ordered || pair.due.is_some_and(|due| due <= local.now) {
                pair.due = pair.due.map(|_| local.now + local.settings.repair_interval);
                let glance = Chore::Glance { members: self.members, shared: sum(local, &pair.shared) };
                // As gossip: it is tiny, and not worth keeping a connection open for.
                local.send(*peer, Traffic::Gossip, glance);
            }
        }
    }

    pub fn glanced(
        &mut self,
        local: &mut Local,
        syncs: &mut Syncs,
        peer: NodeId,
        members: Digest,
        theirs: Digest,
    ) {
        self.follow_ring(local);
        let Some(Pair { shared, .. }) = self.pairs.get(&peer) else { return };
        if members == self.members && theirs == sum(local, shared) {
            local.counters.repairs += 1;
        } else if syncs.can_start(peer, Purpose::Repair) {
            syncs.start(local, peer, Purpose::Repair, 0, shared);
        }
    }

    pub fn start_now(&mut self) {
        self.is_ordered = true;
    }

    fn follow_ring(&mut self, local: &mut Local) {
        if self.members == local.view.digest() {
            return;
        }
        self.members = local.view.digest();
        self.pairs.values_mut().for_each(|pair| pair.shared.clear());
        for partition in
            local.settings.layout.all_partitions().filter(|partition| local.standings.of(*partition).is_home)
        {
            for &peer in local.view.ring().homes(partition).iter().filter(|home| **home != local.me) {
                let first = || local.now + local.settings.repair_interval.mul_f64(local.rng.f64());
                let pair = self
                    .pairs
                    .entry(peer)
                    .or_insert_with(|| Pair { shared: Vec::new(), due: (local.me < peer).then(first) });
                pair.shared.push(partition);
            }
        }
        self.pairs.retain(|_, pair| !pair.shared.is_empty());
    }
}

fn sum(local: &Local, partitions: &[Partition]) -> Digest {
    Digest::of_all(partitions.iter().map(|partition| local.store.root(*partition)))
}
