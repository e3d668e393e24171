//! What a node is told when it starts.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use cartwheel_causal::Timestamp;
pub use cartwheel_ring::quorums;
use cartwheel_ring::{Awaits, Layout, Member};
use serde::{Deserialize, Serialize};

use crate::{Authority, Level, Voucher};

/// See [`Settings::max_cart_bytes`].
pub const DEFAULT_MAX_CART_BYTES: usize = 1 << 20;
/// A request for a cart takes time in proportion to its size, and its node serves nobody else meanwhile.
pub const HIGHEST_MAX_CART_BYTES: usize = 8 << 20;

#[derive(Debug, Clone)]
pub struct Settings {
    /// Its name, its data center and its addresses.
    pub me: Member,
    pub layout: Layout,
    /// A disk that was last used in another cluster has been restored from that cluster's backup.
    pub cluster_id: String,
    pub authority: Authority,
    /// The one in force. It [rises](crate::Node::raise_level) when an upgrade is finished.
    pub level: Level,
    /// When it rose, until every member is known to have followed, and to have handed over what it had saved before.
    pub level_rose: Option<Timestamp>,
    /// The default quorums, each in `1..=N`. Once the data centers change, they follow from the member list.
    pub r: usize,
    pub w: usize,
    pub reads: Reads,
    /// The number of each seed, which stands for one address for as long as the node runs, with its challenge. That shows
    /// that an answer came from the address, so no peer must be able to guess it.
    pub seeds: BTreeMap<usize, u64>,
    /// Whether the driver is sure that no earlier life of this node knew a founded cluster. Only then may
    /// one be founded with some seeds down, since those may be the ones that remember.
    pub expects_new_cluster: bool,
    /// Whom the node [first](Awaits::at_first) awaits, if its disk is empty.
    pub awaits: Awaits,
    /// The latest [`Output::NoteW`](crate::Output::NoteW) of any earlier life.
    pub noted_w: Option<NotedW>,
    /// The last [`Output::Voucher`](crate::Output::Voucher) of any process with this name, since the machine was booted.
    pub voucher: Option<Voucher>,
    /// The node has been [shown](crate::Node::set_generation) its hypervisor's count of reverts, so none can strand an edit.
    pub is_told_of_reverts: bool,
    /// Set by the driver after [`Output::Replaced`](crate::Output::Replaced). The node then only hands over what its disk holds.
    pub is_executor: bool,
    /// Memory for recently used rows.
    pub cache_bytes: usize,
    /// The log of changes is kept to this length for peers that are away, or longer on a large disk.
    pub least_log_bytes: u64,
    /// A write may not grow a cart beyond this [size](cartwheel_causal::Row::cart_bytes). Nodes need not agree on it:
    /// a write is refused only if it passes the limits of both its issuer and its coordinator.
    pub max_cart_bytes: usize,
    /// The most requests to have under way. Those that wait for a cut to show take up room for 1.7 s.
    pub max_in_flight: usize,
    /// How often each pair of replicas compares its Merkle trees.
    pub repair_interval: Duration,
    pub pacing: Pacing,
    /// How soon what has expired is to be in no file. The sweep leaves its pace behind to keep to that.
    pub erase_within: Duration,
}

impl Settings {
    /// About two and a half minutes of a node at the target's rate.
    pub const LEAST_LOG_BYTES: u64 = 32 << 20;

    /// How much other writes may grow a cart before a check of its size is out of date. Small writes seldom come to so much.
    pub(crate) fn leeway(&self) -> u64 {
        self.max_cart_bytes.max(64 << 10) as u64
    }

    /// The size beyond which a cart gets no benefit of the doubt.
    pub(crate) fn ceiling(&self) -> usize {
        4 * self.leeway() as usize
    }

    /// As many as would reach the ceiling, if each counted as a line.
    pub(crate) fn most_surplus_values(&self) -> usize {
        self.ceiling() / cartwheel_causal::LINE_BYTES
    }

    /// Whether every write that ends a line and may yet turn up has a trace.
    pub(crate) fn are_removals_traced(&self) -> bool {
        self.level >= Level::V13 && self.level_rose.is_none()
    }

    pub fn new(me: Member, layout: Layout) -> Self {
        let (r, w) = quorums(layout.replicas(), None, None);
        Self {
            me,
            layout,
            cluster_id: String::new(),
            authority: Authority::default(),
            level: Level::NEWEST,
            level_rose: None,
            r,
            w,
            reads: Reads::default(),
            seeds: BTreeMap::new(),
            expects_new_cluster: false,
            awaits: Awaits::NOBODY,
            noted_w: None,
            voucher: None,
            is_told_of_reverts: false,
            is_executor: false,
            cache_bytes: 128 << 20,
            least_log_bytes: Self::LEAST_LOG_BYTES,
            max_cart_bytes: DEFAULT_MAX_CART_BYTES,
            max_in_flight: 32_768,
            repair_interval: Duration::from_secs(10),
            pacing: Pacing::default(),
            erase_within: Duration::from_secs(24 * 3600),
        }
    }
}

/// How a node serves reads that are not strict. Nodes need not agree on it, since every node grants and honours leases.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reads {
    /// It asks R owners, so each read crosses a link between data centers.
    #[default]
    Quorum,
    // Gains reads that stay in their data center. On the holiday workload, read p99 was 4.3 ms against 56.6, and a
    // CPU-second did 28,780 operations against 23,410, but write p99 was 71.7 ms against 44.5. Those two builds
    // differed in other fixes too, and later ones have made leases dearer (journal/results/cost-of-the-fixes.md). Off
    // because a read can then be stale without saying so. Turn it on if reads must meet 50 ms, each data center has two
    // machines or more, and no two are suspended or put back together. See journal/leases.md and
    // journal/bugs/suspended-machine-reads-stale.md.
    /// It holds leases from other owners, and answers alone while they last. Writes wait for every holder.
    /// A data center's only machine holds none. A holder that is suspended together with its timekeeper may read stale data.
    Local,
}

impl fmt::Display for Reads {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if *self == Self::Local {
            "local"
        } else {
            "quorum"
        })
    }
}

/// How fast a node takes in replay, repair and moves. It can be changed while the node runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pacing {
    /// Off, background work goes as fast as it can, and none of the rest applies.
    pub enabled: bool,
    /// The rate never falls below this, however slow requests are, so that the work always ends.
    pub floor_bytes_per_second: u64,
    pub ceiling_bytes_per_second: u64,
    /// For all the nodes of a pair of data centers, both ways together. It overrules the floor.
    pub link_cap_bytes_per_second: u64,
    /// A reply that takes this much longer than the link requires is late, and lateness slows the pace.
    pub tolerance: Duration,
}

impl Default for Pacing {
    fn default() -> Self {
        Self {
            enabled: true,
            floor_bytes_per_second: 512 << 10,
            ceiling_bytes_per_second: 64 << 20,
            link_cap_bytes_per_second: 125_000_000,
            tolerance: Duration::from_millis(12),
        }
    }
}

/// W as of one [stage](cartwheel_ring::Datacenters::stage) of the changes of data centers. The later sorts last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NotedW {
    pub stage: u64,
    pub w: usize,
}
