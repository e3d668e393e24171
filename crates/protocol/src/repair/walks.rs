//! Whose turn it is, among the [walks](super::walk) that this node is to make.
//!
//! They go in the order of their partitions, and the first takes all the credit that it can use. So a node with much to fetch
//! finishes one partition after another, and can vote in those meanwhile.
//!
//! A partition has one walk at a time. If it differs from two peers, the second finds that the first has fetched nearly everything, so
//! no row crosses the wire twice. The exception is a walk whose peer is **stalled**: it is kept, since its answer may yet come, but
//! takes no turn from the others.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{NodeId, Partition};

use super::fetches::Load;
use super::walk::{Asking, Walk};
use super::walk_items::Answer;
use super::{Peer, Turn};
use crate::Time;
use crate::message::Id;
use crate::pacing::pacer::time;
use crate::partition_set::PartitionSet;
use crate::store::{Commit, Lens, Print};
use crate::timing::background::{GIVE_UP_SILENCE, OVERDUE, STALLED_AFTER};

/// Not counting those with stalled peers, and counting them.
const MAX_BEGUN: usize = 64;
const MAX_BEGUN_IN_ALL: usize = 8 * MAX_BEGUN;
/// To one peer. That is 2.5 MB, or 90 MB a second over a round trip of 28 ms.
pub(super) const MAX_REQUESTS: usize = 64;
/// Each may have a table's crates in memory. With a second, the link is not idle as the first ends.
const MAX_SHIPMENTS: usize = 2;
/// As many as the device is given reads for.
const MAX_WAITING_FOR_DEVICE: usize = 4;
/// A turn ends once its requests come to a scan of so many rows at either end. Each counts for some.
const ROWS_PER_TURN: usize = 1024;
const ROWS_PER_REQUEST: usize = 32;

/// A partition whose trees are to be walked.
pub(crate) struct Errand {
    pub peer: NodeId,
    pub partition: Partition,
    /// The life of the peer's disk. A walk of another does not count.
    pub run: Id,
    /// Its root, and the cursor that an equal one earns.
    pub root: (Lens, Print),
    pub head: Option<Commit>,
    /// A vote waits for it.
    pub is_urgent: bool,
}

/// An errand that is over.
pub(crate) struct Walked {
    pub peer: NodeId,
    pub partition: Partition,
    /// This node has all that the peer had, but for the rows that are put off.
    pub is_finished: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    can_wait: bool,
    partition: Partition,
    serial: u64,
}

#[derive(Default)]
pub(super) struct Walks {
    waiting: BTreeMap<Place, Errand>,
    begun: BTreeMap<Place, Walk>,
    pub ended: Vec<Walked>,
    sources: BTreeMap<NodeId, Source>,
    serial: u64,
    /// Something has happened that may let another begin.
    has_changed: bool,
}

/// A peer with which walks have begun.
struct Source {
    walks: usize,
    requests: usize,
    /// When it last answered, or was owed nothing.
    heard: Time,
    is_stalled: bool,
}

impl Walks {
    pub fn add(&mut self, errand: Errand) {
        self.serial += 1;
        let place = Place {
            can_wait: !errand.is_urgent,
            partition: errand.partition,
            serial: self.serial,
        };
        self.waiting.insert(place, errand);
        self.has_changed = true;
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.begun.is_empty()
    }

    pub fn awaits(&self, peer: NodeId) -> bool {
        self.sources.contains_key(&peer)
    }

    /// Those that are being walked with a peer that answers, or are in line for that.
    pub fn partitions_with(&self, peer: NodeId) -> PartitionSet {
        let begun = self.begun.values().map(|it| (it.peer, it.partition));
        let all = begun.chain(self.waiting.values().map(|it| (it.peer, it.partition)));
        let is_moving = !self.is_stalled(peer);
        (all.filter_map(|(with, it)| (with == peer && is_moving).then_some(it))).collect()
    }

    pub fn stalled(&self) -> impl Iterator<Item = NodeId> {
        let stalled = self.sources.iter().filter(|(_, it)| it.is_stalled);
        stalled.map(|(peer, _)| *peer)
    }

    fn is_stalled(&self, peer: NodeId) -> bool {
        self.sources.get(&peer).is_some_and(|it| it.is_stalled)
    }

    pub fn loads(&mut self) -> impl Iterator<Item = (NodeId, &mut Load)> {
        (self.begun.values_mut()).filter_map(|it| Some((it.peer, it.next_slice()?)))
    }

    pub fn has_slice_ready(&self) -> bool {
        self.begun.values().any(Walk::has_slice_ready)
    }

    pub fn take_answer(&mut self, turn: &mut Turn, peer: &Peer, id: Id, answer: Answer) {
        let from = peer.line.peer;
        let mut all = self.begun.iter_mut();
        let Some((&place, walk)) = all.find(|(_, it)| it.peer == from && it.awaits(id)) else {
            return;
        };
        let source = self.sources.get_mut(&from).expect("a walk has begun");
        (source.requests, source.heard) = (source.requests - 1, turn.now);
        if walk.take_answer(turn, &peer.line, id, answer).is_err() {
            self.end(place, false);
        }
    }

    /// Gives up the walks, begun or not, that are picked by their peer and partition.
    pub fn abandon(&mut self, is_picked: impl Fn(NodeId, Partition) -> bool) {
        let begun = (self.begun.iter()).filter(|(_, it)| is_picked(it.peer, it.partition));
        let waiting = (self.waiting.iter()).filter(|(_, it)| is_picked(it.peer, it.partition));
        for place in Vec::from_iter(begun.map(|it| *it.0).chain(waiting.map(|it| *it.0))) {
            self.end(place, false);
        }
    }

    fn end(&mut self, place: Place, is_finished: bool) {
        let peer = match self.begun.remove(&place) {
            None => self.waiting.remove(&place).expect("it has not ended").peer,
            Some(walk) => {
                let source = self.sources.get_mut(&walk.peer).expect("it had begun");
                source.walks -= 1;
                source.requests -= walk.requests();
                if source.walks == 0 {
                    self.sources.remove(&walk.peer);
                }
                walk.peer
            }
        };
        self.ended.push(Walked {
            peer,
            partition: place.partition,
            is_finished,
        });
        self.has_changed = true;
    }

    pub fn advance(&mut self, turn: &mut Turn, peers: &mut BTreeMap<NodeId, Peer>) {
        self.judge_sources(turn);
        self.follow_shipments(turn);
        let done = self.begun.iter().filter(|(_, it)| it.is_done());
        for place in Vec::from_iter(done.map(|(place, _)| *place)) {
            let walk = &self.begun[&place];
            let peer = peers.get_mut(&walk.peer).expect("its walks end with it");
            (walk.put_off.iter()).for_each(|row| peer.puller.put_off(turn, walk.peer, *row));
            walk.set_cursor(turn);
            self.end(place, true);
        }
        if std::mem::take(&mut self.has_changed) {
            self.begin_more(turn);
        }
        self.ask(turn, peers);
    }

    fn follow_shipments(&mut self, turn: &mut Turn) {
        if let Some(unloaded) = turn.store.take_unloaded() {
            turn.partitions.note_rows(unloaded.partition);
            turn.counters.rows_fetched += unloaded.placed as u64;
            turn.counters.rows_shipped += unloaded.placed as u64;
            let mut shipments = self
                .begun
                .values_mut()
                .filter_map(|it| it.shipment.as_mut());
            if let Some(shipment) = shipments.find(|it| it.is_unloading) {
                shipment.note_unloaded(unloaded.left_over);
            }
        }
        (self.begun.values_mut()).for_each(|it| it.follow_shipment(turn));
        let sources = &self.sources;
        let moving = (self.begun.values_mut()).filter(|it| !sources[&it.peer].is_stalled);
        let shipments = moving.filter_map(|it| it.shipment.as_mut());
        let gathering = shipments.filter(|it| it.is_gathering());
        let (admitted, waiting): (Vec<_>, Vec<_>) = gathering.partition(|it| it.is_admitted);
        let room = MAX_SHIPMENTS.saturating_sub(admitted.len());
        (waiting.into_iter().take(room)).for_each(|it| it.is_admitted = true);
    }

    fn judge_sources(&mut self, turn: &Turn) {
        let mut gone = Vec::new();
        for (&peer, source) in &mut self.sources {
            if source.requests == 0 && !(turn.is_away)(peer) {
                source.heard = turn.now;
            }
            let waited = turn.now - source.heard;
            let is_stalled = waited >= STALLED_AFTER || waited >= OVERDUE && (turn.is_down)(peer);
            self.has_changed |= std::mem::replace(&mut source.is_stalled, is_stalled) != is_stalled;
            gone.extend((waited >= GIVE_UP_SILENCE && (turn.is_away)(peer)).then_some(peer));
        }
        if !gone.is_empty() {
            self.abandon(|peer, _| gone.contains(&peer));
        }
    }

    fn begin_more(&mut self, turn: &mut Turn) {
        let moving = self.begun.values().filter(|it| !self.is_stalled(it.peer));
        let mut taken = BTreeSet::from_iter(moving.map(|it| it.partition));
        let mut next = self.waiting.keys().next().copied();
        while let Some(mut place) = next
            && taken.len() < MAX_BEGUN
            && self.begun.len() < MAX_BEGUN_IN_ALL
        {
            let (errand, partition) = (&self.waiting[&place], place.partition);
            match errand.root {
                _ if taken.contains(&partition) => place.serial = u64::MAX,
                (lens, root) if root == lens.print(turn.store.root(partition)) => {
                    let since = turn.store.filling_batch();
                    (errand.head)
                        .inspect(|it| turn.store.set_cursor(errand.peer, partition, *it, since));
                    self.end(place, true);
                }
                _ if self.is_stalled(errand.peer) => self.end(place, false),
                _ => {
                    taken.insert(partition);
                    self.begin(turn, place);
                }
            }
            next = self.waiting.range(place..).next().map(|(it, _)| *it);
        }
        self.has_changed = false;
    }

    fn begin(&mut self, turn: &Turn, place: Place) {
        let errand = self.waiting.remove(&place).expect("it was waiting");
        let mut walk = Walk::new(errand.peer, errand.partition, errand.run);
        walk.begin(turn);
        self.begun.insert(place, walk);
        let source = self.sources.entry(errand.peer).or_insert(Source {
            walks: 0,
            requests: 0,
            heard: turn.now,
            is_stalled: false,
        });
        source.walks += 1;
    }

    fn ask(&mut self, turn: &mut Turn, peers: &mut BTreeMap<NodeId, Peer>) {
        let (mut rows, mut waiting_for_device, mut held_back) = (0, 0, Vec::new());
        for walk in self.begun.values_mut() {
            let source = self.sources.get_mut(&walk.peer).expect("it has begun");
            let peer = peers.get_mut(&walk.peer).expect("its walks end with it");
            while source.requests < MAX_REQUESTS
                && !source.is_stalled
                && !held_back.contains(&walk.peer)
            {
                let has_room = rows < ROWS_PER_TURN
                    && waiting_for_device < MAX_WAITING_FOR_DEVICE
                    && turn.pacer.has_time_to_walk();
                if !(has_room && turn.store.has_room() && turn.pacer.has_credit()) {
                    return;
                }
                match walk.ask(turn, &mut peer.line) {
                    Asking::Sent(scanned) => {
                        source.requests += 1;
                        rows += ROWS_PER_REQUEST + scanned;
                        turn.pacer.take_time_to_walk(time::of_scanning(scanned));
                        continue;
                    }
                    Asking::NothingToAsk => {}
                    Asking::WaitsForMerging => return,
                    Asking::WaitsForDevice => waiting_for_device += 1,
                    Asking::WaitsForLink => held_back.push(walk.peer),
                }
                break;
            }
        }
    }
}
