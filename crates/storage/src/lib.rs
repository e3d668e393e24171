//! The embedded engine behind the disk seam.
//!
//! A commit is one synced write to the `log`, and then a change to the `buffer` in memory. When the
//! buffer is full, the newest value of each of its keys goes to RocksDB, which keeps the sorted
//! `tables` and compacts them. A read looks in the buffer, then in the tables. `engine` ties the
//! three together, and `journal/storage-engine.md` says why RocksDB's own log is not used.
//!
//! What has been replaced or deleted leaves every file within a set time: see [`Options::erase_within`].
//!
//! Everything on disk is checksummed. Damage is found at a start, by a read or by the `scrub`, and
//! is never served. Opening the disk again then runs a `salvage`, which keeps whatever is readable.
//! A read that fails is not damage: the disk stays closed until it works again, or its `sectors` are given up.
//! A `reserve` of room lets a disk that is full be opened.

mod buffer;
mod cut;
mod directory;
mod engine;
mod files;
mod fill;
mod inventory;
mod key_order;
mod log;
mod original;
mod patch;
mod reserve;
mod salvage;
mod scrub;
mod seal;
mod sectors;
mod stopped;
mod storage;
mod table_blocks;
mod table_file;
mod tables;
mod verify;

pub use cut::Cut;
pub use directory::{
    FORMATS, Formats, Identity, OpenError, RESTORED_AS, check_format, finish_marking_restored,
    mark_restored, restored_as,
};
pub use engine::{Options, Stats};
pub use files::{copy_synced, rename as rename_synced};
pub use original::Reread;
pub use scrub::Scrubbed;
pub use stopped::{Elsewhere, StoppedDisk};
pub use storage::{BackupError, Storage};
pub use verify::{verify, verify_while};
