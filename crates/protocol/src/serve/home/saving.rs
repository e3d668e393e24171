//! Saving deltas for entries. Those that come in one turn leave as it ends, in as few [shipments](super::shipment) as will do.

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Partition, Space};
use smallvec::{SmallVec, smallvec};

use super::Numbering;
use super::offers::Asker;
use super::shipment::{Shared, Shipment};
use super::write::{self, Rider, Write};
use crate::message::Id;
use crate::serve::{Due, Outcome, Peers, Quorum, Reply, Save, Tag, Turn, Waiter, Word};
use crate::{Map, Time};

/// Further entries are told to go elsewhere.
const MAX_WRITES: usize = 1 << 17;
const MAX_BYTES: usize = 256 << 20;
/// No more deltas than this are merged, so that the result stays of ordinary size.
const MAX_RIDERS: usize = 64;
/// So many stalled writes turn short at a time, or more if that would take over so many batches.
const LEAST_BATCH: usize = 64;
const MOST_BATCHES: usize = 64;
const BATCH_PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(in crate::serve) struct Saving {
    /// Those that have come in this turn.
    arrived: Vec<(Asker, Box<Save>)>,
    shipments: Map<Id, (Due, Box<Shipment>)>,
    /// Of all their loads.
    writes: usize,
    bytes: usize,
    shared: Shared,
    /// Those that are to be looked at, the oldest last, and when that may go on.
    to_review: Vec<Waiter>,
    reviews_from: Time,
}

impl Saving {
    pub fn add(&mut self, turn: &mut Turn, asker @ (entry, tag): Asker, mut save: Box<Save>) {
        if let Some(&(id, place)) = self.shared.unsaved.get(&tag.id) {
            return self.with(turn, id, |it, _, _| it.reattach(place, asker));
        }
        let has_room = self.writes + self.arrived.len() < MAX_WRITES && self.bytes < MAX_BYTES;
        if !(has_room || entry == turn.me)
            || save.w.under(turn.view.datacenters()) == 0
            || save.delta.row().is_none()
        {
            turn.counters.requests_turned_down += 1;
            return turn.peers.reply(entry, tag, Reply::Unable);
        }
        if entry != turn.me {
            save.waited = save.waited.saturating_add(turn.peers.round_trip(entry) / 2);
        }
        self.arrived.push((asker, save));
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arrived.is_empty()
    }

    pub fn end_turn(&mut self, turn: &mut Turn, numbering: &mut Numbering) {
        let (mut arrived, mut open) = (std::mem::take(&mut self.arrived), Vec::new());
        arrived.sort_by(|(_, a), (_, b)| a.delta.parcel.key.cmp(&b.delta.parcel.key));
        (turn.store).warm_for_merges(arrived.iter().map(|(_, it)| &it.delta.parcel.key));
        let (mut saves, mut follows_its_key) = (arrived.drain(..).peekable(), false);
        while let Some((asker, mut save)) = saves.next() {
            let mut riders: SmallVec<[_; 1]> = smallvec![rider(asker, &save)];
            while riders.len() < MAX_RIDERS
                && let Some((asker, other)) = saves.next_if(|(_, it)| can_merge(&save, it))
            {
                riders.push(rider(asker, &other));
                save.claim = save.claim.take().or(other.claim);
                save.reported.extend(other.reported);
                save.waited = save.waited.max(other.waited);
                turn.counters.shared_writes += 1;
            }
            if riders.len() > 1 {
                write::join(&mut save, &mut riders);
            }
            // Replicas must get a key's writes in the order of their turns.
            if follows_its_key {
                open.drain(..).for_each(|it| self.dispatch(turn, it));
            }
            follows_its_key =
                (saves.peek()).is_some_and(|(_, it)| it.delta.parcel.key == save.delta.parcel.key);
            let (w, waited) = (save.w, save.waited);
            numbering.note_shipped(save.delta.parcel.key.clone());
            match Write::new(turn, &mut self.shared.keys, numbering, *save, riders) {
                Ok(write) => self.stow(turn, &mut open, write, w, waited),
                Err(riders) => (riders.iter())
                    .for_each(|it| turn.peers.reply(it.asker.0, it.asker.1, Reply::TooLate)),
            }
        }
        open.into_iter().for_each(|it| self.dispatch(turn, it));
        drop(saves);
        self.arrived = arrived;
    }

    fn stow(
        &mut self,
        turn: &mut Turn,
        open: &mut Vec<Shipment>,
        write: Write,
        w: Quorum,
        waited: Duration,
    ) {
        /// A home that stands in may have writes for any number of owners.
        const MOST_TRIED: usize = 8;
        let owners = turn.view.ring().owners(write.partition);
        let mut latest = open.iter_mut().rev().take(MOST_TRIED);
        match latest.find(|it| it.suits(turn, &write, (&owners, w), waited)) {
            Some(shipment) => shipment.add(&mut self.shared, write, waited),
            None => {
                let mut shipment = Shipment::new(turn, &write, owners, w, waited);
                shipment.add(&mut self.shared, write, waited);
                open.push(shipment);
            }
        }
    }

    fn dispatch(&mut self, turn: &mut Turn, shipment: Shipment) {
        let id = shipment.waiter().id;
        self.writes += shipment.writes().len();
        self.bytes += shipment.bytes();
        self.shipments.insert(id, (Due::default(), shipment.into()));
        self.go_on(turn, id);
    }

    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, tag: Tag, word: &Word) {
        self.with(turn, tag.id, |it, turn, shared| {
            it.hear(turn, shared, (from, tag.round), word)
        });
    }

    /// The entry no longer waits for this write.
    pub fn call_off(&mut self, turn: &mut Turn, asker: Asker) {
        self.arrived.retain(|(it, _)| *it != asker);
        if let Some(&(id, place)) = self.shared.unsaved.get(&asker.1.id) {
            self.with(turn, id, |it, _, shared| it.call_off(shared, place, asker));
        }
    }

    pub fn advance(&mut self, turn: &mut Turn, numbering: &mut Numbering, is_reviewing: bool) {
        self.shared.keys.sequels.forget(turn.now);
        if self.shared.wake.is_due(turn.now, is_reviewing) {
            let wake = &mut self.shared.wake;
            let due = self.shipments.values().filter(|it| !wake.passes_over(it.0));
            self.to_review.extend(due.map(|(_, it)| it.waiter()));
            wake.rest(self.shipments.len());
            self.to_review.sort_unstable_by(|a, b| b.cmp(a));
            self.to_review.dedup();
        }
        if !self.to_review.is_empty() && turn.now >= self.reviews_from {
            self.review(turn);
        }
        for (entry, tag) in self.shared.finished.drain(..) {
            numbering.close(turn, entry, tag, Outcome::SavedWithOffer);
        }
        (self.shared.keys.traced.drain(..)).for_each(|key| numbering.note_traced(key));
    }

    /// Looks at shipments, the oldest first. As a cut is noticed thousands of writes turn short, and the oldest may have to be saved
    /// twice. So the others go a batch at a time, and make no queue for those to wait in.
    fn review(&mut self, turn: &mut Turn) {
        let mut room = LEAST_BATCH.max(self.writes / MOST_BATCHES);
        self.shared.probed = Some(Default::default());
        while room > 0
            && let Some(Waiter { id, .. }) = self.to_review.pop()
        {
            self.with(turn, id, |_, _, shared| shared.sent_short = 0);
            room = room.saturating_sub(std::mem::take(&mut self.shared.sent_short));
        }
        self.shared.probed = None;
        if !self.to_review.is_empty() {
            self.reviews_from = turn.now + BATCH_PAUSE;
        }
    }

    pub fn go_on(&mut self, turn: &mut Turn, id: Id) {
        self.with(turn, id, |_, _, _| {});
    }

    fn with(
        &mut self,
        turn: &mut Turn,
        id: Id,
        event: impl FnOnce(&mut Shipment, &mut Turn, &mut Shared),
    ) {
        let Some((due, shipment)) = self.shipments.get_mut(&id) else {
            return;
        };
        self.shared.wake.begin_look();
        event(shipment, turn, &mut self.shared);
        if shipment.advance(turn, &mut self.shared) {
            *due = self.shared.wake.end_look();
        } else {
            self.writes -= shipment.writes().len();
            self.bytes -= shipment.bytes();
            self.shipments.remove(&id);
            cartwheel_ring::tighten(&mut self.shipments);
            cartwheel_ring::tighten(&mut self.shared.unsaved);
        }
    }

    /// An edit has found these dots on other copies.
    pub fn note_found(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        self.shared.keys.sequels.note_found(turn, key, dots);
    }

    /// This delta is about to come again.
    pub fn note_earlier(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        self.shared.keys.sequels.note_earlier(turn, key, dots);
    }

    /// `copy`, without the writes that have had their turns here from `add` on.
    pub fn sift(&self, key: &Key, add: Id, copy: &Row) -> Option<Row> {
        Some(self.shared.keys.sequels.sift(key, add, copy)?.row)
    }

    /// Another node is to give this partition's turns, of which this one will know nothing.
    pub fn stop_sifting(&mut self, turn: &Turn, partition: Partition) {
        (self.shared.keys.sequels).forget_keys(|key| turn.partition_of(key) == partition);
    }

    /// The keys and ages of the writes that wait for nothing but leases.
    pub fn awaiting_leases(
        &self,
        now: Time,
        steady_now: Time,
    ) -> impl Iterator<Item = (&Key, Duration)> {
        (self.shipments.values()).flat_map(move |(_, it)| it.awaiting_leases(now, steady_now))
    }

    pub fn writes_to(&self, partition: Partition) -> impl Iterator<Item = Id> {
        let writes = self.shipments.values().flat_map(|(_, it)| it.writes());
        let writes = writes.filter(move |it| it.partition == partition);
        writes.flat_map(Write::waiting).map(|(_, tag)| tag.id)
    }

    /// Whether this node's copy lacks a delta that waits for a second owner.
    pub fn has_unseconded(&self, key: &Key) -> bool {
        self.shared.keys.unseconded.has(key)
    }

    pub fn is_unsaved(&self, write: Id) -> bool {
        self.shared.unsaved.contains_key(&write)
    }

    pub fn len(&self) -> usize {
        self.writes
    }
}

fn rider(asker: Asker, save: &Save) -> Rider {
    Rider {
        asker,
        delta: save.delta.clone(),
        is_waiting: true,
    }
}

fn can_merge(a: &Save, b: &Save) -> bool {
    let is_ordinary = |it: &Save| Peers::is_small(it.delta.parcel.bytes());
    let key = &a.delta.parcel.key;
    (key, a.w) == (&b.delta.parcel.key, b.w)
        && key.space() == Space::Cart
        && is_ordinary(a)
        && is_ordinary(b)
}
