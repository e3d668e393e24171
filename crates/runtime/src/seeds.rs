//! The node's seeds: every address of every name that it was given.
//!
//! Nodes that reach all of their seeds, and find no cluster, found one. So until the node is in a cluster no address may be
//! left out, and a name that has none yet counts as a seed that is silent.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use tokio::sync::watch;

use crate::{Endpoint, entropy};

/// A member asks half of its seeds before it believes in a join. So it uses only this many addresses of a name.
const ADDRESSES_FOR_A_MEMBER: usize = 9;

pub(crate) struct Seeds {
    names: Vec<watch::Receiver<BTreeSet<SocketAddr>>>,
    /// By number. `None` stands for a name that has no address.
    numbered: BTreeMap<usize, Option<SocketAddr>>,
    challenges: BTreeMap<usize, u64>,
    numbers_used: usize,
    /// Whether the node was in a cluster at the last review.
    was_founded: Option<bool>,
    /// Each process prefers other addresses, so that none is everybody's seed.
    preference: RandomState,
}

impl Seeds {
    /// For a node that listens at `own`.
    pub fn follow(seeds: Vec<Endpoint>, own: SocketAddr) -> Self {
        Self::of(seeds.into_iter().map(|seed| seed.follow(own)).collect())
    }

    fn of(names: Vec<watch::Receiver<BTreeSet<SocketAddr>>>) -> Self {
        Self {
            names,
            numbered: BTreeMap::new(),
            challenges: BTreeMap::new(),
            numbers_used: 0,
            was_founded: None,
            preference: RandomState::new(),
        }
    }

    pub fn address_of(&self, seed: usize) -> Option<SocketAddr> {
        *self.numbered.get(&seed)?
    }

    pub fn contains(&self, addr: SocketAddr) -> bool {
        self.numbered.values().any(|it| *it == Some(addr))
    }

    /// The node's [seeds](cartwheel_protocol::Settings::seeds), unless they are surely as they were at the last call.
    pub fn review(&mut self, is_founded: bool) -> Option<BTreeMap<usize, u64>> {
        let has_news = (self.names.iter()).any(|it| it.has_changed().unwrap_or(false));
        if self.was_founded.replace(is_founded) == Some(is_founded) && !has_news {
            return None;
        }
        let mut wanted = Vec::new();
        for name in &mut self.names {
            let mut addresses = Vec::from_iter(name.borrow_and_update().iter().copied().map(Some));
            addresses.sort_by_cached_key(|addr| self.preference.hash_one(addr));
            if is_founded {
                addresses.truncate(ADDRESSES_FOR_A_MEMBER);
            }
            wanted.extend(addresses.is_empty().then_some(None));
            wanted.extend(addresses);
        }
        let mut unnumbered = BTreeSet::from_iter(wanted.iter().flatten());
        (self.numbered).retain(|_, addr| addr.is_some_and(|addr| unnumbered.remove(&addr)));
        (self.challenges).retain(|seed, _| self.numbered.contains_key(seed));
        for addr in &wanted {
            if addr.is_none_or(|addr| unnumbered.remove(&addr)) {
                self.numbered.insert(self.numbers_used, *addr);
                self.challenges.insert(self.numbers_used, entropy::seed());
                self.numbers_used += 1;
            }
        }
        Some(self.challenges.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn ports(ports: Range<u16>) -> BTreeSet<SocketAddr> {
        ports.map(|port| ([127, 0, 0, 1], port).into()).collect()
    }

    #[test]
    fn each_address_is_one_seed_and_no_number_passes_to_another() {
        let (name, addresses) = watch::channel(BTreeSet::new());
        let mut seeds = Seeds::of(vec![watch::channel(ports(1..2)).1, addresses]);
        let mut meanings = BTreeMap::new();
        for (addresses, is_founded, count) in [
            (0..0, false, 2),
            (1..601, false, 600),
            (301..901, false, 601),
            (301..901, true, 1 + ADDRESSES_FOR_A_MEMBER),
        ] {
            name.send_replace(ports(addresses));
            let now = seeds.review(is_founded).unwrap();
            assert_eq!((now.len(), seeds.review(is_founded)), (count, None));
            assert_eq!(seeds.address_of(0), ports(1..2).pop_first());
            for (seed, challenge) in now {
                let meaning = (seeds.address_of(seed), challenge);
                assert_eq!(*meanings.entry(seed).or_insert(meaning), meaning);
            }
        }
    }
}
