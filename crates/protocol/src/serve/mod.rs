//! The data path: what nodes do for each other so that a client's read or write is served.
//!
//! The client's node is the **entry**. It sends a write to the key's **home**, which numbers it and then saves it on the
//! replicas. A write that too few voters have is **short**, and the nodes that keep it tell its readers that they are
//! **holders**. A read hears R voters and every holder.
//!
//! Everything here travels on the channel, so nothing is sent twice in a session. What is known of a fault is kept for
//! each peer, in [`peers`], and it changes only where work goes.
//!
//! - At the entry: [`errand`] chooses a write's home, and [`poll`] the nodes that a [`read`], a [`listing`] or an [`inspection`] asks.
//! - [`home`] gives turns, numbers and saves.
//! - [`replica`] stores and shows rows, and [`holdings`] knows and announces what it holds.

mod crowds;
mod errand;
mod holdings;
mod home;
mod inspection;
mod items;
mod keepers;
mod keeping;
mod listing;
mod outline;
mod peers;
mod poll;
mod read;
mod relay;
mod replica;
mod reverts;
mod roster;
mod route;
mod scope;
mod shipping;
mod turn;
mod wake;

use std::time::Duration;

use cartwheel_ring::{Key, NodeId};

pub(crate) use self::crowds::Census;
use self::crowds::Crowds;
pub(crate) use self::errand::{Errand, Untaken};
use self::holdings::Holdings;
use self::home::{Bound, Handing, Numbering, Removal, Saving, Step, Turns};
pub(crate) use self::inspection::Inspection;
pub(crate) use self::items::*;
pub(crate) use self::keepers::{Handover, Keepers, Unanswered};
pub(crate) use self::listing::Listing;
pub(crate) use self::outline::{Label, Outline, PeersLists};
pub(crate) use self::peers::{Duty, Holder, Life, Peers, Standing, Waiter};
pub(crate) use self::poll::{Outlook, Poll};
pub(crate) use self::read::{
    Ballot, Canvass, Cause, Footing, Lack, Levelling, Manner, Particulars, Pushed, Reading, Repair,
    Setback, Subject, of_cart, quorum,
};
pub(crate) use self::relay::{MOST_RELAYS, Order, Proxy, Relayed};
use self::replica::Replica;
pub(crate) use self::replica::Seat;
use self::reverts::Reverts;
pub(crate) use self::route::STAND_INS;
pub(crate) use self::shipping::{Places, Remark, SharedDelta, Shipment, Terms, Word};
pub(crate) use self::turn::Turn;
pub(crate) use self::wake::{Due, Wake};
use crate::message::Id;
use crate::{Level, Time};

/// The node as a home and as a replica.
#[derive(Default)]
pub(crate) struct Serve {
    crowds: Crowds,
    turns: Turns,
    handing: Handing,
    numbering: Numbering,
    saving: Saving,
    reverts: Reverts,
    replica: Replica,
    holdings: Holdings,
}

/// How much a [`Serve`] has in hand.
pub(crate) struct Load {
    pub parked: usize,
    pub awaiting_witness: usize,
    pub outstanding_keys: usize,
    pub open_offers: usize,
    pub awaiting_turn: usize,
    pub being_saved: usize,
    pub held_partitions: usize,
    /// Those of them that may have short writes, and are not only held along with others.
    pub short_partitions: Vec<cartwheel_ring::Partition>,
}

impl Serve {
    /// Gives the item back if it is for the coordinator.
    pub fn receive(&mut self, turn: &mut Turn, from: NodeId, item: Item) -> Option<Item> {
        self.follow_disk(turn);
        let item = self.crowds.receive(turn, from, item)?;
        self.take(turn, from, item)
    }

    fn take(&mut self, turn: &mut Turn, from: NodeId, item: Item) -> Option<Item> {
        match item {
            Item::Crowded(_) | Item::Request(_, Request::Proxy(_)) => return Some(item),
            Item::Request(tag, Request::Number(ask)) => {
                self.admit(turn, (from, tag), Step::Number(ask))
            }
            Item::Request(tag, Request::Roll) => {
                turn.peers.excuse(from, None);
                turn.peers.hear_quorums(from, None);
                turn.peers.tell_quorums(from);
                let mut all = turn.settings.layout.all_partitions();
                let has_moved_in = all.any(|it| turn.partitions.of(it).has_moved_in());
                turn.peers.reply(from, tag, Reply::Present { has_moved_in })
            }
            Item::Request(tag, Request::Save(save)) => {
                self.witness(turn, (from, tag), save, Bound::Home)
            }
            Item::Request(tag, Request::Sift { key, add, copy }) => {
                let sifted = self.saving.sift(&key, add, &copy).map(Box::new);
                turn.peers.reply(from, tag, Reply::Sifted(sifted))
            }
            Item::Request(tag, Request::NumberInTurn(ask)) => {
                self.admit_as_keeper(turn, (from, tag), Step::Number(ask))
            }
            Item::Request(tag, Request::SaveInTurn(save)) => {
                self.witness(turn, (from, tag), save, Bound::Keeper)
            }
            Item::Found(key, dots) => self.saving.note_found(turn, &key, &dots),
            Item::Earlier(key, dots) => self.saving.note_earlier(turn, &key, &dots),
            Item::Pass(key, job) => self.turns.pass(from, key, job),
            Item::HandOver(partition, changed) => {
                (self.handing).ask(turn, &mut self.turns, from, partition, changed)
            }
            Item::Reverted(sign) => self.reverts.hear(turn, from, sign),
            Item::ShowState => turn.peers.show_state(from),
            Item::HandedOver(word) => turn.hear_of_handover(from, &word),
            Item::AreAddsAnswered(partition, last) => {
                if turn.peers.keepers.has_answered_all(from, partition) {
                    turn.peers.send(from, Item::AddsAnswered(partition, last));
                }
            }
            Item::AddsAnswered(partition, last) => self.handing.excuse(turn, from, partition, last),

            Item::Request(tag, Request::Replica(request)) => {
                (self.replica).receive(turn, &mut self.holdings, from, tag, request)
            }
            Item::Reply(tag, mut reply) => {
                turn.peers.settle(from, tag, &mut reply);
                match reply {
                    Reply::Word(word) => self.saving.hear(turn, from, tag, &word),
                    Reply::Copy(news) => {
                        (self.saving).hear(turn, from, tag, &Word::of(Places::only(0), news))
                    }
                    Reply::Fenced(word) => self.holdings.hear_fenced(turn, from, tag.id, word),
                    Reply::Present { .. } | Reply::Synced => {}
                    reply => return Some(Item::Reply(tag, reply)),
                }
            }
            Item::Free(id, partitions) => {
                turn.peers.show_state(from);
                turn.partitions.pairs.free(from, id, &partitions)
            }
            Item::Quorums(theirs) => turn.peers.hear_quorums(from, Some(theirs)),
            Item::Freed(id) => turn.partitions.pairs.freed(from, id),
            Item::Decline(tag, outcome) => {
                self.turns.withdraw((from, tag));
                self.numbering.close(turn, from, tag, outcome);
                self.saving.call_off(turn, (from, tag));
            }
            Item::WhichAreRestless(members, asked) => {
                let restless = turn.restless(from, members, &asked);
                turn.peers.send(from, Item::Restless(restless.steps()))
            }
            Item::Restless(steps) => {
                let partitions = steps.partitions().take_while(|it| turn.partitions.has(*it));
                turn.peers.restless.insert(from, partitions.collect());
            }
            Item::Alarm(concern, audience) => turn.peers.probe_audience(concern, audience),
            Item::Unfollow(scope) => turn.peers.excuse(from, Some(scope)),
        }
        None
    }

    fn witness(&mut self, turn: &mut Turn, asker: (NodeId, Tag), save: Box<Save>, bound: Bound) {
        let came = turn.now;
        let removal = Removal { save, bound, came };
        if let Some(removal) = self.numbering.witness(turn, asker, removal) {
            self.admit_delta(turn, asker, removal);
        }
    }

    fn admit_delta(&mut self, turn: &mut Turn, asker: (NodeId, Tag), mut it: Removal) {
        it.save.waited = it.save.waited.saturating_add(turn.now - it.came);
        match it.bound {
            Bound::Keeper => self.admit_as_keeper(turn, asker, Step::Save(it.save)),
            Bound::Home => self.admit(turn, asker, Step::Save(it.save)),
            Bound::Replicas => {
                if self.turns.end_step(asker, &it.save.delta.parcel.key) {
                    self.saving.add(turn, asker, it.save)
                }
            }
        }
    }

    /// Says whether there were any.
    fn admit_witnessed(&mut self, turn: &mut Turn) -> bool {
        let witnessed = self.numbering.take_witnessed();
        let are_any = !witnessed.is_empty();
        (witnessed.into_iter()).for_each(|(asker, it)| self.admit_delta(turn, asker, it));
        are_any
    }

    fn admit_as_keeper(
        &mut self,
        turn: &mut Turn,
        asker @ (entry, tag): (NodeId, Tag),
        step: Step,
    ) {
        let partition = turn.partition_of(step.key());
        if !self.turns.are_given_here(turn, entry, partition) {
            return turn.peers.reply(entry, tag, Reply::NotTheKeeper);
        }
        turn.peers.note_turn(entry);
        if matches!(&step, Step::Save(save) if !save.reported.is_empty()) {
            self.handing.note_add(turn, entry, partition);
        }
        self.line_up(turn, asker, step)
    }

    /// For a request from an entry that does not take this node for the keeper.
    fn admit(&mut self, turn: &mut Turn, asker @ (entry, _): (NodeId, Tag), step: Step) {
        // The entry knows that this is no place for an edit to take turns, and counts that.
        let is_elsewhere = step.is_edit()
            && !(turn.partitions.of(turn.partition_of(step.key())).is_owner
                && turn.view.dc_of(entry) == turn.dc);
        match is_elsewhere {
            true => self.take_step(turn, asker, step),
            false => self.line_up(turn, asker, step),
        }
    }

    fn line_up(&mut self, turn: &mut Turn, asker: (NodeId, Tag), step: Step) {
        if let Some(step) = self.turns.admit(turn, &self.saving, asker, step) {
            self.take_step(turn, asker, step);
        }
    }

    fn take_step(&mut self, turn: &mut Turn, asker @ (entry, tag): (NodeId, Tag), step: Step) {
        match step {
            Step::Number(ask) => self.numbering.ask(turn, entry, tag, ask),
            Step::Save(save) => self.saving.add(turn, asker, save),
        }
    }

    /// Acts on whatever has changed during an event. `is_reviewing` says that some peer's standing has.
    pub fn advance(&mut self, turn: &mut Turn, is_reviewing: bool) {
        self.follow_disk(turn);
        self.holdings.follow_peers(turn, is_reviewing);
        self.replica.confirm(turn, &self.holdings);
        self.numbering.advance(turn, is_reviewing);
        self.admit_witnessed(turn);
        self.saving.advance(turn, &mut self.numbering, is_reviewing);
    }

    /// Does once what all the events of a turn can share.
    pub fn end_turn(&mut self, turn: &mut Turn) {
        self.follow_disk(turn);
        for (from, item) in self.crowds.admit(turn) {
            self.take(turn, from, item);
        }
        // A delta is merged or parked as the node takes its own shipment, and this is called again after that.
        if !self.saving.has_arrivals() && turn.peers.is_quiet() {
            for it in (self.turns).take_next(turn, &self.numbering, &self.saving, &self.replica) {
                match it.step {
                    Step::Save(save) if it.is_stale => {
                        self.witness(turn, it.asker, save, Bound::Replicas)
                    }
                    step => self.take_step(turn, it.asker, step),
                }
            }
        }
        self.saving.end_turn(turn, &mut self.numbering);
        self.handing.end_turn(turn, &mut self.saving);
        self.numbering.end_turn(turn);
        if self.admit_witnessed(turn) {
            return self.end_turn(turn);
        }
        self.holdings.announce(turn);
        turn.peers.sweep(turn.view.present());
    }

    /// A peer has credit again for this write.
    pub fn go_on_saving(&mut self, turn: &mut Turn, write: Id) {
        self.saving.go_on(turn, write);
    }

    /// Runs again whatever no longer has to wait for the device.
    pub fn resume(&mut self, turn: &mut Turn) {
        self.follow_disk(turn);
        self.replica.resume(turn, &mut self.holdings);
        self.numbering.resume(turn);
    }

    pub fn beat(&mut self, turn: &mut Turn) {
        self.follow_disk(turn);
        self.holdings.beat(turn);
        turn.peers.keepers.forget(turn.now);
        self.handing.forget(turn.now);
        if self.reverts.beat(turn) {
            self.forget_actors();
        }
    }

    pub fn note_pause(&mut self, now: Time, paused_for: Duration) {
        self.numbering.note_pause(now, paused_for);
    }

    /// Gives up every actor, since a lost past may have used its next dots.
    pub fn forget_actors(&mut self) {
        self.numbering.forget_actors();
    }

    /// Stops numbering. The entries must be able to tell, by the end of their sessions.
    pub fn forget_offers(&mut self) {
        (self.crowds, self.numbering) = Default::default();
    }

    /// Stops saving. The entries must be able to tell, by the end of their sessions.
    pub fn forget_writes(&mut self) {
        (self.crowds, self.turns, self.saving) = Default::default();
    }

    /// This node has found that it was put back to a memory snapshot.
    pub fn note_revert(&mut self, turn: &Turn) {
        self.reverts.prove(turn, turn.store.stranded.drawn());
    }

    /// The keys whose copies here have been found full of gaps.
    pub fn take_ragged_keys(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.replica.ragged_keys)
    }

    pub fn untold(&self) -> impl Iterator<Item = NodeId> {
        self.holdings.untold()
    }

    pub fn awaiting_leases(
        &self,
        now: Time,
        steady_now: Time,
    ) -> impl Iterator<Item = (&Key, Duration)> {
        self.saving.awaiting_leases(now, steady_now)
    }

    pub fn is_busy(&self) -> bool {
        self.saving.len() > 0
            || self.crowds.waiting() > 0
            || self.turns.waiting() > 0
            || self.numbering.waiting() > 0
            || self.replica.is_busy()
    }

    pub fn load(&self) -> Load {
        Load {
            parked: self.replica.parked(),
            awaiting_witness: self.numbering.waiting() + self.replica.awaiting_time(),
            outstanding_keys: self.numbering.outstanding_keys(),
            awaiting_turn: self.turns.waiting() + self.crowds.waiting(),
            open_offers: self.numbering.open_offers(),
            being_saved: self.saving.len(),
            held_partitions: self.holdings.partitions(),
            short_partitions: self.holdings.short_writes().map(|it| it.0).collect(),
        }
    }

    /// Takes note of another life of the disk, of which disks are full, and of rows that it has let go.
    fn follow_disk(&mut self, turn: &mut Turn) {
        if self.holdings.follow_run(turn) {
            (self.numbering, self.replica) = Default::default();
        }
        if self.holdings.follow_room(turn) && turn.settings.level >= Level::V13 {
            self.turns.turn_back(turn, |_, _, _| true);
        }
        turn.follow_room();
        for partition in turn.store.take_thinned_partitions() {
            self.holdings.note_release(partition);
            turn.counters.actors_retired += self.numbering.note_release(partition);
        }
    }
}
