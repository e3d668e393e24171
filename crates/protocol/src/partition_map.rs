//! A map by partition, for tables that are gone through in order while clients wait.
//!
//! A node of a small cluster has thousands of partitions, and a hash table would miss the processor's cache for each.

use cartwheel_ring::Partition;

/// Its values lie together, mostly in the order in which they were added.
pub(crate) struct PartitionMap<T> {
    /// By partition. One counts only if the entry there names that partition.
    places: Vec<u16>,
    entries: Vec<(Partition, T)>,
}

impl<T> Default for PartitionMap<T> {
    fn default() -> Self {
        Self {
            places: Vec::new(),
            entries: Vec::new(),
        }
    }
}

impl<T> PartitionMap<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, partition: Partition) -> Option<&T> {
        Some(&self.entries[self.place(partition)?].1)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Partition, &T)> {
        self.entries.iter().map(|(partition, it)| (*partition, it))
    }

    pub fn get_mut(&mut self, partition: Partition) -> Option<&mut T> {
        let place = self.place(partition)?;
        Some(&mut self.entries[place].1)
    }

    pub fn get_or_insert_with(&mut self, partition: Partition, new: impl FnOnce() -> T) -> &mut T {
        let place = self.place(partition).unwrap_or_else(|| {
            if self.places.len() <= partition.index() {
                self.places.resize(partition.index() + 1, 0);
            }
            self.places[partition.index()] = self.entries.len() as u16;
            self.entries.push((partition, new()));
            self.entries.len() - 1
        });
        &mut self.entries[place].1
    }

    pub fn remove(&mut self, partition: Partition) -> Option<T> {
        let place = self.place(partition)?;
        let (_, value) = self.entries.swap_remove(place);
        match self.entries.get(place) {
            Some((moved, _)) => self.places[moved.index()] = place as u16,
            None if place == 0 => *self = Self::default(),
            None => {}
        }
        Some(value)
    }

    fn place(&self, partition: Partition) -> Option<usize> {
        let place = usize::from(*self.places.get(partition.index())?);
        (self.entries.get(place)?.0 == partition).then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_an_ordinary_map() {
        let (mut map, mut model) = (PartitionMap::default(), BTreeMap::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for value in 0..10_000 {
            let partition = Partition([0, 1, 2, 700, u16::MAX][rng.usize(..5)]);
            assert_eq!(map.get(partition), model.get(&partition));
            match rng.bool() {
                true => assert_eq!(map.remove(partition), model.remove(&partition)),
                false => assert_eq!(
                    map.get_or_insert_with(partition, || value),
                    model.entry(partition).or_insert(value)
                ),
            }
            assert_eq!(map.len(), model.len());
        }
    }
}
