//! What hashes, sets and sorted sets have in common: they can be scanned, and picked from at random.

use cartwheel_causal::{KeyType, Value, name_of};

use crate::numbers::score_text;
use crate::{Contents, Reply, members, scored_members};

/// A field with its value, or a member with any score.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub name: &'a [u8],
    value: Option<Value<'a>>,
    score: Option<f64>,
}

pub fn entries(key: &impl Contents, of: KeyType) -> Vec<Entry<'_>> {
    let entry = |name, value, score| Entry { name, value, score };
    match of {
        KeyType::Hash => Vec::from_iter(
            key.lines()
                .map(|(field, value)| entry(name_of(field), Some(value), None)),
        ),
        KeyType::Set => {
            Vec::from_iter(members(key).into_iter().map(|name| entry(name, None, None)))
        }
        KeyType::SortedSet => Vec::from_iter(
            scored_members(key)
                .into_iter()
                .map(|(name, score)| entry(name, None, Some(score))),
        ),
        KeyType::String | KeyType::List => Vec::new(),
    }
}

impl Entry<'_> {
    pub fn put_value(self, reply: &mut Reply) {
        match self.score {
            Some(_) => reply.score(self.score),
            None => reply.value(self.value),
        };
    }

    /// A scan gives scores as text in RESP3 too.
    pub fn put_value_as_text(self, reply: &mut Reply) {
        match self.score {
            Some(score) => reply.bulk(score_text(score)),
            None => reply.value(self.value),
        };
    }
}
