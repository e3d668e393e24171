//! What a context can be known to cover, and so what a write that carries it does.

use std::collections::BTreeMap;

use crate::Time;
use crate::line::AssignmentId;
use crate::lowering::{Basis, Doubt, Taking};
use crate::story::{LineId, Step, Value};

/// What a client holds after a read, or after a write with a context.
#[derive(Clone, Default)]
pub(crate) struct Context {
    pub lines: BTreeMap<LineId, Sight>,
}

/// One line, as a context saw it.
#[derive(Clone, Default)]
pub(crate) struct Sight {
    /// At most this many units are live in it.
    pub live: u64,
    /// It has seen at least this many units, live or dead.
    pub seen: u64,
    /// No live unit was added later than this.
    pub reaches: Time,
    /// The count of writes to the line, if the context reflects exactly those.
    pub version: Option<u32>,
    /// The assignments that may be live in it, beside all those before `may_hold_before`.
    pub may_hold: Vec<AssignmentId>,
    pub may_hold_before: AssignmentId,
    /// Whether it may also hold assignments that have yet to be made.
    pub is_unknown: bool,
    /// Assignments that it has surely seen, live or dead.
    pub has_seen: Vec<AssignmentId>,
    /// Whether it may hold units that lowerings have taken.
    pub is_lowered: bool,
    /// What a lowering would work from, if that is known.
    pub basis: Option<Basis>,
}

/// What one write does to one line.
#[derive(Clone, Default)]
pub(crate) struct Effect {
    pub adds: u64,
    /// At most this many units die that were live in its context.
    pub removes: u64,
    /// None of those was added later than this.
    pub reaches: Time,
    /// Wherever it has arrived, at least this many units are dead.
    pub buries: u64,
    pub taking: Option<Taking>,
    /// Wherever it has arrived, the live units are at least this, less all removals.
    pub floor: u64,
    /// The version of the line that it replaces, if that is known.
    pub version: Option<u32>,
    /// The value that it leaves on the line.
    pub assignment: Option<AssignmentId>,
    /// Whether what it ends can reach a replica without it, in a later write to another line. That is so
    /// for a removal, and not for a set.
    pub may_be_passed_on: bool,
    /// Wherever it has arrived, these assignments are dead.
    pub replaces: Vec<AssignmentId>,
}

/// A write's changes to one line, worked out in order. A set or a removal undoes those before it.
#[derive(Default)]
pub(crate) struct NetChange {
    /// Whether it takes out what its context saw.
    pub replaces: bool,
    /// Whether it does so by a removal, even if a set follows.
    pub removes: bool,
    pub assigns: Option<Value>,
    pub adds: u64,
    /// How many of the units that its context saw it takes by lowering.
    pub takes: u64,
    pub doubt: Doubt,
}

impl NetChange {
    pub fn set(&mut self, value: Value) {
        *self = Self {
            replaces: true,
            removes: self.removes,
            assigns: Some(value),
            ..Self::default()
        };
    }
}

impl Context {
    pub fn net_changes(&self, steps: &[Step]) -> BTreeMap<LineId, NetChange> {
        let mut changes: BTreeMap<LineId, NetChange> = BTreeMap::new();
        let removal = || NetChange {
            replaces: true,
            removes: true,
            ..NetChange::default()
        };
        let mut is_cleared = false;
        for &step in steps {
            match step {
                Step::Add(line, units) => changes.entry(line).or_default().adds += units,
                Step::Set(line, value) => changes.entry(line).or_default().set(value),
                Step::Lower(line, by) => {
                    let basis = self
                        .lines
                        .get(&line)
                        .and_then(|sight| sight.basis)
                        .filter(|_| !is_cleared);
                    changes.entry(line).or_default().lower(by, basis);
                }
                Step::Remove(line) => _ = changes.insert(line, removal()),
                Step::Clear => {
                    is_cleared = true;
                    changes.values_mut().for_each(|change| *change = removal());
                    let held = self
                        .lines
                        .iter()
                        .filter(|(_, sight)| sight.may_hold_anything());
                    changes.extend(held.map(|(&line, _)| (line, removal())));
                }
            }
        }
        changes
    }
}

impl Sight {
    pub fn may_hold_anything(&self) -> bool {
        self.live > 0
            || self.is_lowered
            || !self.may_hold.is_empty()
            || self.may_hold_before > 0
            || self.is_unknown
    }
}
