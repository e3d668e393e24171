//! Saving deltas for entries: sending each to its [copies](super::copies), and saying when it is saved.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Partition, Space};

use super::Numbering;
use super::copies::{Copies, Saved};
use super::lessees::{Lessees, Tardy};
use super::seconding::{self, Unseconded};
use super::sequels::Sequels;
use crate::expiry::{self, Belief, Tracing};
use crate::message::Id;
use crate::readiness::Readiness;
use crate::report::{ReportWanted, report};
use crate::serve::peers::ORDINARY_BYTES;
use crate::serve::route::{Route, is_delayed};
use crate::serve::{
    CopyNews, Delta, Done, Duty, Findings, Outcome, Reply, Request, Save, Standing, Store, Stored,
    Tag, ToReplica, Turn, Waiter, Wake,
};
use crate::timing::serve::{PROBE_PAUSE, STAND_INS_PATIENCE};
use crate::timing::write::MICROS_PER_BYTE;
use crate::{Level, Map, Reads, Time, tally};

/// Further entries are told to go elsewhere.
const MAX_WRITES: usize = 1 << 17;
const MAX_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(in crate::serve) struct Saving {
    writes: Map<Id, Box<Write>>,
    bytes: usize,
    /// For each key on which this owner cannot report, how many of the writes have had turns, and their merge. Their `Store`s
    /// may be sent in another order, so a replica's report may lack them.
    ahead: Map<Key, (usize, Row)>,
    shared: Shared,
}

/// What all the writes have in common.
#[derive(Default)]
struct Shared {
    wake: Wake,
    tardy: Tardy,
    sequels: Sequels,
    unseconded: Unseconded,
    /// The requests that have just been answered, for their offers to be closed.
    finished: Vec<(NodeId, Tag, Outcome)>,
    /// The keys of those that took a trace, and have just ended.
    traced: Vec<Key>,
}

struct Write {
    /// Who waits for it to be saved. It is kept after that until each copy has been made, or given up.
    entry: Option<(NodeId, Tag)>,
    waiter: Waiter,
    partition: Partition,
    delta: Delta,
    bytes: usize,
    /// When it came, and how old it was then.
    came: Time,
    waited: Duration,
    copies: Copies,
    lessees: Lessees,
    takes_turn: bool,
    /// It is counted in [`Saving::ahead`].
    is_ahead: bool,
    rounds: u16,
    /// The entry has been told that the write is stranded, and whether that was for a cut.
    stranded: Option<bool>,
    /// With what the home knew by itself, which a replica that has no more to report agrees with.
    report: Option<(ReportWanted, Row)>,
    /// The [units](tally::units) that the home lacked until it came.
    new_units: Row,
    /// The replicas that have made a report. A second, for a `Store` that was sent again, would have later writes.
    reporters: smallvec::SmallVec<[NodeId; 3]>,
    findings: Findings,
    is_doubted: bool,
    belief: Belief,
    /// If it ends lines, with the home's copy from before it.
    traced: Option<Box<(Tracing, Option<Arc<Row>>)>>,
}

impl Saving {
    pub fn begin(
        &mut self,
        turn: &mut Turn,
        numbering: &mut Numbering,
        entry: NodeId,
        tag: Tag,
        save: Box<Save>,
    ) {
        let Save {
            mut delta,
            w,
            reported,
            waited,
            claim,
        } = *save;
        let takes_turn = claim.is_some() || !reported.is_empty();
        if let Some(write) = self.writes.get_mut(&tag.id) {
            (write.entry, write.stranded) = (Some((entry, tag)), None);
            return self.go_on(turn, tag.id);
        }
        let has_room =
            entry == turn.me || (self.writes.len() < MAX_WRITES && self.bytes < MAX_BYTES);
        let Some(mut row) = delta
            .parcel
            .open()
            .filter(|_| has_room && w.under(turn.view.datacenters()) > 0)
        else {
            turn.counters.requests_turned_down += 1;
            return turn.peers.reply(entry, tag, Reply::Unable);
        };
        let (key, bytes) = (&delta.parcel.key, delta.bytes());
        if delta.checks.needs_a_second {
            let copy = turn.store.row(key).unwrap_or_default();
            if expiry::Renewal::is_too_late(&copy, &row) {
                return turn.peers.reply(entry, tag, Reply::TooLate);
            }
            delta.checks.needs_a_second = turn.partitions.of(turn.partition_of(key)).is_owner
                && expiry::Renewal::needs_a_second(&copy, &row);
            if delta.checks.needs_a_second {
                self.shared.unseconded.add(key);
            }
        }
        let (partition, mut findings) = (turn.partition_of(key), Findings::default());
        let report = (!reported.is_empty()).then(|| {
            // If its own copy cannot be read just now, the replicas' reports will do.
            findings.known = report(turn, key, &reported, &row).ok().flatten();
            let known = findings.known.clone().unwrap_or_else(|| {
                let own = row.only_fields(reported.iter().map(|it| &it[..]));
                match self.ahead.get(key) {
                    Some((_, earlier)) => tally::after(&own, earlier, &reported),
                    None => own,
                }
            });
            let wanted = ReportWanted {
                fields: reported,
                known: turn.store.digest_of(key, &known.encode()),
            };
            (wanted, known)
        });
        let state = turn.partitions.of(partition);
        let is_ahead = takes_turn && state.is_owner && state.readiness == Readiness::WriteOnly;
        if is_ahead {
            let (count, earlier) = self.ahead.entry(key.clone()).or_default();
            (*count, *earlier) = (*count + 1, earlier.merge(&row));
        }
        let sequels = &mut self.shared.sequels;
        match report.as_ref().filter(|_| findings.known.is_none()) {
            Some((wanted, _)) => {
                sequels.note_unreported(turn, key, [(tag.id, &row)], &wanted.fields)
            }
            None => sequels.note(turn, tag.id, key, &row, report.is_some()),
        }
        // If its own copy cannot be read just now, the replicas' doubts will do.
        let copy = turn.store.row(key);
        let mut new_units = Row::default();
        if let Some((wanted, _)) = &report {
            new_units = tally::units(&row, &wanted.fields);
            copy.iter().for_each(|it| new_units = new_units.without(it));
        }
        let belief = (copy.as_ref()).map_or(Belief::default(), |it| Belief::of(it, &row));
        let mut traced = None;
        if turn.settings.level >= Level::V13 && key.space() == Space::Cart {
            let (now, before) = (turn.time().time, copy.as_ref().ok().cloned());
            let issue = || numbering.issue_trace(turn, key, before.as_deref());
            let none = &Row::default();
            if let Some((tracing, added)) =
                Tracing::of(before.as_deref().unwrap_or(none), &row, now, issue)
            {
                row = row.merge(&added);
                delta.parcel.row = row.encode().into();
                traced = Some(Box::new((tracing, before)));
            }
        }
        if let Ok(copy) = &copy
            && expiry::doubts(copy, &row, belief.at_home(), || turn.time().time)
        {
            findings.outlines.get_or_insert_default().before = expiry::outline(copy);
        }
        if expiry::is_of_two_carts(&row) {
            findings.outlines.get_or_insert_default().at_home = expiry::outline(&row);
        }
        let waited = waited.saturating_add(turn.peers.round_trip(entry) / 2);
        let write = Write {
            entry: Some((entry, tag)),
            waiter: Waiter {
                since: turn.now.saturating_sub(waited),
                id: tag.id,
                is_at_home: true,
            },
            partition,
            bytes,
            came: turn.now,
            waited,
            copies: Copies::new(turn, turn.view.ring().owners(partition), w),
            lessees: Lessees::default(),
            takes_turn,
            is_ahead,
            rounds: 0,
            stranded: None,
            report,
            new_units,
            reporters: Default::default(),
            belief,
            traced,
            is_doubted: findings.outlines.is_some(),
            findings,
            delta,
        };
        self.bytes += bytes;
        self.writes.insert(tag.id, Box::new(write));
        self.go_on(turn, tag.id);
    }

    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, tag: Tag, news: CopyNews) {
        let Some(write) = self.writes.get_mut(&tag.id) else {
            return;
        };
        // A lease serves no read of every owner, and a write to one node is promised to no other read.
        if let Some(word) = news.word().filter(|_| write.copies.w > 1) {
            (write.lessees).hear(turn, &mut self.shared.tardy, from, word);
            let named = word.lessees.iter().map(|it| it.node);
            let members = named.filter(|it| turn.view.is_present(*it));
            write.copies.add(turn.peers, members, word.lessees.len());
        }
        match news {
            CopyNews::Merged(word) => write.copies.merged(turn, from, word, false),
            CopyNews::Stored(stored) => write.stored(turn, from, tag.round, *stored),
            CopyNews::Announced => write.copies.announced(from, tag.round),
            CopyNews::Moved(spared) if let Some((entry, asked)) = write.entry => {
                turn.peers.reply(entry, asked, Reply::Moved(spared));
                return self.end(turn, tag.id);
            }
            // The merge has missed a write that is saved already. Repair takes it there.
            CopyNews::Moved(_) => write.copies.rejected(from),
            CopyNews::TooLate
                if let Some((entry, asked)) = write.entry
                    && write.delta.checks.needs_a_second =>
            {
                turn.peers.reply(entry, asked, Reply::TooLate);
                return self.end(turn, tag.id);
            }
            // Others have it by now. The owner's doubt will have it amended, unless it has been answered.
            CopyNews::TooLate => write.copies.send_again(from),
            CopyNews::Rejected => write.copies.rejected(from),
            CopyNews::Unable => write.copies.unable(from, turn.now),
        }
        self.go_on(turn, tag.id);
    }

    /// Gives each write of a batch a turn of its own to sift from, if there may be no report to tally.
    pub fn note_parts(&mut self, turn: &mut Turn, batch: Id, parts: &[((NodeId, Tag), Row)]) {
        if let Some(write) = self
            .writes
            .get(&batch)
            .filter(|it| it.findings.known.is_none())
            && let Some((wanted, _)) = &write.report
        {
            let parts = parts.iter().map(|((_, tag), row)| (tag.id, row));
            let key = &write.delta.parcel.key;
            (self.shared.sequels).note_unreported(turn, key, parts, &wanted.fields);
        }
    }

    /// An edit has found these dots on other copies.
    pub fn note_found(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        self.shared.sequels.note_found(turn, key, dots);
    }

    /// This delta is about to come again.
    pub fn note_earlier(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        self.shared.sequels.note_earlier(turn, key, dots);
    }

    /// `copy`, without the writes that have had their turns here from `add` on.
    pub fn sift(&self, key: &Key, add: Id, copy: &Row) -> Option<Row> {
        Some(self.shared.sequels.sift(key, add, copy)?.row)
    }

    /// Another node is to give this partition's turns, of which this one will know nothing.
    pub fn stop_sifting(&mut self, turn: &Turn, partition: Partition) {
        (self.shared.sequels).forget_keys(|key| turn.partition_of(key) == partition);
    }

    /// The entry no longer waits for this write.
    pub fn call_off(&mut self, turn: &mut Turn, entry: NodeId, tag: Tag) {
        if self
            .writes
            .get(&tag.id)
            .is_some_and(|it| it.entry == Some((entry, tag)))
        {
            self.end(turn, tag.id);
        }
    }

    pub fn advance(&mut self, turn: &mut Turn, is_reviewing: bool) {
        self.shared.sequels.forget(turn.now);
        if self.shared.wake.is_due(turn.now, is_reviewing) {
            let mut all = Vec::from_iter(self.writes.values().map(|it| it.waiter));
            self.shared.wake.rest(all.len());
            all.sort_unstable();
            all.into_iter().for_each(|it| self.go_on(turn, it.id));
        }
    }

    pub fn go_on(&mut self, turn: &mut Turn, id: Id) {
        if self
            .writes
            .get_mut(&id)
            .is_some_and(|it| !it.advance(turn, &mut self.shared))
        {
            self.end(turn, id);
        }
    }

    fn end(&mut self, turn: &mut Turn, id: Id) {
        let write = self.writes.remove(&id).expect("the caller has found it");
        self.bytes -= write.bytes;
        let key = &write.delta.parcel.key;
        if write.traced.is_some() {
            self.shared.traced.push(key.clone());
        }
        if write.delta.checks.needs_a_second {
            self.shared.unseconded.remove(key);
        }
        match self.ahead.get_mut(key).filter(|_| write.is_ahead) {
            Some((1, _)) => _ = self.ahead.remove(key),
            Some((count, _)) => *count -= 1,
            None => {}
        }
        for target in &write.copies.targets {
            turn.peers.stop_waiting(target.node, write.waiter);
        }
    }

    pub fn take_traced(&mut self) -> Option<Key> {
        self.shared.traced.pop()
    }

    pub fn take_finished(&mut self) -> Option<(NodeId, Tag, Outcome)> {
        self.shared.finished.pop()
    }

    /// The keys and ages of the writes that wait for nothing but leases.
    pub fn awaiting_leases(
        &self,
        now: Time,
        steady_now: Time,
    ) -> impl Iterator<Item = (&Key, Duration)> {
        let writes = self
            .writes
            .values()
            .filter(move |it| it.lessees.is_all_that_is_awaited(steady_now));
        writes.map(move |it| (&it.delta.parcel.key, it.age(now)))
    }

    pub fn writes_to(&self, partition: Partition) -> impl Iterator<Item = Id> {
        let writes = self
            .writes
            .iter()
            .filter(move |(_, it)| it.partition == partition);
        writes.map(|(id, _)| *id)
    }

    /// Whether this node's copy lacks a delta that waits for a second owner.
    pub fn has_unseconded(&self, key: &Key) -> bool {
        self.shared.unseconded.has(key)
    }

    pub fn is_unsaved(&self, write: Id) -> bool {
        self.writes.get(&write).is_some_and(|it| it.entry.is_some())
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }
}

impl Write {
    fn stored(&mut self, turn: &Turn, from: NodeId, round: u16, stored: Stored) {
        let Stored {
            acknowledgement,
            is_announced,
            report,
            objection,
            clock,
            outline,
            not_dead,
        } = stored;
        self.copies.merged(turn, from, acknowledgement, true);
        self.copies.confirmed(from, round);
        if is_announced {
            self.copies.announced(from, round);
        }
        let findings = &mut self.findings;
        if let Some(((_, own), report)) = self.report.as_ref().zip(report)
            && !self.reporters.contains(&from)
        {
            self.reporters.push(from);
            let known = findings.known.get_or_insert_with(|| own.clone());
            if !report.is_empty()
                && let Ok(row) = Row::decode(&report)
            {
                *known = known.merge(&row);
            }
        }
        if !not_dead.is_empty() {
            findings.not_dead = findings.not_dead.merge(&not_dead.dead());
        }
        findings.clock = findings.clock.max(clock);
        if let Some(outline) = outline {
            let outlines = findings.outlines.get_or_insert_default();
            outlines.before = outlines.before.merge(&outline);
        }
        if let Some(objection) = objection {
            findings.objections = findings.objections.merge(&objection);
        }
    }

    /// A large delta is first given the time that it takes to send.
    fn age(&self, now: Time) -> Duration {
        let to_send = self.bytes.saturating_sub(ORDINARY_BYTES) * MICROS_PER_BYTE;
        (self.waited.saturating_add(now - self.came))
            .saturating_sub(Duration::from_micros(to_send as u64))
    }

    /// Says whether there is more to do.
    fn advance(&mut self, turn: &mut Turn, shared: &mut Shared) -> bool {
        if self.entry.is_some() && !turn.peers.is_list_growing() {
            let owners = turn.view.ring().owners(self.partition);
            if owners != self.copies.owners {
                self.copies = Copies::new(turn, owners, self.copies.asked);
            }
        }
        self.copies.forget_past_lives(turn.peers);
        if self.entry.is_some() {
            match self.copies.verdict(turn) {
                Some(saved) => {
                    let answer =
                        (self.lessees).answer(turn, saved, &mut shared.tardy, &mut shared.wake);
                    if let Some(saved) = answer {
                        self.answer(turn, shared, saved);
                    }
                }
                None if turn.peers.are_founders_meeting() => shared.wake.by(turn.now + PROBE_PAUSE),
                None => self.press(turn, shared),
            }
        }
        if self.delta.checks.needs_a_second
            && (self.entry.is_none() || !seconding::is_awaited(turn, &self.copies))
        {
            self.delta.checks.needs_a_second = false;
            shared.unseconded.remove(&self.delta.parcel.key);
        }
        let is_cut_off = !self.copies.make_up_numbers(turn);
        if is_cut_off && self.copies.is_rejected() {
            return self.give_back(turn);
        }
        if let Some((entry, tag)) = self.entry
            && self.stranded < Some(is_cut_off)
            && (is_cut_off
                || (self.age(turn.now) >= STAND_INS_PATIENCE
                    && !turn.peers.has_prompt(self.copies.w, turn.view.present())))
        {
            self.stranded = Some(is_cut_off);
            let copies = self
                .copies
                .targets
                .iter()
                .filter(|it| it.has_stored())
                .count();
            turn.peers
                .reply(entry, tag, Reply::Stranded { copies, is_cut_off });
        }
        self.send(turn, shared);
        match self.entry {
            // An entry that is silent has gone elsewhere.
            Some((entry, _)) => {
                turn.peers.link(entry) != Standing::Silent
                    || turn.peers.may_yet_serve(entry)
                    || self.give_back(turn)
            }
            None => (self.copies.targets.iter()).any(|it| {
                it.sent.is_some() && !it.has_stored() && it.standing(turn.peers) <= Standing::Late
            }),
        }
    }

    fn give_back(&self, turn: &mut Turn) -> bool {
        if let Some((entry, tag)) = self.entry {
            turn.peers.reply(entry, tag, Reply::Unable);
        }
        false
    }

    fn press(&mut self, turn: &mut Turn, shared: &mut Shared) {
        let age = self.age(turn.now);
        if !self.copies.can_be_full(turn, Standing::Prompt) {
            Route::through(turn, &self.copies.owners).look_ahead(turn, self.copies.w);
        }
        if is_delayed(turn, &mut shared.wake, age) {
            Route::through(turn, &self.copies.owners).prepare(turn, self.copies.w, age);
        }
        // Large deltas wait for each other on a link, and no time is promised for them.
        let is_only_queued = self.bytes > ORDINARY_BYTES
            && self.copies.can_be_full(turn, Standing::Late)
            && !(self.copies.owners.iter()).any(|it| turn.peers.is_clogged(*it, self.bytes));
        let entry = self.entry.map_or(turn.me, |(entry, _)| entry);
        self.copies.press(
            turn,
            entry,
            if is_only_queued { Duration::ZERO } else { age },
        );
    }

    fn send(&mut self, turn: &mut Turn, Shared { wake, tardy, .. }: &mut Shared) {
        self.copies.choose_audience(turn.peers, self.partition);
        let (keeping, is_saved) = (self.copies.keeping(turn), self.entry.is_none());
        for place in 0..self.copies.targets.len() {
            let target = &self.copies.targets[place];
            if target
                .sent
                .is_some_and(|(sent, _)| sent == keeping || is_saved)
            {
                continue;
            }
            let is_spared = self.copies.can_spare(turn.peers, place);
            let target = &self.copies.targets[place];
            let can_judge = target.node != turn.me && place < self.copies.owners.len();
            let is_worth_it = match target.standing(turn.peers) {
                Standing::Silent => false,
                _ if self.delta.checks.needs_a_second && !can_judge => false,
                // The next turn is judged by this node's copy, however slow its disk is.
                _ if self.takes_turn && target.node == turn.me => true,
                _ if is_spared => self
                    .lessees
                    .awaited(turn.steady_now)
                    .any(|it| it == target.node),
                // One at a time shows when it has recovered.
                Standing::Stuck => {
                    !is_saved
                        && (!turn.peers.owes(target.node, Duty::Storing)
                            || self.copies.needs_the_stuck(turn)
                            || self
                                .lessees
                                .awaited(turn.steady_now)
                                .any(|it| it == target.node))
                }
                _ => true,
            };
            if let Some(until) = target.rests_until.filter(|until| turn.now < *until) {
                wake.by(until);
                continue;
            }
            if !is_worth_it {
                continue;
            }
            let may_lease = turn.settings.reads == Reads::Local && self.copies.w > 1;
            let owners = self.copies.owners.iter().copied();
            let revoke = owners
                .filter(|it| may_lease && tardy.includes(turn.peers, *it, self.age(turn.now)))
                .collect();
            let store = || {
                let report = self.report.as_ref().map(|(wanted, _)| wanted.clone());
                Request::Replica(ToReplica::Store(Box::new(Store {
                    delta: self.delta.clone(),
                    keeping,
                    has_stand_in: self.copies.targets.len() > self.copies.owners.len(),
                    is_doubted: self.is_doubted,
                    belief: self.belief,
                    report,
                    revoke,
                })))
            };
            let tag = Tag {
                id: self.waiter.id,
                round: self.rounds,
            };
            if turn
                .peers
                .request(target.node, tag, self.waiter, self.bytes, store)
            {
                self.copies.note_sent(place, keeping, self.rounds, turn.now);
                self.rounds = self.rounds.wrapping_add(1);
            }
        }
    }

    /// Takes later writes out of the reports, and says whether it could. Repair may have brought one to a replica first. It is
    /// likelier that a replica has been told of an earlier removal, so none is undone unless it has taken the write's own units.
    fn sift_reports(&mut self, sequels: &Sequels) -> bool {
        let (Some((_, own)), Some(known)) = (&self.report, &mut self.findings.known) else {
            return self.report.is_some();
        };
        if known != own {
            let has_a_later_removal = self.new_units.without(&known.ended()) != self.new_units;
            match sequels.sift(&self.delta.parcel.key, self.waiter.id, &known.beyond(own)) {
                Some(news) if !news.had_endings || has_a_later_removal => {
                    *known = own.merge(&news.row)
                }
                _ => return false,
            }
        }
        true
    }

    fn answer(&mut self, turn: &mut Turn, shared: &mut Shared, saved: Saved) {
        let is_of_its_turn = self.sift_reports(&shared.sequels);
        let (entry, tag) = self.entry.take().expect("it is answered once");
        if let Some(outlines) = self.findings.outlines.as_mut().filter(|_| !self.is_doubted)
            && let Ok(copy) = turn.store.row(&self.delta.parcel.key)
        {
            outlines.at_home = expiry::outline(&copy);
        }
        if let Some((outlines, traced)) = self.findings.outlines.as_mut().zip(self.traced.as_ref())
        {
            let (tracing, own) = &**traced;
            let before = (own.iter()).fold(outlines.before.clone(), |all, it| {
                all.merge(&expiry::outline(it))
            });
            let sent = self.delta.parcel.open().unwrap_or_default();
            if let Some(amendment) = tracing.amendment(&before, &sent, turn.time().time) {
                outlines.at_home = outlines.at_home.merge(&amendment);
            }
        }
        let owners = &self.copies.targets[..self.copies.owners.len()];
        let voters = smallvec::SmallVec::<[_; 3]>::from_iter(self.copies.voters(turn.me));
        let has_reported = |node| voters.iter().any(|it| it.node == node);
        let mut findings = self.findings.clone();
        findings.known = (findings.known).map(|it| tally::before(&it, &self.new_units));
        let done = Done {
            is_short: saved == Saved::Short,
            turn: is_of_its_turn.then_some(self.waiter.id),
            has_passed_an_owner: owners.iter().any(|it| {
                !(it.has_stored() || has_reported(it.node))
                    && it.standing(turn.peers) != Standing::Silent
            }),
            voters,
            findings,
        };
        shared.finished.push((entry, tag, Outcome::SavedWithOffer));
        turn.counters.short_writes += u64::from(done.is_short);
        turn.peers.reply(entry, tag, Reply::Done(Box::new(done)));
    }
}
