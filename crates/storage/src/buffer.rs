//! Recent changes, in memory, laid over whatever is older.
//!
//! Unlike RocksDB's memtable it keeps one value for each key, so a hot cart takes one entry however
//! often it is written, and only its last value ever reaches a table.
//!
//! Writes and lookups go through a hash table, because a walk down a tree of this size misses the processor's
//! caches at every level. Scans and flushes need the keys in order, which [`KeyOrder`] gives them.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::mem;
use std::ops::{ControlFlow, Range};

use bytes::{Buf, BufMut};
use cartwheel_disk::{DiskError, Edit, Visitor};
use hashbrown::HashTable;
use rangemap::RangeSet;

use crate::key_order::{KeyOrder, Span};
use crate::patch;

/// What the table and the order spend on an entry, their spare room included.
const ENTRY_BYTES: usize = 60;
const MAX_SPARE_BYTES: usize = 16 << 10;
/// A larger buffer gets all the room that it can need. That costs nothing until it is touched, while copying one that is half full
/// has taken 70 ms. See `journal/flushes-in-idle-time.md`.
const SMALL_BYTES: usize = 256 << 10;

/// An [`Edit`] that borrows its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change<'a> {
    Put { key: &'a [u8], value: &'a [u8] },
    Delete { key: &'a [u8] },
    DeleteRange { from: &'a [u8], until: &'a [u8] },
}

impl<'a> Change<'a> {
    /// The first that it concerns.
    pub fn key(self) -> &'a [u8] {
        match self {
            Self::Put { key, .. } | Self::Delete { key } | Self::DeleteRange { from: key, .. } => {
                key
            }
        }
    }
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

/// Whether a scan's visitor broke off, or why the scan did.
pub type Scanned<E = DiskError> = Result<ControlFlow<()>, E>;

/// A set of changes that can be looked up by key, and scanned in order.
#[derive(Default)]
pub struct Buffer {
    entries: HashTable<Entry>,
    /// Clients choose the keys, so the hash is keyed.
    hasher: RandomState,
    order: KeyOrder,
    deleted_ranges: RangeSet<Vec<u8>>,
    /// Each key, followed by its [`Slot`] and its first value. One fetch from memory then brings all three.
    bytes: Vec<u8>,
    range_bytes: usize,
}

/// Larger copies of the parts of a buffer that need them.
pub struct Room {
    entries: Option<HashTable<Entry>>,
    bytes: Option<Vec<u8>>,
}

#[derive(Clone)]
struct Entry {
    /// Kept so that the table can grow without reading every key.
    hash: u32,
    key: Span,
}

/// The latest change to one key.
#[derive(Clone, Copy)]
struct Slot {
    /// Where the value is. A new value takes over this place if it fits.
    start: usize,
    room: u32,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Put {
        length: u32,
    },
    Deleted,
    /// A deleted range has covered the key since its last change, so the slot says nothing of its own.
    Covered,
}

impl Slot {
    const BYTES: usize = 16;
    const DELETED: u32 = u32::MAX;
    const COVERED: u32 = u32::MAX - 1;

    fn read(key: Span, bytes: &[u8]) -> Self {
        let mut slot = &bytes[key.end()..][..Self::BYTES];
        let (start, room) = (slot.get_u64_ne() as usize, slot.get_u32_ne());
        let state = match slot.get_u32_ne() {
            Self::DELETED => State::Deleted,
            Self::COVERED => State::Covered,
            length => State::Put { length },
        };
        Self { start, room, state }
    }

    fn write(self, key: Span, bytes: &mut [u8]) {
        let mut slot = &mut bytes[key.end()..][..Self::BYTES];
        slot.put_u64_ne(self.start as u64);
        slot.put_u32_ne(self.room);
        slot.put_u32_ne(match self.state {
            State::Deleted => Self::DELETED,
            State::Covered => Self::COVERED,
            State::Put { length } => length,
        });
    }
}

fn spare_for(value: &[u8]) -> usize {
    (value.len() / 4).min(MAX_SPARE_BYTES)
}

/// The table takes some bits from each end of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Buffer {
    /// An empty buffer with room for as much as this one holds, so that filling it seldom moves anything.
    pub fn successor(&self) -> Self {
        Self {
            entries: HashTable::with_capacity(self.entries.len()),
            bytes: Vec::with_capacity(match self.bytes.len() {
                small @ ..=SMALL_BYTES => small,
                _ => self.bytes.capacity(),
            }),
            ..Self::default()
        }
    }

    /// For these changes and more. It will be flushed before it has `full_bytes`.
    pub fn room_for<'a>(
        &self,
        changes: impl Iterator<Item = Change<'a>>,
        full_bytes: usize,
    ) -> Room {
        let (mut entries, mut bytes) = (self.entries.len(), self.bytes.len());
        for change in changes {
            entries += 1;
            bytes += Slot::BYTES
                + match change {
                    Change::Put { key, value } => key.len() + value.len() + spare_for(value),
                    Change::Delete { key } => key.len(),
                    Change::DeleteRange { .. } => 0,
                };
        }
        let more_entries = || {
            let mut copy = HashTable::with_capacity(entries);
            for entry in &self.entries {
                copy.insert_unique(widen(entry.hash), entry.clone(), |it| widen(it.hash));
            }
            copy
        };
        let more_bytes = || {
            let least = usize::from(bytes > SMALL_BYTES) * full_bytes;
            let mut copy = Vec::with_capacity(least.max(bytes / 2 * 3));
            copy.extend_from_slice(&self.bytes);
            copy
        };
        Room {
            entries: (entries > self.entries.capacity()).then(more_entries),
            bytes: (bytes > self.bytes.capacity()).then(more_bytes),
        }
    }

    /// It must not have changed since it gave the `room`, which is left with the memory to free.
    pub fn move_into(&mut self, room: &mut Room) {
        (room.entries.iter_mut()).for_each(|it| mem::swap(&mut self.entries, it));
        (room.bytes.iter_mut()).for_each(|it| mem::swap(&mut self.bytes, it));
    }

    /// Roughly the memory it takes.
    pub fn bytes(&self) -> usize {
        self.entries.len() * ENTRY_BYTES + self.bytes.len() + self.range_bytes
    }

    pub fn apply(&mut self, change: Change<'_>) {
        self.apply_hashed(change, self.hash(change.key()));
    }

    /// For those of a commit's changes, by their places, that replace a long value here with one that is much like it.
    pub fn patches<'a>(
        &self,
        changes: impl Iterator<Item = Change<'a>> + Clone,
    ) -> BTreeMap<usize, Vec<u8>> {
        let patch = |(place, change)| {
            let Change::Put { key, value } = change else {
                return None;
            };
            let old = (value.len() >= patch::SHORTEST_PATCHED).then(|| self.get(key))???;
            let is_changed = changes.clone().take(place).any(|it| match it {
                Change::DeleteRange { from, until } => (from..until).contains(&key),
                _ => it.key() == key,
            });
            Some((place, patch::between(old, value).filter(|_| !is_changed)?))
        };
        changes.clone().enumerate().filter_map(patch).collect()
    }

    /// Gives each change's hash, and brings its entry into the processor's caches. With nothing else between them, the fetches
    /// from main memory overlap, where [`Self::apply`] would wait for each in turn.
    pub fn prepare<'a>(&self, changes: impl Iterator<Item = Change<'a>>) -> Vec<u32> {
        let hashes = Vec::from_iter(changes.map(|it| self.hash(it.key())));
        let find = |hash: &u32| Some(self.entries.find(widen(*hash), |it| it.hash == *hash)?.key);
        let keys = Vec::from_iter(hashes.iter().filter_map(find));
        let places = Vec::from_iter(keys.iter().map(|key| Slot::read(*key, &self.bytes).start));
        let values = places.iter().filter_map(|start| self.bytes.get(*start));
        std::hint::black_box(values.fold(0, |all, it| all ^ it));
        hashes
    }

    /// `hash` is what [`Self::prepare`] gave.
    pub fn apply_hashed(&mut self, change: Change<'_>, hash: u32) {
        match change {
            Change::Put { key, value } => self.set(key, hash, Some(value)),
            Change::Delete { key } => self.set(key, hash, None),
            Change::DeleteRange { from, until } if from < until => self.delete_range(from..until),
            Change::DeleteRange { .. } => {}
        }
    }

    fn hash(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    fn set(&mut self, key: &[u8], hash: u32, value: Option<&[u8]>) {
        let Self {
            entries,
            order,
            bytes,
            ..
        } = self;
        let entry = entries.entry(
            widen(hash),
            |entry| entry.hash == hash && entry.key.of(bytes) == key,
            |entry| widen(entry.hash),
        );
        let entry = entry.or_insert_with(|| {
            let key = Span::append(bytes, key);
            order.insert(key, bytes);
            bytes.extend_from_slice(&[0; Slot::BYTES]);
            Entry { hash, key }
        });
        let key = entry.get().key;
        let mut slot = Slot {
            state: State::Deleted,
            ..Slot::read(key, bytes)
        };
        if let Some(value) = value {
            let length = u32::try_from(value.len())
                .ok()
                .filter(|length| *length < Slot::COVERED);
            let length = length.expect("the log takes no value of 4 GiB");
            if length <= slot.room {
                bytes[slot.start..][..value.len()].copy_from_slice(value);
            } else {
                // A value that has outgrown its place will do so again, and each place that it leaves fills the buffer.
                let spare = if slot.room == 0 { 0 } else { spare_for(value) };
                (slot.start, slot.room) = (bytes.len(), length.saturating_add(spare as u32));
                bytes.extend_from_slice(value);
                bytes.resize(bytes.len() + spare, 0);
            }
            slot.state = State::Put { length };
        }
        slot.write(key, bytes);
    }

    fn delete_range(&mut self, range: Range<&[u8]>) {
        for key in Vec::from_iter(self.order.range(range.clone(), &self.bytes)) {
            Slot {
                state: State::Covered,
                ..Slot::read(key, &self.bytes)
            }
            .write(key, &mut self.bytes);
        }
        self.range_bytes += ENTRY_BYTES + range.start.len() + range.end.len();
        self.deleted_ranges
            .insert(range.start.to_vec()..range.end.to_vec());
    }

    /// `None` if it knows nothing of the key, and `Some(None)` if it knows that it was deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let find =
            || (self.entries).find(widen(self.hash(key)), |it| it.key.of(&self.bytes) == key);
        let entry = (!self.entries.is_empty()).then(find).flatten();
        // Most keys are far from all of them, and need not be copied.
        let ends = self.deleted_ranges.first().zip(self.deleted_ranges.last());
        let is_in_deleted_range = || {
            ends.is_some_and(|(first, last)| (&first.start[..]..&last.end[..]).contains(&key))
                && self.deleted_ranges.contains(&key.to_vec())
        };
        entry
            .and_then(|entry| self.own_change(entry.key))
            .or_else(|| is_in_deleted_range().then_some(None))
    }

    /// As [`Self::get`], without looking at the deleted ranges.
    fn own_change(&self, key: Span) -> Option<Option<&[u8]>> {
        let slot = Slot::read(key, &self.bytes);
        match slot.state {
            State::Put { length } => Some(Some(&self.bytes[slot.start..][..length as usize])),
            State::Deleted => Some(None),
            State::Covered => None,
        }
    }

    /// Each of these keys that has a change of its own, with its value unless it was deleted.
    fn with_values(
        &self,
        keys: impl Iterator<Item = Span>,
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        keys.filter_map(|key| Some((key.of(&self.bytes), self.own_change(key)?)))
    }

    /// Scans `from..until`, which is not empty, with these changes laid over what `older` scans.
    pub fn scan_over<E>(
        &self,
        older: impl Fn(&[u8], &[u8], &mut Visitor<'_>) -> Scanned<E>,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Scanned<E> {
        let mut ours = self
            .with_values(self.order.range(from..until, &self.bytes))
            .peekable();
        let mut show = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };

        for gap in self.deleted_ranges.gaps(&(from.to_vec()..until.to_vec())) {
            let flow = older(&gap.start, &gap.end, &mut |older_key, older_value| {
                while let Some((key, value)) = ours.next_if(|(key, _)| *key < older_key) {
                    show(key, value)?;
                }
                let ours = ours.next_if(|(key, _)| *key == older_key);
                show(
                    older_key,
                    ours.map_or(Some(older_value), |(_, value)| value),
                )
            })?;
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ours.try_for_each(|(key, value)| show(key, value)))
    }

    /// As [`Self::changes`], for the keys in a range.
    pub fn changes_in<'a>(&'a self, range: Range<&'a [u8]>) -> impl Iterator<Item = Change<'a>> {
        self.changes_of(self.order.range(range, &self.bytes))
    }

    /// The fewest changes with the same effect: the deleted ranges, then each key in order.
    pub fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.changes_of(self.order.all(&self.bytes))
    }

    fn changes_of(&self, keys: impl Iterator<Item = Span>) -> impl Iterator<Item = Change<'_>> {
        let ranges = self.deleted_ranges.iter();
        let ranges = ranges.map(|range| Change::DeleteRange {
            from: &range.start,
            until: &range.end,
        });
        ranges.chain(self.with_values(keys).map(|(key, value)| match value {
            Some(value) => Change::Put { key, value },
            None => Change::Delete { key },
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_that_has_been_given_room_moves_nothing_as_it_takes_the_changes() {
        let (mut buffer, mut copies) = (Buffer::default(), 0);
        for number in 0..100_000_u32 {
            let (key, value) = (&number.to_be_bytes()[..], &[7; 100][..]);
            let mut more = buffer.room_for([Change::Put { key, value }].into_iter(), 32 << 20);
            copies += usize::from(more.entries.is_some()) + usize::from(more.bytes.is_some());
            buffer.move_into(&mut more);
            assert!(more.bytes.is_none_or(|old| old.len() < 2 * SMALL_BYTES));
            let room = (buffer.entries.capacity(), buffer.bytes.capacity());
            buffer.apply(Change::Put { key, value });
            assert_eq!((buffer.entries.capacity(), buffer.bytes.capacity()), room);
            assert_eq!(buffer.get(&(number / 2).to_be_bytes()), Some(Some(value)));
        }
        assert!(copies < 60 && buffer.changes().count() == 100_000);
    }
}
