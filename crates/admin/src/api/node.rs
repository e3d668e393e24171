//! What one node says, about itself and about the members and keys that it knows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Pacing;

/// The cluster as one node sees it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The node that answered.
    pub node: String,
    #[serde(flatten)]
    pub shape: Shape,
    /// Those on the ring.
    pub members: Vec<Member>,
    #[serde(flatten)]
    pub vitals: Vitals,
}

/// How many copies there are, and how many a request needs.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Shape {
    pub cluster: String,
    /// For the `Cartwheel-Cluster` header. It tells a restored cluster from its original.
    pub cluster_in_full: Option<String>,
    /// N.
    pub replicas: usize,
    pub r: usize,
    pub w: usize,
    pub partitions: usize,
}

impl Shape {
    /// As exactly as the node's release says it.
    pub fn which_cluster(&self) -> &str {
        self.cluster_in_full.as_ref().unwrap_or(&self.cluster)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub name: String,
    pub dc: String,
    /// Its number within its data center, which decides its partitions. A member that is leaving has none.
    pub number: Option<u32>,
    /// Within a data center, copies are kept on different machines and racks where there are any.
    pub machine: String,
    pub rack: Option<String>,
    pub reachable: bool,
    /// It owns nothing any more, but still handing over what it holds.
    pub leaving: bool,
    pub peer_addr: String,
    pub http_addr: String,
    pub redis_addr: Option<String>,
    /// Where the slot map sends Redis Cluster clients.
    pub redis_cluster_addr: Option<String>,
    pub round_trip_ms: Option<f64>,
}

/// How one node is doing.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Vitals {
    pub version: String,
    /// Its release has a later level than the one in force.
    #[serde(default)]
    pub awaits_finish: bool,
    pub uptime_seconds: u64,
    /// Its wall clock, in milliseconds since 1970.
    #[serde(default)]
    pub clock: u64,
    /// The node knows that its member list is the real cluster's.
    pub founded: bool,
    /// The node has nothing to catch up on, hand off or move.
    pub settled: bool,
    /// A peer has a row that the node has yet to fetch because it is large, or has failed to, or may have one whose hints were lost with a disk. It is then not settled.
    #[serde(default)]
    pub lacks_rows: bool,
    /// At most how old the changes are that it is pulling from other nodes, but no more than its uptime.
    #[serde(default)]
    pub behind_seconds: u64,
    /// Until it has pulled those, at the recent pace. Null unless that takes long enough to show a pace.
    pub seconds_left: Option<u64>,
    /// A member that has been away has yet to pull what changed here meanwhile.
    #[serde(default)]
    pub sending: bool,
    /// It may hold degraded writes of partitions that it does not own. Null if it cannot tell, or until an upgrade from 0.2 is finished.
    pub holds_for_others: Option<bool>,
    /// Partitions in which it cannot vote, because a saved write may be only in files that some node's salvage could not read.
    #[serde(default)]
    pub holed_partitions: u64,
    /// False too while a sync hangs.
    pub disk_works: bool,
    /// It serves reads and hands rows over, and stores no more.
    #[serde(default)]
    pub disk_is_full: bool,
    /// What is wrong with its tokens file. Tokens that have no good line there do not work.
    pub tokens_file_fault: Option<String>,
    /// It is not ready, because its peers are listening and yet do not talk to it.
    #[serde(default)]
    pub rejected: bool,
    /// Rows in owned partitions, deleted keys included.
    pub rows: u64,
    pub disk_bytes: u64,
    /// As in its cluster file.
    pub max_cart_bytes: Option<usize>,
    pub backlog: Backlog,
    pub done: Done,
    pub pacing: Pacing,
    /// The rate of background work that the pacer allows just now.
    pub pace_bytes_per_second: u64,
}

/// The background work that a node has yet to do.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Backlog {
    /// Owner partitions in which it does not vote yet.
    pub catching_up: u64,
    /// Those of them for which it is also new, or has lost its disk.
    pub moving_in: u64,
    /// Partitions that it owned and has yet to hand over.
    pub moving_out: u64,
    /// Rows that it holds as a fallback.
    pub hints: u64,
    /// Partitions known to differ from another replica's.
    pub syncing: u64,
}

/// The background work that a node has done since it started.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Done {
    /// Comparisons of Merkle trees finished for repair.
    pub repairs: u64,
    pub rows_mended: u64,
    /// Rows let go after every owner had them on disk.
    pub rows_released: u64,
}

/// Each owner's own copy of a cart, with no merge and no repair.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct CartReplicas {
    pub replicas: Vec<CartReplica>,
    /// Whether the copies that were fetched are the same, down to which writes they have seen. Null if there are not two.
    pub agree: Option<bool>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct CartReplica {
    #[serde(flatten)]
    pub owner: Owner,
    /// Null if the owner is unreachable.
    pub items: Option<BTreeMap<String, u64>>,
    /// All that a read of this copy would show, but for its context. No deadline is acted on.
    #[schema(value_type = Option<Object>)]
    pub cart: Option<Box<serde_json::value::RawValue>>,
    /// How long the context of a read of this copy would be.
    pub context_bytes: Option<usize>,
}

/// Each owner's own copy of an object, with no merge and no repair.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ObjectReplicas {
    pub replicas: Vec<ObjectReplica>,
    /// Whether the copies that were fetched are the same, down to which writes they have seen. Null if there are not two.
    pub agree: Option<bool>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ObjectReplica {
    #[serde(flatten)]
    pub owner: Owner,
    /// Those of every page. Null if the owner is unreachable.
    pub versions: Option<Vec<StoredVersion>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredVersion {
    /// In base64.
    pub value: String,
}

/// An owner of a key, and the state of its copy. All but the name are null if it is unreachable.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Owner {
    pub node: String,
    /// Whether it has caught up in the key's partition.
    pub votes: Option<bool>,
    /// The size of the encoded row and its values.
    pub bytes: Option<u64>,
}
