//! What a coordinator and a replica say to each other to list keys.

use cartwheel_causal::KeyType;
use cartwheel_ring::{Key, Partition, Space};
use serde::{Deserialize, Serialize};

use crate::Place;

use crate::readiness::Readiness;
use crate::store::Digest;

/// Asks for the keys of partitions that all have the same owners.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ListRequest {
    /// The digest of those owners, as the coordinator believes in them.
    pub owners: u32,
    pub space: Space,
    /// Earlier places are left out.
    pub from: Place,
    /// In order.
    pub partitions: Vec<Partition>,
    pub limit: u16,
    /// The receiver is a holder, and is to list what it has whether it is fit to answer or not.
    pub is_to_holder: bool,
}

/// The reply to a [`ListRequest`], whose `owners` it repeats.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ListResponse {
    pub owners: u32,

    /// `None` if the replica is not fit to answer for the first partition, or believes in other owners there.
    pub held: Option<KeysHeld>,
}

/// What one replica holds.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct KeysHeld {
    /// The least that it has in any partition that it covers.
    pub readiness: Readiness,
    pub keys: Vec<LiveKey>,
    /// The first place that it says nothing about, unless it has covered all the partitions.
    pub rest: Option<Place>,
}

/// A key that is live in one replica's copy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct LiveKey {
    pub key: Key,
    /// `None` if only a read can tell, because the key's deadline has passed by this replica's clock.
    pub key_type: Option<KeyType>,
    pub digest: Digest,
}
