//! How far an upgrade has got.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What one member runs.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Release {
    pub version: String,
    /// That of the messages which it sends, and of what it stores.
    pub level: u8,
    /// The last that its build has.
    pub newest_level: u8,
    /// Equal on nodes that know the same members. Null until the node knows that its member list is the real cluster's.
    pub members: Option<u64>,
    /// Its disk is full or has failed, so it may be unable to note a new level.
    #[serde(default)]
    pub cannot_store: bool,
}
