//! Getting one message onto N disks: the owners' if they reply, and otherwise anybody's.
//!
//! Each owner that is silent is replaced by the next fallback on the preference list. When two waves of
//! those leave fewer than W in prospect, the node calls out to every member and goes on with those that
//! reply. So even the last two nodes of six hundred find each other within a second, without waiting for
//! any failure detector, and all the writes under way share the one search.

use std::time::Duration;

use cartwheel_ring::{NodeId, Owners, Partition, Phase};
use smallvec::SmallVec;

use crate::coordinator::hedging::POSTPONEMENT;
use crate::local::Local;
use crate::membership::{Wait, call_out, probe};
use crate::message::ReplicaRequest;
use crate::time::millis;
use crate::{Time, Traffic};

/// A node that says nothing at all is replaced after a few round trips, within these limits.
const LEAST_SILENCE: Duration = millis(60);
const MOST_SILENCE: Duration = millis(180);
/// One that replies to other things is only slow, and adding work would make that worse.
const SLOW_PATIENCE: Duration = millis(500);
const LONGEST_PAUSE: Duration = millis(400);
/// With W in hand, the search for the remaining copies stops after this many waves.
const SPARE_WAVES: u32 = 3;
/// Without W in prospect each wave is twice the last, up to this one, after which the node calls out.
const BLIND_WAVES: u32 = 2;
const RECHECK: Duration = millis(8);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Awaited,
    /// It declined, but only until its disk catches up.
    Behind,
    Declined,
    AsFallback,
    /// As an owner, by the same ring.
    AsOwner,
}

struct Target {
    node: NodeId,
    state: State,
    tries: u32,
    chosen: Time,
    due: Time,
}

impl Target {
    fn is_confirmed(&self) -> bool {
        matches!(self.state, State::AsFallback | State::AsOwner)
    }
}

/// Where things stand. Each node is counted once, however many times it replies.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tally {
    pub confirmed: usize,
    pub as_owner: usize,
    /// Nodes that may yet confirm, and have not been found unreachable.
    pub reachable: usize,
    /// Owners, and nodes of any kind, that have yet to reply and are not even suspects.
    pub owners_alive: usize,
    pub alive: usize,
    /// Those of them that are not overdue either.
    pub expected: usize,
}

pub(crate) struct Fanout {
    partition: Partition,
    pub owners: Owners,
    w: usize,
    /// Extra time for a large message to arrive.
    allowance: Duration,
    /// The owners come first.
    targets: SmallVec<[Target; 4]>,
    waves: u32,
    /// After a search that found nobody, when to look again.
    next_search: Time,
}

impl Fanout {
    pub fn new(local: &Local, partition: Partition, w: usize, bytes: usize) -> Self {
        let owners = local.view.ring().owners(partition);
        let target = |&node: &NodeId| {
            // Nothing is sent to a node long dead unless the write turns out to need it.
            let due = if local.liveness.is_reachable(node, local.now) {
                local.now
            } else {
                local.now + MOST_SILENCE
            };
            Target { node, state: State::Awaited, tries: 0, chosen: local.now, due }
        };
        let (targets, allowance) =
            (owners.iter().map(target).collect(), Duration::from_micros(bytes as u64 / 8));
        Self { partition, owners, w, allowance, targets, waves: 0, next_search: local.now }
    }

    /// `owners` is the ring that the node confirmed under, if it did so as an owner.
    pub fn confirmed(&mut self, local: &mut Local, from: NodeId, owners: Option<u32>) {
        let as_owner = owners == Some(self.owners.digest()) && self.owners.contains(&from);
        if let Some(target) =
            self.targets.iter_mut().find(|target| target.node == from && !target.is_confirmed())
        {
            target.state = if as_owner { State::AsOwner } else { State::AsFallback };
            // Timed from the first try. That overstates a loss, but leaving out every reply that was
            // asked for twice would keep a disk that has slowed down looking fast for ever.
            if target.tries > 0 {
                local.liveness.timed(
                    from,
                    Wait::NetworkAndDisk,
                    (local.now - target.chosen).saturating_sub(self.allowance),
                );
            }
        }
    }

    pub fn declined(&mut self, from: NodeId, is_behind: bool) {
        if let Some(target) =
            self.targets.iter_mut().find(|target| target.node == from && !target.is_confirmed())
        {
            target.state = if is_behind { State::Behind } else { State::Declined };
        }
    }

    pub fn tally(&self, local: &Local) -> Tally {
        let mut tally = Tally::default();
        for (index, target) in self.targets.iter().enumerate() {
            tally.confirmed += usize::from(target.is_confirmed());
            tally.as_owner += usize::from(target.state == State::AsOwner);
            let may_confirm = matches!(target.state, State::Awaited | State::Behind);
            if !may_confirm || !local.liveness.is_reachable(target.node, local.now) {
                continue;
            }
            tally.reachable += 1;
            if target.state == State::Awaited && !local.is_suspect(target.node) {
                tally.alive += 1;
                tally.owners_alive += usize::from(index < self.owners.len());
                tally.expected += usize::from(!self.is_overdue(local, target));
            }
        }
        tally
    }

    /// The members that have not been asked, perhaps for being slow, and have not been found unreachable.
    pub fn untried(&self, local: &Local) -> impl Iterator<Item = NodeId> {
        let is_untried = |node: &NodeId| self.targets.iter().all(|target| target.node != *node);
        let is_reachable = |node: &NodeId| local.liveness.is_reachable(*node, local.now);
        local.view.present().iter().copied().filter(is_reachable).filter(is_untried)
    }

    fn is_overdue(&self, local: &Local, target: &Target) -> bool {
        let waited = (local.now - target.chosen).saturating_sub(self.allowance);
        if waited < LEAST_SILENCE {
            return false;
        }
        let patience = 3 * local.liveness.patience(target.node, Wait::NetworkAndDisk);
        let silence = local.liveness.silence(target.node, local.now).min(waited);
        silence >= patience.clamp(LEAST_SILENCE, MOST_SILENCE) || waited >= patience.max(SLOW_PATIENCE)
    }

    /// How many copies there should be.
    pub fn copies(&self) -> usize {
        self.owners.len().max(self.w)
    }

    /// Brings in fallbacks and sends whatever is due. Returns the new tally and when to call again.
    pub fn advance(&mut self, local: &mut Local, message: impl Fn() -> ReplicaRequest) -> (Tally, Time) {
        let mut tally = self.tally(local);
        let prospects = tally.confirmed + tally.expected;
        let is_desperate = prospects < self.w;
        if prospects < self.copies()
            && (is_desperate || self.waves < SPARE_WAVES)
            && local.now >= self.next_search
        {
            let missing = self.copies() - prospects;
            self.add_fallbacks(
                local,
                if is_desperate { missing << self.waves.min(BLIND_WAVES) } else { missing },
                is_desperate,
            );
            tally = self.tally(local);
        }

        let mut wake = local.now + LONGEST_PAUSE;
        for target in self.targets.iter_mut().filter(|target| !target.is_confirmed()) {
            let is_worth_it = || {
                tally.confirmed < self.w || target.state == State::Awaited && !local.is_suspect(target.node)
            };
            let is_due = local.now >= target.due && is_worth_it();
            if is_due && target.tries == 1 && !local.hedges.spend(local.now - target.chosen) {
                local.counters.hedges_postponed += 1;
                target.due = local.now + POSTPONEMENT;
                probe(local, target.node);
            } else if is_due {
                local.ask(
                    target.node,
                    if target.tries == 0 { Traffic::Request } else { Traffic::Hedge },
                    message(),
                );
                let patience = local.liveness.patience(target.node, Wait::NetworkAndDisk) + self.allowance;
                target.due =
                    local.now + (patience * (1 << target.tries.min(4))).min(LONGEST_PAUSE.max(patience));
                if target.tries > 0 {
                    probe(local, target.node);
                }
                target.tries += 1;
            }
            let is_on_first_try = target.tries <= 1 && local.now < target.due;
            wake = wake.min(if is_on_first_try { target.due } else { local.now + RECHECK });
        }
        (tally, wake.min(local.now + LEAST_SILENCE))
    }

    /// Fallbacks come from this data center first, and in ring order, so that all its coordinators
    /// choose the same one and a key's hints merge there.
    fn add_fallbacks(&mut self, local: &mut Local, count: usize, is_desperate: bool) {
        let mut dcs: SmallVec<[usize; 4]> = (0..local.settings.layout.datacenters.len()).collect();
        dcs.sort_by_key(|dc| (*dc != local.dc, local.liveness.distance(*dc)));
        let everyone = || dcs.iter().flat_map(|dc| local.view.ring().preference_list(*dc, self.partition));
        let is_staying =
            |node| local.view.members().get(node).is_some_and(|member| member.phase == Phase::Active);
        let is_replying =
            |node| local.liveness.silence(node, local.now) < MOST_SILENCE && !local.is_suspect(node);
        let likely = everyone().filter(|node| is_replying(*node) && is_staying(*node));
        let leaving =
            is_desperate.then(|| everyone().filter(|node| is_replying(*node))).into_iter().flatten();
        // Only after a wave has failed: in a data center that is cut off, every write starts desperate.
        let myself = (is_desperate && self.waves > 0).then_some(local.me);

        let before = self.targets.len();
        for node in myself.into_iter().chain(likely).chain(leaving) {
            if self.targets.iter().all(|target| target.node != node) {
                self.targets.push(Target {
                    node,
                    state: State::Awaited,
                    tries: 0,
                    chosen: local.now,
                    due: local.now,
                });
            }
            if self.targets.len() == before + count {
                break;
            }
        }
        if is_desperate && (self.waves >= BLIND_WAVES || self.targets.len() == before) {
            call_out(local);
        }
        if self.targets.len() > before {
            self.waves += 1;
        } else {
            self.next_search = local.now + LEAST_SILENCE;
        }
    }
}
