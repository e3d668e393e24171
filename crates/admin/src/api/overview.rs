//! The whole cluster at a glance: what the dashboard and `cartwheel status` show.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Shape, Vitals};

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The node that gathered this. "Unreachable" means from there.
    pub node: String,
    #[serde(flatten)]
    pub shape: Shape,
    pub health: Health,
    /// Whether every node that replied has the same member list.
    pub rings_agree: bool,
    /// Of the member list that this was worked out from.
    pub members_digest: u64,
    #[serde(flatten)]
    pub load: Load,
    pub datacenters: Vec<Datacenter>,
    /// Null unless a data center is being added or retired.
    pub change: Option<DatacenterChange>,
    /// The number that the next order to add or retire one must have.
    #[serde(default)]
    pub next_change: u32,
    /// No expired cart is destroyed until these are back, or given up.
    #[serde(default)]
    pub awaited_volumes: Vec<AwaitedVolume>,
    /// The partitions, counted by how many of their owners are up with a working disk: none first, N last.
    pub by_owners_up: Vec<usize>,
    pub work: Vec<Work>,
    pub hot_keys: Vec<HotKey>,
    /// The token may not read every key, so `hot_keys` is empty.
    #[serde(default)]
    pub hides_keys: bool,
}

impl Overview {
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.datacenters.iter().flat_map(|dc| &dc.nodes)
    }

    /// The members whose old disks are awaited.
    pub fn awaited_nodes(&self) -> Vec<&str> {
        let mut nodes = Vec::from_iter(self.awaited_volumes.iter().map(|it| it.node.as_str()));
        nodes.dedup();
        nodes
    }
}

/// A disk that a member has run on, and that may have the only copy of a renewal.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AwaitedVolume {
    pub id: String,
    pub node: String,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Health {
    pub level: Level,
    /// Why, in sentences, the worst first.
    pub reasons: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    /// Every node is up and has nothing to catch up on or move. Some may hold hints.
    Settled,
    /// Every node is up, and background work is under way.
    Settling,
    /// Something is down or slow, but every request can be served.
    Impaired,
    /// Some requests are being refused, or would be.
    Failing,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct DatacenterChange {
    pub dc: String,
    pub stage: Stage,
    /// How many nodes a new data center must have to be filled.
    pub nodes: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Nodes may join it, and own nothing yet.
    Open,
    Filling,
    /// It was being added, and will go once its nodes have.
    Cancelled,
    Retiring,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Datacenter {
    pub name: String,
    /// It has yet to be filled, or is retired.
    #[serde(default)]
    pub owns_nothing: bool,
    #[serde(flatten)]
    pub load: Load,
    /// The most of any of its nodes. Null if none replied.
    pub behind_seconds: Option<u64>,
    /// Likewise, of those that can tell.
    pub seconds_left: Option<u64>,
    pub nodes: Vec<Node>,
}

impl Datacenter {
    /// Its nodes by machine, in the order in which the machines first appear.
    pub fn machines(&self) -> Vec<Vec<&Node>> {
        let mut machines: Vec<Vec<&Node>> = Vec::new();
        for node in &self.nodes {
            match machines
                .iter_mut()
                .find(|nodes| nodes[0].machine == node.machine)
            {
                Some(nodes) => nodes.push(node),
                None => machines.push(vec![node]),
            }
        }
        machines
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub machine: String,
    pub state: State,
    pub leaving: bool,
    pub http_addr: String,
    /// The partitions that it owns.
    pub partitions: usize,
    #[serde(flatten)]
    pub load: Load,
    /// Null if it is unreachable.
    pub vitals: Option<Vitals>,
}

/// The most pressing thing to know about a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Unreachable,
    DiskFailed,
    DiskFull,
    Leaving,
    Moving,
    CatchingUp,
    /// It lacks nothing, and a member that has been away is pulling from it.
    Sending,
    HoldingHints,
    Settled,
}

/// The requests coordinated in the last few seconds.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Load {
    pub reads: Flow,
    pub writes: Flow,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Flow {
    pub per_second: f64,
    pub degraded_per_second: f64,
    pub refused_per_second: f64,
    /// Measured at the coordinator. Null if there were no requests.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// The load of the last half hour.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub period_seconds: u64,
    /// Oldest first. A period that no node has figures for is left out.
    pub periods: Vec<Period>,
}

/// The requests that were finished in one period of the history.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Period {
    pub ended_seconds_ago: u64,
    #[serde(flatten)]
    pub load: Load,
    /// In the same order as the overview's.
    pub datacenters: Vec<Load>,
    /// Of each of those, at the period's end.
    #[serde(default)]
    pub behind_seconds: Vec<Option<u64>>,
}

/// One kind of background work, added up over the nodes that replied.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Work {
    pub kind: WorkKind,
    /// In rows for hints, and otherwise in partitions.
    pub left: u64,
    /// The most that was seen to be left since there was last none.
    pub peak: u64,
    /// At the recent rate. Null unless what is left has been seen to fall.
    pub seconds_left: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkKind {
    Hints,
    CatchingUp,
    MovingIn,
    MovingOut,
    Repair,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct HotKey {
    /// `cart` or `object`.
    pub space: String,
    /// Cut short if it is long.
    pub key: String,
    /// Estimated from a sample, and likelier too low than too high.
    pub per_second: f64,
}
