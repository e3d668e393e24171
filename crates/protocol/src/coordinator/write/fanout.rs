//! Getting one delta onto N disks: the owners' if they reply in time, and otherwise anybody's.
//!
//! This keeps track of the nodes that have been asked, describes them to `sloppy_quorum`, and sends what that calls for.

use std::time::Duration;

use cartwheel_ring::{NodeId, Owners, Partition, Phase};
use smallvec::SmallVec;

use super::Replicas;
use super::holders::{self, Named, Obstacle};
use super::marking::Marking;
use super::search::Proven;
use super::send_window::Stream;
use super::sloppy_quorum::{
    self, Awaited, BLIND_WAVES, Holding, Pace, SPARE_WAVES, Search, Tally, Verdict,
};
use crate::backoff::Backoff;
use crate::budget::Purpose;
use crate::health::{Wait, WriteDelay};
use crate::local::Local;
use crate::marks::{self, Mark, RelayNews};
use crate::membership::{check_on, probe, watch};
use crate::message::{Acknowledgement, Decline, Fallback, Id, ReplicaRequest, Size, Stamp};
use crate::store::Parcel;
use crate::timing::health::GIVE_UP_UNANSWERED;
use crate::timing::marks::RING_NEWS;
use crate::timing::write::{
    ANSWER_WITHIN, HOLD_FOR_OWNERS, HOLD_UNTIL_AGE, LONGEST_RESEND_PAUSE, MICROS_PER_BYTE, RECHECK,
    RESEND_PAUSE, STALLED_RECHECK, STORING,
};
use crate::timing::{ACKNOWLEDGEMENT_LIFE, BUDGET_PAUSE};
use crate::{Laggards, Reads, Time, Traffic};

/// How many of a hot key's first fallbacks may fail it before it looks for any others.
const HOT_SPARES: usize = 2;

#[derive(Debug, Clone, Copy)]
enum State {
    Awaited,
    Declined(Decline),
    /// The disk that is known as `run` has the delta. `as_owner` is by this coordinator's ring.
    Acknowledged {
        run: Id,
        as_owner: bool,
        holding: Holding,
    },
}

/// A node that has been asked to store the delta.
struct Target {
    node: NodeId,
    state: State,
    /// When the wait for it began: for its acknowledgement, or later for its word that this still holds.
    asked: Time,
    /// Extra time, for a large delta or for a fallback that was chosen in spite of being slow.
    allowance: Duration,
    tries: u32,
    last_tried: Time,
    /// Whether a small delta has been sent to it by stream.
    has_gone_by_stream: bool,
    /// No try before this.
    postponed: Time,
    named: Named,
    /// As [`Acknowledgement::fallback`].
    fallback: Option<Fallback>,
}

impl Target {
    fn new(node: NodeId, now: Time, allowance: Duration) -> Self {
        Self {
            node,
            state: State::Awaited,
            asked: now,
            allowance,
            tries: 0,
            last_tried: now,
            has_gone_by_stream: false,
            postponed: now,
            named: Named::default(),
            fallback: None,
        }
    }

    fn holding(&self) -> Option<Holding> {
        match self.state {
            State::Acknowledged { holding, .. } => Some(holding),
            State::Awaited | State::Declined(_) => None,
        }
    }

    /// The next message to it is the first try of a new question.
    fn begin_asking_again(&mut self, now: Time) {
        (self.asked, self.last_tried, self.postponed) = (now, now, now);
        (self.tries, self.allowance) = (0, Duration::ZERO);
    }

    fn is_unsent_to(&self, node: NodeId) -> bool {
        self.node == node && self.tries == 0 && matches!(self.state, State::Awaited)
    }

    fn is_acknowledged_as_owner(&self) -> bool {
        matches!(self.state, State::Acknowledged { as_owner: true, .. })
    }
}

/// What a fanout is for.
#[derive(Debug, Clone, Copy)]
pub(super) struct Order {
    pub write: Id,
    pub partition: Partition,
    pub w: usize,
    /// The size of the delta.
    pub bytes: usize,
    /// When the first of its clients asked.
    pub arrived: Time,
    /// Whether a client is to be told the quantity that its add comes to.
    pub wants_report: bool,
    pub is_hot: bool,
}

pub(super) struct Fanout {
    order: Order,
    size: Size,
    owners: Owners,
    /// Whether an owner has acknowledged that another owner has lately taken for a member.
    has_vouched_owner: bool,
    began: Time,
    /// The same, on the clock that counts pauses.
    really_began: Time,
    /// The owners come first.
    targets: SmallVec<[Target; 3]>,
    /// The moment at which the disks that have acknowledged must be shown to have held the delta, if they must.
    confirming: Option<Time>,
    /// The age of the write when it was first on W disks.
    saved_at_age: Option<Duration>,
    spare_waves: u32,
    needed_waves: u32,
    marking: Option<Box<Marking>>,
    /// What its writers have been given, once they are answered.
    laggards: Option<Laggards>,
    /// When to [`advance`](Self::advance) again.
    pub wake: Time,
}

impl Fanout {
    pub fn new(local: &mut Local, order: Order) -> Self {
        let mut fanout = Self {
            order,
            size: Size::of(order.bytes),
            owners: local.view.ring().owners(order.partition),
            has_vouched_owner: false,
            began: local.now,
            really_began: local.real_now,
            targets: SmallVec::new(),
            confirming: None,
            saved_at_age: None,
            spare_waves: 0,
            needed_waves: 0,
            marking: None,
            laggards: None,
            wake: local.now,
        };
        watch(local, &fanout.owners);
        let allowance = fanout.time_to_send();
        fanout.targets.extend(
            fanout
                .owners
                .iter()
                .map(|owner| Target::new(*owner, local.now, allowance)),
        );
        fanout
    }

    /// Whether `from` acknowledged as a ready owner, under the same ring as this write's.
    pub fn is_from_owner(&self, from: NodeId, acknowledgement: &Acknowledgement) -> bool {
        acknowledgement.owners == Some(self.owners.digest()) && self.owners.contains(&from)
    }

    /// A second round has no time to find again the fallbacks that the first one needed.
    pub fn add_known_fallbacks(&mut self, now: Time, nodes: &[NodeId]) {
        self.add(
            now,
            nodes.len(),
            nodes.iter().map(|node| (*node, Duration::ZERO)),
        );
    }

    pub fn acknowledged(&self) -> impl Iterator<Item = NodeId> {
        self.targets
            .iter()
            .filter(|target| target.holding().is_some())
            .map(|target| target.node)
    }

    pub fn laggards(&mut self) -> Laggards {
        let owners = self.targets[..self.owners.len()].iter();
        let behind = owners.filter(|owner| !owner.is_acknowledged_as_owner());
        let new = || Laggards::new(behind.map(|owner| owner.node));
        self.laggards.get_or_insert_with(new).clone()
    }

    /// The delta is on a disk of `from`.
    pub fn stored(&mut self, local: &mut Local, from: NodeId, acknowledgement: Acknowledgement) {
        let Acknowledgement { stamp, run, .. } = acknowledgement;
        let as_owner = self.is_from_owner(from, &acknowledgement);
        self.has_vouched_owner |= as_owner && acknowledgement.is_vouched_for;
        let Some(target) = self.targets.iter_mut().find(|target| target.node == from) else {
            return;
        };
        if target.holding().is_some() {
            return self.confirmed(local, from, acknowledgement);
        }
        let is_early = local.real_now - self.really_began < ACKNOWLEDGEMENT_LIFE;
        let holding = Holding {
            since: local.now,
            until: stamp.sent,
            is_early,
        };
        target.state = State::Acknowledged {
            run,
            as_owner,
            holding,
        };
        target.fallback = acknowledgement.fallback;
        if let Some(laggards) = self.laggards.as_ref().filter(|_| as_owner) {
            laggards.remove(from);
        }
        if holders::concern(self.order.w) {
            target
                .named
                .has_write(acknowledgement, local.now, local.steady_now);
        }
        if self.size == Size::Small {
            local.detector.timed(
                from,
                Wait::NetworkAndDisk,
                local.now - stamp.sent,
                local.now,
            );
        }
        if !is_early {
            self.begin_confirming(local.now);
        }
    }

    /// The delta is in the memory of `from`.
    pub fn buffered(&mut self, local: &Local, from: NodeId, acknowledgement: Acknowledgement) {
        let target = self
            .targets
            .iter_mut()
            .find(|target| target.node == from && target.holding().is_none());
        if let Some(target) = target.filter(|_| holders::concern(self.order.w)) {
            target
                .named
                .has_write(acknowledgement, local.now, local.steady_now);
        }
    }

    /// Once W nodes have acknowledged, some of them late, each is asked whether it still has the same disk.
    fn begin_confirming(&mut self, now: Time) {
        if self.targets.iter().filter_map(Target::holding).count() >= self.order.w {
            self.confirming = Some(now);
            for target in self
                .targets
                .iter_mut()
                .filter(|target| target.holding().is_some())
            {
                target.begin_asking_again(now);
            }
        }
    }

    /// `from` has said which disk it has now. If that is not the one that acknowledged, it is sent the delta again.
    pub fn confirmed(&mut self, local: &Local, from: NodeId, acknowledgement: Acknowledgement) {
        let (digest, allowance) = (self.owners.digest(), self.time_to_send());
        let Some(target) = self.targets.iter_mut().find(|target| target.node == from) else {
            return;
        };
        target.named.update(&acknowledgement, local.steady_now);
        let State::Acknowledged {
            run,
            as_owner,
            holding,
        } = &mut target.state
        else {
            return;
        };
        if acknowledgement.run == *run {
            holding.until = holding.until.max(acknowledgement.stamp.sent);
            *as_owner &= acknowledgement.owners == Some(digest);
        } else if acknowledgement.stamp.sent >= holding.until {
            *target = Target::new(from, local.now, allowance);
        }
    }

    /// Starts over with a node that does not have the delta yet.
    pub fn send_again(&mut self, now: Time, node: NodeId) {
        let allowance = self.time_to_send();
        let is_awaited = |target: &&mut Target| target.node == node && target.holding().is_none();
        if let Some(target) = self.targets.iter_mut().find(is_awaited) {
            *target = Target::new(node, now, allowance);
        }
    }

    pub fn declined(&mut self, from: NodeId, reason: Decline) {
        let is_awaited = |target: &&mut Target| target.node == from && target.holding().is_none();
        if let Some(target) = self.targets.iter_mut().find(is_awaited) {
            target.state = State::Declined(reason);
        }
    }

    /// Whether an owner that is not down has yet to acknowledge.
    pub fn has_passed_a_slow_owner(&self, local: &Local) -> bool {
        let mut owners = self.targets[..self.owners.len()].iter();
        owners.any(|owner| owner.holding().is_none() && !local.is_down(owner.node))
    }

    /// With so many owners, reads find the write without marks.
    fn owners_enough(&self, local: &Local) -> usize {
        (self.order.w.min(local.settings.w)).min(self.owners.len())
    }

    /// Marks the key of a write that is degraded, and says whether it may be answered.
    ///
    /// A previous owner that has not heard of a new ring still votes, and gets neither the write nor the mark. So just after
    /// a change the write also waits for that news to spread.
    pub fn mark(&mut self, local: &mut Local, delta: &Parcel) -> bool {
        let is_ring_new = local.now - local.ring_changed_at < RING_NEWS
            && local.now - self.order.arrived < HOLD_UNTIL_AGE;
        self.mark_at_owners(local, delta) && !is_ring_new
    }

    fn mark_at_owners(&mut self, local: &mut Local, delta: &Parcel) -> bool {
        let (owners, enough) = (
            &self.targets[..self.owners.len()],
            self.owners_enough(local),
        );
        let is_kept = |owner: &&Target| owner.holding().is_some() && owner.fallback.is_none();
        // A node that has just started may know so few members that it takes itself for the only owner.
        let knows_more_owners =
            |target: &Target| (target.fallback).is_some_and(|it| it.owners != self.owners.digest());
        let may_lack_owners =
            self.owners.len() < local.settings.w && self.targets.iter().any(knows_more_owners);
        if owners.iter().filter(is_kept).count() >= enough && !may_lack_owners {
            return true;
        }
        let shows_write = |owner: &Target| {
            is_kept(&owner) || (owner.holding().is_none() && owner.named.run.is_some())
        };
        let marking = self.marking.get_or_insert_with(|| {
            local.counters.writes_marked += 1;
            let is_holder = |it: &&Target| {
                it.holding().is_some() && (it.fallback.is_some() || !self.owners.contains(&it.node))
            };
            let holders = || self.targets.iter().filter(is_holder);
            let mark = Mark {
                subject: marks::subject_of(local, &delta.key),
                holders: holders().map(|holder| holder.node).collect(),
                token: delta.open().map(|row| row.nameless()),
            };
            let agrees = |it: &Target| {
                it.fallback
                    .is_some_and(|it| it.owners == self.owners.digest())
            };
            let is_aware = |it: &Target| agrees(it) && it.fallback.is_some_and(|it| it.is_holder);
            let nearest =
                (self.owners.iter()).min_by_key(|it| (local.health(**it), local.distance(**it)));
            let owners = (owners.iter()).filter(|it| !shows_write(it) || Some(&it.node) == nearest);
            let to_tell = owners
                .filter(|it| !is_holder(it))
                .chain(holders().filter(|it| !is_aware(it)));
            let to_tell = to_tell.map(|target| target.node);
            let is_ring_in_doubt = !holders().all(agrees);
            Box::new(Marking::new(
                local,
                self.order.write,
                mark,
                to_tell,
                self.targets
                    .iter()
                    .filter(|it| it.holding().is_some())
                    .map(|it| it.node),
                is_ring_in_doubt,
            ))
        });
        let knows = |owner: &&Target| shows_write(owner) || !marking.is_untold(owner.node);
        let do_enough_know = owners.iter().filter(knows).count() >= enough;
        marking.advance(local, self.order.arrived, do_enough_know)
    }

    pub fn marked(&mut self, from: NodeId, news: Option<RelayNews>) {
        if let Some(marking) = &mut self.marking {
            marking.marked(from, news);
        }
    }

    /// Brings in fallbacks and sends whatever is due. `store` makes the message that carries the delta, given whether
    /// fallbacks are likely to be needed.
    pub fn advance(
        &mut self,
        local: &mut Local,
        replicas: &mut Replicas,
        store: impl Fn(Stamp, bool) -> ReplicaRequest,
    ) -> Tally {
        // The own copy is not late while it is held back.
        let own = self
            .targets
            .iter_mut()
            .find(|target| target.is_unsent_to(local.me));
        own.into_iter().for_each(|own| own.asked = local.now);
        let mut tally = self.tally(local, replicas);
        if self.add_fallbacks(local, replicas, &tally) {
            tally = self.tally(local, replicas);
        }
        let is_needed = tally.owners_in_prospect < self.owners_enough(local)
            && self.targets.len() > self.owners.len();
        let store = |stamp| store(stamp, is_needed);
        let is_troubled = tally.acknowledged + tally.on_time < self.targets.len();
        let recheck = match is_troubled {
            true if tally.age >= ANSWER_WITHIN => STALLED_RECHECK,
            true => RECHECK,
            false if tally.storing_for < STORING.least_silence => {
                STORING.least_silence - tally.storing_for
            }
            false => RECHECK,
        };
        self.wake = local.now + recheck;
        if tally.saved_on >= tally.w {
            self.saved_at_age.get_or_insert(tally.age);
        }
        self.pursue_holders(local, &tally);
        let mut own_copy = None;
        for index in 0..self.targets.len() {
            let target = &self.targets[index];
            if target.is_unsent_to(local.me) {
                own_copy = Some(index);
            } else if self.is_worth_a_try(local, target, &tally) {
                self.try_if_due(local, replicas, index, store);
            }
        }
        if let Some(index) = own_copy {
            self.store_own_copy(local, replicas, index, store);
        }
        tally
    }

    /// Counts, up to `w`, the members that may yet be able to store the write.
    fn count_in_reach(&self, local: &Local, w: usize) -> usize {
        let may_store = |node: &&NodeId| {
            let is_ruled_out = match self.target(**node).map(|target| target.state) {
                Some(State::Declined(reason)) => reason != Decline::BufferFull,
                _ => local
                    .detector
                    .disk(**node)
                    .is_unable_since(self.order.arrived),
            };
            !is_ruled_out && local.may_yet_answer(**node)
        };
        let members = local.view.present().iter();
        members.filter(may_store).take(w).count()
    }

    /// Whether the owners that have confirmed the write may have been ousted unawares. Unlike a read, a write does not wait
    /// for the panel.
    fn is_on_small_side(&self, local: &Local, tally: &Tally) -> bool {
        tally.w > 1 && local.has_lost_most(&self.owners)
    }

    pub fn verdict(&self, local: &mut Local, tally: &Tally) -> Verdict {
        let verdict = match sloppy_quorum::verdict(tally, || self.count_in_reach(local, tally.w)) {
            Verdict::Saved if self.is_on_small_side(local, tally) => Verdict::Degraded,
            verdict => verdict,
        };
        let mut grantors = self
            .targets
            .iter()
            .filter(|it| self.obstacles(it, local).next().is_some())
            .peekable();
        if !matches!(verdict, Verdict::Saved | Verdict::Degraded) || grantors.peek().is_none() {
            return verdict;
        }
        let may_grantor_answer = grantors.all(|grantor| local.may_yet_answer(grantor.node));
        if !holders::should_give_up(
            tally.age,
            self.saved_at_age.unwrap_or(tally.age),
            may_grantor_answer,
        ) {
            return Verdict::Wait;
        }
        local.counters.lease_waits_given_up += 1;
        Verdict::Degraded
    }

    /// The holders of `grantor`'s leases that keep the write from being answered.
    fn obstacles<'a>(
        &'a self,
        grantor: &'a Target,
        local: &Local,
    ) -> impl Iterator<Item = Obstacle> + use<'a> {
        grantor
            .named
            .obstacles(local.steady_now, |holder, leased_run| {
                self.target(holder)
                    .is_some_and(|target| target.named.run == Some(leased_run))
            })
    }

    /// The owners that will get neither the write nor its mark from this node.
    pub fn leases_to_revoke(&self, local: &Local) -> SmallVec<[NodeId; 1]> {
        let may_hold = local.settings.reads == Reads::Local && holders::concern(self.order.w);
        let owners = self.owners.iter().copied();
        owners
            .filter(|it| may_hold && !local.is_reachable(*it))
            .collect()
    }

    /// Whether some holder lacks the write, and its lease is still being renewed.
    pub fn awaits_holders(&self, local: &Local) -> bool {
        self.targets
            .iter()
            .flat_map(|grantor| self.obstacles(grantor, local))
            .any(|it| it.ends.is_none())
    }

    /// Sends the delta to any holder that is no owner in this node's ring, and has the leases of late holders revoked.
    fn pursue_holders(&mut self, local: &mut Local, tally: &Tally) {
        for index in 0..self.targets.len() {
            let obstacles: SmallVec<[_; 2]> = self.obstacles(&self.targets[index], local).collect();
            let mut late = SmallVec::new();
            for Obstacle { holder, ends } in obstacles {
                if local.view.is_present(holder) {
                    self.add_known_fallbacks(local.now, &[holder]);
                }
                let left = ends.map_or(RECHECK, |ends| ends - local.steady_now);
                self.wake = self.wake.min(local.now + left);
                let is_late = holders::should_revoke(
                    tally.age,
                    tally.storing_for,
                    local.is_reachable(holder),
                );
                late.extend((ends.is_none() && is_late).then_some(holder));
            }
            if !late.is_empty() {
                self.revoke(local, index, late);
            }
        }
    }

    /// Asks a grantor to revoke the leases of these holders, unless it has just been asked.
    fn revoke(&mut self, local: &mut Local, grantor: usize, revoke: SmallVec<[NodeId; 1]>) {
        let Target {
            node,
            ref mut named,
            ..
        } = self.targets[grantor];
        if local.now >= named.next_revocation
            && (named.revocations == 0
                || local.pay_for_resend(node, self.order.write, Purpose::Write))
        {
            let pauses = Backoff {
                first: local.detector.timeout(node, Wait::Network),
                doublings: 6,
            };
            named.next_revocation =
                local.now + pauses.pause(named.revocations).min(LONGEST_RESEND_PAUSE);
            named.revocations += 1;
            let request = ReplicaRequest::Confirm {
                id: self.order.write,
                stamp: Stamp {
                    sent: local.now,
                    size: Size::Small,
                },
                partition: self.order.partition,
                revoke,
            };
            local.ask(node, Traffic::Request, request);
        }
        self.wake = self
            .wake
            .min(named.next_revocation.max(local.now + RECHECK));
    }

    /// To be called when the write ends.
    pub fn call_off(&self, replicas: &mut Replicas) {
        if self.size != Size::Small {
            for target in &self.targets {
                replicas
                    .windows
                    .call_off(self.stream_to(target.node), self.order.write);
            }
        }
    }

    fn target(&self, node: NodeId) -> Option<&Target> {
        self.targets.iter().find(|target| target.node == node)
    }

    fn stream_to(&self, to: NodeId) -> Stream {
        Stream {
            to,
            size: self.size,
        }
    }

    fn time_to_send(&self) -> Duration {
        let bytes = if self.size == Size::Large {
            self.order.bytes
        } else {
            0
        };
        Duration::from_micros((bytes * MICROS_PER_BYTE) as u64)
    }

    fn is_awaited(&self, target: &Target) -> bool {
        match target.state {
            State::Awaited => true,
            State::Declined(_) => false,
            State::Acknowledged { holding, .. } => {
                self.confirming.is_some_and(|moment| holding.until < moment)
            }
        }
    }

    /// Also tells the failure detector of the nodes that are overdue.
    fn tally(&self, local: &mut Local, replicas: &Replicas) -> Tally {
        let holdings = self.targets.iter().filter_map(Target::holding);
        let as_owners = self
            .targets
            .iter()
            .filter(|target| target.is_acknowledged_as_owner());
        let saved_on_owners = sloppy_quorum::held_together(as_owners.filter_map(Target::holding));
        // An owner that is cut off cannot know that it has been removed or replaced.
        let is_in_doubt = saved_on_owners == 1 && !self.has_vouched_owner && self.owners.len() > 1;
        let mut tally = Tally {
            w: self.order.w,
            copies: self.owners.len().max(self.order.w),
            age: local.now - self.order.arrived,
            storing_for: local.now - self.began,
            is_large: self.size == Size::Large,
            saved_on: sloppy_quorum::held_together(holdings),
            saved_on_owners: if is_in_doubt { 0 } else { saved_on_owners },
            awaits_report: self.awaits_report(local),
            spare_waves: self.spare_waves,
            needed_waves: self.needed_waves,
            ..Tally::default()
        };
        for (index, target) in self.targets.iter().enumerate() {
            if !self.is_awaited(target) {
                tally.acknowledged += usize::from(target.holding().is_some());
                tally.owners_in_prospect += usize::from(
                    target.is_acknowledged_as_owner() && (self.order.w > 1 || !is_in_doubt),
                );
                tally.malformed +=
                    usize::from(matches!(target.state, State::Declined(Decline::Malformed)));
                continue;
            }
            let is_owner = index < self.owners.len();
            let awaited = self.describe(local, replicas, target, is_owner);
            let pace = sloppy_quorum::pace(awaited, &STORING);
            tally.on_time += usize::from(pace == Pace::OnTime);
            tally.late += usize::from(pace == Pace::Late);
            tally.not_down += usize::from(!awaited.is_down);
            let is_too_slow = || {
                local
                    .detector
                    .disk(target.node)
                    .delay()
                    .is_some_and(|it| it.duration() >= HOLD_FOR_OWNERS)
            };
            let is_in_prospect =
                pace == Pace::OnTime || !(tally.is_large || awaited.is_down || is_too_slow());
            tally.owners_in_prospect += usize::from(is_owner && is_in_prospect);
            if awaited.waited >= STORING.short_deadline && self.size != Size::Large {
                let now = local.now;
                local
                    .disk_health_mut(target.node)
                    .found_overdue(target.asked, now);
            }
        }
        tally
    }

    fn awaits_report(&self, local: &Local) -> bool {
        let owners = || self.targets.iter().take(self.owners.len());
        let may_answer = |owner: &Target| {
            matches!(owner.state, State::Awaited) && local.is_reachable(owner.node)
        };
        // Nearly every write has an owner's acknowledgement before it has a fallback.
        self.order.wants_report
            && self.targets.len() > self.owners.len()
            && owners().all(|owner| owner.holding().is_none())
            && owners().any(may_answer)
    }

    fn describe(
        &self,
        local: &Local,
        replicas: &Replicas,
        target: &Target,
        is_owner: bool,
    ) -> Awaited {
        // No time is promised for a large write, so one that is in a queue that moves is not late.
        let since = match self.size {
            Size::Large => target
                .asked
                .max(replicas.windows.progressed(self.stream_to(target.node))),
            Size::Small | Size::Medium => target.asked,
        };
        let waited = (local.now - since).saturating_sub(target.allowance);
        let is_down = local.is_down(target.node);
        if waited < STORING.least_silence {
            // Nothing else can matter yet, and nearly every write ends here.
            return Awaited {
                waited,
                is_down,
                ..Awaited::default()
            };
        }
        let is_large = self.size == Size::Large;
        let was_late = local
            .detector
            .disk(target.node)
            .delay()
            .is_some_and(|delay| delay.duration() >= STORING.deadline);
        Awaited {
            age: if is_large {
                Duration::ZERO
            } else {
                local.now - self.order.arrived
            },
            waited,
            silence: local.detector.silence(target.node, local.now),
            usual: local.detector.timeout(target.node, Wait::NetworkAndDisk),
            is_down,
            has_short_deadline: !is_large && (was_late || !is_owner),
        }
    }

    /// Says whether it added any.
    fn add_fallbacks(&mut self, local: &mut Local, replicas: &mut Replicas, tally: &Tally) -> bool {
        let before = self.targets.len();
        // Once its first fallbacks have failed it, it is a write like any other.
        self.order.is_hot = self.order.is_hot && self.add_for_hot_key(local, tally);
        let search = match self.order.is_hot {
            true => Search::None,
            false => sloppy_quorum::search(tally),
        };
        match search {
            Search::None => {}
            Search::Spare { count } => {
                self.spare_waves += 1;
                self.add_preferred(local, count, false);
                if self.targets.len() == before {
                    self.spare_waves = SPARE_WAVES;
                }
            }
            Search::Blind { count, is_hedge } => {
                self.needed_waves += 1;
                let count = if is_hedge {
                    self.pay_for_hedges(local, count)
                } else {
                    count
                };
                self.add_preferred(local, count, true);
                for fallback in self.targets[before..].iter().filter(|_| is_hedge) {
                    let now = local.now;
                    local.disk_health_mut(fallback.node).presume_slow(now);
                }
                if self.targets.len() == before {
                    self.needed_waves = BLIND_WAVES;
                }
            }
            Search::Proven { count, may_widen } => {
                self.add_proven(local, replicas, count, tally.age);
                let is_doomed = |local: &Local| self.count_in_reach(local, tally.w) < tally.w;
                replicas.search.recall(local, is_doomed);
                if may_widen && self.targets.len() < before + count {
                    replicas.search.widen(local);
                }
            }
        }
        self.targets[before..]
            .iter()
            .for_each(|fallback| watch(local, &[fallback.node]));
        self.targets.len() > before
    }

    /// Every read of a key must ask all its holders. So a hot key's coordinators do not each look for whichever fallback is prompt just now,
    /// which under overload would make holders of hundreds. They all take the first of a few that may store it. Says whether those may do.
    fn add_for_hot_key(&mut self, local: &mut Local, tally: &Tally) -> bool {
        let is_overdue = tally.saved_on < tally.w && tally.age >= STORING.hurry_at_age;
        let is_silent = |it: &NodeId| local.detector.silence(*it, local.now) >= STORING.deadline;
        if is_overdue || (tally.saved_on < tally.w && self.owners.iter().any(is_silent)) {
            check_on_hot_replicas(local, self.order.partition, self.began);
        }
        // If nobody answers this node in time, the trouble may be its own, or everyone's.
        let is_passed = |node| {
            local.is_out_of_reach(node)
                && (local.is_cut_off(node)
                    || !local.may_yet_answer(node)
                    || local.detector.has_prompt_peers(1, local.now))
        };
        // A node that is prompt in all else is not overloaded.
        let has_stalled = |target: &Target| {
            let patience = match self.owners.contains(&target.node) {
                true => STORING.deadline,
                false => STORING.short_deadline,
            };
            local.now - target.asked >= patience + target.allowance
                && (target.node == local.me
                    || local.detector.has_answered_in_time(target.node, self.began))
                && local.detector.has_prompt_peers(1, local.now)
        };
        let may_store = |target: &&Target| match target.state {
            State::Acknowledged { .. } => true,
            State::Awaited => !(is_passed(target.node) || (is_overdue && has_stalled(target))),
            State::Declined(_) => false,
        };
        let (owners, fallbacks) = self.targets.split_at(self.owners.len());
        let [owners, fallbacks] = [owners, fallbacks].map(|it| it.iter().filter(may_store).count());
        let count = sloppy_quorum::fallbacks_for_hot_key(tally, owners).saturating_sub(fallbacks);
        if count > 0 {
            let mut chosen = hot_fallbacks(local, self.order.partition, &self.owners);
            chosen.retain(|node| self.target(*node).is_none() && !is_passed(*node));
            let is_enough = chosen.len() >= count;
            let chosen = chosen.into_iter().map(|it| (it, Duration::ZERO));
            self.add(local.now, count, chosen);
            if !is_enough {
                return false;
            }
        }
        tally.storing_for < GIVE_UP_UNANSWERED
    }

    /// How many of `count` fallbacks the budget will pay for, out of the account of a node that they are to stand in for.
    fn pay_for_hedges(&self, local: &mut Local, count: usize) -> usize {
        let late = self
            .targets
            .iter()
            .find(|target| self.is_awaited(target) && target.node != local.me);
        late.map_or(count, |late| {
            (0..count)
                .take_while(|_| local.pay(late.node, Purpose::Write))
                .count()
        })
    }

    /// Fallbacks come from this data center first, and in ring order, so that all its coordinators
    /// choose the same one and a key's hints merge there. Those beside a node that has a copy come last.
    fn add_preferred(&mut self, local: &Local, count: usize, is_needed: bool) {
        let mut dcs: SmallVec<[usize; 4]> = (0..local.settings.layout.datacenters.len()).collect();
        dcs.sort_by_key(|dc| (*dc != local.dc, local.detector.distance(*dc)));
        let partition = self.order.partition;
        // Only after a wave has failed: in a data center that is cut off, every write needs a first one.
        let myself = (is_needed && self.needed_waves > 1).then_some(local.me);
        let is_likely = |node: &NodeId| {
            local.detector.silence(*node, local.now) < STORING.most_silence
                && !local.is_down(*node)
                && local
                    .detector
                    .disk(*node)
                    .delay()
                    .is_none_or(WriteDelay::is_prompt)
        };
        let may_hold = |target: &&Target| match target.state {
            State::Acknowledged { .. } => true,
            State::Awaited => is_likely(&target.node),
            State::Declined(_) => false,
        };
        let holders: SmallVec<[NodeId; 8]> = self
            .targets
            .iter()
            .filter(may_hold)
            .map(|it| it.node)
            .collect();
        let is_new = |node: &NodeId| self.target(*node).is_none() && is_likely(node);
        let (holders, is_new) = (&holders, &is_new);
        let fallbacks = |staying: bool| {
            let is_usable = move |node| {
                is_new(&node) && Some(node) != myself && is_staying(local, node) == staying
            };
            dcs.iter().flat_map(move |dc| {
                local
                    .view
                    .ring()
                    .fallbacks(*dc, partition, holders, is_usable)
            })
        };
        let leaving = is_needed.then(|| fallbacks(false)).into_iter().flatten();
        let candidates = myself
            .into_iter()
            .filter(is_new)
            .chain(fallbacks(true))
            .chain(leaving);
        let chosen: SmallVec<[NodeId; 8]> = candidates.take(count).collect();
        self.add(
            local.now,
            count,
            chosen.into_iter().map(|node| (node, Duration::ZERO)),
        );
    }

    /// A write that is too late for its promise will take a slow node too, if that is much faster than those it has.
    fn add_proven(&mut self, local: &Local, replicas: &mut Replicas, count: usize, age: Duration) {
        let candidates =
            replicas
                .search
                .proven(local)
                .iter()
                .filter_map(|&Proven { node, took: delay }| {
                    if WriteDelay::Took(delay).is_prompt() {
                        Some((node, Duration::ZERO))
                    } else {
                        (age >= ANSWER_WITHIN && 2 * delay < age).then_some((node, 2 * delay))
                    }
                });
        self.add(local.now, count, candidates);
    }

    /// Each candidate comes with the extra time that it is to be given.
    fn add(
        &mut self,
        now: Time,
        count: usize,
        candidates: impl Iterator<Item = (NodeId, Duration)>,
    ) {
        let wanted = self.targets.len() + count;
        for (node, extra) in candidates.take_while(|_| count > 0) {
            if self.target(node).is_none() {
                self.targets
                    .push(Target::new(node, now, self.time_to_send() + extra));
            }
            if self.targets.len() == wanted {
                break;
            }
        }
    }

    /// The coordinator's own copy waits until the delta has been sent to another node, and that node has answered
    /// something that was sent since the write began.
    ///
    /// A machine that is put back to a snapshot with its witness issues the same dots again, and any such answer tells it so. A message that
    /// was already on its way may not. By waiting, it never has to take a write back out of its own rows. The wait also keeps
    /// the own copy from running ahead of a slow link, over which repair would then fetch it a second time.
    fn store_own_copy(
        &mut self,
        local: &mut Local,
        replicas: &mut Replicas,
        own: usize,
        store: impl Fn(Stamp) -> ReplicaRequest,
    ) {
        let is_witness = |target: &Target| {
            let is_queued = || {
                replicas
                    .windows
                    .is_waiting(self.stream_to(target.node), self.order.write)
            };
            let has_answered = !matches!(target.state, State::Awaited)
                || local
                    .contacts
                    .has_echoed_since(target.node, self.really_began);
            target.tries > 0 && has_answered && (self.size == Size::Small || !is_queued())
        };
        if self.order.w == 1 || self.targets.iter().any(is_witness) {
            self.try_if_due(local, replicas, own, store);
        }
    }

    /// Once the write is saved, the remaining copies are pursued only where that is likely to work. And nothing is
    /// sent to a node long dead unless the write turns out to need it.
    fn is_worth_a_try(&self, local: &Local, target: &Target, tally: &Tally) -> bool {
        let is_needed = tally.saved_on < tally.w;
        match target.state {
            State::Acknowledged { .. } => is_needed && self.is_awaited(target),
            State::Declined(reason) => is_needed && reason != Decline::Malformed,
            State::Awaited if !local.is_down(target.node) => true,
            State::Awaited => {
                let is_long_dead = || !local.is_reachable(target.node);
                is_needed && (local.now - target.asked >= STORING.most_silence || !is_long_dead())
            }
        }
    }

    fn try_if_due(
        &mut self,
        local: &mut Local,
        replicas: &mut Replicas,
        index: usize,
        store: impl Fn(Stamp) -> ReplicaRequest,
    ) {
        let (
            Order {
                write,
                partition,
                bytes,
                ..
            },
            stream,
        ) = (self.order, self.stream_to(self.targets[index].node));
        let due = self.next_try(local, &self.targets[index]);
        let is_stuck = self.is_stuck_in_stream(local, replicas, &self.targets[index]);
        if local.now < due {
            self.wake = self.wake.min(due);
            return;
        }
        let target = &mut self.targets[index];
        let is_first = target.tries == 0;
        if !is_first {
            probe(local, target.node);
        }
        let traffic = if is_first {
            Traffic::Request
        } else {
            Traffic::Hedge
        };
        let is_datagram = target.holding().is_some() || self.size == Size::Small || is_stuck;
        let mut pay = || match target.state {
            State::Declined(_) => local.pay(target.node, Purpose::Write),
            _ => local.pay_for_resend(target.node, write, Purpose::Write),
        };
        if is_datagram && !is_first && !pay() {
            target.postponed = local.now + BUDGET_PAUSE;
            self.wake = self.wake.min(target.postponed);
            return;
        }
        if target.holding().is_some() {
            local.counters.confirmations += u64::from(is_first);
            let stamp = Stamp {
                sent: local.now,
                size: Size::Small,
            };
            local.ask(
                target.node,
                traffic,
                ReplicaRequest::Confirm {
                    id: write,
                    stamp,
                    partition,
                    revoke: SmallVec::new(),
                },
            );
        } else if self.size == Size::Small {
            // A node that answers later, smaller requests promptly may be behind a path that drops this one.
            let is_swallowed = local.now - target.asked >= STORING.deadline
                && local
                    .detector
                    .disk(target.node)
                    .delay()
                    .is_some_and(WriteDelay::is_prompt);
            // Once only: a stream drops nothing, so further copies would pile up on a slow one.
            let goes_by_stream = is_swallowed && !is_first && !target.has_gone_by_stream;
            target.has_gone_by_stream |= goes_by_stream;
            let traffic = if goes_by_stream {
                Traffic::Ordered
            } else {
                traffic
            };
            local.ask_disk(
                target.node,
                traffic,
                store(Stamp {
                    sent: local.now,
                    size: Size::Small,
                }),
            );
        } else if is_stuck {
            // The stamp is not the stream's, because the first copy still takes up room in its window.
            local.ask(
                target.node,
                Traffic::Hedge,
                store(Stamp {
                    sent: local.now,
                    size: Size::Small,
                }),
            );
        } else if replicas.windows.holds(stream, write) || !local.may_yet_answer(target.node) {
            target.postponed = local.now + BUDGET_PAUSE;
            return;
        } else {
            local.counters.stores_resent += u64::from(!is_first);
            let request = store(Stamp {
                sent: local.now,
                size: self.size,
            });
            replicas.windows.send(local, stream, write, request, bytes);
        }
        target.tries += 1;
        target.last_tried = local.now;
        self.wake = self.wake.min(self.next_try(local, &self.targets[index]));
    }

    /// Whether a delta that the write needs in time has been sent once, into a stream that has since delivered nothing
    /// to a node that answers datagrams promptly. TCP can stall long after its link has recovered. Only deltas
    /// in flight count, so the window bounds what one stall causes to be sent again.
    fn is_stuck_in_stream(&self, local: &Local, replicas: &Replicas, target: &Target) -> bool {
        let stream = self.stream_to(target.node);
        self.size == Size::Medium
            && target.tries == 1
            && local.now - target.asked.max(replicas.windows.progressed(stream)) >= STORING.deadline
            && local.now - self.order.arrived < ANSWER_WITHIN
            && self.acknowledged().count() < self.order.w
            && replicas.windows.holds(stream, self.order.write)
            && !replicas.windows.is_waiting(stream, self.order.write)
            && local
                .detector
                .disk(target.node)
                .delay()
                .is_some_and(WriteDelay::is_prompt)
    }

    /// The pause doubles from the node's usual time, up to a fixed one. It is longer only for a node that has just been
    /// found to take longer, or in a write that has stalled, so that waiting writes cost ever less.
    fn next_try(&self, local: &Local, target: &Target) -> Time {
        let Some(retries) = target.tries.checked_sub(1) else {
            return target.postponed;
        };
        let usual = local.detector.timeout(target.node, Wait::NetworkAndDisk);
        // A node that is known to be sitting on other writes has probably not lost this one.
        let is_behind = matches!(
            local.detector.disk(target.node).delay(),
            Some(WriteDelay::AtLeast(_))
        );
        let skipped = if is_behind { 3 } else { 0 };
        let mut pause = Backoff {
            first: usual,
            doublings: 6,
        }
        .pause(retries + skipped)
        .min(RESEND_PAUSE);
        // It has said that it has the delta in memory.
        if matches!(target.state, State::Awaited) && target.named.run.is_some() {
            pause = 2 * RESEND_PAUSE;
        }
        if pause >= RESEND_PAUSE {
            if let Some(WriteDelay::Took(delay)) = local.detector.disk(target.node).delay() {
                pause = pause.max(delay + delay / 4);
            }
            pause = pause
                .max((target.last_tried - self.began) / 4)
                .min(LONGEST_RESEND_PAUSE);
        }
        target.postponed.max(target.last_tried + pause)
    }
}

fn is_staying(local: &Local, node: NodeId) -> bool {
    (local.view.members().get(node)).is_some_and(|member| member.phase == Phase::Active)
}

fn hot_fallbacks(local: &Local, partition: Partition, owners: &Owners) -> SmallVec<[NodeId; 8]> {
    let is_usable = |node| is_staying(local, node);
    let nearby = (local.view.ring()).fallbacks(local.dc, partition, owners, is_usable);
    nearby.take(owners.len() + HOT_SPARES).collect()
}

/// Pings the nodes that a hot key's write would wait for, unless they have answered `since`. If this is a cut, the silences
/// of all that it has taken away then run together.
pub(super) fn check_on_hot_replicas(local: &mut Local, partition: Partition, since: Time) {
    let owners = local.view.ring().owners(partition);
    let fallbacks = hot_fallbacks(local, partition, &owners);
    for &node in owners.iter().chain(&fallbacks) {
        if !local.detector.has_answered_in_time(node, since) {
            check_on(local, node);
        }
    }
}
