//! Reads a data directory that no node is running on, and changes nothing in it. The engine's files are alike in every format.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use cartwheel_disk::{Disk, DiskError, TryError, Visitor};

use crate::buffer::Buffer;
use crate::directory::{Identity, engine_in, label_of};
use crate::engine::Options;
use crate::files::failed;
use crate::inventory::is_table;
use crate::log::{Contents, is_log};
use crate::original;
use crate::sectors::BadSectors;
use crate::tables::Tables;

/// Hundreds may be open at once, and are read in order.
const CACHE_BYTES: usize = 2 << 20;

type Fetch = dyn Fn(&Path) -> io::Result<Vec<u8>> + Send;

/// The [bulk](Self::is_bulk) of a directory, when that is in an object store. A table is fetched once a read needs it.
pub struct Elsewhere {
    /// From the directory's top.
    pub files: Vec<PathBuf>,
    /// Gives the contents of one of those.
    pub fetch: Box<Fetch>,
}

impl Elsewhere {
    pub fn is_bulk(file: &Path) -> bool {
        is_table(name_of(file)) || is_log(name_of(file))
    }

    fn log(&self, engine: &Path) -> io::Result<Contents> {
        let is_of_log =
            |it: &&PathBuf| is_log(name_of(it)) && it.parent() == engine.file_name().map(Path::new);
        let files = self.files.iter().filter(is_of_log).cloned().collect();
        Contents::of(files, &self.fetch)
    }
}

fn name_of(file: &Path) -> &str {
    file.file_name().and_then(OsStr::to_str).unwrap_or_default()
}

/// Makes a read again for as long as it fails for want of a table that can be fetched.
fn fetching<T>(
    (root, elsewhere): (&Path, Option<&Elsewhere>),
    mut read: impl FnMut() -> Result<T, DiskError>,
) -> Result<T, DiskError> {
    loop {
        let outcome = read();
        let (Err(DiskError::Damaged(why)), Some(elsewhere)) = (&outcome, elsewhere) else {
            return outcome;
        };
        let is_wanted =
            |file: &&PathBuf| why.contains(&*file.to_string_lossy()) && !root.join(file).exists();
        let Some(table) = elsewhere.files.iter().find(is_wanted) else {
            return outcome;
        };
        (elsewhere.fetch)(table)
            .and_then(|bytes| fs::write(root.join(table), bytes))
            .map_err(failed)?;
    }
}

/// The commits that its log has and its tables lack are held in memory. No node can start on the directory meanwhile.
pub struct StoppedDisk {
    pub identity: Identity,
    /// It may be any, even one that is later than this build.
    pub format: u8,
    tables: Tables,
    unflushed: Buffer,
    is_salvaged: bool,
    has_unread_files: bool,
    root: PathBuf,
    elsewhere: Option<Elsewhere>,
    _lock: File,
}

impl StoppedDisk {
    pub fn open(root: &Path) -> Result<Self, DiskError> {
        Self::open_with(root, None)
    }

    pub fn open_with(root: &Path, elsewhere: Option<Elsewhere>) -> Result<Self, DiskError> {
        let lock = File::open(root).map_err(failed)?;
        // Some network file systems have no locks, which is no reason to fail.
        if let Err(TryLockError::WouldBlock) = lock.try_lock_shared() {
            return Err(DiskError::Failed(
                "a node is running on it; stop the node, or take a backup".into(),
            ));
        }
        let ((identity, format), folder) = (label_of(root)?, engine_in(root)?);
        let options = Options {
            cache_bytes: CACHE_BYTES,
            index_bytes: CACHE_BYTES,
            ..Options::default()
        };
        let (tables, log) = match &elsewhere {
            None => (
                Tables::open_read_only(&folder, &options)?,
                Contents::read(&folder, &BadSectors::default()),
            ),
            Some(elsewhere) => (
                Tables::open_incomplete(&folder, &options)?,
                elsewhere.log(&folder),
            ),
        };
        let log = log.map_err(failed)?;
        let mark = fetching((root, elsewhere.as_ref()), || tables.mark())?;
        let records = (log.unbroken_after(mark.last_commit)).map_err(DiskError::Damaged)?;
        let mut unflushed = Buffer::default();
        records.iter().for_each(|it| it.replay(&mut unflushed));
        Ok(Self {
            identity,
            format,
            tables,
            unflushed,
            is_salvaged: mark.salvaged && records.is_empty(),
            has_unread_files: !original::list(&folder).map_err(failed)?.is_empty(),
            root: root.into(),
            elsewhere,
            _lock: lock,
        })
    }

    fn places(&self) -> (&Path, Option<&Elsewhere>) {
        (&self.root, self.elsewhere.as_ref())
    }
}

impl Disk for StoppedDisk {
    fn try_get(&self, _: &[u8]) -> Result<Option<Bytes>, TryError> {
        Err(TryError::WouldWait)
    }

    fn try_scan(&self, _: &[u8], _: &[u8], _: &mut Visitor<'_>) -> Result<(), TryError> {
        Err(TryError::WouldWait)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.unflushed.get(key) {
            Some(value) => Ok(value.map(Bytes::copy_from_slice)),
            None => fetching(self.places(), || self.tables.get(key)),
        }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        if from >= until {
            return Ok(());
        }
        let tables = |from: &[u8], until: &[u8], visit: &mut Visitor<'_>| {
            // The first key that has yet to be visited, if the scan must begin again.
            let mut next = from.to_vec();
            fetching(self.places(), || {
                self.tables.scan(&next.clone(), until, &mut |key, value| {
                    next.clear();
                    next.extend(key.iter().chain(&[0]));
                    visit(key, value)
                })
            })
        };
        self.unflushed
            .scan_over(tables, from, until, visit)
            .map(drop)
    }

    fn is_salvaged(&self) -> bool {
        self.is_salvaged
    }

    fn has_unread_files(&self) -> bool {
        self.has_unread_files
    }
}
