//! A node's ties, by partition. Every read and write looks one up in an outage.

use cartwheel_ring::Partition;

use super::tie::Tie;
use crate::partition_map::PartitionMap;
use crate::partition_set::PartitionSet;

/// Only for partitions that have an owner away, or have had.
#[derive(Default)]
pub(super) struct Ties {
    all: PartitionMap<Tie>,
    /// Those with a promise.
    bound: PartitionSet,
}

impl Ties {
    pub fn get(&self, partition: Partition) -> Option<&Tie> {
        self.all.get(partition)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Partition, &Tie)> {
        self.all.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.all.len() == 0
    }

    pub fn bound(&self) -> &PartitionSet {
        &self.bound
    }

    /// Unless the partition has one.
    pub fn add(&mut self, partition: Partition, new: impl FnOnce() -> Tie) {
        self.all.get_or_insert_with(partition, new);
    }

    pub fn remove(&mut self, partition: Partition) {
        self.all.remove(partition);
        self.bound.remove(&partition);
    }

    /// Gives what the change says, or false if the partition has no tie.
    pub fn change(&mut self, partition: Partition, change: impl FnOnce(&mut Tie) -> bool) -> bool {
        let Some(tie) = self.all.get_mut(partition) else {
            return false;
        };
        let said = change(tie);
        match tie.is_bound() {
            true => self.bound.insert(partition),
            false => self.bound.remove(&partition),
        }
        said
    }

    pub fn change_all(&mut self, mut change: impl FnMut(Partition, &mut Tie)) {
        for partition in Vec::from_iter(self.iter().map(|(it, _)| it)) {
            self.change(partition, |tie| {
                change(partition, tie);
                false
            });
        }
    }
}
