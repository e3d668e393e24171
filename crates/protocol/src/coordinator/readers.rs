//! The clients who share one read.

use std::mem::take;

use cartwheel_causal::{PageCursor, Row, Timestamp};
use cartwheel_ring::{Key, NodeId};
use smallvec::SmallVec;

use super::basis::{Basis, Finished};
use super::convoy::{Convoy, Convoys};
use super::expiring::Expiries;
use super::size_check::SizeChecks;
use super::write::compare_rings;
use super::{Desk, Progress, Unwanted, causes, support};
use crate::expiry::{self, Verdict};
use crate::idempotency::IdempotencyId;
use crate::local::Local;
use crate::message::Id;
use crate::serve::{Handover, Reading, Untaken};
use crate::timing::serve::TURNS_PATIENCE;
use crate::{Evidence, Found, Read, Refusal, Reply, Ticket, Time};

pub(super) type ReadConvoys = Convoys<Question, Reader>;

/// All of a [`Read`] but its tokens.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Question {
    pub key: Key,
    r: Option<usize>,
    pub strict: bool,
    trusts_clocks: bool,
    or_any_copy: bool,
    is_hurried: bool,
    shares_receipts: bool,
    with_receipts: bool,
    is_for_edit: bool,
    page: PageCursor,
    evidence: Evidence,
    /// Empty but in a second attempt: see [`Readers::ask_instead`].
    known_dead: Row,
    /// The same: an earlier attempt has [excused](causes) the requests from before this.
    excused: Option<Timestamp>,
}

impl Question {
    fn read(&self, after: Row, max_bytes: usize) -> Read {
        Read {
            only_shows: false,
            key: self.key.clone(),
            r: self.r,
            strict: self.strict,
            trusts_clocks: self.trusts_clocks,
            or_any_copy: self.or_any_copy,
            is_hurried: self.is_hurried,
            shares_receipts: self.shares_receipts,
            with_receipts: self.with_receipts,
            is_for_edit: self.is_for_edit,
            after,
            page: self.page.clone(),
            max_bytes,
            evidence: self.evidence,
        }
    }

    /// The same question, put to at least `r` owners, who are to give their clocks.
    pub fn for_expiry(&self, r: usize) -> Self {
        Self {
            r: self.r.max(Some(r)),
            evidence: Evidence::Clocks,
            ..self.clone()
        }
    }
}

/// Who is waiting for a read.
#[derive(Clone, Copy)]
pub(super) enum Asker {
    Client(Ticket),
    /// A batch of writes to a cart that may be full.
    SizeCheck(Id),
}

/// One asker's part in a read.
pub(super) struct Reader {
    asker: Asker,
    after: Row,
    max_bytes: usize,
    /// It wants the receipts under this idempotency key.
    sought: Option<IdempotencyId>,
}

impl Reader {
    fn answer(
        self,
        local: &mut Local,
        checks: &mut SizeChecks,
        question: &Question,
        outcome: Result<Found, Refusal>,
    ) {
        match (self.asker, outcome) {
            (Asker::SizeCheck(id), outcome) => checks.read_ended(id, outcome.ok()),
            (_, Ok(found)) if found.bytes() > self.max_bytes => {
                self.turn_back(local, question, found.bytes())
            }
            (Asker::Client(ticket), Ok(found)) => {
                local.counters.reads += 1;
                local.counters.degraded_reads += u64::from(found.degraded);
                local.reply(ticket, Reply::Found(found.into()));
            }
            (Asker::Client(ticket), Err(refusal)) => {
                local.counters.refused_reads += 1;
                local.reply(ticket, Reply::Refused(refusal));
            }
        }
    }

    /// Gives the client its read back, to be made again with more memory.
    fn turn_back(self, local: &mut Local, question: &Question, bytes: usize) {
        let ticket = self
            .ticket()
            .expect("only a client limits the size of its read");
        local.counters.oversized_reads += 1;
        local.reply(
            ticket,
            Reply::TooLarge {
                read: Box::new(question.read(self.after, self.max_bytes)),
                bytes,
            },
        );
    }

    fn ticket(&self) -> Option<Ticket> {
        match self.asker {
            Asker::Client(ticket) => Some(ticket),
            Asker::SizeCheck(_) => None,
        }
    }
}

pub(super) struct Readers {
    convoy: Convoy<Question, Reader>,
    pub reading: Reading,
    /// Who was known to have been removed or replaced when the read began, and which processes were its owners then.
    ousted: u32,
    /// The member list under which its owners were last checked.
    members: crate::store::Digest,
    /// Once these change, no owner votes under them.
    terms: cartwheel_ring::Terms,
    untaken: Vec<Untaken>,
}

impl Readers {
    pub fn join(local: &Local, convoys: &mut ReadConvoys, asker: Asker, read: Read) {
        Self::join_seeking(local, convoys, asker, read, None);
    }

    /// For a read that takes any copy. The receipts that are `sought` come in [`Found::attempts`].
    pub fn join_seeking(
        local: &Local,
        convoys: &mut ReadConvoys,
        asker: Asker,
        read: Read,
        sought: Option<IdempotencyId>,
    ) {
        let Read {
            key,
            r,
            strict,
            trusts_clocks,
            or_any_copy,
            is_hurried,
            shares_receipts,
            with_receipts,
            is_for_edit,
            after,
            page,
            max_bytes,
            evidence,
            only_shows: _,
        } = read;
        let question = Question {
            key,
            r,
            strict,
            trusts_clocks,
            or_any_copy,
            is_hurried,
            shares_receipts,
            with_receipts,
            is_for_edit,
            page,
            evidence,
            known_dead: Row::default(),
            excused: None,
        };
        convoys.join(
            local.now,
            question,
            Reader {
                asker,
                after,
                max_bytes,
                sought,
            },
            0,
        );
    }

    /// A shared read waits for nobody's token, since one that cannot be met would degrade it for all.
    pub fn new(local: &mut Local, id: Id, mut convoy: Convoy<Question, Reader>) -> Self {
        let after = match &mut *convoy.riders {
            [only] => take(&mut only.after),
            _ => Row::default(),
        };
        let known_dead = convoy.route.known_dead.clone();
        // The readers share one copy of the row, so one that has memory for the row has it for all.
        let max_bytes = convoy
            .riders
            .iter()
            .map(|reader| reader.max_bytes)
            .max()
            .unwrap_or_default();
        let read = convoy.route.read(after, max_bytes);
        let sought = convoy.riders.iter().filter_map(|it| it.sought).collect();
        let clearance = (read.evidence == Evidence::Sweep)
            .then(|| local.clearance(&local.owners_of(&read.key)));
        Self {
            convoy,
            reading: Reading::new(&mut local.turn(), id, read, known_dead, clearance, sought),
            ousted: local.view.ousted(),
            members: local.view.digest(),
            terms: local.view.datacenters().terms(),
            untaken: Vec::new(),
        }
    }

    /// Answers an edit that has been overtaken with its read again, and the copy that its home has now.
    pub fn again(
        local: &Local,
        convoys: &mut ReadConvoys,
        ticket: Ticket,
        Basis(basis): &Basis,
        (home, page): (NodeId, crate::store::Page),
        untaken: Vec<Untaken>,
    ) -> Self {
        let reading = basis.reading.resumed(basis.was_degraded, home, page);
        let reader = Reader {
            asker: Asker::Client(ticket),
            after: Row::default(),
            max_bytes: reading.read.max_bytes,
            sought: None,
        };
        Self {
            convoy: convoys.take_alone(local.now, basis.question.clone(), reader),
            reading,
            ousted: local.view.ousted(),
            members: local.view.digest(),
            terms: local.view.datacenters().terms(),
            untaken,
        }
    }

    /// Gives one that was made [again](Self::again) its id.
    pub fn under(mut self, id: Id) -> Self {
        self.reading.go_on_as(id);
        self
    }

    pub fn advance(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        let Desk {
            read_convoys: convoys,
            repairs,
            size_checks: checks,
            expiries,
            wake,
            unheard,
            ..
        } = desk;
        if let Some(bytes) = self.reading.too_large {
            self.arrive(local, convoys);
            for reader in self.convoy.riders.drain(..) {
                reader.turn_back(local, &self.convoy.route, bytes);
            }
            return Progress::Done;
        }
        // Its votes may be those of the ousted, and the rest of the cluster would now back them. And owners that follow
        // a new ring will never vote under the old one. A read with no copy, as in a founding, would only ask ever more nodes.
        let has_news = self.reading.has_copy()
            && std::mem::replace(&mut self.members, local.view.digest()) != self.members;
        if self.terms != local.view.datacenters().terms()
            || has_news && *self.reading.subject().0 != local.owners_of(&self.convoy.route.key)
            || self.ousted != local.view.ousted() && self.reading.has_heard_a_caretaker()
        {
            self.arrive(local, convoys);
            self.ask_instead(local, convoys, self.convoy.route.clone());
            return Progress::Done;
        }
        // The write would otherwise have to come back for another read.
        if self.convoy.route.is_for_edit {
            let (partition, (_, began)) = (
                local.partition_of(&self.convoy.route.key),
                self.reading.subject(),
            );
            match local.turn().seek_handover(partition) {
                Handover::Awaited(asked) if local.now - began < TURNS_PATIENCE => {
                    asked.into_iter().for_each(|it| compare_rings(local, it));
                    wake.by(local.now);
                    return Progress::UnderWay;
                }
                Handover::Done(since) if began < since => {
                    self.arrive(local, convoys);
                    self.ask_instead(local, convoys, self.convoy.route.clone());
                    return Progress::Done;
                }
                _ => {}
            }
        }
        let (owners, began) = self.reading.subject();
        let support = support(local, owners, began);
        let lacked =
            (self.reading.lacks_a_cause()).filter(|it| Some(*it) > self.convoy.route.excused);
        self.reading.cause = lacked.and_then(|since| causes::judge(local, owners, began, since));
        if lacked.is_some() && self.reading.cause.is_none() {
            self.arrive(local, convoys);
            let question = Question {
                excused: lacked,
                ..self.convoy.route.clone()
            };
            self.ask_instead(local, convoys, question);
            return Progress::Done;
        }
        let Some(mut outcome) = self.reading.advance(&mut local.turn(), support, wake) else {
            return Progress::UnderWay;
        };
        if let Some(repair) = self.reading.repair.take() {
            repairs.schedule(local, *repair);
        }
        if outcome.as_ref().is_ok_and(|found| !found.degraded) {
            self.note_delay(local, began);
        }
        self.arrive(local, convoys);
        if let Ok(found) = &outcome
            && found.values.is_empty()
            && let Some(next) = &found.next
        {
            let (asked, dead) = (&self.convoy.route, found.decoded.dead());
            let mut question = asked.clone();
            if !asked.known_dead.covers(&dead) {
                question.known_dead = asked.known_dead.merge(&dead);
            } else if next.from > asked.page.from {
                // The page held only twins of versions that earlier pages have shown.
                question.page = next.clone();
            }
            if question != *asked {
                self.ask_instead(local, convoys, question);
                return Progress::Done;
            }
            // No sound replica sends such a page. The same question would get the same answer, for ever.
            outcome = Err(Refusal::Unavailable);
        }
        if let Ok(found) = &mut outcome {
            found.unheard = unheard.count(local);
            found.attempts = self.reading.attempts_in(&found.decoded);
        }
        if let Ok(found) = &mut outcome
            && self.convoy.route.is_for_edit
            && found.source == crate::Source::FitCopy
        {
            found.basis = Some(Basis(std::sync::Arc::new(Finished {
                question: self.convoy.route.clone(),
                reading: self.reading.clone(),
                was_degraded: found.degraded,
                untaken: take(&mut self.untaken),
            })));
        }
        if let Ok(found) = &mut outcome
            && (expiry::is_involved(&found.decoded) || self.convoy.route.evidence != Evidence::None)
        {
            let (question, readers) = (&self.convoy.route, &mut self.convoy.riders);
            match self.reading.judge_expiry(&local.turn(), found) {
                Verdict::Show(row, moment) => found.show(row, moment),
                Verdict::ReadAgain => {
                    return Expiries::read_again(local, convoys, question, take(readers));
                }
                Verdict::SaveFirst(ending, row, moment) => {
                    if let Some(epitaph) = ending.news {
                        (local.store).list_expiry(&question.key, &found.decoded, epitaph);
                    }
                    found.show(row, moment);
                    return expiries.save_first(question, take(readers), found.clone(), ending);
                }
            }
        }
        answer_all(
            local,
            convoys,
            checks,
            &self.convoy.route,
            take(&mut self.convoy.riders),
            outcome,
        );
        Progress::Done
    }

    /// Tells the pacer how much longer the read took than the farthest of its sources explains. A detour is no sign of load,
    /// and a slower pace would prolong it.
    fn note_delay(&self, local: &mut Local, began: Time) {
        let sources = self.reading.direct_sources(local.me);
        let distances = sources.map(|it| local.detector.distance(local.view.dc_of(it)));
        if let Some(least) = distances.max() {
            local
                .pacer
                .observe((local.now - began).saturating_sub(least));
        }
    }

    /// A lone reader gets its tokens back, in case it has to read again.
    fn arrive(&mut self, local: &mut Local, convoys: &mut ReadConvoys) {
        self.reading.end(&mut local.peers);
        convoys.arrived(local.now, &self.convoy);
        if let [only] = &mut *self.convoy.riders {
            only.after = take(&mut self.reading.read.after);
        }
    }

    /// Ends the read if it has stalled and all of its clients have gone. A size check has a deadline of its own.
    pub fn abandon(
        &mut self,
        local: &mut Local,
        convoys: &mut ReadConvoys,
        unwanted: Unwanted,
    ) -> Progress {
        let is_wanted = |reader: &Reader| !unwanted.includes(reader.ticket());
        if !self.convoy.is_stalled(local.now) || self.convoy.riders.iter().any(is_wanted) {
            return Progress::UnderWay;
        }
        self.arrive(local, convoys);
        self.convoy
            .riders
            .iter()
            .filter_map(Reader::ticket)
            .for_each(|ticket| local.abandon(ticket));
        Progress::Done
    }

    /// A replica that is behind has filled its page with versions that another knows to be dead, and the first
    /// live one lies beyond it. A client would take an empty page for a deleted object, so the replicas are asked
    /// again, and told what to pass over. Each attempt knows of more dead versions than the one before, or begins later.
    fn ask_instead(&mut self, local: &Local, convoys: &mut ReadConvoys, question: Question) {
        for reader in self.convoy.riders.drain(..) {
            convoys.join(local.now, question.clone(), reader, 0);
        }
    }
}

/// Answers the readers of one convoy. One whose token the answer lacks reads again, by itself.
pub(super) fn answer_all(
    local: &mut Local,
    convoys: &mut ReadConvoys,
    checks: &mut SizeChecks,
    question: &Question,
    readers: SmallVec<[Reader; 1]>,
    outcome: Result<Found, Refusal>,
) {
    let count = readers.len();
    local.counters.shared_reads += count as u64 - 1;
    for (reader, outcome) in readers.into_iter().zip(std::iter::repeat_n(outcome, count)) {
        match outcome {
            Ok(found)
                if count > 1
                    && !reader.after.is_empty()
                    && !found.decoded.covers(&reader.after) =>
            {
                convoys.send_alone(local.now, question.clone(), reader)
            }
            outcome => reader.answer(local, checks, question, outcome),
        }
    }
}
