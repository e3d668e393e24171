//! Changes on their way to the disk.
//!
//! One batch is in flight while the next one fills, so a slow sync makes the batches larger and not
//! the queue longer. Rewrites of one entry within a batch cost the disk a single write.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use bytes::{Bytes, BytesMut};
use cartwheel_disk::{Batch, Disk, DiskError, Edit, FinishedRead, TryError, Visitor};

use super::cold::ColdReads;

/// Short keys and values are copied into blocks of this size, and so take no allocations of their own.
const BLOCK_BYTES: usize = 8 << 10;

/// A read was [cold](super::cold), or the disk has failed. In that case the node will be told why when the
/// present event ends.
#[derive(Debug, Clone, Copy)]
pub(crate) struct StoreUnavailable;

#[derive(Default)]
struct Changes {
    /// `None` deletes.
    entries: BTreeMap<Bytes, Option<Bytes>>,
    dropped_ranges: Vec<(Bytes, Bytes)>,
    bytes: usize,
}

impl Changes {
    fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.dropped_ranges.is_empty()
    }
}

#[derive(Default)]
pub(super) struct WriteBuffer {
    disk: Option<Box<dyn Disk>>,
    failure: Option<DiskError>,
    /// Only while the store is being opened, which is not done on a running node's thread.
    pub may_wait: bool,
    pub cold: ColdReads,
    filling: Changes,
    /// What is left of the present block.
    block: BytesMut,
    in_flight: Option<Changes>,
    /// The number that the filling batch will have.
    number: u64,
}

impl WriteBuffer {
    pub fn open(&mut self, disk: Box<dyn Disk>) {
        *self = Self {
            disk: Some(disk),
            may_wait: true,
            ..Self::default()
        };
    }

    pub fn close(&mut self) -> bool {
        std::mem::take(self).disk.is_some()
    }

    pub fn is_open(&self) -> bool {
        self.disk().is_ok()
    }

    pub fn is_disk_full(&self) -> bool {
        self.disk().is_ok_and(Disk::is_full)
    }

    pub fn has_unread_files(&self) -> bool {
        self.disk().is_ok_and(Disk::has_unread_files)
    }

    fn disk(&self) -> Result<&dyn Disk, StoreUnavailable> {
        self.disk
            .as_deref()
            .filter(|_| self.failure.is_none())
            .ok_or(StoreUnavailable)
    }

    pub fn failed(&mut self, error: DiskError) -> StoreUnavailable {
        self.failure.get_or_insert(error);
        StoreUnavailable
    }

    pub fn damaged(&mut self, what: &str) -> StoreUnavailable {
        self.failed(DiskError::Damaged(what.to_owned()))
    }

    /// The caller must close the store next.
    pub fn take_failure(&mut self) -> Option<DiskError> {
        self.failure.take()
    }

    /// The latest value, synced or not.
    pub fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, StoreUnavailable> {
        let disk = self.disk()?;
        let staged = self
            .filling
            .entries
            .get(key)
            .or_else(|| self.in_flight.as_ref()?.entries.get(key));
        if let Some(value) = staged.cloned().or_else(|| self.cold.entry(key)) {
            return Ok(value);
        }
        let stored = if self.may_wait {
            disk.get(key).map_err(TryError::Disk)
        } else if self.cold.has_just_missed(key) {
            Err(TryError::WouldWait)
        } else {
            disk.try_get(key)
        };
        stored.map_err(|error| match error {
            TryError::Disk(error) => self.failed(error),
            TryError::WouldWait => {
                self.cold.miss_entry(key);
                StoreUnavailable
            }
        })
    }

    /// Shows only the entries that are on the disk. That is enough for background work: whatever has been
    /// confirmed to anyone is there. But it shows them as they are now, or a row that has just been released
    /// would pass for one that the node still has.
    pub fn scan(
        &mut self,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), StoreUnavailable> {
        let disk = self
            .disk
            .as_deref()
            .filter(|_| self.failure.is_none())
            .ok_or(StoreUnavailable)?;
        let range = (Bound::Included(from), Bound::Excluded(until));
        let mut staged = [Some(&self.filling), self.in_flight.as_ref()].map(|changes| {
            changes.map(|changes| changes.entries.range::<[u8], _>(range).peekable())
        });
        let mut visit_latest = |key: &[u8], stored: &[u8]| {
            let change = staged.iter_mut().flatten().find_map(|changes| {
                while changes.next_if(|(changed, _)| changed[..] < *key).is_some() {}
                changes.next_if(|(changed, _)| changed[..] == *key)
            });
            let latest = change.map_or(Some(stored), |(_, value)| value.as_deref());
            latest.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let scanned = scan_stored(
            disk,
            &mut self.cold,
            self.may_wait,
            from,
            until,
            &mut visit_latest,
        );
        scanned.map_err(|error| match error {
            TryError::Disk(error) => self.failed(error),
            TryError::WouldWait => StoreUnavailable,
        })
    }

    /// Also shows the entries that have yet to reach the disk. A listing needs them, because a node votes as soon as
    /// it has merged the rows that it was missing.
    pub fn scan_with_unsynced(
        &mut self,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), StoreUnavailable> {
        let disk = self
            .disk
            .as_deref()
            .filter(|_| self.failure.is_none())
            .ok_or(StoreUnavailable)?;
        let range = (Bound::Included(from), Bound::Excluded(until));
        let oldest_first = [self.in_flight.as_ref(), Some(&self.filling)]
            .into_iter()
            .flatten();
        let mut staged: Vec<_> = oldest_first
            .map(|changes| changes.entries.range::<[u8], _>(range).peekable())
            .collect();
        // Visits the staged entries before `key`, and then `key` itself with its latest value.
        let mut visit_through = |key: &[u8], stored: Option<&[u8]>| loop {
            let first_staged = staged
                .iter_mut()
                .filter_map(|changes| Some(&changes.peek()?.0[..]))
                .min();
            let next = first_staged.filter(|staged| *staged < key).unwrap_or(key);
            let changes = staged
                .iter_mut()
                .filter_map(|changes| changes.next_if(|(key, _)| key[..] == *next));
            let newest = changes.fold(stored, |_, (_, value)| value.as_deref());
            newest.map_or(ControlFlow::Continue(()), |value| visit(next, value))?;
            if next == key {
                return ControlFlow::Continue(());
            }
        };
        let mut flow = ControlFlow::Continue(());
        let scanned = scan_stored(
            disk,
            &mut self.cold,
            self.may_wait,
            from,
            until,
            &mut |key, stored| {
                flow = visit_through(key, Some(stored));
                flow
            },
        );
        if scanned.is_ok() && flow.is_continue() {
            _ = visit_through(until, None);
        }
        scanned.map_err(|error| match error {
            TryError::Disk(error) => self.failed(error),
            TryError::WouldWait => StoreUnavailable,
        })
    }

    /// Whether the disk has an entry with this tag.
    pub fn has_any(&mut self, tag: u8) -> Result<bool, StoreUnavailable> {
        self.has_any_in(&[tag], &[tag + 1])
    }

    pub fn has_any_in(&mut self, from: &[u8], until: &[u8]) -> Result<bool, StoreUnavailable> {
        let mut has_any = false;
        self.scan(from, until, &mut |_, _| {
            has_any = true;
            ControlFlow::Break(())
        })?;
        Ok(has_any)
    }

    pub fn read_finished(&mut self, FinishedRead { id, outcome }: FinishedRead) {
        let Some(target) = self.cold.take_back(id) else {
            return;
        };
        match outcome {
            Ok(entries) => self.cold.load(id, &target, entries),
            Err(error) => _ = self.failed(error),
        }
    }

    /// Visits every entry with one tag. `visit` gives `None` for an entry that makes no sense.
    pub fn scan_all(
        &mut self,
        tag: u8,
        mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>,
    ) -> Result<(), StoreUnavailable> {
        let mut is_sound = true;
        self.scan(&[tag], &[tag + 1], &mut |key, value| {
            is_sound = visit(key, value).is_some();
            if is_sound {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        if is_sound {
            Ok(())
        } else {
            Err(self.damaged("a stored entry cannot be decoded"))
        }
    }

    pub fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        if self.is_open() {
            let (length, size) = (key.len(), |value: &Option<Bytes>| {
                value.as_ref().map_or(0, Bytes::len)
            });
            self.filling.bytes += length + size(&value);
            if let Some(replaced) = self.filling.entries.insert(key, value) {
                self.filling.bytes -= length + size(&replaced);
            }
        }
    }

    pub fn set_copy(&mut self, key: &[u8], value: Option<&[u8]>) {
        let mut copy = |bytes: &[u8]| {
            if bytes.len() > BLOCK_BYTES / 4 {
                return Bytes::copy_from_slice(bytes);
            }
            if bytes.len() > self.block.capacity() {
                self.block = BytesMut::with_capacity(BLOCK_BYTES);
            }
            self.block.extend_from_slice(bytes);
            self.block.split().freeze()
        };
        let (key, value) = (copy(key), value.map(copy));
        self.set(key, value);
    }

    /// Drops what has been set so far, and nothing later. [`WriteBuffer::get`] may not see that before the batch is on disk.
    pub fn drop_range(&mut self, from: Bytes, until: Bytes) {
        if self.is_open() {
            let staged = self
                .filling
                .entries
                .extract_if(from.clone()..until.clone(), |_, _| true);
            let sizes = staged.map(|(key, value)| key.len() + value.map_or(0, |it| it.len()));
            self.filling.bytes -= sizes.sum::<usize>();
            self.filling.dropped_ranges.push((from, until));
        }
    }

    pub fn awaits_next_batch(&self, key: &[u8]) -> bool {
        self.filling.entries.contains_key(key)
    }

    pub fn can_flush(&self) -> bool {
        self.is_open() && self.in_flight.is_none() && !self.filling.is_empty()
    }

    pub fn flush(&mut self) -> Batch {
        let changes = self.in_flight.insert(std::mem::take(&mut self.filling));
        self.number += 1;
        let ranges = changes
            .dropped_ranges
            .iter()
            .cloned()
            .map(|(from, until)| Edit::DeleteRange { from, until });
        let entries = changes.entries.iter().map(|(key, value)| match value {
            Some(value) => Edit::Put {
                key: key.clone(),
                value: value.clone(),
            },
            None => Edit::Delete { key: key.clone() },
        });
        // The store adds about as many leaves.
        let mut edits = Vec::with_capacity(2 * changes.entries.len() + 8);
        edits.extend(ranges.chain(entries));
        Batch { edits }
    }

    pub fn synced(&mut self) -> Option<u64> {
        let durable = self.in_flight.take()?;
        self.cold.overlay(&durable.entries, &durable.dropped_ranges);
        Some(self.number - 1)
    }

    pub fn filling_batch(&self) -> u64 {
        self.number
    }

    pub fn awaited_batch(&self) -> Option<u64> {
        if self.filling.is_empty() {
            self.in_flight.as_ref().map(|_| self.number - 1)
        } else {
            Some(self.number)
        }
    }

    pub fn latest_batch(&self) -> u64 {
        self.awaited_batch()
            .unwrap_or(self.number.saturating_sub(1))
    }

    pub fn synced_batch(&self) -> Option<u64> {
        self.number
            .checked_sub(1 + u64::from(self.in_flight.is_some()))
    }

    pub fn is_durable(&self, batch: u64) -> bool {
        batch + u64::from(self.in_flight.is_some()) < self.number
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.filling.bytes + self.in_flight.as_ref().map_or(0, |changes| changes.bytes)
    }
}

/// Scans the disk and the cold reads that have been made of it, and notes a miss.
fn scan_stored(
    disk: &dyn Disk,
    cold: &mut ColdReads,
    may_wait: bool,
    from: &[u8],
    until: &[u8],
    visit: &mut Visitor<'_>,
) -> Result<(), TryError> {
    if may_wait {
        return Ok(disk.scan(from, until, visit)?);
    }
    let mut rest = Cow::Borrowed(from);
    let mut parts = 0;
    while let Some(part) = cold.part(&rest, until) {
        match part.scan(visit) {
            ControlFlow::Continue(next) if **next < *until => rest = Cow::Owned(next.to_vec()),
            _ => return Ok(()),
        }
        parts += 1;
    }
    let scanned = disk.try_scan(&rest, until, visit);
    if matches!(scanned, Err(TryError::WouldWait)) {
        cold.miss_part(&rest, until, parts);
    }
    scanned
}
