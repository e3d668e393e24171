//! What keeps clients from using up a node.
//!
//! | What | Bound | When it is reached |
//! |---|---|---|
//! | Connections that have shown a token | `connections` | A new one is told so, and closed |
//! | Those that have not, and their bytes | `connections` | The oldest is closed |
//! | Requests and replies in memory | `memory` | Large ones wait, and pipelines get shallower |
//! | The time that a client keeps the node waiting | `idle` | Its connection is closed |
//!
//! A reply's size is not known until it has been read, and `reads` is how it comes to be reserved all the same.

mod client;
mod connections;
mod fair_queue;
mod idle;
mod memory;
mod meters;
mod reads;

use std::time::Duration;

pub use self::client::{Client, Metered, Slot};
use self::connections::Connections;
pub use self::connections::{Capacity, Protocol, TooManyConnections};
pub use self::idle::WaitingOn;
use self::memory::Budget;
pub use self::memory::{ALLOWANCE_BYTES, MemoryPermit, Pool};
use self::meters::Rejections;
pub use self::meters::{Meters, PoolReading, Reading, Rejection};
use self::reads::SizeHints;
pub use self::reads::{ReplyMemory, SMALL_ROW_BYTES, memory_to_read, read_within_budget};
use crate::auth::Credentials;

/// The bounds that all of a node's client connections share.
pub struct Limits {
    budget: Budget,
    connections: Connections,
    rejections: Rejections,
    pub size_hints: SizeHints,
    pub timeout: Duration,
}

impl Limits {
    pub fn new(budget_bytes: usize, capacity: Capacity, timeout: Duration) -> Self {
        Self {
            budget: Budget::new(budget_bytes),
            connections: Connections::new(capacity),
            rejections: Rejections::default(),
            size_hints: SizeHints::default(),
            timeout,
        }
    }

    pub fn count(&self, rejection: Rejection) {
        self.rejections.count(rejection);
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
