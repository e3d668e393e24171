//! Work on many entries at once, which the node has done on another thread.

use std::fmt;
use std::sync::Arc;

use crate::{Disk, DiskError};

/// What a [`Read`](crate::Read) does in place of reading its target.
#[derive(Clone)]
pub struct Chore {
    pub work: Arc<Work>,
    /// It takes far longer than a request may wait, so it is to give way to the node.
    pub is_long: bool,
}

/// It leaves its outcome where the node will look.
pub type Work = dyn Fn(&dyn Disk) -> Result<(), DiskError> + Send + Sync;

impl fmt::Debug for Chore {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Chore")
    }
}

/// Entries for [`Disk::fill`]. Each list is sorted, and has no key twice.
pub struct Fill<'a> {
    /// One is added only if the disk lacks its key. Any may be left out.
    pub entries: &'a [(&'a [u8], &'a [u8])],
    /// Keys with no value, which may be added whether or not their entries are. They must not sort among those.
    ///
    /// One is left out only if it has lately been deleted.
    pub notes: &'a [&'a [u8]],
    /// Asked when the disk can no longer be closed and opened again before it is done.
    pub is_wanted: &'a dyn Fn() -> bool,
}
