//! Large carts that have lost labels to damage.
//!
//! A row does not say where one write ends and the next begins, so a row less some of its dots may hold half a write.
//! The audit therefore takes such a row out of the store whole, and the node goes on as if the row had been destroyed.
//! The row's surviving labels stay, so a pull fetches only the lost ones. The row is merged back when it lacks none, or
//! when `background/remnants.rs` gives up on them.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use cartwheel_causal::{LabelSet, Row};
use cartwheel_ring::Key;

use super::{Store, StoreUnavailable, layout};

/// For each cart whose row is set aside, which of that row's labels are on the disk.
pub(super) type SurvivingLabels = BTreeMap<Key, LabelSet>;

/// A row that was set aside.
pub(crate) struct Remnant {
    /// Stripped.
    pub row: Row,
    /// The labels that it needs, and that this node still lacks.
    pub lost: LabelSet,
}

impl Store {
    pub fn carts_set_aside(&self) -> usize {
        self.set_aside.len()
    }

    /// The carts in a circle.
    pub fn next_set_aside(&self, after: Option<&Key>) -> Option<&Key> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.set_aside.range((from, Bound::Unbounded)).chain(&self.set_aside).next().map(|(key, _)| key)
    }

    pub fn remnant(&mut self, key: &Key) -> Result<Remnant, StoreUnavailable> {
        let row = self.row_set_aside(key)?;
        Ok(Remnant { lost: row.missing_labels().without(&self.labels_not_needed(key)?), row })
    }

    /// Lets go of the row, and leaves to the sweep the labels that the stored row does not need.
    pub fn drop_remnant(&mut self, key: &Key) {
        if let Some(surviving) = self.set_aside.remove(key) {
            self.staging.set(layout::set_aside(key), None);
            self.suspect_garbage(key, &surviving);
        }
    }

    /// Sets a salvaged cart's row aside if it has lost labels, and says whether it had. One that was set aside before
    /// may have lost more.
    pub(super) fn audit_large_cart(&mut self, key: &Key) -> Result<bool, StoreUnavailable> {
        let before = self.encoded_row(key)?;
        let (row, mut aside) = (self.decode(key, &before)?, self.row_set_aside(key)?);
        let found = self.audit_labels(key, &row)?;
        let has_lost_labels = !row.missing_labels().without(&found).is_empty();
        if has_lost_labels {
            aside = aside.merge(&row);
            self.replace(key, &before, Bytes::new());
            self.suspect_garbage(key, &found);
        }
        if !aside.is_empty() {
            let surviving = found.within(&aside.missing_labels());
            let encoded = postcard::to_stdvec(&(&aside, &surviving)).expect("a row can be written to memory");
            self.staging.set(layout::set_aside(key), Some(encoded.into()));
            self.set_aside.insert(key.clone(), surviving);
        }
        Ok(has_lost_labels)
    }

    pub(super) fn restore_set_aside(&mut self) -> Result<(), StoreUnavailable> {
        self.staging.scan_all(layout::SET_ASIDE, |entry, stored| {
            let surviving = decode(stored).map(|(_, surviving)| surviving);
            self.set_aside.extend(Key::from_bytes(&entry[1..]).zip(surviving));
            Some(())
        })
    }

    /// Empty if there is none. One that makes no sense is a row that damage has destroyed.
    fn row_set_aside(&mut self, key: &Key) -> Result<Row, StoreUnavailable> {
        let stored = self.staging.get(&layout::set_aside(key))?;
        Ok(stored.and_then(|stored| decode(&stored)).map(|(row, _)| row).unwrap_or_default())
    }
}

fn decode(stored: &[u8]) -> Option<(Row, LabelSet)> {
    postcard::from_bytes(stored).ok()
}
