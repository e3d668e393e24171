//! Carrying out what the rules of [expiry](crate::expiry) ask for: a second read, or a write before the answer.
//!
//! The node makes these writes, and the sweep's reads, as a client of itself.

use cartwheel_ring::Key;

use super::ballots::Ballots;
use super::large_rows::{LargeRows, Room};
use super::readers::{Asker, Party};
use super::writers::{WriteConvoys, Writer};
use crate::expiry::{Ending, Evidence};
use crate::local::Local;
use crate::store::ORDINARY_ROW_BYTES;
use crate::{Edit, Found, Map, Read, Refusal, Reply, Ticket, Write};

/// The most carts that the sweep may have under way. The rest wait in the index, as all do while a large one waits for room.
const MAX_SWEEPS: usize = 512;

/// The reads whose answers wait for a write, and those that the sweep has asked for.
#[derive(Default)]
pub(super) struct Expiries {
    /// The writes that are to begin during the present event.
    arriving: Vec<(Held, Ending)>,
    saving: Map<Ticket, Held>,
    /// How many readers `saving` has.
    readers: usize,
    /// A large cart keeps its room until its expiry is saved.
    sweeps: Map<Ticket, (Key, Option<Room>)>,
    large: LargeRows<Key>,
    swept_keys: Map<Key, ()>,
}

/// The readers of one key, and what they will be shown.
struct Held {
    readers: Party,
    has_polled_for_tokens: bool,
    found: Box<Found>,
    survivors: Option<bool>,
}

impl Expiries {
    pub fn read_again(local: &mut Local, reads: &mut Ballots, readers: Party) {
        local.counters.expiry_checks += 1;
        let r = majority(local, local.settings.r);
        reads.rejoin(readers, |it| it.ask_for_clocks(r));
    }

    pub fn save_first(
        &mut self,
        (readers, has_polled_for_tokens): (Party, bool),
        found: Box<Found>,
        ending: Ending,
    ) {
        let held = Held {
            readers,
            has_polled_for_tokens,
            found,
            survivors: ending.survivors,
        };
        self.arriving.push((held, ending));
    }

    pub fn room_for_sweeps(&self) -> usize {
        match self.large.waiting() {
            0 => MAX_SWEEPS.saturating_sub(self.sweeps.len()),
            _ => 0,
        }
    }

    pub fn sweep(&mut self, local: &mut Local, reads: &mut Ballots, key: Key) {
        if self.swept_keys.insert(key.clone(), ()).is_none() {
            local.counters.carts_swept += 1;
            self.read_for_sweep(local, reads, key, None);
        }
    }

    /// Reads the large carts for which there is room.
    pub fn admit(&mut self, local: &mut Local, reads: &mut Ballots) {
        while let Some((key, room)) = self.large.admit() {
            self.read_for_sweep(local, reads, key, Some(room));
        }
    }

    fn read_for_sweep(
        &mut self,
        local: &mut Local,
        reads: &mut Ballots,
        key: Key,
        room: Option<Room>,
    ) {
        let owners = local.owners_of(&key);
        let voters = owners
            .iter()
            .filter(|owner| !local.is_down(**owner) && !local.view.is_spare(**owner))
            .count();
        let (ticket, r) = (own_ticket(local), Some(majority(local, voters)));
        // A degraded answer would expire nothing, so it waits for owners that are slow.
        let read = Read {
            r,
            strict: true,
            evidence: Evidence::Sweep,
            max_bytes: room.as_ref().map_or(ORDINARY_ROW_BYTES, |_| usize::MAX),
            ..Read::of(key.clone())
        };
        self.sweeps.insert(ticket, (key, room));
        reads.join(Asker::Client(ticket), read);
    }

    pub fn start_writes(&mut self, local: &mut Local, convoys: &mut WriteConvoys) {
        for (held, ending) in self.arriving.drain(..) {
            let (ticket, w) = (own_ticket(local), Some(majority(local, local.settings.w)));
            let write = Write::of(held.readers[0].key.clone(), Edit::Cart(ending.changes));
            Writer::start(local, convoys, ticket, Write { w, ..write }, local.now);
            self.readers += held.readers.len();
            self.saving.insert(ticket, held);
        }
    }

    pub fn is_a_sweep(&self, ticket: Ticket) -> bool {
        self.sweeps.contains_key(&ticket)
    }

    /// Takes the reply to a sweep's read. Gives the cart, if that has found it.
    pub fn end_sweep(
        &mut self,
        local: &mut Local,
        ticket: Ticket,
        reply: Option<Reply>,
    ) -> Option<(Key, Box<Found>)> {
        let (key, _) = self.sweeps.remove(&ticket)?;
        if let Some(Reply::TooLarge { bytes, .. }) = reply {
            local.counters.large_rows_met += 1;
            self.large.wait(key.clone(), bytes, key);
            return None;
        }
        self.swept_keys.remove(&key);
        match reply? {
            Reply::Found(found) => Some((key, found)),
            _ => None,
        }
    }

    /// Takes the reply to a write that readers wait for. Gives them, with their outcome and whether they have polled for their tokens.
    pub fn take_reply(
        &mut self,
        local: &mut Local,
        ticket: Ticket,
        reply: Option<Reply>,
    ) -> Option<(Party, Result<Box<Found>, Refusal>, bool)> {
        let Held {
            readers,
            has_polled_for_tokens,
            mut found,
            survivors,
        } = self.saving.remove(&ticket)?;
        self.readers -= readers.len();
        if let (Some(Reply::Saved(_)), Some(survivors)) = (&reply, survivors) {
            local.counters.expiries += 1;
            local.counters.partial_expiries += u64::from(survivors);
        }
        // A later read finds even a degraded write. One that reaches none of its holders goes by the clocks, as this one has.
        let degraded = !matches!(reply, Some(Reply::Saved(_)));
        found.degraded = degraded;
        let outcome = match degraded && readers[0].manner.strict {
            true => Err(Refusal::OnlyDegraded),
            false => Ok(found),
        };
        Some((readers, outcome, has_polled_for_tokens))
    }

    pub fn waiting_readers(&self) -> usize {
        self.readers
    }
}

/// A quorum, if that is a majority of the owners.
fn majority(local: &Local, quorum: usize) -> usize {
    quorum.max(local.view.replicas() / 2 + 1)
}

pub(super) fn own_ticket(local: &mut Local) -> Ticket {
    Ticket(local.new_id().0 | Ticket::OWN)
}
