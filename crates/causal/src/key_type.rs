//! Which of Redis's types a row holds, as a client sees it. A field's first byte says what it is for:
//!
//! ```text
//! below 0xF5             an item, under its own name
//! 0xF5 name              an item whose name begins with 0xF5 or more
//! 0xF6 value             never live: it stands for the elements of a list that have this value
//! 0xF7                   never live: it stands for all elements and members
//! 0xF7 hash:20 place     what has been added to the score of the member whose field has this hash
//! 0xF8 place             what has been added to the string
//! 0xF9 position          an element of a list
//! 0xFA member            of a set
//! 0xFB member            of a sorted set
//! 0xFC to 0xFE           collisions, claims and details
//! 0xFF                   the string, and after it expiry's records
//! ```
//!
//! The merge treats all of these alike. The commands give them their meanings.

use serde::{Deserialize, Serialize};

use crate::labels::Label;
use crate::{Field, Row};

const ESCAPE: u8 = 0xF5;
const EQUAL_ELEMENTS: u8 = 0xF6;
pub const SCORE_INCREMENTS: u8 = 0xF7;
pub const STRING_INCREMENTS: u8 = 0xF8;
pub const ELEMENTS: u8 = 0xF9;
pub const MEMBERS: u8 = 0xFA;
pub const SCORED_MEMBERS: u8 = 0xFB;
/// With two more bytes it is still short enough for a context to know it by name.
const MEMBER_HASH_BYTES: usize = 20;

/// The field whose removal repeats all earlier removals from a list, a set or a sorted set.
pub const EVERY_MEMBER: &[u8] = &[SCORE_INCREMENTS];
/// The reserved field that holds the value of a Redis string.
pub const STRING_FIELD: &[u8] = &[0xFF];
/// The reserved field that holds a cart's deadlines. All fields after the string's are expiry's.
pub const DEADLINE_FIELD: &[u8] = b"\xffd";
/// The reserved field in which a cart's deadlines are superseded when it is destroyed.
pub const DESTROYED_FIELD: &[u8] = b"\xffe";
/// The reserved field that holds what checkouts have lately taken.
pub const TAKINGS_FIELD: &[u8] = b"\xffk";

/// What Redis's `TYPE` calls a key that exists. An object with a live version counts as a hash.
///
/// Writes that did not see each other can leave a key with several types. It is then called by the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyType {
    Hash,
    String,
    List,
    Set,
    SortedSet,
}

impl KeyType {
    pub const ALL: [Self; 5] = [
        Self::Hash,
        Self::String,
        Self::List,
        Self::Set,
        Self::SortedSet,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Hash => "hash",
            Self::String => "string",
            Self::List => "list",
            Self::Set => "set",
            Self::SortedSet => "zset",
        }
    }
}

/// Whether a field is a line of a cart.
#[inline]
pub fn is_item(field: &[u8]) -> bool {
    field.first().is_none_or(|first| *first <= ESCAPE)
}

/// The field of the item with this name. Fields sort as their names do.
pub fn item_named(name: &[u8]) -> Field {
    match name {
        [ESCAPE..=u8::MAX, ..] => field_under(ESCAPE, name),
        _ => Field::from_slice(name),
    }
}

/// What clients call an item's field.
#[inline]
pub fn name_of(item: &[u8]) -> &[u8] {
    item.strip_prefix(&[ESCAPE]).unwrap_or(item)
}

pub fn field_under(first: u8, rest: &[u8]) -> Field {
    let mut field = Field::from_slice(&[first]);
    field.extend_from_slice(rest);
    field
}

/// Whether a key exists as long as this field has a line.
pub fn makes_a_key(field: &[u8]) -> bool {
    field.first().is_none_or(|first| *first <= SCORED_MEMBERS) || field == STRING_FIELD
}

/// How the fields begin that hold what has been added to the string, or to a member's score. `None` for any other field.
pub fn increments_of(field: &[u8]) -> Option<Field> {
    match field {
        STRING_FIELD => Some(field_under(STRING_INCREMENTS, &[])),
        [SCORED_MEMBERS, ..] => {
            let hash = blake3::hash(field);
            Some(field_under(
                SCORE_INCREMENTS,
                &hash.as_bytes()[..MEMBER_HASH_BYTES],
            ))
        }
        _ => None,
    }
}

/// The field whose removal repeats the earlier removals of a list's elements with this stored value.
pub fn elements_equal_to(value: &[u8]) -> Field {
    field_under(EQUAL_ELEMENTS, value)
}

impl Label<'_> {
    /// Whether a burial in [`EVERY_MEMBER`] covers it.
    pub(crate) fn is_of_a_member(self) -> bool {
        matches!(
            self.field,
            [SCORE_INCREMENTS | ELEMENTS | MEMBERS | SCORED_MEMBERS, ..]
        )
    }

    /// The start of the hash of the field that this is a part of. A write cannot name the parts that it has only seen dead, so
    /// a burial in the whole covers them.
    pub(crate) fn hash_of_whole(self) -> Option<[u8; 4]> {
        let hash = match self.field {
            [SCORE_INCREMENTS, hash @ ..] => return hash.first_chunk().copied(),
            [STRING_INCREMENTS, ..] => blake3::hash(STRING_FIELD),
            [ELEMENTS, ..] => blake3::hash(&elements_equal_to(self.assignment()?.value)),
            _ => return None,
        };
        hash.as_bytes().first_chunk().copied()
    }
}

impl Row {
    /// `None` if the row has nothing live that a client could see.
    pub fn key_type(&self) -> Option<KeyType> {
        KeyType::ALL.into_iter().find(|it| self.holds(*it))
    }

    pub fn holds(&self, key_type: KeyType) -> bool {
        let has_any = |first| self.fields_under(&[first]).next().is_some();
        match key_type {
            // Reserved fields sort after all items.
            KeyType::Hash => (self.labels.iter().find(|it| it.kind.is_contents()))
                .is_some_and(|it| is_item(it.field)),
            _ if self.last_field().is_none() => false,
            KeyType::String => self.has_line(STRING_FIELD) || has_any(STRING_INCREMENTS),
            KeyType::List => has_any(ELEMENTS),
            KeyType::Set => has_any(MEMBERS),
            KeyType::SortedSet => has_any(SCORED_MEMBERS),
        }
    }

    /// A live field of each type but the hash that the row holds.
    pub fn fields_of_other_types(&self) -> impl Iterator<Item = &[u8]> {
        let firsts: &[u8] = match self.last_field().is_none() {
            true => &[],
            false => &[STRING_INCREMENTS, ELEMENTS, MEMBERS, SCORED_MEMBERS],
        };
        let string = (!firsts.is_empty() && self.has_line(STRING_FIELD)).then_some(STRING_FIELD);
        (firsts
            .iter()
            .filter_map(|it| self.fields_under(&[*it]).next()))
        .chain(string)
    }

    /// The fields that begin with `prefix` and have a line, in order. Unlike [`Self::lines_under`], it does not walk the row.
    pub fn fields_under(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> + use<'_> {
        let states = self.labels.states_under(prefix);
        // A field's contents are the first of its labels.
        let is_live = |first| self.labels.kind(first).is_some_and(|it| it.is_contents());
        (self
            .labels
            .fields(states.start as usize..states.end as usize))
        .filter(move |(_, places)| is_live(places.start as _))
        .map(|(field, _)| field)
    }
}
