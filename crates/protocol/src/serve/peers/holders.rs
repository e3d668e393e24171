//! Which members have said that they are holders, of which partitions.

use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use crate::Map;
use crate::serve::{Holding, Voter};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub backer: Option<Voter>,
}

/// It has each member's last word, however long that member has been silent since.
#[derive(Default)]
pub(crate) struct KnownHolders {
    by_member: Map<NodeId, Vec<Holding>>,
    by_partition: Map<Partition, SmallVec<[Holder; 3]>>,
}

impl KnownHolders {
    pub fn of(&self, partition: Partition) -> &[Holder] {
        self.by_partition
            .get(&partition)
            .map_or(&[], |holders| holders)
    }

    /// How many partitions have any.
    pub fn partitions(&self) -> usize {
        self.by_partition.len()
    }

    pub(super) fn replace(&mut self, node: NodeId, holdings: Vec<Holding>) {
        let earlier = self.by_member.remove(&node).unwrap_or_default();
        for partition in earlier.iter().flat_map(|it| it.partitions.partitions()) {
            let holders = self.by_partition.entry(partition).or_default();
            holders.retain(|holder| holder.node != node);
            if holders.is_empty() {
                self.by_partition.remove(&partition);
            }
        }
        for &Holding {
            ref partitions,
            backer,
        } in &holdings
        {
            for partition in partitions.partitions() {
                self.by_partition
                    .entry(partition)
                    .or_default()
                    .push(Holder { node, backer });
            }
        }
        if !holdings.is_empty() {
            self.by_member.insert(node, holdings);
        }
    }
}
