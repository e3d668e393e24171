//! The challenger, behind the same seam.

use std::path::Path;

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, DiskError, Edit, Visitor};
use cartwheel_storage::Options;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};

pub struct Fjall {
    entries: Keyspace,
    db: Database,
}

impl super::Engine for Fjall {
    fn open(dir: &Path) -> Self {
        let memory = Options { cache_bytes: 128 << 20, ..Options::default() };
        let db =
            Database::builder(dir).cache_size(memory.cache_bytes as u64).worker_threads(2).open().unwrap();
        let options = || KeyspaceCreateOptions::default().max_memtable_size(memory.write_buffer_bytes as u64);
        Self { entries: db.keyspace("entries", options).unwrap(), db }
    }

    fn write(&self, batch: &Batch) {
        let mut writes = self.db.batch().durability(Some(PersistMode::SyncData));
        for edit in &batch.edits {
            match edit {
                Edit::Put { key, value } => writes.insert(&self.entries, &key[..], &value[..]),
                Edit::Delete { key } => writes.remove(&self.entries, &key[..]),
                // fjall has no range deletes.
                Edit::DeleteRange { from, until } => {
                    for entry in self.entries.range(&from[..]..&until[..]) {
                        writes.remove(&self.entries, entry.key().unwrap());
                    }
                }
            }
        }
        writes.commit().unwrap();
    }
}

impl Disk for Fjall {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.entries.get(key).map_err(failed)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        for entry in self.entries.range(from..until) {
            let (key, value) = entry.into_inner().map_err(failed)?;
            if visit(&key, &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn is_salvaged(&self) -> bool {
        false
    }
}

fn failed(error: fjall::Error) -> DiskError {
    DiskError::Failed(error.to_string())
}
