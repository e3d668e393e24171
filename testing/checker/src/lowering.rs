//! What a lowering does, as far as a history can tell.
//!
//! A lowering takes its amount from the added units that its read saw, as far as no other write has taken them, and
//! the rest from each assigned number that it saw. Beside a value that is no number it is a set of its result. A client
//! is not told which happened, so the checker allows for both if the read may have held such a value.

use crate::context::NetChange;
use crate::story::{Strength, Value, WriteId};

/// What is known of a line that showed a quantity, in the read that a lowering works from.
#[derive(Clone, Copy)]
pub(crate) struct Basis {
    pub quantity: u64,
    /// The fewest different added units in that.
    pub fewest_units: u64,
    pub may_be_assigned: bool,
    /// Beside a value that is no number, added units are no part of the quantity.
    pub may_hold_text: bool,
    /// The writes that were due for the read had left this many units dead.
    pub dead: u64,
    /// The strength that made those writes due.
    pub needs: Strength,
}

/// What is not known about a write's lowerings of one line.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Doubt {
    #[default]
    None,
    /// Its result is known, and not whether it took units or was a set.
    MayBeASet,
    /// It may have left a number that is not known, or is below zero.
    MaySetAnything,
}

/// What one write's lowerings take from the added units of a line.
#[derive(Clone, Copy)]
pub(crate) struct Taking {
    pub amount: u64,
    pub basis: Basis,
}

/// A lowering that may take from one assignment.
#[derive(Clone, Copy)]
pub(crate) struct Drain {
    pub write: WriteId,
    pub amount: u64,
    /// Whether it surely saw the assignment.
    pub is_sure: bool,
    /// Bounds on the units that it saw, live or dead.
    pub fewest_seen: u64,
    pub most_seen: u64,
}

impl Taking {
    /// How many units are dead with it, if `dead` are without it: its whole amount more, unless it runs out. A lowering
    /// does not repeat what earlier writes ended, so what its read lacked counts only if `has_its_past`.
    pub fn dead_after(self, dead: u64, has_its_past: bool) -> u64 {
        let Basis {
            fewest_units,
            may_be_assigned,
            ..
        } = self.basis;
        let past = if has_its_past { self.basis.dead } else { 0 };
        let all = (fewest_units + past).max(u64::from(!may_be_assigned));
        dead.max(all.min(dead + self.amount))
    }
}

impl NetChange {
    /// Works out a lowering, after the request's earlier changes to the line.
    pub fn lower(&mut self, by: u64, read: Option<Basis>) {
        let quantity = match self.replaces {
            true => self.assigns.map_or(Some(0), Value::number),
            false => read.map(|basis| basis.quantity),
        };
        let result = quantity.and_then(|it| (it + self.adds).checked_sub(self.takes + by));
        let (Some(result), Doubt::None) = (result, self.doubt) else {
            return self.doubt = Doubt::MaySetAnything;
        };
        if self.replaces && (result == 0 || self.adds < by) {
            return self.set(Value::Number(result));
        }
        if !self.replaces && read.is_some_and(|it| it.may_be_assigned && it.may_hold_text) {
            // Beside a value that is no number, the request's own adds may or may not count toward the result.
            if self.adds > 0 {
                return self.doubt = Doubt::MaySetAnything;
            }
            (self.assigns, self.doubt) = (Some(Value::Number(result)), Doubt::MayBeASet);
        }
        // The request's own adds are taken first.
        self.takes += by.saturating_sub(self.adds);
        self.adds = self.adds.saturating_sub(by);
    }
}
