//! The index of deadlines: an entry for each time at which a row falls due, in the order of those times.
//!
//! An entry changes in the same batch as its row. Its value is the owner's [note](crate::expiry), so a note that is lost
//! vouches for nothing.

use std::ops::ControlFlow;

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{Key, Layout};

use super::{Store, StoreUnavailable, layout, read_all};
use crate::Map;
use crate::expiry::{DEADLINE, Note, StoredNote, falls_due, note_after_merge, shown_expiries};

/// Stored in front of a note's dots, which may be none. A note of the whole copy is stored as no bytes.
const DOTS: u8 = 1;
/// The time of a salvage that has yet to be given one.
const UNDATED: Timestamp = Timestamp(u64::MAX);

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
    /// Whether it may have had an entry for anything but a merge's moves, since the disk was opened.
    has_had_deadlines: bool,
    /// The carts whose expiry is not yet on the disk, each with the batch that has it.
    unsynced_expiries: Map<Key, u64>,
    /// When the disk was last salvaged, or moved to another machine. An entry may then have gone back to before its note
    /// was taken, or the note be the word of another clock.
    salvaged: Option<Timestamp>,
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
    /// Moves a row's entries as a merge changes the row. If it fails it has changed nothing.
    pub(super) fn index_merge(
        &mut self,
        key: &Key,
        old: &Row,
        new: &Row,
        clock: impl FnOnce() -> Timestamp,
    ) -> Result<(), StoreUnavailable> {
        let (old_dues, dues, clock) = (falls_due(old), falls_due(new), clock());
        let mut notes = Vec::with_capacity(dues.len());
        for &due in &dues {
            let old_note = |old_due| Ok(self.stored_note(key, old_due)?.dots(old));
            notes.push((due, note_after_merge(clock, &old_dues, due, old_note)?));
        }
        self.deadlines.has_had_deadlines |=
            !dues.is_empty() && (!new.has_moves() || new.has_line(DEADLINE));
        for old_due in old_dues.iter().filter(|due| !dues.contains(due)) {
            self.drop_entry(key, *old_due);
        }
        for (due, note) in notes {
            if !old_dues.contains(&due) || matches!(note, StoredNote::Dots(_)) {
                self.put_entry(key, due, note);
            }
        }
        if shown_expiries(new).is_some_and(|expiries| !old.covers(&expiries)) {
            self.deadlines
                .unsynced_expiries
                .insert(self.layout.nameless(key), self.staging.filling_batch());
        }
        Ok(())
    }

    /// Whether a read of this cart must wait for the disk. If it showed an expiry that a crash then took from this
    /// owner, a later read could show the cart again.
    #[inline]
    pub fn has_unsynced_expiry(&self, key: &Key) -> bool {
        !self.deadlines.unsynced_expiries.is_empty()
            && self
                .deadlines
                .unsynced_expiries
                .contains_key(&self.nameless(key))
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

    fn put_entry(&mut self, key: &Key, due: Timestamp, note: StoredNote) {
        let value = match note {
            StoredNote::WholeCopy => Bytes::new(),
            StoredNote::Dots(dots) => [&[DOTS][..], &dots.encode()].concat().into(),
        };
        self.staging
            .set(layout::deadline(&self.layout, due, key), Some(value));
        self.deadlines.filling = self.deadlines.filling.into_iter().chain([due]).min();
    }

    fn stored_note(&mut self, key: &Key, due: Timestamp) -> Result<StoredNote, StoreUnavailable> {
        Ok(
            match self
                .staging
                .get(&layout::deadline(&self.layout, due, key))?
                .as_deref()
            {
                _ if self.deadlines.salvaged >= Some(due) => StoredNote::empty(),
                Some([]) => StoredNote::WholeCopy,
                Some([DOTS, dots @ ..]) => StoredNote::Dots(Row::decode(dots).unwrap_or_default()),
                _ => StoredNote::empty(),
            },
        )
    }

    /// One for each time at which this node's copy falls due.
    pub fn notes(&mut self, key: &Key) -> Result<Vec<Note>, StoreUnavailable> {
        let row = self.row(key)?;
        read_all(falls_due(&row).into_iter().map(|by| {
            let dots = self.stored_note(key, by)?.dots(&row);
            Ok(Note { by, dots })
        }))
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

    pub fn may_have_deadlines(&self) -> bool {
        self.deadlines.has_had_deadlines && self.earliest_due().is_some()
    }

    /// Begins a sweep, which takes on every entry that is on the disk now.
    pub fn take_earliest_due(&mut self) -> Option<Timestamp> {
        self.deadlines.stored.take()
    }

    /// A sweep has met an entry at this time, which may stay.
    pub fn keep_due(&mut self, time: Timestamp) {
        self.deadlines.stored = self.deadlines.stored.into_iter().chain([time]).min();
    }

    /// Gives a salvage its time. A disk is opened with no clock at hand, and until this is called no note is trusted.
    pub fn date_salvage(&mut self, clock: Timestamp) {
        if self.deadlines.salvaged == Some(UNDATED) {
            self.put_salvaged(clock);
        }
    }

    fn put_salvaged(&mut self, time: Timestamp) {
        self.deadlines.salvaged = Some(time);
        self.staging.set(
            Bytes::from_static(layout::SALVAGED),
            Some(time.0.to_be_bytes().to_vec().into()),
        );
    }

    pub(super) fn restore_deadlines(&mut self, is_salvaged: bool) -> Result<(), StoreUnavailable> {
        let salvaged = self.staging.get(layout::SALVAGED)?;
        self.deadlines.salvaged = salvaged.map(|time| {
            time.first_chunk()
                .map_or(UNDATED, |time| Timestamp(u64::from_be_bytes(*time)))
        });
        self.deadlines.stored = self
            .due_from(&DueCursor::at(Timestamp(0)), 1)?
            .pop()
            .map(|due| due.time);
        self.deadlines.has_had_deadlines = self.deadlines.stored.is_some();
        if is_salvaged {
            self.distrust_notes();
        }
        Ok(())
    }

    /// From now on this disk vouches for nothing that has fallen due by now.
    pub fn distrust_notes(&mut self) {
        if self.deadlines.stored.is_some() {
            self.put_salvaged(UNDATED);
        }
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
