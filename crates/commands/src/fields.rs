//! The fields of a row that are not lines of the cart.
//!
//! An item's name is UTF-8, which never has a byte above 0xF4. So a field that begins with such a byte can be
//! named by no client, and the API keeps its own data there. To the rest of the node these are ordinary fields.
//! The exception is a cart's [deadline](cartwheel_expiry::DEADLINE), which the node acts on. 0xFD holds the claims of [merges](cartwheel_causal::Attempt),
//! [another field](cartwheel_causal::MOVES_FIELD) their moves, and 0xFC the dots that were issued twice.
//! Their values are never whole numbers, so of concurrent values the latest is shown, and none is a quantity.

use bytes::Bytes;
use cartwheel_causal::{Change, Field, Line, Row, Value};
pub use cartwheel_causal::{STRING_FIELD as STRING, details_of, is_item, item_detailed_by};

/// Stored in front of a string, so that `SET k 2` can show instead of a concurrent, earlier `SET k 5`.
const STRING_TAG: u8 = b's';

/// The lines that clients see.
pub fn lines(row: &Row) -> impl Iterator<Item = Line<'_>> {
    row.lines().filter(|line| is_item(line.field))
}

pub fn stored_string(string: &[u8]) -> Bytes {
    [&[STRING_TAG], string].concat().into()
}

/// The string in a value of the field [`STRING`].
pub fn string_in(value: Value<'_>) -> Option<&[u8]> {
    match value {
        Value::Bytes([STRING_TAG, string @ ..]) => Some(string),
        _ => None,
    }
}

/// Every value of a field, the earliest first. A value that was assigned several times is listed at its latest.
pub fn versions<'a>(line: &Line<'a>) -> Vec<&'a [u8]> {
    let mut listed = std::collections::BTreeSet::new();
    let mut values = Vec::from_iter(line.assigned().rev().filter(|it| listed.insert(*it)));
    values.reverse();
    values
}

/// The changes that remove a line together with its details.
pub fn removing(item: Field) -> [Change; 2] {
    [
        Change::Remove {
            field: details_of(&item),
        },
        Change::Remove { field: item },
    ]
}
