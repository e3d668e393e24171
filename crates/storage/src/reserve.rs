//! Room that is kept back, so that a full disk can still be opened, read and handed over.
//!
//! All of those write a little: the log's last commits become a table, and the node notes its ring and lets go of rows. So the disk
//! calls itself **full** while some room is left, and the node then takes no more rows. Since another program may take that room
//! too, a file holds as much again until the disk is next opened.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::files::parent_of;
use crate::tables::Tables;

/// For RocksDB's own files, and the growth of the log.
const LEAST_BYTES: u64 = 4 << 20;
/// For tombstones: this share of the tables, up to what one compaction needs.
const TABLE_BYTES_PER_BYTE: u64 = 16;
/// About the most that one compaction writes. Tables that are smaller in all may be rewritten whole.
const MOST_FOR_TABLES: u64 = 1 << 30;
const STEP_BYTES: u64 = 1 << 20;

pub struct Reserve {
    /// Its length is zero, so that no copy of the directory has more.
    file: PathBuf,
    is_full: AtomicBool,
    fits_a_compaction: AtomicBool,
}

impl Reserve {
    pub fn in_directory(root: &Path) -> Self {
        Self {
            file: root.join("reserve"),
            is_full: false.into(),
            fits_a_compaction: false.into(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Whether the disk is full, and yet has room to be compacted.
    pub fn can_gain_by_compacting(&self) -> bool {
        self.is_full() && self.fits_a_compaction.load(Relaxed)
    }

    pub fn spend(&self) -> io::Result<()> {
        match fs::remove_file(&self.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Judges whether the disk is full, and holds up to half of what room there is.
    pub fn tend(&self, unflushed_bytes: u64, tables: &Tables) -> io::Result<()> {
        let table_bytes = tables.bytes();
        let for_tables = (table_bytes / TABLE_BYTES_PER_BYTE).min(MOST_FOR_TABLES);
        let wanted = LEAST_BYTES + unflushed_bytes + for_tables;
        let held = fs::metadata(&self.file).map_or(0, |it| 512 * it.blocks());
        let measure = || statvfs(parent_of(&self.file)).map(|it| held + it.f_bavail * it.f_frsize);
        let mut room = measure()?;

        // It takes more room to stop being full, or each compaction would change that twice.
        let needed = wanted / 2 * if self.is_full() { 4 } else { 3 };
        // A compaction that does not fit takes the log's room as it fails, and commits end up waiting for it in vain.
        let for_compaction = table_bytes.min(MOST_FOR_TABLES);
        let mut still_to_take = 0;
        if room < needed + for_compaction {
            // One that is under way has some of its room already. It may begin or end while that is measured.
            let taken = tables.passing_bytes();
            room = measure()?;
            still_to_take = for_compaction.saturating_sub(taken.max(tables.passing_bytes()));
        }
        (self.fits_a_compaction).store(room >= wanted + still_to_take, Relaxed);
        let is_full = room < needed + still_to_take;
        match (self.is_full.swap(is_full, Relaxed), is_full) {
            (false, true) => tracing::error!(
                "the disk is full, so this node stores no writes: free {} MiB, or add nodes",
                (2 * wanted + for_compaction - room).div_ceil(1 << 20)
            ),
            (true, false) => tracing::info!("the disk has room again"),
            _ => {}
        }
        let to_hold = wanted.min(room / 2) / STEP_BYTES * STEP_BYTES;
        if to_hold > held {
            let mut options = OpenOptions::new();
            let file = options
                .append(true)
                .create(true)
                .mode(0o600)
                .open(&self.file)?;
            fallocate(file, FallocateFlags::KEEP_SIZE, 0, to_hold)?;
        }
        Ok(())
    }
}
