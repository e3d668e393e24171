//! What an owner's copy held when its deadline passed, by that owner's clock.
//!
//! An add carries no time, so these notes are the only way to tell a write made before the deadline from one made after
//! it. A slow clock notes too much, so a dot expires only if the notes of two machines have it.
//!
//! A note is taken lazily, when a copy first changes after its deadline. Until then the note is the whole copy.

use std::time::Duration;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use super::{Clocks, Machine};
use crate::message::Id;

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
            Self::WholeCopy => copy.seen(),
            Self::Dots(dots) => dots,
        }
    }
}

/// The note of a copy that has just changed, and now falls `due`. `old_note` gives the dots in a note that it had.
pub(crate) fn note_after_merge<E>(
    clock: Timestamp,
    old_dues: &[Timestamp],
    due: Timestamp,
    old_note: impl FnOnce(Timestamp) -> Result<Row, E>,
) -> Result<StoredNote, E> {
    match old_dues.iter().rfind(|old_due| **old_due <= due) {
        _ if clock <= due => Ok(StoredNote::WholeCopy),
        Some(old_due) => old_note(*old_due).map(StoredNote::Dots),
        // The deadline has arrived after it passed, so the owner cannot tell what it held then.
        None => Ok(StoredNote::empty()),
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
    /// Tells one life of its disk from the next.
    pub run: Id,
    /// One for each time at which its copy falls due.
    pub notes: Vec<Note>,
}

/// The evidence that one read has collected, from each node once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witnesses {
    /// How many machines must say a thing for it to be believed.
    needed: usize,
    by_node: Vec<(NodeId, Machine, Box<Witness>)>,
}

impl Witnesses {
    pub fn needing(needed: usize) -> Self {
        Self {
            needed,
            by_node: Vec::new(),
        }
    }

    pub fn add(&mut self, node: NodeId, machine: Machine, witness: Box<Witness>) {
        self.by_node.retain(|(other, ..)| *other != node);
        self.by_node.push((node, machine, witness));
    }

    pub fn has_heard(&self, machine: Machine) -> bool {
        self.by_node.iter().any(|(_, other, _)| *other == machine)
    }

    pub fn run_of(&self, node: NodeId) -> Option<Id> {
        let witness = self.by_node.iter().find(|(other, ..)| *other == node);
        witness.map(|(.., witness)| witness.run)
    }

    /// The witnesses on each machine.
    fn by_machine(&self) -> impl Iterator<Item = impl Iterator<Item = &Witness>> {
        let all = &self.by_node;
        let is_first = |place: &usize| all[..*place].iter().all(|it| it.1 != all[*place].1);
        (0..all.len()).filter(is_first).map(move |place| {
            let beside = all.iter().filter(move |it| it.1 == all[place].1);
            beside.map(|(.., witness)| &**witness)
        })
    }

    /// `None` if too few machines have told the time. The read has taken `age`.
    pub fn clocks(&self, age: Duration) -> Option<Clocks> {
        let readings = self
            .by_machine()
            .filter_map(|beside| Some(beside.last()?.clock));
        Clocks::of(readings, self.needed.max(1), age)
    }

    /// The dots that enough machines' notes show to have come by the deadline.
    pub(super) fn noted_by(&self, deadline: Timestamp) -> Row {
        let (mut in_one, mut in_two) = (Row::default(), Row::default());
        for dots in self.by_machine().map(|beside| noted(beside, deadline)) {
            in_two = in_two.merge(&dots.without(&dots.without(&in_one)));
            in_one = in_one.merge(&dots);
        }
        if self.needed == 1 { in_one } else { in_two }
    }

    /// Those that any note has.
    pub(super) fn noted_by_any(&self, deadline: Timestamp) -> Row {
        noted(self.by_machine().flatten(), deadline)
    }
}

fn noted<'a>(witnesses: impl Iterator<Item = &'a Witness>, deadline: Timestamp) -> Row {
    let notes = witnesses.flat_map(|witness| &witness.notes);
    let in_time = notes.filter(|note| note.by <= deadline);
    in_time.fold(Row::default(), |all, note| all.merge(&note.dots.dead()))
}
