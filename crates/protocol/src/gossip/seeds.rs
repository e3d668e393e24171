//! Calling a node's seeds a few at a time. One name may stand for every node of the cluster.

use std::collections::BTreeMap;

const SEEDS_PER_ROUND: usize = 16;

/// Whose turn it is.
#[derive(Default)]
pub(super) struct Rota {
    next: usize,
}

impl Rota {
    /// The seeds to call in this round.
    pub fn take(&mut self, seeds: &BTreeMap<usize, u64>) -> Vec<usize> {
        let in_turn = seeds.range(self.next..).chain(seeds.range(..self.next));
        let due = Vec::from_iter(in_turn.map(|(seed, _)| *seed).take(SEEDS_PER_ROUND));
        self.next = due.last().map_or(0, |last| last + 1);
        due
    }
}

impl super::Gossip {
    /// Whether every seed has shown that it has this node's member list, or is this node.
    pub fn has_heard_all_seeds(&self, local: &crate::local::Local) -> bool {
        local.view.founded && self.seeds.len() >= local.settings.seeds.len()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_of_many_seeds_has_its_turn() {
        let (seeds, mut rota) = (BTreeMap::from_iter((0..600).zip(0..)), Rota::default());
        let rounds = Vec::from_iter((0..38).map(|_| rota.take(&seeds)));
        assert!(rounds.iter().all(|round| round.len() == SEEDS_PER_ROUND));
        assert_eq!(BTreeSet::from_iter(rounds.concat()).len(), 600);
    }
}
