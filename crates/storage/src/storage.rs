//! The handle that a node's threads share.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cartwheel_disk::{
    Batch, Disk, DiskError, Edit, Fill, FinishedRead, Read, Target, TryError, Visitor,
};
use parking_lot::{Mutex, RwLock};

use crate::cut::Cut;
use crate::directory::{Directory, Identity, OpenError};
use crate::engine::{Engine, Options, Stats, Unflushed};
use crate::files::failed;
use crate::original::{self, Reread};
use crate::reserve::Reserve;
use crate::salvage;
use crate::scrub::{Scrub, Scrubbed};
use crate::sectors::BadSectors;
use crate::tables::{Mark, give_way};

/// A node's disk. Clones share it, and the last to be dropped closes it and frees the directory.
///
/// After an error from a read, a commit or the scrub, all three fail until [`Self::reopen`]
/// succeeds. So a failed sync is never retried into a success.
#[derive(Clone)]
pub struct Storage(Arc<Shared>);

struct Shared {
    /// `None` while it is being opened again, or if that failed.
    open: RwLock<Option<Open>>,
    closed: Mutex<Closed>,
    /// Never held while waiting for the device.
    trouble: Mutex<Trouble>,
    reserve: Reserve,
    options: Options,
    /// Last, so that its lock outlives the engine.
    directory: Directory,
}

struct Open {
    engine: Engine,
    scrub: Mutex<Scrub>,
    error: OnceLock<DiskError>,
    /// Since the last [`Storage::reclaim`] that found the disk full.
    has_deleted: AtomicBool,
    is_reclaiming: AtomicBool,
}

/// What a closed engine leaves for the next, however many attempts it takes to open that one.
#[derive(Default)]
struct Closed {
    damage: Option<String>,
    /// What was said of the last read that failed, until its file has been read.
    failed_read: Option<String>,
    unflushed: Unflushed,
}

/// What has come of reads that failed.
#[derive(Default)]
struct Trouble {
    unreadable_since: Option<Instant>,
    /// For the next attempt to open the disk only.
    may_give_up: bool,
    originals: Vec<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{0} already exists: back up to a new directory")]
    Exists(PathBuf),
    #[error("the backup was not made, because {0}")]
    Disk(#[from] DiskError),
}

impl Storage {
    /// Opens `dir`, which is created if it is missing and salvaged if it is damaged.
    ///
    /// If its reads fail it is left closed, as if they had failed a moment later. What to do then depends on other nodes.
    pub fn open(
        dir: impl AsRef<Path>,
        identity: Identity,
        options: Options,
    ) -> Result<Self, OpenError> {
        let create = |folder: &Path| Engine::create(folder, &options, |_| Ok(Mark::default()));
        let directory = Directory::claim(dir.as_ref(), &identity, options.formats, create)?;
        if let Err(error) = Cut::delete_all_in(directory.root()) {
            tracing::warn!(%error, "cannot delete what is left of an unfinished backup");
        }
        let storage = Self(Arc::new(Shared {
            open: RwLock::default(),
            closed: Mutex::default(),
            trouble: Mutex::default(),
            reserve: Reserve::in_directory(directory.root()),
            options,
            directory,
        }));
        match storage.reopen() {
            Ok(()) | Err(DiskError::Unreadable(_)) => Ok(storage),
            Err(source) => Err(OpenError::Disk {
                dir: dir.as_ref().into(),
                source,
            }),
        }
    }

    /// Writes a batch, atomically, and returns once it is synced. Keys must not be empty.
    pub fn commit(&self, batch: &Batch) -> Result<(), DiskError> {
        self.guarded(|open| {
            open.engine.commit(batch)?;
            if (batch.edits.iter()).any(|it| !matches!(it, Edit::Put { .. })) {
                open.has_deleted.store(true, Relaxed);
            }
            Ok(())
        })
    }

    /// Whether commits will soon have to wait for a flush or a compaction, unless those get more of the processor. Ask between commits.
    pub fn is_behind(&self) -> bool {
        (self.guarded(|open| Ok(open.engine.is_behind()))).unwrap_or_default()
    }

    /// Makes a read that the node could not. This may wait for the device.
    pub fn read(&self, read: &Read) -> FinishedRead {
        if read.chore.as_ref().is_some_and(|it| it.is_long) {
            // A thread cannot take its niceness back.
            let perform = || {
                give_way();
                read.perform(self)
            };
            let builder = thread::Builder::new().name("chore".into());
            let outcome = thread::scope(|it| Some(builder.spawn_scoped(it, perform).ok()?.join()));
            return outcome.map_or_else(|| read.perform(self), |it| it.expect("no chore panics"));
        }
        if let Target::Range { from, until } = &read.target {
            // An error sticks, so the read itself meets it too.
            _ = self.read_ahead(from, until, read.enough_bytes);
        }
        read.perform(self)
    }

    /// Brings the start of a range into the cache. Unlike a scan, it holds no commit back while it waits.
    fn read_ahead(&self, from: &[u8], until: &[u8], mut bytes: usize) -> Result<(), DiskError> {
        let mut count = |key: &[u8], value: &[u8]| {
            bytes = bytes.saturating_sub(key.len() + value.len());
            if bytes == 0 {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        self.guarded(|open| open.engine.tables().scan(from, until, &mut count).map(drop))
    }

    /// Makes sorted entries a table, past the log and the buffer, so that a benchmark can fill a large
    /// disk in minutes. Such a table does not say how old it is, so a key must be new or keep its value.
    pub fn import(&self, entries: &[(Bytes, Bytes)]) -> Result<(), DiskError> {
        let entries = Vec::from_iter(entries.iter().map(|(key, value)| (&key[..], &value[..])));
        self.guarded(|open| open.engine.tables().import(&[&entries]))
    }

    /// Closes the disk and opens it again, for every clone, salvaging it if it is damaged.
    /// Meanwhile other calls fail at once. If this fails too, try again later.
    pub fn reopen(&self) -> Result<(), DiskError> {
        let mut closed = self.0.closed.lock();
        let closing = self.0.open.write().take();
        if let Some(Open { engine, error, .. }) = closing {
            closed.unflushed = engine.close();
            match error.into_inner() {
                Some(DiskError::Damaged(how)) => closed.damage = Some(how),
                Some(DiskError::Unreadable(how)) => closed.failed_read = Some(how),
                Some(DiskError::Failed(_)) | None => {}
            }
        }
        self.0.reserve.spend().map_err(failed)?;
        let may_give_up = std::mem::take(&mut self.0.trouble.lock().may_give_up);
        let opened = self.open_engine(&mut closed, may_give_up);
        if let Err(DiskError::Unreadable(how)) = &opened {
            closed.failed_read = Some(how.clone());
            let mut trouble = self.0.trouble.lock();
            trouble.unreadable_since.get_or_insert_with(Instant::now);
        }
        let engine = opened?;
        if let Err(error) = self.tend_reserve_of(&engine) {
            tracing::warn!(%error, "cannot reserve room, so this disk may not open once it is full");
        }
        if let Err(error) = original::finish_deleting(&self.0.directory.engine()) {
            tracing::warn!(%error, "cannot delete what is left of a salvage's old files");
        }
        let originals = original::list(&self.0.directory.engine()).map_err(failed)?;
        *closed = Closed::default();
        *self.0.trouble.lock() = Trouble {
            originals,
            ..Trouble::default()
        };
        *self.0.open.write() = Some(Open {
            engine,
            scrub: Mutex::default(),
            error: OnceLock::new(),
            has_deleted: false.into(),
            is_reclaiming: false.into(),
        });
        Ok(())
    }

    fn open_engine(&self, closed: &mut Closed, may_give_up: bool) -> Result<Engine, DiskError> {
        let (folder, mut bad) = (self.0.directory.engine(), BadSectors::default());
        if let Some(complaint) = &closed.failed_read {
            match salvage::read_again(&folder, complaint) {
                Ok(()) => {
                    closed.failed_read = None;
                    self.0.trouble.lock().unreadable_since = None;
                }
                Err(DiskError::Unreadable(how)) if may_give_up => {
                    bad = salvage::find_bad_sectors(&folder)?.ok_or_else(|| {
                        DiskError::Unreadable(format!(
                            "{how}, and too much else does for bad sectors to be the cause: mend the device, or replace it"
                        ))
                    })?;
                    closed.damage = Some(how);
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(how) = &closed.damage {
            salvage::set_aside(&folder, how)?;
            closed.damage = None;
        }
        salvage::open(&folder, &self.0.options, &closed.unflushed, &bad)
    }

    /// Brings [`Disk::is_full`] up to date, and the room that is kept back. Call it about once a second.
    pub fn tend_reserve(&self) {
        _ = self.guarded(|open| Ok(self.tend_reserve_of(&open.engine)));
    }

    /// While the disk is full, gives back the room of what has been deleted. A few large rows would start no compaction.
    /// Call it every few seconds.
    pub fn reclaim(&self) -> Result<(), DiskError> {
        self.guarded(|open| {
            let is_wanted =
                self.0.reserve.can_gain_by_compacting() && !open.engine.tables().are_shared();
            if is_wanted && open.has_deleted.swap(false, Relaxed) {
                open.engine.erase()?;
            }
            // RocksDB looks at the age of its tables only when something changes.
            if open.is_reclaiming.swap(is_wanted, Relaxed) || is_wanted {
                open.engine.tables().hurry_compaction(is_wanted)?;
            }
            Ok(())
        })
    }

    fn tend_reserve_of(&self, engine: &Engine) -> std::io::Result<()> {
        (self.0.reserve).tend(engine.most_unflushed_bytes(), engine.tables())
    }

    /// For how long every attempt to open the disk has found that a file cannot be read.
    pub fn unreadable_for(&self) -> Option<Duration> {
        Some(self.0.trouble.lock().unreadable_since?.elapsed())
    }

    /// Lets the next [`Self::reopen`] salvage the disk without the sectors that still fail, if they are few. The caller
    /// answers for other nodes having what was in them.
    pub fn give_up_bad_sectors(&self) {
        let mut trouble = self.0.trouble.lock();
        trouble.may_give_up = trouble.unreadable_since.is_some();
    }

    /// The folders that a salvage could not read in full. Each stays until [`Self::delete_original`], whatever
    /// [`Options::erase_within`] says.
    pub fn kept_originals(&self) -> Vec<PathBuf> {
        let originals = self.0.trouble.lock().originals.clone();
        // An operator may have deleted one.
        let is_kept = |original: &PathBuf| !matches!(original.try_exists(), Ok(false));
        let (kept, gone): (Vec<_>, Vec<_>) = originals.into_iter().partition(is_kept);
        (self.0.trouble.lock().originals).retain(|original| !gone.contains(original));
        kept
    }

    /// Salvages one of the [`Self::kept_originals`] once more, if more of it can be read than before.
    pub fn read_again(&self, original: &Path) -> Result<Option<Reread>, DiskError> {
        Reread::of(original, &self.0.options)
    }

    /// Deletes one of the [`Self::kept_originals`].
    pub fn delete_original(&self, original: &Path) -> Result<(), DiskError> {
        original::delete(original, &self.0.directory.engine()).map_err(failed)?;
        (self.0.trouble.lock().originals).retain(|kept| kept != original);
        Ok(())
    }

    /// Blanks the log, and has RocksDB compact the tables that have grown old. See [`Options::erase_within`].
    pub fn erase(&self) -> Result<(), DiskError> {
        self.guarded(|open| open.engine.erase())
    }

    pub fn options(&self) -> &Options {
        &self.0.options
    }

    /// The directory's.
    pub fn format(&self) -> u8 {
        self.0.directory.format()
    }

    /// Relabels the directory, so that builds without that format refuse it. It never lowers the format.
    pub fn raise_format(&self, format: u8) -> std::io::Result<()> {
        if format > self.0.options.formats.last {
            return Err(std::io::Error::other(format!(
                "this build has no format {format}"
            )));
        }
        self.0.directory.raise_format(format)
    }

    /// Verifies about `budget_bytes` more of the disk. The caller sets the pace.
    pub fn scrub(&self, budget_bytes: u64) -> Result<Scrubbed, DiskError> {
        self.guarded(|open| {
            open.engine.check_log()?;
            // A compaction may have ended. An inventory that lags is safe, so a full disk is no reason to fail here.
            _ = open.engine.tables().take_inventory();
            open.scrub
                .lock()
                .step(open.engine.tables(), budget_bytes as usize)
        })
    }

    /// Sets aside a data directory that holds every commit so far, and none that begins after `noted` is called. Those go
    /// on meanwhile.
    pub fn cut(&self, noted: impl FnOnce()) -> Result<Cut, DiskError> {
        let directory = &self.0.directory;
        let cut = Cut::begin_in(directory.root()).map_err(failed)?;
        let engine = directory.engine_under(&cut.folder);
        // Trouble with the copy is no reason to stop using this disk.
        self.guarded(|open| Ok(open.engine.copy_to(&engine, noted)))??;
        directory.replicate(&cut.folder).map_err(failed)?;
        Ok(cut)
    }

    /// Makes a [`Self::cut`], and [moves](Cut::move_to) it to `dir`.
    pub fn backup(&self, dir: impl AsRef<Path>) -> Result<(), BackupError> {
        self.cut(|| ())?.move_to(dir.as_ref())
    }

    /// All zero while the disk is unusable.
    pub fn stats(&self) -> Stats {
        self.guarded(|open| Ok(open.engine.stats()))
            .unwrap_or_default()
    }

    fn guarded<T>(&self, work: impl FnOnce(&Open) -> Result<T, DiskError>) -> Result<T, DiskError> {
        let closed = || DiskError::Failed("it has not been opened again yet".into());
        let open = self.0.open.try_read().ok_or_else(closed)?;
        let open = open.as_ref().ok_or_else(closed)?;
        if let Some(error) = open.error.get() {
            return Err(error.clone());
        }
        work(open).inspect_err(|error| _ = open.error.set(error.clone()))
    }

    fn try_guarded<T>(
        &self,
        work: impl FnOnce(&Engine) -> Result<T, TryError>,
    ) -> Result<T, TryError> {
        self.guarded(|open| match work(&open.engine) {
            Err(TryError::Disk(error)) => Err(error),
            outcome => Ok(outcome),
        })?
    }
}

impl Disk for Storage {
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError> {
        self.try_guarded(|engine| engine.try_get(key))
    }

    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError> {
        self.try_guarded(|engine| engine.try_scan(from, until, visit))
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.guarded(|open| open.engine.get(key))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.guarded(|open| open.engine.scan(from, until, visit))
    }

    fn scan_in_bulk(
        &self,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        self.guarded(|open| open.engine.scan_in_bulk(from, until, visit))
    }

    fn fill(&self, fill: &Fill) -> Result<(), DiskError> {
        self.guarded(|open| open.engine.fill(fill))
    }

    fn is_salvaged(&self) -> bool {
        self.0
            .open
            .read_recursive()
            .as_ref()
            .is_some_and(|open| open.engine.is_salvaged())
    }

    fn is_full(&self) -> bool {
        self.0.reserve.is_full()
    }

    fn has_unread_files(&self) -> bool {
        !self.0.trouble.lock().originals.is_empty()
    }
}
