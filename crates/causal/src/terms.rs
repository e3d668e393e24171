//! Which lines a merge moves, and what becomes of those that both carts have.
//!
//! The guest's row keeps its books as if every line that is moved were [grafted](Row::graft) whole. The terms only decide what
//! becomes of that graft in the shopper's (`sending.rs`). Below level 13 they leave a part of it unsent.

mod sending;

use std::collections::BTreeSet;

pub use self::sending::Carts;
use crate::bundles::Bundle;
use crate::dots::Dots;
use crate::encoding::put;
use crate::graft::derived_actor;
use crate::labels::Kind;
use crate::{
    Assignment, Field, Line, Row, Span, Timestamp, Value, details_of, is_item, item_detailed_by,
};

/// It lets a cart of 1,000 lines take 25 to 75 merges in which every line meets, and one of 10 lines 250 or more. It is far
/// enough below what can be [decoded](crate::packing) for dozens of the largest merges to pass the check together.
const MOST_BURDEN: usize = 8 << 20;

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

    /// It is 0 for the default terms.
    pub(crate) fn fingerprint(&self) -> u32 {
        if *self == Self::default() {
            return 0;
        }
        let mut bytes = vec![self.takes_larger.into(), self.items.is_some().into()];
        for fields in self.items.iter().chain([&self.plain]) {
            put(&mut bytes, fields.len() as u64);
            for field in fields {
                put(&mut bytes, field.len() as u64);
                bytes.extend_from_slice(field);
            }
        }
        let [a, b, c, d, ..] = *blake3::hash(&bytes).as_bytes();
        u32::from_le_bytes([a, b, c, d]).max(1)
    }

    /// Whether the merge needs a read of the shopper's cart.
    pub fn depend_on_the_shopper(&self) -> bool {
        self.takes_larger || !self.plain.is_empty()
    }

    /// Whether `max` would leave the shopper's cart with more tickets than a read can go through in good time. No later write folds
    /// those, so the cart is full for such merges until its lines are set or removed. An attempt that has got there already may go on.
    pub fn overburden(&self, graft: &Row, shopper: &Row) -> bool {
        self.takes_larger
            && shopper.burden_of_tickets() > MOST_BURDEN
            && graft.lines().any(|it| shopper.has_line(it.field))
            && !graft.live_spans().any(|it| shopper.has_seen_any(it))
    }

    /// What to save of a graft below level 13, given both carts as they were read. An earlier attempt may have saved some of it in the shopper's.
    pub fn fit(&self, graft: &Row, guest: &Row, shopper: &Row) -> Row {
        let own = shopper.before(graft);
        let (mut unsent, mut instead) = (Vec::new(), Vec::new());
        for line in graft.lines().filter(|line| is_item(line.field)) {
            let part = graft.only_fields([line.field].into_iter());
            let is_plain = self.plain.contains(line.field);
            let details = || graft.only_fields([&details_of(line.field)[..]].into_iter());
            let own_line = own.line(line.field);
            match (line.value(), own_line.as_ref().map(|it| (it, it.value()))) {
                (_, Some(_)) if is_plain => unsent.extend(details().live_spans()),
                (Value::Number(units), None) if is_plain => {
                    let (number, time) = copied(guest.line(line.field), units);
                    instead.push(copy(line.field, number, time, &part));
                    // Another merge may be bringing the line as a quantity.
                    instead.push(Row::killing(part.live_spans()).superseded_in(line.field));
                }
                (Value::Number(guests), Some((own_line, Value::Number(own))))
                    if self.takes_larger =>
                {
                    // Details that come with no unit would outlast the line's removal.
                    if guests <= own {
                        unsent.extend(details().live_spans());
                    }
                    instead.push(raising(own_line, &part, guests, own));
                }
                _ => continue,
            }
            unsent.extend(part.live_spans());
        }
        instead.push(graft.without(&Row::killing(unsent)));
        Row::merge_all(&mut instead)
    }
}

/// What raises the `own` quantity of the shopper's `line` to the guest's, whose graft is `part`.
fn raising(line: &Line, part: &Row, guests: i64, own: i64) -> Row {
    let (field, lacking) = (line.field, guests.max(own).abs_diff(own));
    let units = part.live_runs().filter(|it| it.0.kind == Kind::Units);
    let units = Dots::from_iter(units.map(|it| it.1)).lowest(lacking);
    let mut parts = Vec::from_iter(units.spans().map(|it| Row::live(field, it)));
    // What the shopper is below zero can be more than the guest's units pay, and more than a lane has dots for.
    match lacking - units.count() {
        0 => {}
        debt @ ..=Span::LIMIT => {
            let paying = dots_for("cartwheel max", part, 0, None, debt);
            parts.push(Row::live(field, paying))
        }
        _ => {
            let number = line.assignment_for(guests.saturating_sub_unsigned(units.count()));
            let latest = line.assignments.iter().map(|it| it.timestamp).max();
            let (timestamp, value) = (latest.unwrap_or_default(), number.to_string());
            let bits = number.cast_unsigned();
            let dot = dots_for("cartwheel max", part, bits, Some(timestamp.0), 1);
            let value = value.as_bytes();
            parts.push(Row::assigning(field, Assignment { timestamp, value }, dot))
        }
    }
    Row::merge_all(&mut parts)
}

/// The number and the time of a copy of a line whose graft has so many `units`. A lane has too few dots for a card's number, or a
/// time in microseconds.
fn copied(original: Option<Line>, units: i64) -> (i64, Timestamp) {
    let number = match original.as_ref().map(Line::value) {
        Some(Value::Number(number)) => number,
        _ => units,
    };
    let times = original.iter().flat_map(|it| &it.assignments);
    let time = times.map(|it| it.timestamp).max();
    (number, time.unwrap_or_default())
}

/// What a `plain` merge brings of a line that shows a number, and has this `graft`. Its dot is the same at every level.
pub(crate) fn copy_of(line: Line, graft: &Row) -> Row {
    let field = line.field;
    let (number, time) = copied(Some(line), 0);
    copy(field, number, time, graft)
}

/// Assigns a number in place of the units in `part`.
fn copy(field: &[u8], number: i64, timestamp: Timestamp, part: &Row) -> Row {
    let (bits, value) = (number.cast_unsigned(), number.to_string());
    let dot = dots_for("cartwheel plain", part, bits, Some(timestamp.0), 1);
    let value = value.as_bytes();
    Row::assigning_in(
        Some(Bundle::COPIED),
        field,
        Assignment { timestamp, value },
        dot,
    )
}

/// Dots that are in no graft. Every attempt that would have brought `part` takes the same.
fn dots_for(purpose: &str, part: &Row, number: u64, time: Option<u64>, count: u64) -> Span {
    let units = Row::killing(part.live_spans()).encode();
    Span {
        lane: derived_actor(purpose, &units, number, time).lane(0),
        start: 0,
        end: count,
    }
}
