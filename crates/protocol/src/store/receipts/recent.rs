//! The receipts that have just been filed, by their keys.
//!
//! A read of a busy cart needs those of its writes in flight. On the disk each is an entry of its own, and a scan for them would
//! go through the write buffers and every young table.

use cartwheel_causal::{Dot, Dots};
use smallvec::SmallVec;

use crate::Map;
use crate::idempotency::Receipt;
use crate::store::RowId;

/// A generation ends at so many spans, which is about half a second of a busy node's. In unit tests the disk must be scanned too.
const GENERATION: usize = if cfg!(test) { 8 } else { 7000 };

#[derive(Default)]
pub(in crate::store) struct RecentReceipts {
    /// The present one first. Each key's are in order.
    generations: [Map<RowId, SmallVec<[Receipt; 1]>>; 2],
    spans: usize,
    /// The last batch with receipts of each key, until that is on disk.
    unsynced: Map<RowId, u64>,
}

impl RecentReceipts {
    /// The receipts are consecutive.
    pub fn add(&mut self, row: RowId, run: &[Receipt], batch: u64) {
        if self.spans >= GENERATION {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.spans = 0;
        }
        let known = self.generations[0].entry(row).or_default();
        for receipt in run {
            self.spans += receipt.allocation.spans.len().max(1);
            match known.binary_search_by_key(&receipt.dot, |it| it.dot) {
                Ok(place) => known[place] = receipt.clone(),
                Err(place) => known.insert(place, receipt.clone()),
            }
        }
        self.unsynced.insert(row, batch);
    }

    /// Those of the `wanted` that it has, in order.
    pub fn among(&self, row: RowId, wanted: &Dots) -> Vec<Receipt> {
        let mut found = Vec::new();
        for known in self.generations.iter().filter_map(|it| it.get(&row)) {
            let place = |dot: Dot| known.partition_point(|it| it.dot < dot);
            for span in wanted.spans() {
                found.extend_from_slice(&known[place(span.first())..place(span.bound())]);
            }
        }
        found.sort_by_key(|it| it.dot);
        found.dedup_by_key(|it| it.dot);
        found
    }

    pub fn has_unsynced(&self, row: impl FnOnce() -> RowId) -> bool {
        !self.unsynced.is_empty() && self.unsynced.contains_key(&row())
    }

    pub fn batch_synced(&mut self, batch: u64) {
        self.unsynced.retain(|_, it| *it > batch);
        cartwheel_ring::tighten(&mut self.unsynced);
    }

    /// Call when any have been dropped from the disk.
    pub fn forget(&mut self) {
        (self.generations, self.spans) = Default::default();
    }
}
