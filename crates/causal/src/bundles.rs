//! Sets that belong together, so that a read shows all of them or none.
//!
//! Of concurrent numbers the largest shows, and of other values the latest. Field by field, "express at 1500" and then
//! "standard at 0" would so make "standard at 1500". So the sets of a request that has text or details are a **bundle**, and
//! of a field's bundled sets all **yield** to the latest. They are still kept.
//!
//! A number that a merge has [copied](crate::Terms::plain) yields to any other value, since it is wanted only where there is none.

use crate::details::item_detailed_by;
use crate::labels::Label;
use crate::{Timestamp, makes_a_key, whole_number};

/// A hash of all that a request sets. It puts two requests of one millisecond in the same order in every field.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Bundle(pub [u8; 4]);

impl Bundle {
    /// That of every number that a merge has copied.
    pub const COPIED: Self = Self([0; 4]);

    /// For the fields and values that one request sets.
    pub fn of<'a>(sets: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone) -> Option<Self> {
        let sets = sets.filter(|(field, _)| Self::may_include(field));
        sets.clone().nth(1)?;
        (sets.clone()).find(|(_, value)| whole_number(value).is_none())?;
        let mut hasher = blake3::Hasher::new();
        for part in sets.flat_map(|(field, value)| [field, value]) {
            hasher
                .update(&(part.len() as u64).to_le_bytes())
                .update(part);
        }
        hasher
            .finalize()
            .as_bytes()
            .first_chunk()
            .copied()
            .map(Self)
    }

    /// The store's own records, such as a deadline, are in no bundle.
    pub fn may_include(field: &[u8]) -> bool {
        makes_a_key(field) || item_detailed_by(field).is_some()
    }
}

/// What puts a field's assignments in order, from the earliest to the latest.
pub(crate) type Age<'a> = (Timestamp, Option<Bundle>, &'a [u8]);

impl<'a> Label<'a> {
    pub fn age(self) -> Option<Age<'a>> {
        (self.assignment()).map(|it| (it.timestamp, self.bundle(), it.value))
    }
}

/// Tells which of a field's live assignments yield to another.
pub(crate) fn yielding<'a>(all: impl Iterator<Item = Age<'a>>) -> impl Fn(Age<'a>) -> bool {
    let (mut latest, mut latest_bundled) = (None, None);
    for age in all {
        latest = latest.max(Some(precedence(age)));
        latest_bundled = latest_bundled.max(age.1.and(Some(precedence(age))));
    }
    move |age| match age.1 {
        None => false,
        Some(Bundle::COPIED) => Some(precedence(age)) < latest,
        Some(_) => Some(precedence(age)) < latest_bundled,
    }
}

/// As its age, except that a copied number counts as earlier than anything else.
pub(crate) fn precedence(age: Age) -> (bool, Age) {
    (age.1 != Some(Bundle::COPIED), age)
}
