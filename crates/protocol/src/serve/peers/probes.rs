//! Finding out about peers before a request needs them.

use std::ops::Bound;
use std::time::Duration;

use cartwheel_channel::{HANDFUL, PROBE_IN_A_CROWD};
use cartwheel_ring::NodeId;

use super::{Duty, Peer, Peers, Standing};
use crate::Time;
use crate::health::Slowdown;
use crate::serve::{Audience, Concern, Item, Request, ToReplica};
use crate::timing::serve::{
    HAIL_PAUSE, LATE_ANSWER, PATIENCE, PROBE_PAUSE, RECALL_PAUSE, REJOIN, SLOWNESS_MEMORY,
};

/// A strained node's upkeep is so many times slower.
const STRETCH: u32 = 8;
/// Two such syncs take the rest of a write's bound, once its patience has ended.
const SLOW_STORE: Duration = Duration::from_millis(300);
const OUTPOSTS_TERM: Duration = Duration::from_secs(10);
const SWAMPED: Duration = Duration::from_secs(2);
const SWEPT_AT_ONCE: usize = 100;
const EVIDENCE_PER_MEMBER: Duration = Duration::from_millis(2);

/// Between two rounds of so many members. A full link makes every node want one, so the members beyond a handful get only
/// 25 probes a second for a delay and 50 for a cut, however many writes wait. The first round of a fault waits for nothing.
fn pause_between_sweeps(concern: Concern, members: usize) -> Duration {
    let each = match concern {
        Concern::Delay => Duration::from_millis(40),
        Concern::Cut => Duration::from_millis(20),
    };
    PROBE_PAUSE + each * members.saturating_sub(HANDFUL) as u32
}

/// When the next round may be, by concern.
#[derive(Default)]
pub(super) struct NextSweep([Time; 2]);

impl NextSweep {
    /// Slow writes are common, so their rounds hardly put off that for a cut.
    fn put_off(&mut self, cause: Concern, members: usize, now: Time) {
        for concern in [Concern::Delay, Concern::Cut] {
            let pause = match concern <= cause {
                true => pause_between_sweeps(concern, members),
                false => PROBE_PAUSE,
            };
            let next = &mut self.0[concern as usize];
            *next = (*next).max(now + pause);
        }
    }
}

impl Peer {
    fn last_round_trip(&self) -> Duration {
        self.answered - self.reached
    }

    /// Whether it may be probed or alarmed now. One that is far may be so for a queue, at either end, which they would keep full.
    /// So it gets one in a round trip.
    fn take_trouble(&mut self, now: Time) -> bool {
        let may = !self.is_far || now - self.troubled >= self.last_round_trip();
        if may && self.is_far {
            self.troubled = now;
        }
        may
    }
}

impl Peers {
    /// Whether asking every member something is dear.
    pub fn is_large(&self) -> bool {
        self.members > HANDFUL
    }

    /// Whether this node's link may be full, as it is at a founding or a rejoin. Every peer then looks late, and asking around
    /// would only keep it so.
    pub fn is_congested(&self) -> bool {
        self.channel.is_congested(self.now)
            || self.now < self.rejoins_until
            || (self.is_large() && self.now < self.list_grows_until + REJOIN)
    }

    /// Whether most members of a large cluster are silent.
    pub fn is_on_a_small_side(&self) -> bool {
        self.is_large() && 2 * self.silent.len() > self.members
    }

    /// Whether most of the members in reach have lately answered without a queue, so that a few late ones are no sign of an overload.
    /// In a large cluster only a round of them all can show that, so the finding stands until there may be another.
    pub fn are_most_calm(&mut self, members: &[NodeId]) -> bool {
        let (now, (next_look, until)) = (self.now, self.calm);
        if self.is_large() && now >= next_look.max(until) {
            self.calm.0 = now + LATE_ANSWER;
            let most = members.len().saturating_sub(self.silent.len()) / 2 + 1;
            if self.has_steady(most, members, now.saturating_sub(SLOWNESS_MEMORY)) {
                self.calm.1 = self.next_search.max(now) + PATIENCE;
            }
        }
        !self.is_large() || now < self.calm.1
    }

    /// Whether a write that turns to it at the end of its patience can be expected to keep its bound.
    pub fn stores_in_time(&self, node: NodeId) -> bool {
        let is_quick = |it: &Peer| it.debts.stores_in(self.now) < SLOW_STORE;
        self.standing(node, Duty::Storing) <= Standing::Late
            && !self.has_been_late_for(node, SLOW_STORE)
            && self.records.get(&node).is_none_or(|it| is_quick(it))
    }

    /// Up to `count` members that take the writes for which an owner and its stand-ins are too slow. They are the first `candidates` that
    /// have shown no sign of trouble. One that gets into any keeps its place until their term ends.
    pub fn outposts(
        &mut self,
        anchor: NodeId,
        count: usize,
        candidates: impl Iterator<Item = NodeId>,
    ) -> &[NodeId] {
        let now = self.now;
        let current = self.outposts.remove(&anchor).filter(|(_, end)| now < *end);
        let (mut chosen, end) = current.unwrap_or_default();
        let is_sound = |it: &NodeId| {
            self.stores_promptly(*it)
                && self.is_unqueued(*it)
                && self.has_been_steady(*it, SLOWNESS_MEMORY)
                && !chosen.contains(it)
        };
        let missing = count.saturating_sub(chosen.len());
        let more = Vec::from_iter(candidates.filter(is_sound).take(missing));
        let end = if chosen.is_empty() {
            now + OUTPOSTS_TERM
        } else {
            end
        };
        chosen.extend(more);
        &self.outposts.entry(anchor).or_insert((chosen, end)).0
    }

    /// Whether a link has stayed full for so long that all upkeep is to be slower.
    pub fn is_strained(&self) -> bool {
        self.channel.is_strained(self.now)
    }

    /// The present pause between two rounds of some upkeep.
    pub fn stretched(&self, usual: Duration) -> Duration {
        usual * if self.is_strained() { STRETCH } else { 1 }
    }

    /// Whether a peer that is not prompt has been so for long enough to have every member probed. A full link makes all peers late,
    /// and a sweep then fills others. So the more members there are, the longer it must have answered nothing at all.
    pub fn is_worth_a_sweep(&self, node: NodeId) -> bool {
        let needed = EVIDENCE_PER_MEMBER * self.members.saturating_sub(SWEPT_AT_ONCE) as u32;
        self.link(node) == Standing::Silent || self.channel.unanswered_for(node, self.now) >= needed
    }

    /// Whether the channel is probing the peer, as slowly as hundreds of others may be. Pings would undo that.
    pub fn is_awaited_by_a_crowd(&self, node: NodeId) -> bool {
        self.channel.is_in_crowd(node) && self.link(node) != Standing::Prompt
    }

    /// Makes the peer show whether it answers. The channel goes on probing one that does not.
    pub fn probe(&mut self, node: NodeId) {
        let (now, me) = (self.now, self.me);
        let pause = if self.channel.is_in_crowd(node) {
            PROBE_IN_A_CROWD
        } else {
            PROBE_PAUSE
        };
        let peer = self.record(node);
        if node == me || now < peer.next_probe || !peer.take_trouble(now) {
            return;
        }
        (peer.next_probe, peer.is_probed) = (now + pause, true);
        match peer.link {
            Standing::Prompt => _ = self.channel.step(node),
            _ => self.channel.call(node),
        }
    }

    /// Has every member probed, as the turn ends or soon after, unless it is too soon for that.
    pub fn probe_members(&mut self, concern: Concern) {
        self.probe_audience(concern, Audience::Everybody);
    }

    pub(in crate::serve) fn probe_audience(&mut self, concern: Concern, audience: Audience) {
        let due = &mut self.concern[audience as usize];
        *due = Some(concern).max(*due);
    }

    /// Whether the channel would have taken such a round trip for silence.
    pub fn passes_for_silence(&self, node: NodeId, round_trip: Duration) -> bool {
        round_trip > self.channel.patience(node)
    }

    /// Whether its last answer took seconds. That is mostly a queue, at either end, which work of no use must not keep full.
    pub fn is_swamped(&self, node: NodeId) -> bool {
        (self.records.get(&node)).is_some_and(|it| it.last_round_trip() >= SWAMPED)
    }

    /// Whether it has answered nothing promptly since then.
    pub fn has_been_far_since(&self, node: NodeId, time: Time) -> bool {
        (self.records.get(&node)).is_none_or(|it| it.is_far || it.answered < time)
    }

    /// Links have slowed since the channel last used them. They get the patience for that at once, and are all measured afresh.
    pub fn follow_slowdown(&mut self, slowdown: Slowdown, members: &[NodeId]) {
        let Slowdown {
            round_trip,
            since,
            only,
        } = slowdown;
        for &node in only.as_ref().map_or(members, std::slice::from_ref) {
            let peer = self.record(node);
            let is_near = !peer.is_far && peer.reached > since;
            if node == self.me || is_near {
                continue;
            }
            self.channel.presume_round_trip(node, round_trip, self.now);
            let waited = self.channel.unanswered_for(node, self.now);
            if self.link(node) == Standing::Silent
                && !waited.is_zero()
                && waited < self.channel.patience(node)
            {
                self.judge(node, Standing::Late);
                self.call_again(node);
            }
        }
        self.probe_members(Concern::Delay);
    }

    pub fn sweep(&mut self, members: &[NodeId]) {
        self.members = members.len();
        for audience in [Audience::Followers, Audience::Everybody] {
            self.sweep_audience(members, audience);
        }
    }

    fn sweep_audience(&mut self, members: &[NodeId], audience: Audience) {
        let concern = self.concern[audience as usize].take();
        let Some(concern) = concern.filter(|_| !self.is_congested()) else {
            return;
        };
        // A write that is short for a delay goes to prompt disks. So when all are slow, a large cluster is spared every round.
        let is_slow = self.standing(self.me, Duty::Storing) != Standing::Prompt;
        if concern == Concern::Delay && is_slow && self.is_large() {
            return;
        }
        let due = self.next_sweep[audience as usize].0[concern as usize];
        if self.now < due {
            return self.concern[audience as usize] =
                (due - self.now <= PROBE_PAUSE).then_some(concern);
        }
        let members = Vec::from_iter(
            members
                .iter()
                .copied()
                .filter(|it| self.is_in(audience, *it)),
        );
        self.next_sweep[audience as usize].put_off(concern, members.len(), self.now);
        let now = self.now;
        for node in members {
            let is_due =
                |peer: &mut Box<Peer>| peer.link == Standing::Prompt && peer.take_trouble(now);
            if self.records.get_mut(&node).is_none_or(is_due) {
                self.channel.step_in_bulk(node);
            }
        }
    }

    /// Has a peer probe an audience, unless it is too soon for that.  One of a crowd may do so only seldom.
    pub(in crate::serve) fn alarm(&mut self, node: NodeId, concern: Concern, audience: Audience) {
        let (now, me) = (self.now, self.me);
        let is_dear = self.channel.is_in_crowd(node) || audience == Audience::Everybody;
        let members = if is_dear { self.members } else { 0 };
        let peer = self.record(node);
        if node == me {
            self.probe_audience(concern, audience);
        } else if now >= peer.next_alarm[audience as usize].0[concern as usize]
            && peer.take_trouble(now)
        {
            peer.next_alarm[audience as usize].put_off(concern, members, now);
            self.send(node, Item::Alarm(concern, audience));
        }
    }

    /// Has every member write to its disk, which shows who is prompt at that. Says whether it was time to.
    pub fn search(&mut self, members: &[NodeId]) -> bool {
        let is_due = self.now >= self.next_search && !self.is_congested();
        if is_due {
            self.next_search = self.now + 2 * pause_between_sweeps(Concern::Cut, members.len());
            members.iter().for_each(|node| self.try_disk(*node));
        }
        is_due
    }

    /// Has one do so. No request waits for its reply, so it is not watched.
    pub fn try_disk(&mut self, node: NodeId) {
        let due = self.record(node).next_trial;
        if due <= self.now
            && !self.owes(node, Duty::Storing)
            && self.standing(node, Duty::Untimed) == Standing::Prompt
        {
            self.record(node).next_trial = self.now + 2 * PROBE_PAUSE;
            self.note_debt(node, Duty::Storing, self.roll);
            let sync = Request::Replica(ToReplica::Sync);
            self.send(node, Item::Request(self.roll, sync));
        }
    }

    /// Work keeps away from a slow link, so nothing else would show that it has recovered.
    pub(super) fn time_laggards_again(&mut self) {
        if self.now - self.retimed >= 5 * pause_between_sweeps(Concern::Delay, self.laggards.len())
        {
            self.retimed = self.now;
            self.laggards.retain(|it| !self.silent.contains(it));
            for node in &self.laggards {
                let peer = self.records.get_mut(node).expect("it has answered");
                if self.now - peer.retimed >= peer.last_round_trip() {
                    peer.retimed = self.now;
                    self.channel.call(*node);
                }
            }
            // Another slow answer brings one back.
            self.laggards.retain(|it| self.records[it].is_far);
        }
    }

    /// A strained node probes two more of the silent for each that answers. So it soon finds them all if the link has room again,
    /// and stops if it has not.
    pub(super) fn hail_two_more(&mut self) {
        let after = (Bound::Excluded(self.recalled), Bound::Unbounded);
        let in_turn = (self.silent.range(after)).chain(self.silent.range(..=self.recalled));
        for &node in in_turn.take(2) {
            self.channel.hail(node);
            self.recalled = node;
        }
    }

    /// Strain must not slow the probes that keep reads right: those of a holder, of a member that has been asked what it holds, and
    /// of one that this node could not tell. Call at each beat.
    pub(in crate::serve) fn hail_for_reads(&mut self, is_untold: impl Fn(NodeId) -> bool) {
        if !self.is_strained() {
            return;
        }
        let [shortest, longest] = HAIL_PAUSE;
        for &node in &self.silent {
            let peer = self.records.get_mut(&node).expect("it has been judged");
            if self.now >= peer.next_hail
                && (peer.called.is_some() || self.holders.has(node) || is_untold(node))
            {
                // Those that fell silent together are not to be probed together for ever.
                let lot = u32::from((node.0 ^ self.me.0) as u8);
                peer.next_hail = self.now + shortest + (longest - shortest) * lot / 256;
                self.channel.hail(node);
            }
        }
    }

    /// For when a cut may have healed, or a write needs it to have. It calls a handful, in turn, whatever the strain.
    pub(in crate::serve) fn recall_the_silent(&mut self) {
        if self.now >= self.next_recall && !self.is_congested() {
            self.next_recall = self.now + RECALL_PAUSE;
            let (after, before) = (self.recalled.., ..self.recalled);
            let in_turn = self.silent.range(after).chain(self.silent.range(before));
            let is_strained = self.is_strained();
            for &node in in_turn.take(HANDFUL) {
                self.channel.call(node);
                if is_strained {
                    self.channel.hail(node);
                }
                self.recalled = node;
            }
        }
    }
}
