//! Merkle repair: every pair of replicas compares trees at an interval, whatever else has happened.
//!
//! It is the net under everything else. Hints and read repair only make convergence sooner. A pair that
//! agrees exchanges one hash, for all the partitions that it shares. Otherwise each fetches from the other in turn.
//!
//! A replica that is behind differs from all its peers, and would pay for the same hashes with each. So while
//! one repair is walking a node's trees, the next waits, and usually finds that there is nothing left to do.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use super::syncs::{Purpose, Syncs};
use crate::local::Local;
use crate::message::RepairMessage;
use crate::store::Digest;
use crate::time::millis;
use crate::{Time, Traffic};

/// A walk that has sent nothing for this long is taken to be over.
const LULL: Duration = millis(500);

struct Pair {
    shared: Vec<Partition>,
    /// When this node is to send its hash. A peer that sends the same one puts that off.
    due: Time,
    /// The peer's hash, if it differed and has yet to be followed up, and when the first such came. An operator's order has none.
    glance: Option<(Option<Digest>, Time)>,
}

#[derive(Default)]
pub(super) struct Repair {
    /// The member list that the pairs were worked out from.
    members: Digest,
    pairs: BTreeMap<NodeId, Pair>,
    is_ordered: bool,
    walked_until: Time,
}

impl Repair {
    pub fn beat(&mut self, local: &mut Local, syncs: &mut Syncs) {
        self.follow_ring(local);
        let (is_ordered, interval) = (
            std::mem::take(&mut self.is_ordered),
            local.settings.repair_interval,
        );
        for (&peer, pair) in &mut self.pairs {
            // A busy node may never have a lull, so nothing waits longer than one interval.
            let (now, walked_until) = (local.now, self.walked_until);
            let is_time = |due: Time| due <= now && (walked_until <= now || now - due >= interval);
            if is_ordered {
                (pair.due, pair.glance) = (now, Some((None, now)));
            }
            if is_ordered || is_time(pair.due) {
                pair.due = (pair.due + local.peers.stretched(interval)).max(now);
                let glance = RepairMessage::Glance {
                    members: self.members,
                    shared: sum(local, &pair.shared),
                };
                // As gossip: it is tiny, and not worth keeping a connection open for.
                local.send(peer, Traffic::Gossip, glance);
            }
            if let Some((theirs, _)) = pair.glance.take_if(|(_, came)| is_time(*came)) {
                if theirs == Some(sum(local, &pair.shared)) {
                    local.counters.repairs += 1;
                } else if syncs.can_start(peer, Purpose::Repair) {
                    syncs.start(local, peer, Purpose::Repair, 0, &pair.shared);
                    self.walked_until = now + LULL;
                }
            }
        }
    }

    pub fn glanced(&mut self, local: &mut Local, peer: NodeId, members: Digest, theirs: Digest) {
        self.follow_ring(local);
        let Some(pair) = self.pairs.get_mut(&peer) else {
            return;
        };
        if members == self.members && theirs == sum(local, &pair.shared) {
            local.counters.repairs += 1;
            pair.glance = None;
            pair.due = local.now + local.settings.repair_interval + LULL;
        } else {
            pair.glance = Some((
                Some(theirs),
                pair.glance.map_or(local.now, |(_, came)| came),
            ));
        }
    }

    pub fn note_walk(&mut self, now: Time) {
        self.walked_until = now + LULL;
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
        for partition in local
            .settings
            .layout
            .all_partitions()
            .filter(|partition| local.partitions.of(*partition).is_owner)
        {
            for &peer in local
                .view
                .ring()
                .owners(partition)
                .iter()
                .filter(|owner| **owner != local.me)
            {
                let pair = self.pairs.entry(peer).or_insert_with(|| Pair {
                    shared: Vec::new(),
                    due: local.now + local.settings.repair_interval.mul_f64(local.rng.f64()),
                    glance: None,
                });
                pair.shared.push(partition);
            }
        }
        self.pairs.retain(|_, pair| !pair.shared.is_empty());
    }
}

fn sum(local: &Local, partitions: &[Partition]) -> Digest {
    Digest::of_all(
        partitions
            .iter()
            .map(|partition| local.store.root(*partition)),
    )
}
