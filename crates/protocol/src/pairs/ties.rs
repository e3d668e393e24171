//! A node's ties, by partition. What every read and write asks of them in an outage is also kept in sets, which stay in the processor's cache.

use cartwheel_ring::{NodeId, Partition};

use super::tie::{Promised, Tie};
use crate::partition_map::PartitionMap;
use crate::partition_set::PartitionSet;

/// Only for partitions that have an owner away, or have had.
#[derive(Default)]
pub(super) struct Ties {
    all: PartitionMap<Tie>,
    /// Those with a promise.
    bound: PartitionSet,
    /// Those with a promise to just one node, by that node.
    bound_to: Vec<(NodeId, PartitionSet)>,
    covered: PartitionSet,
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

    pub fn promised(&self, partition: Partition) -> Promised {
        match self.bound_to.iter().find(|it| it.1.contains(&partition)) {
            Some((only, _)) => Promised::from_slice(&[*only]),
            None if self.bound.contains(&partition) => self
                .get(partition)
                .map_or_else(Promised::new, Tie::promised),
            None => Promised::new(),
        }
    }

    pub fn is_cover(&self, partition: Partition) -> bool {
        self.covered.contains(&partition)
    }

    /// Unless the partition has one.
    pub fn add(&mut self, partition: Partition, new: impl FnOnce() -> Tie) {
        self.all.get_or_insert_with(partition, new);
        self.follow(partition);
    }

    pub fn remove(&mut self, partition: Partition) {
        self.all.remove(partition);
        self.follow(partition);
    }

    /// Gives what the change says, or false if the partition has no tie.
    pub fn change(&mut self, partition: Partition, change: impl FnOnce(&mut Tie) -> bool) -> bool {
        let Some(tie) = self.all.get_mut(partition) else {
            return false;
        };
        let said = change(tie);
        self.follow(partition);
        said
    }

    /// Brings the sets up to date with the partition's tie.
    fn follow(&mut self, partition: Partition) {
        let tie = self.all.get(partition);
        let put = |set: &mut PartitionSet, is_in| match is_in {
            true => set.insert(partition),
            false => set.remove(&partition),
        };
        put(&mut self.bound, tie.is_some_and(Tie::is_bound));
        put(&mut self.covered, tie.is_some_and(Tie::is_cover));
        let promised = tie.map_or_else(Promised::new, Tie::promised);
        if let [only] = promised[..]
            && self.bound_to.iter().all(|it| it.0 != only)
        {
            self.bound_to.retain(|it| !it.1.is_empty());
            self.bound_to.push((only, PartitionSet::default()));
        }
        (self.bound_to.iter_mut()).for_each(|(node, set)| put(set, *promised == [*node]));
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
