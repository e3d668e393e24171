//! Merkle repair: every pair of replicas compares trees at an interval, whatever else has happened.
//!
//! It is the net under everything else. Hints and read repair only make convergence sooner. A pair that
//! agrees exchanges one hash, for all the partitions that it shares.
//!
//! A replica that is behind differs from all its peers, and would pay for the same hashes with each. So while
//! one repair is walking a node's trees, the next waits, and usually finds that there is nothing left to do.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use super::syncs::{Purpose, Syncs};
use crate::local::Local;
use crate::message::RepairMessage;
use crate::store::{Digest, Lens};
use crate::time::millis;
use crate::{Time, Traffic};

/// A walk that has sent nothing for this long is taken to be over.
const LULL: Duration = millis(500);

struct Pair {
    shared: Vec<Partition>,
    /// Only one of a pair keeps the time, the one with the lower id.
    due: Option<Time>,
    /// The peer's hash, if it differed and has yet to be followed up, and when the first such came.
    glance: Option<(Digest, Time)>,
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
            if is_ordered || pair.due.is_some_and(is_time) {
                pair.due = pair.due.map(|due| {
                    if is_ordered {
                        now + interval
                    } else {
                        (due + interval).max(now)
                    }
                });
                let glance = RepairMessage::Glance {
                    members: self.members,
                    shared: sum(local, &pair.shared),
                };
                // As gossip: it is tiny, and not worth keeping a connection open for.
                local.send(peer, Traffic::Gossip, glance);
            }
            if let Some((theirs, _)) = pair.glance.take_if(|(_, came)| is_time(*came)) {
                if theirs == sum(local, &pair.shared) {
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
        } else {
            pair.glance = Some((theirs, pair.glance.map_or(local.now, |(_, came)| came)));
        }
    }

    /// Notes whether a message is part of a walk, at either end of it.
    pub fn overhear(&mut self, local: &Local, chore: &RepairMessage) {
        use RepairMessage::{Compare, Describe, Described, Fetched};
        if matches!(
            chore,
            Compare {
                lens: Lens::Short { .. },
                ..
            } | Describe { .. }
                | Described { .. }
                | Fetched { .. }
        ) {
            self.walked_until = local.now + LULL;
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
                let first = || local.now + local.settings.repair_interval.mul_f64(local.rng.f64());
                let pair = self.pairs.entry(peer).or_insert_with(|| Pair {
                    shared: Vec::new(),
                    due: (local.me < peer).then(first),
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
