//! Catching up after a start or a change of ring: the syncs that `readiness::rule` asks for, and their count.
//!
//! Only syncs with a peer that holds the very same member list count, and any change starts the count
//! again. The rows already fetched stay, so that costs a round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition, Phase};
use smallvec::SmallVec;

use super::syncs::{Purpose, Synced, Syncs};
use crate::local::Local;
use crate::readiness::Readiness;
use crate::readiness::rule::{self, Coverage, Facts, Grounds, Sources};
use crate::store::Digest;
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::{Map, Time};

/// Allows for clocks that run at different rates.
const CLOCK_SLACK: Duration = millis(200);
/// A peer is not asked again sooner than this.
const ASK_INTERVAL: Duration = millis(250);

/// What one partition has been synced with in this epoch.
#[derive(Default)]
struct Progress {
    /// A bit for each present member, in the view's order.
    synced: SmallVec<[u64; 1]>,
    count: usize,
    count_in_dc: usize,
    moved_in_owners: SmallVec<[NodeId; 2]>,
}

impl Progress {
    fn has(&self, member: usize) -> bool {
        self.synced.get(member / 64).is_some_and(|word| word >> (member % 64) & 1 == 1)
    }

    fn has_node(&self, local: &Local, node: NodeId) -> bool {
        local.view.present().binary_search(&node).is_ok_and(|member| self.has(member))
    }

    fn add(&mut self, member: usize, is_in_dc: bool) {
        self.count += 1;
        self.count_in_dc += usize::from(is_in_dc);
        self.synced.resize(self.synced.len().max(member / 64 + 1), 0);
        self.synced[member / 64] |= 1 << (member % 64);
    }
}

/// What must stay the same for syncs to count together.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Basis {
    members: Digest,
    old_acknowledgements_expired: bool,
}

/// When a peer was last asked, and how often since a sync with it last came to anything.
#[derive(Default)]
struct Asked {
    at: Time,
    times: u32,
}

/// The syncs by which this node catches up on all the partitions that it owns and does not vote in.
#[derive(Default)]
pub(super) struct CatchUp {
    /// Rises whenever the basis changes, and earlier syncs stop counting toward a vote.
    epoch: u64,
    basis: Basis,
    list_changed: Time,
    has_leavers: bool,
    progress: Map<Partition, Progress>,
    asked: Map<NodeId, Asked>,
    next_plan: Time,
}

impl CatchUp {
    pub fn beat(&mut self, local: &mut Local, syncs: &mut Syncs) {
        self.check_epoch(local);
        if local.partitions.catching_up().is_empty() {
            (self.progress, self.asked) = Default::default();
            return;
        }
        if !local.view.founded || local.now < self.next_plan {
            return;
        }
        self.next_plan = local.now + ASK_INTERVAL;

        for (peer, partitions) in self.plan(local, syncs) {
            if syncs.can_start(peer, Purpose::CatchUp) {
                let asked = self.asked.entry(peer).or_default();
                *asked = Asked { at: local.now, times: asked.times.saturating_add(1) };
                syncs.start(local, peer, Purpose::CatchUp, self.epoch, &partitions);
            }
        }

        // With no other owner there may be no sync to wait for.
        let is_alone = |partition: &Partition| local.view.ring().owners(*partition).len() == 1;
        for partition in local.partitions.catching_up().iter().copied().filter(is_alone).collect::<Vec<_>>() {
            self.consider_voting(local, partition);
        }

        let absent = self.absent(local, syncs);
        for (&partition, progress) in &self.progress {
            if rule::readiness(&self.facts(local, partition, progress, &absent)) > Readiness::WriteOnly {
                local.partitions.start_answering(partition);
            }
        }
    }

    /// The partitions to sync with each peer that can be asked now.
    fn plan(&self, local: &Local, syncs: &Syncs) -> BTreeMap<NodeId, Vec<Partition>> {
        let is_free = |peer: NodeId| {
            let is_rested = self.asked.get(&peer).is_none_or(|asked| local.now - asked.at >= ASK_INTERVAL);
            peer != local.me && is_rested && syncs.can_start(peer, Purpose::CatchUp) && !local.is_down(peer)
        };
        let members = local.view.present();
        let free: Vec<_> = (0..members.len()).filter(|member| is_free(members[*member])).collect();
        let is_list_steady = local.now - self.list_changed >= millis(2) * members.len().min(1000) as u32;
        let may_take_census = self.basis.old_acknowledgements_expired && is_list_steady;
        let absent = self.absent(local, syncs);

        let mut wanted = BTreeMap::<NodeId, Vec<Partition>>::new();
        let none = Progress::default();
        for &partition in local.partitions.catching_up() {
            let progress = self.progress.get(&partition).unwrap_or(&none);
            let facts = self.facts(local, partition, progress, &absent);
            let sources = rule::sources(&facts);
            let mut peers = Vec::new();
            if !facts.own.has_moved_in() {
                peers.extend(local.dc_peers().filter(|node| !progress.has_node(local, *node)));
            }
            if sources >= Sources::Owners {
                let owners = local.view.ring().owners(partition);
                peers.extend(owners.iter().filter(|owner| !progress.moved_in_owners.contains(owner)));
            }
            peers.retain(|peer| is_free(*peer));
            if sources == Sources::Census && may_take_census {
                peers.extend(
                    free.iter().filter(|member| !progress.has(**member)).map(|member| members[*member]),
                );
            }
            peers.sort_unstable();
            peers.dedup();
            for peer in peers {
                wanted.entry(peer).or_default().push(partition);
            }
        }
        wanted
    }

    /// The members that are out of reach, sorted. A node whose disk has failed or hangs replies to pings, so it is
    /// no suspect, but no sync with it ends.
    fn absent(&self, local: &Local, syncs: &Syncs) -> Vec<NodeId> {
        let is_absent = |node: &NodeId| {
            local.is_down(*node)
                || syncs.is_stalled(*node)
                || self.asked.get(node).is_some_and(|asked| asked.times > 1)
        };
        local.view.present().iter().copied().filter(|node| *node != local.me).filter(is_absent).collect()
    }

    fn facts(&self, local: &Local, partition: Partition, progress: &Progress, absent: &[NodeId]) -> Facts {
        let owners = local.view.ring().owners(partition);
        let synced_owners = owners.iter().filter(|owner| progress.has_node(local, **owner)).count();
        let coverage = |others: usize, synced: usize, includes: &dyn Fn(NodeId) -> bool| {
            let missed = absent.iter().filter(|node| includes(**node) && !progress.has_node(local, **node));
            match others - synced {
                0 => Coverage::All,
                unsynced if unsynced == missed.count() => Coverage::AllInReach,
                _ => Coverage::Partial,
            }
        };
        let is_in_dc = |node| local.view.dc_of(node) == local.dc;
        Facts {
            own: local.partitions.of(partition),
            old_acknowledgements_expired: self.basis.old_acknowledgements_expired,
            replicas: local.settings.layout.replicas(),
            other_owners: owners.len() - 1,
            has_leavers: self.has_leavers,
            synced_owners,
            moved_in_owners: progress.moved_in_owners.len(),
            owners: coverage(owners.len() - 1, synced_owners, &|node| owners.contains(&node)),
            dc_peers: coverage(local.view.size_of_dc(local.dc) - 1, progress.count_in_dc, &is_in_dc),
            members: coverage(local.view.present().len() - 1, progress.count, &|_| true),
        }
    }

    /// Counts the syncs that have finished.
    pub fn credit(&mut self, local: &mut Local, finished: Vec<Synced>) {
        if finished.is_empty() {
            return;
        }
        self.check_epoch(local);
        for Synced { peer, partition, state, epoch } in finished {
            self.asked.entry(peer).and_modify(|asked| asked.times = 0);
            let own = local.partitions.of(partition);
            if !own.is_owner || own.readiness == Readiness::Quorum {
                continue;
            }
            if rule::is_enough_to_answer(own, state) {
                local.partitions.start_answering(partition);
            }
            if epoch == Some(self.epoch)
                && let Ok(member) = local.view.present().binary_search(&peer)
            {
                let progress = self.progress.entry(partition).or_default();
                if !progress.has(member) {
                    self.next_plan = local.now;
                    progress.add(member, local.view.dc_of(peer) == local.dc);
                }
                if state.has_moved_in() && !progress.moved_in_owners.contains(&peer) {
                    progress.moved_in_owners.push(peer);
                }
                self.consider_voting(local, partition);
            }
        }
    }

    fn check_epoch(&mut self, local: &Local) {
        let basis = Basis {
            members: local.view.digest(),
            old_acknowledgements_expired: local.now - local.run_began >= ACKNOWLEDGEMENT_LIFE + CLOCK_SLACK,
        };
        if basis != self.basis {
            let list_changed =
                if basis.members == self.basis.members { self.list_changed } else { local.now };
            let has_leavers = local.view.members().present().any(|(_, it)| it.phase == Phase::Leaving);
            *self = Self { epoch: self.epoch + 1, basis, list_changed, has_leavers, ..Self::default() };
        }
    }

    fn consider_voting(&mut self, local: &mut Local, partition: Partition) {
        let none = Progress::default();
        let progress = self.progress.get(&partition).unwrap_or(&none);
        match rule::grounds_to_vote(&self.facts(local, partition, progress, &[])) {
            None => return,
            Some(Grounds::Owners) => local.counters.caught_up_from_owners += 1,
            Some(Grounds::Census) => local.counters.caught_up_by_census += 1,
        }
        local.partitions.start_voting(partition, &mut local.store);
        if local.store.row_count(partition) > 0 {
            local.memory_begins = Some(local.now);
        }
        self.progress.remove(&partition);
    }
}
