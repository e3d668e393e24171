//! How far a reader has got in each member's list. Only the reader keeps that.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

const CHECK_BYTES: usize = 8;

/// One reader's share of the partitions.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub number: u16,
    pub of: u16,
}

impl Shard {
    pub(super) fn has(self, partition: Partition) -> bool {
        partition.0.checked_rem(self.of) == Some(self.number)
    }
}

/// An entry of a list, and how many of its changes have been read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Position {
    pub place: u64,
    #[serde(with = "postcard::fixint::le")]
    pub name: u32,
    pub taken: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Progress {
    pub position: Position,
    pub standing: Standing,
    /// Changes have been missed since the reader last caught up.
    pub has_gap: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Standing {
    Behind,
    Drained,
    /// It was drained while it was leaving, and owned nothing.
    Finished,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub shard: Shard,
    pub(super) lists: BTreeMap<NodeId, Progress>,
    /// The members that have gone with their lists since the reader last caught up.
    pub(super) departed: Vec<NodeId>,
    /// Which members the next page begins with, if there are too many to ask at once.
    pub(super) turn: u16,
}

impl Cursor {
    pub(super) fn new(shard: Shard) -> Self {
        Self {
            shard,
            lists: BTreeMap::new(),
            departed: Vec::new(),
            turn: 0,
        }
    }

    pub fn encode(&self, cluster: &str) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("it can be written to memory");
        bytes.extend(check(cluster, &bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// `None` if it is damaged, or another cluster's.
    pub fn decode(text: &str, cluster: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (bytes, given) = bytes.split_last_chunk()?;
        (*given == check(cluster, bytes)).then(|| postcard::from_bytes(bytes).ok())?
    }
}

fn check(cluster: &str, bytes: &[u8]) -> [u8; CHECK_BYTES] {
    let hash = blake3::hash(&[cluster.as_bytes(), bytes].concat());
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}
