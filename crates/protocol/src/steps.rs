//! A sorted list of partitions, as it is sent.

use std::sync::Arc;

use cartwheel_ring::Partition;
use serde::{Deserialize, Serialize};

/// Each partition as its distance from the last. No distance but the first is zero, so a later zero
/// stands for a row of ones, and the number after it says how many.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Steps(Arc<[u16]>);

impl Steps {
    pub fn to(partitions: &[Partition]) -> Self {
        let distances: Vec<_> = partitions
            .windows(2)
            .map(|pair| pair[1].0 - pair[0].0)
            .collect();
        let mut steps = Vec::from_iter(partitions.first().map(|first| first.0));
        for same in distances.chunk_by(|a, b| a == b) {
            match same {
                [1, _, _, ..] => steps.extend([0, same.len() as u16]),
                _ => steps.extend(same),
            }
        }
        Self(steps.into())
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        let (mut steps, mut ones) = (self.0.iter().copied(), 0);
        let first = steps.next();
        let next = move |last: &u16| {
            if ones == 0 {
                match steps.next()? {
                    0 => ones = steps.next()?,
                    step => return last.checked_add(step),
                }
            }
            ones = ones.checked_sub(1)?;
            last.checked_add(1)
        };
        std::iter::successors(first, next).map(Partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_set_of_partitions_comes_back() {
        for set in 0..1 << 12 {
            let partitions: Vec<_> = (0..12)
                .filter(|bit| set >> bit & 1 == 1)
                .map(Partition)
                .collect();
            assert!(Steps::to(&partitions).partitions().eq(partitions));
        }
        assert_eq!(
            *Steps::to(&Vec::from_iter((0..16_384).map(Partition))).0,
            [0, 0, 16_383]
        );
    }
}
