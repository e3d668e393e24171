//! What a node does between waking from a pause and acting again.
//!
//! A pause and a revert to a snapshot look the same from inside: the clock has jumped. So the node asks its peers
//! for their echoes, and holds every other event until it has them.
//!
//! After a short pause, which is nearly always a busy machine, the node asks a few peers. After a long one it asks every
//! member, since any of them may have coordinated a write that this node confirmed. Either way it goes on as before
//! unless one of them objects. A member that is down holds nothing up, and objects when it returns.
//!
//! A member that is late may be the only one that knows better. Writes do not wait for it, but reads do:
//!
//! - Whatever the node has lost, its **fellows** have, who are the other owners of its partitions. So if all of them have answered
//!   after a long pause, and some other member stays silent, the node catches up as after a restart.
//! - An **absentee**, which was unreachable before the pause, counts as such a member only if somebody has heard it since. Otherwise
//!   it has brought no write to a fellow. A large cluster always has one, and a pause must not cost a vote for that.
//! - Otherwise it answers no read until those that were in reach have answered, for as long as any round trip is waited for.
//!   After a short pause it waits that long only for its fellows.
//! - A fellow that is an absentee is waited for too, if somebody has heard it since this node last ran.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::NodeId;

use super::Contest;
use crate::local::Local;
use crate::message::WakeMessage;
use crate::timing::identity::{
    ASK_AGAIN_AFTER, CHECK_PATIENCE, LONG_PAUSE, READS_PATIENCE, ROUND_TRIP_SLACK,
    STRANGERS_PATIENCE,
};
use crate::{Time, Traffic};

/// How many peers are asked after a short pause, besides the fellows. The node waits for half of all that it asks.
const ASKED_AFTER_SHORT_PAUSE: usize = 6;
/// A check that has gone on for long sends only one question in this time.
const PAUSE_PER_AWAITED: Duration = Duration::from_millis(12);
/// With more absentees than a datagram has room for, the node assumes that one has been back.
const MAX_ABSENTEES_NAMED: usize = 32;

/// Whether the node's roles are given events.
pub(crate) enum Gate {
    Open,
    Checking(WakeCheck),
    /// The node's random numbers may be ones that it has drawn before, so the driver must bring new ones.
    AwaitingEntropy(Finding),
    /// Another process is listed under this node's name, and is being asked whether it runs.
    Contesting(Contest),
    /// The process has lost its name, or regained it. The disk must say so before the driver is told.
    Closing,
    Closed,
}

impl Gate {
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open)
    }

    /// The channel runs beside a check, so that the node finds out in the same round trip who is a holder, and who is late.
    pub fn lets_channel_run(&self) -> bool {
        matches!(self, Self::Open | Self::Checking(_))
    }

    /// Taking a frame acknowledges it. During a check that is safe only once the node has disowned the steps that it witnessed.
    pub fn lets_frames_in(&self) -> bool {
        self.is_open() || matches!(self, Self::Checking(check) if check.is_long)
    }
}

/// What a node has found out about its own past.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Finding {
    /// The pause was short, and nobody objected.
    Hiccup,
    /// The pause was long, and nobody objected. It may still have been a revert, so the node takes new actors.
    LongPause,
    /// The node may have been reverted, and must catch up. The requests under way are sound, since they began after a
    /// pause that cost the node its actors, or since the evidence may only be a rival for its name.
    MayBeBehind,
    /// The same, on the word of a peer in a new life, which may only have had a late message. The node keeps its life: a new
    /// one would have it say as much to its peers, and they to it, without end. If it was reverted, proof will follow.
    MayBeOutlived,
    /// The node has been reverted. The requests under way may have been finished already, or may have dots that were issued twice.
    Reverted,
}

/// The question "what did you last hear from me?", put to some peers. Its times are on the driver's clock.
#[derive(Clone)]
pub(crate) struct WakeCheck {
    woke: Time,
    paused_for: Duration,
    is_long: bool,
    /// The check was begun again, because the process was paused in the middle of it.
    is_second: bool,
    awaited: Vec<NodeId>,
    /// Those that had already let an earlier check run out, sorted. The gate gives them one round trip, until `soonest`.
    overdue: Vec<NodeId>,
    soonest: Time,
    /// Those that were unreachable before a long pause, and have not answered.
    unreachable: Vec<NodeId>,
    /// One of those has been heard during the pause.
    absentee_was_back: bool,
    /// The fellows among those, each with when it was last heard.
    fellows_heard: BTreeMap<NodeId, Time>,
    /// A peer had a message then that this node remembers sending. After a step of the clock, that is just before it woke.
    last_ran: Time,
    /// They were too many to ask about.
    has_unnamed_absentees: bool,
    /// The fellows that have not answered.
    fellows: BTreeSet<NodeId>,
    /// The check lasts at least until then.
    earliest_end: Time,
    /// How many of the awaited peers need not answer.
    spared: usize,
    next_ask: Time,
}

impl WakeCheck {
    pub fn after_short_pause(local: &mut Local, paused_for: Duration) -> Self {
        let mut peers: Vec<_> = other_members(local)
            .filter(|node| !local.is_down(*node))
            .collect();
        peers.sort_by_key(|node| Reverse(local.contacts.last_heard(*node)));
        let fellows = fellows(local);
        peers.retain(|node| !fellows.contains(node));
        peers.truncate(ASKED_AFTER_SHORT_PAUSE);
        peers.extend(fellows.iter().filter(|node| !local.is_down(**node)));
        let woke = local.real_now;
        Self {
            woke,
            paused_for,
            is_long: false,
            earliest_end: woke,
            is_second: false,
            spared: peers.len() / 2,
            awaited: peers,
            overdue: Vec::new(),
            soonest: woke,
            unreachable: Vec::new(),
            absentee_was_back: false,
            fellows_heard: BTreeMap::new(),
            last_ran: Time::default(),
            has_unnamed_absentees: false,
            fellows,
            next_ask: woke,
        }
    }

    /// Members that were unreachable before the pause are asked once, and given one round trip to answer.
    pub fn after_long_pause(local: &mut Local, paused_for: Duration) -> Self {
        let (awaited, mut unreachable): (Vec<_>, _) =
            other_members(local).partition(|node| local.is_reachable(*node));
        let (woke, fellows) = (local.real_now, fellows(local));
        // Only the first few are named.
        unreachable.sort_by_key(|node| !fellows.contains(node));
        ask(local, &unreachable, &unreachable, woke, paused_for);
        let round_trip = local.detector.longest_distance() + ROUND_TRIP_SLACK;
        let earliest_end = if unreachable.is_empty() {
            woke
        } else {
            woke + round_trip
        };
        Self {
            woke,
            paused_for,
            earliest_end,
            is_long: true,
            is_second: false,
            spared: 0,
            absentee_was_back: false,
            fellows_heard: BTreeMap::new(),
            last_ran: Time::default(),
            has_unnamed_absentees: unreachable.len() > MAX_ABSENTEES_NAMED,
            awaited,
            overdue: (local.late_check.as_ref())
                .filter(|it| it.is_long)
                .map_or_else(Vec::new, |it| it.awaited.clone()),
            soonest: woke + round_trip,
            unreachable,
            fellows,
            next_ask: woke,
        }
    }

    /// The check to make after a long pause in the middle of this one. There is only one such: a starved node that began
    /// again at every pause would never get through.
    pub fn begin_again(&self, local: &mut Local) -> Option<Self> {
        let paused_for = self.paused_for + (local.real_now - self.woke);
        (!self.is_second).then(|| Self {
            is_second: true,
            ..Self::after_long_pause(local, paused_for)
        })
    }

    /// Takes an answer, to the question asked on waking at `woke`, whose envelope showed nothing wrong. Says whether it was awaited.
    pub fn answered(&mut self, from: NodeId, woke: Time, heard: &[(NodeId, Time)]) -> bool {
        let is_awaited = woke == self.woke && self.awaited.contains(&from);
        if woke == self.woke {
            self.awaited.retain(|node| *node != from);
            self.unreachable.retain(|node| *node != from);
            self.fellows.remove(&from);
            self.absentee_was_back |= !heard.is_empty();
            for &(node, at) in heard.iter().filter(|it| self.fellows.contains(&it.0)) {
                let latest = self.fellows_heard.entry(node).or_default();
                *latest = at.max(*latest);
            }
        }
        is_awaited
    }

    /// Takes a peer's word of when this node's latest numbered message came. It must have sent none since it woke.
    pub fn was_heard(&mut self, woke: Time, at: Time) {
        if woke == self.woke {
            self.last_ran = self.last_ran.max(at);
        }
    }

    /// Asks whoever is due, and returns the finding once there is one.
    pub fn advance(&mut self, local: &mut Local) -> Option<Finding> {
        let is_answered = self.awaited.len() <= self.spared && local.real_now >= self.earliest_end;
        let are_all_overdue = self.is_long
            && local.real_now >= self.soonest
            && self
                .awaited
                .iter()
                .all(|it| self.overdue.binary_search(it).is_ok());
        if is_answered || are_all_overdue || local.real_now - self.woke >= CHECK_PATIENCE {
            return Some(if self.must_catch_up(local.real_now) {
                Finding::MayBeBehind
            } else if self.is_long {
                Finding::LongPause
            } else {
                Finding::Hiccup
            });
        }
        self.ask_if_due(local);
        None
    }

    /// Whether reads must still wait, though the check has had its finding.
    pub fn holds_up_reads(&self, now: Time) -> bool {
        let waited = now - self.woke;
        let may_know_better =
            |node| waited < STRANGERS_PATIENCE || self.is_long || self.fellows.contains(node);
        let is_any_awaited =
            self.awaited.iter().any(may_know_better) || self.awaited_absentees().next().is_some();
        is_any_awaited && waited < READS_PATIENCE
    }

    fn awaited_absentees(&self) -> impl Iterator<Item = &NodeId> {
        // The message that gave `last_ran` may have been slow.
        let slept = self.last_ran.saturating_sub(LONG_PAUSE);
        let has_run = move |node| self.fellows_heard.get(node).is_some_and(|at| *at > slept);
        self.unreachable.iter().filter(move |node| has_run(*node))
    }

    /// Whether a member is silent after a long pause, and the node can catch up without it.
    pub fn must_catch_up(&self, now: Time) -> bool {
        let is_any_silent = (!self.awaited.is_empty() && now - self.woke >= STRANGERS_PATIENCE)
            || (!self.unreachable.is_empty()
                && (self.absentee_was_back || self.has_unnamed_absentees));
        self.is_long && is_any_silent && self.fellows.is_empty()
    }

    /// Whether it takes over from a check that is still holding up reads.
    pub fn is_long(&self) -> bool {
        self.is_long
    }

    pub fn ask_if_due(&mut self, local: &mut Local) {
        if local.real_now >= self.next_ask {
            // Many that do not answer are more likely busy than lost, and must not be kept so.
            let for_all = PAUSE_PER_AWAITED * self.awaited.len() as u32;
            let pause = for_all.min((local.real_now - self.woke) / 2);
            self.next_ask = local.real_now + pause.max(ASK_AGAIN_AFTER);
            ask(
                local,
                &Vec::from_iter(self.awaited.iter().chain(self.awaited_absentees()).copied()),
                &self.unreachable,
                self.woke,
                self.paused_for + (local.real_now - self.woke),
            );
        }
    }

    pub fn next_tick(&self, now: Time) -> Time {
        if now < self.earliest_end {
            self.next_ask.min(self.earliest_end)
        } else if now < self.soonest && !self.overdue.is_empty() {
            self.next_ask.min(self.soonest)
        } else {
            self.next_ask
        }
    }
}

fn other_members(local: &Local) -> impl Iterator<Item = NodeId> {
    local
        .view
        .present()
        .iter()
        .copied()
        .filter(|node| *node != local.me)
}

fn fellows(local: &Local) -> BTreeSet<NodeId> {
    let partitions = local.settings.layout.all_partitions();
    let mut fellows = BTreeSet::new();
    for partition in partitions.filter(|it| local.partitions.of(*it).is_owner) {
        fellows.extend(local.view.ring().owners(partition).iter());
    }
    fellows.remove(&local.me);
    fellows
}

fn ask(
    local: &mut Local,
    peers: &[NodeId],
    absentees: &[NodeId],
    woke: Time,
    paused_for: Duration,
) {
    let sender = Arc::new(local.name.record().clone());
    for &node in peers {
        local.send(
            node,
            Traffic::Gossip,
            WakeMessage::Check {
                sender: sender.clone(),
                woke,
                paused_for,
                absentees: Vec::from_iter(absentees.iter().copied().take(MAX_ABSENTEES_NAMED)),
            },
        );
    }
}
