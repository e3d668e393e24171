//! Which members have said that they are holders, of which partitions.

use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use crate::Map;
use crate::message::Id;
use crate::partition_map::PartitionMap;
use crate::readiness::Readiness;
use crate::serve::{Holding, Version, Vote, Voter};
use crate::steps::Steps;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub backer: Option<Voter>,
    /// The run and the version of the state that said so.
    said_in: (Id, Version),
}

/// Names one holding of one member.
type Serial = u64;

/// It has each member's last word, however long that member has been silent since.
#[derive(Default)]
pub(crate) struct KnownHolders {
    by_member: Map<NodeId, Vec<(Steps, Serial)>>,
    /// A holding can have thousands of partitions, so this changes only as one begins or ends, and not with each state.
    by_partition: PartitionMap<SmallVec<[Serial; 3]>>,
    holders: Map<Serial, Holder>,
    last_serial: Serial,
    /// Counts the states that have named any holding.
    pub news: u64,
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
    pub fn of(&self, partition: Partition) -> Vec<Holder> {
        let serials = self.by_partition.get(partition).into_iter().flatten();
        serials.map(|it| self.holders[it]).collect()
    }

    pub(super) fn has(&self, node: NodeId) -> bool {
        self.by_member.contains_key(&node)
    }

    /// How many partitions have any.
    pub fn partitions(&self) -> usize {
        self.by_partition.len()
    }

    pub(super) fn replace(&mut self, node: NodeId, said_in: (Id, Version), holdings: Vec<Holding>) {
        self.news += u64::from(!holdings.is_empty());
        let mut earlier = self.by_member.remove(&node).unwrap_or_default();
        for Holding { partitions, backer } in holdings {
            let serial = match earlier.iter().position(|(it, _)| *it == partitions) {
                Some(place) => earlier.swap_remove(place).1,
                None => self.begin(&partitions),
            };
            self.holders.insert(
                serial,
                Holder {
                    node,
                    backer,
                    said_in,
                },
            );
            (self.by_member.entry(node).or_default()).push((partitions, serial));
        }
        self.end(earlier);
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        let earlier = self.by_member.remove(&node).unwrap_or_default();
        self.end(earlier);
    }

    fn begin(&mut self, partitions: &Steps) -> Serial {
        self.last_serial += 1;
        for partition in partitions.partitions() {
            (self
                .by_partition
                .get_or_insert_with(partition, SmallVec::new))
            .push(self.last_serial);
        }
        self.last_serial
    }

    fn end(&mut self, holdings: Vec<(Steps, Serial)>) {
        for (partitions, serial) in holdings {
            self.holders.remove(&serial);
            for partition in partitions.partitions() {
                let serials = self
                    .by_partition
                    .get_or_insert_with(partition, SmallVec::new);
                serials.retain(|it| *it != serial);
                if serials.is_empty() {
                    self.by_partition.remove(partition);
                }
            }
        }
    }
}
