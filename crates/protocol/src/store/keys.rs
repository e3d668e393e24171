//! One **slot** for each key in use, which has its row as it is stored, its digest and, while the key is busy, the row decoded.
//!
//! A slot is *young* if it has been used in its shard's present generation. When the young ones fill half of the shard,
//! the others are dropped and a new generation begins. That approximates least-recently-used with no list to keep in
//! order, and the shards keep each sweep and each rehash short.
//!
//! A short row is decoded about as fast as a decoded copy is fetched from main memory. So only the last few thousand stay decoded.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Malformed, Row};
use cartwheel_ring::{Key, Layout};

use super::layout::{self, StoredRow};
use super::{Digest, RowId, Store, StoreUnavailable};
use crate::Map;

const SHARDS: usize = 256;
/// What a slot costs beyond its bytes: its place in a half-full map, and its allocations' headers.
const OVERHEAD: usize = 208;
const MAX_DECODED: usize = 4096;
/// Of those rows when encoded.
const MAX_DECODED_BYTES: usize = 16 << 20;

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

pub(crate) struct Slot {
    /// The value of the row's entry, which the batch that writes it shares. Empty if there is none.
    stored: Bytes,
    digest: Digest,
    decoded: Option<Arc<Row>>,
    /// Where the row begins, behind the key.
    start: u16,
    /// When it was last used. Only the present generation and the one before occur.
    generation: u8,
    /// The [`Keys::epoch`] in which it was made.
    epoch: u32,
}

impl Slot {
    /// `None` if `stored` makes no sense.
    pub(super) fn of(layout: &Layout, id: RowId, stored: Option<Bytes>) -> Option<Self> {
        let encoded = match &stored {
            Some(stored) => StoredRow::of(stored)?.encoded,
            None => &[],
        };
        let (digest, length) = (Digest::of_row_at(layout, &id.hash, encoded), encoded.len());
        let stored = stored.unwrap_or_default();
        Some(Self {
            start: (stored.len() - length).try_into().ok()?,
            stored,
            digest,
            decoded: None,
            generation: 0,
            epoch: 0,
        })
    }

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

    /// The same, shared.
    pub fn encoded(&self) -> Bytes {
        self.stored.slice(usize::from(self.start)..)
    }

    /// The key with its name, which is stored while anything in the row is live.
    pub fn name(&self) -> Option<Key> {
        Key::from_bytes(StoredRow::of(&self.stored)?.key)
    }

    fn has(&self, encoded: &[u8]) -> bool {
        std::ptr::eq(self.bytes(), encoded) || self.bytes() == encoded
    }

    fn is_current(&self, epoch: u32) -> bool {
        !self.stored.is_empty() || self.epoch == epoch
    }

    fn cost(&self) -> usize {
        OVERHEAD + self.stored.len()
    }
}

/// No client can predict the end of a key's hash, and no cursor shows it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Hashed(RowId);

impl Hash for Hashed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let end = self.0.hash.last_chunk().expect("it has 12 bytes");
        state.write_u64(u64::from_le_bytes(*end));
    }
}

#[derive(Default)]
struct Shard {
    slots: Map<Hashed, Slot>,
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
            epoch: 0,
            hits: 0,
            misses: 0,
        }
    }

    fn shard_of(&self, id: RowId) -> usize {
        usize::from(id.hash[4]) & (self.shards.len() - 1)
    }

    /// Looks without counting as a use.
    pub fn peek(&self, id: RowId) -> Option<&Slot> {
        let slot = self.shards[self.shard_of(id)].slots.get(&Hashed(id));
        slot.filter(|it| it.is_current(self.epoch))
    }

    fn peek_mut(&mut self, id: RowId) -> Option<&mut Slot> {
        let shard = self.shard_of(id);
        self.shards[shard].slots.get_mut(&Hashed(id))
    }

    /// Says whether there is such a slot.
    #[inline]
    fn touch(&mut self, id: RowId) -> bool {
        let shard = self.shard_of(id);
        let shard = &mut self.shards[shard];
        let Some(slot) = (shard.slots.get_mut(&Hashed(id))).filter(|it| it.is_current(self.epoch))
        else {
            return false;
        };
        self.hits += 1;
        if std::mem::replace(&mut slot.generation, shard.generation) != shard.generation {
            shard.old_bytes -= slot.cost();
            shard.young_bytes += slot.cost();
            shard.sweep_beyond(self.bytes_per_half);
        }
        true
    }

    pub fn put(&mut self, id: RowId, mut slot: Slot, decoded: Option<Arc<Row>>) {
        let shard = self.shard_of(id);
        let (shard, counted) = (&mut self.shards[shard], slot.cost().next_power_of_two());
        (slot.generation, slot.epoch, slot.decoded) = (shard.generation, self.epoch, decoded);
        let mut is_new = slot.decoded.is_some();
        shard.young_bytes += slot.cost();
        if let Some(stale) = shard.slots.insert(Hashed(id), slot) {
            is_new &= stale.decoded.is_none() || stale.cost().next_power_of_two() < counted;
            match stale.generation == shard.generation {
                true => shard.young_bytes -= stale.cost(),
                false => shard.old_bytes -= stale.cost(),
            }
        }
        shard.sweep_beyond(self.bytes_per_half);
        if is_new {
            self.count_decoded(id, counted);
        }
    }

    fn decode(&mut self, id: RowId) -> Result<(), Malformed> {
        if let Some(slot) = self.peek_mut(id).filter(|it| it.decoded.is_none()) {
            slot.decoded = Some(Arc::new(Row::decode(slot.bytes())?));
            let counted = slot.cost().next_power_of_two();
            self.count_decoded(id, counted);
        }
        Ok(())
    }

    fn count_decoded(&mut self, id: RowId, bytes: usize) {
        self.decoded_bytes += bytes;
        while (self.decoded.len() >= MAX_DECODED || self.decoded_bytes > MAX_DECODED_BYTES)
            && let Some((oldest, counted)) = self.decoded.pop_front()
        {
            self.decoded_bytes -= counted;
            if let Some(slot) = self.peek_mut(oldest).filter(|_| oldest != id) {
                slot.decoded = None;
            }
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
            (self.slots).retain(|_, slot| slot.generation == self.generation);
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
        if !self.is_open() {
            return Err(StoreUnavailable);
        }
        if !self.keys.touch(id) {
            let stored = self.staging.get(&layout::row_entry(id))?;
            let slot = Slot::of(&self.layout, id, stored)
                .ok_or_else(|| self.staging.damaged("a stored key cannot be decoded"))?;
            self.keys.misses += 1;
            self.keys.put(id, slot, None);
        }
        Ok(self.keys.peek(id).expect("a sweep spares what is young"))
    }

    /// All that is stored of a key's row, for one lookup.
    #[inline]
    pub fn slot(&mut self, key: impl Keyed) -> Result<&Slot, StoreUnavailable> {
        let id = self.id_of(key);
        if self.load_slot(id)?.decoded.is_none() && self.keys.decode(id).is_err() {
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
    /// `before` is the digest that it had. A row that is only being copied in is given no slot.
    pub(super) fn put_row(
        &mut self,
        (key, id): (&Key, RowId),
        before: Digest,
        row: Arc<Row>,
        is_in_use: bool,
    ) -> Digest {
        let name = row.has_contents().then_some(key);
        let stored = (!row.is_empty()).then(|| layout::stored_row(name, &row.encode()));
        let slot = Slot::of(&self.layout, id, stored.clone()).expect("it was just encoded");
        let (digest, position) = (slot.digest, layout::position_in(&id.hash));
        // A leaf that counted no row would pass for empty, and one too many does no harm until its survey.
        let is_counted = !self.unloading.note(id, digest) && before != Digest::EMPTY;
        let rows = i64::from(stored.is_some()) - i64::from(is_counted);
        (self.trees).update(id.partition, position, before ^ digest, rows);
        (self.staging).set(Bytes::copy_from_slice(&layout::row_entry(id)), stored);
        if is_in_use {
            self.keys.put(id, slot, Some(row));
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
    use cartwheel_ring::Partition;

    use super::*;

    fn id(number: usize) -> RowId {
        let hash = ((number as u128) << 32).to_le_bytes();
        RowId {
            partition: Partition(0),
            hash: *hash.first_chunk().unwrap(),
        }
    }

    fn slot(stored: impl Into<Bytes>) -> Slot {
        Slot {
            stored: stored.into(),
            digest: Digest(1),
            decoded: None,
            start: 0,
            generation: 0,
            epoch: 0,
        }
    }

    #[test]
    fn a_row_in_use_stays_while_others_pass_through_and_the_bytes_are_counted() {
        const BYTES: usize = 64 << 10;
        let mut keys = Keys::new(BYTES);
        keys.put(id(0), slot("hot"), None);
        for number in 1..20_000 {
            for rewritten in [number, number.max(40) - 39] {
                keys.put(id(rewritten), slot(vec![0; number % 1000]), None);
            }
            assert!(keys.touch(id(0)) && keys.peek(id(0)).unwrap().encoded() == "hot");
            let held = keys.shards.iter().flat_map(|shard| shard.slots.values());
            assert_eq!(keys.bytes(), held.map(Slot::cost).sum());
            assert!(keys.bytes() < BYTES + 2000);
        }
        assert!(keys.peek(id(1)).is_none());
    }

    #[test]
    fn few_rows_stay_decoded_however_they_grow() {
        let (mut keys, row) = (Keys::new(1 << 30), Arc::new(Row::default()));
        for (count, bytes) in [(3 * MAX_DECODED, 10), (100, 10), (100, 1 << 20)] {
            for number in 0..count {
                keys.put(id(number), slot(vec![0; bytes]), Some(row.clone()));
            }
            let slots = keys.shards.iter().flat_map(|shard| shard.slots.values());
            let decoded = Vec::from_iter(slots.filter(|it| it.decoded.is_some()).map(Slot::cost));
            assert!(
                decoded.len() <= MAX_DECODED && decoded.iter().sum::<usize>() <= MAX_DECODED_BYTES
            );
            assert!(keys.peek(id(count - 1)).unwrap().decoded.is_some());
        }
    }
}
