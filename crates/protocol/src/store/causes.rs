//! The deltas behind the latest changes to hints, and those that this node has lately merged.
//!
//! A hint is only the part of a row that a stand-in was sent, so its digest is that of no owner's row. But the owners in reach
//! were sent the same deltas. So a stand-in lists a change by its **causes**, the digests of those deltas, and an owner that has
//! merged them all fetches nothing. Its cursor says that it has whatever came before.
//!
//! It is all in memory. What has been forgotten costs a fetch.

use std::hash::Hash;

use cartwheel_ring::Space;
use smallvec::SmallVec;

use super::{Commit, Digest, Merged, Parcel, RowId, Store};
use crate::Map;

/// Some seconds of a busy node's deltas in an outage.
const GENERATION: usize = 28_000;

#[derive(Default)]
pub(super) struct Causes {
    /// One for each change in the batch that is filling.
    filling: Vec<(RowId, Option<Digest>)>,
    /// By the place of a commit. A row is left out unless each of its changes in that batch has a cause.
    logged: Lately<(u64, RowId), SmallVec<[Digest; 2]>>,
    /// With the batch that was filling.
    merged: Lately<Digest, u64>,
}

/// The last one or two generations of entries.
struct Lately<K, V>([Map<K, V>; 2]);

impl<K, V> Default for Lately<K, V> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Eq + Hash, V> Lately<K, V> {
    fn insert(&mut self, key: K, value: V) {
        if self.0[0].len() == GENERATION {
            self.0.swap(0, 1);
            self.0[0].clear();
        }
        self.0[0].insert(key, value);
    }

    fn get(&self, key: &K) -> Option<&V> {
        self.0.iter().find_map(|it| it.get(key))
    }
}

impl Causes {
    pub fn note_change(&mut self, row: RowId) {
        self.filling.push((row, None));
    }

    /// The batch that was filling has been logged, with each row in the commit at that place.
    pub fn commit(&mut self, place_of: impl Fn(RowId) -> u64) {
        if self.filling.iter().any(|(_, cause)| cause.is_some()) {
            self.filling.sort_unstable();
            for changes in self.filling.chunk_by(|a, b| a.0 == b.0) {
                if let Some(causes) = changes.iter().map(|(_, cause)| *cause).collect() {
                    let row = changes[0].0;
                    self.logged.insert((place_of(row), row), causes);
                }
            }
        }
        self.filling.clear();
    }
}

impl Store {
    /// To be called straight after merging a delta that its home has sent to a stand-in too.
    pub fn note_delta(&mut self, delta: &Parcel, merged: &Merged, is_hint: bool) {
        // An object's values are no part of a digest.
        if delta.key.space() != Space::Cart {
            return;
        }
        let digest = Digest::of_row(&self.layout, &self.nameless(&delta.key), &delta.row);
        if !is_hint {
            self.causes.merged.insert(digest, self.filling_batch());
        } else if merged.changed
            && !merged.had_collision
            && let Some((_, cause)) = self.causes.filling.last_mut()
        {
            *cause = Some(digest);
        }
    }

    /// The deltas that make up a row's change in a commit, if those are known.
    pub fn causes(&self, commit: Commit, row: RowId) -> Option<&[Digest]> {
        self.causes
            .logged
            .get(&(commit.place, row))
            .map(|it| &it[..])
    }

    /// Whether the row is known to have taken in this delta, and to have only grown since.
    pub fn has_lately_merged(&self, row: RowId, delta: Digest) -> bool {
        (self.causes.merged.get(&delta))
            .is_some_and(|batch| self.cursors.has_kept_all(row.partition, *batch))
    }
}
