//! Numbers for the distinct sets of owners that a ring has.
//!
//! A cluster has about as many as a data center has members, however many partitions there are. So whatever depends only on
//! a partition's owners can be worked out once for each, and found again by one load from a table.

use smallvec::SmallVec;

use crate::{Owners, Partition};

/// The number of one set of owners, counted from zero. It holds for one ring only, so it is never sent or stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OwnerSet(u16);

impl OwnerSet {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct OwnerSets {
    by_partition: Vec<OwnerSet>,
    owners: Vec<Owners>,
}

impl OwnerSets {
    /// `seats` fills in a partition's owners as small numbers, which is much cheaper than `owners`.
    pub fn new(
        partitions: impl Iterator<Item = Partition>,
        seats: impl Fn(Partition, &mut Vec<usize>),
        owners: impl Fn(Partition) -> Owners,
    ) -> Self {
        let (mut sets, mut seated) = (Self::default(), Vec::new());
        let mut by_first_seat = Vec::<SmallVec<[(Vec<usize>, OwnerSet); 1]>>::new();
        for partition in partitions {
            seated.clear();
            seats(partition, &mut seated);
            let first = seated.first().copied().unwrap_or_default();
            by_first_seat.resize_with(by_first_seat.len().max(first + 1), SmallVec::new);
            let known = &mut by_first_seat[first];
            let found = known.iter().find(|(it, _)| it.iter().eq(&seated));
            let set = found.map(|(_, set)| *set).unwrap_or_else(|| {
                let set = OwnerSet(sets.owners.len() as u16);
                known.push((seated.clone(), set));
                sets.owners.push(owners(partition));
                set
            });
            sets.by_partition.push(set);
        }
        sets
    }

    #[inline]
    pub fn of(&self, partition: Partition) -> OwnerSet {
        self.by_partition[partition.index()]
    }

    #[inline]
    pub fn owners(&self, set: OwnerSet) -> &Owners {
        &self.owners[set.index()]
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = OwnerSet> + use<> {
        (0..self.owners.len() as u16).map(OwnerSet)
    }

    pub fn partitions(&self, set: OwnerSet) -> impl Iterator<Item = Partition> {
        let all = (0..=u16::MAX).map(Partition).zip(&self.by_partition);
        all.filter_map(move |(partition, it)| (*it == set).then_some(partition))
    }
}
