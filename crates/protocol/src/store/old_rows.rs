//! The rows of a disk that a node once had, for merging into the one that it has now.

use cartwheel_causal::Row;
use cartwheel_disk::{DiskError, Urgency};
use cartwheel_ring::Partition;

use super::{
    Cursor, HashRange, HeldReceipts, Hold, LOAD_BYTES, LargeRows, Parcel, Store, StoreUnavailable,
};

/// Gives a load at a time. It waits for the device, so it is read away from the node.
pub struct OldDisk {
    store: Box<Store>,
    partition: u16,
    resume: Option<Cursor>,
    /// Those that have gone ahead of the row at `resume`.
    given: HeldReceipts,
}

/// What [`Node::take_back`](crate::Node::take_back) has yet to merge of one load.
pub struct OldRows {
    pub(crate) unmerged: Vec<(Parcel, Row)>,
    pub(crate) hold: Hold,
}

impl OldDisk {
    pub(super) fn new(store: Box<Store>) -> Self {
        Self {
            store,
            partition: 0,
            resume: None,
            given: HeldReceipts::new(),
        }
    }

    /// `None` after the last.
    pub fn next_load(&mut self) -> Result<Option<OldRows>, DiskError> {
        let unreadable = || DiskError::Damaged("its rows cannot be read".into());
        while self.partition < self.store.layout.partitions {
            let loaded = self.store.load(
                Partition(self.partition),
                &[HashRange::between(0, u32::MAX)],
                (&[], &self.given),
                self.resume.as_ref(),
                LOAD_BYTES,
                LargeRows::Take,
            );
            let loaded = loaded
                .map_err(|StoreUnavailable| self.store.take_failure().unwrap_or_else(unreadable))?;
            self.partition += u16::from(loaded.rest.is_none());
            self.resume = loaded.rest;
            let unfinished = (self.resume.as_ref()).map(|it| self.store.layout.hash_of(&it.key));
            if let Some(last) = loaded.parcels.last() {
                let given = self
                    .given
                    .entry(self.store.layout.hash_of(&last.key))
                    .or_default();
                *given = given.or(&last.receipts.dots());
            }
            self.given.retain(|hash, _| Some(*hash) == unfinished);
            if !loaded.parcels.is_empty() {
                let opened = |parcel: Parcel| parcel.open().map(|row| (parcel, row));
                let unmerged: Option<_> = loaded.parcels.into_iter().map(opened).collect();
                return Ok(Some(OldRows {
                    unmerged: unmerged.ok_or_else(unreadable)?,
                    hold: Hold::new(Urgency::Background),
                }));
            }
        }
        Ok(None)
    }
}
