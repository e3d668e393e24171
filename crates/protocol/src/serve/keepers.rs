//! How turns pass from one [keeper](super::errand) to the next, as members join and leave.
//!
//! Nodes hear of a new ring at different moments. Four rules keep two keepers from giving turns at once:
//!
//! 1. A write says that it takes its home for the keeper. A home that does not think so turns it back, and the two compare rings.
//! 2. An entry sends no such write to a new keeper until each former one has **handed over**: it knows its successor, and the writes that
//!    it has let through are saved. It names the former keepers that it knows of, since the entry may have skipped a ring.
//! 3. An edit whose read began before that reads again, for the new keeper's copy may lack those writes.
//! 4. A keeper hands over only once its adds have been answered. An entry may first read an add's line, and no keeper could sift
//!    its successor's writes out of that.
//!
//! An entry asks only when it has a write for the partition, so a join costs the others nothing.

use std::sync::Arc;

use cartwheel_ring::{NodeId, Partition, Ring};
use smallvec::SmallVec;

use super::{HandedOver, Item, Peers, Standing, Turn};
use crate::membership::View;
use crate::timing::serve::{ASK_AGAIN_AFTER, SUCCESSION_LIFE, TURNS_PATIENCE};
use crate::{Map, Time};

/// The partitions whose keepers in this data center have changed lately.
#[derive(Default)]
pub(crate) struct Keepers {
    successions: Map<Partition, Succession>,
    /// When each peer was last asked to compare rings.
    compared: Map<NodeId, Time>,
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
    pub fn follow(
        &mut self,
        now: Time,
        dc: usize,
        rings: [&Ring; 2],
        all: impl Iterator<Item = Partition>,
    ) {
        for partition in all {
            let [before, after] = rings.map(|it| it.owners_in(dc, partition).next());
            if let Some(before) = before.filter(|it| Some(*it) != after) {
                let it = self.successions.entry(partition).or_default();
                it.former.retain(|it| *it != before && Some(*it) != after);
                it.former.push(before);
                (it.awaited, it.changed, it.heard) = (it.former.clone(), now, now);
            }
        }
    }

    pub fn forget(&mut self, now: Time) {
        (self.successions).retain(|_, it| now - it.changed < SUCCESSION_LIFE);
        self.compared.retain(|_, at| now - *at < ASK_AGAIN_AFTER);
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
        let is_due = (self.compared.get(&with)).is_none_or(|at| now - *at >= ASK_AGAIN_AFTER);
        self.compared.extend(is_due.then_some((with, now)));
        is_due
    }
}

impl Turn<'_> {
    pub fn keeper_of(&self, partition: Partition) -> Option<NodeId> {
        self.view.ring().owners_in(self.dc, partition).next()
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
        asked.retain(|it| is_hopeful(peers, *it));
        if asked.is_empty() {
            return Handover::PassedOver;
        }
        asked.retain(|_| is_due);
        for &node in &asked {
            peers.send(node, Item::HandOver(partition, changed));
            peers.probe(node);
        }
        Handover::Awaited(asked)
    }

    pub(super) fn hear_of_handover(&mut self, from: NodeId, word: &HandedOver) {
        if let Some(it) = self.peers.keepers.successions.get_mut(&word.partition)
            && let keeper = self.view.ring().owners_in(self.dc, word.partition).next()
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

pub(super) fn is_hopeful(peers: &Peers, node: NodeId) -> bool {
    peers.link(node) != Standing::Silent && !peers.has_been_late_for(node, TURNS_PATIENCE)
}
