//! The reads that a coordinator makes for writes which made none, so that [expiry](crate::expiry) can go by them.
//!
//! - A removal whose client brought a context waits for a look, if any cart has a deadline. So does an add that would otherwise
//!   end one. If the look fails or is late the write goes on as it is.
//! - So does one that may remove a line's details, which a line that stays must keep.
//! - A write that too few owners have to vouch for is dated by a look once it has been answered. So is an edit that was shown a
//!   deadline while an owner is down, since the loss of one disk would leave too few.

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, Space};

use super::convoy::Convoy;
use super::expiring::own_ticket;
use super::readers::{Asker, ReadConvoys, Readers};
use super::writers::{Destination, WriteConvoys, Writer};
use crate::expiry::{Evidence, Look};
use crate::local::Local;
use crate::timing::write::CHECK_SIZE_UNTIL_AGE;
use crate::{DEADLINE, Found, Map, Read, Reply, Source, Ticket, Time};

/// The most writes that may be waiting for their dates. Any more get none, and their lines may outlive their carts.
const MAX_DATINGS: usize = 512;

/// A write that is to be looked for before it goes on.
pub(super) struct Waiting {
    pub destination: Destination,
    pub writer: Writer,
    /// When its client asked.
    pub since: Time,
    /// Otherwise only the details of lines depend on the look.
    pub is_for_expiry: bool,
}

#[derive(Default)]
pub(super) struct Looks {
    /// Those that are to begin during the present event.
    pub arriving: Vec<Waiting>,
    /// The same for writes that have been saved, with the dots that they made.
    to_date: Vec<(Key, Row)>,
    /// By the tickets of their reads, each with when that began, on the clock that counts pauses.
    waiting: Map<Ticket, (Waiting, Time)>,
    dating: Map<Ticket, (Key, Row)>,
}

impl Looks {
    pub fn waiting_writers(&self) -> usize {
        self.waiting.len()
    }

    /// Where the writes that wait are bound, and since when.
    pub fn delayed(&self) -> impl Iterator<Item = (&Destination, Time)> {
        self.waiting
            .values()
            .map(|(it, _)| (&it.destination, it.since))
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arriving.is_empty() || !self.to_date.is_empty()
    }

    /// Has the lines dated that a convoy has saved on too few owners for two notes to have them. If it has saved them on
    /// just enough, only those of writers who knew of a deadline are, so that an outage adds no read to a plain add.
    pub fn date(
        &mut self,
        local: &Local,
        convoy: &Convoy<Destination, Writer>,
        is_on_too_few: bool,
    ) {
        let key = &convoy.route.key;
        if key.space() == Space::Cart && local.are_deadlines_in_use() {
            let may_lose_a_note = |writer: &Writer| {
                (writer.context.as_ref()).is_some_and(|it| it.has_field(DEADLINE))
                    && local.owners_of(key).iter().any(|it| local.is_down(*it))
            };
            let undated = (convoy.riders.iter())
                .filter(|it| it.plan.assigned(DEADLINE).is_none())
                .filter(|it| is_on_too_few || may_lose_a_note(it));
            let made = Row::merge_all(&mut Vec::from_iter(undated.map(Writer::made)));
            if !made.is_empty() {
                self.to_date.push((key.clone(), made));
            }
        }
    }

    pub fn begin_reads(&mut self, local: &mut Local, reads: &mut ReadConvoys) {
        for waiting in std::mem::take(&mut self.arriving) {
            let ticket = begin(local, reads, &waiting.destination.key);
            self.waiting.insert(ticket, (waiting, local.real_now));
        }
        for (key, made) in std::mem::take(&mut self.to_date) {
            if self.dating.len() < MAX_DATINGS {
                self.dating.insert(begin(local, reads, &key), (key, made));
            } else {
                local.counters.looks_given_up += 1;
            }
        }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.waiting.contains_key(&ticket) || self.dating.contains_key(&ticket)
    }

    pub fn take_reply(
        &mut self,
        local: &mut Local,
        writes: &mut WriteConvoys,
        ticket: Ticket,
        reply: Option<Reply>,
    ) {
        let found = match &reply {
            Some(Reply::Found(found)) => Some(found),
            _ => None,
        };
        if let Some((mut waiting, began)) = self.waiting.remove(&ticket) {
            if let Some(found) = found {
                waiting.writer.spare_details(&found.decoded);
            }
            match found.filter(|found| found.source == Source::FitCopy) {
                Some(_) if !waiting.is_for_expiry => {}
                Some(found) => {
                    let look = look_at(found, local.real_now - began);
                    waiting.writer.correct(local, &look);
                }
                None => local.counters.looks_given_up += 1,
            }
            waiting.go_on(local, writes);
        } else if let Some((key, made)) = self.dating.remove(&ticket) {
            let look = found.map(|found| look_at(found, Duration::ZERO));
            if let Some(escort) = look.and_then(|look| look.dating(&made)) {
                let (w, since) = (local.settings.w, local.now);
                let waiting = Waiting {
                    destination: Destination { key, w },
                    writer: Writer::of_escort(local, escort),
                    since,
                    is_for_expiry: true,
                };
                waiting.go_on(local, writes);
            }
        }
    }

    /// A look gets as long as a check of a cart's size, which leaves the write the time that it needs.
    pub fn tick(&mut self, local: &mut Local, writes: &mut WriteConvoys) {
        let is_late = |it: &Waiting| local.now >= it.since + CHECK_SIZE_UNTIL_AGE;
        let late = Vec::from_iter(self.waiting.extract_if(|_, (it, _)| is_late(it)));
        for (_, (waiting, _)) in late {
            local.counters.looks_given_up += 1;
            waiting.go_on(local, writes);
        }
    }
}

impl Waiting {
    pub fn go_on(self, local: &Local, writes: &mut WriteConvoys) {
        if self.writer.turn.is_some() {
            return writes.send_again(
                local.now,
                &self.destination,
                self.since,
                [self.writer].into(),
            );
        }
        let weight = self.writer.weight();
        writes.join_since(local.now, self.since, self.destination, self.writer, weight);
    }
}

fn begin(local: &mut Local, reads: &mut ReadConvoys, key: &Key) -> Ticket {
    local.counters.looks += 1;
    let read = Read {
        or_any_copy: true,
        is_hurried: true,
        evidence: Evidence::Clocks,
        ..Read::of(key.clone())
    };
    let ticket = own_ticket(local);
    Readers::join(local, reads, Asker::Client(ticket), read);
    ticket
}

fn look_at(found: &Found, took: Duration) -> Look<'_> {
    Look {
        shown: &found.decoded,
        moment: &found.moment,
        is_degraded: found.degraded,
        took,
    }
}
