//! No dot leaves a node in two histories of one process.
//!
//! A machine that is put back to a memory snapshot, clocks and all, cannot tell. It would issue its next dots again, and
//! nothing can part two writes with one dot afterwards. So dots leave only after a **witness**, a near member on another machine, has
//! acknowledged a later step. The channel acknowledges the steps of only one history.
//!
//! Each session with a witness has a **series** of its own, with actors that no other uses. Each series that numbers a
//! key adds to its row for good, so a node keeps to the same few witnesses, in the same order.

use cartwheel_channel::SessionId;
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::issuer::Issuer;
use crate::Time;
use crate::serve::{Concern, Standing, Turn};
use crate::store::Digest;
use crate::timing::serve::{LATE_ANSWER, RECALL_PAUSE};

/// A node goes beyond so many only if they are all silent.
const FEW: usize = 3;
/// With this many, the oldest series of a witness that is not among the few gives way.
const MAX_SERIES: usize = 6;

pub(super) struct Series {
    pub witness: NodeId,
    /// `None` for the only member of a cluster, which is its own witness.
    session: Option<SessionId>,
    pub issuer: Issuer,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Choice {
    Witness(NodeId),
    /// None is prompt, and some may be about to be.
    Wait,
    /// Every member is silent. An actor that is drawn for one write needs no witness.
    Nobody,
}

#[derive(Default)]
pub(super) struct Witnesses {
    pub series: Vec<Series>,
    /// Best first, with the member list that they were chosen from, and when to choose again.
    few: SmallVec<[NodeId; FEW]>,
    ranked: (Digest, Time),
    /// Since when the last choice has not been prompt.
    last: Option<NodeId>,
    late_since: Option<Time>,
}

impl Witnesses {
    pub fn choose(&mut self, turn: &mut Turn) -> Choice {
        if turn.view.founded && turn.view.present() == [turn.me] {
            return Choice::Witness(turn.me);
        }
        self.rank(turn);
        let is_open = |turn: &Turn, node| {
            turn.peers.link(node) == Standing::Prompt && turn.peers.channel.session(node).is_some()
        };
        let is_well = self
            .last
            .is_some_and(|it| is_open(turn, it) && turn.view.is_present(it));
        let since = match is_well {
            true => turn.now.saturating_sub(RECALL_PAUSE),
            false => self
                .late_since
                .get_or_insert(turn.now)
                .saturating_sub(LATE_ANSWER / 2),
        };
        // If nobody has answered, the trouble may be this node's own, and another series would gain nothing.
        let suits = |turn: &Turn, node| {
            is_open(turn, node)
                && (Some(node) == self.last || turn.peers.has_answered_since(node, since))
        };
        let is_silent = |turn: &Turn, node| turn.peers.link(node) == Standing::Silent;
        let (view, me) = (turn.view, turn.me);
        let others = || view.present().iter().copied().filter(|it| *it != me);

        let mut chosen = self.few.iter().copied().find(|it| suits(turn, *it));
        if chosen.is_none() && self.few.iter().all(|it| is_silent(turn, *it)) {
            let best = || {
                others()
                    .filter(|it| suits(turn, *it))
                    .min_by_key(|it| rank(turn, *it))
            };
            chosen = self.last.filter(|_| is_well).or_else(best);
        }
        if let Some(witness) = chosen {
            (self.last, self.late_since) = (chosen, None);
            return Choice::Witness(witness);
        }
        self.few.iter().for_each(|it| turn.peers.probe(*it));
        if self
            .few
            .iter()
            .all(|it| turn.peers.link(*it) != Standing::Prompt)
        {
            turn.peers.probe_members(Concern::Cut);
        }
        match others().all(|it| is_silent(turn, it)) {
            true => Choice::Nobody,
            false => Choice::Wait,
        }
    }

    /// The issuer of the present session with a witness. Another session would know nothing of a lost past's steps.
    pub fn issuer(&mut self, turn: &mut Turn, witness: NodeId) -> &mut Issuer {
        let session = turn.peers.channel.session(witness);
        let open = self
            .series
            .iter()
            .position(|it| (it.witness, it.session) == (witness, session));
        let place = open.unwrap_or_else(|| {
            let mut surplus = (self.series.len() + 1).saturating_sub(MAX_SERIES);
            let is_over = |it: &mut Series| {
                it.witness == turn.me
                    || it.session != turn.peers.channel.session(it.witness)
                    || (!self.few.contains(&it.witness) && std::mem::take(&mut surplus) > 0)
            };
            let retired: usize = self
                .series
                .extract_if(.., is_over)
                .map(|it| it.issuer.actors())
                .sum();
            turn.counters.actors_retired += retired as u64;
            turn.counters.series_begun += 1;
            self.series.push(Series {
                witness,
                session,
                issuer: Issuer::default(),
            });
            self.series.len() - 1
        });
        &mut self.series[place].issuer
    }

    fn rank(&mut self, turn: &Turn) {
        if self.ranked.0 != turn.view.digest() || turn.now >= self.ranked.1 {
            self.ranked = (turn.view.digest(), turn.now + RECALL_PAUSE);
            let mut all = Vec::from_iter(turn.view.ring().neighbours(turn.dc, turn.me, &[turn.me]));
            all.sort_by_cached_key(|it| rank(turn, *it));
            self.few = all.into_iter().take(FEW).collect();
        }
    }
}

/// The best is the least. One on this node's machine would be put back together with it.
fn rank(turn: &Turn, member: NodeId) -> (bool, Option<u128>) {
    let members = turn.view.members();
    let machines = members.get(member).zip(members.get(turn.me));
    let is_far = turn.view.dc_of(member) != turn.dc;
    let shares_machine = !is_far && machines.is_none_or(|(it, me)| it.machine == me.machine);
    (shares_machine, is_far.then(|| turn.peers.distance(member)))
}
