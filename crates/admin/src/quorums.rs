//! Where strict reads have a quorum, which is not just where enough owners are up.

use std::collections::HashMap;

use cartwheel_protocol::Node;
use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

/// What one member counts for. The partitions are in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Votes {
    /// `None` if it votes in all that it owns. An earlier release does not say.
    only_in: Option<Vec<u16>>,
    covers: Vec<u16>,
    takes_care_of: Vec<u16>,
}

impl Votes {
    pub fn of(node: &Node, is_catching_up: bool) -> Self {
        let voting = Vec::from_iter(node.voting_partitions());
        let covers = voting.iter().filter(|it| node.is_cover(**it));
        Self {
            covers: covers.map(|it| it.0).collect(),
            only_in: is_catching_up.then(|| voting.iter().map(|it| it.0).collect()),
            takes_care_of: node.partitions_in_care().map(|it| it.0).collect(),
        }
    }
}

/// Counts of partitions.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Quorums {
    /// One owner is up, and answers for two.
    pub covered: usize,
    /// Enough owners are up, and too few of them vote.
    pub short_of_votes: usize,
}

impl Quorums {
    /// `up` has those of so many `members` whose disks work.
    pub fn of<Owners: AsRef<[NodeId]>>(
        partitions: impl Iterator<Item = (Partition, Owners)>,
        up: &HashMap<NodeId, &Votes>,
        members: usize,
        r: usize,
    ) -> Self {
        let mut caretakers = HashMap::<u16, usize>::new();
        for partition in up.values().flat_map(|it| &it.takes_care_of) {
            *caretakers.entry(*partition).or_default() += 1;
        }
        let mut quorums = Self::default();
        for (Partition(partition), owners) in partitions {
            let has = |list: &Vec<u16>| list.binary_search(&partition).is_ok();
            let owners = || owners.as_ref().iter().filter_map(|it| up.get(it));
            let voters = owners().filter(|it| it.only_in.as_ref().is_none_or(has));
            let votes = voters.count() + caretakers.get(&partition).unwrap_or(&0);
            // A cover that is cut off from most members does not answer alone.
            let is_covered = r == 2 && 2 * up.len() > members && owners().any(|it| has(&it.covers));
            match owners().count() < r {
                true => quorums.covered += usize::from(is_covered),
                false => quorums.short_of_votes += usize::from(votes < r && !is_covered),
            }
        }
        quorums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covers_and_caretakers_count_and_owners_that_are_catching_up_do_not() {
        let votes = |only_in: Option<&[u16]>, covers: &[u16], takes_care_of: &[u16]| Votes {
            only_in: only_in.map(Vec::from),
            covers: covers.into(),
            takes_care_of: takes_care_of.into(),
        };
        let (voter, idle) = (votes(None, &[], &[]), votes(Some(&[1]), &[], &[]));
        let (cover, caretaker) = (votes(None, &[7], &[]), votes(None, &[], &[7]));
        for (owners, stranger, members, [covered, short_of_votes]) in [
            (vec![&voter, &voter], &voter, 4, [0, 0]),
            (vec![&voter, &idle], &voter, 4, [0, 1]),
            (vec![&voter, &idle], &caretaker, 4, [0, 0]),
            (vec![&cover, &idle], &voter, 4, [0, 0]),
            (vec![&cover], &voter, 3, [1, 0]),
            (vec![&cover], &voter, 4, [0, 0]),
        ] {
            let up = (0..).map(NodeId).zip(owners).chain([(NodeId(9), stranger)]);
            let partitions = [(Partition(7), [0, 1, 2].map(NodeId))].into_iter();
            let expected = Quorums {
                covered,
                short_of_votes,
            };
            assert_eq!(Quorums::of(partitions, &up.collect(), members, 2), expected);
        }
    }
}
