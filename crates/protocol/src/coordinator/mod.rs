//! The node that a client reached takes its request to the replicas and answers it.

mod convoy;
mod expiring;
mod hints;
mod inspect;
mod leased_read;
mod list;
mod looking;
mod read;
mod readers;
mod recount;
mod size_check;
mod write;
mod writers;

use cartwheel_ring::{Key, NodeId};

use self::expiring::Expiries;
use self::list::Listing;
use self::readers::{Asker, ReadConvoys, Readers};
use self::size_check::SizeChecks;

use self::write::Allocations;
use self::writers::{WriteConvoys, Writer};
use self::{inspect::Inspection, read::ReadRepairs, write::Replicas, write::Writing};
use crate::local::{Local, ReplyTo};
use crate::marks::RelayNews;
use crate::message::{Grant, Id, ReplicaResponse};
use crate::{Map, Read, Reply, Request, Ticket};

/// Whether a request still needs its coordinator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
enum Progress {
    UnderWay,
    Done,
}

/// Which stalled requests may be dropped.
#[derive(Clone, Copy)]
pub(crate) struct Unwanted<'a> {
    pub has_gone: &'a dyn Fn(Ticket) -> bool,
    /// The node has no room for more, and gives up its own requests too.
    pub is_full: bool,
}

impl Unwanted<'_> {
    fn includes(self, ticket: Option<Ticket>) -> bool {
        let clients = ticket.filter(|ticket| !ticket.is_own());
        clients.map_or(self.is_full, self.has_gone)
    }
}

#[derive(Default)]
pub(crate) struct Coordinator {
    reads: Map<Id, Box<Readers>>,
    writes: Map<Id, Box<Writing>>,
    inspections: Map<Id, Inspection>,
    listings: Map<Id, Listing>,
    read_convoys: ReadConvoys,
    write_convoys: WriteConvoys,
    allocations: Allocations,
    replicas: Replicas,
    repairs: ReadRepairs,
    size_checks: SizeChecks,
    expiries: Expiries,
}

impl Coordinator {
    pub fn start(&mut self, local: &mut Local, ticket: Ticket, request: Request) {
        match request {
            Request::Read(read) if let Some(found) = leased_read::answer(local, &read) => {
                local.counters.reads += 1;
                local.counters.leased_reads += 1;
                return local.reply(ticket, Reply::Found(found));
            }
            Request::Read(read) => {
                Readers::join(local, &mut self.read_convoys, Asker::Client(ticket), read)
            }
            Request::Write(write) => {
                let waiting = Writer::start(local, &mut self.write_convoys, ticket, write);
                self.replicas.looks.arriving.extend(waiting);
            }
            Request::Inspect {
                key,
                page,
                is_local,
                max_bytes,
            } => {
                let read = Read {
                    page,
                    max_bytes,
                    ..Read::of(key)
                };
                let id = local.new_id();
                self.inspections
                    .insert(id, Inspection::start(local, id, ticket, read, is_local));
            }
            Request::List(list) => {
                let id = local.new_id();
                let mut listing = Listing::new(local, id, ticket, list);
                if listing.advance(local) == Progress::UnderWay {
                    self.listings.insert(id, listing);
                }
            }
        }
        self.start_convoys(local);
    }

    /// Reads carts that have fallen due, which expires them.
    pub fn sweep(&mut self, local: &mut Local, due: Vec<Key>) {
        for key in due {
            self.expiries.sweep(local, &mut self.read_convoys, key);
            self.start_convoys(local);
        }
    }

    pub fn room_for_sweeps(&self) -> usize {
        self.expiries.room_for_sweeps()
    }

    /// Whatever happens may send some on their way.
    fn start_convoys(&mut self, local: &mut Local) {
        (self.replicas.recounts).begin_reads(local, &mut self.read_convoys);
        (self.replicas.looks).begin_reads(local, &mut self.read_convoys);
        while let Some((ticket, reply)) = local.own_replies.pop() {
            self.take_own_reply(local, ticket, reply);
        }
        self.size_checks
            .start(local, &mut self.read_convoys, &mut self.write_convoys);
        while let Some(convoy) = self.read_convoys.next_to_leave() {
            let id = local.new_id();
            let mut readers = Box::new(Readers::new(local, id, convoy));
            if readers.advance(
                local,
                &mut self.read_convoys,
                &mut self.repairs,
                &mut self.size_checks,
                &mut self.expiries,
            ) == Progress::UnderWay
            {
                self.reads.insert(id, readers);
            }
        }
        (self.size_checks).decide(local, &mut self.write_convoys, &mut self.replicas.looks);
        self.expiries.start_writes(local, &mut self.write_convoys);
        while let Some(convoy) = self.write_convoys.next_to_leave() {
            let writing = Box::new(Writing::new(local, &self.allocations, convoy));
            self.start_write(local, writing);
        }
        if !local.own_replies.is_empty()
            || !self.replicas.recounts.arriving.is_empty()
            || self.replicas.looks.has_arrivals()
        {
            self.start_convoys(local);
        }
    }

    /// Gives the reply to one of the node's own requests to whoever still waits for it. That may answer further ones.
    fn take_own_reply(&mut self, local: &mut Local, ticket: Ticket, reply: Option<Reply>) {
        let Replicas {
            recounts, looks, ..
        } = &mut self.replicas;
        if recounts.awaits(ticket) {
            recounts.take_reply(local, ticket, reply);
        } else if looks.awaits(ticket) {
            looks.take_reply(local, &mut self.write_convoys, ticket, reply);
        } else {
            let (convoys, checks) = (&mut self.read_convoys, &mut self.size_checks);
            (self.expiries).take_reply(local, convoys, checks, ticket, reply);
        }
    }

    fn start_write(&mut self, local: &mut Local, mut writing: Box<Writing>) {
        if writing.advance(
            local,
            &mut self.write_convoys,
            &mut self.allocations,
            &mut self.replicas,
        ) == Progress::UnderWay
        {
            self.writes.insert(writing.id(), writing);
        }
    }

    pub fn receive(&mut self, local: &mut Local, replier: ReplyTo, answer: ReplicaResponse) {
        let from = replier.node;
        local.claim_refund(replier, &answer);
        self.replicas.observe(local, from, &answer);
        match answer {
            ReplicaResponse::Probed { .. } | ReplicaResponse::Knocked => {}
            ReplicaResponse::AlreadySent { id, copy } => {
                if let Some(readers) = self.reads.get_mut(&id) {
                    readers.reading.already_sent(local, from, copy);
                } else if let Some(inspection) = self.inspections.get(&id) {
                    inspection.already_sent(local, from, copy);
                }
            }
            ReplicaResponse::Found {
                id,
                vote,
                page,
                witness,
            } => {
                if let Some(readers) = self.reads.get_mut(&id) {
                    readers.reading.witnessed(local, from, witness);
                    readers.reading.found(local, replier, vote, page);
                    if readers.advance(
                        local,
                        &mut self.read_convoys,
                        &mut self.repairs,
                        &mut self.size_checks,
                        &mut self.expiries,
                    ) == Progress::Done
                    {
                        self.reads.remove(&id);
                    }
                } else if let Some(inspection) = self.inspections.get_mut(&id) {
                    inspection.found(from, vote.readiness, page);
                }
            }
            ReplicaResponse::Declined { id, .. } if let Some(readers) = self.reads.get_mut(&id) => {
                readers.reading.declined(from);
                if readers.advance(
                    local,
                    &mut self.read_convoys,
                    &mut self.repairs,
                    &mut self.size_checks,
                    &mut self.expiries,
                ) == Progress::Done
                {
                    self.reads.remove(&id);
                }
            }
            ReplicaResponse::Reread { id, page } => self.tell_read(local, id, |reading, local| {
                reading.reread(local, from, page)
            }),
            ReplicaResponse::Shared { id, shared } => {
                self.tell_read(local, id, |reading, local| {
                    reading.shared(local, from, shared)
                })
            }
            ReplicaResponse::Listed(response) => {
                let id = response.id;
                let listing = self.listings.get_mut(&id);
                if listing.is_some_and(|listing| {
                    listing.answered(local, from, response) == Progress::Done
                }) {
                    self.listings.remove(&id);
                }
            }
            ReplicaResponse::Cancelled { allocations } => {
                self.allocations.acknowledged(from, &allocations, local.now)
            }
            ReplicaResponse::Allocated {
                id,
                ref grants,
                ref hot_key,
                ..
            } => {
                // Also if the answer is too late for its write, as all are under overload.
                if let Some(key) = hot_key {
                    self.allocations.note_hot(key, local.now);
                }
                let Some(write) = self.allocations.write_of(id) else {
                    return;
                };
                if let Some(writing) = self.writes.get_mut(&write) {
                    if self.allocations.is_chosen(id) {
                        return;
                    }
                    if !writing.can_use(grants) {
                        return self.allocations.cancel(local, from, id);
                    }
                    let has_dots = grants.iter().any(|grant| matches!(grant, Grant::Dots(_)));
                    if !has_dots || self.allocations.chain_of(id).is_none() {
                        return self.use_dots(local, from, answer);
                    }
                    self.allocations.choose(local, from, id, answer);
                    writing.await_step(local, &mut self.allocations, id);
                }
            }
            ReplicaResponse::Stored { id, .. }
            | ReplicaResponse::Buffered { id, .. }
            | ReplicaResponse::Confirmed { id, .. }
            | ReplicaResponse::Declined { id, .. } => {
                let id = self.allocations.write_of(id).unwrap_or(id);
                if let Some(writing) = self.writes.get_mut(&id) {
                    writing.answered(local, from, answer);
                    self.advance_write(local, id);
                }
            }
        }
        self.start_convoys(local);
    }

    /// Gives a write the grants that it has chosen, unless it has gone on without them.
    pub fn use_dots(&mut self, local: &mut Local, issuer: NodeId, response: ReplicaResponse) {
        if let ReplicaResponse::Allocated {
            id, grants, dead, ..
        } = response
            && let Some(write) = self.allocations.write_of(id)
            && let Some(writing) = self.writes.get_mut(&write)
        {
            self.allocations.close(id);
            writing.cancel_allocations(local, &mut self.allocations);
            writing.take_grants(
                local,
                &mut self.size_checks,
                &self.allocations,
                issuer,
                grants,
                &dead,
            );
            self.advance_write(local, write);
            self.start_convoys(local);
        }
    }

    /// A node has taken the mark of a degraded write, or has `news` of the owners to which it relays that.
    pub fn marked(&mut self, local: &mut Local, from: NodeId, write: Id, news: Option<RelayNews>) {
        if let Some(writing) = self.writes.get_mut(&write) {
            writing.marked(from, news);
            self.advance_write(local, write);
            self.start_convoys(local);
        }
    }

    pub fn give_back(&mut self, local: &mut Local, issuer: NodeId, request: Id) {
        self.allocations.give_back(local, issuer, request);
    }

    /// Gives a read some news, if it is still under way, and lets it go on.
    fn tell_read(
        &mut self,
        local: &mut Local,
        id: Id,
        tell: impl FnOnce(&mut read::Reading, &Local),
    ) {
        let Some(readers) = self.reads.get_mut(&id) else {
            return;
        };
        tell(&mut readers.reading, local);
        if readers.advance(
            local,
            &mut self.read_convoys,
            &mut self.repairs,
            &mut self.size_checks,
            &mut self.expiries,
        ) == Progress::Done
        {
            self.reads.remove(&id);
        }
    }

    fn advance_write(&mut self, local: &mut Local, id: Id) {
        if self.writes.get_mut(&id).is_some_and(|writing| {
            writing.advance(
                local,
                &mut self.write_convoys,
                &mut self.allocations,
                &mut self.replicas,
            ) == Progress::Done
        }) {
            self.writes.remove(&id);
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let Self {
            reads,
            writes,
            inspections,
            listings,
            read_convoys,
            write_convoys,
            allocations,
            replicas,
            repairs,
            size_checks,
            expiries,
        } = self;
        replicas.tick(local);
        reads.retain(|_, read| {
            local.now < read.reading.wake
                || read.advance(local, read_convoys, repairs, size_checks, expiries)
                    == Progress::UnderWay
        });
        writes.retain(|_, write| {
            local.now < write.wake
                || write.advance(local, write_convoys, allocations, replicas) == Progress::UnderWay
        });
        inspections.retain(|_, inspection| inspection.advance(local) == Progress::UnderWay);
        listings.retain(|_, listing| {
            local.now < listing.wake || listing.advance(local) == Progress::UnderWay
        });
        size_checks.tick(local, write_convoys);
        replicas.looks.tick(local, write_convoys);
        allocations.tick(local);
        repairs.send_due(local);
        read_convoys.tick(local.now);
        write_convoys.tick(local.now);
        self.start_convoys(local);
    }

    /// Ends the stalled requests that nobody waits for any more.
    pub fn abandon(&mut self, local: &mut Local, unwanted: Unwanted) {
        self.reads.retain(|_, read| {
            read.abandon(local, &mut self.read_convoys, unwanted) == Progress::UnderWay
        });
        self.writes.retain(|_, write| {
            let (convoys, allocations) = (&mut self.write_convoys, &mut self.allocations);
            write.abandon(local, convoys, allocations, &mut self.replicas, unwanted)
                == Progress::UnderWay
        });
        for (_, listing) in self
            .listings
            .extract_if(|_, listing| unwanted.includes(Some(listing.ticket)))
        {
            local.abandon(listing.ticket);
        }
        self.start_convoys(local);
    }

    /// No request for dots from before now will be used or cancelled: a past that was lost may have used them.
    pub fn forget_allocations(&mut self) {
        self.allocations.forget_open();
    }

    pub fn in_flight(&self) -> usize {
        let passengers = self.read_convoys.passengers() + self.write_convoys.passengers();
        self.reads.len()
            + self.writes.len()
            + self.inspections.len()
            + self.listings.len()
            + self.size_checks.waiting_writers()
            + self.replicas.recounts.waiting_writers()
            + self.replicas.looks.waiting_writers()
            + self.expiries.waiting_readers()
            + passengers
    }
}
