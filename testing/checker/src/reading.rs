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
    /// What they may add to the number shown.
    value: RangeInclusive<u64>,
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
            Shown::Everything { values, added } => {
                // Units that have all been taken are listed as a zero.
                let may_be_units =
                    self.line.units.lowered > 0 && added == 0 && values == [Value::Number(0)];
                let only_units = may_be_units.then(Vec::new);
                match self.identify(values) {
                    Err(value) if !may_be_units => {
                        return Reading {
                            unexpected: Some(value),
                            ..self.conclude_little()
                        };
                    }
                    live => (live.into_iter().chain(only_units))
                        .filter_map(|live| self.suppose(live, 0..=0))
                        .collect(),
                }
            }
            Shown::Quantity(shown) | Shown::OnlyQuantity(shown) => {
                let as_the_largest = |&id: &AssignmentId| {
                    // A zero that stood alone would be listed.
                    let left = self.left_of(id).filter(|left| left.end() + shown > 0)?;
                    self.suppose(vec![self.line.assignment(id).original], left)
                };
                let mut all = Vec::from_iter(self.candidates.iter().filter_map(as_the_largest));
                all.extend(self.suppose(Vec::new(), 0..=0));
                all
            }
        };
        let extras = self.line.units.extras(&self.owed.due);
        let numbers = |it: &Hypothesis| {
            let least = it.value.start() + it.units.start();
            let greatest = it.value.end() + it.units.end();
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
        let is_missing =
            matches!(self.shown, Shown::OnlyQuantity(0)) && self.line.must_exist(&self.owed.due);
        let least =
            |range: RangeInclusive<u64>| u64::from(is_missing).max(*range.start())..=*range.end();
        Reading {
            allowed: hypotheses.iter().flat_map(numbers).map(least).collect(),
            ..reading
        }
    }

    /// Not every assignment that may be live can be tried.
    fn read_loosely(&self) -> Reading {
        if let Shown::Everything { values, .. } = self.shown
            && !self.line.may_hold_any_number
            && let Some(&value) = values
                .iter()
                .find(|value| !self.line.may_ever_show(**value))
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
        let certain = Vec::from_iter(certain.copied());
        let allowed = match self.shown {
            // The number that a lowering sets may include units that have since ended.
            _ if self.line.may_hold_any_number => {
                Some(0..=self.line.largest_value + units.added + units.spare)
            }
            _ if self.may_hide_anything() => Some(0..=self.line.largest_value + most),
            Shown::Everything { values, .. } => certain
                .iter()
                .all(|&id| self.is_among(id, values))
                .then_some(fewest..=most),
            Shown::Quantity(_) | Shown::OnlyQuantity(_) => {
                let largest = certain.iter().try_fold(0, |largest: u64, &id| {
                    Some(largest.max(*self.left_of(id)?.start()))
                });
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
            let originals = self.originals(|id| self.is_among(id, listed));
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

    /// What lowerings may have left of an assignment, if it is a number.
    fn left_of(&self, id: AssignmentId) -> Option<RangeInclusive<u64>> {
        let buried = self.evidence.effect(self.line.assignment(id).write).buries;
        let is_due = |write| self.evidence.is_reflected(write);
        self.line.left_of(id, &self.owed.due, buried, is_due)
    }

    /// Whether an assignment may be listed as one of these values.
    fn is_among(&self, id: AssignmentId, values: &[Value]) -> bool {
        match self.left_of(id) {
            Some(left) => values
                .iter()
                .filter_map(|it| it.number())
                .any(|it| left.contains(&it)),
            None => values.contains(&self.line.assignment(id).value),
        }
    }

    /// Whether an assignment may be live, if they add some number in `largest` to the one shown.
    fn admits(&self, id: AssignmentId, largest: &RangeInclusive<u64>) -> bool {
        let left = || {
            self.left_of(id)
                .filter(|left| left.start() <= largest.end())
        };
        match self.shown {
            Shown::Quantity(_) => left().is_some(),
            Shown::OnlyQuantity(shown) => {
                shown > 0 && left().is_some_and(|it| it.end() >= largest.start())
            }
            Shown::Everything { values, .. } => self.is_among(id, values),
        }
    }

    /// The same, for it or any copy of it.
    fn may_be_live(&self, id: AssignmentId, largest: &RangeInclusive<u64>) -> bool {
        let is_copy = |other: &&AssignmentId| self.line.assignment(**other).original == id;
        let copies = self.candidates.iter().filter(is_copy);
        copies.chain([&id]).any(|&id| self.admits(id, largest))
    }

    /// None if some assignment must be live that would then have shown.
    fn suppose(&self, live: Vec<AssignmentId>, value: RangeInclusive<u64>) -> Option<Hypothesis> {
        let evidence = self.evidence;
        // A set arrives whole. Unless something may have replaced it, it shows or has removed nothing.
        let is_absent = |write| {
            let effect = evidence.effect(write);
            effect
                .assignment
                .filter(|_| !effect.may_be_passed_on)
                .is_some_and(|id| {
                    !self.may_be_live(id, &value) && self.line.threats(id) == Some(&[])
                })
        };
        let is_missed =
            |&id: &AssignmentId| !self.may_be_live(id, &value) && self.is_certain(id, is_absent);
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
            let units = self.shown.number() - it.value.start();
            let fewest = self
                .shown
                .number()
                .saturating_sub(it.value.end() + self.spare);
            let fewest = fewest.max(*it.units.start());
            reading.fewest_live = reading.fewest_live.min(fewest);
            reading.live.retain(|id| it.live.contains(id));
            reading.sight.live = reading.sight.live.max(units.min(*it.units.end()));
            reading.sight.seen = reading
                .sight
                .seen
                .min(it.due.added.max(fewest + it.due.dead));
        }
        reading.sight.may_hold =
            self.originals(|id| fitting.iter().any(|it| self.admits(id, &it.value)));
        reading
    }

    /// What holds of a read that is wrong, or that was judged loosely.
    fn conclude_little(&self) -> Reading {
        let (shown, due) = (self.shown.number(), &self.owed.due);
        let (most_live, fewest_live, may_hold) = match self.shown {
            _ if self.may_hide_anything() => {
                (self.line.units.most(due), 0, self.originals(|_| true))
            }
            Shown::Everything { values, .. } => {
                (shown, shown, self.originals(|id| self.is_among(id, values)))
            }
            Shown::Quantity(_) | Shown::OnlyQuantity(_) => {
                let is_small = |id| self.left_of(id).is_some_and(|left| *left.start() <= shown);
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

    fn originals(&self, is_wanted: impl Fn(AssignmentId) -> bool) -> Vec<AssignmentId> {
        let wanted = self.candidates.iter().filter(|&&id| is_wanted(id));
        wanted
            .map(|&id| self.line.assignment(id).original)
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
