//! How much of this node's copy of each partition every other owner has on disk. `repair` keeps it up to date.

use cartwheel_ring::Partition;

use crate::partition_map::PartitionMap;

/// How much of this node's copy a peer has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Nothing,
    /// All that it had in the batch with this number.
    Through(u64),
    /// All that it had in [`Everywhere::synced`].
    All,
}

#[derive(Default)]
pub(crate) struct Everywhere {
    /// What all have, and what enough have to make W copies with this node's.
    reaches: PartitionMap<[Reach; 2]>,
    /// The last batch whose changes have been taken into account.
    pub synced: Option<u64>,
}

impl Everywhere {
    pub fn set(&mut self, partition: Partition, all: Reach, enough: Reach) {
        *self.reaches.get_or_insert_with(partition, || [all; 2]) = [all, enough];
    }

    pub fn through(&self, partition: Partition) -> Option<u64> {
        self.batch(self.reaches.get(partition)?[0])
    }

    pub fn on_w_through(&self, partition: Partition) -> Option<u64> {
        self.batch(self.reaches.get(partition)?[1])
    }

    fn batch(&self, reach: Reach) -> Option<u64> {
        match reach {
            Reach::Nothing => None,
            Reach::Through(batch) => Some(batch),
            Reach::All => self.synced,
        }
    }
}
