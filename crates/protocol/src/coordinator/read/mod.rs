//! A read: ask the nearest R owners, merge what they have, and say so if fewer than R could vote.
//!
//! A coordinator that is itself an owner sends the hash of its own row, so a replica that agrees replies
//! in a few bytes and one that differs replies with its row. Either way it is one round trip. A reply
//! that is late is asked for again and from the next owner as well, and whichever comes first counts.
//!
//! If the owners name fallbacks that hold degraded writes, those are asked too, as [`hints`] says.

mod page;
pub(super) mod quorum;
mod repair;
mod sharing;

use std::sync::Arc;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{NodeId, Owners, Space};
use smallvec::SmallVec;

pub(super) use self::page::answer;
use self::quorum::{Tally, Verdict};
pub(super) use self::repair::ReadRepairs;
use self::sharing::Sharing;
use super::hints::{self, Heard, Holders};
use crate::backoff::Backoff;
use crate::budget::Purpose;
use crate::expiry::{self, Clearance, Evidence, Findings, Witness, Witnesses};
use crate::health::Wait;
use crate::idempotency;
use crate::local::{Local, ReplyTo};
use crate::marks::{self, Mark};
use crate::membership::{Backing, probe, watch};
use crate::message::{Id, ReplicaRequest, Vote};
use crate::readiness::Readiness;
use crate::store::{Digest, Page, PageStart, Parcel};
use crate::timing::BUDGET_PAUSE;
use crate::timing::read::{
    ASK_AGAIN_AFTER, DEGRADE_AFTER, LONGEST_RESEND_PAUSE, RECHECK, TOKEN_PATIENCE,
};
use crate::{Found, Moment, Read, Reads, Refusal, Source, Time, Traffic};

/// How far down each data center's preference list to look for a previous owner.
const PREVIOUS_OWNERS_ASKED: usize = 4;
/// And for a clock.
const CLOCKS_SOUGHT: usize = 16;

/// A read that would have to ask more holders asks none, and is degraded. Otherwise an overload, which scatters hints, would multiply itself.
const MAX_HOLDERS_ASKED: usize = 16;

/// A replica that the read has been put to.
struct Asked {
    node: NodeId,
    tries: u32,
    sent: Time,
    /// When to ask it again.
    due: Time,
    is_awaited: bool,
    /// Its first reply is overdue, or it has said that it is waiting for a slow disk.
    is_late: bool,
    /// The latter.
    has_declined: bool,
    heard: Heard,
    /// The best that it has claimed, whichever ring it believes in.
    claimed: Readiness,
    /// The latest that it has answered.
    round: u16,
    readiness: Readiness,
    /// Which of the read's copies it holds.
    copy: Option<usize>,
    /// The same, for a holder whose copy is no answer by itself.
    hints: Option<usize>,
}

impl Asked {
    fn is_expected(&self, local: &Local) -> bool {
        self.is_awaited && !local.is_down(self.node) && local.may_yet_answer(self.node)
    }
}

/// One read, from its first question to its answer.
pub(super) struct Reading {
    id: Id,
    pub read: Read,
    /// The dead versions of an object that an earlier attempt learnt of.
    known_dead: Row,
    owners: Owners,
    began: Time,
    /// The same, on the clock that counts pauses.
    really_began: Time,
    pub wake: Time,
    next_look: Time,
    asked: SmallVec<[Asked; 3]>,
    /// The distinct pages that have come. The coordinator's own, if it has one, is the first.
    copies: SmallVec<[Page; 2]>,
    own: Option<Digest>,
    /// The merge of their rows.
    merged: Option<Arc<Row>>,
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
    marks: SmallVec<[Mark; 0]>,
    has_too_many_holders: bool,
    previous_owners_asked: usize,
    /// An owner must answer this round, and no earlier one will do.
    round: u16,
    /// The latest round that an owner has been asked for at once. Further tries are paced, as for any question.
    round_begun: u16,
    /// When that was.
    round_began: Time,
    witnesses: Witnesses,
    /// The time that two clocks were known to have reached before the read began.
    agreed_before: Timestamp,
    /// What a sweep could destroy when it began.
    clearance: Option<Box<Clearance>>,
    sharing: Sharing,
}

impl Reading {
    pub fn new(local: &mut Local, id: Id, read: Read, known_dead: Row) -> Self {
        let now = local.now;
        let partition = local.partition_of(&read.key);
        let (owners, state) = (
            local.view.ring().owners(partition),
            local.partitions.of(partition),
        );
        watch(local, &owners);
        let marks = marks::on_key(local, &read.key);
        let (asked, copies) = (SmallVec::new(), SmallVec::new());
        let mut reading = Self {
            id,
            read,
            known_dead,
            owners,
            began: now,
            really_began: local.real_now,
            wake: now,
            next_look: now + RECHECK,
            asked,
            copies,
            own: None,
            merged: None,
            unfit: Vec::new(),
            unfit_source: Source::Fragments,
            too_large: None,
            has_vouched_vote: false,
            leased_votes: 0,
            marks,
            has_too_many_holders: false,
            previous_owners_asked: 0,
            round: 0,
            round_begun: 0,
            round_began: now,
            witnesses: Witnesses::default(),
            agreed_before: local.agreement.time,
            clearance: None,
            sharing: Sharing::default(),
        };
        // Any node has a clock, though it may have no copy.
        if reading.read.evidence != Evidence::None {
            let (clock, run, notes) = (local.own_clock(), local.run, Vec::new());
            reading.witnesses = Witnesses::needing(local.clocks_needed());
            reading.witnessed(
                local,
                local.me,
                Some(Box::new(Witness { clock, run, notes })),
            );
        }
        if reading.read.evidence == Evidence::Sweep {
            reading.clearance = Some(Box::new(local.clearance(&reading.owners)));
        }
        let start = PageStart {
            from: reading.read.page.from,
            unwanted: &reading.unwanted(),
        };
        // A copy that is cold is asked for later, like any other owner's.
        if state.is_owner
            && state.readiness > Readiness::WriteOnly
            && local.late_check.is_none()
            && !local.store.has_unsynced_expiry(&reading.read.key)
            && let Ok(page) = local.store.page(&reading.read.key, start)
            && reading.make_room_for(&page)
            && let Ok(row) = local.store.decode(&reading.read.key, &page.row)
            && let Ok(witness) = local.witness(&reading.read.key, reading.read.evidence)
        {
            reading.witnessed(local, local.me, witness);
            reading.merged = Some(row);
            reading.has_vouched_vote =
                state.readiness == Readiness::Quorum && local.is_vouched_for(&reading.owners);
            reading.leased_votes = local.leased_votes(partition);
            let (node, readiness, due) = (local.me, state.readiness, now + ASK_AGAIN_AFTER);
            reading.asked.push(Asked {
                node,
                tries: 1,
                sent: now,
                due,
                is_awaited: false,
                is_late: false,
                has_declined: false,
                heard: Heard::InFull,
                claimed: readiness,
                round: 0,
                readiness,
                copy: Some(0),
                hints: None,
            });
            reading.own = Some(local.store.digest_of(&reading.read.key, &page.row));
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

    pub fn found(
        &mut self,
        local: &mut Local,
        ReplyTo {
            node: from,
            traffic,
        }: ReplyTo,
        Vote {
            owners,
            readiness,
            is_vouched_for,
            leased_votes,
            marks,
            custody,
            round,
            has_moved_in,
        }: Vote,
        page: Option<Page>,
    ) {
        if self.sharing.has_begun() {
            return;
        }
        let fits = page.as_ref().is_none_or(|page| self.make_room_for(page));
        let Some(asked) = self
            .asked
            .iter_mut()
            .find(|asked| asked.node == from && asked.is_awaited)
        else {
            return;
        };
        (asked.is_awaited, asked.due) = (false, local.now + ASK_AGAIN_AFTER);
        let is_first = asked.heard == Heard::NotYet;
        asked.heard = match custody {
            Some(custody) => Heard::of_holder(custody),
            None if readiness > Readiness::WriteOnly => Heard::InFull,
            None => Heard::InPart,
        };
        // Catching up brings an owner its marks.
        if is_first || readiness > asked.claimed {
            asked.claimed = readiness;
            self.marks.extend(marks);
        }
        let age = local.real_now - self.really_began;
        if is_first && custody.is_some_and(|custody| hints::may_have_let_go(custody, age)) {
            self.round = self.round.saturating_add(1);
        }
        // Only the first try is sent as a request, so such a reply's round trip is known.
        if traffic == Traffic::Request || asked.tries == 1 {
            local
                .detector
                .timed(from, Wait::Network, local.now - asked.sent, local.now);
        }
        if readiness < Readiness::Quorum && self.owners.contains(&from) {
            local.detector.found_catching_up(from, local.now);
        }
        let copy = match page {
            // Hints add to the owners' copies, and are no answer by themselves.
            Some(page) if readiness == Readiness::WriteOnly && custody.is_some() && fits => {
                return self.add_hints(from, page);
            }
            Some(page) if readiness == Readiness::WriteOnly && fits => {
                self.unfit.push(Row::decode(&page.row).unwrap_or_default());
                if has_moved_in {
                    self.unfit_source = Source::OldDisk;
                }
                return;
            }
            _ if readiness == Readiness::WriteOnly || !fits => return,
            None if self.own.is_some() => 0,
            None => return,
            Some(page) => match self.copies.iter().position(|copy| copy.row == page.row) {
                Some(copy) => copy,
                None => {
                    let Ok(row) = Row::decode(&page.row) else {
                        return;
                    };
                    self.merged = Some(Arc::new(match &self.merged {
                        Some(merged) => merged.merge(&row),
                        None => row,
                    }));
                    self.copies.push(page);
                    self.copies.len() - 1
                }
            },
        };
        let agrees = owners == self.owners.digest();
        asked.readiness = asked.readiness.max(if agrees {
            readiness
        } else {
            Readiness::DegradedOnly
        });
        asked.copy = Some(copy);
        asked.round = asked.round.max(round);
        if agrees && readiness == Readiness::Quorum {
            self.note_backing(is_vouched_for, leased_votes.into());
        }
    }

    fn add_hints(&mut self, holder: NodeId, page: Page) {
        if let Ok(row) = Row::decode(&page.row)
            && !row.is_empty()
        {
            let known = self.copies.iter().position(|copy| copy.row == page.row);
            let asked = self.asked.iter_mut().filter(|asked| asked.node == holder);
            asked.for_each(|asked| asked.hints = known.or(Some(self.copies.len())));
            if known.is_none() {
                let merged = self.merged.take().unwrap_or_default();
                self.merged = Some(Arc::new(merged.merge(&row)));
                self.copies.push(page);
            }
        }
    }

    pub fn witnessed(&mut self, local: &Local, from: NodeId, witness: Option<Box<Witness>>) {
        if let Some(witness) = witness
            && let Some(machine) = local.machine_of(from)
        {
            self.witnesses.add(from, machine, witness);
        }
    }

    /// The time before which the read has seen every saved renewal.
    fn horizon(&self) -> Option<Timestamp> {
        let has_voted = |(node, run): &(NodeId, Option<Id>)| {
            let is_vote = |it: &Asked| it.node == *node && it.readiness == Readiness::Quorum;
            self.asked.iter().any(is_vote) && self.witnesses.run_of(*node) == *run
        };
        let Clearance { horizon, voters } = self.clearance.as_deref()?;
        voters.iter().all(has_voted).then_some(*horizon)
    }

    /// What is to be done about the deadline, if any, in what the read has found.
    pub fn judge_expiry(&self, local: &Local, found: &Found) -> expiry::Verdict {
        let differing = self.copies.iter().filter(|_| self.copies.len() > 1);
        let copies: Vec<Row> = differing
            .filter_map(|copy| Row::decode(&copy.row).ok())
            .collect();
        let votes = self
            .asked
            .iter()
            .filter(|asked| asked.readiness == Readiness::Quorum)
            .count();
        expiry::judge(&Findings {
            row: &found.decoded,
            copies: &copies,
            is_degraded: found.degraded,
            is_majority: votes > self.owners.len() / 2,
            missed_a_holder: local.settings.reads == Reads::Local && votes < self.owners.len(),
            evidence: self.read.evidence,
            witnesses: &self.witnesses,
            own_clock: local.own_clock(),
            agreed_before: self.agreed_before,
            clocks: found.moment.clocks,
            horizon: self.horizon().unwrap_or_default(),
        })
    }

    /// The replica may yet answer, so it is still awaited; but another is asked at once.
    pub fn declined(&mut self, from: NodeId) {
        self.asked
            .iter_mut()
            .filter(|asked| asked.node == from)
            .for_each(|asked| (asked.is_late, asked.has_declined) = (true, true));
    }

    /// The replica says that it has sent its page. The page would have come first, so if it is awaited it was lost.
    pub fn already_sent(&mut self, local: &mut Local, from: NodeId, copy: Id) {
        if let Some(asked) = self
            .asked
            .iter_mut()
            .find(|asked| asked.node == from && asked.is_awaited)
        {
            local.send(
                from,
                Traffic::Hedge,
                ReplicaRequest::Missed { id: self.id, copy },
            );
            asked.due = asked.due.min(local.now + RECHECK);
            self.wake = self.wake.min(asked.due);
        }
    }

    /// Returns the outcome, once there is one.
    pub fn advance(
        &mut self,
        local: &mut Local,
        repairs: &mut ReadRepairs,
    ) -> Option<Result<Found, Refusal>> {
        if self.sharing.has_begun() {
            return self.conclude(local, repairs);
        }
        let mut tally = self.tally(local);
        let backing = local.backing(&self.owners, self.began);
        tally.lacks_backing = backing != Backing::Enough;
        tally.owners_are_most = tally.lacks_backing && local.panel.is_mostly(&self.owners);
        if quorum::is_complete(&tally) {
            local.counters.leased_reads += u64::from(quorum::is_leased(&tally));
            return self.conclude(local, repairs);
        }
        self.asked
            .iter_mut()
            .for_each(|asked| asked.is_late |= asked.is_awaited && local.now >= asked.due);
        self.wake = local.now + BUDGET_PAUSE;
        self.ask_owners(local, &tally);
        self.ask_holders(local);
        if !tally.has_copy && !self.expects_reply(local) {
            self.ask_previous_owners(local);
        } else if self.wants_clock(local)
            && (!self.expects_reply(local) || self.third_clock_is_late(local, &tally))
        {
            self.ask_for_clock(local);
        }
        tally.expects_reply = self.expects_reply(local);
        if let Some(asked) = self.latest_new_question(local) {
            (tally.expects_first_reply, tally.age_at_question) = (true, asked - self.began);
        }
        if quorum::awaits_backing(&tally, backing) {
            (tally.expects_reply, tally.expects_first_reply) = (true, true);
            // A pong wakes no read.
            self.wake = local.now;
        }
        tally.may_get_reply = self
            .asked
            .iter()
            .any(|it| it.heard == Heard::NotYet && local.may_yet_answer(it.node));
        let is_in_doubt = |it: &Asked| it.heard == Heard::NotYet && local.may_be_only_slow(it.node);
        tally.may_be_only_slow = self.asked.iter().any(is_in_doubt);
        match quorum::verdict(&tally) {
            Verdict::Wait => {}
            Verdict::Answer => return self.conclude(local, repairs),
            Verdict::Degraded => return self.conclude_degraded(local, repairs),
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
                let found = self.finish(local, repairs, true);
                return Some(Ok(Found { source, ..found }));
            }
            Verdict::Refused(refusal) => return Some(Err(refusal)),
        }

        self.ask_again(local, !tally.expects_reply);
        let first_due = self
            .asked
            .iter()
            .filter(|it| it.is_awaited && !it.is_late)
            .map(|it| it.due)
            .min();
        self.wake = self.wake.min(
            first_due
                .filter(|_| tally.expects_reply)
                .unwrap_or(local.now + RECHECK),
        );
        if !tally.has_tokens {
            self.look_again_nearby(local);
        }
        None
    }

    /// What has come so far. It says nothing yet of the replies that are awaited.
    fn tally(&self, local: &Local) -> Tally {
        let after = &self.read.after;
        let heard = |node| {
            let asked = self.asked.iter().find(|asked| asked.node == node);
            asked.map_or(Heard::NotYet, |asked| asked.heard)
        };
        let holders = self.holders(local);
        let needs = holders.needs(local, &self.owners, heard);
        Tally {
            r: self.read.r.unwrap_or(local.settings.r),
            owners: self.owners.len(),
            is_strict: self.read.strict,
            trusts_clocks: self.read.trusts_clocks,
            takes_any_copy: self.read.or_any_copy,
            age: local.now - self.began,
            votes: self
                .asked
                .iter()
                .filter(|asked| asked.readiness == Readiness::Quorum)
                .count(),
            has_vouched_vote: self.has_vouched_vote,
            leased_votes: self.leased_votes,
            needs_evidence: self.read.evidence != Evidence::None,
            has_copy: self.asked.iter().any(|asked| asked.copy.is_some()),
            awaits_holders: needs.more_replies || (!holders.is_empty() && self.awaits_round()),
            wants_every_owner: needs.every_owner,
            has_tokens: after.is_empty()
                || self.merged.as_ref().is_some_and(|row| row.covers(after)),
            wants_witness: self.wants_clock(local) || self.wants_note(local),
            ..Tally::default()
        }
    }

    /// Those of the marks whose writes the read has not found.
    fn holders(&self, local: &Local) -> Holders {
        let is_news = |mark: &&Mark| self.merged.as_ref().is_none_or(|row| mark.is_news_to(row));
        let mut holders = Holders::default();
        for mark in self.marks.iter().filter(is_news) {
            holders.extend(local, mark.holders.iter().copied());
        }
        holders
    }

    fn awaits_round(&self) -> bool {
        let has_answered = |it: &Asked| it.readiness == Readiness::Quorum && it.round == self.round;
        self.round > 0 && !self.asked.iter().any(has_answered)
    }

    fn ask_holders(&mut self, local: &mut Local) {
        let holders = self.holders(local);
        // The first copy to come may have all the writes.
        if holders.is_empty() || (self.merged.is_none() && self.expects_reply(local)) {
            return;
        }
        let is_unasked = |node: &NodeId| self.asked.iter().all(|asked| asked.node != *node);
        let mut unasked: SmallVec<[_; 2]> = holders.in_reach(local).filter(is_unasked).collect();
        if self.asked.len() + unasked.len() > self.owners.len() + MAX_HOLDERS_ASKED {
            local.counters.reads_with_too_many_holders += u64::from(!self.has_too_many_holders);
            self.has_too_many_holders = true;
            unasked.clear();
        }
        for holder in unasked {
            local.counters.holders_asked += 1;
            watch(local, &[holder]);
            self.ask(local, holder, Traffic::Request);
        }
        let is_voter = |it: &Asked| it.readiness == Readiness::Quorum && !local.is_down(it.node);
        if self.round > self.round_begun
            && !self.asked.iter().any(|it| is_voter(it) && it.is_awaited)
        {
            (self.round_begun, self.round_began) = (self.round, local.now);
            let question = self.question();
            let voters = self.asked.iter_mut().filter(|it| is_voter(it));
            if let Some(voter) = voters.min_by_key(|it| local.distance(it.node)) {
                voter.tries += 1;
                voter.is_awaited = true;
                voter.due = local.now + local.detector.timeout(voter.node, Wait::Network);
                local.ask(voter.node, Traffic::Hedge, question);
            }
        }
    }

    /// Whether the read goes by the time, and has no two clocks that settle it.
    fn wants_clock(&self, local: &Local) -> bool {
        let age = local.now - self.began;
        self.read.evidence != Evidence::None
            && (self.witnesses.clocks(age)).is_none_or(|clocks| !clocks.are_close(age))
    }

    /// Whether the read has its votes and two clocks of which one is wrong, and every other reply is overdue. If it ended
    /// so, a lifetime that follows it would have no time.
    fn third_clock_is_late(&self, local: &Local, tally: &Tally) -> bool {
        let clocks = self.witnesses.clocks(tally.age);
        clocks.is_some_and(|clocks| !clocks.agree)
            && tally.votes >= quorum::votes_needed(tally)
            && (self.asked.iter()).all(|it| it.is_late || !it.is_expected(local))
    }

    fn wants_note(&self, local: &Local) -> bool {
        self.read.evidence != Evidence::None
            && (self
                .merged
                .as_ref()
                .zip(self.witnesses.clocks(local.now - self.began)))
            .is_some_and(|(row, clocks)| {
                expiry::wants_another_witness(row, &self.witnesses, clocks)
            })
    }

    /// When the latest question was first put, of those that are new to their replicas and can be expected to get a reply.
    fn latest_new_question(&self, local: &Local) -> Option<Time> {
        let first_put = |it: &Asked| match it.heard {
            Heard::NotYet => Some(it.sent),
            _ => (it.readiness == Readiness::Quorum && self.awaits_round())
                .then_some(self.round_began),
        };
        let expected = self.asked.iter().filter(|it| it.is_expected(local));
        expected.filter_map(first_put).max()
    }

    fn expects_reply(&self, local: &Local) -> bool {
        self.asked.iter().any(|it| it.is_expected(local))
    }

    /// Takes note of the other owners that stand behind a reply, by having lately taken its sender for a member, or by a lease.
    fn note_backing(&mut self, is_vouched_for: bool, leased_votes: usize) {
        self.has_vouched_vote |= is_vouched_for;
        self.leased_votes = self.leased_votes.max(leased_votes);
    }

    /// Asks more owners, nearest first, until enough have voted or can be expected to. To ask one in place of an owner
    /// that is merely late is a hedge, which the budget must pay for. If that one has said that its disk is slow, the
    /// hedge is refunded when it is answered with no such word. So reads move to an owner that is well, and to no other.
    fn ask_owners(&mut self, local: &mut Local, tally: &Tally) {
        // A hedge for each read that waits for this node's own disk would soon empty the budget.
        let is_stuck = |local: &Local, node| node == local.me && local.has_slow_disk();
        let is_promising = |local: &Local, node| {
            !local.is_down(node)
                && !local.detector.is_catching_up(node, local.now)
                && !is_stuck(local, node)
        };
        let awaited = || {
            self.asked.iter().filter(|it| {
                it.is_awaited && it.readiness < Readiness::Quorum && is_promising(local, it.node)
            })
        };
        let late = awaited().filter(|asked| asked.is_late).count();
        let is_refundable = awaited().any(|asked| asked.has_declined);
        let pay = |local: &mut Local, owner, id| match is_refundable {
            true => local.pay_for_resend(owner, id, Purpose::Retry),
            false => local.pay_for_retry(owner),
        };
        let mut expected = tally.votes + awaited().count() - late;
        let wanted = quorum::owners_wanted(tally);
        while expected < wanted && !self.counts_on_lease(local, tally) {
            let unasked = self
                .owners
                .iter()
                .filter(|owner| self.asked.iter().all(|asked| asked.node != **owner));
            let Some(&owner) = unasked.min_by_key(|it| {
                (
                    local.health(**it),
                    is_stuck(local, **it),
                    local.distance(**it),
                )
            }) else {
                return;
            };
            let is_hedge = expected + late >= wanted;
            if (quorum::can_degrade(tally) && !local.may_be_only_slow(owner))
                || (is_hedge && !pay(local, owner, self.id))
            {
                return;
            }
            expected += usize::from(is_promising(local, owner));
            self.ask(
                local,
                owner,
                if is_hedge {
                    Traffic::Hedge
                } else {
                    Traffic::Request
                },
            );
        }
    }

    /// Whether the read has been put only to an owner in this data center, which is expected to answer it under a lease.
    /// If it has none, little time is lost.
    fn counts_on_lease(&self, local: &Local, tally: &Tally) -> bool {
        let [only] = &*self.asked else { return false };
        local.settings.reads == Reads::Local
            && quorum::may_use_leases(tally)
            && only.is_awaited
            && !only.is_late
            && local.view.dc_of(only.node) == local.dc
    }

    /// When every owner of a partition is new at once, only those they took over from can answer. The same
    /// nodes are its first fallbacks. Each new ring names others, so a read asks no more than one ring would.
    fn ask_previous_owners(&mut self, local: &mut Local) {
        let (partition, ring) = (local.partition_of(&self.read.key), local.view.ring());
        let depth = local.settings.layout.replicas_per_dc + PREVIOUS_OWNERS_ASKED;
        let datacenters = local.settings.layout.datacenters.len();
        let most = datacenters * depth + usize::from(self.read.or_any_copy);
        let likely =
            (0..datacenters).flat_map(|dc| ring.preference_list(dc, partition).take(depth));
        // This node may have been a fallback of last resort.
        let likely = likely
            .filter(|node| !self.read.or_any_copy || *node != local.me)
            .chain(self.read.or_any_copy.then_some(local.me));
        let is_unasked = |node: &NodeId| self.asked.iter().all(|asked| asked.node != *node);
        let nodes: Vec<_> = likely
            .filter(is_unasked)
            .filter(|node| !local.is_down(*node))
            .take(most - self.previous_owners_asked)
            .collect();
        self.previous_owners_asked += nodes.len();
        for node in &nodes {
            self.ask(local, *node, Traffic::Request);
        }
    }

    /// The owners have not settled the time, so the nearest member on another machine is asked.
    fn ask_for_clock(&mut self, local: &mut Local) {
        let (partition, ring) = (local.partition_of(&self.read.key), local.view.ring());
        let likely = (0..local.settings.layout.datacenters.len())
            .flat_map(|dc| ring.preference_list(dc, partition).take(CLOCKS_SOUGHT));
        let is_of_use = |node: &NodeId| {
            !local.is_down(*node)
                && self.asked.iter().all(|asked| asked.node != *node)
                && (local.machine_of(*node)).is_some_and(|it| !self.witnesses.has_heard(it))
        };
        let best = likely
            .filter(is_of_use)
            .min_by_key(|node| (local.health(*node), local.distance(*node)));
        if let Some(node) = best.filter(|_| local.now - self.began < DEGRADE_AFTER) {
            self.ask(local, node, Traffic::Request);
        }
    }

    fn ask(&mut self, local: &mut Local, node: NodeId, traffic: Traffic) {
        local.ask(node, traffic, self.question());
        let (sent, due) = (
            local.now,
            local.now + local.detector.timeout(node, Wait::Network),
        );
        self.asked.push(Asked {
            node,
            tries: 1,
            sent,
            due,
            is_awaited: true,
            is_late: false,
            has_declined: false,
            heard: Heard::NotYet,
            claimed: Readiness::WriteOnly,
            round: 0,
            readiness: Readiness::WriteOnly,
            copy: None,
            hints: None,
        });
    }

    /// Repeats questions whose replies are late, and with `even_answered` those whose replies would not do.
    fn ask_again(&mut self, local: &mut Local, even_answered: bool) {
        for index in 0..self.asked.len() {
            let asked = &mut self.asked[index];
            let node = asked.node;
            if local.now >= asked.due
                && (asked.is_awaited || even_answered && self.owners.contains(&node))
            {
                let pause = Backoff {
                    first: local.detector.timeout(node, Wait::Network),
                    doublings: 4,
                }
                .pause(asked.tries)
                .min(LONGEST_RESEND_PAUSE);
                if local.is_down(node) {
                    probe(local, node);
                }
                let is_paid = if asked.is_awaited {
                    local.pay_for_resend(node, self.id, Purpose::Retry)
                } else {
                    local.pay_for_retry(node)
                };
                if !is_paid {
                    asked.due = local.now + BUDGET_PAUSE;
                    continue;
                }
                asked.tries += 1;
                asked.due = local.now + pause;
                asked.is_awaited = true;
                asked.is_late = true;
                local.ask(node, Traffic::Hedge, self.question());
            }
        }
    }

    /// A token's write is most likely on its way here, and will come sooner than a reply from where it was made.
    fn look_again_nearby(&mut self, local: &mut Local) {
        self.wake = self.wake.min(local.now + RECHECK);
        let has_answered = |asked: &&mut Asked| !asked.is_awaited && asked.copy.is_some();
        let nearest = self
            .asked
            .iter_mut()
            .filter(has_answered)
            .min_by_key(|asked| local.distance(asked.node));
        let Some(asked) = nearest.filter(|asked| local.view.dc_of(asked.node) == local.dc) else {
            return;
        };
        if local.now >= self.next_look
            && local.now - self.began < TOKEN_PATIENCE
            && local.pay_for_retry(asked.node)
        {
            let node = asked.node;
            asked.tries += 1;
            asked.is_awaited = true;
            asked.is_late = true;
            self.next_look = local.now + RECHECK;
            local.ask(node, Traffic::Hedge, self.question());
        }
    }

    /// The versions of an object that the answer would leave out. A replica that filled its page with them would leave
    /// the answer empty.
    fn unwanted(&self) -> Row {
        self.known_dead.merge(&self.read.page.shown())
    }

    fn question(&self) -> ReplicaRequest {
        ReplicaRequest::Read {
            id: self.id,
            key: self.read.key.clone(),
            page: self.read.page.from,
            unwanted: self.unwanted(),
            have: self.own,
            even_unfit: self.read.or_any_copy,
            evidence: self.read.evidence,
            round: self.round,
        }
    }

    /// An owner that is catching up may have the only copy in reach of a write that is to be replaced.
    fn add_unfit_copies(&self, found: &mut Found) {
        let showed_none = |it: &Asked| it.heard == Heard::InPart && it.copy.is_none();
        found.passed_over_an_owner =
            (self.asked.iter()).any(|it| showed_none(it) && self.owners.contains(&it.node));
        for copy in &self.unfit {
            if !found.decoded.covers(copy) {
                found.show(found.decoded.merge(copy), found.moment.clone());
                found.source = Source::OldDisk;
            }
        }
    }

    fn finish(&mut self, local: &mut Local, repairs: &mut ReadRepairs, degraded: bool) -> Found {
        let mut merged = self.merged.take().unwrap_or_default();
        let news = self.known_dead.merge(&self.new_aliases());
        if !news.is_empty() {
            merged = Arc::new(merged.merge(&news));
        }
        let whole = match &*self.copies {
            [only] if news.is_empty() => only.row.clone(),
            _ => merged.encode().into(),
        };
        let (mut found, values) = answer(&self.read, merged, whole.clone(), &self.copies, degraded);
        if self.read.key.space() == Space::Cart {
            let age = (local.now - self.began).as_millis() as u64;
            found.read_at =
                (local.agreement).bound(Timestamp(local.own_clock().0.saturating_sub(age)));
        }
        // Even those that this read has shared may be on one disk, and otherwise only in memory.
        found.records = idempotency::for_context(&self.unsettled_records(), &found.decoded);
        if degraded {
            let has_voted = |it: &&Asked| it.readiness == Readiness::Quorum && it.copy.is_some();
            found.voters = (self.asked.iter().filter(has_voted).map(|it| it.node)).collect();
        }
        if self.read.evidence != Evidence::None {
            let clocks = self.witnesses.clocks(local.now - self.began);
            found.moment = Moment::at(clocks);
            clocks
                .into_iter()
                .for_each(|clocks| local.agreement.update(clocks));
        }
        // An owner that may not answer shows no copy, and a reader may be its only way to the others' writes.
        let may_lack_it = |asked: &Asked| {
            degraded
                && !found.row.is_empty()
                && asked.copy.is_none()
                && asked.heard == Heard::InPart
        };
        if (self.copies.len() > 1 || self.asked.iter().any(may_lack_it))
            && let Some(records) = self.records_for_repair()
        {
            let is_behind = |asked: &&Asked| {
                may_lack_it(asked)
                    || asked
                        .copy
                        .is_some_and(|copy| self.copies[copy].row != whole)
            };
            let behind = self.asked.iter().filter(is_behind).map(|asked| asked.node);
            let parcel = Parcel {
                key: self.read.key.clone(),
                row: found.row.clone(),
                values,
                recent: self.recent_for_repair(&records),
                records,
            };
            repairs.schedule(
                local,
                parcel,
                behind.filter(|node| self.owners.contains(node)),
            );
        }
        if degraded && self.read.key.space() == Space::Cart {
            self.add_unfit_copies(&mut found);
        }

        // Against the farthest of those asked at the start: it cannot have been quicker than that.
        let first_asked = self
            .asked
            .iter()
            .filter(|asked| asked.sent == self.began && asked.node != local.me);
        // A detour around owners that are catching up is no sign of load, and a slower pace would prolong it.
        let is_behind = |asked: &Asked| {
            asked.node != local.me && !asked.is_awaited && asked.readiness < Readiness::Quorum
        };
        if !self.asked.iter().any(is_behind)
            && let Some(least) = first_asked
                .map(|asked| local.detector.distance(local.view.dc_of(asked.node)))
                .max()
        {
            local
                .pacer
                .observe((local.now - self.began).saturating_sub(least));
        }
        found
    }
}
