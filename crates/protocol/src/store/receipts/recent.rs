//! The receipts that have just been filed or read, by their keys.
//!
//! A read of a busy cart needs those of its writes in flight. On the disk each is an entry of its own, and a scan for them would
//! go through the write buffers and every young table.

use cartwheel_causal::{Dot, Dots};
use smallvec::SmallVec;

use crate::Map;
use crate::idempotency::{IdempotencyId, Receipt};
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
    /// The disk has no receipts under these. A home looks as it numbers a write, and again as it stores that.
    unknown: Map<IdempotencyId, ()>,
}

impl RecentReceipts {
    pub fn note_filed(&mut self, row: RowId, receipts: &[Receipt], batch: u64) {
        self.unsynced.insert(row, batch);
        self.add(row, receipts);
    }

    /// Keeps no more than a read asks for, so that a pull's pages push nothing out.
    pub fn note_read(&mut self, row: RowId, receipts: &[Receipt]) {
        if !receipts.is_empty() && 16 * receipts.len() <= GENERATION {
            self.add(row, receipts);
        }
    }

    fn add(&mut self, row: RowId, receipts: &[Receipt]) {
        if self.spans >= GENERATION {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.spans = 0;
        }
        let known = self.generations[0].entry(row).or_default();
        for receipt in receipts {
            self.spans += receipt.allocation.spans.len().max(1);
            match known.binary_search_by_key(&receipt.dot, |it| it.dot) {
                Ok(place) => known[place] = receipt.clone(),
                Err(place) => known.insert(place, receipt.clone()),
            }
        }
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

    pub fn is_unknown(&self, id: IdempotencyId) -> bool {
        self.unknown.contains_key(&id)
    }

    pub fn note_unknown(&mut self, id: IdempotencyId) {
        if self.unknown.len() >= GENERATION / 8 {
            self.unknown.clear();
        }
        self.unknown.insert(id, ());
    }

    pub fn note_known(&mut self, id: IdempotencyId) {
        self.unknown.remove(&id);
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
