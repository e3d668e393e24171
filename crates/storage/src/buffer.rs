//! Recent changes, in memory and in key order, laid over whatever is older.
//!
//! Unlike RocksDB's memtable it keeps one value for each key, so a hot cart takes one entry however
//! often it is written, and only its last value ever reaches a table.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use cartwheel_disk::{DiskError, Edit, Visitor};
use rangemap::RangeSet;
use smallvec::SmallVec;

/// What the map spends on an entry, its spare room included.
const ENTRY_BYTES: usize = 100;

/// An [`Edit`] that borrows its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change<'a> {
    Put { key: &'a [u8], value: &'a [u8] },
    Delete { key: &'a [u8] },
    DeleteRange { from: &'a [u8], until: &'a [u8] },
}

impl<'a> From<&'a Edit> for Change<'a> {
    fn from(edit: &'a Edit) -> Self {
        match edit {
            Edit::Put { key, value } => Self::Put { key, value },
            Edit::Delete { key } => Self::Delete { key },
            Edit::DeleteRange { from, until } => Self::DeleteRange { from, until },
        }
    }
}

/// Sorts as its bytes do. The first eight settle nearly every comparison without a cache miss.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    head: u64,
    bytes: SmallVec<[u8; 32]>,
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Self {
        let head = bytes.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 8];
            padded[..bytes.len()].copy_from_slice(bytes);
            padded
        });
        Self { head: u64::from_be_bytes(head), bytes: SmallVec::from_slice(bytes) }
    }
}

/// Whether a scan's visitor broke off, or why the scan did.
pub type Scanned<E = DiskError> = Result<ControlFlow<()>, E>;

#[derive(Default)]
pub struct Buffer {
    /// An entry is newer than any deleted range around it.
    entries: BTreeMap<Key, Slot>,
    deleted_ranges: RangeSet<Key>,
    /// Every value, in one allocation: making and freeing one for each cost as much as the map.
    values: Vec<u8>,
    key_bytes: usize,
}

/// A key's place among the values. A new value takes it over if it fits.
#[derive(Default)]
struct Slot {
    start: usize,
    room: u32,
    /// `None` for a deleted key.
    length: Option<u32>,
}

impl Buffer {
    /// Roughly the memory it takes.
    pub fn bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES + self.key_bytes + self.values.len()
    }

    pub fn apply(&mut self, change: Change<'_>) {
        match change {
            Change::Put { key, value } => self.set(key, Some(value)),
            Change::Delete { key } => self.set(key, None),
            Change::DeleteRange { from, until } if from < until => {
                self.delete_range(from.into()..until.into())
            }
            Change::DeleteRange { .. } => {}
        }
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let slot = self.entries.entry(key.into()).or_insert_with_key(|key| {
            self.key_bytes += if key.bytes.spilled() { key.bytes.len() } else { 0 };
            Slot::default()
        });
        slot.length = value.map(|value| value.len().try_into().expect("the log takes no value of 4 GiB"));
        let Some((value, length)) = value.zip(slot.length) else { return };
        if length <= slot.room {
            self.values[slot.start..][..value.len()].copy_from_slice(value);
        } else {
            (slot.start, slot.room) = (self.values.len(), length);
            self.values.extend_from_slice(value);
        }
    }

    fn delete_range(&mut self, range: Range<Key>) {
        self.entries.extract_if(range.clone(), |_, _| true).for_each(drop);
        self.key_bytes += ENTRY_BYTES + range.start.bytes.len() + range.end.bytes.len();
        self.deleted_ranges.insert(range);
    }

    /// `None` if it knows nothing of the key, and `Some(None)` if it knows that it was deleted.
    pub fn get(&self, key: &Key) -> Option<Option<&[u8]>> {
        self.entries
            .get(key)
            .map(|slot| self.value(slot))
            .or_else(|| self.deleted_ranges.contains(key).then_some(None))
    }

    fn value(&self, slot: &Slot) -> Option<&[u8]> {
        Some(&self.values[slot.start..][..slot.length? as usize])
    }

    /// Scans `from..until`, which is not empty, with these changes laid over what `older` scans.
    pub fn scan_over<E>(
        &self,
        older: impl Fn(&[u8], &[u8], &mut Visitor<'_>) -> Scanned<E>,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Scanned<E> {
        let range = Key::from(from)..Key::from(until);
        let mut ours =
            self.entries.range(range.clone()).map(|(key, slot)| (&*key.bytes, self.value(slot))).peekable();
        let mut show = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };

        for gap in self.deleted_ranges.gaps(&range) {
            let flow = older(&gap.start.bytes, &gap.end.bytes, &mut |older_key, older_value| {
                while let Some((key, value)) = ours.next_if(|(key, _)| *key < older_key) {
                    show(key, value)?;
                }
                let ours = ours.next_if(|(key, _)| *key == older_key);
                show(older_key, ours.map_or(Some(older_value), |(_, value)| value))
            })?;
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ours.try_for_each(|(key, value)| show(key, value)))
    }

    /// The fewest changes with the same effect: the deleted ranges, then each key in order.
    pub fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        let ranges = self.deleted_ranges.iter();
        let ranges =
            ranges.map(|range| Change::DeleteRange { from: &range.start.bytes, until: &range.end.bytes });
        ranges.chain(self.entries.iter().map(|(key, slot)| match self.value(slot) {
            Some(value) => Change::Put { key: &key.bytes, value },
            None => Change::Delete { key: &key.bytes },
        }))
    }
}
