//! Whether a row holds a hash, a string or nothing, as a client sees it.
//!
//! An item's name is UTF-8, which never has a byte above 0xF4. So a field that begins with such a byte can be named by
//! no client, and is reserved. The API gives reserved fields their meanings. Only a few matter to this crate.

use serde::{Deserialize, Serialize};

use crate::Row;

const FIRST_RESERVED: u8 = 0xF5;
/// The reserved field that holds the value of a Redis string.
pub const STRING_FIELD: &[u8] = &[0xFF];
/// The reserved field that holds a cart's deadlines. All fields after the string's are expiry's.
pub const DEADLINE_FIELD: &[u8] = b"\xffd";
/// The reserved field in which a cart's deadlines are superseded when it is destroyed.
pub const DESTROYED_FIELD: &[u8] = b"\xffe";

/// What Redis's `TYPE` calls a key that exists. An object with a live version counts as a hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyType {
    Hash,
    String,
}

/// Whether a field is one that clients can name.
#[inline]
pub fn is_item(field: &[u8]) -> bool {
    field.first().is_none_or(|first| *first < FIRST_RESERVED)
}

/// Whether a key exists as long as this field has a line.
pub fn makes_a_key(field: &[u8]) -> bool {
    is_item(field) || field == STRING_FIELD
}

impl Row {
    /// `None` if the row has nothing live that a client could see.
    pub fn key_type(&self) -> Option<KeyType> {
        // Reserved fields sort after all items.
        if is_item(self.lines().next()?.field) {
            Some(KeyType::Hash)
        } else {
            self.line(STRING_FIELD).map(|_| KeyType::String)
        }
    }
}
