//! The votes of one [ballot](super::ballot): whom it asks next, and when it has a [verdict](super::quorum). It knows nothing of rows.

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{NodeId, Owners, Partition};

use super::quorum::{self, Support, Tally, Verdict};
use crate::expiry::{self, Clearance, Evidence, Findings, Machine, Witness, Witnesses};
use crate::membership::Backing;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::{Duty, Poll, Standing, ToReplica, Turn, Vote, Wake};
use crate::timing::read::{
    DEGRADE_AFTER, READINESS_PATIENCE, RECHECK, RING_PATIENCE, TOKEN_PATIENCE,
};
use crate::timing::serve::{ASK_AGAIN_AFTER, LATE_ANSWER};
use crate::{Found, Read, Reads, Time};

/// How far down each data center's preference list to look for a clock.
const CLOCKS_SOUGHT: usize = 16;

/// What reads must have in common to share a ballot. The fields are those of [`Read`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Manner {
    pub r: Option<u8>,
    pub strict: bool,
    pub trusts_clocks: bool,
    pub or_any_copy: bool,
    pub is_hurried: bool,
    pub evidence: Evidence,
}

impl Manner {
    pub fn of(read: &Read) -> Self {
        Self {
            r: read.r.map(|it| it as u8),
            strict: read.strict,
            trusts_clocks: read.trusts_clocks,
            or_any_copy: read.or_any_copy,
            is_hurried: read.is_hurried,
            evidence: read.evidence,
        }
    }
}

/// What the copies of a ballot's only key must yet show. An edit counts as a token of its cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Lack {
    #[default]
    Nothing,
    Token,
    /// It is out of reach if it is on no owner.
    DistantCause,
}

#[derive(Clone)]
pub(crate) struct Canvass {
    pub manner: Manner,
    pub poll: Poll,
    pub began: Time,
    last_heard: Option<Time>,
    has_votes_since: Option<Time>,
    /// Some replica that is fit to answer has answered.
    pub has_copy: bool,
    /// Whether an owner has voted that another owner has lately taken for a member.
    has_vouched_vote: bool,
    /// The most other owners that one voter has spoken for.
    leased_votes: usize,
    has_sought_previous_owners: bool,
    /// Some node has had different votes in its partitions, and has cast the least.
    pub is_mixed: bool,
    pub witnesses: Witnesses,
    /// The time that two clocks were known to have reached before it began.
    agreed_before: Timestamp,
    /// What a sweep could destroy then.
    clearance: Option<Box<Clearance>>,
}

impl Canvass {
    /// For partitions that all have these owners. Only a sweep needs a `clearance`.
    pub fn new(
        turn: &mut Turn,
        id: Id,
        manner: Manner,
        (owners, partitions): (Owners, &[Partition]),
        clearance: Option<Clearance>,
    ) -> Self {
        let r = manner.r.map(usize::from);
        let mut canvass = Self {
            manner,
            poll: Poll::new(turn, id, owners, partitions).with_r(r),
            began: turn.now,
            last_heard: None,
            has_votes_since: None,
            has_copy: false,
            has_vouched_vote: false,
            leased_votes: 0,
            has_sought_previous_owners: false,
            is_mixed: false,
            witnesses: Witnesses::default(),
            agreed_before: turn.agreement.time,
            clearance: clearance.map(Box::new),
        };
        canvass.poll.is_hurried = manner.is_hurried;
        // Any node has a clock, though it may have no copy.
        if manner.evidence != Evidence::None {
            canvass.witnesses =
                Witnesses::needing(expiry::clocks_needed(turn.view, turn.view.replicas()));
            canvass.witnessed(turn, turn.me, turn.witness(manner.evidence));
        }
        canvass
    }

    /// For one key's further rounds, whose replies come under `id`.
    pub fn narrowed(&self, id: Id) -> Self {
        self.with(self.poll.narrowed(id))
    }

    pub fn with(&self, poll: Poll) -> Self {
        Self {
            poll,
            witnesses: self.witnesses.clone(),
            clearance: self.clearance.clone(),
            ..*self
        }
    }

    pub fn note_reply(&mut self, now: Time) {
        self.last_heard = Some(now);
    }

    /// Takes note of a vote, and of the other owners that stand behind it, by having lately taken its sender for a member, or by a lease.
    pub fn count(&mut self, node: NodeId, round: u16, vote: &Vote) {
        self.has_copy |= vote.readiness > Readiness::WriteOnly;
        if self.poll.hear(node, round, Some(vote)) == Readiness::Quorum {
            self.has_vouched_vote |= vote.is_vouched_for;
            self.leased_votes = self.leased_votes.max(vote.leased_votes.into());
        }
    }

    pub fn witnessed(&mut self, turn: &Turn, from: NodeId, witness: Option<Box<Witness>>) {
        if let Some(witness) = witness
            && let Some(machine) = Machine::of(turn.view.members(), from)
        {
            self.witnesses.add(from, machine, witness);
        }
    }

    /// Asks whoever it must, for so many `keys`. `question` is told whether it is for a holder.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        (support, lack, keys): (Support, Lack, usize),
        wake: &mut Wake,
        question: &impl Fn(bool) -> ToReplica,
    ) -> Verdict {
        if let Some(until) = self.poll.rests_until(turn) {
            wake.by(until);
            return Verdict::Wait;
        }
        if self.poll.follow_word(turn) {
            (self.has_vouched_vote, self.leased_votes) = (false, 0);
        }
        self.poll.follow_holders(turn);
        // A lifetime counts from these clocks, and is for lines that a slow read may find only now.
        if self.manner.evidence == Evidence::Clocks && turn.now - self.began > 2 * LATE_ANSWER {
            self.witnessed(turn, turn.me, turn.witness(Evidence::Clocks));
        }
        let mut tally = Tally {
            lacks_backing: support.backing != Backing::Enough,
            owners_are_most: support.owners_are_most,
            has_tokens: lack == Lack::Nothing,
            lacks_only_a_distant_cause: lack == Lack::DistantCause,
            ..self.tally(turn)
        };
        if quorum::is_complete(&tally) {
            let has_caretakers = tally.votes > self.poll.voters().count();
            if has_caretakers {
                self.poll.remember_caretakers(turn);
            }
            let (counters, if_so) = (&mut *turn.counters, |it| keys as u64 * u64::from(it));
            counters.leased_reads += if_so(quorum::is_leased(&tally));
            counters.reads_with_caretakers += if_so(has_caretakers);
            counters.covered_reads += if_so(quorum::counts_cover_twice(&tally));
            return Verdict::Answer;
        }
        // A token's write may reach the near owners before the far ones can answer.
        let awaits_token = tally.has_copy && !tally.has_tokens && tally.age < TOKEN_PATIENCE;
        let next_round = self.next_round(turn, &tally);
        if awaits_token {
            wake.by(next_round);
        }
        // One that was asked as a possible caretaker may have just stopped.
        let awaits_newcomers = self.poll.awaits_newcomers(turn, tally.r);
        let is_idle = self.poll.is_idle() || awaits_newcomers && self.poll.has_idle_owners();
        tally.awaits_ring |= awaits_newcomers
            && tally.is_strict
            && !tally.takes_any_copy
            && tally.age < RING_PATIENCE;
        if (is_idle || awaits_token) && turn.now >= next_round {
            self.poll.repeat(!tally.has_tokens);
        }
        // A founding leaves a dozen holders and previous owners, and without an owner's copy none of them can help.
        let is_too_early = turn.peers.is_founding() && !tally.has_copy && !tally.takes_any_copy;
        self.poll.puts_off_holders = is_too_early;
        self.has_sought_previous_owners |= is_too_early;
        self.ask(turn, &mut tally, question);
        // Owners beyond a new cut fall silent only when it is too late to seek a clock.
        let is_waiting_long =
            !tally.outlook.expects_reply || (tally.has_copy && tally.age >= 2 * LATE_ANSWER);
        let is_stuck = !tally.outlook.expects_first_reply;
        if is_stuck && keys > 1 && self.may_differ_by_partition() {
            return Verdict::Split;
        } else if is_stuck && !quorum::has_votes(&tally) && self.poll.recall_caretakers(turn) {
            self.ask(turn, &mut tally, question);
        } else if is_stuck && !tally.has_copy && !self.has_sought_previous_owners {
            self.has_sought_previous_owners = true;
            self.poll.add_previous_owners(turn);
            self.ask(turn, &mut tally, question);
        } else if is_stuck
            && tally.has_copy
            && !quorum::has_votes(&tally)
            && self.poll.add_caretakers(turn, tally.is_strict)
        {
            self.ask(turn, &mut tally, question);
        } else if is_waiting_long && self.wants_clock(turn) {
            self.add_clock(turn);
            self.ask(turn, &mut tally, question);
        }
        tally.awaits_backing = quorum::awaits_backing(&tally, support.backing);
        // Votes that come late may have crossed a cut as it healed, and the panel's answers are then on their way.
        if tally.lacks_backing && tally.is_strict && quorum::has_votes(&tally) {
            let since = *self.has_votes_since.get_or_insert(turn.now);
            tally.awaits_backing |= turn.now - since < READINESS_PATIENCE;
        }
        let verdict = quorum::verdict(&tally);
        if verdict == Verdict::Wait {
            // A reply wakes the read, and a pong does not.
            let pause = match tally.outlook.expects_first_reply && !tally.wants_witness {
                _ if tally.awaits_backing || !tally.has_tokens => RECHECK,
                true if !tally.is_hurried => DEGRADE_AFTER,
                _ => ASK_AGAIN_AFTER,
            };
            wake.by(turn.now + pause);
        }
        verdict
    }

    /// Whether some of its keys might have a quorum by themselves, or would seek one elsewhere than the others.
    fn may_differ_by_partition(&self) -> bool {
        self.is_mixed
            || !(self.has_copy || self.has_sought_previous_owners)
            || self.poll.is_particular()
    }

    /// When those that have answered may be asked again.
    fn next_round(&self, turn: &Turn, tally: &Tally) -> Time {
        let pause = |heard: Time| match tally.has_tokens {
            // Every read waits while a large cluster starts.
            true if turn.peers.is_large() => {
                (ASK_AGAIN_AFTER.max(2 * (heard - self.began))).min(DEGRADE_AFTER / 2)
            }
            true => ASK_AGAIN_AFTER,
            false => RECHECK,
        };
        (self.last_heard).map_or(self.began, |heard| heard + pause(heard))
    }

    fn ask(&mut self, turn: &mut Turn, tally: &mut Tally, question: &impl Fn(bool) -> ToReplica) {
        let votes = match self.counts_on_lease(turn, tally) {
            true => 1,
            false => quorum::owners_wanted(tally),
        };
        tally.outlook = self.poll.ask(turn, votes, question);
    }

    /// What has come so far. It says nothing yet of tokens, or of the replies that are awaited.
    fn tally(&self, turn: &Turn) -> Tally {
        let Self { manner, poll, .. } = self;
        Tally {
            r: poll.quorum(manner.r.map(usize::from)),
            has_sole_owners_vote: poll.has_sole_owners_vote(turn),
            awaits_ring: poll.has_met_another_ring && turn.now - self.began < RING_PATIENCE,
            owners: poll.owners.len(),
            is_strict: manner.strict,
            trusts_clocks: manner.trusts_clocks,
            takes_any_copy: manner.or_any_copy,
            is_hurried: manner.is_hurried,
            age: turn.now - self.began,
            votes: poll.votes(turn),
            has_vouched_vote: self.has_vouched_vote,
            leased_votes: self.leased_votes,
            is_covered: manner.evidence != Evidence::Sweep && poll.is_covered(turn),
            needs_evidence: manner.evidence != Evidence::None,
            has_copy: self.has_copy,
            awaits_holders: poll.awaits_holders(turn.peers),
            wants_witness: self.wants_clock(turn),
            ..Tally::default()
        }
    }

    /// Whether the read goes by the time, and has no two clocks that settle it.
    fn wants_clock(&self, turn: &Turn) -> bool {
        let age = turn.now - self.began;
        self.manner.evidence != Evidence::None
            && (self.witnesses.clocks(age)).is_none_or(|clocks| !clocks.are_close(age))
    }

    /// Whether to ask only the owner in this data center, which is expected to answer under a lease.
    /// If it has none, little time is lost.
    fn counts_on_lease(&self, turn: &Turn, tally: &Tally) -> bool {
        let is_near = |it: &NodeId| {
            turn.view.dc_of(*it) == turn.dc
                && turn.peers.standing(*it, Duty::Reading) == Standing::Prompt
        };
        turn.settings.reads == Reads::Local
            && quorum::may_use_leases(tally)
            && (self.poll.owners.iter()).all(|it| !self.poll.has_replied(*it))
            && self.poll.owners.iter().any(is_near)
    }

    /// The owners have not settled the time, so the nearest member on another machine is asked.
    fn add_clock(&mut self, turn: &Turn) {
        let standing = |node: &NodeId| turn.peers.standing(*node, Duty::Reading);
        let (partition, ring) = (self.poll.first_partition(), turn.view.ring());
        let likely = (0..turn.view.count_dcs())
            .flat_map(|dc| ring.preference_list(dc, partition).take(CLOCKS_SOUGHT));
        let is_of_use = |node: &NodeId| {
            standing(node) != Standing::Silent
                && !self.poll.has_replied(*node)
                && Machine::of(turn.view.members(), *node)
                    .is_some_and(|it| !self.witnesses.has_heard(it))
        };
        let best = likely.filter(is_of_use).min_by_key(|node| {
            (
                standing(node),
                turn.view.dc_of(*node) != turn.dc,
                turn.peers.distance(*node),
            )
        });
        if let Some(node) = best.filter(|_| turn.now - self.began < DEGRADE_AFTER) {
            self.poll.add(node);
        }
    }

    /// The time before which the read has seen every saved renewal.
    fn horizon(&self) -> Option<Timestamp> {
        let has_voted = |(node, run): &(NodeId, Option<Id>)| {
            self.poll.readiness(*node) == Readiness::Quorum && self.witnesses.run_of(*node) == *run
        };
        let Clearance { horizon, voters } = self.clearance.as_deref()?;
        voters.iter().all(has_voted).then_some(*horizon)
    }

    /// All that expiry must know of these votes. It is the same for every key.
    pub fn footing(&self, turn: &Turn) -> Footing {
        let (owners, tally) = (self.poll.owners.len(), self.tally(turn));
        let is_covered = quorum::counts_cover_twice(&tally);
        Footing {
            is_majority: is_covered || tally.votes > owners.min(turn.view.replicas()) / 2,
            missed_a_holder: (is_covered || turn.settings.reads == Reads::Local)
                && self.poll.voters().count() < owners,
            evidence: self.manner.evidence,
            own_clock: turn.own_clock(),
            estimate: (self.manner.evidence == Evidence::Clocks).then(|| turn.time().time),
            agreed_before: self.agreed_before,
            horizon: self.horizon().unwrap_or_default(),
            is_followed: turn.store.feed.wants(false),
            is_traced: turn.settings.are_removals_traced(),
        }
    }
}

/// The fields are those of [`Findings`].
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    is_majority: bool,
    missed_a_holder: bool,
    pub evidence: Evidence,
    own_clock: Timestamp,
    /// The node's best guess at the time, if the read has asked for clocks.
    estimate: Option<Timestamp>,
    agreed_before: Timestamp,
    horizon: Timestamp,
    is_followed: bool,
    is_traced: bool,
}

impl Footing {
    /// Whether a deadline has passed by this node's clock, and the read has sought a second one in vain.
    pub fn lacks_a_clock(self, found: &Found) -> bool {
        let estimate = self.estimate.filter(|_| found.moment.clocks.is_none());
        estimate.is_some_and(|it| {
            expiry::expires_between(&found.decoded, self.agreed_before, it.min(self.own_clock))
        })
    }

    /// What is to be done about the deadline, if any, in what a read has found. It has the `copies` only if they differ.
    pub fn judge(self, found: &Found, copies: &[Row]) -> expiry::Verdict {
        expiry::judge(&Findings {
            row: &found.decoded,
            copies,
            is_degraded: found.degraded,
            misses_an_owner: found.moment.misses_an_owner,
            is_majority: self.is_majority,
            missed_a_holder: self.missed_a_holder,
            evidence: self.evidence,
            own_clock: self.own_clock,
            agreed_before: self.agreed_before,
            clocks: found.moment.clocks,
            horizon: self.horizon,
            is_followed: self.is_followed,
            is_traced: self.is_traced,
        })
    }
}
