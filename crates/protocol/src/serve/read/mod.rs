//! A read: merge what the nodes of a [`Poll`] have, and say so if fewer than R could vote.
//!
//! A coordinator that is itself an owner sends the hash of its own row, so a replica that agrees replies
//! in a few bytes and one that differs replies with its row. Either way it is one round trip.

mod page;
pub(crate) mod quorum;
pub(super) mod receipts;
mod sharing;

use std::sync::Arc;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{NodeId, Owners, Space};
use smallvec::SmallVec;

use self::quorum::{Support, Tally, Verdict};
use self::receipts::Tips;
use self::sharing::Sharing;
use crate::expiry::{self, Clearance, Evidence, Findings, Machine, Witness, Witnesses};
use crate::idempotency::{IdempotencyId, Receipt};
use crate::membership::Backing;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::items::{Copies, Tenure};
use crate::serve::{self, Ask, Duty, Peers, Poll, Standing, ToReplica, Turn, Vote, Wake};
use crate::store::{Digest, Page, PageStart, Parcel};
use crate::timing::read::{DEGRADE_AFTER, RECHECK, RING_PATIENCE, TOKEN_PATIENCE};
use crate::timing::serve::{ASK_AGAIN_AFTER, LATE_ANSWER};
use crate::{Attempts, Found, Moment, Read, Reads, Refusal, Source, Time};

pub(super) use self::page::answer;

/// How far down each data center's preference list to look for a clock.
const CLOCKS_SOUGHT: usize = 16;

/// A node that has answered.
#[derive(Clone)]
struct Answered {
    node: NodeId,
    /// Which of the read's copies it holds.
    copy: Option<usize>,
    /// The same, for a holder whose copy is no answer by itself.
    hints: Option<usize>,
}

/// The merged row, and the owners that lacked some of it.
#[derive(Clone)]
pub(crate) struct Repair {
    pub parcel: Parcel,
    pub behind: SmallVec<[NodeId; 2]>,
}

/// One read, from its first question to its answer.
#[derive(Clone)]
pub(crate) struct Reading {
    pub read: Read,
    /// The dead versions of an object that an earlier attempt learnt of.
    known_dead: Row,
    poll: Poll,
    began: Time,
    /// When those that have answered may be asked again.
    next_round: Time,
    answered: SmallVec<[Answered; 3]>,
    /// The distinct pages that have come. The coordinator's own, if it has one, is the first.
    copies: SmallVec<[Page; 2]>,
    own: Option<Digest>,
    tips: Option<Tips>,
    /// The merge of their rows.
    merged: Option<Arc<Row>>,
    /// The last of them may have stranded an edit.
    may_strand: bool,
    /// The copies that are not fit to answer, if the read will make do with any.
    unfit: Vec<Row>,
    /// The best of those.
    unfit_source: Source,
    /// The size of a page that was beyond the read's `max_bytes`, and so was neither decoded nor kept.
    pub too_large: Option<usize>,
    /// Whether an owner has voted that another owner has lately taken for a member.
    has_vouched_vote: bool,
    /// The most other owners that one voter has spoken for.
    leased_votes: usize,
    has_sought_previous_owners: bool,
    witnesses: Witnesses,
    /// The time that two clocks were known to have reached before the read began.
    agreed_before: Timestamp,
    /// What a sweep could destroy when it began.
    clearance: Option<Box<Clearance>>,
    sharing: Sharing,
    /// The idempotency keys whose receipts it seeks, and those that it has found.
    sought: Vec<IdempotencyId>,
    attempts: Vec<Receipt>,
    /// Once it has ended, for its caller to see to.
    pub repair: Option<Box<Repair>>,
    /// It has ended once, and is only to take in a later copy. The writes in that are on their way to the other owners.
    is_resumed: bool,
    /// If it [lacks one](Self::lacks_a_cause) that may have been saved.
    pub cause: Option<Cause>,
}

/// A request that an edit built on, and that a read of that edit has yet to find.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
    Awaited,
    /// The read is to ask the owners, and then has nothing to wait for.
    OutOfReach,
}

impl Reading {
    /// Only a sweep needs a `clearance`.
    pub fn new(
        turn: &mut Turn,
        id: Id,
        read: Read,
        known_dead: Row,
        clearance: Option<Clearance>,
        sought: Vec<IdempotencyId>,
    ) -> Self {
        let now = turn.now;
        let partition = turn.partition_of(&read.key);
        let (owners, state) = (
            turn.view.ring().owners(partition),
            turn.partitions.of(partition),
        );
        let mut reading = Self {
            poll: Poll::new(turn, id, owners, &[partition]).with_r(read.r),
            read,
            known_dead,
            began: now,
            next_round: now,
            answered: SmallVec::new(),
            copies: SmallVec::new(),
            own: None,
            tips: None,
            merged: None,
            may_strand: false,
            unfit: Vec::new(),
            unfit_source: Source::Fragments,
            too_large: None,
            has_vouched_vote: false,
            leased_votes: 0,
            has_sought_previous_owners: false,
            witnesses: Witnesses::default(),
            agreed_before: turn.agreement.time,
            clearance: clearance.map(Box::new),
            repair: None,
            sharing: Sharing::default(),
            sought,
            attempts: Vec::new(),
            is_resumed: false,
            cause: None,
        };
        // Any node has a clock, though it may have no copy.
        if reading.read.evidence != Evidence::None {
            reading.witnesses =
                Witnesses::needing(expiry::clocks_needed(turn.view, turn.view.replicas()));
            reading.witnessed(turn, turn.me, turn.witness(reading.read.evidence));
        }
        let start = PageStart {
            from: reading.read.page.from,
            unwanted: &unwanted(&reading.read, &reading.known_dead),
        };
        // A copy that is cold is asked for later, like any other owner's.
        if state.is_owner
            && state.readiness > Readiness::WriteOnly
            && !turn.may_be_reverted
            && !turn.store.has_unsynced_expiry(&reading.read.key)
            && let Ok(mut page) = turn.page(&reading.read.key, start)
            && reading.make_room_for(&page)
            && let Ok(row) = turn.store.decode(&reading.read.key, &page.row)
            && let Ok(attempts) = turn.attempts_under(partition, &reading.sought)
        {
            reading.attempts = attempts;
            reading.tips = Tips::of(row.receipts());
            reading.sharing.take_receipts(&mut page);
            reading.merged = Some(row);
            let vote = turn.vote(partition);
            reading.count(turn.me, 0, &vote);
            reading.answered.push(Answered {
                node: turn.me,
                copy: Some(0),
                hints: None,
            });
            reading.own = Some(turn.store.digest_of(&reading.read.key, &page.row));
            reading.copies.push(page);
        }
        reading
    }

    /// Says whether the page may be kept.
    fn make_room_for(&mut self, page: &Page) -> bool {
        self.too_large = self
            .too_large
            .max(Some(page.bytes()).filter(|bytes| *bytes > self.read.max_bytes));
        self.too_large.is_none()
    }

    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, round: u16, reply: serve::Reply) {
        match reply {
            _ if self.sharing.has_begun() => self.hear_in_sharing(turn, from, round, reply),
            serve::Reply::Answer {
                vote,
                page,
                witness,
            } if self.poll.has_turned_to(from) => {
                self.witnessed(turn, from, witness);
                self.found(turn, from, round, &vote, page);
            }
            _ => _ = self.poll.hear(from, round, None),
        }
        self.next_round = turn.now
            + if self.has_tokens() && turn.peers.is_large() {
                // Every read waits while a large cluster starts.
                ASK_AGAIN_AFTER
                    .max(2 * (turn.now - self.began))
                    .min(DEGRADE_AFTER / 2)
            } else if self.has_tokens() {
                ASK_AGAIN_AFTER
            } else {
                RECHECK
            };
    }

    /// This read, which has ended, with the copy that its edit's home has now. That has every write that has had its turn since.
    pub fn resumed(&self, was_degraded: bool, home: NodeId, page: Page) -> Self {
        let rows = (self.copies.iter()).filter_map(|it| Row::decode(&it.row).ok());
        let earlier = Arc::new(rows.fold(Row::default(), |all, it| all.merge(&it)));
        let mut reading = Self {
            is_resumed: true,
            merged: Some(earlier.clone()),
            ..self.clone()
        };
        let later = match reading.make_room_for(&page) {
            true => Row::decode(&page.row).unwrap_or_default(),
            false => return reading,
        };
        let answer = Answered {
            node: home,
            copy: reading.add_copy(page),
            hints: None,
        };
        // A degraded read never leaves out the first.
        reading.answered.retain(|it| it.node != home);
        reading.answered.insert(0, answer);
        (reading.sharing).resume(was_degraded, earlier.receipts(), later.receipts());
        reading
    }

    /// Has further replies come under another id.
    pub fn go_on_as(&mut self, id: Id) {
        self.poll.go_on_as(id);
    }

    /// The hashes of the copies that it has found.
    pub fn digests(&self, store: &crate::store::Store) -> SmallVec<[Digest; 2]> {
        self.copies
            .iter()
            .map(|it| store.digest_of(&self.read.key, &it.row))
            .collect()
    }

    /// The dots that it has found ended, and `node` did not show so. Then the live ones that `node` did not show at all.
    pub fn found_beyond(&self, node: NodeId) -> [Row; 2] {
        let shown = self.answered.iter().find(|it| it.node == node);
        let Some(place) = shown
            .and_then(|it| it.copy.or(it.hints))
            .filter(|_| self.copies.len() > 1)
        else {
            return Default::default();
        };
        let decode = |page: &Page| Row::decode(&page.row).unwrap_or_default();
        let mut rows = Vec::from_iter(self.copies.iter().map(decode));
        let theirs = rows[place].clone();
        let all = Row::merge_all(&mut rows);
        let shown = all.hiding_moves();
        [
            all.ended().without(&theirs.ended()),
            shown.before(&theirs.seen().merge(&shown.ended())),
        ]
    }

    /// To be called when the read ends.
    pub fn end(&self, peers: &mut Peers) {
        self.poll.end(peers);
        self.end_sharing(peers);
    }

    fn found(
        &mut self,
        turn: &mut Turn,
        node: NodeId,
        round: u16,
        vote: &Vote,
        page: Option<Page>,
    ) {
        let receipts = page.iter().flat_map(|it| it.receipts.values());
        let is_sought = |it: &&Receipt| self.sought.contains(&it.request.id);
        self.attempts.extend(receipts.filter(is_sought).cloned());
        let is_fit = vote.readiness > Readiness::WriteOnly;
        let is_wanted = is_fit || self.poll.is_holder(node);
        let copy = match page {
            Some(page) if !self.make_room_for(&page) => None,
            Some(page) if is_wanted => self.add_copy(page),
            Some(page) => {
                self.unfit.push(Row::decode(&page.row).unwrap_or_default());
                None
            }
            None => self.own.filter(|_| is_wanted).map(|_| 0),
        };
        if is_wanted && copy.is_none() {
            self.poll.hear(node, round, None);
            return;
        }
        if !is_fit && vote.tenure == Tenure::MovedIn {
            self.unfit_source = Source::OldDisk;
        }
        if vote.readiness < Readiness::Quorum && self.poll.owners.contains(&node) {
            turn.peers.found_catching_up(node);
        }
        self.count(node, round, vote);
        // A holder's copy adds to the owners' copies, and is no answer by itself.
        let (copy, hints) = if is_fit { (copy, None) } else { (None, copy) };
        match self.answered.iter_mut().find(|it| it.node == node) {
            Some(earlier) => (earlier.copy, earlier.hints) = (copy.or(earlier.copy), hints),
            None => self.answered.push(Answered { node, copy, hints }),
        }
        if std::mem::take(&mut self.may_strand) {
            let shown = |it: &Answered| Some((it.node, &self.copies[it.copy.or(it.hints)?]));
            turn.set_aside_stranded(&self.read.key, self.answered.iter().filter_map(shown));
        }
    }

    /// Takes note of a vote, and of the other owners that stand behind it, by having lately taken its sender for a member, or by a lease.
    fn count(&mut self, node: NodeId, round: u16, vote: &Vote) {
        if self.poll.hear(node, round, Some(vote)) == Readiness::Quorum {
            self.has_vouched_vote |= vote.is_vouched_for;
            self.leased_votes = self.leased_votes.max(vote.leased_votes.into());
        }
    }

    fn add_copy(&mut self, mut page: Page) -> Option<usize> {
        self.sharing.take_receipts(&mut page);
        if let Some(known) = self.copies.iter().position(|copy| copy.row == page.row) {
            return Some(known);
        }
        let row = Row::decode(&page.row).ok()?;
        self.may_strand = self.merged.as_ref().is_some_and(|it| it.may_strand(&row));
        self.merged = Some(Arc::new(match &self.merged {
            Some(merged) => merged.merge(&row),
            None => row,
        }));
        self.copies.push(page);
        Some(self.copies.len() - 1)
    }

    pub fn witnessed(&mut self, turn: &Turn, from: NodeId, witness: Option<Box<Witness>>) {
        if let Some(witness) = witness
            && let Some(machine) = Machine::of(turn.view.members(), from)
        {
            self.witnesses.add(from, machine, witness);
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

    /// What is to be done about the deadline, if any, in what the read has found.
    pub fn judge_expiry(&self, turn: &Turn, found: &Found) -> expiry::Verdict {
        let differing = self.copies.iter().filter(|_| self.copies.len() > 1);
        let copies: Vec<Row> = differing
            .filter_map(|copy| Row::decode(&copy.row).ok())
            .collect();
        let votes = self.poll.voters().count();
        let is_covered = quorum::counts_cover_twice(&self.tally(turn));
        expiry::judge(&Findings {
            row: &found.decoded,
            copies: &copies,
            is_degraded: found.degraded,
            misses_an_owner: found.moment.misses_an_owner,
            is_majority: is_covered
                || self.poll.votes(turn) > self.poll.owners.len().min(turn.view.replicas()) / 2,
            missed_a_holder: (is_covered || turn.settings.reads == Reads::Local)
                && votes < self.poll.owners.len(),
            evidence: self.read.evidence,
            own_clock: turn.own_clock(),
            agreed_before: self.agreed_before,
            clocks: found.moment.clocks,
            horizon: self.horizon().unwrap_or_default(),
            is_followed: turn.store.feed.wants(false),
            is_traced: turn.settings.are_removals_traced(),
        })
    }

    /// Returns the outcome, once there is one.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        support: Support,
        wake: &mut Wake,
    ) -> Option<Result<Found, Refusal>> {
        if self.is_resumed || self.sharing.has_begun() {
            return self.conclude(turn, wake);
        }
        self.poll.follow_holders(turn);
        let mut tally = self.tally(turn);
        let backing = support.backing;
        tally.lacks_backing = backing != Backing::Enough;
        tally.owners_are_most = support.owners_are_most;
        if quorum::is_complete(&tally) {
            turn.counters.leased_reads += u64::from(quorum::is_leased(&tally));
            turn.counters.reads_with_caretakers +=
                u64::from(tally.votes > self.poll.voters().count());
            turn.counters.covered_reads += u64::from(quorum::counts_cover_twice(&tally));
            return self.conclude(turn, wake);
        }
        // A token's write may reach the near owners before the far ones can answer.
        let awaits_token = tally.has_copy && !tally.has_tokens && tally.age < TOKEN_PATIENCE;
        if awaits_token {
            wake.by(self.next_round);
        }
        // One that was asked as a possible caretaker may have just stopped.
        let awaits_newcomers = self.poll.awaits_newcomers(turn, tally.r);
        let is_idle = self.poll.is_idle() || awaits_newcomers && self.poll.has_idle_owners();
        tally.awaits_ring |= awaits_newcomers
            && tally.is_strict
            && !tally.takes_any_copy
            && tally.age < RING_PATIENCE;
        if (is_idle || awaits_token) && turn.now >= self.next_round {
            self.poll.repeat(!tally.has_tokens);
        }
        // A founding leaves a dozen holders and previous owners, and without an owner's copy none of them can help.
        let is_too_early = turn.peers.is_founding() && !tally.has_copy && !self.read.or_any_copy;
        self.poll.puts_off_holders = is_too_early;
        self.has_sought_previous_owners |= is_too_early;
        self.ask(turn, &mut tally);
        // Owners beyond a new cut fall silent only when it is too late to seek a clock.
        let is_waiting_long =
            !tally.outlook.expects_reply || (tally.has_copy && tally.age >= 2 * LATE_ANSWER);
        if !tally.has_copy && !tally.outlook.expects_first_reply && !self.has_sought_previous_owners
        {
            self.has_sought_previous_owners = true;
            self.poll.add_previous_owners(turn);
            self.ask(turn, &mut tally);
        } else if tally.has_copy
            && !tally.outlook.expects_first_reply
            && !quorum::has_votes(&tally)
            && self.poll.add_caretakers(turn, tally.is_strict)
        {
            self.ask(turn, &mut tally);
        } else if is_waiting_long && self.wants_clock(turn) {
            self.add_clock(turn);
            self.ask(turn, &mut tally);
        }
        tally.awaits_backing = quorum::awaits_backing(&tally, backing);
        match quorum::verdict(&tally) {
            Verdict::Wait => {}
            Verdict::Answer => return self.conclude(turn, wake),
            Verdict::Degraded => return self.conclude_degraded(turn, wake),
            Verdict::AnyCopy => {
                let merged = self.merged.take().unwrap_or_default();
                self.merged = Some(
                    self.unfit
                        .iter()
                        .fold(merged, |merged, copy| Arc::new(merged.merge(copy))),
                );
                let source = if tally.has_copy {
                    Source::FitCopy
                } else {
                    self.unfit_source
                };
                let found = self.finish(turn, true);
                return Some(Ok(Found { source, ..found }));
            }
            Verdict::Refused(refusal) => return Some(Err(refusal)),
        }
        // A reply wakes the read, and a pong does not.
        let pause = match tally.outlook.expects_first_reply && !tally.wants_witness {
            _ if tally.awaits_backing || !tally.has_tokens => RECHECK,
            true if !tally.is_hurried => DEGRADE_AFTER,
            _ => ASK_AGAIN_AFTER,
        };
        wake.by(turn.now + pause);
        None
    }

    fn ask(&mut self, turn: &mut Turn, tally: &mut Tally) {
        let votes = if self.counts_on_lease(turn, tally) {
            1
        } else {
            quorum::owners_wanted(tally)
        };
        let (read, have, known_dead) = (&self.read, self.own, &self.known_dead);
        tally.outlook = self.poll.ask(turn, votes, |is_holder| {
            ToReplica::Ask(Ask {
                key: read.key.clone(),
                page: read.page.from,
                unwanted: unwanted(read, known_dead),
                have,
                tips: self.tips.clone(),
                copies: match is_holder || read.or_any_copy {
                    _ if !self.sought.is_empty() => Copies::AnyWithAttempts(self.sought.clone()),
                    true => Copies::Any,
                    false => Copies::Fit,
                },
                evidence: read.evidence,
            })
        });
    }

    /// For its answer, whose row as it is `stored` expiry has yet to hide anything in.
    pub fn attempts_in(&self, stored: &Arc<Row>) -> Attempts {
        let attempts = match self.read.with_receipts {
            true => self.sharing.receipts.values(),
            false => &self.attempts,
        };
        Attempts((!attempts.is_empty()).then(|| Arc::new((attempts.to_vec(), stored.clone()))))
    }

    /// Whether some replica that is fit to answer has answered.
    pub fn has_copy(&self) -> bool {
        self.answered.iter().any(|asked| asked.copy.is_some())
    }

    pub fn has_heard_a_caretaker(&self) -> bool {
        self.poll.has_heard_a_caretaker()
    }

    /// [`Row::lacks_a_cause`], for what it has found.
    pub fn lacks_a_cause(&self) -> Option<Timestamp> {
        self.merged.as_ref()?.lacks_a_cause()
    }

    /// An edit counts as a token of its cause.
    fn has_tokens(&self) -> bool {
        self.has_its_clients_tokens() && self.cause.is_none()
    }

    fn has_its_clients_tokens(&self) -> bool {
        let after = &self.read.after;
        after.is_empty() || self.merged.as_ref().is_some_and(|row| row.covers(after))
    }

    /// What has come so far. It says nothing yet of the replies that are awaited.
    fn tally(&self, turn: &Turn) -> Tally {
        Tally {
            r: self.poll.quorum(self.read.r),
            has_sole_owners_vote: self.poll.has_sole_owners_vote(turn),
            awaits_ring: self.poll.has_met_another_ring && turn.now - self.began < RING_PATIENCE,
            owners: self.poll.owners.len(),
            is_strict: self.read.strict,
            trusts_clocks: self.read.trusts_clocks,
            takes_any_copy: self.read.or_any_copy,
            is_hurried: self.read.is_hurried,
            age: turn.now - self.began,
            votes: self.poll.votes(turn),
            has_vouched_vote: self.has_vouched_vote,
            leased_votes: self.leased_votes,
            is_covered: self.read.evidence != Evidence::Sweep && self.poll.is_covered(turn),
            needs_evidence: self.read.evidence != Evidence::None,
            has_copy: self.has_copy(),
            awaits_holders: self.poll.awaits_holders(turn.peers),
            has_tokens: self.has_tokens(),
            lacks_only_a_distant_cause: self.cause == Some(Cause::OutOfReach)
                && self.has_its_clients_tokens(),
            wants_witness: self.wants_clock(turn),
            ..Tally::default()
        }
    }

    /// Whether the read goes by the time, and has no two clocks that settle it.
    fn wants_clock(&self, turn: &Turn) -> bool {
        let age = turn.now - self.began;
        self.read.evidence != Evidence::None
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
        let (partition, ring) = (turn.partition_of(&self.read.key), turn.view.ring());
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

    /// An owner that is catching up may have the only copy in reach of a write that is to be replaced.
    fn add_unfit_copies(&self, found: &mut Found) {
        let showed_none = |it: &Answered| it.copy.or(it.hints).is_none();
        found.passed_over_an_owner =
            (self.answered.iter()).any(|it| showed_none(it) && self.poll.owners.contains(&it.node));
        for copy in &self.unfit {
            if !found.decoded.covers(copy) {
                found.show(found.decoded.merge(copy), found.moment.clone());
                found.source = Source::OldDisk;
            }
        }
    }

    fn finish(&mut self, turn: &mut Turn, degraded: bool) -> Found {
        let has_left_out = degraded && self.leave_out_uncompared();
        let mut merged = self.merged.take().unwrap_or_default();
        // Only copies that are all alike can be at rest.
        let is_at_rest = matches!(&*self.copies, [only] if only.is_everywhere);
        let (spent, long_superseded) = match is_at_rest && merged.run_count() > Row::FEW_RUNS {
            true => (Some(merged.spent().into()), merged.long_superseded()),
            false => Default::default(),
        };
        let news = (self.known_dead.merge(&self.new_aliases())).merge(&long_superseded);
        if !news.is_empty() {
            merged = Arc::new(merged.merge(&news));
        }
        let whole = match &*self.copies {
            [only] if news.is_empty() => only.row.clone(),
            _ => merged.encode().into(),
        };
        let receipts = merged.receipts().clone();
        let (mut found, values) = answer(&self.read, merged, whole.clone(), &self.copies, degraded);
        found.records = self.sharing.for_context(&found.decoded);
        if degraded {
            crate::idempotency::mark_as_degraded(&mut found.records);
        }
        found.spent = spent;
        if degraded && !has_left_out {
            let has_voted = |it: &&Answered| self.poll.readiness(it.node) == Readiness::Quorum;
            found.voters = self
                .answered
                .iter()
                .filter(has_voted)
                .map(|it| it.node)
                .collect();
        }
        if self.read.evidence != Evidence::None {
            let clocks = self.witnesses.clocks(turn.now - self.began);
            found.moment = Moment::at(clocks);
            found.moment.misses_an_owner = degraded
                || (self.poll.owners.iter()).any(|it| turn.peers.link(*it) == Standing::Silent);
            clocks
                .into_iter()
                .for_each(|clocks| turn.agreement.update(clocks));
        }
        // An owner that may not answer shows no copy, and a reader may be its only way to the others' writes.
        let may_lack_it =
            |asked: &Answered| degraded && !found.row.is_empty() && asked.copy.is_none();
        if self.copies.len() > 1
            || !long_superseded.is_empty()
            || self.answered.iter().any(may_lack_it)
        {
            let is_behind = |asked: &&Answered| {
                may_lack_it(asked)
                    || asked
                        .copy
                        .is_some_and(|copy| self.copies[copy].row != whole)
            };
            let behind = self
                .answered
                .iter()
                .filter(is_behind)
                .map(|asked| asked.node);
            let parcel = Parcel {
                key: self.read.key.clone(),
                row: match *found.decoded.receipts() == receipts {
                    true => found.row.clone(),
                    false => Row::clone(&found.decoded)
                        .with_receipts(receipts)
                        .encode()
                        .into(),
                },
                values,
                receipts: self.sharing.receipts.clone(),
            };
            let behind = behind
                .filter(|node| self.poll.owners.contains(node) && !self.is_resumed)
                .collect();
            self.repair = Some(Box::new(Repair { parcel, behind }));
        }
        if degraded && self.read.key.space() == Space::Cart {
            self.add_unfit_copies(&mut found);
            found.passed_over_an_owner |= has_left_out;
        }
        found
    }

    /// The owners that it polls, and when it began.
    pub fn subject(&self) -> (&Owners, Time) {
        (&self.poll.owners, self.began)
    }

    /// The other nodes that answered, unless the read made a detour around owners that are catching up.
    pub fn direct_sources(&self, me: NodeId) -> impl Iterator<Item = NodeId> {
        let others = self.answered.iter().filter(move |it| it.node != me);
        let is_direct = others.clone().all(|it| it.copy.is_some());
        others.filter(move |_| is_direct).map(|it| it.node)
    }
}

/// The versions of an object that the answer would leave out. A replica that filled its page with them would leave
/// the answer empty.
fn unwanted(read: &Read, known_dead: &Row) -> Row {
    known_dead.merge(&read.page.shown())
}
