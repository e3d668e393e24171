//! Reads a data directory that no node is running on, and changes nothing in it. The engine's files are alike in every format.

use std::fs::{File, TryLockError};
use std::path::Path;

use bytes::Bytes;
use cartwheel_disk::{Disk, DiskError, TryError, Visitor};

use crate::buffer::Buffer;
use crate::directory::{Identity, engine_in, label_of};
use crate::engine::Options;
use crate::files::failed;
use crate::log::Contents;
use crate::original;
use crate::sectors::BadSectors;
use crate::tables::Tables;

/// Hundreds may be open at once, and are read in order.
const CACHE_BYTES: usize = 2 << 20;

/// The commits that its log has and its tables lack are held in memory. No node can start on the directory meanwhile.
pub struct StoppedDisk {
    pub identity: Identity,
    /// It may be any, even one that is later than this build.
    pub format: u8,
    tables: Tables,
    unflushed: Buffer,
    is_salvaged: bool,
    has_unread_files: bool,
    _lock: File,
}

impl StoppedDisk {
    pub fn open(root: &Path) -> Result<Self, DiskError> {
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
        let tables = Tables::open_read_only(&folder, &options)?;
        let mark = tables.mark()?;
        let log = Contents::read(&folder, &BadSectors::default()).map_err(failed)?;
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
            _lock: lock,
        })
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
            None => self.tables.get(key),
        }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError> {
        if from >= until {
            return Ok(());
        }
        let tables = |from: &[u8], until: &[u8], visit: &mut Visitor<'_>| {
            self.tables.scan(from, until, visit)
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
