//! What a voter remembers of the members that have lost a partition, so that it can send newcomers to them.
//!
//! A **previous owner** may still be voting under an older ring, or hold a write that no present owner has. Nobody
//! begins to vote without a sync with every other owner under the same member list, so an owner that has voted all
//! along has held every ring under which anybody began to. It therefore knows who they all are.
//!
//! A voter's list starts empty, because it has just caught up with all of them itself. It forgets the previous owners
//! in a data center once it has synced with every present owner there, and found each voting. Those have synced with
//! their predecessors, who no longer vote, and the voter now holds all that the predecessors confirmed.

use std::collections::BTreeMap;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

/// For one partition in one data center. With more than this many, the voter no longer knows who they are.
const MAX_PREVIOUS_OWNERS: usize = 8;

/// The previous owners of a partition, as one node knows them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PreviousOwners {
    /// The node does not vote, or has lost count.
    #[default]
    Unknown,
    Known(Vec<NodeId>),
}

impl PreviousOwners {
    pub const NONE: Self = Self::Known(Vec::new());

    pub fn names(&self) -> &[NodeId] {
        match self {
            Self::Unknown => &[],
            Self::Known(nodes) => nodes,
        }
    }
}

/// One data center's share of a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seats {
    pub partition: Partition,
    pub dc: usize,
}

/// A node's lists, for all the partitions in which it votes. Empty lists are left out.
#[derive(Debug, Clone, Default)]
pub(crate) struct PreviousOwnerLists {
    lists: BTreeMap<Seats, PreviousOwners>,
}

impl PreviousOwnerLists {
    /// In all data centers together.
    pub fn of(&self, partition: Partition) -> PreviousOwners {
        let mut all = Vec::new();
        for (_, list) in self.lists.range(
            Seats { partition, dc: 0 }..Seats {
                partition,
                dc: usize::MAX,
            },
        ) {
            match list {
                PreviousOwners::Unknown => return PreviousOwners::Unknown,
                PreviousOwners::Known(nodes) => all.extend(nodes),
            }
        }
        PreviousOwners::Known(all)
    }

    /// Notes a member that has lost its seat. Returns whether the list has overflowed.
    pub fn add(&mut self, seats: Seats, node: NodeId) -> bool {
        let list = self.lists.entry(seats).or_insert(PreviousOwners::NONE);
        let PreviousOwners::Known(nodes) = list else {
            return false;
        };
        if !nodes.contains(&node) {
            nodes.push(node);
        }
        let has_overflowed = nodes.len() > MAX_PREVIOUS_OWNERS;
        if has_overflowed {
            *list = PreviousOwners::Unknown;
        }
        has_overflowed
    }

    /// Forgets the members that have left the cluster, or own the partition again.
    pub fn retain(&mut self, is_previous_owner: impl Fn(Seats, NodeId) -> bool) {
        self.lists.retain(|seats, list| {
            if let PreviousOwners::Known(nodes) = list {
                nodes.retain(|node| is_previous_owner(*seats, *node));
            }
            *list != PreviousOwners::NONE
        });
    }

    /// The seats that have previous owners, or may have.
    pub fn unsettled(&self) -> impl Iterator<Item = Seats> {
        self.lists.keys().copied()
    }

    pub fn is_unsettled(&self, seats: Seats) -> bool {
        self.lists.contains_key(&seats)
    }

    pub fn forget(&mut self, seats: Seats) {
        self.lists.remove(&seats);
    }

    pub fn forget_partition(&mut self, partition: Partition) {
        let all = Seats { partition, dc: 0 }..Seats {
            partition,
            dc: usize::MAX,
        };
        self.lists.extract_if(all, |_, _| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_overflows_is_unknown_until_its_data_center_is_forgotten() {
        let partition = Partition(1);
        let [east, west] = [0, 1].map(|dc| Seats { partition, dc });
        let mut lists = PreviousOwnerLists::default();
        lists.add(west, NodeId(100));
        for node in (0..MAX_PREVIOUS_OWNERS as u64).map(NodeId) {
            assert!(!lists.add(east, node) && !lists.add(east, node));
        }
        assert_eq!(lists.of(partition).names().len(), MAX_PREVIOUS_OWNERS + 1);

        assert!(lists.add(east, NodeId(99)));
        lists.retain(|seats, _| seats == west);
        assert_eq!(lists.of(partition), PreviousOwners::Unknown);
        assert_eq!(lists.of(Partition(0)), PreviousOwners::NONE);

        lists.forget(east);
        assert_eq!(lists.of(partition).names(), [NodeId(100)]);
    }
}
