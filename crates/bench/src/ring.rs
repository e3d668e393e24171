//! Where requests go: the cluster as a ring-aware client sees it.

use std::net::SocketAddr;

pub const PARTITIONS: usize = 16_384;

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub name: String,
    pub dc: usize,
    pub http: SocketAddr,
    pub redis: SocketAddr,
    /// Its HTTP, Redis and Redis Cluster addresses as it gives them, perhaps with host names.
    pub advertised: [String; 3],
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct DataCenter {
    pub name: String,
    /// Its nodes that are on the ring now.
    pub members: Vec<usize>,
    /// Each partition's owner, or nothing until one of its nodes has said.
    pub owners: Vec<u16>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ring {
    /// Every node ever seen, so that an index always means the same one.
    pub nodes: Vec<Node>,
    pub dcs: Vec<DataCenter>,
}

impl Ring {
    /// The first node that is up among: the partition's owner in the first of the shopper's data centers, that
    /// one's other members, the same in their second, and the same anywhere.
    pub fn route(
        &self,
        partition: usize,
        dcs: [usize; 2],
        is_up: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        dcs.into_iter().chain(0..self.dcs.len()).find_map(|dc| {
            let DataCenter {
                members, owners, ..
            } = &self.dcs[dc];
            let others = (0..members.len()).map(|step| members[(partition + step) % members.len()]);
            owners
                .get(partition)
                .map(|&owner| owner.into())
                .into_iter()
                .chain(others)
                .find(|&node| is_up(node))
        })
    }

    /// The members of the first data center take turns, as for a client that knows no ring.
    pub fn route_blindly(
        &self,
        turn: usize,
        dcs: [usize; 2],
        is_up: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.route(PARTITIONS + turn, dcs, is_up)
    }
}
