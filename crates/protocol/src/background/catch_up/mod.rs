//! Catching up after a start or a change of ring: the syncs that `readiness::rule` asks for, and their count.
//!
//! Only syncs with a peer that holds the very same member list count, and any change starts the count
//! again. The rows already fetched stay, and syncs under way go on, so that costs a few round trips.
//!
//! A node that votes also syncs with each new owner beside it, once that one votes. It can then forget the previous
//! owners, as `readiness/previous_owners.rs` explains.

mod progress;
mod relief;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition, Phase};

use self::progress::Progress;
use self::relief::Reliefs;
use super::syncs::{Purpose, Synced, Syncs};
use crate::local::{Local, ReplyTo};
use crate::membership::{random_members, reconcile};
use crate::readiness::rule::{self, Coverage, Facts, Grounds, Guide, Sources};
use crate::readiness::{GuideRun, Readiness, Seats, Wholeness};
use crate::steps::Steps;
use crate::store::Digest;
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::{Map, Time, Traffic};

/// Allows for clocks that run at different rates.
const CLOCK_SLACK: Duration = millis(200);
/// A peer is not asked again sooner than this.
const ASK_INTERVAL: Duration = millis(250);
/// A busy node rests so much longer between plans, unless it has news. A plan takes some 5 µs for each.
const REST_PER_PARTITION: Duration = Duration::from_micros(200);
/// Inquiries and sweeps wait for a turn, and there are this many turns in each `ASK_INTERVAL`. A **sweep** is a sync
/// with a whole data center, or a census.
const TURNS: usize = 32;
/// They also wait until the member list has been steady for this long for each member, so that they are not made again
/// for each step of a change that is still spreading.
const STEADY_PER_MEMBER: Duration = millis(2);
/// One sweep for each partition is enough, since whoever makes it becomes a guide for the other owners. So they give
/// the first owner this long for each member, which is about three times what it needs.
const HEAD_START_PER_MEMBER: Duration = millis(25);
/// How far past the owners, in its own data center's preference list, a node looks for a former voter before it sweeps.
const LIKELY_PREDECESSORS: usize = 3;

/// Plans are made and syncs counted in slices of so many partitions, one at each turn. That holds requests up for half a millisecond.
const SLICE: usize = 128;
/// A partition costs as much again for every so many members, any of which may be absent or swept.
const MEMBERS_PER_COST: usize = 64;

/// What must stay the same for syncs to count together.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Basis {
    members: Digest,
    old_acknowledgements_expired: bool,
}

/// One peer, and what it is asked for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Ask {
    peer: NodeId,
    purpose: Purpose,
}

/// When a peer was last asked, and how often since that last came to anything.
#[derive(Default)]
struct Asked {
    at: Time,
    times: u32,
}

/// The partitions to ask one peer about.
#[derive(Default)]
struct Wanted {
    partitions: Vec<Partition>,
    /// The peer is known to matter to one of them, so it does not wait for a turn.
    is_urgent: bool,
}

/// The syncs by which this node catches up on all the partitions that it owns.
#[derive(Default)]
pub(super) struct CatchUp {
    /// Rises whenever the basis changes, and earlier syncs stop counting toward a vote.
    epoch: u64,
    basis: Basis,
    list_changed: Time,
    has_leavers: bool,
    /// A peer has said that it founded the cluster, and has yet to vote.
    has_met_founder: bool,
    progress: Map<Partition, Progress>,
    asked: Map<Ask, Asked>,
    reliefs: Reliefs,
    next_plan: Time,
    /// The plan that is being made, and the first partition that it has yet to look at.
    draft: Option<(BTreeMap<Ask, Wanted>, Partition)>,
    /// The syncs and inquiries that have finished, and have yet to be counted.
    uncounted: VecDeque<Synced>,
}

impl CatchUp {
    pub fn beat(&mut self, local: &mut Local, syncs: &mut Syncs) {
        self.check_epoch(local);
        (local.partitions).follow_unread_files(&local.view, &local.store);
        (local.partitions).store_heritage(&local.view, &mut local.store);
        if local.partitions.catching_up().is_empty()
            && local.partitions.unsettled().next().is_none()
        {
            (self.progress, self.asked, self.draft) = Default::default();
            return;
        }
        if !local.view.founded || local.work_now < self.next_plan || self.has_slices_left() {
            return;
        }
        let dear = local.partitions.catching_up().len() * usize::from(local.pacer.is_busy());
        self.next_plan = local.work_now + ASK_INTERVAL + REST_PER_PARTITION * dear as u32;

        // Pings leave a list alone while it is changing, and when hundreds of nodes start together it would go on
        // changing for minutes. This node is waiting for it, so it helps the list along.
        if !local.partitions.catching_up().is_empty()
            && !self.is_list_steady(local, STEADY_PER_MEMBER)
        {
            for node in random_members(local, 1) {
                reconcile(
                    local,
                    ReplyTo {
                        node,
                        traffic: Traffic::Gossip,
                    },
                );
            }
        }

        self.draft = Some((BTreeMap::new(), Partition(0)));
        self.go_on_planning(local, syncs);
    }

    pub fn has_slices_left(&self) -> bool {
        self.draft.is_some() || !self.uncounted.is_empty()
    }

    /// Counting goes first, or a plan would ask again for what has come.
    pub fn take_slice(&mut self, local: &mut Local, syncs: &mut Syncs) {
        match self.uncounted.is_empty() {
            true => self.go_on_planning(local, syncs),
            false => self.go_on_counting(local),
        }
    }

    /// One plan has all the partitions, since a peer is asked one thing at a time.
    fn go_on_planning(&mut self, local: &mut Local, syncs: &mut Syncs) {
        let is_current = self.basis.members == local.view.digest();
        let Some((mut plan, first)) = self.draft.take().filter(|_| is_current) else {
            return;
        };
        let mut left = local.partitions.catching_up().range(first..).copied();
        let size = SLICE.div_ceil(1 + local.view.present().len() / MEMBERS_PER_COST);
        let slice = Vec::from_iter(left.by_ref().take(size));
        let next = left.next();
        self.plan(local, syncs, &slice, next.is_none(), &mut plan);
        match next {
            Some(next) => self.draft = Some((plan, next)),
            None => self.ask(local, syncs, plan),
        }

        let absent = self.absent(local, syncs);
        for partition in slice {
            // With no other owner there may be no sync to wait for. Nor does any sync tell of the end of this node's own holes.
            if local.view.ring().owners(partition).len() == 1
                || local.partitions.held_up_by_holes().contains(&partition)
                || self
                    .progress
                    .get(&partition)
                    .is_some_and(|it| it.awaits_relief)
            {
                self.consider_voting(local, partition);
            }
            if let Some(progress) = self.progress.get(&partition)
                && rule::readiness(&self.facts(local, partition, progress, &absent))
                    > Readiness::WriteOnly
            {
                local.partitions.start_answering(partition);
            }
        }
        self.reliefs.send(local);
    }

    /// Adds everything that is worth asking now for a slice, and with the last for the partitions in which the node votes.
    fn plan(
        &self,
        local: &Local,
        syncs: &Syncs,
        slice: &[Partition],
        is_last: bool,
        plan: &mut BTreeMap<Ask, Wanted>,
    ) {
        let is_free = |peer: NodeId, purpose: Purpose| {
            // A suspect is asked too, but seldom: a full link may drop every ping, and still carry a stream.
            let rest = if local.is_down(peer) {
                local.settings.repair_interval
            } else {
                ASK_INTERVAL
            };
            peer != local.me
                && self.has_rested(local, Ask { peer, purpose }, rest)
                && syncs.can_start(peer, purpose)
        };
        let members = local.view.present();
        let free: Vec<_> = (0..members.len())
            .filter(|member| is_free(members[*member], Purpose::CatchUp))
            .collect();
        let absent = self.absent(local, syncs);
        let is_nearby = |node: NodeId| local.view.dc_of(node) == local.dc;

        let mut want = |peer, purpose, partition, is_urgent| {
            let wanted = plan.entry(Ask { peer, purpose }).or_default();
            wanted.partitions.push(partition);
            wanted.is_urgent |= is_urgent;
        };
        let none = Progress::default();
        for &partition in slice {
            let progress = self.progress.get(&partition).unwrap_or(&none);
            let facts = self.facts(local, partition, progress, &absent);
            let sources = rule::sources(&facts);
            let owners = local.view.ring().owners(partition);

            let stale_owners = owners
                .iter()
                .copied()
                .filter(|owner| !progress.is_current_with(*owner));
            let named = previous_owners(local, partition, progress)
                .into_iter()
                .filter(|node| !progress.has(&local.view, *node));
            let is_source = |peer: NodeId| match sources {
                Sources::Inquiry | Sources::DcPeers => false,
                Sources::Nearby => is_nearby(peer),
                Sources::Owners | Sources::Census => true,
            };
            for peer in stale_owners
                .chain(named)
                .filter(|peer| is_source(*peer) && is_free(*peer, Purpose::CatchUp))
            {
                want(peer, Purpose::CatchUp, partition, true);
            }

            // The owners are asked for news anyway.
            for peer in progress.holed().filter(|peer| !owners.contains(peer)) {
                let purpose = match progress.is_current_with(peer) {
                    true => Purpose::Inquiry,
                    false => Purpose::CatchUp,
                };
                if is_free(peer, purpose) {
                    want(peer, purpose, partition, false);
                }
            }

            // A sweep of the data center goes on trying the members that were out of reach.
            // An heir may need it too, to do without a previous owner elsewhere.
            let is_stuck_heir =
                facts.previous_owners == Coverage::AllInReach && progress.first_guide().is_none();
            let sweeps_dc = sources != Sources::Inquiry
                && facts.may_sweep
                && (facts.guide == Guide::None || is_stuck_heir)
                && !facts.own.has_moved_in();
            if sweeps_dc || sources == Sources::Census {
                for peer in free
                    .iter()
                    .filter(|member| !progress.has_member(**member))
                    .map(|member| members[*member])
                {
                    if sources == Sources::Census || is_nearby(peer) {
                        want(peer, Purpose::CatchUp, partition, false);
                    }
                }
            }

            // An owner that has been synced with may have news: it has begun to vote, or has forgotten a dead member.
            let may_have_news = |owner: NodeId| {
                progress.is_current_with(owner)
                    && (facts.owners == Coverage::All
                        || facts.own.readiness == Readiness::WriteOnly)
            };
            for owner in owners
                .iter()
                .copied()
                .filter(|owner| sources == Sources::Inquiry || may_have_news(*owner))
            {
                if is_free(owner, Purpose::Inquiry) {
                    want(owner, Purpose::Inquiry, partition, false);
                }
            }
            if !facts.own.has_moved_in() {
                for peer in self.unheard(local, partition, progress, &absent) {
                    if is_free(peer, Purpose::Inquiry) {
                        want(peer, Purpose::Inquiry, partition, false);
                    }
                }
            }
        }

        // Nothing waits for a voter to forget, so it asks whether the new owners vote only as often as it repairs.
        for Seats { partition, dc } in local.partitions.unsettled().take_while(|_| is_last) {
            for peer in local.view.ring().owners_in(dc, partition) {
                let ask = Ask {
                    peer,
                    purpose: Purpose::CatchUp,
                };
                if self.has_rested(local, ask, local.settings.repair_interval)
                    && is_free(peer, ask.purpose)
                {
                    want(peer, ask.purpose, partition, false);
                }
            }
        }
    }

    /// Starts all of a plan that is urgent, and as much of the rest as there are turns for.
    fn ask(&mut self, local: &mut Local, syncs: &mut Syncs, plan: BTreeMap<Ask, Wanted>) {
        let taken = self
            .asked
            .values()
            .filter(|asked| local.work_now - asked.at < ASK_INTERVAL)
            .count();
        let mut turns = if self.is_list_steady(local, STEADY_PER_MEMBER) {
            TURNS.saturating_sub(taken)
        } else {
            0
        };
        // Those who have waited longest go first. Ties go round the members from this node, so that nodes which
        // sweep together do not all ask the same member at once.
        let mut plan = Vec::from_iter(plan);
        plan.sort_by_cached_key(|(ask, _)| {
            (
                self.asked.get(ask).map(|asked| asked.at),
                ask.peer.0.wrapping_sub(local.me.0),
            )
        });
        for (
            ask,
            Wanted {
                mut partitions,
                is_urgent,
            },
        ) in plan
        {
            if (is_urgent || turns > 0) && syncs.can_start(ask.peer, ask.purpose) {
                turns = turns.saturating_sub(1);
                let asked = self.asked.entry(ask).or_default();
                *asked = Asked {
                    at: local.work_now,
                    times: asked.times.saturating_add(1),
                };
                partitions.sort_unstable();
                partitions.dedup();
                syncs.start(local, ask.peer, ask.purpose, self.epoch, &partitions);
            }
        }
    }

    fn has_rested(&self, local: &Local, ask: Ask, rest: Duration) -> bool {
        self.asked
            .get(&ask)
            .is_none_or(|asked| local.work_now - asked.at >= rest)
    }

    fn is_list_steady(&self, local: &Local, per_member: Duration) -> bool {
        local.work_now - self.list_changed
            >= per_member * local.view.present().len().min(1000) as u32
    }

    /// The members that are out of reach, sorted. A node whose disk has failed or hangs replies to pings, so it is
    /// no suspect, but no sync with it ends.
    fn absent(&self, local: &Local, syncs: &Syncs) -> Vec<NodeId> {
        let is_fruitless = |peer, purpose| {
            self.asked
                .get(&Ask { peer, purpose })
                .is_some_and(|asked| asked.times > 1)
                && !syncs.is_fetching_from(local, peer)
        };
        let is_absent = |node: &NodeId| {
            local.is_down(*node)
                || syncs.is_stalled(*node)
                || is_fruitless(*node, Purpose::CatchUp)
                || is_fruitless(*node, Purpose::Inquiry)
        };
        local
            .view
            .present()
            .iter()
            .copied()
            .filter(|node| *node != local.me)
            .filter(is_absent)
            .collect()
    }

    /// Whom a new owner asks what they know, before it syncs with anybody: a sync may be the end of a former voter's list.
    fn unheard(
        &self,
        local: &Local,
        partition: Partition,
        progress: &Progress,
        absent: &[NodeId],
    ) -> Vec<NodeId> {
        let is_unheard = |node: &NodeId| {
            *node != local.me
                && progress.heard(*node).is_none()
                && absent.binary_search(node).is_err()
        };
        let ring = local.view.ring();
        let owners = Vec::from_iter(ring.owners(partition).iter().copied().filter(is_unheard));
        if !owners.is_empty() || local.is_founding || self.has_met_founder {
            owners
        } else if progress.first_guide().is_some() {
            let named = previous_owners(local, partition, progress);
            named.into_iter().filter(is_unheard).collect()
        } else if local.partitions.inheritance(partition).is_some() {
            Vec::new()
        } else {
            let depth = local.settings.layout.replicas_per_dc + LIKELY_PREDECESSORS;
            let likely = ring.preference_list(local.dc, partition).take(depth);
            likely.filter(is_unheard).collect()
        }
    }

    fn facts(
        &self,
        local: &Local,
        partition: Partition,
        progress: &Progress,
        absent: &[NodeId],
    ) -> Facts {
        let is_absent = |node: NodeId| absent.binary_search(&node).is_ok();
        let is_nearby = |node: NodeId| local.view.dc_of(node) == local.dc;
        let coverage_of = |node: NodeId| match progress.has(&local.view, node) {
            true => Coverage::All,
            false if is_absent(node) => Coverage::AllInReach,
            false => Coverage::Partial,
        };
        // Large sets are judged by counting, so that a census does not cost the square of the members.
        let coverage_by_count = |unsynced: usize, includes: &dyn Fn(NodeId) -> bool| {
            let missed = || {
                absent
                    .iter()
                    .filter(|node| includes(**node) && !progress.has(&local.view, **node))
                    .count()
            };
            match unsynced {
                0 => Coverage::All,
                _ if unsynced <= absent.len() && unsynced == missed() => Coverage::AllInReach,
                _ => Coverage::Partial,
            }
        };
        let all_owners = local.view.ring().owners(partition);
        let owners = || {
            all_owners
                .iter()
                .copied()
                .filter(|owner| *owner != local.me)
        };
        let named = previous_owners(local, partition, progress);
        let previous_owners = || named.iter().copied();
        let votes = |owner: NodeId| {
            progress
                .heard(owner)
                .is_some_and(|it| it.state.readiness == Readiness::Quorum)
        };
        let first_to_sweep = all_owners
            .iter()
            .find(|owner| !is_absent(**owner) && !votes(**owner));
        Facts {
            own: local.partitions.of(partition),
            old_acknowledgements_expired: self.basis.old_acknowledgements_expired,
            awaits_seeds: local.awaits_seeds,
            replicas: local.view.seats(),
            w: local.settings.w,
            copies: (progress.synced_members().map(|(_, it)| it.state))
                .chain([local.partitions.of(partition)])
                .collect(),
            other_owners: owners().count(),
            has_leavers: self.has_leavers,
            has_stand_ins: all_owners.len() < local.settings.w
                && !local.stand_ins(partition).is_empty(),
            synced_owners: progress.synced_owners().count(),
            moved_in_owners: progress
                .synced_owners()
                .filter(|(_, it)| it.state.has_moved_in())
                .count(),
            owners: Coverage::least(owners().map(coverage_of)),
            has_inquired: self.unheard(local, partition, progress, absent).is_empty(),
            guide: progress.guide(local.partitions.inheritance(partition).map(|it| it.0)),
            is_covered: progress.synced_owners().any(|(owner, it)| {
                // A voter that has lost count of the previous owners is no help.
                (it.is_of_guide() || it.state.readiness < Readiness::Quorum)
                    && (local.partitions.pairs)
                        .is_covered_by(partition, owner, it.pairing, local.run)
            }),
            previous_owners: Coverage::least(previous_owners().map(coverage_of)),
            nearby: Coverage::least(
                owners()
                    .chain(previous_owners())
                    .filter(|node| is_nearby(*node))
                    .map(coverage_of),
            ),
            dc_peers: coverage_by_count(
                local.view.size_of_dc(local.dc) - 1 - progress.count_in_dc,
                &is_nearby,
            ),
            members: coverage_by_count(local.view.present().len() - 1 - progress.count, &|_| true),
            may_sweep: first_to_sweep == Some(&local.me)
                || self.is_list_steady(local, HEAD_START_PER_MEMBER),
            is_first_run: local.is_first_run && local.name.incarnation().term <= 1,
            is_founding: local.is_founding || self.has_met_founder,
        }
    }

    /// Takes the syncs and inquiries that have finished, and counts a slice of them unless others are waiting.
    pub fn credit(&mut self, local: &mut Local, finished: Vec<Synced>) {
        // Pairs hear of peers in other ways too, and must do so in order.
        for it in finished
            .iter()
            .filter(|it| it.is_inquiry && it.epoch.is_some())
        {
            let (state, pairing) = (it.testimony.state, it.testimony.pairing);
            (local.partitions.pairs).hear(it.partition, it.peer, state, pairing);
        }
        let is_first = self.uncounted.is_empty() && !finished.is_empty();
        self.uncounted.extend(finished);
        if is_first {
            self.go_on_counting(local);
        }
    }

    fn go_on_counting(&mut self, local: &mut Local) {
        self.check_epoch(local);
        let slice = Vec::from_iter(self.uncounted.drain(..self.uncounted.len().min(SLICE)));
        if self.uncounted.is_empty() {
            self.uncounted = VecDeque::new();
        }
        for Synced {
            peer,
            partition,
            is_inquiry,
            testimony,
            epoch,
            ..
        } in slice
        {
            let counts = epoch == Some(self.epoch);
            for (purpose, is_fruitful) in
                [(Purpose::CatchUp, !is_inquiry), (Purpose::Inquiry, counts)]
            {
                if is_fruitful && let Some(asked) = self.asked.get_mut(&Ask { peer, purpose }) {
                    asked.times = 0;
                }
            }
            let own = local.partitions.of(partition);
            let seats = Seats {
                partition,
                dc: local.view.dc_of(peer),
            };
            let votes = own.readiness == Readiness::Quorum;
            if !own.is_owner || (votes && !local.partitions.is_unsettled(seats)) {
                continue;
            }
            let theirs = testimony.state;
            if !is_inquiry && (theirs.is_owner || theirs.readiness > Readiness::WriteOnly) {
                local.partitions.note_sync(partition);
            }
            self.has_met_founder |= counts && testimony.is_founding;
            if !is_inquiry && rule::is_enough_to_answer(theirs) {
                local.partitions.start_answering(partition);
            }
            if counts && let Ok(member) = local.view.present().binary_search(&peer) {
                let progress = self.progress.entry(partition).or_default();
                let is_first_sync = !is_inquiry && progress.add(member, seats.dc == local.dc);
                if let Some((guide, _)) = local.partitions.inheritance(partition)
                    && guide.node == peer
                    && !rule::still_has_its_rows(guide, testimony.run, theirs)
                {
                    local.partitions.renounce_inheritance(partition);
                }
                if !is_inquiry && theirs.wholeness != Wholeness::Holed {
                    let (view, store) = (&local.view, &mut local.store);
                    (local.partitions).note_sync_without_holes(partition, peer, view, store);
                }
                // Most members that are asked in a census have nothing to say.
                let is_of_note = is_inquiry
                    || theirs.is_owner
                    || theirs.readiness > Readiness::WriteOnly
                    || theirs.wholeness != Wholeness::Unproven
                    || progress.heard(peer).is_some()
                    || (local.partitions.inheritance(partition))
                        .is_some_and(|it| it.0.node == peer);
                let is_news = is_of_note && progress.hear(peer, testimony, is_inquiry);
                if is_news && !votes {
                    consider_inheriting(local, partition, progress);
                }
                if is_first_sync || is_news {
                    self.next_plan = local.work_now;
                }
                if votes {
                    self.consider_forgetting(local, seats)
                } else {
                    self.consider_voting(local, partition)
                }
            }
        }
        self.reliefs.send(local);
    }

    /// Takes a caretaker's answer to a request that was made under the list `members`.
    pub fn note_relieved(
        &mut self,
        local: &mut Local,
        from: NodeId,
        members: Digest,
        steps: &Steps,
    ) {
        self.check_epoch(local);
        for partition in steps.partitions() {
            if members == self.basis.members
                && let Some(progress) = self.progress.get_mut(&partition)
                && progress.awaits_relief
            {
                progress.note_relieved(from);
                self.consider_voting(local, partition);
            }
        }
    }

    fn check_epoch(&mut self, local: &Local) {
        let basis = Basis {
            members: local.view.digest(),
            old_acknowledgements_expired: local.work_now - local.work_began
                >= ACKNOWLEDGEMENT_LIFE + CLOCK_SLACK,
        };
        if basis != self.basis {
            let list_changed = if basis.members == self.basis.members {
                self.list_changed
            } else {
                local.work_now
            };
            let has_leavers = local
                .view
                .members()
                .present()
                .any(|(_, it)| it.phase == Phase::Leaving);
            *self = Self {
                epoch: self.epoch + 1,
                basis,
                list_changed,
                has_leavers,
                uncounted: std::mem::take(&mut self.uncounted),
                ..Self::default()
            };
        }
    }

    fn consider_voting(&mut self, local: &mut Local, partition: Partition) {
        let none = Progress::default();
        let progress = self.progress.get(&partition).unwrap_or(&none);
        let facts = self.facts(local, partition, progress, &[]);
        let caretakers = progress.caretakers();
        let (near, far): (Vec<_>, Vec<_>) =
            caretakers.partition(|it| local.view.dc_of(*it) == local.dc);
        match rule::grounds_to_vote(&facts) {
            None => return,
            Some(_) if rule::has_unfilled_holes(&facts) => {
                let peer = progress.holed().next();
                return (local.partitions).hold_up(partition, peer, &local.view, &mut local.store);
            }
            Some(_) if !near.is_empty() => {
                self.progress.entry(partition).or_default().awaits_relief = true;
                return near
                    .into_iter()
                    .for_each(|it| self.reliefs.want(it, partition));
            }
            Some(Grounds::Owners) => local.counters.caught_up_from_owners += 1,
            Some(Grounds::Guide) => local.counters.caught_up_from_previous_owners += 1,
            Some(Grounds::Census) => local.counters.caught_up_by_census += 1,
            Some(Grounds::Cover) => local.counters.caught_up_from_a_cover += 1,
        }
        let said = Vec::from_iter(
            progress
                .synced_owners()
                .map(|(owner, it)| (owner, it.pairing)),
        );
        (local.partitions.pairs).inherit(partition, &said, local.view.ring(), local.me);
        local.partitions.start_voting(partition, &mut local.store);
        (local.partitions).note_caretakers(partition, &far, &local.view);
        local.is_founding = false;
        self.progress.remove(&partition);
    }

    fn consider_forgetting(&mut self, local: &mut Local, seats: Seats) {
        let Some(progress) = self.progress.get(&seats.partition) else {
            return;
        };
        let voting_there = progress.synced_owners().filter(|(owner, testimony)| {
            local.view.dc_of(*owner) == seats.dc && testimony.state.readiness == Readiness::Quorum
        });
        let voting_owners = voting_there.count() + usize::from(seats.dc == local.dc);
        if rule::may_forget_previous_owners(voting_owners, local.settings.layout.replicas_per_dc) {
            local.partitions.forget_previous_owners(seats);
        }
    }
}

/// The present members that the guides name, or else that this node has inherited.
fn previous_owners(local: &Local, partition: Partition, progress: &Progress) -> Vec<NodeId> {
    let mut named = match local.partitions.inheritance(partition) {
        Some((_, inherited)) if progress.first_guide().is_none() => inherited.names().to_vec(),
        _ => progress.previous_owners().collect(),
    };
    named.retain(|node| *node != local.me && local.view.is_present(*node));
    named
}

fn consider_inheriting(local: &mut Local, partition: Partition, progress: &Progress) {
    let owners = local.view.ring().owners(partition);
    let holds_this_ring = |node: &NodeId| *node == local.me || progress.heard(*node).is_some();
    let all_hold_this_ring = |named: &[NodeId]| owners.iter().chain(named).all(holds_this_ring);
    if let Some((GuideRun { run: None, .. }, named)) = local.partitions.inheritance(partition) {
        if all_hold_this_ring(named.names()) {
            local.partitions.confirm_inheritance(partition);
        }
    } else if let Some(mut guide) = progress.first_guide() {
        let named = previous_owners(local, partition, progress);
        let is_known = |node: NodeId| owners.contains(&node) || named.contains(&node);
        (guide.run).take_if(|_| progress.count_guides(is_known) >= local.view.seats());
        if all_hold_this_ring(&named) {
            (local.partitions).inherit(partition, guide, &named, &local.view);
        }
    }
}
