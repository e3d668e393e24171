//! The note of the partitions in which this node may have short writes, each with the largest `w` that one was saved with.
//!
//! It is a list of them all. Since level 14 a list for each known `w` follows.

use std::collections::BTreeMap;

use bytes::Bytes;
use cartwheel_ring::Partition;

use super::{Store, layout};
use crate::Level;
use crate::serve::Spread;
use crate::steps::Steps;

impl Store {
    /// In order, if the disk says.
    pub fn held_partitions(&self) -> Option<&[(Partition, u8)]> {
        self.held_partitions.as_deref()
    }

    pub fn put_held_partitions(&mut self, sorted: Vec<(Partition, u8)>, level: Level) {
        let key = Bytes::from_static(layout::HELD_PARTITIONS);
        self.staging.set(key, Some(encode(&sorted, level).into()));
        self.held_partitions = Some(sorted);
    }
}

fn encode(sorted: &[(Partition, u8)], level: Level) -> Vec<u8> {
    let all = Steps::to(&Vec::from_iter(sorted.iter().map(|it| it.0)));
    let mut by_w = BTreeMap::<u8, Vec<Partition>>::new();
    for &(partition, w) in sorted.iter().filter(|it| it.1 != Spread::UNKNOWN_W) {
        by_w.entry(w).or_default().push(partition);
    }
    let by_w = Vec::from_iter(by_w.iter().map(|(w, it)| (*w, Steps::to(it))));
    match level >= Level::V14 {
        true => postcard::to_stdvec(&(all, by_w)),
        false => postcard::to_stdvec(&all),
    }
    .expect("a list can be written to memory")
}

/// For a layout of so many partitions.
pub(super) fn decode(note: &[u8], partitions: u16) -> Option<Vec<(Partition, u8)>> {
    let (all, rest) = postcard::take_from_bytes::<Steps>(note).ok()?;
    let all = all.partitions().filter(|it| it.0 < partitions);
    let mut held = BTreeMap::from_iter(all.map(|it| (it, Spread::UNKNOWN_W)));
    for (w, list) in postcard::from_bytes::<Vec<(u8, Steps)>>(rest).unwrap_or_default() {
        for partition in list.partitions() {
            held.entry(partition).and_modify(|it| *it = w);
        }
    }
    Some(held.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn below_level_14_the_note_has_its_old_form_and_names_no_w() {
        let held =
            [(1, 2), (4, 3), (5, Spread::UNKNOWN_W), (9, 2)].map(|(it, w)| (Partition(it), w));
        assert_eq!(decode(&encode(&held, Level::V14), 16).unwrap(), held);
        let old = postcard::to_stdvec(&Steps::to(&held.map(|it| it.0))).unwrap();
        assert_eq!(encode(&held, Level::V13), old);
        let unknown = held.map(|(it, _)| (it, Spread::UNKNOWN_W));
        assert_eq!(decode(&old, 16).unwrap(), unknown);
    }
}
