//! Earning the right to answer and to vote, after a start or a change of ring.
//!
//! A saved write that was not degraded is on W owners that had moved in. So a node that has synced with
//! all the other such owners has it too, whatever disks have been lost, and may vote. It makes no difference
//! whether the node is new to the partition or only restarted, except that a newcomer must also sync with
//! its **neighbours**, the rest of its data center. One of them is the owner it replaces: that is the cheap
//! place to copy from, and once it has replied under the new ring it no longer votes under the old.
//!
//! When too few owners have moved in, as when several change at once or a cluster is founded, nobody knows
//! where the writes are. The node then takes a **census**: it syncs with every member. That needs them all
//! to be up. Until they are it only answers, once it has synced with another owner and with all that are.
//!
//! Only syncs with a peer that holds the very same member list count, and any change starts the count
//! again. The rows already fetched stay, so that costs a round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition, Phase};
use smallvec::SmallVec;

use super::syncs::{Purpose, Synced, Syncs};
use crate::local::Local;
use crate::replica::{Fitness, Tenure};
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
    moved_in_owners: SmallVec<[NodeId; 2]>,
}

impl Progress {
    fn has(&self, member: usize) -> bool {
        self.synced.get(member / 64).is_some_and(|word| word >> (member % 64) & 1 == 1)
    }

    fn has_node(&self, local: &Local, node: NodeId) -> bool {
        local.view.present().binary_search(&node).is_ok_and(|member| self.has(member))
    }

    /// It has synced with another owner, and still may not answer, so that one is as new as itself.
    fn has_only_empty_owners(&self, local: &Local, partition: Partition) -> bool {
        local.standings.of(partition).fitness == Fitness::Unfit
            && local.view.ring().owners(partition).iter().any(|owner| self.has_node(local, *owner))
    }

    fn add(&mut self, member: usize) {
        self.count += usize::from(!self.has(member));
        self.synced.resize(self.synced.len().max(member / 64 + 1), 0);
        self.synced[member / 64] |= 1 << (member % 64);
    }
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// Rises whenever earlier syncs stop counting toward a vote.
    epoch: u64,
    /// The member list of this epoch, and whether old acknowledgements had expired when it began.
    basis: (Digest, bool),
    list_changed: Time,
    progress: Map<Partition, Progress>,
    /// When each peer was last asked, and how often since a sync with it last came to anything.
    asked: Map<NodeId, (Time, u32)>,
    next_plan: Time,
}

impl CatchUp {
    pub fn beat(&mut self, local: &mut Local, syncs: &mut Syncs) {
        self.check_epoch(local);
        if local.standings.catching_up().is_empty() {
            (self.progress, self.asked) = Default::default();
            return;
        }
        if !local.view.founded || local.now < self.next_plan {
            return;
        }
        self.next_plan = local.now + ASK_INTERVAL;

        let is_free = |peer: NodeId| {
            let is_rested = self.asked.get(&peer).is_none_or(|(asked, _)| local.now - *asked >= ASK_INTERVAL);
            peer != local.me
                && is_rested
                && syncs.can_start(peer, Purpose::CatchUp)
                && !local.is_suspect(peer)
        };
        let members = local.view.present();
        let free: Vec<_> = (0..members.len()).filter(|member| is_free(members[*member])).collect();
        let is_list_steady = local.now - self.list_changed >= millis(2) * members.len().min(1000) as u32;
        let may_take_census = self.basis.1 && is_list_steady;

        let (mut wanted, none) = (BTreeMap::<NodeId, Vec<Partition>>::new(), Progress::default());
        for &partition in local.standings.catching_up() {
            let progress = self.progress.get(&partition).unwrap_or(&none);
            let (mut peers, needs_census) = self.sources(local, syncs, partition, progress);
            peers.retain(|peer| is_free(*peer));
            if needs_census && may_take_census {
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
        for (peer, partitions) in wanted {
            if syncs.can_start(peer, Purpose::CatchUp) {
                let (asked, times) = self.asked.entry(peer).or_default();
                (*asked, *times) = (local.now, times.saturating_add(1));
                syncs.start(local, peer, Purpose::CatchUp, self.epoch, &partitions);
            }
        }

        // With no other owner there may be no sync to wait for.
        let is_alone = |partition: &Partition| local.view.ring().owners(*partition).len() == 1;
        for partition in local.standings.catching_up().iter().copied().filter(is_alone).collect::<Vec<_>>() {
            self.consider_voting(local, partition);
        }

        let is_absent: Vec<_> = local
            .view
            .present()
            .iter()
            .map(|node| *node == local.me || self.is_absent(local, syncs, *node))
            .collect();
        for (&partition, progress) in &self.progress {
            let has_all_others =
                || (0..is_absent.len()).all(|member| is_absent[member] || progress.has(member));
            if progress.has_only_empty_owners(local, partition) && has_all_others() {
                local.standings.may_answer(partition);
            }
        }
    }

    /// A node whose disk has failed or hangs replies to pings, so it is no suspect, but no sync with it ends.
    fn is_absent(&self, local: &Local, syncs: &Syncs, node: NodeId) -> bool {
        local.is_suspect(node)
            || syncs.is_stalled(node)
            || self.asked.get(&node).is_some_and(|(_, times)| *times > 1)
    }

    /// The peers that a partition should sync with next, and whether they have been found not to suffice.
    fn sources(
        &self,
        local: &Local,
        syncs: &Syncs,
        partition: Partition,
        progress: &Progress,
    ) -> (Vec<NodeId>, bool) {
        let mut peers = Vec::new();
        if local.standings.of(partition).tenure != Tenure::MovedIn {
            peers.extend(local.neighbours().filter(|node| !progress.has_node(local, *node)));
        }
        if peers.iter().any(|node| !self.is_absent(local, syncs, *node))
            || has_enough_owners(local, partition, progress)
        {
            return (peers, false);
        }
        let mut owners = local.view.ring().owners(partition).to_vec();
        owners.retain(|owner| *owner != local.me && !progress.moved_in_owners.contains(owner));
        // With an owner absent no census can end in a vote, but a partial one can still end in answers.
        let is_partial_enough = progress.has_only_empty_owners(local, partition);
        let needs_census = owners.iter().all(|owner| {
            progress.has_node(local, *owner) || is_partial_enough && self.is_absent(local, syncs, *owner)
        });
        peers.extend(owners);
        (peers, needs_census)
    }

    pub fn credit(&mut self, local: &mut Local, finished: Vec<Synced>) {
        if finished.is_empty() {
            return;
        }
        self.check_epoch(local);
        for Synced { peer, partition, standing, epoch } in finished {
            self.asked.entry(peer).and_modify(|(_, times)| *times = 0);
            let own = local.standings.of(partition);
            if !own.is_owner || own.fitness == Fitness::Votes {
                continue;
            }
            // Two empty newcomers have nothing to tell each other.
            let has_moved_in = standing.tenure == Tenure::MovedIn;
            if standing.fitness > Fitness::Unfit
                || standing.is_owner && (has_moved_in || own.tenure == Tenure::MovedIn)
            {
                local.standings.may_answer(partition);
            }
            if epoch == Some(self.epoch)
                && let Ok(member) = local.view.present().binary_search(&peer)
            {
                let progress = self.progress.entry(partition).or_default();
                if !progress.has(member) {
                    self.next_plan = local.now;
                }
                progress.add(member);
                if has_moved_in && !progress.moved_in_owners.contains(&peer) {
                    progress.moved_in_owners.push(peer);
                }
                self.consider_voting(local, partition);
            }
        }
    }

    fn check_epoch(&mut self, local: &Local) {
        let basis = (local.view.digest(), local.now - local.run_began >= ACKNOWLEDGEMENT_LIFE + CLOCK_SLACK);
        if basis != self.basis {
            let list_changed = if basis.0 == self.basis.0 { self.list_changed } else { local.now };
            *self = Self { epoch: self.epoch + 1, basis, list_changed, ..Self::default() };
        }
    }

    fn consider_voting(&mut self, local: &mut Local, partition: Partition) {
        let none = Progress::default();
        let progress = self.progress.get(&partition).unwrap_or(&none);
        let has_moved_in = local.standings.of(partition).tenure == Tenure::MovedIn;
        let has_neighbours = || local.neighbours().all(|node| progress.has_node(local, node));
        let counter = match () {
            () if !self.basis.1 => return,
            () if has_enough_owners(local, partition, progress) && (has_moved_in || has_neighbours()) => {
                &mut local.counters.caught_up_from_owners
            }
            () if progress.count + 1 == local.view.present().len() => &mut local.counters.caught_up_by_census,
            () => return,
        };
        *counter += 1;
        local.standings.may_vote(partition, &mut local.store);
        if local.store.row_count(partition) > 0 {
            local.memory_begins = Some(local.now);
        }
        self.progress.remove(&partition);
    }
}

fn has_enough_owners(local: &Local, partition: Partition, progress: &Progress) -> bool {
    let others = local.view.ring().owners(partition).len() - 1;
    let n = local.settings.layout.replicas();
    // When a data center runs short, a leaver that nobody replaces may hold one of a write's W copies.
    let has_leavers = || local.view.members().present().any(|(_, member)| member.phase == Phase::Leaving);
    let needed = if others < n - 1 && has_leavers() { n - 1 } else { others };
    // A newcomer that is the only owner has nobody's word for where the writes are.
    let is_vouched_for = needed > 0 || local.standings.of(partition).tenure == Tenure::MovedIn;
    is_vouched_for && progress.moved_in_owners.len() >= needed
}
