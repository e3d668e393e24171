//! A turn's writes for one set of owners, on their way to their [copies](super::copies).
//!
//! They are judged together, as one **lot**, for as long as every node says the same of them all. Where a node or the ring tells
//! some apart, the lot splits, and each half keeps all that was known. So each write is saved just when it would be alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Timestamp, prefetch};
use cartwheel_ring::{Key, NodeId, Owners};
use smallvec::{SmallVec, smallvec};

use super::copies::{Copies, Saved};
use super::lessees::{Lessees, Tardy};
use super::offers::Asker;
use super::seconding;
use super::write::{Keys, Write};
use crate::message::Id;
use crate::serve::peers::ORDINARY_BYTES;
use crate::serve::route::{Route, is_delayed};
use crate::serve::{
    self, CopyNews, Done, Duty, Findings, Peers, Places, Quorum, Reply, Request, Standing, Tag,
    Terms, Turn, Waiter, Wake, Word,
};
use crate::timing::serve::{PROBE_PAUSE, STAND_INS_PATIENCE};
use crate::timing::write::MICROS_PER_BYTE;
use crate::{Level, Map, Reads, Time};

pub(super) struct Shipment {
    cargo: Cargo,
    lots: SmallVec<[Lot; 1]>,
}

/// What its lots have in common.
struct Cargo {
    /// By place.
    writes: Vec<Write>,
    /// Of them all.
    bytes: usize,
    waiter: Waiter,
    /// The nodes for whose credit it has waited.
    blocked_at: SmallVec<[NodeId; 2]>,
    /// When it came, and how old its oldest write was then.
    came: Time,
    waited: Duration,
    rounds: u16,
    /// The number of the ring that its lots' owners are from.
    ring: u32,
}

#[derive(Clone)]
struct Lot {
    places: Places,
    stage: Stage,
    copies: Copies,
    lessees: Lessees,
    /// The entries have been told that it is stranded, and whether that was for a cut.
    stranded: Option<bool>,
    /// The latest of its replicas'.
    clock: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Only the other owners may have it, until [one does](seconding).
    Unseconded,
    Unsaved,
    /// It is kept until each copy has been made, or given up.
    Answered,
}

/// What all shipments have in common.
#[derive(Default)]
pub(super) struct Shared {
    pub wake: Wake,
    tardy: Tardy,
    pub keys: Keys,
    /// The shipment and the place of each request that has yet to be answered.
    pub unsaved: Map<Id, (Id, u8)>,
    /// Those that have just been saved, for their offers to be closed.
    pub finished: Vec<Asker>,
    /// How many writes the last lot to send a short copy had.
    pub sent_short: usize,
    /// While all shipments are being looked at: the troubles for which nodes have been probed. A cut stalls hundreds alike.
    pub probed: Option<BTreeSet<(u32, usize, u64, bool)>>,
}

impl Shipment {
    /// It is for writes like this one.
    pub fn new(turn: &mut Turn, like: &Write, owners: Owners, w: Quorum, waited: Duration) -> Self {
        let lot = Lot {
            places: Places::default(),
            stage: Stage::first_of(like),
            copies: Copies::new(turn, owners, w),
            lessees: Lessees::default(),
            stranded: None,
            clock: Timestamp::default(),
        };
        let cargo = Cargo {
            writes: Vec::new(),
            bytes: 0,
            waiter: Waiter {
                since: turn.now,
                id: Id(turn.entropy.u64(..)),
                is_at_home: true,
                count: 0,
            },
            blocked_at: SmallVec::new(),
            came: turn.now,
            waited,
            rounds: 0,
            ring: turn.view.ring_number(),
        };
        let lots = smallvec![lot];
        Self { cargo, lots }
    }

    /// Whether one that has yet to leave can take a write too. It must fit a datagram, and no write may be made much older.
    pub fn suits(&self, turn: &Turn, write: &Write, to: (&Owners, Quorum), age: Duration) -> bool {
        let (cargo, lot) = (&self.cargo, &self.lots[0]);
        (&lot.copies.owners, lot.copies.asked) == to
            && lot.stage == Stage::first_of(write)
            && pauses(cargo.waited) == pauses(age)
            && Peers::is_small(cargo.bytes + write.bytes)
            && cargo.writes.len() < Places::MOST
            && turn.settings.level >= Level::V13
    }

    pub fn add(&mut self, shared: &mut Shared, mut write: Write, waited: Duration) {
        let cargo = &mut self.cargo;
        let place = cargo.writes.len() as u8;
        write.load.place = place;
        self.lots[0].places.add(place);
        for (_, tag) in write.waiting() {
            shared.unsaved.insert(tag.id, (cargo.waiter.id, place));
        }
        (cargo.bytes, cargo.waited) = (cargo.bytes + write.bytes, cargo.waited.max(waited));
        cargo.waiter.since = cargo.came.saturating_sub(cargo.waited);
        cargo.waiter.count += 1;
        cargo.writes.push(write);
    }

    pub fn waiter(&self) -> Waiter {
        self.cargo.waiter
    }

    pub fn bytes(&self) -> usize {
        self.cargo.bytes
    }

    pub fn writes(&self) -> &[Write] {
        &self.cargo.writes
    }

    pub fn hear(&mut self, turn: &mut Turn, shared: &mut Shared, from: (NodeId, u16), word: &Word) {
        prefetch(self);
        self.cargo.writes.iter().for_each(prefetch);
        self.split(word.places);
        for lot in &mut self.lots {
            if !lot.places.among(word.places).is_empty() {
                lot.hear(turn, shared, &mut self.cargo, from, word);
            }
        }
    }

    /// An entry has sent its delta again, since it cannot know that this node still has it.
    pub fn reattach(&mut self, place: u8, asker: Asker) {
        if let Some(rider) = self.cargo.writes[usize::from(place)].rider(asker.1.id) {
            rider.asker = asker;
        }
        self.lots.iter_mut().for_each(|it| it.stranded = None);
    }

    /// An entry no longer waits for its write. That is given up once none does.
    pub fn call_off(&mut self, shared: &mut Shared, place: u8, asker: Asker) {
        let write = &mut self.cargo.writes[usize::from(place)];
        let Some(rider) = write.rider(asker.1.id).filter(|it| it.asker == asker) else {
            return;
        };
        rider.is_waiting = false;
        shared.unsaved.remove(&asker.1.id);
        if write.waiting().next().is_none() {
            write.end(&mut shared.keys);
            let gone = Places::only(place);
            (self.lots.iter_mut()).for_each(|it| it.places = it.places.without(gone));
        }
    }

    /// Says whether there is more to do.
    pub fn advance(&mut self, turn: &mut Turn, shared: &mut Shared) -> bool {
        if self.cargo.ring != turn.view.ring_number() && !turn.peers.is_list_growing() {
            self.follow_ring(turn);
        }
        // An entry that is silent has gone elsewhere.
        while let Some((place, asker @ (entry, tag))) = self.first_silent_entry(turn) {
            turn.peers.reply(entry, tag, Reply::Unable);
            self.call_off(shared, place, asker);
        }
        let cargo = &mut self.cargo;
        self.lots.retain(|lot| {
            let goes_on = !lot.places.is_empty() && lot.advance(turn, shared, cargo);
            if !goes_on {
                cargo.end(turn, shared, lot.places, &Reply::Unable);
            }
            goes_on
        });
        if self.lots.is_empty() {
            (cargo.blocked_at.iter()).for_each(|it| turn.peers.stop_waiting(*it, cargo.waiter));
        }
        !self.lots.is_empty()
    }

    fn unanswered(&self) -> Places {
        let lots = self.lots.iter().filter(|it| it.stage != Stage::Answered);
        lots.flat_map(|it| it.places.iter()).collect()
    }

    fn first_silent_entry(&self, turn: &Turn) -> Option<(u8, Asker)> {
        let is_gone = |&(entry, _): &Asker| {
            entry != turn.me
                && turn.peers.link(entry) == Standing::Silent
                && !turn.peers.may_yet_serve(entry)
        };
        let mut writes = self.cargo.at(self.unanswered());
        writes.find_map(|it| Some((it.load.place, it.waiting().find(is_gone)?)))
    }

    /// A write whose owners have changed begins anew.
    fn follow_ring(&mut self, turn: &Turn) {
        self.cargo.ring = turn.view.ring_number();
        for place in self.unanswered().iter() {
            let (only, write) = (Places::only(place), &self.cargo.writes[usize::from(place)]);
            let owners = turn.view.ring().owners(write.partition);
            let has_moved = |it: &Lot| it.places.among(only) == only && it.copies.owners != owners;
            if let Some(number) = self.lots.iter().position(has_moved) {
                self.split(only);
                let copies = &mut self.lots[number].copies;
                *copies = Copies::new(turn, owners, copies.asked);
            }
        }
    }

    /// Takes other places out of the lots that have any of these.
    fn split(&mut self, places: Places) {
        for number in 0..self.lots.len() {
            let lot = &mut self.lots[number];
            let (named, rest) = (lot.places.among(places), lot.places.without(places));
            if !named.is_empty() && !rest.is_empty() {
                lot.places = rest;
                let other = lot.clone();
                lot.places = named;
                self.lots.push(other);
            }
        }
    }

    /// The keys and ages of the writes that wait for nothing but leases.
    pub fn awaiting_leases(
        &self,
        now: Time,
        steady_now: Time,
    ) -> impl Iterator<Item = (&Key, Duration)> {
        let lots =
            (self.lots.iter()).filter(move |it| it.lessees.is_all_that_is_awaited(steady_now));
        let writes = lots.flat_map(|it| self.cargo.at(it.places));
        writes.map(move |it| (it.key(), self.cargo.age(now)))
    }
}

/// Every age that matters is a multiple of the pause.
fn pauses(age: Duration) -> u64 {
    age.as_micros() as u64 / PROBE_PAUSE.as_micros() as u64
}

impl Stage {
    fn first_of(write: &Write) -> Self {
        match write.needs_a_second {
            true => Self::Unseconded,
            false => Self::Unsaved,
        }
    }
}

impl Cargo {
    fn at(&self, places: Places) -> impl Iterator<Item = &Write> {
        places.iter().map(|it| &self.writes[usize::from(it)])
    }

    /// A large delta is first given the time that it takes to send.
    fn age(&self, now: Time) -> Duration {
        let to_send = self.bytes.saturating_sub(ORDINARY_BYTES) * MICROS_PER_BYTE;
        (self.waited.saturating_add(now - self.came))
            .saturating_sub(Duration::from_micros(to_send as u64))
    }

    /// Any entries that still wait are given the `reply`.
    fn end(&mut self, turn: &mut Turn, shared: &mut Shared, places: Places, reply: &Reply) {
        for place in places.iter() {
            let write = &mut self.writes[usize::from(place)];
            for (entry, tag) in write.waiting() {
                shared.unsaved.remove(&tag.id);
                turn.peers.reply(entry, tag, reply.clone());
            }
            write.end(&mut shared.keys);
        }
    }
}

impl Lot {
    fn hear(
        &mut self,
        turn: &mut Turn,
        shared: &mut Shared,
        cargo: &mut Cargo,
        (from, round): (NodeId, u16),
        Word {
            news, exceptions, ..
        }: &Word,
    ) {
        // A lease serves no read of every owner, and a write to one node is promised to no other read.
        if let Some(word) = news.word().filter(|_| self.copies.w > 1) {
            self.lessees.hear(turn, &mut shared.tardy, from, word);
            let named = word.lessees.iter().map(|it| it.node);
            let members = named.filter(|it| turn.view.is_present(*it));
            self.copies.add(turn.peers, members, word.lessees.len());
        }
        match news {
            CopyNews::Merged(word) => self.copies.merged(turn, from, word.clone(), false),
            CopyNews::Stored(stored) => {
                (self.copies).merged(turn, from, stored.acknowledgement.clone(), true);
                self.copies.confirmed(from, round);
                if stored.is_announced {
                    self.copies.announced(from, round);
                }
                self.clock = self.clock.max(stored.remark.clock);
                for place in (self.places.iter()).filter(|_| self.stage != Stage::Answered) {
                    let own = exceptions.iter().find(|(it, _)| *it == place);
                    let remark = own.map_or(&stored.remark, |(_, it)| it);
                    cargo.writes[usize::from(place)].hear(from, remark);
                }
            }
            CopyNews::Announced => self.copies.announced(from, round),
            CopyNews::Moved(spared) if self.stage != Stage::Answered => {
                let moved = Reply::Moved(spared.clone());
                cargo.end(turn, shared, std::mem::take(&mut self.places), &moved);
            }
            // The merge has missed a write that is saved already. Repair takes it there.
            CopyNews::Moved(_) => self.copies.rejected(from),
            CopyNews::TooLate if self.stage == Stage::Unseconded => {
                let places = std::mem::take(&mut self.places);
                cargo.end(turn, shared, places, &Reply::TooLate);
            }
            // Others have it by now. The owner's doubt will have it amended, unless it has been answered.
            CopyNews::TooLate => self.copies.send_again(from),
            CopyNews::Rejected => self.copies.rejected(from),
            CopyNews::Unable => self.copies.unable(from, turn.now),
        }
    }

    /// Says whether there is more to do.
    fn advance(&mut self, turn: &mut Turn, shared: &mut Shared, cargo: &mut Cargo) -> bool {
        self.copies.forget_past_lives(turn.peers);
        let was_unseconded = self.stage == Stage::Unseconded;
        if self.stage != Stage::Answered {
            match self.copies.verdict(turn) {
                Some(saved) => {
                    let answer =
                        (self.lessees).answer(turn, saved, &mut shared.tardy, &mut shared.wake);
                    if let Some(saved) = answer {
                        self.answer(turn, shared, cargo, saved);
                    }
                }
                None if turn.peers.are_founders_meeting() => shared.wake.by(turn.now + PROBE_PAUSE),
                None => self.press(turn, shared, cargo),
            }
        }
        if self.stage == Stage::Unseconded && !seconding::is_awaited(turn, &self.copies) {
            self.stage = Stage::Unsaved;
        }
        if was_unseconded && self.stage != Stage::Unseconded {
            for place in self.places.iter() {
                cargo.writes[usize::from(place)].stop_awaiting_second(&mut shared.keys);
            }
        }
        let is_cut_off = !self.copies.make_up_numbers(turn);
        if is_cut_off && self.copies.is_rejected() {
            return false;
        }
        if self.stage != Stage::Answered
            && self.stranded < Some(is_cut_off)
            && (is_cut_off
                || (cargo.age(turn.now) >= STAND_INS_PATIENCE
                    && !turn.peers.has_prompt(self.copies.w, turn.view.present())))
        {
            self.stranded = Some(is_cut_off);
            let targets = self.copies.targets.iter();
            let copies = targets.filter(|it| it.has_stored()).count();
            for (entry, tag) in cargo.at(self.places).flat_map(Write::waiting) {
                (turn.peers).reply(entry, tag, Reply::Stranded { copies, is_cut_off });
            }
        }
        self.send(turn, shared, cargo);
        self.stage != Stage::Answered
            || (self.copies.targets.iter()).any(|it| {
                it.sent.is_some() && !it.has_stored() && it.standing(turn.peers) <= Standing::Late
            })
    }

    fn press(&mut self, turn: &mut Turn, shared: &mut Shared, cargo: &Cargo) {
        let age = cargo.age(turn.now);
        let lacks_owners = !self.copies.can_be_full(turn, Standing::Prompt);
        let trouble = (
            self.copies.owners.digest(),
            self.copies.w,
            pauses(age),
            lacks_owners,
        );
        let is_new = (shared.probed.as_mut()).is_none_or(|it| it.insert(trouble));
        if is_new && lacks_owners {
            Route::through(turn, &self.copies.owners).look_ahead(turn, self.copies.w);
        }
        if is_delayed(turn, &mut shared.wake, age) && is_new {
            Route::through(turn, &self.copies.owners).prepare(turn, self.copies.w, age);
        }
        // Large deltas wait for each other on a link, and no time is promised for them.
        let is_only_queued = cargo.bytes > ORDINARY_BYTES
            && self.copies.can_be_full(turn, Standing::Late)
            && !(self.copies.owners.iter()).any(|it| turn.peers.is_clogged(*it, cargo.bytes));
        let first = cargo.at(self.places).flat_map(Write::waiting).next();
        self.copies.press(
            turn,
            first.map_or(turn.me, |(entry, _)| entry),
            if is_only_queued { Duration::ZERO } else { age },
        );
    }

    fn send(
        &mut self,
        turn: &mut Turn,
        Shared {
            wake,
            tardy,
            sent_short,
            ..
        }: &mut Shared,
        cargo: &mut Cargo,
    ) {
        if self.copies.is_short {
            (cargo.at(self.places))
                .for_each(|it| self.copies.choose_audience(turn.peers, it.partition));
        }
        let (keeping, is_saved) = (self.copies.keeping(turn), self.stage == Stage::Answered);
        let needs_a_second = self.stage == Stage::Unseconded;
        for place in 0..self.copies.targets.len() {
            let target = &self.copies.targets[place];
            if (target.sent).is_some_and(|(sent, _)| sent == keeping || is_saved) {
                continue;
            }
            let is_spared = self.copies.can_spare(turn.peers, place);
            let target = &self.copies.targets[place];
            let can_judge = target.node != turn.me && place < self.copies.owners.len();
            let is_lessee = || (self.lessees.awaited(turn.steady_now)).any(|it| it == target.node);
            let takes_turns = || cargo.at(self.places).any(|it| it.takes_turn);
            let is_worth_it = match target.standing(turn.peers) {
                Standing::Silent => false,
                _ if needs_a_second && !can_judge => false,
                // The next turn is judged by this node's copy, however slow its disk is.
                _ if target.node == turn.me && takes_turns() => true,
                _ if is_spared => is_lessee(),
                // One at a time shows when it has recovered.
                Standing::Stuck => {
                    !is_saved
                        && (!turn.peers.owes(target.node, Duty::Storing)
                            || self.copies.needs_the_stuck(turn)
                            || is_lessee())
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
            let revoke = (self.copies.owners.iter().copied())
                .filter(|it| may_lease && tardy.includes(turn.peers, *it, cargo.age(turn.now)));
            let terms = Terms {
                keeping,
                has_stand_in: self.copies.targets.len() > self.copies.owners.len(),
                needs_a_second,
                revoke: revoke.collect(),
            };
            let (level, node, round) = (turn.settings.level, target.node, cargo.rounds);
            let request = || {
                let mut loads = Vec::with_capacity(self.places.len());
                loads.extend(cargo.at(self.places).map(|it| it.load.clone()));
                let all = Places(u64::MAX >> (Places::MOST - cargo.writes.len()));
                Request::Replica(serve::Shipment { terms, all, loads }.into_request(level))
            };
            let (id, bytes) = (cargo.waiter.id, cargo.bytes);
            if (turn.peers).request(node, Tag { id, round }, cargo.waiter, bytes, request) {
                self.copies.note_sent(place, keeping, round, turn.now);
                cargo.rounds = round.wrapping_add(1);
                *sent_short = self.places.len() * usize::from(self.copies.is_short);
            } else if !cargo.blocked_at.contains(&node) {
                cargo.blocked_at.push(node);
            }
        }
    }

    fn answer(&mut self, turn: &mut Turn, shared: &mut Shared, cargo: &mut Cargo, saved: Saved) {
        self.stage = Stage::Answered;
        let owners = &self.copies.targets[..self.copies.owners.len()];
        let voters = SmallVec::<[_; 3]>::from_iter(self.copies.voters(turn.me));
        let has_reported = |node| voters.iter().any(|it| it.node == node);
        let done = Arc::new(Done {
            is_short: saved == Saved::Short,
            turn: None,
            has_passed_an_owner: owners.iter().any(|it| {
                !(it.has_stored() || has_reported(it.node))
                    && it.standing(turn.peers) != Standing::Silent
            }),
            voters,
            findings: Findings {
                clock: self.clock,
                ..Findings::default()
            },
        });
        for place in self.places.iter() {
            let write = &mut cargo.writes[usize::from(place)];
            for asker in write.waiting() {
                shared.unsaved.remove(&asker.1.id);
                shared.finished.push(asker);
            }
            turn.counters.short_writes += u64::from(done.is_short);
            write.answer(turn, &shared.keys.sequels, &done);
        }
    }
}
