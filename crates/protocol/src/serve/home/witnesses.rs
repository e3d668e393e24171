//! No dot leaves a node in two histories of one process.
//!
//! A machine that is put back to a memory snapshot, clocks and all, cannot tell. It would issue its next dots again, and
//! nothing can part two writes with one dot afterwards. So dots leave, live or dead, only after a **witness**, a near member on
//! another machine, has acknowledged a later step. The channel acknowledges the steps of only one history.
//!
//! For as long as its memory lasts, each witness has a **series** of its own, with actors that no other uses. Each series that
//! numbers a key adds to its row for good, so a node keeps to the same few witnesses, and is slow to leave one.

use std::time::Duration;

use cartwheel_channel::{Fate, Memory, Position};
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::issuer::Issuer;
use crate::Time;
use crate::serve::{Concern, Peers, Standing, Turn};
use crate::store::Digest;
use crate::timing::serve::{
    ANY_WITNESS_PATIENCE, LATE_ANSWER, SLOWNESS_MEMORY, USUAL_WITNESSES_PATIENCE, WITNESS_PATIENCE,
};

/// A node goes beyond so many only if they are all silent, or late for [`USUAL_WITNESSES_PATIENCE`].
const FEW: usize = 3;
/// With this many, the oldest series of a witness that is not among the few gives way.
const MAX_SERIES: usize = 6;

pub(super) struct Series {
    witness: NodeId,
    /// `None` for the only member of a cluster, which is its own witness.
    memory: Option<Memory>,
    pub issuer: Issuer,
    /// For keys whose rows cannot be read. It is never shown one, so all that it has issued stays outstanding.
    pub blind_issuer: Issuer,
}

/// Vouches for the dots that were issued before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Step {
    position: Position,
    memory: Option<Memory>,
}

impl Step {
    pub fn take(peers: &mut Peers, witness: NodeId) -> Self {
        Self {
            position: peers.channel.step(witness),
            memory: peers.channel.memory(witness),
        }
    }

    pub fn witness(self) -> NodeId {
        self.position.peer()
    }

    pub fn fate(self, peers: &Peers) -> Fate {
        match peers.channel.memory(self.witness()) == self.memory {
            true => peers.channel.fate(self.position),
            false => Fate::Void,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Choice {
    Witness(NodeId),
    /// The usual one is in trouble, and no other has shown itself better.
    Wait,
    /// Nor is any likely to, in time.
    Nobody,
}

#[derive(Default)]
pub(super) struct Witnesses {
    pub series: Vec<Series>,
    /// Best first, with the member list that they were chosen from, and when to choose again.
    few: SmallVec<[NodeId; FEW]>,
    ranked: (Digest, Time),
    usual: Option<NodeId>,
}

impl Witnesses {
    /// For requests that have been waiting for a witness `since` then.
    pub fn choose(&mut self, turn: &mut Turn, since: Time, is_stepping: bool) -> Choice {
        if turn.view.founded && turn.view.present() == [turn.me] {
            return Choice::Witness(turn.me);
        }
        self.rank(turn);
        let (peers, waited) = (&*turn.peers, turn.now - since);
        let is_overdue = is_stepping && waited >= WITNESS_PATIENCE;
        if let Some(usual) = self.usual.filter(|it| is_open(peers, *it) && !is_overdue) {
            return Choice::Witness(usual);
        }

        if self.usual.is_some_and(|it| peers.is_recovering(it)) {
            return Choice::Wait;
        }

        let is_silent = |node: NodeId| peers.link(node) == Standing::Silent;
        let is_lost = self.usual.is_none_or(is_silent);
        let suits = |node: &NodeId| {
            let has_shown_itself = match is_lost {
                true => peers.has_answered_since(*node, since) && !peers.is_recovering(*node),
                // The farther it is, the less time the write has to spare.
                false => {
                    waited + 3 * peers.round_trip(*node) >= WITNESS_PATIENCE
                        && peers.outdoes(*node, since)
                }
            };
            Some(*node) != self.usual
                && is_open(peers, *node)
                && has_shown_itself
                && peers.is_unqueued(*node)
        };
        let others = || (turn.view.present().iter().copied()).filter(|it| *it != turn.me);
        let mut chosen = self.few.iter().copied().find(suits);
        let are_all_late = (self.few.iter()).all(|it| {
            peers.link(*it) != Standing::Prompt || peers.round_trip(*it) > WITNESS_PATIENCE
        });
        if chosen.is_none()
            && ((are_all_late && waited >= USUAL_WITNESSES_PATIENCE)
                || self.few.iter().copied().all(is_silent))
        {
            chosen = others()
                .filter(suits)
                .min_by_key(|it| self.rank_of(turn, *it));
        }
        if let Some(witness) = chosen {
            (self.usual, self.ranked.1) = (chosen, turn.now + SLOWNESS_MEMORY);
            return Choice::Witness(witness);
        }

        let is_alone = are_all_late && (waited >= ANY_WITNESS_PATIENCE || others().all(is_silent));
        if are_all_late {
            if self.few.iter().all(|it| turn.peers.is_worth_a_sweep(*it)) {
                turn.peers.probe_members(Concern::Cut);
            }
            // A large cluster is seldom swept, but the last round has shown who may answer.
            if turn.peers.is_large() && !turn.peers.is_congested() {
                let open = others().filter(|it| is_open(turn.peers, *it));
                for node in Vec::from_iter(open.take(FEW)) {
                    turn.peers.probe(node);
                }
            }
        }
        (self.few.iter().chain(&self.usual)).for_each(|it| turn.peers.probe(*it));
        if is_alone {
            Choice::Nobody
        } else {
            Choice::Wait
        }
    }

    /// The present series with a witness. One that has lost its memory would know nothing of a lost past's steps.
    pub fn series(&mut self, turn: &mut Turn, witness: NodeId) -> &mut Series {
        let memory = turn.peers.channel.memory(witness);
        let open = (self.series.iter()).position(|it| (it.witness, it.memory) == (witness, memory));
        let place = open.unwrap_or_else(|| {
            let mut surplus = (self.series.len() + 1).saturating_sub(MAX_SERIES);
            let is_over = |it: &mut Series| {
                it.witness == turn.me
                    || it.memory != turn.peers.channel.memory(it.witness)
                    || (!self.few.contains(&it.witness) && std::mem::take(&mut surplus) > 0)
            };
            for series in self.series.extract_if(.., is_over) {
                turn.counters.actors_retired += series.issuer.actors() as u64;
            }
            turn.counters.series_begun += 1;
            self.series.push(Series {
                witness,
                memory,
                issuer: Issuer::default(),
                blind_issuer: Issuer::default(),
            });
            self.series.len() - 1
        });
        &mut self.series[place]
    }

    /// Chooses the few again, if that is due, and goes back to the best of them unless it is still in trouble.
    fn rank(&mut self, turn: &mut Turn) {
        if self.ranked.0 == turn.view.digest() && turn.now < self.ranked.1 {
            return;
        }
        self.ranked = (turn.view.digest(), turn.now + SLOWNESS_MEMORY);
        let mut all = Vec::from_iter(turn.view.ring().neighbours(turn.dc, turn.me, &[turn.me]));
        all.sort_by_cached_key(|it| self.rank_of(turn, *it));
        self.few = all.into_iter().take(FEW).collect();

        let Some(&best) = self.few.first() else {
            return self.usual = None;
        };
        let peers = &mut *turn.peers;
        let is_kept = |usual: &NodeId| {
            let is_slow = peers.round_trip(best) > peers.round_trip(*usual) + LATE_ANSWER;
            turn.view.is_present(*usual) && (is_slow || !is_open(peers, best))
        };
        self.usual = self.usual.filter(is_kept).or(Some(best));
        if self.usual != Some(best) {
            peers.probe(best);
        }
    }

    /// The best is the least. One on this node's machine would be put back together with it. In another data center, one that has
    /// a series counts as nearer than it is, so that jitter begins no other.
    fn rank_of(&self, turn: &Turn, member: NodeId) -> (bool, Option<Duration>) {
        let members = turn.view.members();
        let machines = members.get(member).zip(members.get(turn.me));
        if turn.view.dc_of(member) == turn.dc {
            return (
                machines.is_none_or(|(it, me)| it.machine == me.machine),
                None,
            );
        }
        let has_series = self.series.iter().any(|it| it.witness == member);
        let round_trip = turn.peers.channel.round_trip(member);
        let distance = round_trip.map_or(Duration::MAX, |it| match has_series {
            true => it,
            false => it + it / 4 + Duration::from_millis(2),
        });
        (false, Some(distance))
    }
}

fn is_open(peers: &Peers, node: NodeId) -> bool {
    peers.link(node) == Standing::Prompt && peers.channel.session(node).is_some()
}
