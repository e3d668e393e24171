//! What an owner's copy held when its deadline passed, by that owner's clock.
//!
//! An add carries no time, so these notes are the only way to tell a write made before the deadline from one made after
//! it. A slow clock notes too much, so a dot expires only if two notes have it.
//!
//! A note is taken lazily, when a copy first changes after its deadline. Until then the note is the whole copy.

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Clocks;

/// What a read asks the replicas for, beside their copies.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Evidence {
    #[default]
    None,
    /// For a client that sets a deadline, or asks how far away one is.
    Clocks,
    /// For an expiry.
    ClocksAndNotes,
}

/// A note, as it lies beside a row.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum StoredNote {
    /// The copy has not changed since its deadline.
    WholeCopy,
    Dots(Row),
}

impl StoredNote {
    pub fn empty() -> Self {
        Self::Dots(Row::default())
    }

    /// The dots in the note, all as dead, which is their shortest form.
    pub fn dots(self, copy: &Row) -> Row {
        match self {
            Self::WholeCopy => Row::killing(copy.live_spans()).merge(&copy.ended()),
            Self::Dots(dots) => dots,
        }
    }
}

/// The note of a copy that has just changed, and now falls `due`. `old_note` gives the dots in the note that it had.
pub(crate) fn note_after_merge<E>(
    clock: Timestamp,
    old_due: Option<Timestamp>,
    due: Timestamp,
    old_note: impl FnOnce(Timestamp) -> Result<Row, E>,
) -> Result<StoredNote, E> {
    match old_due {
        _ if clock <= due => Ok(StoredNote::WholeCopy),
        Some(old_due) if old_due <= due => old_note(old_due).map(StoredNote::Dots),
        // The deadline has arrived after it passed, so the owner cannot tell what it held then.
        _ => Ok(StoredNote::empty()),
    }
}

/// "I held these dots by this time."
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Note {
    pub by: Timestamp,
    pub dots: Row,
}

/// One replica's evidence.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub clock: Timestamp,
    pub note: Option<Note>,
}

/// The evidence that one read has collected, from each node once.
#[derive(Debug, Default)]
pub(crate) struct Witnesses {
    by_node: SmallVec<[(NodeId, Box<Witness>); 1]>,
}

impl Witnesses {
    pub fn add(&mut self, node: NodeId, witness: Box<Witness>) {
        self.by_node.retain(|(other, _)| *other != node);
        self.by_node.push((node, witness));
    }

    /// `None` if too few nodes have told the time.
    pub fn clocks(&self, owners: usize) -> Option<Clocks> {
        Clocks::of(
            self.by_node.iter().map(|(_, witness)| witness.clock),
            needed(owners),
        )
    }

    /// The dots that enough notes show to have come by the deadline.
    pub(super) fn noted_by(&self, deadline: Timestamp, owners: usize) -> Row {
        let notes = self
            .by_node
            .iter()
            .filter_map(|(_, witness)| witness.note.as_ref());
        let (mut in_one, mut in_two) = (Row::default(), Row::default());
        for dots in notes
            .filter(|note| note.by <= deadline)
            .map(|note| note.dots.dead())
        {
            in_two = in_two.merge(&dots.without(&dots.without(&in_one)));
            in_one = in_one.merge(&dots);
        }
        if needed(owners) == 1 { in_one } else { in_two }
    }
}

/// How many nodes must say a thing for it to be believed.
fn needed(owners: usize) -> usize {
    owners.clamp(1, 2)
}
