//! The disks that may come back, with renewals that no other has.
//!
//! A member on a new disk says that it holds nothing for others, but its old one may only have been left unmounted. If W disks
//! go together, a renewal may be on those alone. Nothing tells that from their loss, so the [horizon](super::horizon) waits for a while.

use std::time::Duration;

use cartwheel_ring::{Member, NodeId};

use crate::{Map, Time};

/// A disk whose member has started on another.
struct Absence {
    disk: u32,
    since: Time,
    /// It and another went with no time between to hand over.
    is_one_of_several: bool,
}

/// At most one for each member.
#[derive(Default)]
pub(crate) struct Volumes(Map<NodeId, Absence>);

/// Whether a record says that a member's name has passed to another disk.
pub(crate) fn changes_disk(news: &Member, listed: &Member) -> bool {
    let (new, old) = (news.incarnation, listed.incarnation);
    new.generation == old.generation
        && (1..new.term).contains(&old.term)
        && new.disk != old.disk
        && !listed.phase.is_gone()
}

impl Volumes {
    /// A member has gone from the `old` disk to the `new`. It had handed over all that it held when it was last `cleared`.
    pub fn note_change(&mut self, member: NodeId, [old, new]: [u32; 2], cleared: Time, now: Time) {
        let earlier = self.0.remove(&member);
        if earlier.as_ref().is_some_and(|it| it.disk == new) {
            return;
        }
        let mut absence = (earlier.filter(|it| it.is_one_of_several)).unwrap_or(Absence {
            disk: old,
            since: now,
            is_one_of_several: false,
        });
        for other in self.0.values_mut().filter(|it| cleared <= it.since) {
            (other.is_one_of_several, absence.is_one_of_several) = (true, true);
        }
        self.0.insert(member, absence);
    }

    /// Takes those for lost that have been away for so long.
    pub fn give_up_after(&mut self, patience: Duration, now: Time) {
        self.0.retain(|_, it| now - it.since < patience);
    }

    /// Whether all `w` copies of a renewal may be on them.
    pub fn are_awaited(&self, w: usize) -> bool {
        let together = self.0.values().filter(|it| it.is_one_of_several || w == 1);
        together.count() >= w
    }
}
