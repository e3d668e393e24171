//! Recently used rows, encoded, with their digests.
//!
//! Each shard keeps two maps. Rows are put in the young one, or moved there when used; when it is full
//! the old one is dropped and the young one takes its place. That approximates least-recently-used
//! with no bookkeeping on a hit, and the shards keep each drop and each rehash short.

use bytes::Bytes;
use cartwheel_ring::Key;

use super::Digest;
use crate::Map;

const SHARDS: usize = 256;
/// What an entry costs beyond its bytes: its slot in a half-full map, and its allocation's header.
const OVERHEAD: usize = 208;

/// A row as it is stored. The digest is kept so that each version of a row is hashed only once.
#[derive(Clone)]
pub(super) struct Cached {
    pub encoded: Bytes,
    pub digest: Digest,
}

#[derive(Default)]
struct Half {
    rows: Map<Key, Cached>,
    bytes: usize,
}

#[derive(Default)]
struct Shard {
    young: Half,
    old: Half,
}

pub(super) struct Cache {
    shards: Vec<Shard>,
    bytes_per_half: usize,
    pub hits: u64,
    /// Counted by the store, once it has the row: a cold one is looked for more than once.
    pub misses: u64,
}

fn cost(key: &Key, row: &Cached) -> usize {
    OVERHEAD + key.as_bytes().len() + row.encoded.len()
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let shards = (bytes >> 18).clamp(1, SHARDS);
        let bytes_per_half = bytes / shards / 2;
        Self { shards: (0..shards).map(|_| Shard::default()).collect(), bytes_per_half, hits: 0, misses: 0 }
    }

    fn shard_of(&self, key: &Key) -> usize {
        (key.table_hash() as u32 % self.shards.len() as u32) as usize
    }

    /// Looks without counting as a use.
    pub fn peek(&self, key: &Key) -> Option<&Cached> {
        let shard = &self.shards[self.shard_of(key)];
        shard.young.rows.get(key).or_else(|| shard.old.rows.get(key))
    }

    pub fn get(&mut self, key: &Key) -> Option<Cached> {
        let shard = &self.shards[self.shard_of(key)];
        if let Some(row) = shard.young.rows.get(key) {
            self.hits += 1;
            return Some(row.clone());
        }
        let row = shard.old.rows.get(key).cloned()?;
        self.hits += 1;
        self.put(key, row.clone());
        Some(row)
    }

    pub fn put(&mut self, key: &Key, row: Cached) {
        let index = self.shard_of(key);
        let Shard { young, old } = &mut self.shards[index];
        young.bytes += cost(key, &row);
        if let Some(slot) = young.rows.get_mut(key) {
            young.bytes -= cost(key, &std::mem::replace(slot, row));
        } else {
            young.rows.insert(key.clone(), row);
            if let Some(stale) = old.rows.remove(key) {
                old.bytes -= cost(key, &stale);
            }
        }
        if young.bytes > self.bytes_per_half {
            std::mem::swap(young, old);
            young.rows.clear();
            young.bytes = 0;
        }
    }

    pub fn clear(&mut self) {
        self.shards.fill_with(Shard::default);
    }

    pub fn bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.young.bytes + shard.old.bytes).sum()
    }
}
