//! The owners of every partition, across the data centers.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::placement::{Circle, Claimant, Plan};
use crate::{ClusterHasher, Domain, Key, Members, NodeId, Partition, SLOTS};

/// The shape of a cluster, fixed when it is founded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Layout {
    pub datacenters: Vec<String>,
    /// At least one.
    pub replicas_per_dc: usize,
    /// A power of two, at most [`SLOTS`].
    pub partitions: u16,
    pub hasher: ClusterHasher,
}

impl Layout {
    /// N.
    pub fn replicas(&self) -> usize {
        self.datacenters.len() * self.replicas_per_dc
    }

    pub fn partition_of(&self, key: &Key) -> Partition {
        self.partition_of_slot(key.slot())
    }

    /// Where a key lies within its partition: its place on disk and in the Merkle tree.
    pub fn position_of(&self, key: &Key) -> u32 {
        (self.hasher.hash64(Domain::Position, [key.as_bytes()]) >> 32) as u32
    }

    pub fn partition_of_slot(&self, slot: u16) -> Partition {
        Partition(slot >> (SLOTS.trailing_zeros() - self.partitions.trailing_zeros()))
    }

    pub fn all_partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        (0..self.partitions).map(Partition)
    }

    pub fn dc_index(&self, dc: &str) -> Option<usize> {
        self.datacenters.iter().position(|name| name == dc)
    }
}

/// A partition's owners, by data center. Fewer than N only while one is short of members.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Owners {
    nodes: SmallVec<[NodeId; 6]>,
    /// The sum of their process marks.
    marks: u64,
}

impl Owners {
    /// Equal on two nodes when they believe in the same owners, and in the same process behind each name. So a
    /// process that has been replaced never makes a quorum with an owner that has heard of it.
    pub fn digest(&self) -> u32 {
        (self.marks ^ self.marks >> 32) as u32
    }
}

impl std::ops::Deref for Owners {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.nodes
    }
}

#[derive(Debug, Clone)]
pub struct Ring {
    /// One for each data center, in the layout's order.
    circles: Vec<Arc<Circle>>,
    /// For each circle, its members' process marks. A restart does not redraw a circle.
    marks: Vec<Vec<u64>>,
}

impl Ring {
    pub fn new(layout: &Layout, members: &Members) -> Self {
        let circle = |dc: &String| {
            let local = members.present().filter(|(_, member)| member.dc == *dc);
            Circle::shared(Plan {
                partitions: layout.partitions,
                replicas: layout.replicas_per_dc,
                members: local.map(|(id, member)| Claimant::new(id, member)).collect(),
            })
        };
        let marks = |dc: &String| {
            let local = members.present().filter(|(_, member)| member.dc == *dc);
            local.map(|(_, member)| member.process_mark()).collect()
        };
        Self {
            circles: layout.datacenters.iter().map(circle).collect(),
            marks: layout.datacenters.iter().map(marks).collect(),
        }
    }

    pub fn owners(&self, partition: Partition) -> Owners {
        let mut owners = Owners::default();
        for (circle, marks) in self.circles.iter().zip(&self.marks) {
            for member in circle.seated(partition) {
                owners.nodes.push(circle.id_of(member));
                owners.marks = owners.marks.wrapping_add(marks[member]);
            }
        }
        owners
    }

    /// A partition's owners in one data center, named by its index in the layout.
    pub fn owners_in(&self, dc: usize, partition: Partition) -> impl Iterator<Item = NodeId> {
        self.circles[dc].owners(partition)
    }

    /// A data center's members, leaving ones included, in the order of their claim to a partition.
    /// After its owners come its preferred fallbacks, who are also its likely previous owners.
    pub fn preference_list(&self, dc: usize, partition: Partition) -> impl Iterator<Item = NodeId> {
        self.circles[dc].clockwise(partition)
    }

    pub fn members_in(&self, dc: usize) -> usize {
        self.circles[dc].member_count()
    }
}
