//! Which copies may lack rows that a salvage could not read.
//!
//! Catching up takes whatever the sources have for all that there is. That is right after a wipe, when the rest is gone, but
//! not while a node keeps files that may yet be read. A salvage cannot tell which keys it missed, so such a node has **holes**
//! in every partition, until it votes there. Nobody votes on a sync with a copy that has holes, unless enough others are
//! **whole**: see [`rule::has_unfilled_holes`](super::rule::has_unfilled_holes).
//!
//! An owner that is held up so notes whose holes it waits for. If that disk leaves the cluster, the holes become its own.

use std::collections::BTreeMap;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

use crate::membership::View;
use crate::store::Store;

/// What a node says of its copy of a partition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wholeness {
    /// It may be new, or empty.
    #[default]
    Unproven,
    /// It has voted, and is not known to have lost or dropped a row since.
    Whole,
    Holed,
}

/// What the disk says of a copy. This is stored, so the variants keep their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopyNote {
    Whole,
    /// The owner could not vote for the holes of this member, which was on this disk.
    Awaits {
        node: NodeId,
        disk: u32,
    },
}

#[derive(Default)]
pub(super) struct Holes {
    pub has_unread_files: bool,
    notes: BTreeMap<Partition, CopyNote>,
}

impl Holes {
    pub fn restored(notes: Vec<(Partition, CopyNote)>, store: &Store) -> Self {
        Self {
            has_unread_files: store.has_unread_files(),
            notes: notes.into_iter().collect(),
        }
    }

    pub fn wholeness(&self, partition: Partition, view: &View) -> Wholeness {
        match self.notes.get(&partition) {
            Some(CopyNote::Whole) => Wholeness::Whole,
            Some(&CopyNote::Awaits { node, disk }) if disk_of(node, view) != Some(disk) => {
                Wholeness::Holed
            }
            _ if self.has_unread_files => Wholeness::Holed,
            _ => Wholeness::Unproven,
        }
    }

    /// The member whose holes have kept this node from voting.
    pub fn awaited(&self, partition: Partition) -> Option<NodeId> {
        match self.notes.get(&partition)? {
            CopyNote::Awaits { node, .. } => Some(*node),
            CopyNote::Whole => None,
        }
    }

    /// One member at a time is enough, since the others are heard again once its holes are gone.
    pub fn wait_for(&mut self, partition: Partition, node: NodeId, view: &View, store: &mut Store) {
        if let Some(disk) = disk_of(node, view).filter(|_| !self.notes.contains_key(&partition)) {
            self.note(partition, Some(CopyNote::Awaits { node, disk }), store);
        }
    }

    /// A member has been synced with, and had no holes. That says nothing of a disk that it has replaced.
    pub fn stop_waiting_for(
        &mut self,
        partition: Partition,
        node: NodeId,
        view: &View,
        store: &mut Store,
    ) {
        if let Some(disk) = disk_of(node, view)
            && self.notes.get(&partition) == Some(&CopyNote::Awaits { node, disk })
        {
            self.note(partition, None, store);
        }
    }

    pub fn note(&mut self, partition: Partition, note: Option<CopyNote>, store: &mut Store) {
        let was = match note {
            Some(note) => self.notes.insert(partition, note),
            None => self.notes.remove(&partition),
        };
        if was != note {
            store.put_copy_note(partition, note);
        }
    }
}

fn disk_of(node: NodeId, view: &View) -> Option<u32> {
    let member = view.members().get(node).filter(|_| view.is_present(node))?;
    Some(member.incarnation.disk)
}
