//! Lowering a line by an amount, as a negative `HINCRBY` does.
//!
//! A lowering does not choose its units, since a concurrent one might choose the same. It takes a **ticket**, which is
//! a dot, for each unit that it takes off, and writes an **account** of the units and assignments that it saw. A reader
//! gives as many tickets as it can a live unit that they saw (`matching.rs`), and is shown the rest. So lowerings add
//! up, hide no add that they did not see, and take nothing once a checkout has removed what they saw.
//!
//! A lowering supersedes the accounts that it read, and repeats what they say in its own (`books.rs`). Three things keep
//! that short. Tickets and units that have used each other up are superseded. Entries are joined where that changes no
//! answer, as it does not when a line comes back down. And beyond ten entries, the oldest are joined anyway, and
//! marked, so that a removal from that long ago moves no ticket on to a later add (`excuses.rs`).
//!
//! What a lowering knowingly takes below zero is **owed**: dots that each count as minus one, as added units count as one.
//!
//! A lowering does not repeat the dots that were superseded before it, since they may be half of a `set` that was never
//! saved (`context.rs`).

use crate::change::Effect;
use crate::row::Stage;
use crate::{Assignment, Change, Line, Plan, Row, Timestamp, Value};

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
        self.lowering_beside(&Self::default(), earlier, field, amount)
    }

    /// The same for a row that shows the dots in `hidden` as superseded, though they have only expired. A late renewal may
    /// bring those back, and must then find them with all that was taken from them.
    pub fn lowering_beside(
        &self,
        hidden: &Self,
        earlier: &Plan,
        field: &[u8],
        amount: u32,
    ) -> Result<Lowering, CannotLower> {
        let untouched = Effect::default();
        let effect = earlier.effect(field).unwrap_or(&untouched);
        let is_replaced = earlier.clears() || effect.replaces;
        let seen = if is_replaced { None } else { self.line(field) };
        let is_there = seen.is_some() || effect.owed > 0;
        let mut line = seen.unwrap_or(Line::empty(field));
        let assigned = effect.assigned.as_deref();
        line.assignments.extend(assigned.map(|value| Assignment {
            timestamp: Timestamp::default(),
            value,
        }));

        let Value::Number(read) = line.value() else {
            return Err(CannotLower::NotANumber);
        };
        let left = i128::from(read) - i128::from(effect.tickets) - i128::from(effect.owed);
        // The client has been told that the request's own adds raise the number, whatever the line holds.
        let result = left + i128::from(effect.added) - i128::from(amount);
        let result = i64::try_from(result).or(Err(CannotLower::Overflow))?;

        // What is shown is not always a sum: not beside a value that is no number, nor past the largest number.
        let is_a_sum = line.sum() == Some(read.into());
        let rest = amount.saturating_sub(effect.added);
        let must_assign = match is_replaced {
            true => rest > 0 || result <= 0,
            // Redis goes on showing a field that has come to zero.
            false => !is_a_sum || (!is_there && result == 0),
        };
        if must_assign {
            let change = Change::assigning_number(field.into(), result);
            return Ok(Lowering { change, result });
        }
        let tickets = left.clamp(0, rest.into()) as u32;
        let all_tickets = u64::from(effect.tickets) + u64::from(tickets);
        let folding = || {
            let hidden = hidden
                .dots_from(Stage::Live)
                .without(&self.dots_from(Stage::Dead));
            Box::new(self.books(field).folding(all_tickets, &hidden))
        };
        let change = Change::Lower {
            field: field.into(),
            quantity: amount,
            owed: rest - tickets,
            folding: (tickets > 0).then(folding),
        };
        Ok(Lowering { change, result })
    }
}
