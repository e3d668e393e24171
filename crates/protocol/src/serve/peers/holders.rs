//! Which members have said that they are holders, of which partitions.

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Map;
use crate::message::Id;
use crate::partition_map::PartitionMap;
use crate::readiness::Readiness;
use crate::serve::{Holding, Version, Vote, Voter};
use crate::steps::Steps;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub node: NodeId,
    pub backer: Option<Voter>,
    /// The run and the version of the state that said so.
    said_in: (Id, Version),
}

/// Names one holding of one member, or one set of partitions.
type Serial = u64;

/// It has each member's last word, however long that member has been silent since.
#[derive(Default)]
pub(crate) struct KnownHolders {
    by_member: Map<NodeId, Vec<Entry>>,
    /// Holders mostly hold the partitions of one set of owners, so hundreds may name the same.
    sets: Map<Steps, Serial>,
    /// A set can have thousands of partitions, so this changes only with its first holder and its last.
    by_partition: PartitionMap<SmallVec<[Serial; 3]>>,
    /// Sorted.
    by_set: Map<Serial, Vec<(Serial, Holder)>>,
    last_serial: Serial,
    /// Counts the holdings that have begun, or changed their backers.
    pub news: u64,
}

struct Entry {
    partitions: Steps,
    set: Serial,
    serial: Serial,
}

impl Holder {
    /// Whether it may have let go of rows between saying that it held them and answering with this vote. One that votes has them again.
    pub fn may_have_let_go(&self, vote: &Vote) -> bool {
        let (run, version) = self.said_in;
        vote.readiness < Readiness::Quorum && (vote.run != run || vote.released_in >= version)
    }

    /// Whether these voters have all that it holds.
    pub fn is_covered_by(&self, voters: &[Voter]) -> bool {
        (voters.iter()).any(|it| it.node == self.node || self.backer == Some(*it))
    }
}

impl super::Peers {
    /// Whether a read here finds all that another node knows this holder to have. It has the same word from it, or a later one.
    pub fn knows_as_much_of(&self, holder: &Holder, partition: Partition) -> bool {
        let (run, version) = holder.said_in;
        let is_alike = |it: &Holder| (it.node, it.backer) == (holder.node, holder.backer);
        (self.records.get(&holder.node)).is_some_and(|peer| {
            peer.run == Some(run)
                && (peer.version >= version || self.holders.of(partition).iter().any(is_alike))
        })
    }
}

impl KnownHolders {
    pub fn of(&self, partition: Partition) -> Vec<Holder> {
        self.of_any(&[partition]).collect()
    }

    /// Those of any of these partitions, which mostly have the same.
    pub fn of_any(&self, partitions: &[Partition]) -> impl Iterator<Item = Holder> {
        let mut sets = SmallVec::<[Serial; 8]>::new();
        let known = partitions
            .iter()
            .filter_map(|it| self.by_partition.get(*it));
        for set in known.flatten() {
            if !sets.contains(set) {
                sets.push(*set);
            }
        }
        (sets.into_iter().flat_map(|it| &self.by_set[&it])).map(|it| it.1)
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.by_member.contains_key(&node)
    }

    /// How many partitions have any.
    pub fn partitions(&self) -> usize {
        self.by_partition.len()
    }

    pub(super) fn replace(&mut self, node: NodeId, said_in: (Id, Version), holdings: Vec<Holding>) {
        let mut earlier = self.by_member.remove(&node).unwrap_or_default();
        for Holding { partitions, backer } in holdings {
            let entry = match earlier.iter().position(|it| it.partitions == partitions) {
                Some(place) => earlier.swap_remove(place),
                None => self.begin(partitions),
            };
            let holder = Holder {
                node,
                backer,
                said_in,
            };
            let holders = self.by_set.entry(entry.set).or_default();
            let is_news = match holders.binary_search_by_key(&entry.serial, |it| it.0) {
                Ok(place) => std::mem::replace(&mut holders[place].1, holder).backer != backer,
                Err(place) => {
                    holders.insert(place, (entry.serial, holder));
                    true
                }
            };
            self.news += u64::from(is_news);
            self.by_member.entry(node).or_default().push(entry);
        }
        self.end(earlier);
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        let earlier = self.by_member.remove(&node).unwrap_or_default();
        self.end(earlier);
    }

    fn begin(&mut self, partitions: Steps) -> Entry {
        self.last_serial += 1;
        let serial = self.last_serial;
        let set = *self.sets.entry(partitions.clone()).or_insert(serial);
        for partition in partitions.partitions().take_while(|_| set == serial) {
            (self
                .by_partition
                .get_or_insert_with(partition, SmallVec::new))
            .push(set);
        }
        Entry {
            partitions,
            set,
            serial,
        }
    }

    fn end(&mut self, entries: Vec<Entry>) {
        for Entry {
            partitions,
            set,
            serial,
        } in entries
        {
            let holders = self.by_set.entry(set).or_default();
            holders.retain(|it| it.0 != serial);
            if !holders.is_empty() {
                continue;
            }
            self.by_set.remove(&set);
            self.sets.remove(&partitions);
            for partition in partitions.partitions() {
                let sets = self
                    .by_partition
                    .get_or_insert_with(partition, SmallVec::new);
                sets.retain(|it| *it != set);
                if sets.is_empty() {
                    self.by_partition.remove(partition);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_partition_has_the_holders_that_last_named_it() {
        let (mut known, mut said) = (KnownHolders::default(), BTreeMap::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for version in 0..2000 {
            let (node, count) = (NodeId(rng.u64(..6)), rng.usize(..4));
            let sets = Vec::from_iter((0..count).map(|_| rng.u8(1..8)));
            let has = |set: u8, partition: u16| set >> partition & 1 == 1;
            let holding = |set: &u8| {
                let partitions = (0..3).filter(|it| has(*set, *it)).map(Partition);
                Holding {
                    partitions: Steps::to(&Vec::from_iter(partitions)),
                    backer: None,
                }
            };
            known.replace(node, (Id(1), version), sets.iter().map(holding).collect());
            said.insert(node, (version, sets));
            for partition in 0..3 {
                let holders = known.of(Partition(partition));
                let mut found = Vec::from_iter(holders.iter().map(|it| (it.node, it.said_in.1)));
                found.sort_unstable();
                let expected = said.iter().flat_map(|(node, (version, sets))| {
                    sets.iter()
                        .filter(|it| has(**it, partition))
                        .map(|_| (*node, *version))
                });
                assert_eq!(found, Vec::from_iter(expected));
            }
        }
        said.keys().for_each(|it| known.forget(*it));
        assert!(known.partitions() == 0 && known.sets.is_empty() && known.by_set.is_empty());
    }
}
