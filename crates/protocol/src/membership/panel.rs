//! Making sure that most of the cluster knows of no removal that this node has missed.
//!
//! Two owners that are removed or replaced while they are cut off go on voting, and their votes look like any others to
//! a member that is cut off with them. So a node that has reason to think itself cut off trusts a quorum
//! only if most of its **panel** has lately agreed with it on who has been ousted. No successor votes until
//! [`FENCE_DELAY`](crate::timing::identity::FENCE_DELAY) after an ousting, which is longer than such an answer counts.
//!
//! The panel is the whole of a small cluster, and a sample of a large one, which a [count of heads](super::headcount) corrects.
//! Each data center that counts toward N has the same weight.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::headcount::Headcount;
use super::{View, ping};
use crate::Time;
use crate::local::Local;
use crate::message::Greeting;
use crate::time::millis;
use crate::timing::identity::VOUCH_LIFE;

/// With one data center of three down, three more of the panel may be before heads must be counted.
pub(super) const SEATS_PER_DC: usize = 7;
/// Seats' weights are rounded down, by far less than any member's share.
const WEIGHT_OF_DC: usize = 1 << 40;
/// How long a random ping that is not answered in time counts as a sign of a cut.
const DOUBT_LIFE: Duration = millis(3000);
const ASK_INTERVAL: Duration = millis(250);
/// One that has just come back is asked within this time.
const LOOK_INTERVAL: Duration = millis(2);
/// A link may pass requests and lose every ping.
const PATIENCE: Duration = millis(20_000);

/// Whether a quorum can be trusted to be of the present owners.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Backing {
    Enough,
    Awaited,
    Lacking,
}

struct Seat {
    node: NodeId,
    weight: usize,
    /// When the latest ping was sent that it has answered, and whether it agreed.
    answered: Option<(Time, bool)>,
    next_ask: Time,
}

#[derive(Default)]
pub(crate) struct Panel {
    /// This node has one, if its data center counts.
    seats: Vec<Seat>,
    /// That of the whole cluster. The members that were away at the last count are in no seat's.
    whole_weight: usize,
    pub(super) headcount: Headcount,
    /// Most of the panel has agreed in answer to pings that were sent at this time or later.
    agreed: Option<Time>,
    /// Pings from before this do not count, because the node has been paused since.
    woke: Time,
    last_random_ping: Option<(NodeId, Time)>,
    doubt_ends: Time,
    next_ask: Time,
}

impl Panel {
    /// Each node begins with itself, so that they do not all ask the same members.
    pub fn follow(&mut self, view: &View, me: NodeId) {
        let (before, after) =
            (view.present()).split_at(view.present().partition_point(|it| *it < me));
        let old = std::mem::take(&mut self.seats);
        self.whole_weight = 0;
        for dc in view.datacenters().counted() {
            let size = view.size_of_dc(dc);
            let is_away = |it: &NodeId| size > SEATS_PER_DC && self.headcount.away.contains(it);
            let members =
                (after.iter().chain(before)).filter(|it| view.dc_of(**it) == dc && !is_away(it));
            let there = members.clone().count();
            let seats = there.min(SEATS_PER_DC);
            self.whole_weight += WEIGHT_OF_DC * size.min(1);
            self.seats.extend(members.take(seats).map(|&node| {
                Seat {
                    node,
                    weight: WEIGHT_OF_DC / size * there / seats,
                    answered: old
                        .iter()
                        .find(|it| it.node == node)
                        .and_then(|it| it.answered),
                    next_ask: old
                        .iter()
                        .find(|it| it.node == node)
                        .map_or(Time::default(), |it| it.next_ask),
                }
            }));
        }
    }

    /// A count has changed the seats, so what the earlier ones agreed to no longer holds.
    pub(super) fn follow_count(&mut self, view: &View, me: NodeId) {
        self.follow(view, me);
        self.agreed = self.agreement(me);
    }

    /// As [`Self::agreed`], by the present seats.
    fn agreement(&self, me: NodeId) -> Option<Time> {
        let times = self.seats.iter().filter_map(|seat| Some(seat.answered?.0));
        let is_agreed =
            |since: &Time| self.is_most(|it| it.node == me || it.has_agreed_since(*since));
        times.filter(is_agreed).max()
    }

    pub fn reset_after_pause(&mut self, now: Time) {
        (self.agreed, self.woke) = (None, now);
        self.seats.iter_mut().for_each(|seat| seat.answered = None);
    }

    pub(super) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().map(|it| it.node)
    }

    pub fn is_mostly(&self, nodes: &[NodeId]) -> bool {
        self.is_most(|seat| nodes.contains(&seat.node))
    }

    fn is_most(&self, includes: impl Fn(&Seat) -> bool) -> bool {
        let weigh = |seat: &Seat| seat.weight;
        let included: usize = self.seats.iter().filter(|it| includes(it)).map(weigh).sum();
        2 * included > self.whole_weight
    }
}

impl Seat {
    fn has_agreed_since(&self, since: Time) -> bool {
        self.answered
            .is_some_and(|(sent, agrees)| agrees && sent >= since)
    }
}

impl Local {
    /// Call as each random ping is sent. The last one has had its time.
    pub fn note_random_ping(&mut self, node: NodeId) {
        let last = self.panel.last_random_ping.replace((node, self.now));
        // A busy peer nearly always owes some reply, so only silence ever since the ping counts.
        let is_unanswered = |(last, sent): (NodeId, Time)| {
            self.detector.silence(last, self.now) >= self.now - sent.max(self.panel.woke)
                || self.is_down(last)
        };
        let was_missed = last.is_some_and(is_unanswered);
        self.panel.headcount.note_random_ping(was_missed);
        if was_missed {
            self.panel.doubt_ends = self.now + DOUBT_LIFE;
        }
    }

    pub fn note_pong(&mut self, from: NodeId, pong: &Greeting) {
        let (panel, sent) = (&mut self.panel, pong.sent);
        if let Some(seat) = panel.seats.iter_mut().find(|seat| seat.node == from)
            && panel.woke <= sent
            && sent <= self.now
        {
            let agrees = pong.ousted == self.view.ousted();
            seat.answered = seat.answered.max(Some((sent, agrees)));
            let (agreed, fresh) = (
                panel.agreement(self.me),
                Some(self.now.saturating_sub(VOUCH_LIFE)),
            );
            if panel.agreed < fresh && agreed >= fresh {
                self.peers.note_change();
            }
            panel.agreed = panel.agreed.max(agreed);
        }
    }

    fn may_be_cut_off(&self, owners: &[NodeId]) -> bool {
        self.now < self.panel.doubt_ends || owners.iter().any(|it| self.is_down(*it))
    }

    /// Whether the [note of W](crate::Settings::noted_w) tells of a change of data centers that the member list lacks. A write may then be only
    /// on owners that neither this node nor its panel has heard of.
    pub fn has_outdated_members(&self) -> bool {
        (self.settings.noted_w).is_some_and(|it| it.stage > self.view.datacenters().stage())
    }

    /// Whether so much of the panel is down that it could back no request to these owners. It asks nobody.
    pub fn has_lost_most(&self, owners: &[NodeId]) -> bool {
        self.may_be_cut_off(owners) && !self.is_most_of_panel_up()
    }

    /// For a request that `began` at some time, and may do without some of these owners. It asks the panel if need be.
    pub fn backing(&mut self, owners: &[NodeId], began: Time) -> Backing {
        if self.has_outdated_members() {
            return Backing::Lacking;
        } else if !self.may_be_cut_off(owners) {
            return Backing::Enough;
        }
        // With every owner down there is no quorum to back.
        if owners.is_empty() || owners.iter().any(|it| !self.is_down(*it)) {
            self.ask_panel();
        }
        let since = began.saturating_sub(VOUCH_LIFE);
        let may_agree = |seat: &Seat| {
            let has_objected = seat.answered.is_some_and(|(sent, _)| sent >= began);
            seat.has_agreed_since(since)
                || seat.node == self.me
                || !(has_objected || self.is_down(seat.node))
        };
        if self.panel.agreed >= Some(since) || self.panel.is_most(|it| it.node == self.me) {
            Backing::Enough
        } else if self.now - began < PATIENCE
            && (self.panel.is_most(may_agree) || self.awaits_count())
        {
            Backing::Awaited
        } else {
            Backing::Lacking
        }
    }

    pub fn is_most_of_panel_up(&self) -> bool {
        (self.panel).is_most(|seat| seat.node == self.me || !self.is_down(seat.node))
    }

    /// Before the answers run out, so that a steady flow of reads never waits for them.
    fn ask_panel(&mut self) {
        let half_spent = self.now.saturating_sub(VOUCH_LIFE / 2);
        if self.now < self.panel.next_ask || self.panel.agreed >= Some(half_spent) {
            return;
        }
        // Behind a full link the members of a large cluster come and go, and pinging each would keep it full.
        let pause = if self.peers.is_large() {
            ASK_INTERVAL
        } else {
            LOOK_INTERVAL
        };
        self.panel.next_ask = self.now + pause;
        for place in 0..self.panel.seats.len() {
            let seat @ &Seat { node, .. } = &self.panel.seats[place];
            if self.now >= seat.next_ask
                && node != self.me
                && !seat.has_agreed_since(half_spent)
                && !self.is_down(node)
            {
                let rounds = if self.peers.is_swamped(node) { 8 } else { 1 };
                self.panel.seats[place].next_ask = self.now + ASK_INTERVAL * rounds;
                ping(self, node);
            }
        }
    }
}
