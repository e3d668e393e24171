//! The fields of a row that are not lines of the cart.
//!
//! A field's first byte says what it is for, and an item whose name begins with such a byte is [escaped](item_named). To the rest of
//! the node, those of strings, lists and sets are ordinary fields. No value that is assigned to one is a whole number, so of
//! concurrent values the latest is shown.

use bytes::Bytes;
use cartwheel_causal::{Change, Field, Line, MEMBERS, Row, SCORED_MEMBERS, Value, field_under};
pub use cartwheel_causal::{
    STRING_FIELD as STRING, details_of, is_item, item_detailed_by, item_named, name_of,
};

/// Stored in front of a string, so that `SET k 2` can show instead of a concurrent, earlier `SET k 5`.
const STRING_TAG: u8 = b's';

/// The lines that clients see.
pub fn lines(row: &Row) -> impl Iterator<Item = Line<'_>> {
    row.lines().take_while(|line| is_item(line.field))
}

/// The field of a set's member.
pub fn member(name: &[u8]) -> Field {
    field_under(MEMBERS, name)
}

/// The field of a sorted set's member.
pub fn scored_member(name: &[u8]) -> Field {
    field_under(SCORED_MEMBERS, name)
}

/// What these names count for in the size of a job.
pub(crate) fn bytes_of(fields: &[Field]) -> usize {
    fields.iter().map(|field| field.len() + 1).sum()
}

/// The value that holds a string, or an element of a list.
pub fn stored_string(string: &[u8]) -> Bytes {
    [&[STRING_TAG], string].concat().into()
}

/// The string in a value from [`stored_string`].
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
