//! What a reader is shown of a cart.
//!
//! A `set` supersedes all that it saw in its field, so whatever is live there is concurrent with it. Concurrent
//! sets never add up: a field shows the largest whole number assigned, plus the units that no set saw. If
//! any value is no whole number, it shows the latest. The other values are still kept. So if a client
//! that saw only the shown value removes it, another one shows.

use std::ops::Range;

use smallvec::SmallVec;

use crate::labels::Kind;
use crate::row::State;
use crate::{Assignment, Row};

/// All that is live in one field.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Line<'a> {
    pub field: &'a [u8],
    /// The values that were set. If there are several, they were set concurrently.
    pub assignments: SmallVec<[Assignment<'a>; 1]>,
    /// The units that none of the assignments saw.
    pub added: u64,
}

/// What a field shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Value<'a> {
    Number(i64),
    /// Anything that is not a [`whole_number`].
    Bytes(&'a [u8]),
}

impl<'a> Line<'a> {
    pub fn value(&self) -> Value<'a> {
        let mut largest = None;
        for assignment in &self.assignments {
            let Some(number) = whole_number(assignment.value) else {
                let latest = self.assignments.iter().fold(assignment, Ord::max).value;
                return whole_number(latest).map_or(Value::Bytes(latest), Value::Number);
            };
            largest = largest.max(Some(number));
        }
        Value::Number(largest.unwrap_or(0).saturating_add_unsigned(self.added))
    }

    /// The value, if it is a whole number above 0.
    pub fn quantity(&self) -> Option<u64> {
        match self.value() {
            Value::Number(number @ 1..) => Some(number.unsigned_abs()),
            _ => None,
        }
    }

    /// Whether the line holds a write that its value does not reflect, such as the smaller of two concurrent sets.
    pub fn has_hidden_writes(&self) -> bool {
        match self.assignments[..] {
            [] => false,
            [only] => self.added > 0 && whole_number(only.value).is_none(),
            _ => true,
        }
    }
}

/// An integer in its one decimal form, as Redis demands: no `+`, no padding and no `-0`.
pub fn whole_number(text: &[u8]) -> Option<i64> {
    match text {
        [digit @ b'0'..=b'9'] => Some((digit - b'0').into()),
        [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}

impl Row {
    /// The cart, in the order of its fields.
    pub fn lines(&self) -> impl Iterator<Item = Line<'_>> {
        self.lines_of(0..self.labels.len() as State)
    }

    /// The lines that show a whole number above 0, with that number.
    pub fn items(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.lines()
            .filter_map(|line| Some((line.field, line.quantity()?)))
    }

    /// The last field in which anything is live or superseded. It is found in constant time.
    #[inline]
    pub fn last_field(&self) -> Option<&[u8]> {
        Some(
            self.labels
                .get(self.labels.len().checked_sub(1)? as State)?
                .field,
        )
    }

    pub fn line(&self, field: &[u8]) -> Option<Line<'_>> {
        self.lines_of(self.labels.states_of(field)).next()
    }

    /// What a field shows if that is a whole number above 0, and otherwise 0.
    pub fn quantity(&self, field: &[u8]) -> u64 {
        self.line(field)
            .and_then(|line| line.quantity())
            .unwrap_or(0)
    }

    fn lines_of(&self, states: Range<State>) -> impl Iterator<Item = Line<'_>> {
        let dots = self.counted_dots(states.clone());
        let first = states.start as usize;
        self.labels
            .fields(first..states.end as usize)
            .filter_map(move |(field, places)| {
                let mut line = Line {
                    field,
                    assignments: SmallVec::new(),
                    added: 0,
                };
                for place in places.filter(|place| dots[place - first] > 0) {
                    match self.labels.kind(place as State)? {
                        Kind::Units => line.added = dots[place - first],
                        Kind::Assignment => line
                            .assignments
                            .push(self.labels.get(place as State)?.assignment()?),
                        Kind::Superseded => {}
                    }
                }
                (line.added > 0 || !line.assignments.is_empty()).then_some(line)
            })
    }

    /// For each of these states, how many dots are in it and are not duplicates.
    fn counted_dots(&self, states: Range<State>) -> SmallVec<[u64; 32]> {
        let mut counts = SmallVec::<[u64; 32]>::from_elem(0, states.len());
        let place = |state: State| state.wrapping_sub(states.start) as usize;
        for run in &self.runs {
            if let Some(count) = counts.get_mut(place(run.state)) {
                *count = count.saturating_add(run.span.units());
            }
        }
        for span in self.duplicate_spans() {
            if let Some(count) = self
                .state_within(span)
                .and_then(|state| counts.get_mut(place(state)))
            {
                *count = count.saturating_sub(span.units());
            }
        }
        counts
    }
}
