//! RocksDB, as a keeper of sorted tables: it takes whole buffers, and keeps no log of its own.

use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cartwheel_disk::{DiskError, TryError, Visitor};
use parking_lot::Mutex;
use rocksdb::checkpoint::Checkpoint;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ChecksumType, DB, DBCompressionType,
    DataBlockIndexType, Env, ErrorKind, IngestExternalFileOptions, LogLevel, ReadOptions, ReadTier,
    SstFileWriter, WriteBatch,
};

use rustix::io::Errno;

use crate::buffer::{Buffer, Change, Scanned};
use crate::engine::Options;
use crate::files::{self, failed};
use crate::inventory::{self, is_table};
use crate::seal::Sealer;
use crate::table_file;

/// The empty key is ours. It holds the [`Mark`].
pub const MARK_KEY: &[u8] = b"";

/// At this niceness a background thread gets the idle time, and a twentieth of a core that has none. If that is too little, the node
/// [leaves it more](crate::Storage::is_behind). See `journal/flushes-in-idle-time.md`.
const BACKGROUND_NICENESS: i32 = 13;

/// Each of these tables costs every read a look at its filter.
const MAX_UNCOMPACTED_TABLES: u64 = 24;
/// Compaction may owe as many bytes as the tables have, and this many more.
const SPARE_DEBT_BYTES: u64 = 16 << 30;
/// Compaction that has once failed, is too far behind, and does nothing for this long, has not recovered.
const COMPACTION_PATIENCE: Duration = Duration::from_secs(2);

/// The cache has room for indexes and filters of this share of the tables. That is twice what carts need, since half of it may go to
/// other blocks.
const TABLE_BYTES_PER_INDEX_BYTE: u64 = 48;
const INDEX_BYTES_PER_ENTRY: u64 = 4;

/// That is 250 GB of them. They never take over an eighth of the descriptors that the process may have.
const MAX_OPEN_TABLES: u64 = 4096;

/// A scan that has to step over more deleted entries in a row than this is made on another thread.
const MAX_SKIPPED_DELETES: u64 = 4096;

/// How far into the log the tables reach. It is written atomically with each buffer.
#[derive(Debug, Clone, Copy, Default)]
pub struct Mark {
    pub last_commit: u64,
    pub salvaged: bool,
}

impl Mark {
    fn encode(self) -> Vec<u8> {
        [&self.last_commit.to_le_bytes()[..], &[self.salvaged.into()]].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (last_commit, &[salvaged]) = bytes.split_first_chunk()? else {
            return None;
        };
        Some(Self {
            last_commit: u64::from_le_bytes(*last_commit),
            salvaged: salvaged != 0,
        })
    }
}

pub struct Tables {
    pub(crate) db: DB,
    cache: Cache,
    options: Options,
    waiting: ReadOptions,
    never_waiting: ReadOptions,
    /// RocksDB's count of changes when the inventory was last written. `None` until it has been.
    inventoried: Mutex<Option<u64>>,
    sealer: Mutex<Sealer>,
}

impl Drop for Tables {
    fn drop(&mut self) {
        // Tables that were only read have written no inventory, and must not.
        if self.inventoried.get_mut().is_some() {
            self.db.cancel_all_background_work(true);
            _ = self.take_inventory();
        }
    }
}

impl Tables {
    pub fn create(folder: &Path, options: &Options) -> Result<Self, DiskError> {
        Self::around(options, |mut tuning| {
            tuning.create_if_missing(true);
            DB::open(&tuning, folder).map_err(classify)
        })
    }

    pub fn open(folder: &Path, options: &Options) -> Result<Self, DiskError> {
        Self::around(options, |tuning| {
            DB::open(&tuning, folder).map_err(|error| classify_opening(folder, error))
        })
    }

    /// Changes nothing. A real open deletes the tables that the manifest does not list, and takes a
    /// manifest that was cut short for a whole one.
    pub fn open_read_only(folder: &Path, options: &Options) -> Result<Self, DiskError> {
        Self::around(options, |tuning| open_sealed(&tuning, folder))
    }

    /// The same, though tables may be missing. A read that needs one fails and names it, and succeeds once it is there.
    pub fn open_incomplete(folder: &Path, options: &Options) -> Result<Self, DiskError> {
        Self::around(options, |mut tuning| {
            tuning.set_paranoid_checks(false);
            open_sealed(&tuning, folder)
        })
    }

    pub fn mark(&self) -> Result<Mark, DiskError> {
        let mark = self.db.get_pinned(MARK_KEY).map_err(classify)?;
        mark.and_then(|mark| Mark::decode(&mark))
            .ok_or_else(|| DiskError::Damaged("the tables have no mark".into()))
    }

    fn around(
        options: &Options,
        open: impl FnOnce(rocksdb::Options) -> Result<DB, DiskError>,
    ) -> Result<Self, DiskError> {
        let cache = Cache::new_lru_cache(options.cache_bytes);
        let tables = Self {
            db: open(tuning(options, &cache)?)?,
            cache,
            options: options.clone(),
            waiting: ReadOptions::default(),
            never_waiting: never_waiting(),
            inventoried: Mutex::default(),
            sealer: Mutex::default(),
        };
        tables.size_cache();
        Ok(tables)
    }

    fn size_cache(&self) {
        let for_entries = INDEX_BYTES_PER_ENTRY * self.property("rocksdb.estimate-num-keys");
        let wanted = for_entries.max(self.bytes() / TABLE_BYTES_PER_INDEX_BYTE) as usize;
        (self.cache.clone())
            .set_capacity(self.options.cache_bytes + wanted.min(self.options.index_bytes));
    }

    pub fn bytes(&self) -> u64 {
        self.property("rocksdb.live-sst-files-size")
    }

    /// The room that compaction has taken for now: tables that are not in use yet, or not deleted yet.
    pub fn passing_bytes(&self) -> u64 {
        let tables = files::list(self.db.path(), is_table).unwrap_or_default();
        let found = tables.iter().filter_map(|table| table.metadata().ok());
        let bytes: u64 = found.map(|table| table.len()).sum();
        bytes.saturating_sub(self.bytes())
    }

    /// Whether a backup has a hard link to some table. Compacting that one takes room, and gives none back.
    pub fn are_shared(&self) -> bool {
        let tables = files::list(self.db.path(), is_table).unwrap_or_default();
        (tables.iter()).any(|table| table.metadata().is_ok_and(|it| it.nlink() > 1))
    }

    /// Has every table compacted down to the oldest level now, or else only once it is old.
    pub fn hurry_compaction(&self, hurries: bool) -> Result<(), DiskError> {
        let age = if hurries {
            1
        } else {
            seconds_until_old(&self.options)
        };
        (self.db.set_options(&[("ttl", &age.to_string())])).map_err(classify)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.get_with(&self.waiting, key).map_err(classify)
    }

    /// Filters are in the cache, so this answers for nearly every absent key.
    pub fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        self.get_with(&self.never_waiting, key)
            .map_err(classify_try)
    }

    pub fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Scanned {
        self.scan_with(ReadOptions::default(), from, until, visit)
            .map_err(classify)
    }

    pub fn scan_in_bulk(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Scanned {
        self.scan_with(in_bulk(), from, until, visit)
            .map_err(classify)
    }

    pub fn try_scan(
        &self,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Scanned<TryError> {
        self.scan_with(never_waiting(), from, until, visit)
            .map_err(classify_try)
    }

    fn get_with(&self, options: &ReadOptions, key: &[u8]) -> Result<Option<Bytes>, rocksdb::Error> {
        let value = self.db.get_pinned_opt(key, options)?;
        Ok(value
            .filter(|_| key != MARK_KEY)
            .map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan_with(
        &self,
        mut bounds: ReadOptions,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Scanned<rocksdb::Error> {
        bounds.set_iterate_upper_bound(until);
        let mut entries = self.db.raw_iterator_opt(bounds);
        entries.seek(if from == MARK_KEY { &[0] } else { from });
        while let Some((key, value)) = entries.item() {
            if visit(key, value).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            entries.next();
        }
        entries.status().map(ControlFlow::Continue)
    }

    /// Opens each table, and so brings its index and filter into the cache, which the first read of it would have to wait for.
    /// Trouble is left for that read to find.
    pub fn load_indexes(&self, is_closing: &AtomicBool) {
        let files = self.db.live_files().unwrap_or_default();
        for file in files.iter().take_while(|_| !is_closing.load(Relaxed)) {
            self.db
                .raw_iterator()
                .seek(file.start_key.as_deref().unwrap_or_default());
        }
    }

    /// Writes a buffer as one synced table. Readers and backups see all of it or none.
    pub fn flush(&self, buffer: &Buffer, mark: Option<Mark>) -> Result<(), DiskError> {
        let mut batch = WriteBatch::with_capacity_bytes(buffer.bytes());
        for change in buffer.changes() {
            match change {
                Change::Put { key, value } => batch.put(key, value),
                // A key that came and went within one buffer needs no tombstone, and many tombstones force a
                // compaction. The filters can nearly always tell that a key is absent.
                Change::Delete { key } if matches!(self.try_get(key), Ok(None)) => {}
                Change::Delete { key } => batch.delete(key),
                Change::DeleteRange { from, until } => batch.delete_range(from, until),
            }
        }
        if let Some(mark) = mark {
            batch.put(MARK_KEY, mark.encode());
        }
        self.db
            .write_without_wal(batch)
            .and_then(|()| self.db.flush())
            .map_err(classify)?;
        self.size_cache();
        self.take_inventory()
    }

    /// Writes the [`inventory`], if the tables have changed.
    pub fn take_inventory(&self) -> Result<(), DiskError> {
        let mut inventoried = self.inventoried.lock();
        let version = Some(self.property("rocksdb.current-super-version-number"));
        if *inventoried != version {
            let last_commit = self.last_commit();
            let tables = self.files()?.into_iter().map(|(path, _)| path);
            let seal = self.sealer.lock().seal(self.db.path()).map_err(failed)?;
            inventory::write(self.db.path(), last_commit, tables, seal).map_err(failed)?;
            *inventoried = version;
        }
        Ok(())
    }

    /// Zero if there is no mark yet, or it cannot be read. An inventory that claims too little is safe.
    fn last_commit(&self) -> u64 {
        self.mark().map_or(0, |mark| mark.last_commit)
    }

    pub fn folder(&self) -> &Path {
        self.db.path()
    }

    /// Writes sorted entries as a table, for [`Self::ingest`].
    pub fn write_table(&self, path: &Path, entries: &[(&[u8], &[u8])]) -> Result<(), DiskError> {
        let tuning = tuning(&self.options, &self.cache)?;
        let mut table = SstFileWriter::create(&tuning);
        table
            .open(path)
            .and_then(|()| (entries.iter()).try_for_each(|(key, value)| table.put(key, value)))
            .and_then(|()| table.finish())
            .map_err(classify)
    }

    pub fn ingest(&self, paths: &[PathBuf]) -> Result<(), DiskError> {
        let mut by_moving = IngestExternalFileOptions::default();
        by_moving.set_move_files(true);
        (self
            .db
            .ingest_external_file_opts(&by_moving, paths.to_vec()))
        .map_err(classify)?;
        self.size_cache();
        self.take_inventory()
    }

    /// Whether compaction is two thirds of the way to holding flushes up.
    pub fn is_compaction_behind(&self) -> bool {
        let debt = self.property("rocksdb.estimate-pending-compaction-bytes");
        self.property("rocksdb.num-files-at-level0") >= MAX_UNCOMPACTED_TABLES / 3 * 2
            || debt > (self.bytes() + SPARE_DEBT_BYTES) / 3 * 2
    }

    /// Waits while compaction is too far behind to take another flush.
    ///
    /// RocksDB's own stalls are turned off, because on a full disk they never end.
    pub fn wait_for_compaction(&self) -> Result<(), DiskError> {
        let debt = || self.property("rocksdb.estimate-pending-compaction-bytes");
        let errors = || self.property("rocksdb.background-errors");
        let (earlier_errors, mut at_work) = (errors(), Instant::now());
        while self.property("rocksdb.num-files-at-level0") >= MAX_UNCOMPACTED_TABLES
            || debt() > self.bytes() + SPARE_DEBT_BYTES
        {
            if earlier_errors == 0 || self.property("rocksdb.num-running-compactions") > 0 {
                at_work = Instant::now();
            }
            // The count of errors only grows, so the earlier ones may be long over.
            if errors() > earlier_errors || at_work.elapsed() > COMPACTION_PATIENCE {
                return Err(DiskError::Failed(
                    "compaction keeps failing: is the disk full?".into(),
                ));
            }
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Copies the tables to a new folder, by hard links where it can.
    pub fn copy_to(&self, folder: &Path) -> Result<(), DiskError> {
        Checkpoint::new(&self.db)
            .and_then(|checkpoint| checkpoint.create_checkpoint(folder))
            .map_err(classify)?;
        let seal = Sealer::default().seal(folder).map_err(failed)?;
        files::list(folder, is_table)
            .and_then(|tables| inventory::write(folder, self.last_commit(), tables, seal))
            .map_err(failed)
    }

    /// The table files in use, with their sizes.
    pub fn files(&self) -> Result<Vec<(PathBuf, usize)>, DiskError> {
        let files = self.db.live_files().map_err(classify)?;
        Ok(files
            .iter()
            .map(|file| {
                (
                    self.db.path().join(file.name.trim_start_matches('/')),
                    file.size,
                )
            })
            .collect())
    }

    pub fn property(&self, name: &str) -> u64 {
        self.db
            .property_value(name)
            .ok()
            .flatten()
            .and_then(|value| value.parse().ok())
            .unwrap_or(0)
    }
}

/// Opens them to be read, unless the manifest has lost something since the inventory was taken.
fn open_sealed(tuning: &rocksdb::Options, folder: &Path) -> Result<DB, DiskError> {
    let db = DB::open_for_read_only(tuning, folder, false)
        .map_err(|error| classify_opening(folder, error))?;
    match inventory::read(folder).and_then(|it| it.seal) {
        Some(seal) if seal.is_broken_in(folder).map_err(failed)? => Err(DiskError::Damaged(
            "the manifest of the tables is cut short or altered".into(),
        )),
        _ => Ok(db),
    }
}

/// Makes the calling thread, and those it starts, give way to requests.
pub fn give_way() {
    // Linux keeps a niceness for each thread. A refusal only means that we are nicer already.
    let _ =
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICENESS);
}

/// `journal/storage-engine.md` has the measurements behind these.
fn tuning(options: &Options, cache: &Cache) -> Result<rocksdb::Options, DiskError> {
    let mut tuning = rocksdb::Options::default();
    tuning.set_env(&background_threads()?);
    tuning.set_block_based_table_factory(&table_format(cache));
    tuning.set_max_background_jobs(2);
    tuning.set_max_file_opening_threads(1);
    // With a limit, the start does not wait for every table to be opened. See `load_indexes`.
    let descriptors = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    tuning.set_max_open_files(
        descriptors.map_or(MAX_OPEN_TABLES, |it| MAX_OPEN_TABLES.min(it / 8)) as i32,
    );

    // A buffer arrives sorted and from one thread, so each insert starts where the last one ended.
    tuning.set_allow_concurrent_memtable_write(false);
    tuning.set_write_buffer_size(4 * options.write_buffer_bytes);

    // See `wait_for_compaction`.
    tuning.set_level_zero_slowdown_writes_trigger(i32::MAX);
    tuning.set_level_zero_stop_writes_trigger(i32::MAX);
    tuning.set_soft_pending_compaction_bytes_limit(0);
    tuning.set_hard_pending_compaction_bytes_limit(0);

    tuning.set_level_zero_file_num_compaction_trigger(8);
    tuning.set_max_bytes_for_level_base(8 * options.write_buffer_bytes as u64);
    // Young data is rewritten too soon to be worth compressing.
    tuning.set_compression_per_level(&[
        DBCompressionType::None,
        DBCompressionType::None,
        DBCompressionType::Lz4,
    ]);
    // Handed-off hints leave runs of tombstones that every later scan would have to step over.
    tuning.add_compact_on_deletion_collector_factory(16_384, 8_192, 0.0);
    // A table this old is compacted level by level, until it has met every older value of its keys.
    tuning.set_ttl(seconds_until_old(options));
    // Written out as they go, tables do not hold up the log's syncs with one big one at their end.
    tuning.set_bytes_per_sync(1 << 20);

    tuning.set_log_level(LogLevel::Warn);
    tuning.set_keep_log_file_num(2);
    tuning.set_max_log_file_size(1 << 20);
    tuning.set_stats_dump_period_sec(0);
    tuning.set_stats_persist_period_sec(0);
    // Without the last, whichever reader lets go of an old table deletes its file.
    tuning
        .get_options_from_string(
            "allow_fallocate=false;avoid_flush_during_shutdown=true;avoid_unnecessary_blocking_io=true",
        )
        .map_err(classify)
}

fn table_format(cache: &Cache) -> BlockBasedOptions {
    let mut format = BlockBasedOptions::default();
    // These four are what `table_file` reads.
    format.set_format_version(table_file::FORMAT_VERSION);
    format.set_block_restart_interval(table_file::RESTART_INTERVAL as i32);
    format.set_checksum_type(ChecksumType::XXH3);
    format.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);

    // Indexes and filters are cut into blocks, so that one which the cache lacks costs a small read. Every read looks at those of the
    // newest tables, which therefore stay.
    format.set_bloom_filter(10.0, false);
    format.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    format.set_partition_filters(true);
    format.set_cache_index_and_filter_blocks(true);
    format.set_pin_l0_filter_and_index_blocks_in_cache(true);
    format.set_block_cache(cache);
    format
}

fn seconds_until_old(options: &Options) -> u64 {
    (options.erase_within.as_secs() / 2).max(1)
}

/// One thread to flush and one to compact, for the whole process. They inherit their niceness.
fn background_threads() -> Result<Env, DiskError> {
    let mut env = Env::new().map_err(classify)?;
    thread::scope(|threads| {
        threads.spawn(|| {
            give_way();
            env.set_high_priority_background_threads(1);
            env.set_low_priority_background_threads(1);
        });
    });
    Ok(env)
}

/// Pushes no client's block out of the cache.
pub fn in_bulk() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}

/// Neither opens a table nor reads a block, not even from the page cache, which cannot be asked without risk.
fn never_waiting() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(ReadTier::BlockCache);
    options.set_max_skippable_internal_keys(MAX_SKIPPED_DELETES);
    options
}

fn classify_try(error: rocksdb::Error) -> TryError {
    if error.kind() == ErrorKind::Incomplete {
        TryError::WouldWait
    } else {
        classify(error).into()
    }
}

/// RocksDB takes a folder that has lost its `CURRENT` for a mistake in its arguments.
fn classify_opening(folder: &Path, error: rocksdb::Error) -> DiskError {
    match folder.join("CURRENT").try_exists() {
        Ok(false) => DiskError::Damaged(error.into_string()),
        _ => classify(error),
    }
}

/// Its C interface gives only text. The words for the system's own error are asked of the same C library that it asks.
pub fn classify(error: rocksdb::Error) -> DiskError {
    let says = |words: &str| error.as_ref().contains(words);
    let is = |errno: Errno| errno.to_string().split(" (").next().is_some_and(says);
    // RocksDB reports some of these as corruption.
    if is(Errno::IO) && (says("While pread") || says("While reading file")) {
        return DiskError::Unreadable(error.into_string());
    }
    let damaged = match error.kind() {
        // The last two are what RocksDB makes of a missing manifest or a garbled footer.
        ErrorKind::Corruption | ErrorKind::NotFound | ErrorKind::NotSupported => true,
        ErrorKind::IOError => is(Errno::NOENT),
        _ => false,
    };
    if damaged {
        DiskError::Damaged(error.into_string())
    } else {
        DiskError::Failed(error.into_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistake_in_the_options_is_no_reason_to_salvage() {
        let wrong = rocksdb::Options::default().get_options_from_string("no_such_option=1");
        assert!(matches!(
            wrong.map(drop).map_err(classify),
            Err(DiskError::Failed(_))
        ));
    }
}
