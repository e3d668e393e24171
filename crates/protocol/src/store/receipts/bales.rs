//! Entries by id that came in bulk, and have yet to be filed one by one.
//!
//! An entry of its own costs a receipt most of what it costs at all, and a heal brings a node hundreds of thousands while readers wait.
//! So the new ones of a large parcel are stored together as a **bale**, which stays in memory too and is searched there. Bales are
//! undone as the node has time. An id in a bale has no other entry in that generation, so that takes no lookups.

use std::collections::BTreeMap;

use bytes::Bytes;
use cartwheel_ring::Partition;
use fixedbitset::FixedBitSet;

use crate::idempotency::IdempotencyId;
use crate::store::{Store, StoreUnavailable, layout};

/// Fewer are filed at once.
pub(super) const LEAST_IN_BALE: usize = if cfg!(test) { 2 } else { 32 };
/// About two milliseconds of work.
const UNDONE_AT_A_BEAT: usize = 1024;
const SIEVE_BITS: usize = 32;

/// A generation, a partition and the first id.
type Name = (u32, Partition, IdempotencyId);

/// Each id with its entry's value, in order.
#[derive(Default)]
pub(super) struct Baling(Vec<u8>);

struct Bale {
    stored: Bytes,
    /// The first bytes of each id, and where its record begins.
    index: Vec<(u32, u32)>,
    /// A bit for each of those. A busy cart has hundreds of bales, and this spares nearly all of them a search.
    sieve: FixedBitSet,
}

pub(in crate::store) struct Bales {
    all: BTreeMap<Name, Bale>,
    bytes: usize,
    /// Beyond this, receipts are filed at once.
    most_bytes: usize,
}

impl Baling {
    pub fn add(&mut self, id: IdempotencyId, value: &[u8]) {
        postcard::to_io(&(id, value), &mut self.0).expect("it can be written to memory");
    }
}

fn prefix(IdempotencyId([a, b, c, d, ..]): IdempotencyId) -> u32 {
    u32::from_be_bytes([a, b, c, d])
}

impl Bale {
    fn new(stored: Bytes) -> Option<Self> {
        let (mut index, mut rest) = (Vec::new(), &stored[..]);
        while !rest.is_empty() {
            let ((id, _), later) = postcard::take_from_bytes::<(_, &[u8])>(rest).ok()?;
            index.push((prefix(id), (stored.len() - rest.len()) as u32));
            rest = later;
        }
        index.shrink_to_fit();
        let mut sieve = FixedBitSet::with_capacity(SIEVE_BITS * index.len());
        (index.iter()).for_each(|it| sieve.insert(it.0 as usize % (SIEVE_BITS * index.len())));
        (!index.is_empty()).then_some(Self {
            stored,
            index,
            sieve,
        })
    }

    fn records_from(&self, place: usize) -> impl Iterator<Item = (IdempotencyId, &[u8])> {
        let record = |start: u32| postcard::from_bytes(&self.stored[start as usize..]);
        (self.index[place..].iter()).map(move |it| record(it.1).expect("it has been decoded"))
    }

    fn get(&self, id: IdempotencyId) -> Option<&[u8]> {
        (self.sieve.contains(prefix(id) as usize % self.sieve.len())).then_some(())?;
        let first = self.index.partition_point(|it| it.0 < prefix(id));
        let alike = self.index[first..]
            .iter()
            .take_while(|it| it.0 == prefix(id));
        let mut records = self.records_from(first).take(alike.count());
        Some(records.find(|it| it.0 == id)?.1)
    }

    fn bytes(&self) -> usize {
        2 * size_of::<(Name, Self)>()
            + self.stored.len()
            + size_of_val(&self.index[..])
            + self.sieve.len() / 8
    }
}

impl Bales {
    pub fn new(most_bytes: usize) -> Self {
        Self {
            all: BTreeMap::new(),
            bytes: 0,
            most_bytes: most_bytes.max(64 << 10),
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.most_bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn has_room(&self) -> bool {
        self.bytes < self.most_bytes
    }

    pub(super) fn get(&self, name @ (generation, partition, id): Name) -> Option<(Name, &[u8])> {
        let mut bales = self
            .all
            .range((generation, partition, IdempotencyId([0; 12]))..=name);
        bales.find_map(|(name, bale)| Some((*name, bale.get(id)?)))
    }

    pub(super) fn drop_before(&mut self, generation: u32) {
        self.all.retain(|name, _| name.0 >= generation);
        self.bytes = self.all.values().map(Bale::bytes).sum();
    }

    fn insert(&mut self, generation: u32, partition: Partition, bale: Bale) -> Name {
        let (first, _) = bale.records_from(0).next().expect("no bale is empty");
        self.bytes += bale.bytes();
        self.all.insert((generation, partition, first), bale);
        (generation, partition, first)
    }
}

impl Store {
    /// The filters must have been made.
    pub(super) fn restore_bales(&mut self) -> Result<(), StoreUnavailable> {
        self.staging.scan_all(layout::BALES, |entry, stored| {
            let (generation, partition) = layout::parts_of_bale(entry)?;
            let bale = Bale::new(Bytes::copy_from_slice(stored))?;
            let mut filters = self.age.kept().zip(&mut self.filters.kept);
            if let Some((_, Some(filter))) = filters.find(|it| it.0 == generation) {
                bale.records_from(0).for_each(|(id, _)| filter.add(id));
            }
            self.bales.insert(generation, partition, bale);
            Some(())
        })
    }

    pub(super) fn store_bale(&mut self, partition: Partition, Baling(records): Baling) {
        let stored = Bytes::from(records.into_boxed_slice());
        if let Some(bale) = Bale::new(stored.clone()) {
            let (generation, _, first) = self.bales.insert(self.age.generation(), partition, bale);
            (self.staging).set(layout::bale(generation, partition, first), Some(stored));
        }
    }

    /// Says how many entries it had.
    pub(super) fn undo_bale(&mut self, name @ (generation, partition, first): Name) -> usize {
        let bale = self
            .bales
            .all
            .remove(&name)
            .expect("it has just been found");
        self.bales.bytes -= bale.bytes();
        for (id, value) in bale.records_from(0) {
            (self.staging).set_copy(&layout::attempts(generation, partition, id), Some(value));
        }
        (self.staging).set(layout::bale(generation, partition, first), None);
        bale.index.len()
    }

    /// To be called at each beat. A node that is short of time leaves them while they take less than half their room.
    pub fn undo_bales(&mut self, is_strained: bool) {
        let (mut undone, least) = (0, usize::from(is_strained) * self.bales.most_bytes / 2);
        while undone < UNDONE_AT_A_BEAT
            && self.bales.bytes >= least
            && let Some((&name, _)) = self.bales.all.first_key_value()
            && self.has_room()
            && self.has_room_for_bulk()
        {
            undone += self.undo_bale(name);
        }
    }
}
