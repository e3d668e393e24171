//! Lowering a line by an amount, as a negative `HINCRBY` does.
//!
//! A lowering ends that many of the added units that its read saw, and makes nothing new. So it cannot hide an add
//! that it did not see, and it leaves nothing behind that could outlive a concurrent checkout. It takes the lowest
//! dots first: what has ended in a lane then stays one run, however often the line goes up and down.
//!
//! The units become superseded, as those that a `set` replaces do, and not dead. Otherwise a line that is both lowered
//! and set would leave dead and superseded runs in turn, which never join. A lowering does not repeat the dots that
//! were superseded before it, since they may be half of a `set` that was never saved (`context.rs`).
//!
//! An assigned value is a single dot, and no part of it can be ended. So if a line has too few added
//! units, the lowering becomes a `set` of the result. It also becomes a `set` if the result is zero or less, because
//! Redis goes on showing such a field.

use smallvec::SmallVec;

use crate::change::Effect;
use crate::labels::Label;
use crate::{Assignment, Change, Line, Plan, Row, Span, Timestamp, Value};

/// Why a line cannot be lowered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CannotLower {
    #[error("the field holds no whole number")]
    NotANumber,
    #[error("the result would not fit in 64 bits")]
    Overflow,
}

/// A lowering that has been worked out against a read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Lowering {
    /// The change to write, with the context of the read that it was worked out against.
    pub change: Change,
    /// The number that the line shows afterwards, if nobody else has changed it.
    pub result: i64,
}

impl Row {
    /// Lowers a field of this row, which a client has read. `earlier` has the changes that come before this one in
    /// the same request. Units that those add are taken first, since nobody else can have seen them.
    pub fn lowering(
        &self,
        earlier: &Plan,
        field: &[u8],
        amount: u32,
    ) -> Result<Lowering, CannotLower> {
        let untouched = Effect::default();
        let effect = earlier.effect(field).unwrap_or(&untouched);
        let is_replaced = earlier.clears() || effect.replaces;
        let seen = if is_replaced { None } else { self.line(field) };
        let mut line = seen.unwrap_or(Line {
            field,
            assignments: SmallVec::new(),
            added: 0,
        });
        let assigned = effect.assigned.as_deref();
        line.assignments.extend(assigned.map(|value| Assignment {
            timestamp: Timestamp::default(),
            value,
        }));
        line.added = line.added.saturating_sub(effect.lowered_by);

        let Value::Number(number) = line.value() else {
            return Err(CannotLower::NotANumber);
        };
        // The client has been told that the request's own adds raise the number, whatever the line holds.
        let step = i64::from(effect.added) - i64::from(amount);
        let result = number.checked_add(step).ok_or(CannotLower::Overflow)?;
        // Added units do not always count toward the number: not beside a value that is no number, nor past the
        // largest number. So the test is whether the line would show the result without them.
        let rest = line
            .added
            .checked_add_signed(step)
            .map(|added| Line { added, ..line });
        let takes_units =
            result > 0 && rest.is_some_and(|rest| rest.value() == Value::Number(result));
        let change = if takes_units {
            let seen = self.lowest_units(
                field,
                effect.lowered_by,
                amount.saturating_sub(effect.added).into(),
            );
            Change::Lower {
                field: field.into(),
                quantity: amount,
                seen,
            }
        } else {
            Change::assigning_number(field.into(), result)
        };
        Ok(Lowering { change, result })
    }

    /// The dots of `count` added units of a field: the lowest, after the first `skipped`.
    ///
    /// A unit that has twins counts once, but every twin that this row has seen is listed. Otherwise a replica that
    /// has only another twin, and not yet the alias, would confirm the lowering and go on showing the unit.
    fn lowest_units(&self, field: &[u8], mut skipped: u64, mut count: u64) -> Vec<Span> {
        let state = self.labels.state_of(Label::units(field));
        let units = self.rewrite(|run| Some(run).filter(|run| Some(run.state) == state));
        let units = Self {
            aliases: self.aliases.clone(),
            ..units
        };
        let mut lowest = Vec::new();
        for span in units.without_duplicates().live_spans() {
            let start = span.end.min(span.start.saturating_add(skipped));
            let end = span.end.min(start + count);
            skipped -= start - span.start;
            count -= end - start;
            lowest.extend((start < end).then_some(Span { start, end, ..span }));
        }
        units.live_beyond(&units.merge(&Self::killing(lowest)))
    }
}
