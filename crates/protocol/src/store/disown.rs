//! Taking a write back out of this node's own copy, because its dots may have been issued twice.
//!
//! The rest of the row stays: it may hold saved writes that no other disk has.

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::{Key, Space};

use super::{Parcel, Store, StoreUnavailable};

/// The dots that one write has changed.
pub(crate) struct Footprint {
    pub key: Key,
    /// Its new dots.
    pub issued: Row,
    /// Those that it replaced or removed. Left as ended, they would end on every replica with nothing in their place.
    pub ended: Row,
}

impl Store {
    /// Makes a write's dots unseen, so that catching up brings back what the peers know of them. If it fails it has
    /// changed nothing.
    pub fn disown(&mut self, Footprint { key, issued, ended }: &Footprint) -> Result<(), StoreUnavailable> {
        let before = self.encoded_row(key)?;
        let old = self.decode(key, &before)?;
        let row = old.disowning(&issued.merge(ended));
        if key.space() == Space::Object {
            self.replace_values(&Parcel::bare(key.clone(), Bytes::new()), &old, &row);
        }
        let after = if row.is_empty() { Bytes::new() } else { row.encode().into() };
        self.replace(key, &before, after);
        Ok(())
    }
}
