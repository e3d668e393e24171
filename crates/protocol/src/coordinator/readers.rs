//! The clients who share one read, and what they are told.

use std::mem::take;
use std::sync::Arc;

use cartwheel_causal::{PageCursor, Row, Timestamp};
use cartwheel_ring::{Key, NodeId, Partition, Space};
use smallvec::{SmallVec, smallvec};

use super::basis::{Basis, Finished};
use super::expiring::Expiries;
use super::write::compare_rings;
use super::{Desk, Progress, Unwanted};
use crate::expiry::{self, Verdict};
use crate::idempotency::IdempotencyId;
use crate::local::Local;
use crate::serve::{Canvass, Footing, Handover, Manner, Particulars, Reading, Untaken, Wake};
use crate::store::{Digest, Page};
use crate::timing::serve::TURNS_PATIENCE;
use crate::timing::write::ANSWER_WITHIN;
use crate::{Evidence, Found, Read, Refusal, Reply, Ticket, Time};

/// Who is waiting for a read.
#[derive(Clone, Copy)]
pub(super) enum Asker {
    Client(Ticket),
    /// A batch of writes to a cart that may be full.
    SizeCheck(crate::message::Id),
}

/// The readers of one key who get the same answer.
pub(super) type Party = SmallVec<[Reader; 1]>;

/// A [`Read`], in less room.
pub(super) struct Reader {
    asker: Asker,
    pub key: Key,
    pub manner: Manner,
    pub wants: Wants,
    pub max_bytes: usize,
    /// By its key's [back-off](super::back_off).
    pub was_held: bool,
    /// How often it has waited for a [levelling](super::levelling).
    pub waits: u8,
    rare: Option<Box<Rare>>,
}

/// The fields are those of [`Read`].
#[derive(Clone, Copy)]
pub(super) struct Wants {
    pub only_shows: bool,
    shares_receipts: bool,
    with_receipts: bool,
    is_for_edit: bool,
}

impl Wants {
    pub fn is_plain(self) -> bool {
        self.beyond_a_context() == [false; 3]
    }

    fn beyond_a_context(self) -> [bool; 3] {
        [self.shares_receipts, self.with_receipts, self.is_for_edit]
    }
}

struct Rare {
    after: Row,
    page: PageCursor,
    /// It wants the receipts under this idempotency key.
    sought: Option<IdempotencyId>,
    /// Empty but in a second attempt: see [`Readers::read_on`].
    known_dead: Row,
    /// The same: an earlier attempt has [excused](super::causes) the requests from before this.
    excused: Option<Timestamp>,
    apart: Apart,
}

impl Default for Rare {
    fn default() -> Self {
        Self {
            after: Row::default(),
            page: PageCursor::FIRST,
            sought: None,
            known_dead: Row::default(),
            excused: None,
            apart: Apart::No,
        }
    }
}

/// What a shared ballot has not sufficed for, and so has the next one to itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Apart {
    No,
    Key,
    Reader,
}

impl Reader {
    pub fn of(asker: Asker, read: Read, sought: Option<IdempotencyId>) -> Self {
        let is_rare = !read.after.is_empty() || read.page != PageCursor::FIRST || sought.is_some();
        Self {
            asker,
            manner: Manner::of(&read),
            wants: Wants {
                only_shows: read.only_shows,
                shares_receipts: read.shares_receipts,
                with_receipts: read.with_receipts,
                is_for_edit: read.is_for_edit,
            },
            max_bytes: read.max_bytes,
            was_held: false,
            waits: 0,
            rare: is_rare.then(|| {
                Box::new(Rare {
                    after: read.after,
                    page: read.page,
                    sought,
                    ..Rare::default()
                })
            }),
            key: read.key,
        }
    }

    /// Without its tokens.
    pub fn read(&self) -> Read {
        let Self { manner, wants, .. } = self;
        Read {
            key: self.key.clone(),
            r: manner.r.map(usize::from),
            strict: manner.strict,
            trusts_clocks: manner.trusts_clocks,
            or_any_copy: manner.or_any_copy,
            is_hurried: manner.is_hurried,
            evidence: manner.evidence,
            only_shows: wants.only_shows,
            shares_receipts: wants.shares_receipts,
            with_receipts: wants.with_receipts,
            is_for_edit: wants.is_for_edit,
            after: Row::default(),
            page: (self.rare.as_ref()).map_or(PageCursor::FIRST, |it| it.page.clone()),
            max_bytes: self.max_bytes,
        }
    }

    /// They share one copy of the row, so one that has memory for the row has it for all.
    pub fn read_of(party: &[Self]) -> Read {
        Read {
            max_bytes: party.iter().map(|it| it.max_bytes).max().unwrap_or(0),
            only_shows: party.iter().all(|it| it.wants.only_shows),
            ..party[0].read()
        }
    }

    pub fn can_share_with(&self, other: &Self) -> bool {
        let has_same_rarities = || {
            let usual = Rare::default();
            let [a, b] = [self, other].map(|it| it.rare.as_deref().unwrap_or(&usual));
            (&a.page, a.sought, &a.known_dead, a.excused, a.apart)
                == (&b.page, b.sought, &b.known_dead, b.excused, b.apart)
                && a.apart != Apart::Reader
        };
        self.key == other.key
            && self.manner == other.manner
            && self.wants.beyond_a_context() == other.wants.beyond_a_context()
            && (self.rare.is_none() && other.rare.is_none() || has_same_rarities())
    }

    /// `None` for a cart that it seeks no receipts of.
    pub fn particulars(&self) -> Option<Box<Particulars>> {
        let sought = self.rare.as_ref().and_then(|it| it.sought);
        (self.key.space() == Space::Object || sought.is_some()).then(|| {
            let usual = Rare::default();
            let rare = self.rare.as_deref().unwrap_or(&usual);
            Box::new(Particulars::new(&rare.page, &rare.known_dead, sought))
        })
    }

    pub fn after(&self) -> Option<&Row> {
        (self.rare.as_ref().map(|it| &it.after)).filter(|it| !it.is_empty())
    }

    pub fn apart(&self) -> Apart {
        self.rare.as_ref().map_or(Apart::No, |it| it.apart)
    }

    pub fn set_key_apart(&mut self) {
        let rare = self.rare.get_or_insert_default();
        rare.apart = rare.apart.max(Apart::Key);
    }

    /// [`Row::lacks_a_cause`], unless that is excused.
    pub fn lacked_cause(&self, row: &Row) -> Option<Timestamp> {
        let excused = self.rare.as_ref().and_then(|it| it.excused);
        row.lacks_a_cause().filter(|it| Some(*it) > excused)
    }

    pub fn excuse(&mut self, since: Timestamp) {
        self.rare.get_or_insert_default().excused = Some(since);
    }

    /// Has it ask at least `r` owners, who are to give their clocks.
    pub fn ask_for_clocks(&mut self, r: usize) {
        self.manner.r = self.manner.r.max(Some(r as u8));
        self.manner.evidence = Evidence::Clocks;
    }

    /// Gives the client its read back, to be made again with more memory.
    pub fn turn_back(self, local: &mut Local, bytes: usize) {
        let ticket = (self.ticket()).expect("only a client limits the size of its read");
        let read = Box::new(Read {
            after: self.after().cloned().unwrap_or_default(),
            ..self.read()
        });
        local.counters.oversized_reads += 1;
        local.reply(ticket, Reply::TooLarge { read, bytes });
    }

    /// Whether a write may be waiting for it.
    pub fn is_for_a_write(&self) -> bool {
        self.wants.is_for_edit
            || self.manner.or_any_copy
            || self.ticket().is_none_or(Ticket::is_own)
    }

    pub fn ticket(&self) -> Option<Ticket> {
        match self.asker {
            Asker::Client(ticket) => Some(ticket),
            Asker::SizeCheck(_) => None,
        }
    }
}

/// The member list as a read began.
#[derive(Clone, Copy)]
pub(super) struct Watch {
    /// Who was known to have been removed or replaced.
    ousted: u32,
    /// The one under which its owners were last checked.
    members: Digest,
    /// Once these change, no owner votes under them.
    terms: cartwheel_ring::Terms,
}

impl Watch {
    pub fn new(local: &Local) -> Self {
        Self {
            ousted: local.view.ousted(),
            members: local.view.digest(),
            terms: local.view.datacenters().terms(),
        }
    }

    /// Its votes may be those of the ousted, and the rest of the cluster would now back them. And owners that follow
    /// a new ring will never vote under the old one. A read with no copy, as in a founding, would only ask ever more nodes.
    pub fn is_outdated(
        &mut self,
        local: &Local,
        canvass: &Canvass,
        mut partitions: impl Iterator<Item = Partition>,
    ) -> bool {
        let (view, poll) = (&local.view, &canvass.poll);
        let has_news =
            canvass.has_copy && std::mem::replace(&mut self.members, view.digest()) != self.members;
        self.terms != view.datacenters().terms()
            || has_news && partitions.any(|it| view.ring().owners(it) != poll.owners)
            || self.ousted != view.ousted() && poll.has_heard_a_caretaker()
    }
}

/// What a change of keepers asks of a read for an edit, which would otherwise have to come back for another: to wait, or to end and begin again.
pub(super) fn hindrance_of(
    local: &mut Local,
    reader: &Reader,
    began: Time,
    wake: &mut Wake,
) -> Option<Progress> {
    let partition = (reader.wants.is_for_edit).then(|| local.partition_of(&reader.key))?;
    match local.turn().seek_handover(partition) {
        Handover::Awaited(asked) if local.now - began < TURNS_PATIENCE => {
            asked.into_iter().for_each(|it| compare_rings(local, it));
            wake.by(local.now);
            Some(Progress::UnderWay)
        }
        Handover::Done(since) if began < since => Some(Progress::Done),
        _ => None,
    }
}

/// Those whose key needs more than its ballot.
pub(super) struct Readers {
    party: Party,
    pub reading: Reading,
    has_polled_for_tokens: bool,
    watch: Watch,
    untaken: Vec<Untaken>,
}

impl Readers {
    pub fn new(
        local: &Local,
        party: Party,
        reading: Reading,
        has_polled_for_tokens: bool,
    ) -> Box<Self> {
        Box::new(Self {
            party,
            reading,
            has_polled_for_tokens,
            watch: Watch::new(local),
            untaken: Vec::new(),
        })
    }

    /// Answers an edit that has been overtaken with its read again, and the copy that its home has now.
    pub fn again(
        local: &mut Local,
        desk: &mut Desk,
        ticket: Ticket,
        Basis(basis): &Basis,
        (home, page): (NodeId, Page),
        untaken: Vec<Untaken>,
    ) {
        let mut reading = basis.reading.resumed(basis.was_degraded, home, page);
        let id = local.new_id();
        reading.go_on_as(id);
        let reader = Reader::of(Asker::Client(ticket), reading.read.clone(), None);
        let mut readers = Self::new(local, smallvec![reader], reading, true);
        readers.untaken = untaken;
        desk.reads.go_on(id, readers);
    }

    pub fn len(&self) -> usize {
        self.party.len()
    }

    pub fn advance(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        if let Some(bytes) = self.reading.too_large {
            (self.end(local, desk).into_iter()).for_each(|it| it.turn_back(local, bytes));
            return Progress::Done;
        }
        let (canvass, first) = (&self.reading.canvass, &self.party[0]);
        let partitions = [local.partition_of(&first.key)].into_iter();
        let hindrance = match self.watch.is_outdated(local, canvass, partitions) {
            true => Some(Progress::Done),
            false => hindrance_of(local, first, canvass.began, &mut desk.wake),
        };
        if let Some(progress) = hindrance {
            if progress == Progress::Done {
                let party = self.end(local, desk);
                desk.reads.rejoin(party, |_| {});
            }
            return progress;
        }
        let Some(outcome) = self.reading.advance(&mut local.turn(), &mut desk.wake) else {
            return Progress::UnderWay;
        };
        if let Some(repair) = self.reading.repair.take() {
            desk.repairs.schedule(local, *repair);
        }
        let party = self.end(local, desk);
        match outcome {
            Ok(found) if found.values.is_empty() && found.next.is_some() => {
                Self::read_on(local, desk, party, &found)
            }
            Ok(found) => self.show(local, desk, party, Box::new(found)),
            Err(refusal) => desk.answer(local, party, Err(refusal), true),
        }
        Progress::Done
    }

    fn show(&mut self, local: &mut Local, desk: &mut Desk, party: Party, mut found: Box<Found>) {
        found.attempts = self.reading.attempts_in(&found.decoded);
        if party[0].wants.is_for_edit && found.source == crate::Source::FitCopy {
            found.basis = Some(Basis(Arc::new(Finished {
                reading: self.reading.clone(),
                stored: found.decoded.clone(),
                was_degraded: found.degraded,
                untaken: take(&mut self.untaken),
            })));
        }
        let footing = self.reading.canvass.footing(&local.turn());
        let copies = match concerns_expiry(&found, footing) {
            true => self.reading.differing(),
            false => Vec::new(),
        };
        let expiry = (footing, &copies[..]);
        desk.show(local, party, found, expiry, self.has_polled_for_tokens);
    }

    /// A replica that is behind has filled its page with versions that another knows to be dead, and the first
    /// live one lies beyond it. A client would take an empty page for a deleted object, so the replicas are asked
    /// again, and told what to pass over. Each attempt knows of more dead versions than the one before, or begins later.
    fn read_on(local: &mut Local, desk: &mut Desk, mut party: Party, found: &Found) {
        let (asked, dead) = (party[0].rare.get_or_insert_default(), found.decoded.dead());
        if !asked.known_dead.covers(&dead) {
            let known = asked.known_dead.merge(&dead);
            let learn =
                |it: &mut Reader| it.rare.get_or_insert_default().known_dead = known.clone();
            desk.reads.rejoin(party, learn);
        } else if let Some(next) = (found.next.as_ref()).filter(|next| next.from > asked.page.from)
        {
            // The page held only twins of versions that earlier pages have shown.
            let skip = |it: &mut Reader| it.rare.get_or_insert_default().page = next.clone();
            desk.reads.rejoin(party, skip);
        } else {
            // No sound replica sends such a page. The same question would get the same answer, for ever.
            desk.answer(local, party, Err(Refusal::Unavailable), true);
        }
    }

    fn end(&mut self, local: &mut Local, desk: &mut Desk) -> Party {
        self.reading.end(&mut local.peers);
        desk.reads.count_out(self.party.len());
        take(&mut self.party)
    }

    /// Ends the read if it has stalled and all of its clients have gone. A size check has a deadline of its own.
    pub fn abandon(&mut self, local: &mut Local, desk: &mut Desk, unwanted: Unwanted) -> Progress {
        let is_wanted = |reader: &Reader| !unwanted.includes(reader.ticket());
        if local.now - self.reading.canvass.began < ANSWER_WITHIN
            || self.party.iter().any(is_wanted)
        {
            return Progress::UnderWay;
        }
        let party = self.end(local, desk);
        (party.iter().filter_map(Reader::ticket)).for_each(|ticket| local.abandon(ticket));
        Progress::Done
    }
}

fn concerns_expiry(found: &Found, footing: Footing) -> bool {
    expiry::is_involved(&found.decoded) || footing.evidence != Evidence::None
}

impl Desk {
    /// Answers a party, once expiry has had its say. That needs the copies, if they differ.
    pub(super) fn show(
        &mut self,
        local: &mut Local,
        party: Party,
        mut found: Box<Found>,
        (footing, copies): (Footing, &[Row]),
        has_polled_for_tokens: bool,
    ) {
        found.unheard = self.unheard.count(local);
        if concerns_expiry(&found, footing) {
            if !found.degraded && footing.lacks_a_clock(&found) {
                found.degraded = true;
                if party[0].manner.strict && !party[0].manner.or_any_copy {
                    let refusal = Err(Refusal::OnlyDegraded);
                    return self.answer(local, party, refusal, has_polled_for_tokens);
                }
            }
            match footing.judge(&found, copies) {
                Verdict::Show(row, moment) => found.show(row, moment),
                Verdict::ReadAgain => return Expiries::read_again(local, &mut self.reads, party),
                Verdict::SaveFirst(ending, row, moment) => {
                    if let Some(epitaph) = ending.news {
                        (local.store).list_expiry(&party[0].key, &found.decoded, epitaph);
                    }
                    found.show(row, moment);
                    let readers = (party, has_polled_for_tokens);
                    return self.expiries.save_first(readers, found, ending);
                }
            }
        }
        self.answer(local, party, Ok(found), has_polled_for_tokens);
    }

    /// A reader whose token the answer lacks reads again, by itself, unless it has.
    pub(super) fn answer(
        &mut self,
        local: &mut Local,
        party: Party,
        outcome: Result<Box<Found>, Refusal>,
        has_polled_for_tokens: bool,
    ) {
        let count = party.len();
        local.counters.shared_reads += count as u64 - 1;
        for (reader, outcome) in party.into_iter().zip(std::iter::repeat_n(outcome, count)) {
            match (reader.asker, outcome) {
                (_, Ok(found))
                    if !has_polled_for_tokens
                        && (reader.after()).is_some_and(|it| !found.decoded.covers(it)) =>
                {
                    let alone =
                        |it: &mut Reader| it.rare.get_or_insert_default().apart = Apart::Reader;
                    self.reads.rejoin(smallvec![reader], alone)
                }
                (Asker::SizeCheck(id), outcome) => {
                    self.size_checks.read_ended(id, outcome.ok().map(|it| *it))
                }
                (_, Ok(found)) if found.bytes() > reader.max_bytes => {
                    reader.turn_back(local, found.bytes())
                }
                (Asker::Client(ticket), Ok(found)) => {
                    local.counters.reads += 1;
                    local.counters.degraded_reads += u64::from(found.degraded);
                    local.reply(ticket, Reply::Found(found));
                }
                (Asker::Client(ticket), Err(refusal)) => {
                    local.counters.refused_reads += 1;
                    local.reply(ticket, Reply::Refused(refusal));
                }
            }
        }
    }
}
