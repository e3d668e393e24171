//! The rows of the hottest keys, decoded.
//!
//! A few keys take much of the traffic, and theirs are the long rows. Each key has one slot, which it shares
//! with others, and a slot counts only while it holds the very bytes that are asked about.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Malformed, Row};
use cartwheel_ring::Key;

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
        Self { slots: vec![None; SLOTS + LONG_ROW_SLOTS] }
    }
}

impl Decoded {
    pub fn get(&mut self, key: &Key, encoded: &Bytes) -> Result<Arc<Row>, Malformed> {
        if let Some((bytes, row)) = &self.slots[slot_of(key, encoded)]
            && std::ptr::eq(&**bytes, &**encoded)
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
    if encoded.len() <= MAX_ROW_BYTES { hash % SLOTS } else { SLOTS + hash % LONG_ROW_SLOTS }
}
