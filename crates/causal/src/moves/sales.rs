//! Lines that a checkout has got while a merge was moving them.
//!
//! Any other emptying of the guest's cart may be a shop's tidying, and takes nothing back. But these lines are in an order.
//! A [stub](super::stub) on their dots says so, and the merge's retry or its correction then takes them from the shopper.

use super::{Moves, among, stubs, with_stubs};
use crate::Row;

const SOLD: &str = "cartwheel sold";

impl Row {
    /// The delta that says which of the `taken` dots were on their way to another cart.
    #[must_use]
    pub fn noting_sales(&self, taken: &Self) -> Self {
        let moving = self.claimed().merge(&Moves::of(self).dots(false));
        stubs(SOLD, &[], &among(&moving, taken)).without(self)
    }

    /// Those of some dots that have been so noted, as dead.
    #[must_use]
    pub fn sold(&self, dots: &Self) -> Self {
        with_stubs(SOLD, dots, self)
    }
}
