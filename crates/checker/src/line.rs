//! What one line may show: the largest of its live assignments, plus its live units.
//!
//! A `set` makes an *assignment*. There are few enough of those to follow one by one, while units
//! are only counted. A read does not say how its quantity divides into the two, so each assignment
//! that may be live is tried as the largest, and so is there being none. Each such *hypothesis*
//! proves more than its value: that its write has arrived, with all that the write removes, and
//! that no write with a larger value has.
//!
//! From 3, with `set 5` under way: either there is no assignment, so the set has not arrived and
//! the 3 units are live; or there is, and they are dead. A read may show 3 or 5, and not 0, 4 or 8.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::Time;
use crate::context::{Effect, NetChange, Sight};
use crate::story::WriteId;
use crate::units::{Due, Units};

/// How many of a line's latest assignments a read is compared with. Any number is sound.
const CANDIDATES: usize = 64;

pub(crate) type AssignmentId = usize;

/// All the writes to one line that have started.
#[derive(Default)]
pub(crate) struct Line {
    pub units: Units,
    pub origin: Origin,
    pub largest_value: u64,
    assignments: Vec<Assignment>,
    /// The assignments before this one may have been replaced by writes not among their `threats`.
    threatened_before: AssignmentId,
}

/// The value that one `set` left.
struct Assignment {
    write: WriteId,
    value: u64,
    /// Itself, unless it is the copy that a retry may have made.
    original: AssignmentId,
    /// The writes that may have replaced it.
    threats: Vec<WriteId>,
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
    unlisted_before: AssignmentId,
    /// The first assignment made after the read started.
    next: AssignmentId,
    /// Assignments that writes reflected in the read have replaced.
    replaced: Vec<AssignmentId>,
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
        self.replaced.extend(latest.filter(|id| !own.standing.contains(id)));
    }
}

/// What a line needs to know about the writes, to judge one read.
pub(crate) trait Evidence {
    /// Whether the read must reflect the write.
    fn is_reflected(&self, write: WriteId) -> bool;
    /// Whether the write can only have arrived whole. Once another write's context may have seen
    /// it, that write may replace it, or carry its removals to a replica that lacks its value.
    fn is_whole(&self, write: WriteId) -> bool;
    fn effect(&self, write: WriteId) -> &Effect;
    /// How many units are surely dead, if that is over `beyond`, for a reason that `Due` lacks.
    fn buried(&self, beyond: u64) -> u64;
}

/// One way to account for a read.
struct Hypothesis {
    largest: Option<AssignmentId>,
    value: u64,
    due: Due,
    units: RangeInclusive<u64>,
}

/// What a read may show on one line, and what follows from what it did show.
pub(crate) struct Reading {
    pub allowed: Vec<RangeInclusive<u64>>,
    /// The fewest units that are live. The most are in `sight`.
    pub fewest_live: u64,
    /// The assignment that is surely live.
    pub shown: Option<AssignmentId>,
    pub sight: Sight,
}

impl Line {
    /// Counts a write in, and leaves in `sight` the line as its updated context has it.
    pub fn start(&mut self, write: WriteId, at: Time, change: &NetChange, sight: &mut Sight) -> Effect {
        let mut effect = Effect { adds: change.adds, assigns: change.assigns, ..Effect::default() };
        if change.replaces {
            (effect.removes, effect.reaches) = (std::mem::take(&mut sight.live), sight.reaches);
            (effect.buries, effect.version) = (sight.seen, sight.version);
            effect.replaces = sight.has_seen.clone();
            sight.has_seen.drain(..sight.has_seen.len().saturating_sub(CANDIDATES));
            for id in sight.may_hold.drain(..) {
                self.assignments[id].threats.push(write);
            }
            self.threatened_before = self.threatened_before.max(std::mem::take(&mut sight.may_hold_before));
        }
        self.units.start(write, at, &mut effect);
        if let Some(value) = change.assigns {
            let original = self.assignments.len();
            self.assignments.push(Assignment { write, value, original, threats: Vec::new() });
            self.largest_value = self.largest_value.max(value);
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
        effect
    }

    /// The assignment that the latest write or retry made.
    pub fn latest_assignment(&self) -> AssignmentId {
        self.assignments.len() - 1
    }

    /// Counts in the copy of an assignment that a retry may make.
    pub fn copy(&mut self, original: AssignmentId) -> AssignmentId {
        self.assignments.push(Assignment { threats: Vec::new(), ..self.assignments[original] });
        self.latest_assignment()
    }

    pub fn owed(&self, level: &Level) -> Owed {
        let mut latest = level.standing.iter().rev().copied();
        let standing = latest.by_ref().take(CANDIDATES).collect();
        let unlisted_before = latest.next().map_or(0, |id| id + 1);
        Owed { due: level.due, standing, unlisted_before, next: self.assignments.len(), replaced: Vec::new() }
    }

    /// For a read that has started with nothing noted: any assignment may be live.
    pub fn nothing_owed(&self) -> Owed {
        let next = self.assignments.len().saturating_sub(CANDIDATES);
        Owed { unlisted_before: next, next, ..Owed::default() }
    }

    pub fn read(&self, owed: &Owed, shown: u64, evidence: &impl Evidence) -> Reading {
        let mut candidates = owed.standing.clone();
        candidates.extend(owed.next..self.assignments.len());
        candidates.retain(|id| self.is_copy(*id) || !owed.replaced.contains(id));
        let spare = self.units.spare - owed.due.merged;

        let largest = candidates.iter().copied().map(Some).chain([None]);
        let hypotheses: Vec<_> =
            largest.filter_map(|largest| self.suppose(largest, &candidates, owed, evidence)).collect();
        let quantities = |it: &Hypothesis| it.value + it.units.start()..=it.value + it.units.end() + spare;
        let mut allowed: Vec<_> = hypotheses.iter().map(quantities).collect();
        let fitting: Vec<_> = hypotheses.iter().filter(|it| quantities(it).contains(&shown)).collect();

        let mut reading = match owed.unlisted_before == 0 && !fitting.is_empty() {
            true => self.conclude(&fitting, &candidates, shown, spare),
            false => self.conclude_little(owed, &candidates, shown, spare),
        };
        if owed.unlisted_before > 0 {
            let fewest = self.units.fewest(&owed.due, |write| evidence.is_reflected(write), |_| false);
            let certain = candidates.iter().filter(|&&id| self.is_certain(id, evidence, |_| false));
            let value = certain.map(|&id| self.assignments[id].value).max().unwrap_or(0);
            allowed.push(value + fewest..=self.largest_value + self.units.most(&owed.due) + spare);
        }
        let reflected = candidates.iter().filter(|&&id| evidence.is_reflected(self.assignments[id].write));
        let has_seen = &mut reading.sight.has_seen;
        has_seen.extend(reflected.map(|&id| self.assignments[id].original));
        has_seen.extend(owed.replaced.iter().filter(|&&id| !self.is_copy(id)));
        if let Some(id) = reading.shown {
            has_seen.push(id);
            has_seen
                .extend(evidence.effect(self.assignments[id].write).replaces.iter().rev().take(CANDIDATES));
        }
        has_seen.sort_unstable();
        has_seen.dedup();
        reading.sight.version = self.units.version(&owed.due);
        Reading { allowed, ..reading }
    }

    /// None if that assignment cannot be the largest, since a larger one must be live.
    fn suppose(
        &self,
        largest: Option<AssignmentId>,
        candidates: &[AssignmentId],
        owed: &Owed,
        evidence: &impl Evidence,
    ) -> Option<Hypothesis> {
        let arrived = largest.map(|id| self.assignments[id].write);
        let value = largest.map_or(0, |id| self.assignments[id].value);
        let is_absent = |write| evidence.is_whole(write) && evidence.effect(write).assigns > Some(value);
        let is_larger = |id: AssignmentId| self.assignments[id].value > value;
        if candidates.iter().any(|&id| is_larger(id) && self.is_certain(id, evidence, is_absent)) {
            return None;
        }
        let mut due = owed.due;
        if let Some(write) = arrived.filter(|&write| !evidence.is_reflected(write)) {
            due.include(evidence.effect(write));
        }
        due.dead = due.dead.max(evidence.buried(due.dead));
        let is_due = |write| Some(write) == arrived || evidence.is_reflected(write);
        let units = self.units.fewest(&due, is_due, is_absent)..=self.units.most(&due);
        Some(Hypothesis { largest, value, due, units })
    }

    fn is_copy(&self, id: AssignmentId) -> bool {
        self.assignments[id].original != id
    }

    /// Whether an assignment must be live.
    fn is_certain(
        &self,
        id: AssignmentId,
        evidence: &impl Evidence,
        is_absent: impl Fn(WriteId) -> bool,
    ) -> bool {
        let Assignment { write, threats, .. } = &self.assignments[id];
        id >= self.threatened_before
            && !self.is_copy(id)
            && evidence.is_reflected(*write)
            && threats.iter().all(|&threat| is_absent(threat))
    }

    /// What holds whichever of the fitting hypotheses is the true one.
    fn conclude(
        &self,
        fitting: &[&Hypothesis],
        candidates: &[AssignmentId],
        shown: u64,
        spare: u64,
    ) -> Reading {
        let mut reading =
            Reading { allowed: Vec::new(), fewest_live: u64::MAX, shown: None, sight: Sight::default() };
        let (mut seen, mut value) = (u64::MAX, 0);
        for it in fitting {
            let fewest = (shown - it.value).saturating_sub(spare).max(*it.units.start());
            reading.fewest_live = reading.fewest_live.min(fewest);
            reading.sight.live = reading.sight.live.max((shown - it.value).min(*it.units.end()));
            seen = seen.min(it.due.added.max(fewest + it.due.dead));
            value = value.max(it.value);
        }
        let original = |it: &Hypothesis| it.largest.map(|id| self.assignments[id].original);
        reading.shown = original(fitting[0]).filter(|&id| fitting.iter().all(|it| original(it) == Some(id)));
        (reading.sight.seen, reading.sight.may_hold) = (seen, self.originals_up_to(value, candidates));
        reading
    }

    /// What holds of a read that is wrong, or that has too many candidates to try.
    fn conclude_little(&self, owed: &Owed, candidates: &[AssignmentId], shown: u64, spare: u64) -> Reading {
        let fewest_live = shown.saturating_sub(self.largest_value + spare);
        let sight = Sight {
            live: shown,
            seen: owed.due.added.max(fewest_live + owed.due.dead),
            may_hold: self.originals_up_to(shown, candidates),
            may_hold_before: owed.unlisted_before,
            ..Sight::default()
        };
        Reading { allowed: Vec::new(), fewest_live, shown: None, sight }
    }

    fn originals_up_to(&self, value: u64, candidates: &[AssignmentId]) -> Vec<AssignmentId> {
        let assignments = candidates.iter().map(|&id| &self.assignments[id]);
        assignments.filter(|it| it.value <= value).map(|it| it.original).collect()
    }

    /// Learns from a whole read which of the due writes replaced which assignments. Returns those
    /// that they must have left dead.
    pub fn learn(
        &mut self,
        owed: &Owed,
        reading: &Reading,
        is_due: impl Fn(WriteId) -> bool,
    ) -> Vec<AssignmentId> {
        // A copy may be what was shown, and that says nothing of the original.
        let mut may_be_live = owed.standing.iter().copied().chain(owed.next..self.assignments.len());
        if let Some(shown) = reading.shown
            && !may_be_live.any(|id| id != shown && self.assignments[id].original == shown)
        {
            self.assignments[shown].threats.retain(|&threat| !is_due(threat));
        }
        let is_dead = |&id: &AssignmentId| {
            let Assignment { write, threats, .. } = &self.assignments[id];
            id >= self.threatened_before
                && !self.is_copy(id)
                && !reading.sight.may_hold.contains(&id)
                && is_due(*write)
                && threats.iter().all(|&threat| is_due(threat))
        };
        owed.standing.iter().copied().filter(is_dead).collect()
    }

    /// Whether the line may be empty once all the writes that are ever saved have arrived.
    pub fn may_end_empty(&self, eventual: &Due, is_ever_saved: impl Fn(WriteId) -> bool) -> bool {
        let stays = |(id, it): (AssignmentId, &Assignment)| {
            it.original == id && it.threats.is_empty() && is_ever_saved(it.write)
        };
        !self.assignments.iter().enumerate().rev().take(CANDIDATES).any(stays)
            && self.units.fewest(eventual, &is_ever_saved, |_| false) == 0
    }
}

impl Reading {
    pub fn least(&self) -> u64 {
        self.allowed.iter().map(|range| *range.start()).min().unwrap_or(0)
    }

    pub fn greatest(&self) -> u64 {
        self.allowed.iter().map(|range| *range.end()).max().unwrap_or(0)
    }

    pub fn allows(&self, quantity: u64) -> bool {
        self.allowed.iter().any(|range| range.contains(&quantity))
    }
}
