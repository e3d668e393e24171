//! Recently used rows, encoded, with their digests.
//!
//! A row is *young* if it has been used in its shard's present generation. When the young rows fill half of the shard,
//! the others are dropped and a new generation begins. That approximates least-recently-used with no list to keep in
//! order, and the shards keep each sweep and each rehash short.
//!
//! Most rows are not in the processor's caches, so a lookup costs what it must follow in memory: the table, and then
//! the row's bytes if the caller needs them.

use std::collections::hash_map;

use bytes::Bytes;
use cartwheel_ring::Key;

use super::Digest;
use crate::Map;

const SHARDS: usize = 256;
/// What an entry costs beyond its bytes: its slot in a half-full map, and its allocation's header.
const OVERHEAD: usize = 208;
/// A row of up to this length is copied into and out of the cache. Sharing it would need a reference count, which
/// lies elsewhere in memory and takes longer to fetch than the row takes to copy.
pub(super) const SHORT_ROW_BYTES: usize = 512;

/// A row as it is stored. The digest is kept so that each version of a row is hashed only once.
pub(super) struct Cached {
    encoded: Bytes,
    pub digest: Digest,
    /// When it was last used. Only the present generation and the one before occur.
    generation: u8,
}

impl Cached {
    pub fn encoded(&self) -> Bytes {
        share_or_copy(&self.encoded)
    }

    pub fn is(&self, encoded: &[u8]) -> bool {
        is_same_row(&self.encoded, encoded)
    }
}

/// Whether two rows are known to be equal, without the time that comparing long ones would take.
pub(super) fn is_same_row(a: &[u8], b: &[u8]) -> bool {
    if a.len() <= SHORT_ROW_BYTES {
        a == b
    } else {
        std::ptr::eq(a, b)
    }
}

fn share_or_copy(row: &Bytes) -> Bytes {
    if row.len() <= SHORT_ROW_BYTES {
        Bytes::copy_from_slice(row)
    } else {
        row.clone()
    }
}

#[derive(Default)]
struct Shard {
    rows: Map<Key, Cached>,
    generation: u8,
    young_bytes: usize,
    old_bytes: usize,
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
        let shards = 1 << (bytes >> 18).clamp(1, SHARDS).ilog2();
        let bytes_per_half = bytes / shards / 2;
        Self {
            shards: (0..shards).map(|_| Shard::default()).collect(),
            bytes_per_half,
            hits: 0,
            misses: 0,
        }
    }

    fn shard_of(&self, key: &Key) -> usize {
        key.table_hash() as usize & (self.shards.len() - 1)
    }

    /// Looks without counting as a use.
    pub fn peek(&self, key: &Key) -> Option<&Cached> {
        self.shards[self.shard_of(key)].rows.get(key)
    }

    /// Gives what `part` takes from the row.
    pub fn get<T>(&mut self, key: &Key, part: impl FnOnce(&Cached) -> T) -> Option<T> {
        let index = self.shard_of(key);
        let shard = &mut self.shards[index];
        let row = shard.rows.get_mut(key)?;
        let part = part(row);
        self.hits += 1;
        if row.generation != shard.generation {
            row.generation = shard.generation;
            shard.old_bytes -= cost(key, row);
            shard.young_bytes += cost(key, row);
            shard.sweep_beyond(self.bytes_per_half);
        }
        Some(part)
    }

    pub fn put(&mut self, key: &Key, encoded: &Bytes, digest: Digest) {
        let index = self.shard_of(key);
        let shard = &mut self.shards[index];
        let row = Cached {
            encoded: share_or_copy(encoded),
            digest,
            generation: shard.generation,
        };
        shard.young_bytes += cost(key, &row);
        match shard.rows.entry(key.clone()) {
            hash_map::Entry::Vacant(slot) => _ = slot.insert(row),
            hash_map::Entry::Occupied(mut slot) => match slot.insert(row) {
                stale if stale.generation == shard.generation => {
                    shard.young_bytes -= cost(key, &stale)
                }
                stale => shard.old_bytes -= cost(key, &stale),
            },
        }
        shard.sweep_beyond(self.bytes_per_half);
    }

    pub fn clear(&mut self) {
        self.shards.fill_with(Shard::default);
    }

    pub fn bytes(&self) -> usize {
        self.shards
            .iter()
            .map(|shard| shard.young_bytes + shard.old_bytes)
            .sum()
    }
}

impl Shard {
    /// Drops the old rows and begins a new generation, if the young ones take more than this.
    fn sweep_beyond(&mut self, bytes: usize) {
        if self.young_bytes > bytes {
            self.rows.retain(|_, row| row.generation == self.generation);
            self.old_bytes = std::mem::take(&mut self.young_bytes);
            self.generation = self.generation.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::Space;

    use super::*;

    #[test]
    fn a_row_in_use_stays_while_others_pass_through_and_the_bytes_are_counted() {
        const BYTES: usize = 64 << 10;
        let mut cache = Cache::new(BYTES);
        let key = |number: usize| Key::new(Space::Cart, &number.to_be_bytes()).unwrap();
        cache.put(&key(0), &"hot".into(), Digest(1));
        for number in 1..20_000 {
            for rewritten in [number, number.max(40) - 39] {
                cache.put(&key(rewritten), &vec![0; number % 1000].into(), Digest(2));
            }
            assert_eq!(cache.get(&key(0), Cached::encoded).unwrap(), "hot");
            let held = cache
                .shards
                .iter()
                .flat_map(|shard| &shard.rows)
                .map(|(key, row)| cost(key, row));
            assert_eq!(cache.bytes(), held.sum());
            assert!(cache.bytes() < BYTES + 2000);
        }
        assert!(cache.peek(&key(1)).is_none());
    }
}
