//! The writes to one line, and which of them are due for a read.
//!
//! An add makes units, which are only counted. A set makes an *assignment*, and there are few enough
//! of those to follow one by one: each stands until a due write has surely seen it, and must be live
//! until some write may have.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::Time;
use crate::context::{Effect, NetChange, Sight};
use crate::lowering::{Doubt, Drain, Taking};
use crate::reading::Reading;
use crate::story::{Value, WriteId};
use crate::units::{Due, Units};

/// How many of a line's latest assignments a read is compared with. Any number is sound.
pub(crate) const CANDIDATES: usize = 64;

pub(crate) type AssignmentId = usize;

/// All the writes to one line that have started.
#[derive(Default)]
pub(crate) struct Line {
    pub units: Units,
    pub origin: Origin,
    pub largest_value: u64,
    /// Whether it has been set to anything but a quantity.
    pub has_other_values: bool,
    /// Whether a lowering may have set it to a number that is not known, or is below zero.
    pub may_hold_any_number: bool,
    /// Whether any write may have removed or set it.
    was_replaced: bool,
    /// The amounts of the lowerings that may have taken from any assignment.
    blind_drains: u64,
    assignments: Vec<Assignment>,
    /// Every value that it has been set to.
    values: BTreeSet<Value>,
    /// The assignments before this one may have been replaced by writes not among their `threats`.
    threatened_before: AssignmentId,
}

/// The value that one `set` left.
pub(crate) struct Assignment {
    pub write: WriteId,
    pub value: Value,
    /// Itself, unless it is the copy that a retry may have made.
    pub original: AssignmentId,
    /// Whether its write was a lowering that may have taken units instead.
    is_in_doubt: bool,
    /// The writes that may have replaced it.
    threats: Vec<WriteId>,
    /// The lowerings that may take from it.
    drains: Vec<Drain>,
    /// How much of the line's `blind_drains` was over before it was made.
    spared: u64,
}

/// Whether seeing anything on a line proves that one particular write has arrived.
#[derive(Clone, Copy, Default)]
pub(crate) enum Origin {
    #[default]
    Nobody,
    Only(WriteId),
    Several,
}

/// What is due on one line, for all the reads that need one strength.
#[derive(Clone, Default)]
pub(crate) struct Level {
    pub due: Due,
    /// The assignments that no due write is known to have replaced.
    pub standing: BTreeSet<AssignmentId>,
}

/// What is due on one line for one read, fixed as the read starts.
#[derive(Clone, Default)]
pub(crate) struct Owed {
    pub due: Due,
    /// The latest of the standing assignments. Any before `unlisted_before` may be standing too.
    standing: Vec<AssignmentId>,
    pub unlisted_before: AssignmentId,
    /// The first assignment made after the read started.
    next: AssignmentId,
    /// Assignments that writes reflected in the read have replaced.
    pub replaced: Vec<AssignmentId>,
}

impl Owed {
    pub fn include(&mut self, effect: &Effect) {
        self.due.include(effect);
        self.replaced.extend(&effect.replaces);
    }

    /// Notes the assignments that are dead for this read and still stand at another level, so that
    /// a write with its context can bury them there too.
    pub fn note_replaced(&mut self, own: &Level, other: &Level) {
        let latest = other.standing.iter().rev().take(CANDIDATES);
        self.replaced
            .extend(latest.filter(|id| !own.standing.contains(id)));
    }
}

impl Line {
    /// Counts a write in, and leaves in `sight` the line as its updated context has it.
    pub fn start(
        &mut self,
        write: WriteId,
        at: Time,
        change: &NetChange,
        sight: &mut Sight,
    ) -> Effect {
        let mut effect = Effect {
            adds: change.adds,
            may_be_passed_on: change.removes,
            ..Effect::default()
        };
        if change.replaces {
            (effect.removes, effect.reaches) = (std::mem::take(&mut sight.live), sight.reaches);
            (effect.buries, effect.version) = (sight.seen, sight.version);
            effect.replaces = sight.has_seen.clone();
            sight
                .has_seen
                .drain(..sight.has_seen.len().saturating_sub(CANDIDATES));
            for id in sight.may_hold.drain(..) {
                self.assignments[id].threats.push(write);
            }
            self.threatened_before = self
                .threatened_before
                .max(std::mem::take(&mut sight.may_hold_before));
        }
        if let Some(basis) = sight.basis.take().filter(|_| change.takes > 0) {
            let amount = change.takes;
            (effect.removes, effect.reaches) = (amount, sight.reaches);
            effect.taking = Some(Taking { amount, basis });
            self.start_lowering(write, amount, sight);
        }
        let may_replace = change.replaces || change.doubt != Doubt::None;
        self.was_replaced |= may_replace;
        self.units.is_taking_read |= may_replace && self.units.lowered > 0;
        if change.doubt == Doubt::MayBeASet {
            effect.removes = sight.live.max(change.takes);
            sight
                .may_hold
                .iter()
                .for_each(|&id| self.assignments[id].threats.push(write));
            self.threatened_before = self.threatened_before.max(sight.may_hold_before);
        }
        let may_be_seen = at < self.units.open_until;
        self.units.start(write, at, &mut effect);
        if let Some(value) = change.assigns {
            let original = self.assignments.len();
            if may_be_seen {
                self.threatened_before = original + 1;
            }
            let is_in_doubt = change.doubt != Doubt::None;
            self.assignments.push(Assignment {
                write,
                value,
                original,
                is_in_doubt,
                threats: Vec::new(),
                drains: Vec::new(),
                spared: if may_be_seen { 0 } else { self.blind_drains },
            });
            self.values.insert(value);
            self.largest_value = self.largest_value.max(value.number().unwrap_or(0));
            self.has_other_values |= !value.is_quantity();
            effect.assignment = Some(original);
            sight.may_hold.push(original);
            sight.has_seen.push(original);
        }
        if change.adds > 0 {
            (sight.live, sight.seen, sight.reaches) =
                (sight.live + change.adds, sight.seen + change.adds, at);
        }
        sight.version = None;
        if change.adds > 0 || change.assigns.is_some() {
            self.origin = match self.origin {
                Origin::Nobody => Origin::Only(write),
                _ => Origin::Several,
            };
        }
        if change.doubt == Doubt::MaySetAnything {
            (self.may_hold_any_number, self.origin) = (true, Origin::Several);
        }
        effect
    }

    fn start_lowering(&mut self, write: WriteId, amount: u64, sight: &Sight) {
        self.units.start_lowering(amount);
        if sight.may_hold_before > 0 || sight.is_unknown {
            self.blind_drains += amount;
            self.threatened_before = self.threatened_before.max(sight.may_hold_before);
        }
        for id in BTreeSet::from_iter(sight.may_hold.iter().copied()) {
            let it = &mut self.assignments[id];
            let drains = it.drains.iter().map(|drain| drain.amount);
            let drained = drains.sum::<u64>() + self.blind_drains - it.spared;
            // A lowering drops an assignment that earlier ones have used up.
            if drained > 0 && it.value.number().is_some_and(|number| number <= drained) {
                it.threats.push(write);
            }
            it.drains.push(Drain {
                write,
                amount,
                is_sure: sight.has_seen.contains(&id),
                fewest_seen: sight.seen,
                most_seen: self.units.added,
            });
        }
    }

    /// Counts in the twin that a retry of a lowering may make.
    pub fn start_twin_lowering(&mut self, write: WriteId, reaches: Time, amount: u64) {
        self.units.start_twin_lowering(write, reaches, amount);
        self.blind_drains += amount;
    }

    /// What lowerings may have left of an assigned number. `buried` is how many units its own write ended.
    pub fn left_of(
        &self,
        id: AssignmentId,
        due: &Due,
        buried: u64,
        is_due: impl Fn(WriteId) -> bool,
    ) -> Option<RangeInclusive<u64>> {
        let it = &self.assignments[self.assignments[id].original];
        let (number, missing) = (it.value.number()?, self.units.most_missing(due));
        let blind = (self.blind_drains - it.spared).saturating_sub(self.units.given_back(due));
        let (mut most, mut surely, mut units) = (blind, 0, 0);
        for drain in &it.drains {
            most += drain.amount.min(missing.saturating_sub(drain.fewest_seen));
            // A lowering may have seen one copy and not the other.
            if drain.is_sure && is_due(drain.write) && !self.is_copy(id) {
                surely += drain.amount;
                units = units.max(drain.most_seen.saturating_sub(buried));
            }
        }
        let least = surely.saturating_sub(units + self.units.spare - due.merged);
        Some(number.saturating_sub(most.max(least))..=number.saturating_sub(least))
    }

    /// Whether the line must be there, if only as a zero.
    pub fn must_exist(&self, due: &Due) -> bool {
        !self.was_replaced && due.added > 0 && due.added == self.units.added
    }

    /// How many of the units that lowerings take in a read they may give up for some that it lacks. A write with the
    /// read's context ends the former, and leaves those lowerings standing.
    pub fn lowered_ahead(&self, due: &Due) -> u64 {
        match self.units.version(due) {
            Some(_) => 0,
            None if self.assignments.is_empty() => {
                self.units.lowered.min(self.units.added - due.added)
            }
            None => self.units.lowered,
        }
    }

    /// Counts in the copy of an assignment that a retry may make.
    pub fn copy(&mut self, original: AssignmentId) -> AssignmentId {
        self.assignments.push(Assignment {
            threats: Vec::new(),
            drains: Vec::new(),
            ..self.assignments[original]
        });
        self.assignments.len() - 1
    }

    pub fn owed(&self, level: &Level) -> Owed {
        let mut latest = level.standing.iter().rev().copied();
        let standing = latest.by_ref().take(CANDIDATES).collect();
        let unlisted_before = latest.next().map_or(0, |id| id + 1);
        Owed {
            due: level.due,
            standing,
            unlisted_before,
            next: self.assignments.len(),
            replaced: Vec::new(),
        }
    }

    /// For a read that has started with nothing noted: any assignment may be live.
    pub fn nothing_owed(&self) -> Owed {
        let next = self.assignments.len().saturating_sub(CANDIDATES);
        Owed {
            unlisted_before: next,
            next,
            ..Owed::default()
        }
    }

    /// The line in the context of a read that the store makes for itself, at some time up to `until`. By then
    /// `added` units will have been sent.
    pub fn unknown_sight(&self, until: Time, added: u64) -> Sight {
        Sight {
            live: added,
            reaches: until,
            may_hold_before: self.assignments.len(),
            is_unknown: true,
            ..Sight::default()
        }
    }

    pub fn assignment(&self, id: AssignmentId) -> &Assignment {
        &self.assignments[id]
    }

    /// Whether it has been set to this value, or lowerings may have left it.
    pub fn may_ever_show(&self, value: Value) -> bool {
        let is_smaller = value.number().is_some_and(|it| it <= self.largest_value);
        self.values.contains(&value) || (self.units.lowered > 0 && is_smaller)
    }

    pub fn was_ever_set_to_text(&self) -> bool {
        matches!(self.values.last(), Some(Value::Text(_)))
    }

    pub fn is_copy(&self, id: AssignmentId) -> bool {
        self.assignments[id].original != id
    }

    /// All the writes that may have replaced an assignment. None if that is not known, or if it need never
    /// have been made, as a copy or a lowering's need not.
    pub fn threats(&self, id: AssignmentId) -> Option<&[WriteId]> {
        let was_made = !self.is_copy(id) && !self.assignments[id].is_in_doubt;
        (id >= self.threatened_before && was_made).then_some(&self.assignments[id].threats)
    }

    /// The assignments that may be live in a read that ends now, but for the unlisted ones.
    pub fn candidates(&self, owed: &Owed) -> Vec<AssignmentId> {
        let standing = owed
            .standing
            .iter()
            .copied()
            .chain(owed.next..self.assignments.len());
        standing
            .filter(|id| self.is_copy(*id) || !owed.replaced.contains(id))
            .collect()
    }

    /// Learns from a whole read which of the due writes replaced which assignments. Returns those
    /// that they must have left dead.
    pub fn learn(
        &mut self,
        owed: &Owed,
        reading: &Reading,
        is_due: impl Fn(WriteId) -> bool,
    ) -> Vec<AssignmentId> {
        let candidates = self.candidates(owed);
        for &live in &reading.live {
            // A copy may be what was shown, and that says nothing of the original.
            if !candidates
                .iter()
                .any(|&id| id != live && self.assignments[id].original == live)
            {
                self.assignments[live]
                    .threats
                    .retain(|&threat| !is_due(threat));
            }
        }
        let is_dead = |&id: &AssignmentId| {
            !reading.sight.may_hold.contains(&id)
                && is_due(self.assignments[id].write)
                && self
                    .threats(id)
                    .is_some_and(|threats| threats.iter().all(|&threat| is_due(threat)))
        };
        owed.standing.iter().copied().filter(is_dead).collect()
    }

    /// Whether the line may be empty once all the writes that are ever saved have arrived.
    pub fn may_end_empty(&self, eventual: &Due, is_ever_saved: impl Fn(WriteId) -> bool) -> bool {
        let stays = |(id, it): (AssignmentId, &Assignment)| {
            it.original == id && !it.is_in_doubt && it.threats.is_empty() && is_ever_saved(it.write)
        };
        !self
            .assignments
            .iter()
            .enumerate()
            .rev()
            .take(CANDIDATES)
            .any(stays)
            && self.units.fewest(eventual, &is_ever_saved, |_| false) == 0
    }
}
