//! What a client asks for when it lists keys, and what it gets.
//!
//! Every key has a [`Place`], which is the same on all nodes and under every ring. A client lists the keys from one place
//! on, and is told where to continue. No node remembers anything between two requests, so a listing can go on through
//! any node, while members join and leave.

use cartwheel_causal::KeyType;
use cartwheel_ring::{Key, Layout, Partition, Space};
use serde::{Deserialize, Serialize};

/// A partition and a position within it, as one number below 2^47. A few keys may share a place.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place(pub u64);

impl Place {
    pub fn new(partition: Partition, position: u32) -> Self {
        Self(u64::from(partition.0) << 32 | u64::from(position))
    }

    /// Where a partition begins. The partition may be one past the last.
    pub fn start_of(partition: Partition) -> Self {
        Self::new(partition, 0)
    }

    pub fn of(layout: &Layout, key: &Key) -> Self {
        Self::new(layout.partition_of(key), layout.position_of(key))
    }

    pub fn partition(self) -> Partition {
        Partition(u16::try_from(self.0 >> 32).unwrap_or(u16::MAX))
    }

    pub fn position(self) -> u32 {
        self.0 as u32
    }
}

/// Asks for one page of keys. R owners of every partition on the page must answer, or it is refused.
#[derive(Debug, Clone, Copy)]
pub struct List {
    pub space: Space,
    pub from: Place,
    /// The page ends before this partition, or sooner.
    pub until: Partition,
    /// About how many rows to look at, besides up to 2,048 of deleted keys. A long name or a large row counts as several.
    pub limit: usize,
    /// Refuse rather than give a degraded answer.
    pub strict: bool,
    /// Hear as many owners as can vote, and not just R. A write that asked for one copy may be on any of them.
    pub of_every_owner: bool,
}

impl List {
    /// A page covers at most this many partitions.
    pub const MAX_PARTITIONS: u16 = 1024;
    /// A higher limit counts as this one. It keeps a replica's reply to about 20 KiB.
    pub const MAX_LIMIT: usize = 256;
}

/// Every key from the request's place up to `next` that a read could have found.
#[derive(Debug, Clone)]
pub struct Listed {
    /// In the order of their places.
    pub keys: Vec<ListedKey>,
    pub next: Place,
    /// Some of the owners that answered are still catching up.
    pub degraded: bool,
}

/// A key that is live on at least one of the owners that answered.
#[derive(Debug, Clone)]
pub struct ListedKey {
    pub key: Key,
    /// `None` if the owners' copies differ, or its deadline may have passed. Then only a read can tell whether the key is live.
    pub key_type: Option<KeyType>,
}
