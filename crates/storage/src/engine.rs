//! The log, the buffers and the tables, working as one ordered map.
//!
//! A read sees three layers: the buffer that is filling, the one being flushed, and the tables.
//! Each buffer has its own file of the log. If one fills before the last is flushed, commits wait.

use std::collections::HashSet;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, DiskError, Fill, TryError, Visitor};
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::buffer::{Buffer, Change, Scanned};
use crate::directory::{FORMATS, Formats};
use crate::files::{build_folder, failed};
use crate::log::{Contents, Log, Logged};
use crate::sectors::BadSectors;
use crate::tables::{MARK_KEY, Mark, Tables, give_way};

/// A quiet node flushes a buffer this old, once it has this much log, and so stays small.
const QUIET_FLUSH_AGE: Duration = Duration::from_secs(60);
const QUIET_FLUSH_LOG_BYTES: usize = 1 << 20;

/// Memory is taken as it is needed, up to these bounds.
#[derive(Debug, Clone)]
pub struct Options {
    /// Blocks that have been read.
    pub cache_bytes: usize,
    /// The cache grows by up to this much, for indexes and filters. Those take some 2.5 bytes a key. Beyond it, they are read
    /// again as they are needed.
    pub index_bytes: usize,
    /// Recent writes, before they become a table. While one buffer is flushed, writes take up to
    /// three and a half times this. The log takes up to four times this on disk.
    pub write_buffer_bytes: usize,
    /// A value that has been replaced or deleted is in no file after this long, if [`Storage::erase`](crate::Storage::erase)
    /// is called at every [`Self::erasing_interval`].
    pub erase_within: Duration,
    pub formats: Formats,
}

impl Options {
    /// One interval takes a change into a table. After half of `erase_within` that table is due to be compacted down to
    /// the oldest level, and one more interval has RocksDB notice. That leaves a quarter for the compaction itself.
    pub fn erasing_interval(&self) -> Duration {
        self.erase_within / 8
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache_bytes: 16 << 20,
            index_bytes: 512 << 20,
            write_buffer_bytes: 32 << 20,
            erase_within: Duration::from_secs(24 * 3600),
            formats: FORMATS,
        }
    }
}

/// Figures for metrics. The counters start over when the disk is opened again.
#[derive(Debug, Clone, Default)]
pub struct Stats {
    pub table_bytes: u64,
    pub write_buffer_bytes: u64,
    /// With indexes and filters.
    pub cache_bytes: u64,
    /// What the open tables take besides.
    pub index_bytes: u64,
    pub pending_compaction_bytes: u64,
    /// In the tables only.
    pub estimated_entries: u64,
    /// Written to the log, in whole pages.
    pub committed_bytes: u64,
    /// Commits that found the buffer full and had to wait for a flush.
    pub stalled_commits: u64,
}

pub struct Engine {
    layers: Arc<Layers>,
    writer: Mutex<Writer>,
    salvaged: AtomicBool,
    /// A [fill](Disk::fill) is holding flushes up.
    is_filling: AtomicBool,
    write_buffer_bytes: usize,
    log_bytes: AtomicUsize,
    _index_loader: IndexLoader,
}

struct Layers {
    /// No writer holds it while waiting for the device. Readers lock it recursively, so that they never queue
    /// behind a writer that is itself waiting for a cold scan.
    buffers: RwLock<Buffers>,
    tables: Tables,
    /// Compaction was behind at the last look.
    may_owe_compaction: AtomicBool,
}

#[derive(Default)]
struct Buffers {
    filling: Buffer,
    flushing: Arc<Buffer>,
    committed_bytes: u64,
    stalled_commits: u64,
}

struct Writer {
    log: Log,
    filling_since: Instant,
    /// The last commit known to be in the tables.
    flushed: u64,
    latest_flush: Flush,
    flusher: Option<JoinHandle<()>>,
}

/// What becomes of the file of the log whose commits a flush has put in the tables.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OldLog {
    /// Until it is written over, it can make up for damage to the tables.
    Keep,
    Blank,
}

/// Set when a flush ends, to the last commit that it put in the tables.
type Flush = Arc<OnceLock<Result<u64, DiskError>>>;

/// What was in memory when an engine was closed.
#[derive(Default)]
pub struct Unflushed {
    /// Those that may not be in the tables.
    pub changes: Buffer,
    pub last_commit: u64,
}

impl Engine {
    /// Makes `folder` an engine whose tables hold what `fill` puts there, with the mark it returns.
    pub fn create(
        folder: &Path,
        options: &Options,
        fill: impl FnOnce(&Tables) -> Result<Mark, DiskError>,
    ) -> Result<(), DiskError> {
        build_folder(folder, |folder| {
            let tables = Tables::create(folder, options)?;
            let mark = fill(&tables)?;
            tables.flush(&Buffer::default(), Some(mark))?;
            Log::create(folder, mark.last_commit).map_err(failed)
        })
    }

    /// Changes nothing in the folder until the log and the tables are found to fit together.
    ///
    /// An unreadable end of the log passes for a torn write, unless commits up to `confirmed` are in it.
    pub fn open(folder: &Path, options: &Options, confirmed: u64) -> Result<Self, DiskError> {
        let mut mark = Tables::open_read_only(folder, options)?.mark()?;
        let contents = Contents::read(folder, &BadSectors::default()).map_err(failed)?;
        let records = contents
            .unbroken_after(mark.last_commit)
            .map_err(DiskError::Damaged)?;
        if mark.last_commit + (records.len() as u64) < confirmed {
            return Err(DiskError::Damaged(format!(
                "commit {confirmed} was synced, and is unreadable"
            )));
        }

        let tables = Tables::open(folder, options)?;
        crate::fill::delete_drafts(folder)?;
        // The last record may never have been synced. Flushing first makes it safe to show.
        if let Some(last) = records.last() {
            let mut buffer = Buffer::default();
            records.iter().for_each(|record| record.replay(&mut buffer));
            mark = Mark {
                last_commit: last.number,
                salvaged: false,
            };
            tables.flush(&buffer, Some(mark))?;
        }
        tables.take_inventory()?;
        let writer = Writer {
            log: Log::resume(&contents, mark.last_commit).map_err(failed)?,
            filling_since: Instant::now(),
            flushed: mark.last_commit,
            latest_flush: Arc::new(Ok(mark.last_commit).into()),
            flusher: None,
        };
        let layers = Arc::new(Layers {
            may_owe_compaction: AtomicBool::new(false),
            buffers: RwLock::default(),
            tables,
        });
        Ok(Self {
            _index_loader: IndexLoader::start(layers.clone())?,
            layers,
            log_bytes: writer.log.bytes().into(),
            writer: Mutex::new(writer),
            salvaged: mark.salvaged.into(),
            is_filling: false.into(),
            write_buffer_bytes: options.write_buffer_bytes,
        })
    }

    pub fn commit(&self, batch: &Batch) -> Result<(), DiskError> {
        let changes = batch.edits.iter().map(Change::from);
        let is_mark = |change| {
            matches!(
                change,
                Change::Put { key: MARK_KEY, .. } | Change::Delete { key: MARK_KEY }
            )
        };
        assert!(!changes.clone().any(is_mark), "the empty key is reserved");

        let mut writer = self.writer.lock();
        let full = self.is_due_a_flush(&writer);
        let stalled = full && writer.latest_flush.get().is_none();
        if full {
            self.start_flush(&mut writer, OldLog::Keep)?;
        }
        if let Some(flushed) = writer.latest_flush.get() {
            writer.flushed = flushed.clone()?;
        }
        let (flushed, start) = (writer.flushed, writer.log.bytes_since_switch());
        let patches = self.layers.buffers.read().filling.patches(changes.clone());
        let logged = changes
            .clone()
            .enumerate()
            .map(|(place, change)| match patches.get(&place) {
                Some(patch) => Logged::Patch {
                    key: change.key(),
                    patch,
                },
                None => Logged::Whole(change),
            });
        writer.log.append(logged, flushed).map_err(failed)?;
        self.salvaged.store(false, Relaxed);
        self.log_bytes.store(writer.log.bytes(), Relaxed);

        // The node's thread waits for this lock, so the buffer is moved, and its old memory freed, outside it.
        let buffers = self.layers.buffers.read();
        let mut room = (buffers.filling).room_for(changes.clone(), self.write_buffer_bytes / 4 * 5);
        let hashes = buffers.filling.prepare(changes.clone());
        drop(buffers);
        let mut buffers = self.layers.buffers.write();
        buffers.filling.move_into(&mut room);
        (changes.zip(hashes)).for_each(|(change, hash)| buffers.filling.apply_hashed(change, hash));
        buffers.committed_bytes += (writer.log.bytes_since_switch() - start) as u64;
        buffers.stalled_commits += u64::from(stalled);
        Ok(())
    }

    /// The most that opening it again could have to put in a table.
    pub fn most_unflushed_bytes(&self) -> u64 {
        (self.log_bytes.load(Relaxed)).min(2 * self.write_buffer_bytes) as u64
    }

    pub fn is_behind(&self) -> bool {
        let (Some(writer), most) = (self.writer.try_lock(), self.write_buffer_bytes) else {
            return false;
        };
        let is_half_full = writer.log.bytes_since_switch() >= most
            || self.layers.buffers.read().filling.bytes() >= most / 2;
        // Asking the tables takes a lock that a nice thread may hold.
        let may_owe = &self.layers.may_owe_compaction;
        let owes = may_owe.swap(false, Relaxed) && self.layers.tables.is_compaction_behind();
        may_owe.fetch_or(owes, Relaxed);
        owes || is_half_full && writer.latest_flush.get().is_none()
    }

    fn is_due_a_flush(&self, writer: &Writer) -> bool {
        let log_bytes = writer.log.bytes_since_switch();
        // A commit would have to wait for the fill.
        let is_filling = self.is_filling.load(Relaxed);
        let most = self.write_buffer_bytes + usize::from(is_filling) * self.write_buffer_bytes / 4;
        self.layers.buffers.read().filling.bytes() >= most
            || log_bytes >= 2 * most
            || log_bytes >= QUIET_FLUSH_LOG_BYTES
                && !is_filling
                && writer.filling_since.elapsed() >= QUIET_FLUSH_AGE
    }

    /// Waits for the last flush, and starts one for every commit since.
    fn start_flush(&self, writer: &mut Writer, old_log: OldLog) -> Result<(), DiskError> {
        writer.flushed = writer.latest_flush.wait().clone()?;
        let mark = Mark {
            last_commit: writer.log.last_commit(),
            // Erasing flushes even if nothing has been committed since a salvage.
            salvaged: self.is_salvaged(),
        };
        if mark.last_commit == writer.flushed && old_log == OldLog::Keep {
            return Ok(());
        }
        writer.join_flusher();
        writer.log.switch_files();
        writer.filling_since = Instant::now();
        let successor = self.layers.buffers.read().filling.successor();
        let mut buffers = self.layers.buffers.write();
        buffers.flushing = Arc::new(mem::replace(&mut buffers.filling, successor));

        writer.latest_flush = Flush::default();
        let (layers, buffer, flush) = (
            self.layers.clone(),
            buffers.flushing.clone(),
            writer.latest_flush.clone(),
        );
        let to_blank = (old_log == OldLog::Blank).then(|| writer.log.other_file());
        let flusher = thread::Builder::new().name("flush".into()).spawn(move || {
            give_way();
            let outcome = layers.tables.flush(&buffer, Some(mark));
            if outcome.is_ok() {
                layers.buffers.write().flushing = Arc::default();
            }
            (layers.may_owe_compaction).store(layers.tables.is_compaction_behind(), Relaxed);
            let blank = |path: PathBuf| Log::blank(&path, mark.last_commit).map_err(failed);
            let outcome = outcome.and_then(|()| to_blank.map_or(Ok(()), blank));
            flush.get_or_init(|| {
                outcome
                    .and_then(|()| layers.tables.wait_for_compaction())
                    .map(|()| mark.last_commit)
            });
        });
        let never_ran = |error: &DiskError| _ = writer.latest_flush.set(Err(error.clone()));
        writer.flusher = Some(flusher.map_err(failed).inspect_err(never_ran)?);
        Ok(())
    }

    /// Takes every commit so far into the tables, and out of both files of the log. Commits go on meanwhile.
    pub fn erase(&self) -> Result<(), DiskError> {
        let mut blanked = HashSet::new();
        // A full buffer may switch the files between two turns, so two turns may not be enough.
        while blanked.len() < 2 {
            // Waiting with the lock would hold commits up.
            let earlier = self.writer.lock().latest_flush.clone();
            earlier.wait().clone()?;
            let mut writer = self.writer.lock();
            self.start_flush(&mut writer, OldLog::Blank)?;
            blanked.insert(writer.log.other_file());
            let flush = writer.latest_flush.clone();
            drop(writer);
            flush.wait().clone()?;
        }
        Ok(())
    }

    /// Makes `folder` an engine that holds every commit so far, and none that begins after `noted` is called. Those go on meanwhile.
    pub fn copy_to(&self, folder: &Path, noted: impl FnOnce()) -> Result<(), DiskError> {
        let mut writer = self.writer.lock();
        self.start_flush(&mut writer, OldLog::Keep)?;
        let flushed = between_flushes(writer, noted, || self.layers.tables.copy_to(folder))?;
        Log::create(folder, flushed).map_err(failed)
    }

    pub fn close(self) -> Unflushed {
        let mut writer = self.writer.lock();
        writer.join_flusher();
        let (buffers, mut changes) = (self.layers.buffers.read(), Buffer::default());
        buffers
            .flushing
            .changes()
            .chain(buffers.filling.changes())
            .for_each(|change| changes.apply(change));
        Unflushed {
            changes,
            last_commit: writer.log.last_commit(),
        }
    }

    pub fn tables(&self) -> &Tables {
        &self.layers.tables
    }

    pub fn check_log(&self) -> Result<(), DiskError> {
        match self.writer.lock().log.lost_file().map_err(failed)? {
            Some(path) => Err(DiskError::Damaged(format!(
                "{} is missing or cut short",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    pub fn stats(&self) -> Stats {
        let tables = self.tables();
        let of_tables = Stats {
            table_bytes: tables.property("rocksdb.live-sst-files-size"),
            cache_bytes: tables.property("rocksdb.block-cache-usage"),
            index_bytes: tables.property("rocksdb.estimate-table-readers-mem"),
            pending_compaction_bytes: tables.property("rocksdb.estimate-pending-compaction-bytes"),
            estimated_entries: tables.property("rocksdb.estimate-num-keys"),
            ..Stats::default()
        };
        let buffers = self.layers.buffers.read_recursive();
        Stats {
            write_buffer_bytes: (buffers.filling.bytes() + buffers.flushing.bytes()) as u64,
            committed_bytes: buffers.committed_bytes,
            stalled_commits: buffers.stalled_commits,
            ..of_tables
        }
    }
}

/// Does `work` on the tables once the latest flush has ended. That counts as under way meanwhile, so that no other begins.
/// Commits go on from when `noted` is called. Gives the last that the tables have.
fn between_flushes(
    mut writer: MutexGuard<Writer>,
    noted: impl FnOnce(),
    work: impl FnOnce() -> Result<(), DiskError>,
) -> Result<u64, DiskError> {
    let done = Flush::default();
    let flush = mem::replace(&mut writer.latest_flush, done.clone());
    drop(writer);
    noted();
    let flushed = flush.wait().clone();
    let outcome = flushed.clone().and_then(|_| work());
    _ = done.set(flushed.clone());
    outcome.and(flushed)
}

impl Layers {
    /// `None` if the buffers know nothing of the key.
    fn buffered(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let buffers = self.buffers.read_recursive();
        let value = buffers
            .filling
            .get(key)
            .or_else(|| buffers.flushing.get(key))?;
        Some(value.map(Bytes::copy_from_slice))
    }

    /// Holds commits back until it ends, which is what makes it a snapshot.
    fn scan_over<E>(
        &self,
        tables: impl Fn(&[u8], &[u8], &mut Visitor<'_>) -> Scanned<E>,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), E> {
        if from >= until {
            return Ok(());
        }
        let buffers = self.buffers.read_recursive();
        let older = |from: &[u8], until: &[u8], visit: &mut Visitor<'_>| {
            buffers.flushing.scan_over(&tables, from, until, visit)
        };
        buffers
            .filling
            .scan_over(older, from, until, visit)
            .map(drop)
    }
}

impl Disk for Engine {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        self.layers
            .buffered(key)
            .map_or_else(|| self.tables().try_get(key), Ok)
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        self.layers.scan_over(
            |from, until, visit| self.tables().try_scan(from, until, visit),
            from,
            until,
            visit,
        )
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.layers
            .buffered(key)
            .map_or_else(|| self.tables().get(key), Ok)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.layers.scan_over(
            |from, until, visit| self.tables().scan(from, until, visit),
            from,
            until,
            visit,
        )
    }

    /// It copies what the buffers have of the range, and so holds no commit back.
    fn scan_in_bulk(
        &self,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        if from >= until {
            return Ok(());
        }
        let (buffers, mut recent) = (self.layers.buffers.read_recursive(), Buffer::default());
        for buffer in [&*buffers.flushing, &buffers.filling] {
            (buffer.changes_in(from..until)).for_each(|change| recent.apply(change));
        }
        drop(buffers);
        let older = |from: &[u8], until: &[u8], visit: &mut Visitor<'_>| {
            self.tables().scan_in_bulk(from, until, visit)
        };
        recent.scan_over(older, from, until, visit).map(drop)
    }

    /// The new tables lie under the buffers, and have no key that the older ones have.
    fn fill(&self, fill: &Fill) -> Result<(), DiskError> {
        if !(fill.is_wanted)() {
            return Ok(());
        }
        self.tables().wait_for_compaction()?;
        let noted = || self.is_filling.store(true, Relaxed);
        let outcome = between_flushes(self.writer.lock(), noted, || self.tables().fill(fill));
        self.is_filling.store(false, Relaxed);
        outcome.map(drop)
    }

    fn is_salvaged(&self) -> bool {
        self.salvaged.load(Relaxed)
    }
}

impl Writer {
    fn join_flusher(&mut self) {
        if let Some(flusher) = self.flusher.take() {
            flusher.join().expect("the flusher does not panic");
        }
    }
}

/// The flusher holds the tables open, and they must be closed before the folder is opened again.
impl Drop for Writer {
    fn drop(&mut self) {
        self.join_flusher();
    }
}

/// Works beside the node while that catches up. Like the flusher, it must end before the engine does.
struct IndexLoader {
    is_closing: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl IndexLoader {
    fn start(layers: Arc<Layers>) -> Result<Self, DiskError> {
        let is_closing = Arc::new(AtomicBool::new(false));
        let stop = is_closing.clone();
        let thread = thread::Builder::new().name("load-indexes".into());
        let thread = thread
            .spawn(move || layers.tables.load_indexes(&stop))
            .map_err(failed)?;
        Ok(Self {
            is_closing,
            thread: Some(thread),
        })
    }
}

impl Drop for IndexLoader {
    fn drop(&mut self) {
        self.is_closing.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
