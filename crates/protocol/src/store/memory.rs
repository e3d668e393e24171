//! A disk in memory, for the store's tests.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use cartwheel_disk::{Disk, DiskError, Edit, Fill, TryError, Visitor};
use cartwheel_ring::{ClusterHasher, Layout};

use super::{Commit, Store};

#[derive(Clone, Default)]
pub struct Memory(pub Arc<Mutex<BTreeMap<Vec<u8>, Bytes>>>);

impl Disk for Memory {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        Ok(self.get(key)?)
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        Ok(self.scan(from, until, visit)?)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.0.lock().unwrap().get(key).cloned())
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        let entries = self.0.lock().unwrap();
        _ = (entries.range(from.to_vec()..until.to_vec())).try_for_each(|(key, it)| visit(key, it));
        Ok(())
    }

    fn fill(&self, fill: &Fill) -> Result<(), DiskError> {
        let notes = fill.notes.iter().map(|key| (*key, &[][..]));
        for (key, value) in fill.entries.iter().copied().chain(notes) {
            if (fill.is_wanted)() {
                (self.entries().entry(key.into())).or_insert(Bytes::copy_from_slice(value));
            }
        }
        Ok(())
    }

    fn is_salvaged(&self) -> bool {
        false
    }
}

impl Memory {
    pub fn open(&self) -> Store {
        let layout = Layout {
            datacenters: vec!["east".into()],
            replicas_per_dc: 1,
            partitions: 1,
            hasher: ClusterHasher::new([7; 16]),
        };
        let mut store = Store::new(layout, 0);
        store.adopt(
            store
                .recovery(0, crate::message::Id(1))
                .run(Box::new(self.clone())),
        );
        store
    }

    pub fn entries(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Bytes>> {
        self.0.lock().unwrap()
    }

    /// Another disk with the same entries.
    pub fn copy(&self) -> Self {
        Self(Arc::new(self.entries().clone().into()))
    }

    /// Syncs a batch, whose commit has this name.
    pub fn sync(&self, store: &mut Store, name: u64) -> Commit {
        store.force_batch();
        self.apply(store.take_batch(|| name).unwrap().edits);
        store.batch_synced();
        store.head().unwrap()
    }

    pub fn apply(&self, edits: Vec<Edit>) {
        let mut entries = self.0.lock().unwrap();
        for edit in edits {
            match edit {
                Edit::Put { key, value } => _ = entries.insert(key.into(), value),
                Edit::Delete { key } => _ = entries.remove(&key[..]),
                Edit::DeleteRange { from, until } => {
                    entries.retain(|key, _| *key < from || *key >= until)
                }
            }
        }
    }
}
