//! The quantity that an add is answered with, when the replicas that saved it may not know the whole line.
//!
//! That is so if some holder is neither among them nor backed by one. It is also so if an owner that is only slow
//! has yet to confirm, and the add is degraded or none of the others was fit to report. And it is so if the add is degraded,
//! and an owner that is catching up has more of the line than was reported. The add is saved, and its answer waits
//! for a read. If that would make it late the quantity is left unknown, because a client that times out sends the add again.

use std::sync::Arc;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId};

use super::expiring::own_ticket;
use super::readers::{Asker, ReadConvoys, Readers};
use crate::local::Local;
use crate::serve::Standing;
use crate::timing::write::RECOUNT_UNTIL_AGE;
use crate::{Map, Read, Reply, Saved, Ticket, Time};

/// The adds of one convoy.
pub(super) struct Recount {
    pub key: Key,
    pub adds: Vec<(Ticket, Saved)>,
    /// What they added, and what replicas have reported.
    pub known: Arc<Row>,
    /// A degraded read must account for these dots, which owners that are catching up have shown.
    pub objections: Row,
    /// When the first of their clients asked.
    pub since: Time,
}

#[derive(Default)]
pub(super) struct Recounts {
    /// Those that are to begin during the present event.
    pub arriving: Vec<Recount>,
    /// By the tickets of their reads.
    reading: Map<Ticket, Recount>,
    adds: usize,
}

impl Recounts {
    pub fn waiting_writers(&self) -> usize {
        self.adds
    }

    pub fn begin_reads(&mut self, local: &mut Local, convoys: &mut ReadConvoys) {
        for recount in std::mem::take(&mut self.arriving) {
            self.adds += recount.adds.len();
            let is_silent = |owner: &NodeId| local.peers.link(*owner) == Standing::Silent;
            if local.owners_of(&recount.key).iter().all(is_silent) {
                self.answer(local, recount, None);
                continue;
            }
            local.counters.recounts += 1;
            let (ticket, read) = (own_ticket(local), Read::of(recount.key.clone()));
            self.reading.insert(ticket, recount);
            Readers::join(local, convoys, Asker::Client(ticket), read);
        }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reading.contains_key(&ticket)
    }

    pub fn take_reply(&mut self, local: &mut Local, ticket: Ticket, reply: Option<Reply>) {
        if let Some(recount) = self.reading.remove(&ticket) {
            self.answer(local, recount, reply);
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let late = self
            .reading
            .extract_if(|_, it| it.since + RECOUNT_UNTIL_AGE <= local.now);
        for (_, recount) in Vec::from_iter(late) {
            local.counters.recounts_given_up += 1;
            self.answer(local, recount, None);
        }
    }

    fn answer(&mut self, local: &mut Local, recount: Recount, read: Option<Reply>) {
        self.adds -= recount.adds.len();
        let known = match read {
            // A read in which no owner has voted may have heard only previous owners, and an add cannot say `degraded`.
            Some(Reply::Found(found)) if !found.degraded || !found.voters.is_empty() => {
                let known = recount.known.merge(&found.decoded);
                (!found.degraded || known.covers(&recount.objections)).then(|| Arc::new(known))
            }
            _ => None,
        };
        for (ticket, add) in recount.adds {
            let known = known.clone();
            local.reply(ticket, Reply::Saved(Saved { known, ..add }));
        }
    }
}
