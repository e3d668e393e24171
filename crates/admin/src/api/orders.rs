//! What an operator can ask for, and what comes of it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What each member said to an order.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Outcomes<T> {
    pub nodes: Vec<Outcome<T>>,
    /// The members that did not reply. They may or may not have obeyed.
    pub unreachable: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Outcome<T> {
    pub node: String,
    pub outcome: T,
}

/// How far a member has got in bringing saved writes to their owners.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Settling {
    /// The members that it has yet to sync from or hand rows to, each with a number of partitions. Null if its disk has
    /// failed, or if it has yet to join.
    pub awaited: Option<BTreeMap<String, usize>>,
    /// Those of them whose rows it has yet to fetch, in the partitions that it has moved in to.
    #[serde(default)]
    pub unheard: Vec<String>,
}

/// An order to take absent disks for lost.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GivingUp {
    /// The `id` of each of the overview's `awaited_volumes`.
    pub volumes: Vec<String>,
}

/// How fast a node takes in replay, repair and moves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Pacing {
    /// Off, background work goes as fast as it can.
    pub enabled: bool,
    pub floor_bytes_per_second: u64,
    pub ceiling_bytes_per_second: u64,
    /// For all the nodes of a pair of data centers, both ways together. It overrules the floor.
    pub link_cap_bytes_per_second: u64,
    /// A reply that takes this much longer than the link requires slows the pace.
    pub tolerance_ms: u64,
}

impl From<cartwheel_protocol::Pacing> for Pacing {
    fn from(pacing: cartwheel_protocol::Pacing) -> Self {
        Self {
            enabled: pacing.enabled,
            floor_bytes_per_second: pacing.floor_bytes_per_second,
            ceiling_bytes_per_second: pacing.ceiling_bytes_per_second,
            link_cap_bytes_per_second: pacing.link_cap_bytes_per_second,
            tolerance_ms: pacing.tolerance.as_millis() as u64,
        }
    }
}

/// The pacing settings to change. The rest stay as they are, but the floor never exceeds the ceiling.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retune {
    pub enabled: Option<bool>,
    #[schema(minimum = 1024, maximum = 1_000_000_000_000_u64)]
    pub floor_bytes_per_second: Option<u64>,
    #[schema(minimum = 1024, maximum = 1_000_000_000_000_u64)]
    pub ceiling_bytes_per_second: Option<u64>,
    #[schema(minimum = 1024, maximum = 1_000_000_000_000_u64)]
    pub link_cap_bytes_per_second: Option<u64>,
    #[schema(minimum = 1, maximum = 60_000)]
    pub tolerance_ms: Option<u64>,
}

impl Retune {
    pub(crate) fn check(&self) -> Result<(), &'static str> {
        let rates = [
            self.floor_bytes_per_second,
            self.ceiling_bytes_per_second,
            self.link_cap_bytes_per_second,
        ];
        if rates
            .iter()
            .flatten()
            .any(|rate| !(1024..=1_000_000_000_000).contains(rate))
        {
            return Err(
                "a rate must be from 1 KiB to 1 TB a second, so that background work always ends",
            );
        }
        if self
            .tolerance_ms
            .is_some_and(|ms| !(1..=60_000).contains(&ms))
        {
            return Err("the tolerance must be from 1 to 60,000 ms");
        }
        Ok(())
    }

    pub(crate) fn applied_to(&self, old: cartwheel_protocol::Pacing) -> cartwheel_protocol::Pacing {
        let ceiling = self
            .ceiling_bytes_per_second
            .unwrap_or(old.ceiling_bytes_per_second);
        cartwheel_protocol::Pacing {
            enabled: self.enabled.unwrap_or(old.enabled),
            floor_bytes_per_second: self
                .floor_bytes_per_second
                .unwrap_or(old.floor_bytes_per_second)
                .min(ceiling),
            ceiling_bytes_per_second: ceiling,
            link_cap_bytes_per_second: self
                .link_cap_bytes_per_second
                .unwrap_or(old.link_cap_bytes_per_second),
            tolerance: self
                .tolerance_ms
                .map_or(old.tolerance, Duration::from_millis),
        }
    }
}

/// Two of these from one node show whether what it said at the first still held at the second.
#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct Holdings {
    /// When the process started, since 1970. The count below starts again with it.
    pub started_micros: u64,
    pub disk_failures: u64,
    /// Equal for equal member lists.
    pub members_digest: u64,
    /// A salvage may have missed rows that no other member has.
    pub has_holes: bool,
}

/// What a node answers for when a backup begins.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Prepared {
    /// The backups of which it still has its copy.
    #[serde(default)]
    pub names_taken: Vec<String>,
    pub holdings: Holdings,
    /// Whether it knows that its member list is the real cluster's.
    pub founded: bool,
    /// The partitions in which it votes.
    pub votes_in: Vec<u16>,
    /// How many more it owns.
    pub catching_up: u64,
}

/// The members' disks as of one moment, which they keep for a minute.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Cut {
    /// The number by which to ask for copies of it.
    pub cut: i64,
    /// Those that took no part count as unreachable.
    pub members: Outcomes<Holdings>,
}

/// How far a node has got with a backup.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Backup {
    Running,
    Saved {
        /// On the node's own machine, or a URL.
        path: String,
        /// Why the node could not free the data of deleted backups in its bucket. The copy is whole all the same.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(nullable = false)]
        unpruned: Option<String>,
    },
    Failed {
        reason: String,
    },
}

/// What a join, leave or removal would do to the ring.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    pub dc: String,
    /// Partitions that would gain a new owner, which must copy them.
    pub moving: usize,
    /// Estimated from the partitions of the node that answered.
    pub rows: u64,
    pub bytes: u64,
    /// The members whose share would change.
    pub shares: Vec<Share>,
    /// Partitions that would have fewer than N owners, because the data center would be short of nodes.
    pub short_of_owners: usize,
    /// The member's partitions, counted by how many of their other owners are up: none first.
    pub by_other_owners: Vec<usize>,
}

/// What it would do to the ring if all of a machine's nodes went.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct MachinePreview {
    /// Those on the ring.
    pub nodes: Vec<String>,
    /// Those that have left it, which revoked no credential.
    pub former_nodes: Vec<String>,
    #[serde(flatten)]
    pub preview: Preview,
}

/// Whether some nodes can stop together, with every request still served.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct CanStop {
    pub can_stop: bool,
    /// Nobody is missing, so waiting would not change the answer.
    pub is_final: bool,
    pub nodes: Vec<String>,
    /// Why not, in sentences.
    pub reasons: Vec<String>,
    /// Those of their partitions whose writes would be degraded.
    pub degraded_partitions: usize,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Share {
    pub node: String,
    /// Partitions that it owns now.
    pub before: usize,
    pub gains: usize,
    pub loses: usize,
}

/// An order that was taken, and will be carried out in the background.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    pub accepted: bool,
}

/// What one node has given up.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AcceptedLoss {
    /// The partitions in which it now takes what it has for all that there is.
    pub partitions: u64,
}

/// What an order for one name must say, as things stand.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    /// How often the name has joined again.
    pub generation: u32,
    /// The lowest number for a removal.
    pub removal: u64,
}

/// The body of a request that a member leave or be removed.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Dismissal {
    /// Without it the node signs the order, if it has the admission key.
    pub order: Option<SignedOrder>,
}

/// An order as `cartwheel leave` and `cartwheel remove` sign it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedOrder {
    pub generation: u32,
    /// Only in a removal.
    pub removal: Option<u64>,
    /// The admission key's, in base64.
    pub signature: String,
}

/// The body of a request that a data center be added or retired.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatacenterOrder {
    /// The overview's `next_change`, when the order was signed.
    pub number: Option<u32>,
    /// The admission key's, in base64. Without it the node signs the order, if it has that key.
    pub signature: Option<String>,
    /// How many nodes a new data center must have to be filled. By default, half as many as the smallest has.
    pub nodes: Option<u16>,
}

/// A removal that was taken.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Removed {
    pub accepted: bool,
    /// Give this to `cartwheel admit --after-removal` to readmit the name.
    pub removal: u64,
}
