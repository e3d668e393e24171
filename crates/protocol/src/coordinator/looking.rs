//! A **look** is the read that a coordinator makes for a removal whose client brought a context, if that may remove a line's
//! details. A line that stays must keep them. If the look fails or is late, the write goes on as it is.

use cartwheel_ring::Key;

use super::expiring::own_ticket;
use super::readers::{Asker, ReadConvoys, Readers};
use super::writers::{Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::timing::write::CHECK_SIZE_UNTIL_AGE;
use crate::{Map, Read, Reply, Source, Ticket, Time};

/// A write that is to be looked for before it goes on.
pub(super) struct Waiting {
    pub destination: Destination,
    pub writer: Writer,
    /// When its client asked.
    pub since: Time,
}

#[derive(Default)]
pub(super) struct Looks {
    /// Those that are to begin during the present event.
    pub arriving: Vec<Waiting>,
    /// By the tickets of their reads.
    waiting: Map<Ticket, Waiting>,
}

impl Looks {
    pub fn waiting_writers(&self) -> usize {
        self.waiting.len()
    }

    /// Where the writes that wait are bound, and since when.
    pub fn delayed(&self) -> impl Iterator<Item = (&Destination, Time)> {
        self.waiting.values().map(|it| (&it.destination, it.since))
    }

    pub fn begin_reads(&mut self, local: &mut Local, reads: &mut ReadConvoys) {
        for waiting in std::mem::take(&mut self.arriving) {
            let ticket = begin(local, reads, &waiting.destination.key);
            self.waiting.insert(ticket, waiting);
        }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.waiting.contains_key(&ticket)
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
        if let Some(mut waiting) = self.waiting.remove(&ticket) {
            if let Some(found) = found {
                waiting.writer.spare_details(&found.decoded);
            }
            local.counters.looks_given_up +=
                u64::from(found.is_none_or(|it| it.source != Source::FitCopy));
            waiting.go_on(local, writes);
        }
    }

    /// A look gets as long as a check of a cart's size, which leaves the write the time that it needs.
    pub fn tick(&mut self, local: &mut Local, writes: &mut WriteConvoys) {
        let is_late = |it: &Waiting| local.now >= it.since + CHECK_SIZE_UNTIL_AGE;
        let late = Vec::from_iter(self.waiting.extract_if(|_, it| is_late(it)));
        for (_, waiting) in late {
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
        ..Read::of(key.clone())
    };
    let ticket = own_ticket(local);
    Readers::join(local, reads, Asker::Client(ticket), read);
    ticket
}
