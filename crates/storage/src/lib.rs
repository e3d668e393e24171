//! The embedded engine behind the disk seam: RocksDB, in a data directory that knows its owner.

mod directory;
mod engine;
mod storage;

pub use directory::{Identity, OpenError};
pub use engine::Options;
pub use storage::{BackupError, Scrubbed, Stats, Storage};
