//! Sets of partitions, and values that many partitions share.
//!
//! A node of a small cluster has thousands of partitions, and nearly all of them stand alike. So what a pull knows of them is kept
//! for each **group** that does, which is usually a set of owners, and is worked on 64 partitions at a time.

use std::ops::{BitAnd, BitOrAssign, Sub, SubAssign};

use cartwheel_ring::Partition;
use fixedbitset::FixedBitSet;

use crate::steps::Steps;

#[derive(Debug, Clone, Default)]
pub(crate) struct PartitionSet(FixedBitSet);

impl PartitionSet {
    pub fn of(partition: Partition) -> Self {
        Self::from_iter([partition])
    }

    pub fn contains(&self, partition: &Partition) -> bool {
        self.0.contains(partition.index())
    }

    pub fn insert(&mut self, partition: Partition) {
        if partition.index() >= self.0.len() {
            self.0.grow((partition.index() + 1).next_power_of_two());
        }
        self.0.insert(partition.index());
    }

    pub fn remove(&mut self, partition: &Partition) {
        if self.contains(partition) {
            self.0.remove(partition.index());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_clear()
    }

    pub fn len(&self) -> usize {
        self.0.count_ones(..)
    }

    pub fn meets(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0)
    }

    pub fn is_within(&self, other: &Self) -> bool {
        self.0.is_subset(&other.0)
    }

    pub fn first(&self) -> Option<Partition> {
        self.0.minimum().map(|it| Partition(it as u16))
    }

    /// The first after a partition, going round.
    pub fn next_after(&self, partition: Option<Partition>) -> Option<Partition> {
        let mut later = self.0.clone();
        later.remove_range(..partition.map_or(0, |it| it.index() + 1).min(later.len()));
        Self(later).first().or_else(|| self.first())
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = Partition> {
        self.0.ones().map(|it| Partition(it as u16))
    }

    pub fn only(&self, suits: impl Fn(Partition) -> bool) -> Self {
        let mut suiting = self.clone();
        for partition in self.iter().filter(|it| !suits(*it)) {
            suiting.0.remove(partition.index());
        }
        suiting
    }

    pub fn steps(&self) -> Steps {
        Steps::to(&Vec::from_iter(self.iter()))
    }
}

impl Extend<Partition> for PartitionSet {
    fn extend<I: IntoIterator<Item = Partition>>(&mut self, partitions: I) {
        partitions.into_iter().for_each(|it| self.insert(it));
    }
}

impl FromIterator<Partition> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = Partition>>(partitions: I) -> Self {
        let mut set = Self::default();
        set.extend(partitions);
        set
    }
}

impl BitOrAssign<&Self> for PartitionSet {
    fn bitor_assign(&mut self, other: &Self) {
        self.0.union_with(&other.0);
    }
}

impl SubAssign<&Self> for PartitionSet {
    fn sub_assign(&mut self, other: &Self) {
        self.0.difference_with(&other.0);
    }
}

impl Sub for &PartitionSet {
    type Output = PartitionSet;

    fn sub(self, other: Self) -> PartitionSet {
        let mut rest = self.clone();
        rest -= other;
        rest
    }
}

impl BitAnd for &PartitionSet {
    type Output = PartitionSet;

    fn bitand(self, other: Self) -> PartitionSet {
        let mut common = self.clone();
        common.0.intersect_with(&other.0);
        common
    }
}

/// A map by partition that keeps each value once. No group is empty.
pub(crate) struct Groups<T>(Vec<(T, PartitionSet)>);

impl<T> Default for Groups<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone + PartialEq> Groups<T> {
    pub fn get(&self, partition: Partition) -> Option<&T> {
        let found = self.0.iter().find(|(_, it)| it.contains(&partition));
        found.map(|(value, _)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&T, &PartitionSet)> {
        self.0.iter().map(|(value, partitions)| (value, partitions))
    }

    /// The partitions whose values suit.
    pub fn with(&self, suits: impl Fn(&T) -> bool) -> PartitionSet {
        let mut all = PartitionSet::default();
        (self.iter().filter(|(it, _)| suits(it))).for_each(|(_, partitions)| all |= partitions);
        all
    }

    pub fn insert(&mut self, partitions: PartitionSet, value: T) {
        self.remove(&partitions);
        self.join(value, partitions);
    }

    /// Quicker than the same for a set of one. Says whether that is a change.
    pub fn set(&mut self, partition: Partition, value: Option<T>) -> bool {
        if self.get(partition) == value.as_ref() {
            return false;
        }
        if let Some(place) = self.0.iter().position(|(_, it)| it.contains(&partition)) {
            self.0[place].1.remove(&partition);
            // Partitions mostly move in order, so those that are left are found soonest from the end.
            if self.0[place].1.0.maximum().is_none() {
                self.0.remove(place);
            }
        }
        match self.0.iter_mut().find(|(it, _)| Some(it) == value.as_ref()) {
            Some((_, group)) => group.insert(partition),
            None => (self.0).extend(value.map(|it| (it, PartitionSet::of(partition)))),
        }
        true
    }

    /// Gives what those had that had anything.
    pub fn remove(&mut self, partitions: &PartitionSet) -> Vec<(T, PartitionSet)> {
        let mut removed = Vec::new();
        self.0.retain_mut(|(value, group)| {
            if !group.meets(partitions) {
                return true;
            }
            removed.push((value.clone(), &*group & partitions));
            *group -= partitions;
            !group.is_empty()
        });
        removed
    }

    /// Changes the values of those that have one, a group at a time.
    pub fn update(
        &mut self,
        partitions: &PartitionSet,
        mut change: impl FnMut(&mut T, &PartitionSet),
    ) {
        for (mut value, group) in self.remove(partitions) {
            change(&mut value, &group);
            self.join(value, group);
        }
    }

    pub fn map<U: Clone + PartialEq>(&self, change: impl Fn(&T) -> U) -> Groups<U> {
        let mut mapped = Groups::default();
        (self.iter())
            .for_each(|(value, partitions)| mapped.join(change(value), partitions.clone()));
        mapped
    }

    fn join(&mut self, value: T, partitions: PartitionSet) {
        match self.0.iter_mut().find(|(it, _)| *it == value) {
            Some((_, group)) => *group |= &partitions,
            None if partitions.is_empty() => {}
            None => self.0.push((value, partitions)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn groups_agree_with_an_ordinary_map_and_keep_each_value_once() {
        const SOME: [u16; 6] = [0, 1, 63, 64, 700, 16_383];
        let (mut groups, mut model) = (Groups::default(), BTreeMap::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let picked = Vec::from_iter(SOME.into_iter().filter(|_| rng.bool()).map(Partition));
            let (set, value) = (PartitionSet::from_iter(picked.clone()), rng.u8(..3));
            let after = Partition(SOME[rng.usize(..SOME.len())]);
            let next = picked.iter().find(|it| **it > after).or(picked.first());
            assert_eq!(set.next_after(Some(after)), next.copied());
            match rng.u8(..4) {
                3 => {
                    let value = rng.bool().then_some(value);
                    let before = match value {
                        Some(value) => model.insert(after, value),
                        None => model.remove(&after),
                    };
                    assert_eq!(groups.set(after, value), before != value);
                }
                0 => {
                    groups.insert(set, value);
                    model.extend(picked.iter().map(|it| (*it, value)));
                }
                1 => {
                    groups.remove(&set);
                    model.retain(|it, _| !picked.contains(it));
                }
                _ => {
                    groups.update(&set, |it, _| *it |= value);
                    let changed = model.iter_mut().filter(|(it, _)| picked.contains(it));
                    changed.for_each(|(_, it)| *it |= value);
                }
            }
            for partition in SOME.map(Partition) {
                assert_eq!(groups.get(partition), model.get(&partition));
            }
            assert_eq!(
                groups.iter().count(),
                BTreeSet::from_iter(model.values()).len()
            );
        }
    }
}
