//! What keeps any client from taking a node from the others.
//!
//! Everything is shared by [`Credential`], under one rule: **the credential that has least goes first, and the one
//! that has most gives way.** More connections or more addresses gain a credential nothing.
//!
//! | What | While there is enough | When there is not | Kept for operators |
//! |---|---|---|---|
//! | The node's thread (`scheduler`) | A lone credential has all of it | The one that has run least runs next | An equal share, like any credential's |
//! | The node's queue of requests (`queue`) | First come, first served | Each has the same number of places in line | The same places, and `status` needs none |
//! | Connections (`connections`) | Anyone may open more | The one that has most loses one | Their first few displace anyone's |
//! | Memory (`memory`) | One may take most of a pool | The one that holds least is served next, and the one that holds most has its slow clients cut off (`idle`) | One request never waits |
//!
//! A reply's size is not known until it has been read, and `reads` is how it comes to be reserved all the same.

mod arrivals;
mod client;
mod connections;
mod credential;
mod idle;
mod memory;
mod meters;
mod pool;
mod queue;
mod reads;
mod scheduler;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

pub use self::client::{Client, Metered, Slot};
use self::connections::Connections;
#[cfg(test)]
pub use self::connections::tests::{accept, limits};
pub use self::connections::{Capacity, Protocol, TooManyConnections};
pub use self::credential::Credential;
pub use self::idle::WaitingOn;
use self::memory::Budget;
pub use self::memory::{ALLOWANCE_BYTES, MemoryPermit, NoRoom, Pool, ReadAhead};
use self::meters::{Buffers, Rejections};
pub use self::meters::{Meters, PoolReading, Reading, Rejection};
pub use self::queue::Lines;
use self::reads::SizeHints;
pub use self::reads::{
    ReplyMemory, SMALL_ROW_BYTES, memory_to_read, read_together, read_within_budget,
    reserve_together, with_room_to_grow,
};
pub use self::scheduler::{Owner, Scheduler};
use crate::auth::Credentials;

/// The bounds that all of a node's client connections share.
pub struct Limits {
    budget: Budget,
    buffers: Buffers,
    connections: Connections,
    lines: Lines<{ queue::PLACES_IN_LINE }>,
    rejections: Rejections,
    replaced_versions: AtomicU64,
    /// What Redis connections remember of their writes, and how much they may beyond a little each.
    pub own_write_bytes: AtomicUsize,
    pub own_write_budget: usize,
    pub scheduler: Arc<Scheduler>,
    pub size_hints: SizeHints,
    pub timeout: Duration,
}

impl Limits {
    pub fn new(budget_bytes: usize, capacity: Capacity, timeout: Duration) -> Self {
        Self {
            budget: Budget::new(budget_bytes),
            buffers: Buffers::default(),
            connections: Connections::new(capacity),
            lines: Lines::default(),
            rejections: Rejections::default(),
            replaced_versions: AtomicU64::default(),
            own_write_bytes: AtomicUsize::default(),
            own_write_budget: budget_bytes / 4,
            scheduler: Arc::default(),
            size_hints: SizeHints::default(),
            timeout,
        }
    }

    pub fn count(&self, rejection: Rejection) {
        self.rejections.count(rejection);
    }

    pub fn count_replaced_versions(&self, count: usize) {
        self.replaced_versions.fetch_add(count as u64, Relaxed);
    }

    /// Closes, for ever, the connections that have had their time. One timer serves them all.
    pub async fn enforce_deadlines(&self, credentials: &Credentials) {
        loop {
            tokio::time::sleep(idle::LOOK_INTERVAL).await;
            self.look_at_connections(credentials);
            // Those that were closed give back their memory when their tasks are dropped.
            tokio::task::yield_now().await;
            self.budget.offer_spare_memory();
        }
    }
}
