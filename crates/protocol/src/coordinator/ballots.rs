//! The reads of a turn, on their way to a [ballot](Ballot) and from it.
//!
//! They leave as the turn ends. The more ballots their owners have under way, the longer the next one gathers, so owners that slow
//! down are sent fewer questions. Nobody joins a ballot that has left, so whatever it finds was found after each of its readers asked.

use std::mem::take;
use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_channel::HANDFUL;
use cartwheel_ring::NodeId;
use smallvec::smallvec;

use super::back_off::{BackOff, Name};
use super::readers::{Apart, Asker, Party, Reader, Readers, Watch, hindrance_of};
use super::spacing::{self, Spacing};
use super::{Desk, Progress, UnderWay, Unwanted, causes, support};
use crate::idempotency::IdempotencyId;
use crate::local::Local;
use crate::message::Id;
use crate::serve::quorum::Verdict;
use crate::serve::{self, Ballot, Cause, Lack, Manner, Particulars, Seat, Setback, Subject};
use crate::time::millis;
use crate::timing::write::ANSWER_WITHIN;
use crate::{Evidence, Level, Map, Read, Reads, Refusal, Time};

/// With fewer than this under way a ballot leaves at once.
const FREE_BALLOTS: u32 = 4;
/// Each further one adds this to the time between departures, up to a limit.
const GAP_PER_BALLOT: Duration = Duration::from_micros(100);
const LONGEST_GAP: Duration = millis(1);

/// The reads that have yet to leave.
#[derive(Default)]
pub(super) struct Ballots {
    arriving: Vec<Reader>,
    /// By the digest of the owners, while they have readers or ballots.
    lines: Map<u32, Line>,
    /// Those that have readers.
    waiting: Vec<u32>,
    /// By the hashes of their keys, where the readers of one departure are: in which ballot, and at which place.
    places: Map<u64, (usize, usize)>,
    back_off: BackOff,
    spacing: Spacing,
    /// How many are in lines or ballots, or have gone on.
    readers: usize,
    /// How many requests under way have some of those.
    pub under_way: usize,
    /// The keys that go on by themselves during the present event.
    pub going_on: Vec<(Id, UnderWay)>,
}

#[derive(Default)]
struct Line {
    readers: Vec<Reader>,
    under_way: u32,
    last_left: Time,
}

impl Line {
    fn may_leave(&self, now: Time) -> bool {
        let gap = GAP_PER_BALLOT * (self.under_way + 1).saturating_sub(FREE_BALLOTS);
        now - self.last_left >= gap.min(LONGEST_GAP)
    }
}

/// A ballot that has yet to leave.
pub(super) struct Draft {
    line: u32,
    manner: Manner,
    /// This node's, and whether it has its own copies.
    seat: (Seat, bool),
    subjects: Vec<Subject>,
    particulars: Option<Box<Particulars>>,
    parties: Vec<Party>,
    room: usize,
}

impl Ballots {
    pub fn join(&mut self, asker: Asker, read: Read) {
        self.arriving.push(Reader::of(asker, read, None));
    }

    /// For a read that takes any copy. The receipts that are `sought` come in [`Found::attempts`](crate::Found::attempts).
    pub fn join_seeking(&mut self, asker: Asker, read: Read, sought: Option<IdempotencyId>) {
        self.arriving.push(Reader::of(asker, read, sought));
    }

    /// Has these begin again, each as `change` leaves it.
    pub fn rejoin(&mut self, party: Party, change: impl Fn(&mut Reader)) {
        for mut reader in party {
            change(&mut reader);
            self.arriving.push(reader);
        }
    }

    pub fn go_on(&mut self, id: Id, readers: Box<Readers>) {
        self.readers += readers.len();
        self.under_way += 1;
        self.going_on.push((id, UnderWay::Read(readers)));
    }

    fn go_on_polling(&mut self, id: Id, balloting: Balloting) {
        self.readers += balloting.parties[0].len();
        self.under_way += 1;
        self.lines.entry(balloting.line).or_default().under_way += 1;
        self.going_on.push((id, UnderWay::Ballot(balloting.into())));
    }

    /// A request with so many has ended.
    pub fn count_out(&mut self, readers: usize) {
        (self.readers, self.under_way) = (self.readers - readers, self.under_way - 1);
    }

    pub fn readers(&self) -> usize {
        self.arriving.len() + self.readers
    }

    /// Those that may leave now. Each must become a [`Balloting`].
    pub fn take_drafts(&mut self, local: &mut Local) -> Vec<Draft> {
        let mut drafts = Vec::new();
        let is_idle =
            self.waiting.is_empty() && !self.back_off.is_holding() && self.spacing.is_idle();
        if self.arriving.is_empty() && is_idle || !local.peers.has_heard_all() {
            return drafts;
        }
        self.readers += self.arriving.len();
        let mut released = Vec::new();
        self.back_off.release(local.now, &mut released);
        self.spacing.release(local.real_now, &mut self.arriving);
        let admitted = (self.arriving.drain(..))
            .filter_map(|it| self.back_off.admit(local.now, self.spacing.admit(it)?));
        for reader in released.into_iter().chain(admitted) {
            let ring = local.view.ring();
            let owners = ring.owners_of(ring.owner_set(local.partition_of(&reader.key)));
            let owners = owners.digest();
            let line = self.lines.entry(owners).or_default();
            self.waiting
                .extend(line.readers.is_empty().then_some(owners));
            line.readers.push(reader);
        }
        let mut waiting = take(&mut self.waiting);
        waiting.retain(|&owners| {
            let line = self.lines.get_mut(&owners).expect("it has readers");
            // A lease counts only as its read comes.
            let may_leave = local.settings.reads == Reads::Local || line.may_leave(local.now);
            if may_leave {
                let (mut readers, first) = (take(&mut line.readers), drafts.len());
                let mut left = readers.len();
                local.store.warm(readers.iter().map(|it| &it.key));
                for reader in readers.drain(..) {
                    self.place(local, (&mut drafts, first), owners, (reader, left));
                    left -= 1;
                }
                self.places.clear();
                (drafts[first..].iter()).for_each(|it| self.space_out(local, it));
                let line = self.lines.get_mut(&owners).expect("it had readers");
                (line.readers, line.last_left) = (readers, local.now);
                line.under_way += (drafts.len() - first) as u32;
                self.tidy(owners);
            }
            !may_leave
        });
        (self.waiting, self.under_way) = (waiting, self.under_way + drafts.len());
        drafts
    }

    /// Puts a reader in one of the drafts from `first` on, or in a new one. So many are `left` to place.
    fn place(
        &mut self,
        local: &mut Local,
        (drafts, first): (&mut Vec<Draft>, usize),
        line: u32,
        (reader, left): (Reader, usize),
    ) {
        let hash = reader.key.table_hash();
        if let Some(&(draft, place)) = self.places.get(&hash)
            && let draft = &mut drafts[draft]
            && draft.parties[place][0].can_share_with(&reader)
        {
            let subject = &mut draft.subjects[place];
            subject.max_bytes = subject.max_bytes.max(reader.max_bytes);
            return draft.parties[place].push(reader);
        }
        let (turn, mut particulars) = (&mut local.turn(), reader.particulars());
        let subject = Subject::new(
            turn,
            &reader.key,
            reader.max_bytes,
            particulars.as_deref_mut(),
        );
        if let Some(Setback::TooLarge(bytes)) = subject.setback {
            self.readers -= 1;
            return reader.turn_back(local, bytes);
        }
        let seat = (turn.seat(subject.partition), subject.has_own_copy());
        let is_apart = particulars.is_some()
            || reader.apart() != Apart::No
            || turn.settings.level < Level::V13;
        let weight = (subject.weight().max(usize::from(is_apart) * Ballot::ROOM)).min(Ballot::ROOM);
        let suits = |it: &Draft| it.room >= weight && it.seat == seat && it.manner == reader.manner;
        let recent = first.max(drafts.len().saturating_sub(8));
        let at = (recent..drafts.len()).find(|it| suits(&drafts[*it]));
        let at = at.unwrap_or_else(|| {
            let capacity = left.min(Ballot::ROOM / weight);
            drafts.push(Draft {
                line,
                manner: reader.manner,
                seat,
                subjects: Vec::with_capacity(capacity),
                particulars,
                parties: Vec::with_capacity(capacity),
                room: Ballot::ROOM,
            });
            drafts.len() - 1
        });
        let draft = &mut drafts[at];
        self.places.insert(hash, (at, draft.parties.len()));
        draft.room -= weight;
        draft.subjects.push(subject);
        draft.parties.push(smallvec![reader]);
    }

    fn space_out(&mut self, local: &mut Local, draft: &Draft) {
        let (_, has_own_copies) = draft.seat;
        let busy = (draft.parties.iter()).filter(|it| it.len() >= spacing::LEAST_READERS);
        let may_wait = has_own_copies && local.settings.reads != Reads::Local;
        for party in busy.filter(|_| may_wait) {
            let bytes = local.store.row_bytes(&party[0].key).unwrap_or(0);
            self.spacing.note(local.real_now, &party[0], bytes);
        }
    }

    fn tidy(&mut self, owners: u32) {
        let line = &self.lines[&owners];
        if line.under_way == 0 && line.readers.is_empty() {
            self.lines.remove(&owners);
        }
    }
}

/// A ballot that is under way, with the readers of each key.
pub(super) struct Balloting {
    ballot: Ballot,
    parties: Vec<Party>,
    line: u32,
    watch: Watch,
    /// When it left, or its key went on by itself.
    since: Time,
    /// If it has one key.
    backs_off: Option<Name>,
    /// Whether the copies of its only key have the reader's tokens, and the cause that they lack. To find that out, they must all be
    /// decoded and merged. So it is kept until another comes, however often the ballot is looked at meanwhile.
    so_far: Option<(bool, Option<Timestamp>)>,
}

impl Balloting {
    pub fn new(local: &mut Local, reads: &mut Ballots, id: Id, draft: Draft) -> Self {
        let owners = local.view.ring().owners(draft.subjects[0].partition);
        let clearance =
            (draft.manner.evidence == Evidence::Sweep).then(|| local.clearance(&owners));
        let is_in_crowd = local.view.present().len() > HANDFUL && !owners.contains(&local.me);
        let may_wait = is_in_crowd || local.settings.reads != Reads::Local;
        let backs_off = (may_wait && draft.parties.len() == 1)
            .then(|| (reads.back_off).begin(local.now, &draft.parties[0][0], is_in_crowd));
        let (poll, keys) = ((draft.manner, owners), (draft.subjects, draft.particulars));
        let mut ballot = Ballot::new(&mut local.turn(), id, poll, keys, clearance);
        (ballot.canvass.poll).stand_for(draft.parties.iter().map(|it| it.len()).sum());
        ballot.takes_patches &= draft.parties[0][0].apart() == Apart::No;
        let needs_context = |it: &usize| !draft.parties[*it].iter().all(|it| it.wants.only_shows);
        let places = (0..draft.parties.len()).filter(needs_context);
        ballot.push(&local.turn(), places);
        Self {
            ballot,
            parties: draft.parties,
            line: draft.line,
            watch: Watch::new(local),
            since: local.now,
            backs_off,
            so_far: None,
        }
    }

    pub fn hear(&mut self, local: &mut Local, from: NodeId, round: u16, reply: serve::Reply) {
        self.so_far = None;
        self.ballot.hear(&mut local.turn(), from, round, reply);
    }

    pub fn advance(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        let (canvass, subjects) = (&self.ballot.canvass, self.ballot.subjects());
        let partitions = subjects.iter().map(|it| it.partition);
        let mut is_outdated = self.watch.is_outdated(local, canvass, partitions);
        let mut lack = Some(Lack::Nothing);
        if let [party] = &self.parties[..] {
            if let Some(Setback::TooLarge(bytes)) = subjects[0].setback {
                let readers = self.end(local, desk).into_iter().flatten();
                readers.for_each(|it| it.turn_back(local, bytes));
                return Progress::Done;
            }
            match hindrance_of(local, &party[0], canvass.began, &mut desk.wake) {
                Some(Progress::UnderWay) if !is_outdated => return Progress::UnderWay,
                Some(_) => is_outdated = true,
                None if !is_outdated => lack = self.lack(local),
                None => {}
            }
        }
        let verdict = match lack.filter(|_| !is_outdated) {
            Some(lack) => {
                let canvass = &self.ballot.canvass;
                let support = support(local, &canvass.poll.owners, canvass.began);
                (self.ballot).advance(&mut local.turn(), (support, lack), &mut desk.wake)
            }
            None => {
                let parties = self.end(local, desk).into_iter();
                parties.for_each(|it| desk.reads.rejoin(it, |_| {}));
                return Progress::Done;
            }
        };
        if verdict == Verdict::Wait {
            return Progress::UnderWay;
        }
        if verdict == Verdict::Answer {
            self.note_delay(local);
        }
        self.conclude(local, desk, verdict);
        Progress::Done
    }

    /// What the copies of its only key lack so far. `None` if the read is to begin again, since a cause is now [excused](causes).
    /// Readers that share a ballot wait for no token, since one that cannot be met would degrade it for all.
    fn lack(&mut self, local: &mut Local) -> Option<Lack> {
        let (party, canvass) = (&mut self.parties[0], &self.ballot.canvass);
        let after = party[0].after().filter(|_| party.len() == 1);
        if after.is_none() && party[0].apart() == Apart::No {
            return Some(Lack::Nothing);
        }
        let (has_tokens, lacked) = *self.so_far.get_or_insert_with(|| {
            let reading = (self.ballot).reading(&mut local.turn(), Id(0), 0, party[0].read());
            let merged = reading.as_ref().and_then(|it| it.merged());
            let has_tokens = after.is_none_or(|after| merged.is_some_and(|it| it.covers(after)));
            (has_tokens, merged.and_then(|it| party[0].lacked_cause(it)))
        });
        let cause = match lacked {
            None => None,
            Some(since) => {
                let cause = causes::judge(local, &canvass.poll.owners, self.since, since);
                if cause.is_none() {
                    party.iter_mut().for_each(|it| it.excuse(since));
                }
                Some(cause?)
            }
        };
        Some(match cause {
            None if has_tokens => Lack::Nothing,
            Some(Cause::OutOfReach) if has_tokens => Lack::DistantCause,
            _ => Lack::Token,
        })
    }

    /// Answers the readers of each key, or has them go on.
    fn conclude(&mut self, local: &mut Local, desk: &mut Desk, verdict: Verdict) {
        let parties = self.end(local, desk);
        let (ballot, is_lone) = (&self.ballot, parties.len() == 1);
        let terms = ballot.terms(&local.turn(), verdict);
        let footing = ballot.canvass.footing(&local.turn());
        for (place, party) in parties.into_iter().enumerate() {
            let (first, began) = (&party[0], ballot.canvass.began);
            let has_polled_for_it = is_lone && first.apart() != Apart::No;
            let has_polled_for_tokens = is_lone && party.len() == 1;
            match (ballot.subjects()[place].setback, verdict) {
                (Some(Setback::TooLarge(bytes)), _) => {
                    party.into_iter().for_each(|it| it.turn_back(local, bytes));
                    continue;
                }
                (_, Verdict::Refused(refusal)) => {
                    desk.answer(local, party, Err(refusal), true);
                    continue;
                }
                (None, _)
                    if verdict != Verdict::Split
                        && (is_lone
                            || hindrance_of(local, first, began, &mut desk.wake).is_none()) => {}
                _ => {
                    desk.reads.rejoin(party, Reader::set_key_apart);
                    continue;
                }
            }
            let lacks_a_cause = |row| !has_polled_for_it && first.lacked_cause(row).is_some();
            let only_shows = party.iter().all(|it| it.wants.only_shows);
            let plain = (terms.as_ref().filter(|_| first.wants.is_plain())).and_then(|it| {
                ballot.plain(&mut local.turn(), it, (place, &first.key), only_shows)
            });
            if let Some((found, copies)) = plain {
                match lacks_a_cause(&found.decoded) {
                    true => self.seek_cause(local, desk, place, party),
                    false => {
                        let expiry = (footing, &copies[..]);
                        desk.show(local, party, found, expiry, has_polled_for_tokens)
                    }
                }
                continue;
            }
            let (id, read) = (local.new_id(), Reader::read_of(&party));
            match ballot.reading(&mut local.turn(), id, place, read) {
                Some(reading) if reading.merged().is_some_and(lacks_a_cause) => {
                    self.seek_cause(local, desk, place, party)
                }
                Some(mut reading) => {
                    reading.settle_for(verdict);
                    let Some(party) = desk.level(local, &reading, party) else {
                        continue;
                    };
                    let readers = Readers::new(local, party, reading, has_polled_for_tokens);
                    desk.reads.go_on(id, readers);
                }
                // No sound replica sends such a page.
                None => desk.answer(local, party, Err(Refusal::Unavailable), true),
            }
        }
    }

    /// Has a key go on by itself, with the answers that it has. Mostly there is nobody else to ask.
    fn seek_cause(&self, local: &mut Local, desk: &mut Desk, place: usize, mut party: Party) {
        party.iter_mut().for_each(Reader::set_key_apart);
        let id = local.new_id();
        let mut ballot = self.ballot.only(id, place);
        ballot.canvass.poll.stand_for(party.len());
        let balloting = Self {
            ballot,
            parties: vec![party],
            since: local.now,
            backs_off: None,
            so_far: None,
            ..*self
        };
        desk.reads.go_on_polling(id, balloting);
    }

    /// Tells the pacer how much longer the ballot took than the farthest of its sources explains. A detour is no sign of load,
    /// and a slower pace would prolong it.
    fn note_delay(&self, local: &mut Local) {
        let sources = self.ballot.direct_sources(local.me);
        let distances = sources.map(|it| local.detector.distance(local.view.dc_of(it)));
        if let Some(least) = distances.max() {
            let took = local.now - self.ballot.canvass.began;
            local.pacer.observe(took.saturating_sub(least));
        }
    }

    fn end(&mut self, local: &mut Local, desk: &mut Desk) -> Vec<Party> {
        let (reads, canvass) = (&mut desk.reads, &self.ballot.canvass);
        canvass.poll.end(&mut local.peers);
        reads.count_out(self.parties.iter().map(|it| it.len()).sum());
        let line = reads.lines.get_mut(&self.line).expect("it has a ballot");
        line.under_way -= 1;
        if let Some(name) = self.backs_off {
            (reads.back_off).end(local.now, name, local.now - canvass.began);
        }
        reads.tidy(self.line);
        take(&mut self.parties)
    }

    /// Ends the ballot if it has stalled, and all its readers have gone. A size check has a deadline of its own.
    pub fn abandon(&mut self, local: &mut Local, desk: &mut Desk, unwanted: Unwanted) -> Progress {
        let has_gone = |party: &Party| party.iter().all(|it| unwanted.includes(it.ticket()));
        if local.now - self.ballot.canvass.began < ANSWER_WITHIN
            || !self.parties.iter().all(has_gone)
        {
            return Progress::UnderWay;
        }
        let readers = self.end(local, desk).into_iter().flatten();
        (readers.filter_map(|it| it.ticket())).for_each(|ticket| local.abandon(ticket));
        Progress::Done
    }
}
