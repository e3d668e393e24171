//! The index of deadlines: an entry for each time at which a row falls due, in the order of those times.
//!
//! An entry changes in the same batch as its row.

use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{Key, Layout};

use super::{Keyed, RowId, Store, StoreUnavailable, layout};
use crate::Map;
use crate::expiry::{falls_due, shown_expiries};

/// One entry of the index.
#[derive(Debug, Clone)]
pub(crate) struct Due {
    pub time: Timestamp,
    /// Nameless.
    pub key: Key,
}

/// What the store keeps in memory about the index.
#[derive(Default)]
pub(super) struct DeadlineIndex {
    /// The earliest time that has been put in it, at each stage on the way to the disk. A scan sees only the last.
    filling: Option<Timestamp>,
    in_flight: Option<Timestamp>,
    stored: Option<Timestamp>,
    /// Whether the disk says that it needs no [conversion](super::old_deadlines).
    pub is_stamped: bool,
    /// The carts whose expiry is not yet on the disk, each with the batch that has it.
    unsynced_expiries: Map<RowId, u64>,
}

impl DeadlineIndex {
    pub fn batch_taken(&mut self) {
        self.in_flight = self.filling.take();
    }

    pub fn batch_synced(&mut self, batch: u64) {
        self.stored = self.stored.into_iter().chain(self.in_flight.take()).min();
        if !self.unsynced_expiries.is_empty() {
            self.unsynced_expiries.retain(|_, awaited| *awaited > batch);
        }
    }
}

impl Store {
    /// Moves a row's entries as a merge changes the row. The old row is needed only if either shows an expiry.
    pub(super) fn index_merge(
        &mut self,
        key: &Key,
        (old_dues, old): (&[Timestamp], Option<&Row>),
        new: &Row,
    ) {
        let dues = falls_due(new);
        for old_due in old_dues.iter().filter(|due| !dues.contains(due)) {
            self.drop_entry(key, *old_due);
        }
        for due in dues.iter().filter(|due| !old_dues.contains(due)) {
            self.put_entry(key, *due);
        }
        if let Some(old) = old
            && shown_expiries(new).is_some_and(|expiries| !old.covers(&expiries))
        {
            self.deadlines
                .unsynced_expiries
                .insert(key.id_in(&self.layout), self.staging.filling_batch());
        }
    }

    /// Whether a read of this cart must wait for the disk. If it showed an expiry that a crash then took from this
    /// owner, a later read could show the cart again.
    #[inline]
    pub fn has_unsynced_expiry(&self, key: impl Keyed) -> bool {
        !self.deadlines.unsynced_expiries.is_empty()
            && self
                .deadlines
                .unsynced_expiries
                .contains_key(&self.id_of(key))
    }

    /// Drops the entries of a row that is being released.
    pub(super) fn index_release(&mut self, key: &Key, row: &Row) {
        for due in falls_due(row) {
            self.drop_entry(key, due);
        }
    }

    fn drop_entry(&mut self, key: &Key, due: Timestamp) {
        self.staging
            .set(layout::deadline(&self.layout, due, key), None);
    }

    pub(super) fn put_entry(&mut self, key: &Key, due: Timestamp) {
        self.note_stamped();
        (self.staging).set(layout::deadline(&self.layout, due, key), Some(Bytes::new()));
        self.deadlines.filling = self.deadlines.filling.into_iter().chain([due]).min();
    }

    /// The first `most` entries from `from` on. One that makes no sense is passed over.
    pub fn due_from(
        &mut self,
        from: &DueCursor,
        most: usize,
    ) -> Result<Vec<Due>, StoreUnavailable> {
        let mut found = Vec::new();
        self.staging
            .scan(&from.0, &[layout::DEADLINES + 1], &mut |entry, _| {
                found.extend(
                    layout::parts_of_deadline(&self.layout, entry)
                        .map(|(time, key)| Due { time, key }),
                );
                if found.len() < most {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            })?;
        Ok(found)
    }

    /// The key of an entry's cart, with its name. An entry that is not its row's, as a salvage can leave, is dropped.
    pub fn key_of_due(&mut self, Due { time, key }: &Due) -> Result<Option<Key>, StoreUnavailable> {
        let named = self.with_name(key)?;
        let is_current = falls_due(&*self.row(key)?).contains(time);
        if !is_current {
            self.drop_entry(key, *time);
        }
        Ok(is_current.then_some(named))
    }

    /// No entry on the disk is earlier than this, apart from those that a sweep has taken on.
    pub fn earliest_due(&self) -> Option<Timestamp> {
        self.deadlines.stored
    }

    /// Begins a sweep, which takes on every entry that is on the disk now.
    pub fn take_earliest_due(&mut self) -> Option<Timestamp> {
        self.deadlines.stored.take()
    }

    /// A sweep has met an entry at this time, which may stay.
    pub fn keep_due(&mut self, time: Timestamp) {
        self.deadlines.stored = self.deadlines.stored.into_iter().chain([time]).min();
    }

    pub(super) fn restore_deadlines(&mut self) -> Result<(), StoreUnavailable> {
        self.deadlines.stored = self
            .due_from(&DueCursor::at(Timestamp(0)), 1)?
            .pop()
            .map(|due| due.time);
        self.stamp_old_carts()
    }
}

/// A place in the index.
pub(crate) struct DueCursor(Bytes);

impl DueCursor {
    pub fn at(time: Timestamp) -> Self {
        Self(layout::deadlines_from(time))
    }

    pub fn after(cluster: &Layout, Due { time, key }: &Due) -> Self {
        Self(
            [&layout::deadline(cluster, *time, key)[..], &[0]]
                .concat()
                .into(),
        )
    }
}
