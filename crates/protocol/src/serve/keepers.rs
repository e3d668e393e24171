//! Which owner gives a key's turns, and how they pass from one to the next.
//!
//! A key's **keeper** for a data center is its first owner there that has room on its disk. If there is none, as in a data center
//! that has no partitions yet, it is the first such owner elsewhere.
//!
//! Nodes hear of a new ring, or of a full disk, at different moments. Four rules keep two keepers from giving turns at once:
//!
//! 1. A write says that it takes its home for the keeper. A home that does not think so turns it back, and the two compare notes.
//! 2. An entry sends no such write to a new keeper until each former one has **handed over**: it knows its successor, and the writes that
//!    it has let through are saved. It names the former keepers that it knows of, since the entry may have skipped a ring.
//! 3. An edit whose read began before that reads again, for the new keeper's copy may lack those writes.
//! 4. A keeper hands over only once its adds have been answered. An entry may first read an add's line, and no keeper could sift
//!    its successor's writes out of that.
//!
//! An entry asks only when it has a write for the partition, so a join costs the others nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use cartwheel_ring::{NodeId, Partition, Ring};
use smallvec::SmallVec;

use super::{HandedOver, Item, Peers, Standing, Turn};
use crate::membership::View;
use crate::timing::serve::{ASK_AGAIN_AFTER, SUCCESSION_LIFE, TURNS_PATIENCE};
use crate::{Level, Map, Time};

/// The partitions whose keepers in this data center have changed lately.
#[derive(Default)]
pub(crate) struct Keepers {
    successions: Map<Partition, Succession>,
    /// The nodes whose last states said that their disks are full.
    full: BTreeSet<NodeId>,
    /// The same, as of the successions.
    passed_over: BTreeSet<NodeId>,
    /// When each peer was last asked to compare rings, and for its state.
    compared: Map<NodeId, Time>,
    asked_for_state: Map<NodeId, Time>,
    /// Each has a clone for every write that is unanswered.
    unanswered: Map<(NodeId, Partition), Unanswered>,
}

/// An entry has this from when it sends a delta to a keeper until it has answered.
#[derive(Clone, Default)]
pub(crate) struct Unanswered(Arc<()>);

impl Unanswered {
    fn has_clones(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

#[derive(Default)]
struct Succession {
    changed: Time,
    former: SmallVec<[NodeId; 2]>,
    /// Those of them that have yet to hand over.
    awaited: SmallVec<[NodeId; 2]>,
    next_question: Time,
    /// When that last changed.
    heard: Time,
}

/// How far the former keepers of a partition have got.
pub(crate) enum Handover {
    /// A read that began at this time or later has all their writes.
    Done(Time),
    /// With those that have just been asked.
    Awaited(SmallVec<[NodeId; 2]>),
    /// The rest are down or late.
    PassedOver,
}

impl Keepers {
    pub fn note_room(&mut self, node: NodeId, is_full: bool) {
        match is_full {
            true => self.full.insert(node),
            false => self.full.remove(&node),
        };
    }

    pub fn is_passed_over(&self, node: NodeId) -> bool {
        self.passed_over.contains(&node)
    }

    pub fn forget(&mut self, now: Time) {
        (self.successions).retain(|_, it| now - it.changed < SUCCESSION_LIFE);
        for asked in [&mut self.compared, &mut self.asked_for_state] {
            asked.retain(|_, at| now - *at < ASK_AGAIN_AFTER);
        }
        self.unanswered.retain(|_, it| it.has_clones());
    }

    pub fn note_delta(&mut self, keeper: NodeId, partition: Partition) -> Unanswered {
        (self.unanswered.entry((keeper, partition)).or_default()).clone()
    }

    pub fn has_answered_all(&self, keeper: NodeId, partition: Partition) -> bool {
        !(self.unanswered.get(&(keeper, partition))).is_some_and(Unanswered::has_clones)
    }

    pub fn former(&self, partition: Partition) -> &[NodeId] {
        self.successions
            .get(&partition)
            .map_or(&[], |it| &it.former)
    }

    /// Says yes only now and then, however many writes wait.
    pub fn may_compare_rings(&mut self, now: Time, with: NodeId) -> bool {
        may_ask(&mut self.compared, now, with)
    }
}

impl Turn<'_> {
    pub fn keeper_of(&self, partition: Partition) -> Option<NodeId> {
        self.keeper_for(self.dc, partition)
    }

    pub(super) fn keeper_for(&self, dc: usize, partition: Partition) -> Option<NodeId> {
        let passed_over = &self.peers.keepers.passed_over;
        self.keeper_under(self.view.ring(), passed_over, dc, partition)
    }

    fn keeper_under(
        &self,
        ring: &Ring,
        passed_over: &BTreeSet<NodeId>,
        dc: usize,
        partition: Partition,
    ) -> Option<NodeId> {
        self.candidates(ring, dc, partition)
            .find(|it| !passed_over.contains(it))
    }

    /// The owners, in the order in which they become the keeper for a data center.
    fn candidates<'r>(
        &self,
        ring: &'r Ring,
        dc: usize,
        partition: Partition,
    ) -> impl Iterator<Item = NodeId> + use<'r> {
        let dcs = match self.settings.level >= Level::V13 && self.hands_turns_over() {
            true => ring.datacenters().names().len(),
            false => 0,
        };
        let elsewhere = (0..dcs).filter(move |it| *it != dc);
        (std::iter::once(dc).chain(elsewhere)).flat_map(move |it| ring.owners_in(it, partition))
    }

    /// The owners at which this data center's commands may take turns: its own, and the keeper if that is elsewhere.
    pub fn turn_givers(&self, partition: Partition) -> SmallVec<[NodeId; 2]> {
        let mut owners = SmallVec::from_iter(self.view.ring().owners_in(self.dc, partition));
        owners.extend(self.keeper_of(partition).filter(|it| !owners.contains(it)));
        owners
    }

    /// The data center whose turns an entry takes. One that is not listed takes this node for a neighbour.
    pub(super) fn dc_of_entry(&self, entry: NodeId) -> usize {
        match self.view.is_present(entry) {
            true => self.view.dc_of(entry),
            false => self.dc,
        }
    }

    /// Whether this node is the keeper for a data center. For another than its own, it takes an entry's word for
    /// the disks that it cannot ask about.
    pub(super) fn is_keeper_for(&self, dc: usize, partition: Partition) -> bool {
        let may_be_keeper = |it: &NodeId| {
            !self.peers.keepers.is_passed_over(*it)
                && (dc == self.dc || is_hopeful(self.peers, *it))
        };
        (self.candidates(self.view.ring(), dc, partition)).find(may_be_keeper) == Some(self.me)
    }

    /// Two nodes disagree about the keeper for a data center. If this one's news of a disk may be the cause, it asks for fresher.
    pub(super) fn check_room(&mut self, dc: usize, partition: Partition) {
        let keeper = self.keeper_for(dc, partition);
        let candidates = self.candidates(self.view.ring(), dc, partition);
        let passed_over = candidates.take_while(|it| Some(*it) != keeper);
        let is_for_another = dc != self.dc && self.settings.level >= Level::V13;
        for node in passed_over.chain(keeper.filter(|_| is_for_another)) {
            if may_ask(&mut self.peers.keepers.asked_for_state, self.now, node) {
                self.peers.send(node, Item::ShowState);
            }
        }
    }

    /// A keeper has turned a write back. It may know of room on a disk that this node can no longer ask about.
    pub fn doubt_keeper(&mut self, partition: Partition) {
        for owner in self.view.ring().owners(partition).iter() {
            if !is_hopeful(self.peers, *owner) {
                self.peers.keepers.note_room(*owner, false);
            }
        }
        self.check_room(self.dc, partition);
    }

    /// Call whenever the member list has changed.
    pub fn follow_ring(&mut self, before: &Ring) {
        if before.datacenters().names() == self.view.datacenters().names() {
            let passed_over = self.peers.keepers.passed_over.clone();
            self.note_successions(before, &passed_over);
        }
    }

    /// Takes note of disks that have filled up, or have room again.
    pub(super) fn follow_room(&mut self) {
        let keepers = &mut self.peers.keepers;
        if keepers.full != keepers.passed_over && self.settings.level >= Level::V13 {
            let before = std::mem::replace(&mut keepers.passed_over, keepers.full.clone());
            self.note_successions(self.view.ring(), &before);
            self.peers.note_change();
        }
    }

    /// Compares the keepers with those under an earlier ring and earlier news of disks.
    fn note_successions(&mut self, ring: &Ring, passed_over: &BTreeSet<NodeId>) {
        if !self.hands_turns_over() {
            return;
        }
        for partition in self.settings.layout.all_partitions() {
            let before = self.keeper_under(ring, passed_over, self.dc, partition);
            let after = self.keeper_of(partition);
            if let Some(before) = before.filter(|it| Some(*it) != after) {
                let it = self.peers.keepers.successions.entry(partition).or_default();
                it.former.retain(|it| *it != before && Some(*it) != after);
                it.former.push(before);
                (it.awaited, it.changed, it.heard) = (it.former.clone(), self.now, self.now);
            }
        }
    }

    /// Founders have a new ring at every moment, and their writes cannot wait for them to agree.
    pub fn hands_turns_over(&self) -> bool {
        self.view.founded && !self.peers.is_founding()
    }

    /// Asks those that are awaited, if that is due.
    pub fn seek_handover(&mut self, partition: Partition) -> Handover {
        let (now, peers) = (self.now, &mut *self.peers);
        let Some(it) = peers.keepers.successions.get_mut(&partition) else {
            return Handover::Done(Time::default());
        };
        it.excuse_the_gone(now, self.view);
        if it.awaited.is_empty() {
            return Handover::Done(it.heard);
        }
        let (mut asked, changed, is_due) =
            (it.awaited.clone(), it.changed, now >= it.next_question);
        if is_due {
            it.next_question = now + ASK_AGAIN_AFTER;
        }
        // One elsewhere hands over only to a successor that answers.
        let has_successor =
            (self.keeper_of(partition)).is_some_and(|it| is_hopeful(self.peers, it));
        let peers = &mut *self.peers;
        asked.retain(|it| {
            is_hopeful(peers, *it) && (has_successor || self.view.dc_of(*it) == self.dc)
        });
        if asked.is_empty() {
            return Handover::PassedOver;
        }
        asked.retain(|_| is_due);
        for &node in &asked {
            peers.send(node, Item::HandOver(partition, changed));
            peers.probe(node);
        }
        self.check_room(self.dc, partition);
        Handover::Awaited(asked)
    }

    pub(super) fn hear_of_handover(&mut self, from: NodeId, word: &HandedOver) {
        if self.peers.keepers.successions.contains_key(&word.partition)
            && let keeper = self.keeper_of(word.partition)
            && let Some(it) = self.peers.keepers.successions.get_mut(&word.partition)
            && (it.changed, keeper) == (word.changed, word.keeper)
            && it.awaited.contains(&from)
        {
            it.awaited.retain(|it| *it != from);
            it.heard = self.now;
            for &other in &word.former {
                if Some(other) != keeper
                    && !it.former.contains(&other)
                    && self.view.is_present(other)
                {
                    it.former.push(other);
                    it.awaited.push(other);
                }
            }
        }
    }
}

impl Succession {
    fn excuse_the_gone(&mut self, now: Time, view: &View) {
        if !self.awaited.iter().all(|it| view.is_present(*it)) {
            self.awaited.retain(|it| view.is_present(*it));
            self.heard = now;
        }
    }
}

fn may_ask(asked: &mut Map<NodeId, Time>, now: Time, node: NodeId) -> bool {
    let is_due = (asked.get(&node)).is_none_or(|at| now - *at >= ASK_AGAIN_AFTER);
    asked.extend(is_due.then_some((node, now)));
    is_due
}

pub(super) fn is_hopeful(peers: &Peers, node: NodeId) -> bool {
    peers.link(node) != Standing::Silent && !peers.has_been_late_for(node, TURNS_PATIENCE)
}
