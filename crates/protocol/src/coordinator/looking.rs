//! A **look** is the read that a coordinator makes for a write whose client made none just now. If it fails or is late, the write
//! goes on without. These need one:
//!
//! - A removal that may take a line's details, since a line that stays must keep them. If its look finds no owner, it could not be
//!   saved on one either. So it waits until an empty write has been saved, and looks once more.
//! - A clear that may take a deadline, for the same reason.
//! - A write that [gives a deadline](super::renewing). If it may be a retry, the look also seeks its receipts.
//!
//! What follows from a look may be wrong if another write comes first. Such a write takes its [turn](InTurn), and if it is
//! overtaken, comes back here to be worked out again.

use std::sync::Arc;
use std::time::Duration;

use super::ballots::Ballots;
use super::basis::InTurn;
use super::expiring::own_ticket;
use super::large_rows::Room;
use super::large_writes::{LargeWrites, TurnedBack};
use super::readers::Asker;
use super::write::let_go;
use super::writers::{Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::store::ORDINARY_ROW_BYTES;
use crate::timing::write::CHECK_SIZE_UNTIL_AGE;
use crate::{Edit, Evidence, Found, Map, Read, Reply, Source, Ticket, Time, Write};

/// A write as it was before any look.
#[derive(Clone)]
pub(super) struct Waiting {
    pub destination: Destination,
    pub writer: Writer,
    /// When its client asked.
    pub since: Time,
    /// When its look is given up.
    until: Time,
    /// The turn that it last took, and the look that it had then.
    last_try: Option<(InTurn, Found)>,
    has_sounded: bool,
}

#[derive(Default)]
pub(super) struct Looks {
    /// Those that are to begin during the present event.
    pub arriving: Vec<Waiting>,
    /// By the tickets of their reads.
    waiting: Map<Ticket, Waiting>,
    /// By those of their empty writes.
    sounding: Map<Ticket, Waiting>,
}

impl Looks {
    pub fn waiting_writers(&self) -> usize {
        self.waiting.len() + self.sounding.len()
    }

    /// Where the writes that wait are bound, and since when.
    pub fn delayed(&self) -> impl Iterator<Item = (&Destination, Time)> {
        self.waiting.values().map(|it| (&it.destination, it.since))
    }

    pub fn begin_reads(&mut self, local: &mut Local, reads: &mut Ballots, large: &mut LargeWrites) {
        for mut waiting in std::mem::take(&mut self.arriving) {
            local.counters.looks += 1;
            let (ticket, writer) = (own_ticket(local), &mut waiting.writer);
            writer.room = (writer.room.take())
                .or_else(|| large.share(local, &waiting.destination, waiting.since));
            let read = Read {
                or_any_copy: true,
                is_hurried: true,
                is_for_edit: true,
                max_bytes: match writer.may_wait_for_room() {
                    true => ORDINARY_ROW_BYTES,
                    false => usize::MAX,
                },
                evidence: match writer.renews() {
                    true => Evidence::Clocks,
                    false => Evidence::None,
                },
                ..Read::of(waiting.destination.key.clone())
            };
            let sought = writer.request.filter(|_| writer.renews()).map(|it| it.id);
            reads.join_seeking(Asker::Client(ticket), read, sought);
            self.waiting.insert(ticket, waiting);
        }
    }

    /// Gives the ticket for the read that an overtaken write is answered with.
    pub fn take_overtaken(&mut self, local: &mut Local, writer: &Writer) -> Ticket {
        let Some(waiting) = &writer.before_its_look else {
            return writer.ticket;
        };
        let ticket = own_ticket(local);
        self.waiting.insert(ticket, waiting.again(local.now));
        ticket
    }

    /// Has a write look again, since its turns have passed to another home. Says whether it is one that looks.
    pub fn take_outdated(&mut self, now: Time, writer: &Writer) -> bool {
        (self.arriving).extend(writer.before_its_look.iter().map(|it| it.again(now)));
        writer.before_its_look.is_some()
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.waiting.contains_key(&ticket) || self.sounding.contains_key(&ticket)
    }

    pub fn take_reply(
        &mut self,
        local: &mut Local,
        (writes, large): (&mut WriteConvoys, &mut LargeWrites),
        ticket: Ticket,
        reply: Option<Reply>,
    ) {
        if let Some(waiting) = self.sounding.remove(&ticket) {
            return match reply {
                Some(Reply::Saved(_)) => self.arriving.push(waiting.again(local.now)),
                // The removal has not left, and so strips no line later.
                Some(refusal) => local.reply(waiting.writer.ticket, refusal),
                None => waiting.go_on(local, writes, None),
            };
        }
        let Some(waiting) = self.waiting.remove(&ticket) else {
            return;
        };
        match reply {
            Some(Reply::Found(found)) => self.end_look(local, writes, waiting, Some(*found)),
            Some(Reply::TooLarge { bytes, .. }) => {
                large.wait(local, bytes, TurnedBack::Look(waiting.into()))
            }
            _ => self.end_look(local, writes, waiting, None),
        }
    }

    fn end_look(
        &mut self,
        local: &mut Local,
        writes: &mut WriteConvoys,
        mut waiting: Waiting,
        found: Option<Found>,
    ) {
        let is_blind = waiting.last_try.is_none()
            && found.as_ref().is_none_or(|it| it.source != Source::FitCopy);
        if !(is_blind && waiting.writer.is_for_details) || waiting.has_sounded {
            return waiting.go_on(local, writes, found);
        }
        local.counters.looks_given_up += 1;
        waiting.has_sounded = true;
        let (ticket, Destination { key, w, .. }) = (own_ticket(local), waiting.destination.clone());
        let nothing = Write {
            w: Some(w),
            ..Write::of(key, Edit::Cart(Vec::new()))
        };
        Writer::start(local, writes, ticket, nothing, waiting.since);
        self.sounding.insert(ticket, waiting);
    }

    /// A look gets as long as a check of a cart's size, which leaves the write the time that it needs.
    pub fn tick(&mut self, local: &mut Local, writes: &mut WriteConvoys) {
        let is_late = |it: &Waiting| local.now >= it.until;
        for (_, waiting) in Vec::from_iter(self.waiting.extract_if(|_, it| is_late(it))) {
            self.end_look(local, writes, waiting, None);
        }
    }
}

impl Waiting {
    pub fn new(destination: Destination, writer: Writer, since: Time) -> Self {
        Self {
            destination,
            writer,
            since,
            until: since + CHECK_SIZE_UNTIL_AGE,
            last_try: None,
            has_sounded: false,
        }
    }

    /// It has `waited` so long for that, which is not held against it.
    pub fn with_room(mut self, room: Room, waited: Duration) -> Self {
        self.writer.room = Some(room);
        (self.since, self.until) = (self.since + waited, self.until + waited);
        self
    }

    fn again(&self, now: Time) -> Self {
        Self {
            until: now + CHECK_SIZE_UNTIL_AGE,
            ..self.clone()
        }
    }

    fn go_on(mut self, local: &mut Local, writes: &mut WriteConvoys, found: Option<Found>) {
        local.counters.looks_given_up +=
            u64::from(found.as_ref().is_none_or(|it| it.source != Source::FitCopy));
        let (last_turn, last_look) = self.last_try.take().unzip();
        let basis = found.as_ref().and_then(|it| it.basis.clone());
        let (found, mut writer) = (found.or(last_look), self.writer.clone());
        let needs_its_turn = writer.go_by(found.as_ref());
        let (destination, since) = (self.destination.clone(), self.since);
        let was_overtaken = last_turn.is_some();
        let turn = basis.map(|basis| InTurn {
            job: (last_turn.as_ref()).map_or_else(|| local.new_id().0, |it| it.job),
            times_overtaken: last_turn.map_or(0, |it| it.times_overtaken.saturating_add(1)),
            basis,
        });
        match turn.zip(found) {
            Some((turn, found)) if needs_its_turn == Ok(true) => {
                writer.take_turn(local, turn.clone());
                self.last_try = Some((turn, found));
                (writer.takes_turn, writer.before_its_look) = (true, Some(Arc::new(self)));
            }
            // It holds the key. All that found a hot cart empty would otherwise be saved one by one.
            Some((turn, _)) if was_overtaken => let_go(local, &destination.key, &turn),
            _ => {}
        }
        match needs_its_turn {
            Ok(_) => writer.set_out(local.now, writes, destination, since),
            Err(refusal) => {
                local.counters.refused_writes += 1;
                local.reply(writer.ticket, Reply::Refused(refusal));
            }
        }
    }
}
