//! What the node that a client reached makes of its request: the reads and writes that it takes, and the answer.
//! [`serve`] takes those to other nodes.

mod back_off;
mod ballots;
mod basis;
mod busy_keys;
mod causes;
mod convoy;
mod expiring;
mod finishing;
mod hold;
mod large_rows;
mod large_writes;
mod leased_read;
mod levelling;
mod looking;
mod readers;
mod recount;
mod relayed;
mod relaying;
mod renewing;
mod repairs;
mod size_check;
mod spacing;
mod stamping;
mod stripping;
mod unheard;
mod write;
mod writers;

use cartwheel_ring::{Key, NodeId};

use self::ballots::{Balloting, Ballots};
pub use self::basis::{Basis, InTurn};
use self::busy_keys::BusyKeys;
use self::expiring::Expiries;
use self::finishing::Finishers;
use self::hold::Holding;
use self::large_writes::LargeWrites;
use self::levelling::Levellings;
use self::looking::Looks;
use self::readers::Readers;
use self::recount::Recounts;
use self::relayed::RelayedReads;
use self::relaying::Relaying;
use self::size_check::SizeChecks;
use self::unheard::Unheard;
use self::writers::{WriteConvoys, Writer};
use self::{repairs::ReadRepairs, write::Writing};
use crate::local::Local;
use crate::membership::Backing;
use crate::message::Id;
use crate::serve::quorum::Support;
use crate::serve::{self, Due, Inspection, Item, Levelling, Listing, Tag, Wake};
use crate::{List, Map, Read, Reads, Reply, Request, Ticket, Time};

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
    under_way: Map<Id, UnderWay>,
    /// Those that wait until the node has heard every member.
    early_listings: Vec<(Ticket, List)>,
    desk: Desk,
}

/// A request that waits for other nodes.
enum UnderWay {
    Ballot(Box<Balloting>),
    Read(Box<Readers>),
    /// With the hash of its key, unless it is ahead of all readers.
    Levelling(Option<u64>, Box<Levelling>),
    Write(Due, Box<Writing>),
    Hold(Box<Holding>),
    Inspection(Ticket, Box<Inspection>),
    Listing(Ticket, Box<Listing>),
}

/// Where requests wait between their reads and writes.
#[derive(Default)]
struct Desk {
    reads: Ballots,
    levellings: Levellings,
    relayed: RelayedReads,
    relaying: Relaying,
    write_convoys: WriteConvoys,
    busy_keys: BusyKeys,
    repairs: ReadRepairs,
    size_checks: SizeChecks,
    expiries: Expiries,
    finishers: Finishers,
    recounts: Recounts,
    looks: Looks,
    large_writes: LargeWrites,
    unheard: Unheard,
    wake: Wake,
    /// For the writes that wait for a read.
    early_wake: Wake,
}

impl UnderWay {
    fn advance(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        match self {
            Self::Ballot(balloting) => balloting.advance(local, desk),
            Self::Read(readers) => readers.advance(local, desk),
            Self::Levelling(hash, levelling) => desk.go_on_levelling(local, *hash, levelling),
            Self::Write(due, writing) => {
                desk.wake.begin_look();
                let progress = writing.advance(local, desk);
                *due = writing.due(local, desk);
                progress
            }
            Self::Hold(holding) => holding.advance(local, desk),
            Self::Inspection(ticket, inspection) => {
                let reply = inspection.advance(&mut local.turn(), &mut desk.wake);
                conclude(local, *ticket, reply)
            }
            Self::Listing(ticket, listing) => {
                let reply = advance_listing(local, listing, &mut desk.wake);
                conclude(local, *ticket, reply)
            }
        }
    }

    fn hear(
        &mut self,
        local: &mut Local,
        desk: &mut Desk,
        from: NodeId,
        tag: Tag,
        reply: serve::Reply,
    ) -> Progress {
        match self {
            Self::Ballot(it) => it.hear(local, from, tag.round, reply),
            Self::Read(readers) => readers
                .reading
                .hear(&mut local.turn(), from, tag.round, reply),
            Self::Levelling(_, it) => it.hear(&mut local.turn(), from, tag.round, reply),
            Self::Write(due, writing) => {
                desk.wake.begin_look();
                let progress = writing.hear(local, desk, from, tag, reply);
                *due = writing.due(local, desk);
                return progress;
            }
            Self::Hold(holding) => return holding.hear(local, desk, from, tag, reply),
            Self::Inspection(_, inspection) => inspection.hear(from, reply),
            Self::Listing(_, listing) => listing.hear(local.now, from, tag.round, reply),
        }
        self.advance(local, desk)
    }
}

fn conclude(local: &mut Local, ticket: Ticket, reply: Option<Reply>) -> Progress {
    let Some(reply) = reply else {
        return Progress::UnderWay;
    };
    local.reply(ticket, reply);
    Progress::Done
}

/// For a request to these owners that `began` then. It asks the panel if need be.
fn support(local: &mut Local, owners: &[NodeId], began: Time) -> Support {
    let backing = local.backing(owners, began);
    let owners_are_most = backing != Backing::Enough
        && !local.has_outdated_members()
        && local.panel.is_mostly(owners);
    Support {
        backing,
        owners_are_most,
    }
}

fn advance_listing(local: &mut Local, listing: &mut Listing, wake: &mut Wake) -> Option<Reply> {
    let advanced = (listing.take_due().into_iter()).try_for_each(|(group, owners, began)| {
        let support = support(local, &owners, began);
        listing.advance(&mut local.turn(), group, support, wake)
    });
    let reply = match advanced {
        Ok(()) => Reply::Listed(listing.outcome(&local.turn())?),
        Err(refusal) => Reply::Refused(refusal),
    };
    listing.end(&mut local.peers);
    local.counters.listings += u64::from(advanced.is_ok());
    Some(reply)
}

impl Coordinator {
    pub fn start(&mut self, local: &mut Local, ticket: Ticket, request: Request, came: Time) {
        let desk = &mut self.desk;
        match request {
            Request::Read(read) if let Some(mut found) = leased_read::answer(local, &read) => {
                found.unheard = desk.unheard.count(local);
                local.counters.reads += 1;
                local.counters.leased_reads += 1;
                return local.reply(ticket, Reply::Found(found.into()));
            }
            Request::Read(read) => desk.relayed.join(local, &mut desk.reads, ticket, *read),
            Request::Write(write)
                if write.only_holds
                    && let Some(turn) = write.turn.clone() =>
            {
                self.begin(local, |local, id| {
                    UnderWay::Hold(Holding::new(local, id, ticket, write.key, turn).into())
                })
            }
            Request::Write(ref write) if let Some(turn) = write.ended_turn() => {
                return write::pass(local, ticket, &write.key, turn);
            }
            Request::Write(write) => {
                let waiting = Writer::start(local, &mut desk.write_convoys, ticket, *write, came);
                desk.looks.arriving.extend(waiting);
            }
            Request::Inspect {
                key,
                page,
                is_local,
                max_bytes,
            } => {
                let read = Read {
                    page: *page,
                    max_bytes,
                    ..Read::of(key)
                };
                self.begin(local, |local, id| {
                    UnderWay::Inspection(
                        ticket,
                        Inspection::new(&mut local.turn(), id, read, is_local).into(),
                    )
                });
            }
            Request::List(list) => self.early_listings.push((ticket, list)),
        }
        self.start_convoys(local);
    }

    fn begin(&mut self, local: &mut Local, new: impl FnOnce(&mut Local, Id) -> UnderWay) {
        let id = local.new_id();
        let request = new(local, id);
        self.go_on_with(local, id, request);
    }

    fn go_on_with(&mut self, local: &mut Local, id: Id, mut request: UnderWay) {
        if request.advance(local, &mut self.desk) == Progress::UnderWay {
            self.under_way.insert(id, request);
        }
    }

    /// Sends the reads of a turn on their way. Says whether any has left.
    pub fn end_turn(&mut self, local: &mut Local) -> bool {
        (self.desk.relaying).begin_reads(local, &mut self.desk.reads);
        let have_left = self.send_ballots(local);
        if have_left {
            self.start_convoys(local);
        }
        have_left
    }

    fn send_ballots(&mut self, local: &mut Local) -> bool {
        let drafts = self.desk.reads.take_drafts(local);
        let are_any = !drafts.is_empty();
        for draft in drafts {
            let id = local.new_id();
            let balloting = Balloting::new(local, &mut self.desk.reads, id, draft);
            self.go_on_with(local, id, UnderWay::Ballot(balloting.into()));
        }
        are_any
    }

    /// Reads carts that have fallen due, which expires them.
    pub fn sweep(&mut self, local: &mut Local, due: Vec<Key>) {
        for key in due {
            (self.desk.expiries).sweep(local, &mut self.desk.reads, key);
            self.start_convoys(local);
        }
    }

    pub fn room_for_sweeps(&self) -> usize {
        self.desk.expiries.room_for_sweeps()
    }

    /// Whatever happens may send some on their way.
    fn start_convoys(&mut self, local: &mut Local) {
        while let Some((id, read)) = self.desk.reads.going_on.pop() {
            self.go_on_with(local, id, read);
        }
        let desk = &mut self.desk;
        desk.recounts
            .begin_reads(local, &mut desk.relayed, &mut desk.reads);
        (desk.looks).begin_reads(local, &mut desk.reads, &mut desk.large_writes);
        while let Some((ticket, reply)) = local.own_replies.pop() {
            desk.take_own_reply(local, ticket, reply);
        }
        desk.expiries.admit(local, &mut desk.reads);
        (desk.large_writes).admit(local, &mut desk.looks, &mut desk.write_convoys);
        (desk.size_checks).start(local, &mut desk.reads, &mut desk.write_convoys);
        // A lease counts only during the event that brings its read.
        if local.settings.reads == Reads::Local {
            self.send_ballots(local);
        }
        if local.peers.has_heard_all() {
            while let Some((ticket, list)) = self.early_listings.pop() {
                self.begin(local, |local, id| {
                    UnderWay::Listing(ticket, Listing::new(&mut local.turn(), id, list).into())
                });
            }
        }
        let desk = &mut self.desk;
        (desk.size_checks).decide(local, &mut desk.write_convoys);
        desk.expiries.start_writes(local, &mut desk.write_convoys);
        while let Some(convoy) = self.desk.write_convoys.next_to_leave() {
            self.begin(local, |local, id| {
                UnderWay::Write(Due::default(), Writing::new(local, id, convoy).into())
            });
        }
        while let Some((ticket, request)) = self.desk.finishers.arriving.pop() {
            self.start(local, ticket, request, local.now);
        }
        let desk = &self.desk;
        if !local.own_replies.is_empty()
            || !desk.reads.going_on.is_empty()
            || !desk.recounts.arriving.is_empty()
            || !desk.looks.arriving.is_empty()
        {
            self.start_convoys(local);
        }
    }

    pub fn receive(&mut self, local: &mut Local, from: NodeId, item: Item) {
        let desk = &mut self.desk;
        match item {
            Item::Crowded(key) => desk.relayed.note_crowded(local.now, key),
            Item::Request(tag, serve::Request::Proxy(proxy)) => {
                desk.relaying.ask(local, from, tag, *proxy)
            }
            Item::Reply(tag, serve::Reply::Sifted(row)) => {
                desk.recounts.take_sifted(local, tag.id, row.as_deref())
            }
            Item::Reply(tag, reply) if desk.relayed.awaits(tag.id) => {
                desk.hear_relay(local, tag.id, reply);
                self.start_convoys(local);
            }
            Item::Reply(tag, reply) => self.with(local, tag.id, |request, local, desk| {
                request.hear(local, desk, from, tag, reply)
            }),
            _ => unreachable!("no other is for the coordinator"),
        }
    }

    /// A peer has credit again for this request.
    pub fn go_on(&mut self, local: &mut Local, id: Id) {
        self.with(local, id, UnderWay::advance);
    }

    fn with(
        &mut self,
        local: &mut Local,
        id: Id,
        step: impl FnOnce(&mut UnderWay, &mut Local, &mut Desk) -> Progress,
    ) {
        let Some(request) = self.under_way.get_mut(&id) else {
            return;
        };
        if step(request, local, &mut self.desk) == Progress::Done {
            self.under_way.remove(&id);
        }
        self.start_convoys(local);
    }

    /// Looks at every request, if some peer's standing has changed or some request's time has come.
    pub fn review(&mut self, local: &mut Local, has_changed: bool) {
        if has_changed {
            self.desk.unheard = Unheard::default();
        }
        if self.desk.wake.is_due(local.now, has_changed) {
            let requests = self.under_way.len();
            self.under_way.retain(|_, it| match it {
                UnderWay::Write(due, _) if self.desk.wake.passes_over(*due) => true,
                _ => it.advance(local, &mut self.desk) == Progress::UnderWay,
            });
            self.desk.wake.rest(requests);
            self.start_convoys(local);
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let desk = &mut self.desk;
        desk.recounts.tick(local);
        desk.tick_levellings(local);
        desk.relayed.tick(local, &mut desk.reads);
        desk.size_checks.tick(local, &mut desk.write_convoys);
        desk.looks.tick(local, &mut desk.write_convoys);
        desk.prepare_for_delayed_writes(local);
        desk.repairs.send_due(local);
        desk.write_convoys.tick(local.now);
        self.start_convoys(local);
    }

    /// Ends the stalled requests that nobody waits for any more.
    pub fn abandon(&mut self, local: &mut Local, unwanted: Unwanted) {
        self.desk.relayed.abandon(local, unwanted);
        self.desk.large_writes.abandon(local, unwanted);
        self.under_way.retain(|_, request| {
            let progress = match request {
                UnderWay::Ballot(it) => it.abandon(local, &mut self.desk, unwanted),
                UnderWay::Read(read) => read.abandon(local, &mut self.desk, unwanted),
                UnderWay::Write(_, write) => write.abandon(local, &mut self.desk, unwanted),
                UnderWay::Listing(ticket, listing) if unwanted.includes(Some(*ticket)) => {
                    listing.end(&mut local.peers);
                    local.abandon(*ticket);
                    Progress::Done
                }
                UnderWay::Listing(..)
                | UnderWay::Inspection(..)
                | UnderWay::Hold(_)
                | UnderWay::Levelling(..) => Progress::UnderWay,
            };
            progress == Progress::UnderWay
        });
        self.start_convoys(local);
    }

    pub fn in_flight(&self) -> usize {
        let desk = &self.desk;
        (self.under_way.len()).saturating_sub(desk.reads.under_way)
            + self.early_listings.len()
            + desk.size_checks.waiting_writers()
            + desk.recounts.waiting_writers()
            + desk.looks.waiting_writers()
            + desk.large_writes.waiting_writers()
            + desk.expiries.waiting_readers()
            + desk.reads.readers()
            + desk.levellings.readers
            + desk.relayed.readers()
            + desk.relaying.carts()
            + desk.write_convoys.passengers()
    }
}

impl Desk {
    /// A write's time runs while it waits for a read, so its wait for silent members must too.
    fn prepare_for_delayed_writes(&mut self, local: &mut Local) {
        let waiting = self.looks.waiting_writers()
            + self.size_checks.waiting_writers()
            + self.large_writes.stranded();
        if waiting > 0 && self.early_wake.is_due(local.now, false) {
            self.early_wake.rest(waiting);
            self.large_writes.review(local);
            for (to, since) in self.looks.delayed().chain(self.size_checks.delayed()) {
                serve::Errand::prepare(&mut local.turn(), &to.key, to.w, since);
            }
        }
        self.early_wake.by(local.now);
    }

    /// Gives the reply to one of the node's own requests to whoever still waits for it. That may answer further ones.
    fn take_own_reply(&mut self, local: &mut Local, ticket: Ticket, reply: Option<Reply>) {
        if self.recounts.awaits(ticket) {
            self.recounts.take_reply(local, ticket, reply);
        } else if self.relaying.awaits(ticket) {
            self.relaying.take_reply(local, ticket, reply);
        } else if self.looks.awaits(ticket) {
            let writes = (&mut self.write_convoys, &mut self.large_writes);
            self.looks.take_reply(local, writes, ticket, reply);
        } else if self.finishers.awaits(ticket) {
            self.finishers.take_reply(local, ticket, reply);
        } else if self.expiries.is_a_sweep(ticket) {
            if let Some((key, found)) = self.expiries.end_sweep(local, ticket, reply) {
                self.finishers.begin(local, key, &found);
            }
        } else if let Some((party, outcome, has_polled)) =
            self.expiries.take_reply(local, ticket, reply)
        {
            self.answer(local, party, outcome, has_polled);
        }
    }
}
