//! Giants: messages and frames that are too large to share the memory that bounds the others.
//!
//! No replica refuses a merge, so a row can be of any size, and it must reach every replica. A giant travels like any
//! large frame, in records. Only its memory is counted apart, at both ends, and the bound on that always lets one
//! giant through. So it never causes a reset, and other peers' frames never wait for it to end.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const LARGEST_ORDINARY_BYTES: usize = 64 << 20;
/// With this much of giants waiting to be sent, a further one is dropped, as by a full stream.
pub(crate) const MAX_QUEUED_GIANT_BYTES: usize = 256 << 20;
/// Large frames being read, or waiting for the node, share this much memory, and giants share as much again.
/// Further ones wait in TCP. A giant that is larger still takes all of its pool.
const POOL_BYTES: usize = 256 << 20;

pub(crate) fn is_giant(bytes: usize) -> bool {
    bytes > LARGEST_ORDINARY_BYTES
}

/// What a message or a frame counts for in the bounds that leave giants out.
pub(crate) fn unless_giant(bytes: usize) -> usize {
    if is_giant(bytes) { 0 } else { bytes }
}

/// The memory for the large frames that all of a node's connections are reading.
#[derive(Clone)]
pub(crate) struct FrameMemory {
    /// For ordinary frames, and for giants.
    pools: [Arc<Semaphore>; 2],
}

impl FrameMemory {
    pub fn new() -> Self {
        Self {
            pools: [(); 2].map(|()| Arc::new(Semaphore::new(POOL_BYTES))),
        }
    }

    pub async fn reserve(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let pool = self.pools[usize::from(is_giant(bytes))].clone();
        pool.acquire_many_owned(bytes.min(POOL_BYTES) as u32)
            .await
            .ok()
    }

    pub fn is_unused(&self) -> bool {
        self.pools
            .iter()
            .all(|pool| pool.available_permits() == POOL_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_giant_of_any_size_gets_memory_and_only_other_giants_wait_for_it() {
        let memory = FrameMemory::new();
        let reserve = |bytes| timeout(Duration::from_secs(1), memory.reserve(bytes));
        let giant = reserve(3 << 30).await.unwrap();
        assert!(reserve(LARGEST_ORDINARY_BYTES).await.is_ok());
        assert!(reserve(LARGEST_ORDINARY_BYTES + 1).await.is_err());
        drop(giant);
        assert!(memory.is_unused());
    }
}
