//! The rows of the hottest keys, decoded.
//!
//! A few keys take much of the traffic, and theirs are the long rows. Each key has one slot, which it shares
//! with others, and a slot counts only while it holds the row that is asked about.
//!
//! A short row is decoded sooner than a decoded copy is fetched from main memory. So short rows have few slots,
//! which stay in the processor's caches, and serve the steps of one write.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Malformed, Row};
use cartwheel_ring::Key;

use super::cache::{SHORT_ROW_BYTES, is_same_row};

const SHORT_ROW_SLOTS: usize = 4;
const SLOTS: usize = 512;
const MAX_ROW_BYTES: usize = 16 << 10;
/// Longer rows have only these few slots, which bounds the memory.
const LONG_ROW_SLOTS: usize = 4;
const MAX_LONG_ROW_BYTES: usize = 4 << 20;

pub(super) struct Decoded {
    slots: Vec<Option<(Bytes, Arc<Row>)>>,
}

impl Default for Decoded {
    fn default() -> Self {
        Self {
            slots: vec![None; SHORT_ROW_SLOTS + SLOTS + LONG_ROW_SLOTS],
        }
    }
}

impl Decoded {
    pub fn get(&mut self, key: &Key, encoded: &Bytes) -> Result<Arc<Row>, Malformed> {
        if let Some((bytes, row)) = &self.slots[slot_of(key, encoded)]
            && is_same_row(bytes, encoded)
        {
            return Ok(row.clone());
        }
        let row = Arc::new(Row::decode(encoded)?);
        self.put(key, encoded, &row);
        Ok(row)
    }

    pub fn put(&mut self, key: &Key, encoded: &Bytes, row: &Arc<Row>) {
        if encoded.len() <= MAX_LONG_ROW_BYTES {
            self.slots[slot_of(key, encoded)] = Some((encoded.clone(), row.clone()));
        }
    }
}

fn slot_of(key: &Key, encoded: &[u8]) -> usize {
    let hash = key.table_hash() as usize;
    match encoded.len() {
        length if length <= SHORT_ROW_BYTES => hash % SHORT_ROW_SLOTS,
        length if length <= MAX_ROW_BYTES => SHORT_ROW_SLOTS + hash % SLOTS,
        _ => SHORT_ROW_SLOTS + SLOTS + hash % LONG_ROW_SLOTS,
    }
}
