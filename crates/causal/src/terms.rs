//! Which lines a merge moves, and what becomes of those that both carts have.
//!
//! The guest's row keeps its books as if every line that is moved were [grafted](Row::graft) whole. The terms only leave a part of that
//! graft unsent. To take back a dot that the shopper never got changes nothing.

use std::collections::BTreeSet;

use crate::dots::Dots;
use crate::graft::derived_actor;
use crate::labels::Kind;
use crate::{
    Assignment, Field, Line, Row, Span, Timestamp, Value, details_of, is_item, item_detailed_by,
};

/// By default every line moves, and quantities add up.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Terms {
    /// Only these move.
    pub items: Option<BTreeSet<Field>>,
    /// These are no quantities. They are copied where the shopper lacks them.
    pub plain: BTreeSet<Field>,
    /// A line ends with the larger of its two quantities.
    pub takes_larger: bool,
}

impl Terms {
    /// Whether an item moves, or its details.
    pub fn include(&self, field: &[u8]) -> bool {
        (self.items.as_ref())
            .is_none_or(|items| items.contains(item_detailed_by(field).unwrap_or(field)))
    }

    /// Whether the graft must be [fitted](Self::fit).
    pub fn depend_on_the_shopper(&self) -> bool {
        self.takes_larger || !self.plain.is_empty()
    }

    /// What to save of a graft, given both carts as they were read. An earlier attempt may have saved some of it in the shopper's.
    pub fn fit(&self, graft: &Row, guest: &Row, shopper: &Row) -> Row {
        let own = shopper.before(graft);
        let (mut unsent, mut instead) = (Vec::new(), Vec::new());
        for line in graft.lines().filter(|line| is_item(line.field)) {
            let part = graft.only_fields([line.field].into_iter());
            let is_plain = self.plain.contains(line.field);
            match (line.value(), own.line(line.field).as_ref().map(Line::value)) {
                (_, Some(_)) if is_plain => {
                    unsent.extend(
                        graft
                            .only_fields([&details_of(line.field)[..]].into_iter())
                            .live_spans(),
                    );
                }
                (Value::Number(units), None) if is_plain => {
                    // A lane has too few dots for a card's number, or a time in microseconds.
                    let number = match guest.line(line.field).as_ref().map(Line::value) {
                        Some(Value::Number(number)) => number,
                        _ => units,
                    };
                    instead.push(copy(line.field, number, &part));
                }
                (Value::Number(guests), Some(Value::Number(own))) if self.takes_larger => {
                    let units = part.live_runs().filter(|it| it.0.kind == Kind::Units);
                    let lacking = guests.saturating_sub(own).max(0).unsigned_abs();
                    let units = Dots::from_iter(units.map(|it| it.1)).lowest(lacking);
                    instead.extend(units.spans().map(|span| Row::live(line.field, span)));
                }
                _ => continue,
            }
            unsent.extend(part.live_spans());
        }
        instead.push(graft.without(&Row::killing(unsent)));
        Row::merge_all(&mut instead)
    }
}

/// Assigns a number in place of the units in `part`. Every attempt that would have brought those takes the same dot.
fn copy(field: &[u8], number: i64, part: &Row) -> Row {
    let (units, value) = (Row::killing(part.live_spans()).encode(), number.to_string());
    let lane = derived_actor("cartwheel plain", &units, number.cast_unsigned(), None).lane(0);
    let assignment = Assignment {
        timestamp: Timestamp::default(),
        value: value.as_bytes(),
    };
    Row::assigning(
        field,
        assignment,
        Span {
            lane,
            start: 0,
            end: 1,
        },
    )
}
