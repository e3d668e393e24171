//! One **slot** for each key in use, which has its row as it is stored, its digest and, while the key is busy, the row decoded.
//!
//! A slot is *young* if it has been used in its shard's present generation. When the young ones fill half of the shard,
//! the others are dropped and a new generation begins. That approximates least-recently-used with no list to keep in
//! order, and the shards keep each sweep and each rehash short.
//!
//! A decoded row is several times as large, so only the latest stay so, in a further quarter of the memory.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Malformed, Row, prefetch};
use cartwheel_ring::{Key, Layout, Partition};
use smallvec::SmallVec;

use super::layout::{self, StoredRow};
use super::slot_table::{Identified, SlotTable};
use super::{Digest, RowId, Store, StoreUnavailable};

const SHARDS: usize = 256;
/// What a slot costs beyond its bytes: its place in a half-full table, and what its allocation is rounded up by.
const OVERHEAD: usize = 144;
/// So many are let go together, so that their fetches from main memory overlap.
const LET_GO_AT_ONCE: usize = 32;
/// After so many lookups of other keys, a row has probably left the processor's caches.
const LOOKUPS_TO_COOL: u16 = 1024;
/// The decoded rows of the requests under way need about this much.
const LEAST_DECODED_BYTES: usize = 2 << 20;

/// A longer row gets a buffer of its own.
const MAX_SCRATCH_BYTES: usize = 1 << 20;

/// A key in any form. One that is used again and again is best turned into a [`RowId`], which takes no hashing.
pub(crate) trait Keyed {
    fn id_in(&self, layout: &Layout) -> RowId;
}

impl Keyed for RowId {
    fn id_in(&self, _: &Layout) -> RowId {
        *self
    }
}

impl Keyed for &Key {
    #[inline]
    fn id_in(&self, layout: &Layout) -> RowId {
        RowId {
            partition: layout.partition_of(self),
            hash: layout.hash_of(self),
        }
    }
}

/// It fills one line of the processor's cache.
#[repr(align(64))]
pub(crate) struct Slot {
    id: RowId,
    /// Otherwise it is a free place in its table.
    is_taken: bool,
    /// The value of the row's entry, or empty if there is none. It is written over in place.
    stored: Vec<u8>,
    digest: Digest,
    decoded: Option<Arc<Row>>,
    /// Where the row begins, behind the key.
    start: u16,
    /// When it was last used. Only the present generation and the one before occur.
    generation: u8,
    /// The [`Keys::epoch`] in which it was made.
    epoch: u32,
    /// The end of [`Keys::hits`] as its decoded row was last asked for.
    asked_at: u16,
}

const _: () = assert!(size_of::<Slot>() == 64);

impl Default for Slot {
    fn default() -> Self {
        Self {
            id: RowId {
                partition: Partition(0),
                hash: Default::default(),
            },
            is_taken: false,
            stored: Vec::new(),
            digest: Digest::EMPTY,
            decoded: None,
            start: 0,
            generation: 0,
            epoch: 0,
            asked_at: 0,
        }
    }
}

impl Identified for Slot {
    #[inline]
    fn id(&self) -> Option<RowId> {
        self.is_taken.then_some(self.id)
    }
}

impl Slot {
    /// Only for a slot that [`Store::slot`] gave.
    pub fn row(&self) -> &Arc<Row> {
        self.decoded.as_ref().expect("it has just been decoded")
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Empty if the key is unknown.
    pub fn bytes(&self) -> &[u8] {
        &self.stored[self.start.into()..]
    }

    /// A copy of those.
    pub fn encoded(&self) -> Bytes {
        Bytes::copy_from_slice(self.bytes())
    }

    /// The key with its name, which is stored while anything in the row is live.
    pub fn name(&self) -> Option<Key> {
        Key::from_bytes(StoredRow::of(&self.stored)?.key)
    }

    /// Fetches its bytes, and the part of its row that says where the others are.
    #[inline]
    fn warm(&self) {
        prefetch(&self.stored[..]);
        self.decoded.as_deref().inspect(|it| prefetch(*it));
    }

    fn has(&self, encoded: &[u8]) -> bool {
        self.bytes() == encoded
    }

    fn is_current(&self, epoch: u32) -> bool {
        !self.stored.is_empty() || self.epoch == epoch
    }

    /// About what its row takes when decoded. It seldom rises, and then doubles.
    fn decoded_cost(&self) -> usize {
        2 * self.cost().next_power_of_two()
    }

    fn cost(&self) -> usize {
        OVERHEAD + self.stored.capacity()
    }
}

/// The value of a row's entry, taken apart.
struct Entry<'a> {
    stored: &'a [u8],
    start: u16,
    digest: Digest,
}

impl<'a> Entry<'a> {
    /// `None` if `stored` makes no sense.
    fn of(layout: &Layout, id: RowId, stored: Option<&'a [u8]>) -> Option<Self> {
        let encoded = stored.map_or(Some(&[][..]), |it| Some(StoredRow::of(it)?.encoded))?;
        let stored = stored.unwrap_or_default();
        Some(Self {
            stored,
            start: (stored.len() - encoded.len()).try_into().ok()?,
            digest: Digest::of_row_at(layout, &id.hash, encoded),
        })
    }
}

#[derive(Default)]
struct Shard {
    slots: SlotTable<Slot>,
    generation: u8,
    young_bytes: usize,
    old_bytes: usize,
}

pub(super) struct Keys {
    shards: Vec<Shard>,
    bytes_per_half: usize,
    /// The slots that have been decoded, oldest first, each with what is counted for it.
    decoded: VecDeque<(RowId, usize)>,
    decoded_bytes: usize,
    most_decoded_bytes: usize,
    /// Where rows are encoded.
    scratch: Vec<u8>,
    /// It rises when rows have been [unloaded](super::unloading), and earlier slots without a row are then no good.
    pub epoch: u32,
    pub hits: u64,
    pub misses: u64,
}

impl Keys {
    pub fn new(bytes: usize) -> Self {
        let shards = 1 << (bytes >> 18).clamp(1, SHARDS).ilog2();
        Self {
            shards: (0..shards).map(|_| Shard::default()).collect(),
            bytes_per_half: bytes / shards / 2,
            decoded: VecDeque::new(),
            decoded_bytes: 0,
            most_decoded_bytes: LEAST_DECODED_BYTES.max(bytes / 4),
            scratch: Vec::new(),
            epoch: 0,
            hits: 0,
            misses: 0,
        }
    }

    fn shard_of(&self, id: RowId) -> usize {
        usize::from(id.hash[4]) & (self.shards.len() - 1)
    }

    /// Looks without counting as a use.
    #[inline]
    pub fn peek(&self, id: RowId) -> Option<&Slot> {
        let slot = self.shards[self.shard_of(id)].slots.get(id);
        slot.filter(|it| it.is_current(self.epoch))
    }

    #[inline]
    fn prefetch(&self, id: RowId) {
        self.shards[self.shard_of(id)].slots.prefetch(id);
    }

    fn peek_mut(&mut self, id: RowId) -> Option<&mut Slot> {
        let shard = self.shard_of(id);
        self.shards[shard].slots.get_mut(id)
    }

    /// A slot's decoded row. Whoever changes it must then [put](Store::put_row) it.
    pub fn decoded_mut(&mut self, id: RowId) -> Option<&mut Arc<Row>> {
        self.peek_mut(id)?.decoded.as_mut()
    }

    /// Says whether there is such a slot, and if so whether its row is decoded.
    #[inline]
    fn touch(&mut self, id: RowId, is_for_its_row: bool) -> Option<bool> {
        let shard = self.shard_of(id);
        let shard = &mut self.shards[shard];
        let slot = (shard.slots.get_mut(id)).filter(|it| it.is_current(self.epoch))?;
        self.hits += 1;
        let (now, is_decoded) = (self.hits as u16, slot.decoded.is_some());
        if is_for_its_row
            && now.wrapping_sub(std::mem::replace(&mut slot.asked_at, now)) > LOOKUPS_TO_COOL
        {
            slot.warm();
            slot.decoded.as_deref().inspect(|it| it.warm());
        }
        if std::mem::replace(&mut slot.generation, shard.generation) != shard.generation {
            shard.old_bytes -= slot.cost();
            shard.young_bytes += slot.cost();
            shard.sweep_beyond(self.bytes_per_half);
        }
        Some(is_decoded)
    }

    fn put(&mut self, id: RowId, entry: &Entry, decoded: Option<Arc<Row>>) {
        let shard = self.shard_of(id);
        let shard = &mut self.shards[shard];
        if let Some(slot) = shard.slots.get(id) {
            match slot.generation == shard.generation {
                true => shard.young_bytes -= slot.cost(),
                false => shard.old_bytes -= slot.cost(),
            }
        } else {
            shard.slots.insert(Slot {
                id,
                is_taken: true,
                ..Slot::default()
            });
        }
        let slot = shard.slots.get_mut(id).expect("it has one by now");
        let counted = slot.decoded.as_ref().map(|_| slot.decoded_cost());
        let length = entry.stored.len();
        if !(length..=2 * length).contains(&slot.stored.capacity()) {
            // A row that has grown is likely to again.
            let spare = if slot.stored.is_empty() {
                0
            } else {
                length / 4
            };
            slot.stored = Vec::with_capacity(length + spare);
        }
        slot.stored.clear();
        slot.stored.extend_from_slice(entry.stored);
        (slot.start, slot.digest, slot.decoded) = (entry.start, entry.digest, decoded);
        (slot.generation, slot.epoch) = (shard.generation, self.epoch);
        let to_count = slot.decoded.as_ref().map(|_| slot.decoded_cost());
        shard.young_bytes += slot.cost();
        shard.sweep_beyond(self.bytes_per_half);
        if let Some(bytes) = to_count.filter(|_| to_count > counted) {
            self.count_decoded(id, bytes);
        }
    }

    fn decode(&mut self, id: RowId) -> Result<(), Malformed> {
        if let Some(slot) = self.peek_mut(id).filter(|it| it.decoded.is_none()) {
            slot.decoded = Some(Arc::new(Row::decode(slot.bytes())?));
            let counted = slot.decoded_cost();
            self.count_decoded(id, counted);
        }
        Ok(())
    }

    fn count_decoded(&mut self, id: RowId, bytes: usize) {
        self.decoded_bytes += bytes;
        while self.decoded_bytes > self.most_decoded_bytes && !self.decoded.is_empty() {
            (self.decoded.iter().take(LET_GO_AT_ONCE)).for_each(|it| self.prefetch(it.0));
            let rows: [_; LET_GO_AT_ONCE] = std::array::from_fn(|_| {
                let (oldest, counted) = self.decoded.pop_front()?;
                self.decoded_bytes -= counted;
                self.peek_mut(oldest)
                    .filter(|_| oldest != id)?
                    .decoded
                    .take()
            });
            rows.iter().flatten().for_each(|it| prefetch::<Row>(it));
        }
        self.decoded.push_back((id, bytes));
    }

    pub fn clear(&mut self) {
        self.shards.fill_with(Shard::default);
        (self.decoded, self.decoded_bytes) = Default::default();
    }

    pub fn bytes(&self) -> usize {
        let bytes = self.shards.iter().map(|it| it.young_bytes + it.old_bytes);
        bytes.sum()
    }
}

impl Shard {
    /// Drops the old slots and begins a new generation, if the young ones take more than this.
    fn sweep_beyond(&mut self, bytes: usize) {
        if self.young_bytes > bytes {
            (self.slots).retain(|slot| slot.generation == self.generation);
            self.old_bytes = std::mem::take(&mut self.young_bytes);
            self.generation = self.generation.wrapping_add(1);
        }
    }
}

impl Store {
    #[inline]
    pub fn id_of(&self, key: impl Keyed) -> RowId {
        key.id_in(&self.layout)
    }

    /// A key's slot, whose row may not be decoded.
    #[inline]
    pub(super) fn load_slot(&mut self, id: RowId) -> Result<&Slot, StoreUnavailable> {
        self.fill_slot(id, false)?;
        Ok(self.keys.peek(id).expect("a sweep spares what is young"))
    }

    /// Says whether its row is decoded.
    #[inline]
    fn fill_slot(&mut self, id: RowId, is_for_its_row: bool) -> Result<bool, StoreUnavailable> {
        if !self.is_open() {
            return Err(StoreUnavailable);
        }
        if let Some(is_decoded) = self.keys.touch(id, is_for_its_row) {
            return Ok(is_decoded);
        }
        let stored = self.staging.get(&layout::row_entry(id))?;
        let entry = Entry::of(&self.layout, id, stored.as_deref())
            .ok_or_else(|| self.staging.damaged("a stored key cannot be decoded"))?;
        self.keys.misses += 1;
        self.keep_found(id, stored.as_deref());
        self.keys.put(id, &entry, None);
        Ok(false)
    }

    /// Has the processor fetch some keys' slots and rows from main memory together, which takes little longer than for one. It reads no disk.
    pub fn warm(&self, keys: impl IntoIterator<Item = impl Keyed>) {
        self.warm_with(keys, false);
    }

    /// The same for only their digests.
    pub fn warm_digests(&self, keys: impl IntoIterator<Item = impl Keyed>) {
        (keys.into_iter()).for_each(|it| self.keys.prefetch(self.id_of(it)));
    }

    /// The same for rows that are about to change, with their leaves.
    pub fn warm_for_merges(&self, keys: impl IntoIterator<Item = impl Keyed>) {
        self.warm_with(keys, true);
    }

    /// Each pass goes by what the one before has fetched.
    fn warm_with(&self, keys: impl IntoIterator<Item = impl Keyed>, has_leaves: bool) {
        const AT_ONCE: usize = 32;
        let mut keys = keys.into_iter().peekable();
        while keys.peek().is_some() {
            let mut found = SmallVec::<[(RowId, Option<&Slot>); AT_ONCE]>::new();
            for id in keys.by_ref().take(AT_ONCE).map(|it| self.id_of(it)) {
                self.keys.prefetch(id);
                if has_leaves {
                    self.trees.warm(id.partition);
                }
                found.push((id, None));
            }
            for (id, slot) in &mut found {
                *slot = self.keys.peek(*id).inspect(|it| it.warm());
                if has_leaves {
                    (self.trees).warm_leaf(id.partition, layout::position_in(&id.hash));
                }
            }
            let rows = found.iter().filter_map(|it| it.1?.decoded.as_deref());
            rows.for_each(Row::warm);
        }
    }

    /// Gives a key an empty slot if its leaf has no rows, which spares a search of the disk. That is usual for a hint.
    pub fn note_if_absent(&mut self, id: RowId) {
        if self.keys.peek(id).is_none()
            && self.is_open()
            && !self.unloading.is_in(id.partition)
            && (self.trees).has_empty_branch(id.partition, layout::position_in(&id.hash))
        {
            let entry = Entry::of(&self.layout, id, None).expect("no row makes sense");
            self.keys.put(id, &entry, None);
        }
    }

    /// All that is stored of a key's row, for one lookup.
    #[inline]
    pub fn slot(&mut self, key: impl Keyed) -> Result<&Slot, StoreUnavailable> {
        let id = self.id_of(key);
        if !self.fill_slot(id, true)? && self.keys.decode(id).is_err() {
            return Err(self.staging.damaged("a stored row cannot be decoded"));
        }
        Ok(self.keys.peek(id).expect("it has just been loaded"))
    }

    pub fn row(&mut self, key: impl Keyed) -> Result<Arc<Row>, StoreUnavailable> {
        Ok(self.slot(key)?.row().clone())
    }

    /// Empty if the key is unknown.
    pub fn encoded_row(&mut self, key: impl Keyed) -> Result<Bytes, StoreUnavailable> {
        Ok(self.load_slot(self.id_of(key))?.encoded())
    }

    /// As it is stored. This decodes nothing.
    pub fn row_bytes(&mut self, key: impl Keyed) -> Result<usize, StoreUnavailable> {
        let id = self.id_of(key);
        match self.keys.peek(id) {
            Some(slot) => Ok(slot.bytes().len()),
            None => Ok(self.load_slot(id)?.bytes().len()),
        }
    }

    /// For a key in use, this does not touch the row's bytes.
    pub fn digest(&mut self, key: impl Keyed) -> Result<Digest, StoreUnavailable> {
        Ok(self.load_slot(self.id_of(key))?.digest)
    }

    /// The key with its name, if it has one or its row does.
    pub fn with_name(&mut self, key: &Key) -> Result<Key, StoreUnavailable> {
        let stored = match key.has_name() {
            true => None,
            false => self.load_slot(self.id_of(key))?.name(),
        };
        Ok(stored.unwrap_or_else(|| key.clone()))
    }

    /// [`Digest::of_row`], with no hashing if this is the stored row.
    pub fn digest_of(&self, key: impl Keyed, encoded: &[u8]) -> Digest {
        let id = self.id_of(key);
        match self.keys.peek(id) {
            Some(slot) if slot.has(encoded) => slot.digest,
            _ => Digest::of_row_at(&self.layout, &id.hash, encoded),
        }
    }

    /// A row that the store has given out, with no decoding if the key is busy and still has it.
    pub fn decode(&mut self, key: impl Keyed, stored: &[u8]) -> Result<Arc<Row>, StoreUnavailable> {
        let id = self.id_of(key);
        match self.keys.peek(id).is_some_and(|it| it.has(stored)) {
            true => self.row(id),
            false => (Row::decode(stored).map(Arc::new))
                .map_err(|_| self.staging.damaged("a stored row cannot be decoded")),
        }
    }

    /// Every change to a row passes through here. It is stored with the key's name only if it has contents.
    ///
    /// `before` is the digest that it had. A row that is only being copied in is given no slot, unless it has one.
    pub(super) fn put_row(
        &mut self,
        (key, id): (&Key, RowId),
        before: Digest,
        row: Arc<Row>,
        is_in_use: bool,
    ) -> Digest {
        let name = row.has_contents().then_some(key);
        let mut scratch = std::mem::take(&mut self.keys.scratch);
        scratch.clear();
        let stored = (!row.is_empty()).then(|| {
            layout::put_key_of_row(&mut scratch, name);
            row.encode_into(&mut scratch);
            &scratch[..]
        });
        let entry = Entry::of(&self.layout, id, stored).expect("it was just encoded");
        let (digest, position) = (entry.digest, layout::position_in(&id.hash));
        // A leaf that counted no row would pass for empty, and one too many does no harm until its survey.
        let is_counted = !self.unloading.note(id, digest) && before != Digest::EMPTY;
        let rows = i64::from(stored.is_some()) - i64::from(is_counted);
        (self.trees).update(id.partition, position, before ^ digest, rows);
        self.staging.set_copy(&layout::row_entry(id), stored);
        if is_in_use || self.keys.peek(id).is_some() {
            self.keys.put(id, &entry, Some(row));
        }
        if scratch.capacity() <= MAX_SCRATCH_BYTES {
            self.keys.scratch = scratch;
        }
        if let Some(vacancy) = &mut self.vacancy {
            vacancy.occupied.insert(id.hash);
        }
        digest
    }

    /// [`Self::put_row`], for a change that is no merge.
    pub(super) fn replace(
        &mut self,
        key: &Key,
        row: Row,
    ) -> Result<(RowId, Digest), StoreUnavailable> {
        let id = self.id_of(key);
        let before = self.digest(id)?;
        Ok((id, self.put_row((key, id), before, row.into(), true)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> RowId {
        let hash = ((number as u128) << 32).to_le_bytes();
        RowId {
            partition: Partition(0),
            hash: *hash.first_chunk().unwrap(),
        }
    }

    fn entry(stored: &[u8]) -> Entry<'_> {
        let (start, digest) = (0, Digest(1));
        Entry {
            stored,
            start,
            digest,
        }
    }

    #[test]
    fn a_row_in_use_stays_while_others_pass_through_and_the_bytes_are_counted() {
        const BYTES: usize = 64 << 10;
        let mut keys = Keys::new(BYTES);
        keys.put(id(0), &entry(b"hot"), None);
        for number in 1..20_000 {
            for rewritten in [number, number.max(40) - 39] {
                keys.put(id(rewritten), &entry(&vec![0; number % 1000]), None);
            }
            assert!(
                keys.touch(id(0), true).is_some() && keys.peek(id(0)).unwrap().encoded() == "hot"
            );
            let held = keys.shards.iter().flat_map(|shard| shard.slots.values());
            assert_eq!(keys.bytes(), held.map(Slot::cost).sum());
            assert!(keys.bytes() < BYTES + 2000);
        }
        assert!(keys.peek(id(1)).is_none());
    }

    #[test]
    fn few_rows_stay_decoded_however_they_grow() {
        let (mut keys, row) = (Keys::new(256 << 20), Arc::new(Row::default()));
        for (count, bytes) in [(200_000, 10), (100, 10), (100, 1 << 20)] {
            for number in 0..count {
                keys.put(id(number), &entry(&vec![0; bytes]), Some(row.clone()));
            }
            let slots = keys.shards.iter().flat_map(|shard| shard.slots.values());
            let decoded = slots.filter(|it| it.decoded.is_some());
            assert!(decoded.map(Slot::decoded_cost).sum::<usize>() <= 64 << 20);
            assert!(keys.peek(id(count - 1)).unwrap().decoded.is_some());
        }
    }
}
