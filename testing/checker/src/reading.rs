//! What one read may show on one line: the largest of the live assignments, plus the live units.
//!
//! A read need not say how its quantity divides into the two, so each assignment that may be live is
//! tried as the largest, and so is there being none. Each such *hypothesis* proves more than its
//! value: that its write has arrived, with all that the write removes, and that no write with a
//! larger value has.
//!
//! From 3, with `set 5` under way: either there is no assignment, so the set has not arrived and
//! the 3 units are live; or there is, and they are dead. A read may show 3 or 5, and not 0, 4 or 8.

use std::ops::RangeInclusive;

use crate::context::{Effect, Sight};
use crate::line::{AssignmentId, CANDIDATES, Line, Owed};
use crate::story::{Value, WriteId};
use crate::units::Due;

/// What a read says of one line.
#[derive(Clone, Copy)]
pub(crate) enum Shown<'a> {
    /// Its quantity, or zero if it has none. The read says nothing of other values.
    Quantity(u64),
    /// The same, from a read that would have listed any other value.
    OnlyQuantity(u64),
    /// All that it holds. The values are sorted.
    Everything { values: &'a [Value], added: u64 },
}

impl Shown<'_> {
    /// The number to be compared with its bounds.
    pub fn number(self) -> u64 {
        let (Self::Quantity(number)
        | Self::OnlyQuantity(number)
        | Self::Everything { added: number, .. }) = self;
        number
    }

    pub fn is_anything(self) -> bool {
        self.number() > 0 || matches!(self, Self::Everything { .. })
    }
}

/// What a line needs to know about the writes, to judge one read.
pub(crate) trait Evidence {
    /// Whether the read must reflect the write.
    fn is_reflected(&self, write: WriteId) -> bool;
    fn effect(&self, write: WriteId) -> &Effect;
    /// How many units are surely dead, if that is over `beyond`, for a reason that `Due` lacks.
    fn buried(&self, beyond: u64) -> u64;
}

/// What a read may show on one line, and what follows from what it did show.
#[derive(Default)]
pub(crate) struct Reading {
    /// For [`Shown::number`]. Empty if the values are wrong, whatever the number.
    pub allowed: Vec<RangeInclusive<u64>>,
    /// A listed value that cannot be live, or not so many times.
    pub unexpected: Option<Value>,
    /// The fewest units that are live. The most are in `sight`.
    pub fewest_live: u64,
    /// The assignments that are surely live.
    pub live: Vec<AssignmentId>,
    pub sight: Sight,
}

impl Reading {
    pub fn least(&self) -> u64 {
        self.allowed
            .iter()
            .map(|range| *range.start())
            .min()
            .unwrap_or(u64::MAX)
    }

    pub fn greatest(&self) -> u64 {
        self.allowed
            .iter()
            .map(|range| *range.end())
            .max()
            .unwrap_or(0)
    }

    pub fn allows(&self, number: u64) -> bool {
        self.allowed.iter().any(|range| range.contains(&number))
    }
}

/// One way to account for a read.
struct Hypothesis {
    /// The assignments that it takes for live, as originals.
    live: Vec<AssignmentId>,
    /// What they add to the number shown.
    value: u64,
    due: Due,
    units: RangeInclusive<u64>,
}

/// One read of one line, being judged.
struct Judge<'a, E> {
    line: &'a Line,
    owed: &'a Owed,
    shown: Shown<'a>,
    evidence: &'a E,
    /// The assignments that may be live.
    candidates: Vec<AssignmentId>,
    /// How many units may be shown a second time.
    spare: u64,
}

pub(crate) fn read(line: &Line, owed: &Owed, shown: Shown, evidence: &impl Evidence) -> Reading {
    let (candidates, spare) = (line.candidates(owed), line.units.spare - owed.due.merged);
    let judge = Judge {
        line,
        owed,
        shown,
        evidence,
        candidates,
        spare,
    };
    let mut reading = if judge.may_hide_anything() || owed.unlisted_before > 0 {
        judge.read_loosely()
    } else {
        judge.read_closely()
    };
    reading.sight.has_seen = judge.surely_seen(&reading.live);
    reading.sight.version = line.units.version(&owed.due);
    reading
}

impl<E: Evidence> Judge<'_, E> {
    /// A value that is no quantity hides the whole line from a read that lists only quantities. A number
    /// that is not known, or is below zero, may hide it from any read.
    fn may_hide_anything(&self) -> bool {
        self.line.may_hold_any_number
            || self.line.has_other_values && matches!(self.shown, Shown::Quantity(_))
    }

    fn read_closely(&self) -> Reading {
        let hypotheses = match self.shown {
            Shown::Everything { values, .. } => match self.identify(values) {
                Ok(live) => Vec::from_iter(self.suppose(live, 0)),
                Err(value) => {
                    return Reading {
                        unexpected: Some(value),
                        ..self.conclude_little()
                    };
                }
            },
            Shown::Quantity(shown) | Shown::OnlyQuantity(shown) => {
                let as_the_largest = |&id: &AssignmentId| match self.line.assignment(id).value {
                    // A zero that stood alone would be listed.
                    Value::Number(value) if value + shown > 0 => {
                        self.suppose(vec![self.line.assignment(id).original], value)
                    }
                    _ => None,
                };
                self.candidates
                    .iter()
                    .filter_map(as_the_largest)
                    .chain(self.suppose(Vec::new(), 0))
                    .collect()
            }
        };
        let extras = self.line.units.extras(&self.owed.due);
        let numbers = |it: &Hypothesis| {
            let (least, greatest) = (it.value + it.units.start(), it.value + it.units.end());
            extras
                .iter()
                .map(move |extra| least + extra.start()..=greatest + extra.end())
        };
        let fits = |it: &&Hypothesis| numbers(it).any(|range| range.contains(&self.shown.number()));
        let fitting = Vec::from_iter(hypotheses.iter().filter(fits));
        let reading = if fitting.is_empty() {
            self.conclude_little()
        } else {
            self.conclude(&fitting)
        };
        Reading {
            allowed: hypotheses.iter().flat_map(numbers).collect(),
            ..reading
        }
    }

    /// Not every assignment that may be live can be tried.
    fn read_loosely(&self) -> Reading {
        if let Shown::Everything { values, .. } = self.shown
            && !self.line.may_hold_any_number
            && let Some(&value) = values
                .iter()
                .find(|value| !self.line.was_ever_set_to(**value))
        {
            return Reading {
                unexpected: Some(value),
                ..self.conclude_little()
            };
        }
        let (units, due) = (&self.line.units, &self.owed.due);
        let fewest = units.fewest(due, |write| self.evidence.is_reflected(write), |_| false);
        let most = units.most(due) + self.spare;
        let certain = self
            .candidates
            .iter()
            .filter(|&&id| self.is_certain(id, |_| false));
        let certain = Vec::from_iter(certain.map(|&id| self.line.assignment(id).value));
        let allowed = match self.shown {
            // The number that a lowering sets may include units that have since ended.
            _ if self.line.may_hold_any_number => {
                Some(0..=self.line.largest_value + units.added + units.spare)
            }
            _ if self.may_hide_anything() => Some(0..=self.line.largest_value + most),
            Shown::Everything { values, .. } => certain
                .iter()
                .all(|value| values.contains(value))
                .then_some(fewest..=most),
            Shown::Quantity(_) | Shown::OnlyQuantity(_) => {
                let largest = certain
                    .iter()
                    .try_fold(0, |largest, value| Some(value.number()?.max(largest)));
                largest.map(|largest| largest + fewest..=self.line.largest_value + most)
            }
        };
        Reading {
            allowed: Vec::from_iter(allowed),
            ..self.conclude_little()
        }
    }

    /// The assignments that these values give away, or else a value that none accounts for.
    fn identify(&self, values: &[Value]) -> Result<Vec<AssignmentId>, Value> {
        let mut live = Vec::new();
        for listed in values.chunk_by(Value::eq) {
            let assignments = self.candidates.iter().map(|&id| self.line.assignment(id));
            let originals = Vec::from_iter(
                assignments
                    .filter(|it| it.value == listed[0])
                    .map(|it| it.original),
            );
            if originals.len() < listed.len() {
                return Err(listed[0]);
            }
            if originals.len() == listed.len() || originals.iter().all(|&id| id == originals[0]) {
                live.extend(originals);
            }
        }
        live.sort_unstable();
        live.dedup();
        Ok(live)
    }

    /// Whether an assignment of this value may be live, if `largest` is what they add to the number shown.
    fn admits(&self, value: Value, largest: u64) -> bool {
        match self.shown {
            Shown::Quantity(_) => value.number().is_some_and(|number| number <= largest),
            Shown::OnlyQuantity(shown) => value == Value::Number(largest) && shown > 0,
            Shown::Everything { values, .. } => values.contains(&value),
        }
    }

    /// None if some assignment must be live that would then have shown.
    fn suppose(&self, live: Vec<AssignmentId>, value: u64) -> Option<Hypothesis> {
        let evidence = self.evidence;
        // A set arrives whole. Unless something may have replaced it, it shows or has removed nothing.
        let is_absent = |write| {
            let effect = evidence.effect(write);
            effect
                .assignment
                .filter(|_| !effect.may_be_passed_on)
                .is_some_and(|id| {
                    !self.admits(self.line.assignment(id).value, value)
                        && self.line.threats(id) == Some(&[])
                })
        };
        let is_missed = |&id: &AssignmentId| {
            !self.admits(self.line.assignment(id).value, value) && self.is_certain(id, is_absent)
        };
        if self.candidates.iter().any(is_missed) {
            return None;
        }
        let arrived = || live.iter().map(|&id| self.line.assignment(id).write);
        let mut due = self.owed.due;
        arrived()
            .filter(|&write| !evidence.is_reflected(write))
            .for_each(|write| due.include(evidence.effect(write)));
        due.dead = due.dead.max(evidence.buried(due.dead));
        let is_due = |write| evidence.is_reflected(write) || arrived().any(|other| other == write);
        let units = self.line.units.fewest(&due, is_due, is_absent)..=self.line.units.most(&due);
        Some(Hypothesis {
            live,
            value,
            due,
            units,
        })
    }

    /// Whether an assignment must be live.
    fn is_certain(&self, id: AssignmentId, is_absent: impl Fn(WriteId) -> bool) -> bool {
        self.evidence.is_reflected(self.line.assignment(id).write)
            && self
                .line
                .threats(id)
                .is_some_and(|threats| threats.iter().all(|&threat| is_absent(threat)))
    }

    /// What holds whichever of the fitting hypotheses is the true one.
    fn conclude(&self, fitting: &[&Hypothesis]) -> Reading {
        let mut reading = Reading {
            fewest_live: u64::MAX,
            live: fitting[0].live.clone(),
            ..Reading::default()
        };
        reading.sight.seen = u64::MAX;
        for it in fitting {
            let units = self.shown.number() - it.value;
            let fewest = units.saturating_sub(self.spare).max(*it.units.start());
            reading.fewest_live = reading.fewest_live.min(fewest);
            reading.live.retain(|id| it.live.contains(id));
            reading.sight.live = reading.sight.live.max(units.min(*it.units.end()));
            reading.sight.seen = reading
                .sight
                .seen
                .min(it.due.added.max(fewest + it.due.dead));
        }
        reading.sight.may_hold =
            self.originals(|value| fitting.iter().any(|it| self.admits(value, it.value)));
        reading
    }

    /// What holds of a read that is wrong, or that was judged loosely.
    fn conclude_little(&self) -> Reading {
        let (shown, due) = (self.shown.number(), &self.owed.due);
        let (most_live, fewest_live, may_hold) = match self.shown {
            _ if self.may_hide_anything() => {
                (self.line.units.most(due), 0, self.originals(|_| true))
            }
            Shown::Everything { values, .. } => (
                shown,
                shown,
                self.originals(|value| values.contains(&value)),
            ),
            Shown::Quantity(_) | Shown::OnlyQuantity(_) => {
                let is_small = |value: Value| value.number().is_some_and(|number| number <= shown);
                (
                    shown,
                    shown.saturating_sub(self.line.largest_value),
                    self.originals(is_small),
                )
            }
        };
        let fewest_live = fewest_live.saturating_sub(self.spare);
        let sight = Sight {
            live: most_live,
            seen: due.added.max(fewest_live + due.dead),
            may_hold,
            may_hold_before: self.owed.unlisted_before,
            ..Sight::default()
        };
        Reading {
            fewest_live,
            sight,
            ..Reading::default()
        }
    }

    fn originals(&self, is_wanted: impl Fn(Value) -> bool) -> Vec<AssignmentId> {
        let assignments = self.candidates.iter().map(|&id| self.line.assignment(id));
        assignments
            .filter(|it| is_wanted(it.value))
            .map(|it| it.original)
            .collect()
    }

    /// The assignments that the read's context has seen, live or dead.
    fn surely_seen(&self, live: &[AssignmentId]) -> Vec<AssignmentId> {
        let candidates = self.candidates.iter().map(|&id| self.line.assignment(id));
        let mut seen = Vec::from_iter(
            candidates
                .filter(|it| self.evidence.is_reflected(it.write))
                .map(|it| it.original),
        );
        seen.extend(
            self.owed
                .replaced
                .iter()
                .filter(|&&id| !self.line.is_copy(id)),
        );
        for &id in live {
            seen.push(id);
            seen.extend(
                self.evidence
                    .effect(self.line.assignment(id).write)
                    .replaces
                    .iter()
                    .rev()
                    .take(CANDIDATES),
            );
        }
        seen.sort_unstable();
        seen.dedup();
        seen
    }
}
