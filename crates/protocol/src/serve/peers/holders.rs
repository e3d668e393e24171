//! Which members have said that they are holders, of which partitions.

use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use crate::Map;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::{Holding, Version, Vote, Voter};

#[derive(Debug, Clone, Copy)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub backer: Option<Voter>,
    /// The run and the version of the state that said so.
    said_in: (Id, Version),
}

/// It has each member's last word, however long that member has been silent since.
#[derive(Default)]
pub(crate) struct KnownHolders {
    by_member: Map<NodeId, Vec<Holding>>,
    by_partition: Map<Partition, SmallVec<[Holder; 3]>>,
}

impl Holder {
    /// Whether it may have let go of rows between saying that it held them and answering with this vote. One that votes has them again.
    pub fn may_have_let_go(&self, vote: &Vote) -> bool {
        let (run, version) = self.said_in;
        vote.readiness < Readiness::Quorum && (vote.run != run || vote.released_in >= version)
    }

    /// Whether these voters have all that it holds.
    pub fn is_covered_by(&self, voters: &[Voter]) -> bool {
        (voters.iter()).any(|it| it.node == self.node || self.backer == Some(*it))
    }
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

    pub(super) fn replace(&mut self, node: NodeId, said_in: (Id, Version), holdings: Vec<Holding>) {
        self.forget(node);
        for holding in &holdings {
            let holder = Holder {
                node,
                backer: holding.backer,
                said_in,
            };
            for partition in holding.partitions.partitions() {
                self.by_partition.entry(partition).or_default().push(holder);
            }
        }
        if !holdings.is_empty() {
            self.by_member.insert(node, holdings);
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        let earlier = self.by_member.remove(&node).unwrap_or_default();
        for partition in earlier.iter().flat_map(|it| it.partitions.partitions()) {
            let holders = self.by_partition.entry(partition).or_default();
            holders.retain(|holder| holder.node != node);
            if holders.is_empty() {
                self.by_partition.remove(&partition);
            }
        }
    }
}
