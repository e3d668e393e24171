//! The handle that a node's threads share.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, RwLock};

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, DiskError, Visitor};

use crate::directory::{Directory, Identity, OpenError, failed};
use crate::engine::{Engine, Options};

/// A node's disk. Clones share it, and the last to be dropped closes it and frees the directory.
#[derive(Clone)]
pub struct Storage(Arc<Shared>);

struct Shared {
    /// `None` while it is being reopened, or if that failed.
    open: RwLock<Option<Open>>,
    scrub_from: Mutex<Vec<u8>>,
    committed_bytes: AtomicU64,
    options: Options,
    directory: Directory,
}

struct Open {
    engine: Engine,
    error: OnceLock<DiskError>,
}

/// What one step of the scrub did.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Scrubbed {
    pub bytes: u64,
    /// This step reached the end, and the next starts over.
    pub finished_pass: bool,
}

/// Figures for metrics.
#[derive(Debug, Clone, Default)]
pub struct Stats {
    pub table_bytes: u64,
    pub write_buffer_bytes: u64,
    pub cache_bytes: u64,
    pub pending_compaction_bytes: u64,
    pub estimated_entries: u64,
    pub committed_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{0} already exists: back up to a new directory")]
    Exists(PathBuf),
    #[error("the backup was not made, because {0}")]
    Disk(#[from] DiskError),
}

impl Storage {
    /// Opens `dir`, which is created if it is missing.
    pub fn open(dir: impl AsRef<Path>, identity: Identity, options: Options) -> Result<Self, OpenError> {
        let directory = Directory::claim(dir.as_ref(), &identity)?;
        let storage = Self(Arc::new(Shared {
            open: RwLock::default(),
            scrub_from: Mutex::default(),
            committed_bytes: AtomicU64::default(),
            options,
            directory,
        }));
        storage
            .reopen()
            .map_err(|source| OpenError::Disk { dir: storage.0.directory.root().into(), source })?;
        Ok(storage)
    }

    /// Writes a batch, atomically, and returns once it is synced. After any error, from any call,
    /// every commit fails until [`Self::reopen`] succeeds.
    pub fn commit(&self, batch: &Batch) -> Result<(), DiskError> {
        let bytes = self.with_engine(|engine| engine.commit(batch))?;
        self.0.committed_bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }

    /// Closes the engine and opens it again, for every clone. Meanwhile other calls fail at once.
    pub fn reopen(&self) -> Result<(), DiskError> {
        let closing = self.0.open.write().unwrap().take();
        drop(closing);
        let engine = Engine::open(&self.0.directory.engine(), &self.0.options)?;
        *self.0.open.write().unwrap() = Some(Open { engine, error: OnceLock::new() });
        Ok(())
    }

    /// Verifies about `budget_bytes` more of the disk. The caller sets the pace.
    pub fn scrub(&self, budget_bytes: u64) -> Result<Scrubbed, DiskError> {
        let mut from = self.0.scrub_from.lock().unwrap();
        let (mut bytes, mut next) = (0, None);
        self.with_engine(|engine| {
            engine.scan(&from, None, &mut |key, value| {
                if bytes > budget_bytes {
                    next = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                bytes += (key.len() + value.len()) as u64;
                ControlFlow::Continue(())
            })
        })?;
        let finished_pass = next.is_none();
        *from = next.unwrap_or_default();
        Ok(Scrubbed { bytes, finished_pass })
    }

    /// Makes `dir`, which must not exist, a copy of this data directory as it is now. To restore,
    /// start the same node on it.
    pub fn backup(&self, dir: impl AsRef<Path>) -> Result<(), BackupError> {
        let dir = dir.as_ref();
        if dir.exists() {
            return Err(BackupError::Exists(dir.into()));
        }
        let folder = self.0.directory.replicate(dir).map_err(failed)?;
        Ok(self.with_engine(|engine| Ok(engine.checkpoint(&folder)))??)
    }

    pub fn stats(&self) -> Stats {
        let open = self.0.open.read().unwrap();
        let property = |name| open.as_ref().map_or(0, |open| open.engine.property(name));
        Stats {
            table_bytes: property("rocksdb.live-sst-files-size"),
            write_buffer_bytes: property("rocksdb.size-all-mem-tables"),
            cache_bytes: property("rocksdb.block-cache-usage"),
            pending_compaction_bytes: property("rocksdb.estimate-pending-compaction-bytes"),
            estimated_entries: property("rocksdb.estimate-num-keys"),
            committed_bytes: self.0.committed_bytes.load(Relaxed),
        }
    }

    fn with_engine<T>(&self, work: impl FnOnce(&Engine) -> Result<T, DiskError>) -> Result<T, DiskError> {
        let closed = || DiskError::Failed("it has not been opened again yet".into());
        // Never queue behind a reopen: a visitor that reads from inside a scan would deadlock.
        let open = self.0.open.try_read().map_err(|_| closed())?;
        let open = open.as_ref().ok_or_else(closed)?;
        if let Some(error) = open.error.get() {
            return Err(error.clone());
        }
        work(&open.engine).inspect_err(|error| {
            open.error.get_or_init(|| error.clone());
        })
    }
}

impl Disk for Storage {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.with_engine(|engine| engine.get(key))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.with_engine(|engine| engine.scan(from, Some(until), visit))
    }

    fn is_salvaged(&self) -> bool {
        false
    }
}
