//! The parts of `GET /v1/admin/status` that tools rely on.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// What one node says about itself and its cluster.
#[derive(Deserialize, Serialize)]
pub struct Status {
    pub members: Vec<Member>,
    /// Whether the node has nothing to catch up on or hand off.
    pub settled: bool,
    /// N: how many owners each key has.
    pub replicas: usize,
    pub r: usize,
    pub w: usize,
    /// Every other field, kept so that an error message can show the whole status.
    #[serde(flatten)]
    other: Map<String, Value>,
}

impl Status {
    /// Whether every read quorum shares a node with every write quorum.
    pub fn quorums_overlap(&self) -> bool {
        self.r + self.w > self.replicas
    }
}

/// One entry of a node's member list. Its addresses are as it advertises them, and may be host names.
#[derive(Deserialize, Serialize)]
pub struct Member {
    pub name: String,
    pub dc: String,
    pub http_addr: String,
    pub redis_addr: Option<String>,
    pub redis_cluster_addr: Option<String>,
    #[serde(flatten)]
    other: Map<String, Value>,
}
