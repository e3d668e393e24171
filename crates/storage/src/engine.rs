//! RocksDB, set up for a node with one core.

use std::path::Path;

use bytes::Bytes;
use cartwheel_disk::{Batch, DiskError, Edit, Visitor};
use rocksdb::checkpoint::Checkpoint;
use rocksdb::{BlockBasedOptions, Cache, DB, DBCompressionType, DBRecoveryMode, ErrorKind, LogLevel};
use rocksdb::{ReadOptions, WriteBatch, WriteOptions};

use crate::directory::{create_private, failed};

/// Memory is taken as it is needed, up to these bounds.
#[derive(Debug, Clone)]
pub struct Options {
    /// Blocks of table files, with their indexes and filters.
    pub cache_bytes: usize,
    /// Recent writes, before they become a table file. A second buffer fills while one is written.
    pub write_buffer_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { cache_bytes: 128 << 20, write_buffer_bytes: 32 << 20 }
    }
}

pub(crate) struct Engine {
    db: DB,
    point_read: ReadOptions,
    synced: WriteOptions,
}

impl Engine {
    pub fn open(folder: &Path, options: &Options) -> Result<Self, DiskError> {
        create_private(folder).map_err(failed)?;
        let mut tables = BlockBasedOptions::default();
        tables.set_block_cache(&Cache::new_lru_cache(options.cache_bytes));
        tables.set_bloom_filter(10.0, false);
        let mut tuning = rocksdb::Options::default();
        tuning.create_if_missing(true);
        tuning.set_block_based_table_factory(&tables);
        tuning.set_write_buffer_size(options.write_buffer_bytes);
        tuning.set_compression_type(DBCompressionType::None);
        tuning.set_max_file_opening_threads(1);
        tuning.set_log_level(LogLevel::Warn);
        tuning.set_wal_recovery_mode(DBRecoveryMode::TolerateCorruptedTailRecords);
        let tuning = tuning.get_options_from_string("allow_fallocate=false").map_err(classify)?;
        let mut synced = WriteOptions::default();
        synced.set_sync(true);
        Ok(Self {
            db: DB::open(&tuning, folder).map_err(classify)?,
            point_read: ReadOptions::default(),
            synced,
        })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = self.db.get_pinned_opt(key, &self.point_read).map_err(classify)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    pub fn scan(&self, from: &[u8], until: Option<&[u8]>, visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        let mut bounds = ReadOptions::default();
        if let Some(until) = until {
            bounds.set_iterate_upper_bound(until);
        }
        let mut entries = self.db.raw_iterator_opt(bounds);
        entries.seek(from);
        while entries.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            entries.next();
        }
        entries.status().map_err(classify)
    }

    /// Returns the bytes written.
    pub fn commit(&self, batch: &Batch) -> Result<usize, DiskError> {
        let mut writes = WriteBatch::default();
        for edit in &batch.edits {
            match edit {
                Edit::Put { key, value } => writes.put(key, value),
                Edit::Delete { key } => writes.delete(key),
                Edit::DeleteRange { from, until } if from < until => writes.delete_range(from, until),
                Edit::DeleteRange { .. } => {}
            }
        }
        let bytes = writes.size_in_bytes();
        self.db.write_opt(writes, &self.synced).map_err(classify)?;
        Ok(bytes)
    }

    pub fn checkpoint(&self, folder: &Path) -> Result<(), DiskError> {
        Checkpoint::new(&self.db)
            .and_then(|checkpoint| checkpoint.create_checkpoint(folder))
            .map_err(classify)
    }

    pub fn property(&self, name: &str) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }
}

fn classify(error: rocksdb::Error) -> DiskError {
    match error.kind() {
        ErrorKind::Corruption => DiskError::Damaged(error.into_string()),
        _ => DiskError::Failed(error.into_string()),
    }
}
