//! The rows of the hottest keys, decoded.
//!
//! A few keys take much of the traffic, and theirs are the long rows. Each key has one slot, which it shares
//! with others, and a slot counts only while it holds the very bytes that are asked about.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Malformed, Row};
use cartwheel_ring::Key;

const SLOTS: usize = 512;
/// Longer rows are not kept, which bounds the memory.
const MAX_ROW_BYTES: usize = 16 << 10;

pub(super) struct Decoded {
    slots: Vec<Option<(Bytes, Arc<Row>)>>,
}

impl Default for Decoded {
    fn default() -> Self {
        Self { slots: vec![None; SLOTS] }
    }
}

impl Decoded {
    pub fn get(&mut self, key: &Key, encoded: &Bytes) -> Result<Arc<Row>, Malformed> {
        if let Some((bytes, row)) = &self.slots[key.table_hash() as usize % SLOTS]
            && std::ptr::eq(&**bytes, &**encoded)
        {
            return Ok(row.clone());
        }
        let row = Arc::new(Row::decode(encoded)?);
        self.put(key, encoded, &row);
        Ok(row)
    }

    pub fn put(&mut self, key: &Key, encoded: &Bytes, row: &Arc<Row>) {
        if encoded.len() <= MAX_ROW_BYTES {
            self.slots[key.table_hash() as usize % SLOTS] = Some((encoded.clone(), row.clone()));
        }
    }
}
