//! A line's details, such as its price. They are a value in a reserved field, which whatever removes the line removes too.
//!
//! But a removal leaves the units that it has not seen, and those were added at that price. So one that can see such a unit
//! spares the details.

use crate::{Context, Field, Plan, Row, Value};

/// Followed by an item's name: the details of that item's line.
const DETAILS: u8 = 0xFE;

pub fn details_of(item: &[u8]) -> Field {
    let mut field = Field::from_slice(&[DETAILS]);
    field.extend_from_slice(item);
    field
}

/// The item whose details a field holds.
pub fn item_detailed_by(field: &[u8]) -> Option<&[u8]> {
    field.strip_prefix(&[DETAILS])
}

impl Plan {
    /// Whether it is worth reading the cart for [`Self::spare_details`].
    pub fn may_remove_details(&self, context: &Context) -> bool {
        match self.clears() {
            true => context.may_have_a_field_under(DETAILS),
            false => (self.removed_fields())
                .any(|field| item_detailed_by(field).is_some() && context.has_field(field)),
        }
    }

    /// Spares the details of each line that the write would leave in `cart` with none.
    pub fn spare_details(&mut self, context: &Context, cart: &Row) {
        if !self.may_remove_details(context) {
            return;
        }
        let left = cart.merge(&self.ending(context));
        let staying = (left.lines()).filter(|line| !matches!(line.value(), Value::Number(..=0)));
        let is_lost = |details: &Field| {
            cart.has_line(details) && !left.has_line(details) && self.assigned(details).is_none()
        };
        let lost = Vec::from_iter(staying.map(|line| details_of(line.field)).filter(is_lost));
        self.spared.extend(lost);
    }
}
