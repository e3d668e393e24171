//! The one pass that [converts](conversion) the carts with deadlines on a disk of format 4 or 5, as that is first opened.
//!
//! It changes only the carts that were written to after their last deadline was given. All go in one batch with the entry that
//! says so, and a crash before that leaves the disk as it was.

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::Key;

use super::{DueCursor, Parcel, Store, StoreUnavailable, layout};
use crate::expiry::{conversion, falls_due};

pub(super) const DONE: &[u8] = &[1];
const ENTRIES_AT_ONCE: usize = 1024;
/// An entry of the index held the owner's note: this and some dots, or no bytes for all of the copy's.
const DOTS: u8 = 1;

/// The dots in a copy's note. `stamped` is the disk's entry [`layout::STAMPED`].
pub(super) fn noted(
    copy: &Row,
    due: Timestamp,
    note: Option<&[u8]>,
    stamped: Option<&[u8]>,
) -> Row {
    // Those formats kept the time of the last salvage there. No note of an earlier deadline was trusted.
    let salvaged = stamped.and_then(|it| Some(Timestamp(u64::from_be_bytes(*it.first_chunk()?))));
    match note.filter(|_| salvaged < Some(due)) {
        Some([]) => copy.seen(),
        Some([DOTS, dots @ ..]) => Row::decode(dots).unwrap_or_default(),
        _ => Row::default(),
    }
}

impl Store {
    pub(super) fn note_stamped(&mut self) {
        if !std::mem::replace(&mut self.deadlines.is_stamped, true) {
            (self.staging).set(Bytes::from_static(layout::STAMPED), Some(DONE.into()));
        }
    }

    pub(super) fn stamp_old_carts(&mut self) -> Result<(), StoreUnavailable> {
        let entry = self.staging.get(layout::STAMPED)?;
        self.deadlines.is_stamped = entry.as_deref() == Some(DONE);
        if self.deadlines.is_stamped {
            return Ok(());
        }
        let mut next = DueCursor::at(Timestamp(0));
        loop {
            let entries = self.due_from(&next, ENTRIES_AT_ONCE)?;
            let Some(last) = entries.last() else {
                return Ok(());
            };
            next = DueCursor::after(&self.layout, last);
            self.note_stamped();
            for due in &entries {
                self.stamp_old_cart(&due.key, entry.as_deref())?;
            }
        }
    }

    fn stamp_old_cart(
        &mut self,
        key: &Key,
        stamped: Option<&[u8]>,
    ) -> Result<(), StoreUnavailable> {
        let copy = self.row(key)?;
        let delta = conversion(&copy, &mut |due| {
            // A read that fails closes the store, which the next one reports.
            let note = self.staging.get(&layout::deadline(&self.layout, due, key));
            noted(&copy, due, note.ok().flatten().as_deref(), stamped)
        });
        let parcel = Parcel::bare(key.clone(), delta.encode().into());
        for due in falls_due(&self.merge(&parcel, &delta)?.row) {
            if (self
                .staging
                .get(&layout::deadline(&self.layout, due, key))?)
            .is_none()
            {
                self.put_entry(key, due);
            }
        }
        Ok(())
    }
}
