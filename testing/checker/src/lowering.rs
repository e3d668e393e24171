//! What a lowering does, as far as a history can tell.
//!
//! A lowering takes out added units that its read saw. It is a set of its result instead if that is zero or less, or
//! if some of it must come off an assigned value. A client is not told which of the two happened, so the checker
//! works it out from what the read may have held, and allows for both if it cannot tell.

use crate::context::NetChange;
use crate::story::{Strength, Value};

/// What is known of a line that showed a quantity, in the read that a lowering works from.
#[derive(Clone, Copy)]
pub(crate) struct Basis {
    pub quantity: u64,
    /// Bounds on the added units in it. The upper one counts every copy of a retried add.
    pub fewest_units: u64,
    pub most_units: u64,
    pub may_be_assigned: bool,
    /// Beside a value that is no number, added units are no part of the quantity.
    pub may_hold_text: bool,
    /// How many units may have been shown a second time.
    pub spare: u64,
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
    /// It may have set a number that is not known, or is below zero.
    MaySetAnything,
}

/// How many units are dead wherever a lowering is reflected, together with the writes that were due for its read.
#[derive(Clone, Copy)]
pub(crate) struct DeadSoFar {
    pub units: u64,
    /// Those writes are due for any later read that needs no more than this.
    pub needs: Strength,
}

impl Basis {
    /// A line that the same request has set or removed, and of which nothing that was read is left.
    fn replaced_by(value: Option<Value>) -> Option<Self> {
        Some(Self {
            quantity: value.map_or(Some(0), Value::number)?,
            fewest_units: 0,
            most_units: 0,
            may_be_assigned: value.is_some(),
            may_hold_text: false,
            spare: 0,
            dead: 0,
            needs: 0,
        })
    }
}

impl NetChange {
    /// Works out a lowering, after the request's earlier changes to the line.
    pub fn lower(&mut self, by: u64, read: Option<Basis>) {
        let basis = if self.replaces {
            Basis::replaced_by(self.assigns)
        } else {
            read
        };
        let result = |basis: Basis| (basis.quantity + self.adds).checked_sub(self.takes + by);
        let (Some(basis), Some(result), Doubt::None) = (basis, basis.and_then(result), self.doubt)
        else {
            return self.doubt = Doubt::MaySetAnything;
        };
        // Beside a value that is no number, the request's own adds may or may not count toward the result.
        if basis.may_be_assigned && basis.may_hold_text && self.adds > 0 {
            return self.doubt = Doubt::MaySetAnything;
        }
        let can_pay = |units: u64| units.saturating_add(self.adds) >= self.takes + by;
        if result == 0 || !can_pay(basis.most_units) {
            return self.set(Value::Number(result));
        }
        if basis.may_be_assigned && (basis.may_hold_text || !can_pay(basis.fewest_units)) {
            (self.assigns, self.doubt) = (Some(Value::Number(result)), Doubt::MayBeASet);
        }
        // The request's own adds are taken first.
        self.takes += by.saturating_sub(self.adds);
        self.adds = self.adds.saturating_sub(by);
    }

    /// The fewest different units that its lowerings end, alone and with the writes that were due for their read.
    pub fn surely_taken(&self, basis: Basis) -> (u64, DeadSoFar) {
        let taken = if self.doubt == Doubt::None {
            self.takes
        } else {
            self.takes.min(basis.fewest_units)
        };
        // Some may be copies of each other, or of units that had ended already.
        let new = taken.saturating_sub(basis.spare);
        (
            new.max(taken.min(1)),
            DeadSoFar {
                units: basis.dead + new,
                needs: basis.needs,
            },
        )
    }
}
