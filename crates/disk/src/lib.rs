//! The interface between the protocols and whatever stores their bytes: the real engine, or the simulator.
//!
//! A disk is an ordered map of bytes, and a node never waits for one. The node reads only what is in memory
//! already. For anything else it yields a [`Read`], and is given the result later. To write it yields a
//! [`Batch`], and is told later that the batch is durable. Everything slow is therefore an event, which
//! the simulator can delay, lose or fail as it pleases.

mod chore;
mod read;
mod whole;

use std::ops::ControlFlow;

use bytes::Bytes;

pub use self::chore::{Chore, Fill, Work};
pub use self::read::{Entries, FinishedRead, Read, Target, Urgency};

/// The read side of a disk. It shows every batch that was reported durable, and may or may not show
/// the one being written, but never a part of it.
pub trait Disk: Send {
    /// Like [`Disk::get`], but returns [`TryError::WouldWait`] if the answer is not in memory.
    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, TryError>;

    /// Like [`Disk::scan`], but visits only what is in memory. It may return [`TryError::WouldWait`] after any entry.
    fn try_scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), TryError>;

    /// The value of a key. This and [`Disk::scan`] may wait for the device, so a running node's thread calls neither.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    /// Visits the entries in `from..until` in key order, until `visit` breaks.
    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> Result<(), DiskError>;

    /// The same, for a long range that will not be read again. It is no snapshot, but shows each entry as it was at some time since the call.
    fn scan_in_bulk(
        &self,
        from: &[u8],
        until: &[u8],
        visit: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        self.scan(from, until, visit)
    }

    /// Adds many entries durably, all together, and with no [`Batch`]. It hides no change of any batch, whenever that is written.
    /// Only a [`Chore`] may call it.
    fn fill(&self, _fill: &Fill) -> Result<(), DiskError> {
        Ok(())
    }

    /// Whether this disk was pieced together from a damaged one. Any entry may then be missing, or
    /// older than its neighbours, though each is one that was really written.
    fn is_salvaged(&self) -> bool;

    /// Whether it has room left only for the node's own notes, and for deletions.
    fn is_full(&self) -> bool {
        false
    }

    /// Whether files are kept that a salvage could not read in full, in this run or an earlier one.
    fn has_unread_files(&self) -> bool {
        false
    }
}

/// Called with each key and value of a scan. It ends the scan by returning `Break`.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Changes that reach the disk in order, and all together or not at all.
#[derive(Debug, Default, Clone)]
pub struct Batch {
    pub edits: Vec<Edit>,
}

/// One change in a [`Batch`].
#[derive(Debug, Clone)]
pub enum Edit {
    Put {
        key: Bytes,
        value: Bytes,
    },
    Delete {
        key: Bytes,
    },
    /// Deletes `from..until`. Rare: a few times a minute at most.
    DeleteRange {
        from: Bytes,
        until: Bytes,
    },
}

/// Why a disk cannot be used. After any error, nothing more is asked of the disk until it has been opened again.
#[derive(Debug, Clone, thiserror::Error)]
pub enum DiskError {
    /// A checksum failed, or a file is short or missing.
    #[error("the disk is damaged: {0}")]
    Damaged(String),
    /// The device failed a read of the file that this names. It may be away for a while, so nothing is known to be lost.
    #[error("the disk cannot be read: {0}")]
    Unreadable(String),
    /// The disk is full, or a write, an fsync or anything else failed.
    #[error("the disk failed: {0}")]
    Failed(String),
}

/// Why a read that may not wait has no answer.
#[derive(Debug, Clone, thiserror::Error)]
pub enum TryError {
    #[error("the answer is not in memory")]
    WouldWait,
    #[error(transparent)]
    Disk(#[from] DiskError),
}
