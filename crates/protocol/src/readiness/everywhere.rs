//! How much of this node's copy of each partition every other owner has on disk. `repair` keeps it up to date.

use cartwheel_ring::Partition;

use crate::partition_map::PartitionMap;
use crate::partition_set::Groups;

/// How much of this node's copy a peer has: all that it had in the batch with this number, or nothing.
pub(crate) type Reach = Option<u64>;

#[derive(Default)]
pub(crate) struct Everywhere {
    /// What all have, and what enough have to make W copies with this node's.
    pub reaches: Groups<[Reach; 2]>,
    /// No later batch has changed the partition, up to [`Self::synced`].
    changed_in: PartitionMap<u64>,
    /// The last batch whose changes have been taken into account.
    pub synced: Option<u64>,
}

impl Everywhere {
    pub fn doubt(&mut self) {
        self.reaches = Groups::default();
    }

    pub fn note_change(&mut self, partition: Partition, batch: u64) {
        *self.changed_in.get_or_insert_with(partition, || batch) = batch;
    }

    /// Whether that is all of the partition.
    pub fn is_all(&self, partition: Partition, reach: Reach) -> bool {
        reach.is_some() && self.changed_in.get(partition).copied() <= reach
    }

    /// The last batch that the same is true of.
    pub fn extend(&self, partition: Partition, reach: Reach) -> Reach {
        match self.is_all(partition, reach) {
            true => self.synced,
            false => reach,
        }
    }

    pub fn through(&self, partition: Partition) -> Reach {
        self.extend(partition, self.reaches.get(partition)?[0])
    }

    pub fn on_w_through(&self, partition: Partition) -> Reach {
        self.extend(partition, self.reaches.get(partition)?[1])
    }
}
