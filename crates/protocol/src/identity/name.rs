//! Which process holds this node's name.
//!
//! The member list keeps the latest [`Incarnation`] of each name, and each disk keeps the one that its process
//! last announced. A process that finds a later one listed must decide whether that is its predecessor's, which
//! an empty or old disk knows nothing of, or its successor's. No clock can say, so [`may_take_over`] goes by what
//! the process knows of itself.

use std::sync::Arc;

use cartwheel_ring::{Incarnation, Member, Phase};
use serde::{Deserialize, Serialize};

/// How often a process takes its name back on the evidence of its address or of a tie. Should two living
/// processes both have such evidence, the one that had the name first runs out first.
const MAX_RECLAIMS: u8 = 4;

/// Why a process is no member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    Left,
    Removed,
    /// Another process has taken its name.
    Replaced,
}

/// What a disk says about the process that last used it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct StoredName {
    /// The record that the process last announced.
    pub record: Member,
    pub is_replaced: bool,
    /// A process on this disk has caught up under the name, or been listed by every member.
    pub is_established: bool,
    /// Another cluster's, if the disk was restored from a backup.
    pub cluster_id: String,
}

/// This process's claim to its name.
#[derive(Debug, Clone)]
pub(crate) struct Name {
    /// The phase is the member list's to say, and means nothing here.
    record: Member,
    /// The disk was empty at the start, and the cluster has yet to hear of it.
    is_newcomer: bool,
    /// The disk could not be read at the start, so the process does not know yet who it is.
    is_unread: bool,
    /// The disk was last used at another address, and the process has yet to catch up.
    has_moved: bool,
    has_caught_up: bool,
    /// This process, or an earlier one on its disk, has caught up under the name or been listed by every member.
    is_established: bool,
    /// The disk said at the start that the name had left or been removed.
    was_gone: bool,
    /// Even so, the name has joined again at this address: the disk is a copy from before that.
    is_readmitted: bool,
    reclaims_left: u8,
    is_replaced: bool,
}

/// The grounds on which a process may take its name from a later incarnation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Grounds {
    /// Starting on an empty disk is how an operator replaces a node. It works once.
    NewDisk,
    /// The later incarnation used this very disk, which has been rolled back and started somewhere new.
    Moved,
    /// This process listens where the other did, or has yet to establish itself and had not heard of the other.
    Reclaim,
}

fn may_take_over(name: &Name, listed: &Member) -> Option<Grounds> {
    let (mine, theirs) = (name.record.incarnation, listed.incarnation);
    let is_same_term = (mine.generation, mine.term) == (theirs.generation, theirs.term);
    let is_same_disk = mine.disk == theirs.disk;
    // Of two disks in one term, one was told of the name by a node with an old list. It was not one that is
    // established, since that takes the word of every other owner.
    let is_tie =
        is_same_term && if is_same_disk { mine.revision == theirs.revision } else { !name.is_established };
    let is_at_my_address = listed.peer_addr == name.record.peer_addr;
    let may_reclaim =
        if name.was_gone { is_at_my_address && !listed.phase.is_gone() } else { is_at_my_address || is_tie };
    let is_succeeded = theirs.earlier_disks.contains(&mine.disk);
    if mine.term == 0 && !is_succeeded {
        Some(Grounds::NewDisk)
    } else if is_same_disk && name.has_moved {
        Some(Grounds::Moved)
    } else if name.reclaims_left > 0 && may_reclaim {
        Some(Grounds::Reclaim)
    } else {
        None
    }
}

impl Name {
    /// For a process on an empty disk, which `disk` is to name from now on.
    pub fn new(me: &Member, disk: u32) -> Self {
        Self {
            record: Member { incarnation: Incarnation { disk, ..Incarnation::default() }, ..me.clone() },
            is_newcomer: true,
            is_unread: false,
            has_moved: false,
            has_caught_up: false,
            is_established: false,
            was_gone: false,
            is_readmitted: false,
            reclaims_left: MAX_RECLAIMS,
            is_replaced: false,
        }
    }

    /// For a process that has yet to read its disk. It takes the name from nobody.
    pub fn unread(me: &Member) -> Self {
        Self { is_unread: true, is_newcomer: false, ..Self::new(me, 0) }
    }

    /// For a process that was serving before it could read that its disk has been replaced.
    pub fn replaced(me: &Member) -> Self {
        Self { is_replaced: true, is_newcomer: false, ..Self::new(me, 0) }
    }

    /// For a process on a disk that `last` used before. With `is_gone`, the disk says that the name has left.
    pub fn resumed(me: &Member, last: &Member, is_gone: bool) -> Self {
        let mut record = Member { incarnation: last.incarnation, phase: last.phase, ..me.clone() };
        if record != *last {
            record.incarnation.revision = record.incarnation.revision.saturating_add(1);
        }
        Self {
            has_moved: !is_gone && me.peer_addr != last.peer_addr,
            was_gone: is_gone,
            is_newcomer: false,
            record,
            ..Self::new(me, 0)
        }
    }

    /// For a process on a disk on which an earlier one has caught up.
    pub fn established(self) -> Self {
        Self { is_established: true, ..self }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.record.incarnation
    }

    pub fn record(&self) -> &Member {
        &self.record
    }

    pub fn is_unread(&self) -> bool {
        self.is_unread
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Whether the process was started as something that it has turned out not to be: a member, or no member.
    pub fn must_start_again(&self) -> bool {
        self.is_replaced || self.is_readmitted
    }

    /// Whether the process has, at some time, voted in every partition that it owned.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn stored(&self, cluster_id: &str) -> StoredName {
        StoredName {
            record: self.record.clone(),
            is_replaced: self.is_replaced,
            is_established: self.is_established,
            cluster_id: cluster_id.into(),
        }
    }

    /// The cluster knows this process. From now on a removal keeps it out.
    pub fn mark_known(&mut self) {
        self.is_newcomer = false;
        if !self.is_unread {
            self.record.incarnation.term = self.record.incarnation.term.max(1);
        }
    }

    /// Every member lists this process, so a rival in its term came later.
    pub fn mark_established(&mut self) {
        self.is_established = true;
    }

    /// Every other owner of the process's partitions lists it, so no predecessor is left to hear of.
    pub fn mark_caught_up(&mut self) {
        self.has_caught_up = true;
        self.is_established = true;
        self.has_moved = false;
    }

    /// Compares the claim with what the member list says of the name. Returns the record that would make the
    /// list tell the truth, unless it does already or the process has been replaced.
    pub fn reconcile(&mut self, listed: Option<&Member>) -> Option<Arc<Member>> {
        let Some(listed) = listed else { return Some(self.announcement(self.record.phase)) };
        if self.is_replaced {
            return None;
        }
        if self.is_unread {
            // Meanwhile it passes for whoever is listed at its address, so that it can coordinate.
            if listed.peer_addr == self.record.peer_addr {
                self.record = listed.clone();
            }
            return None;
        }
        if self.is_newcomer && listed.phase.is_gone() {
            let generation = listed.incarnation.generation.saturating_add(1);
            let successor = listed.incarnation.succeeded_on(self.record.incarnation.disk);
            self.record.incarnation = Incarnation { generation, term: 1, ..successor };
            return Some(self.announcement(Phase::Active));
        }
        if listed.is_later_than(&self.record) {
            let Some(grounds) = may_take_over(self, listed) else {
                self.is_replaced = true;
                return None;
            };
            self.is_readmitted |= self.was_gone && !listed.phase.is_gone();
            self.reclaims_left -= u8::from(grounds == Grounds::Reclaim);
            self.record.incarnation = listed.incarnation.succeeded_on(self.record.incarnation.disk);
        }
        let is_same_generation = listed.incarnation.generation == self.record.incarnation.generation;
        let phase = if is_same_generation { listed.phase } else { Phase::Active };
        self.record.is_later_than(listed).then(|| self.announcement(phase))
    }

    fn announcement(&self, phase: Phase) -> Arc<Member> {
        Arc::new(Member { phase, ..self.record.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(address: &str, term: u32, disk: u32, revision: u32) -> Member {
        let incarnation = Incarnation { term, disk, revision, ..Incarnation::default() };
        Member { incarnation, peer_addr: address.into(), ..Member::new("east-1", "east") }
    }

    #[test]
    fn who_keeps_the_name() {
        // Each process starts at an address, on a disk that says "term 1, disk 5, at here", and finds a record.
        let cases = [
            ("an ordinary restart", "here", record("here", 1, 5, 0), true),
            ("a restart somewhere new", "new", record("here", 1, 5, 0), true),
            ("a disk from before a move, somewhere new", "new", record("there", 1, 5, 3), true),
            ("a disk from before a wipe", "here", record("here", 2, 9, 0), true),
            ("a rival that never heard of this process", "here", record("there", 1, 9, 0), true),
            ("a replaced process, started again", "here", record("there", 2, 9, 0), false),
            ("the same, somewhere new", "new", record("there", 2, 9, 0), false),
            ("the original of a disk that was copied elsewhere", "here", record("there", 1, 5, 1), false),
        ];
        for (story, address, listed, keeps) in cases {
            let mut name = Name::resumed(&record(address, 0, 0, 0), &record("here", 1, 5, 0), false);
            let announced = name.reconcile(Some(&listed));
            assert_eq!(!name.is_replaced(), keeps, "{story}");
            assert!(announced.is_none_or(|announced| announced.is_later_than(&listed)), "{story}");
        }
    }

    #[test]
    fn two_living_processes_at_one_address_end_with_the_newer() {
        let mut original = Name::resumed(&record("here", 0, 0, 0), &record("here", 1, 5, 0), false);
        let mut newer = Name::new(&record("here", 0, 0, 0), 9);
        let mut listed = newer.reconcile(Some(&record("here", 1, 5, 0))).unwrap();
        newer.mark_known();
        while let Some(reclaimed) = original.reconcile(Some(&listed)) {
            listed = newer.reconcile(Some(&reclaimed)).expect("the newer process gave up");
        }
        assert!(original.is_replaced());
    }
}
