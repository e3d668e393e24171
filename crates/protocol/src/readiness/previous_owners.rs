//! What a voter remembers of the members that have lost a partition, so that it can send newcomers to them.
//!
//! A **previous owner** may still be voting under an older ring, or hold a write that no present owner has. Nobody
//! begins to vote without a sync with every other owner under the same member list, so an owner that has voted all
//! along has held every ring under which anybody began to. It therefore knows who they all are.
//!
//! A voter's list starts with only the caretakers in other data centers, because it has just caught up with all of them itself. It forgets the previous owners
//! in a data center once it has synced with every present owner there, and found each voting. Those have synced with
//! their predecessors, who no longer vote, and the voter now holds all that the predecessors confirmed.
//!
//! When all the owners change at once no voter is left, so two more kinds of node keep a list.
//!
//! - A **former voter** goes on guiding. Nobody can begin to vote without a sync with it, so its list is whole until it
//!   has answered one, and for as long after that as the member list stays the same.
//! - A new owner that has heard a guide, and everyone whom that names, under one member list, is its **heir**. From then on
//!   nobody votes without a sync with the heir, so it can keep the list as a voter would, however long its move takes. It does
//!   not have the guide's rows, so it guides nobody else, and must still sync with that guide.
//! - A guide that has restarted may be on an older disk, and is of no more use. But an heir that has heard N guides keeps all their
//!   lists, and syncs with them all. One of them still has its rows, unless N disks have been lost.
//! - Such an heir [stores](super::heritage) its list. After a restart its disk may be old, and others may have voted on syncs that
//!   it has forgotten. So the list then holds only until partitions move, unless the heir has first heard everyone again.

use std::collections::BTreeMap;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

use crate::message::Id;

/// For one partition in one data center. With more than this many, the voter no longer knows who they are.
const MAX_PREVIOUS_OWNERS: usize = 8;

/// The previous owners of a partition, as one node knows them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PreviousOwners {
    /// The node does not vote, or has lost count.
    #[default]
    Unknown,
    Known(Vec<NodeId>),
}

impl PreviousOwners {
    pub const NONE: Self = Self::Known(Vec::new());

    pub fn names(&self) -> &[NodeId] {
        match self {
            Self::Unknown => &[],
            Self::Known(nodes) => nodes,
        }
    }
}

/// One data center's share of a partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seats {
    pub partition: Partition,
    pub dc: usize,
}

/// One run of a guide. A later run may be on an older disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct GuideRun {
    pub node: NodeId,
    /// `None` if the heir has heard N guides, so that any run will do.
    pub run: Option<Id>,
}

/// Why a node has a list for a partition in which it does not vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Role {
    FormerVoter {
        has_answered_sync: bool,
    },
    Heir(GuideRun),
    /// An heir of N guides in an earlier run.
    RestartedHeir(NodeId),
}

/// A node's lists, for all the partitions in which it votes or has a [`Role`]. Empty lists are left out.
#[derive(Debug, Clone, Default)]
pub(crate) struct PreviousOwnerLists {
    lists: BTreeMap<Seats, PreviousOwners>,
    roles: BTreeMap<Partition, Role>,
}

impl PreviousOwnerLists {
    /// In all data centers together.
    pub fn of(&self, partition: Partition) -> PreviousOwners {
        let mut all = Vec::new();
        for (_, list) in self.lists.range(
            Seats { partition, dc: 0 }..Seats {
                partition,
                dc: usize::MAX,
            },
        ) {
            match list {
                PreviousOwners::Unknown => return PreviousOwners::Unknown,
                PreviousOwners::Known(nodes) => all.extend(nodes),
            }
        }
        PreviousOwners::Known(all)
    }

    pub fn is_kept_without_a_vote(&self, partition: Partition) -> bool {
        self.roles.contains_key(&partition)
    }

    pub fn is_former_voter(&self, partition: Partition) -> bool {
        matches!(self.roles.get(&partition), Some(Role::FormerVoter { .. }))
    }

    /// The guide whose heir this node is.
    pub fn guide(&self, partition: Partition) -> Option<GuideRun> {
        let guide = match *self.roles.get(&partition)? {
            Role::Heir(guide) => guide,
            Role::RestartedHeir(node) => GuideRun { node, run: None },
            Role::FormerVoter { .. } => return None,
        };
        (self.of(partition) != PreviousOwners::Unknown).then_some(guide)
    }

    /// The partitions in which this node is the heir of N guides, each with one of those.
    pub fn lasting_inheritances(&self) -> impl Iterator<Item = (Partition, NodeId)> {
        let lasting =
            |it: &Partition| Some((*it, self.guide(*it).filter(|it| it.run.is_none())?.node));
        self.roles.keys().filter_map(lasting)
    }

    /// Keeps only what holds on a disk that may be old.
    pub fn restart(&mut self) {
        let lasting = self.lasting_inheritances();
        self.roles = lasting
            .map(|(it, guide)| (it, Role::RestartedHeir(guide)))
            .collect();
        self.lists
            .retain(|seats, _| self.roles.contains_key(&seats.partition));
    }

    /// Every owner and previous owner has been heard in this run, under the present member list.
    pub fn confirm_inheritance(&mut self, partition: Partition) {
        if let Some(guide) = self.guide(partition) {
            self.roles.insert(partition, Role::Heir(guide));
        }
    }

    /// Partitions may have changed hands.
    pub fn drop_unconfirmed(&mut self) {
        let ended = self
            .roles
            .iter()
            .filter(|(_, role)| matches!(role, Role::RestartedHeir(_)));
        for partition in Vec::from_iter(ended.map(|(partition, _)| *partition)) {
            self.forget_partition(partition);
        }
    }

    /// The node has gained or lost a partition.
    pub fn change_hands(&mut self, partition: Partition, has_voted: bool) {
        if has_voted {
            let has_answered_sync = false;
            self.roles
                .insert(partition, Role::FormerVoter { has_answered_sync });
        } else {
            self.forget_partition(partition);
        }
    }

    pub fn note_sync_answered(&mut self, partition: Partition) {
        if let Some(Role::FormerVoter { has_answered_sync }) = self.roles.get_mut(&partition) {
            *has_answered_sync = true;
        }
    }

    /// Call first whenever the member list changes.
    pub fn follow_member_list(&mut self, is_present: impl Fn(NodeId) -> bool) {
        let has_ended = |role: &Role| match role {
            Role::FormerVoter { has_answered_sync } => *has_answered_sync,
            Role::Heir(GuideRun { node, .. }) | Role::RestartedHeir(node) => !is_present(*node),
        };
        let ended = self.roles.iter().filter(|(_, role)| has_ended(role));
        for partition in Vec::from_iter(ended.map(|(partition, _)| *partition)) {
            self.forget_partition(partition);
        }
    }

    /// `names` are the guide's previous owners, each with its data center.
    pub fn inherit(
        &mut self,
        partition: Partition,
        guide: GuideRun,
        names: impl Iterator<Item = (NodeId, usize)>,
    ) {
        self.forget_partition(partition);
        self.roles.insert(partition, Role::Heir(guide));
        names.for_each(|(node, dc)| _ = self.add(Seats { partition, dc }, node));
    }

    /// Notes a member that has lost its seat. Returns whether the list has overflowed.
    pub fn add(&mut self, seats: Seats, node: NodeId) -> bool {
        let list = self.lists.entry(seats).or_insert(PreviousOwners::NONE);
        let PreviousOwners::Known(nodes) = list else {
            return false;
        };
        if !nodes.contains(&node) {
            nodes.push(node);
        }
        let has_overflowed = nodes.len() > MAX_PREVIOUS_OWNERS;
        if has_overflowed {
            *list = PreviousOwners::Unknown;
        }
        has_overflowed
    }

    /// Forgets the members that have left the cluster, or own the partition again.
    pub fn retain(&mut self, is_previous_owner: impl Fn(Seats, NodeId) -> bool) {
        self.lists.retain(|seats, list| {
            if let PreviousOwners::Known(nodes) = list {
                nodes.retain(|node| is_previous_owner(*seats, *node));
            }
            *list != PreviousOwners::NONE
        });
    }

    /// The seats that have previous owners, or may have, in the partitions in which the node votes.
    pub fn unsettled(&self) -> impl Iterator<Item = Seats> {
        let votes = |seats: &Seats| !self.is_kept_without_a_vote(seats.partition);
        self.lists.keys().copied().filter(votes)
    }

    pub fn is_unsettled(&self, seats: Seats) -> bool {
        self.lists.contains_key(&seats)
    }

    pub fn forget(&mut self, seats: Seats) {
        self.lists.remove(&seats);
    }

    pub fn forget_partition(&mut self, partition: Partition) {
        let all = Seats { partition, dc: 0 }..Seats {
            partition,
            dc: usize::MAX,
        };
        self.lists.extract_if(all, |_, _| true).for_each(drop);
        self.roles.remove(&partition);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_overflows_is_unknown_until_its_data_center_is_forgotten() {
        let partition = Partition(1);
        let [east, west] = [0, 1].map(|dc| Seats { partition, dc });
        let mut lists = PreviousOwnerLists::default();
        lists.add(west, NodeId(100));
        for node in (0..MAX_PREVIOUS_OWNERS as u64).map(NodeId) {
            assert!(!lists.add(east, node) && !lists.add(east, node));
        }
        assert_eq!(lists.of(partition).names().len(), MAX_PREVIOUS_OWNERS + 1);

        assert!(lists.add(east, NodeId(99)));
        lists.retain(|seats, _| seats == west);
        assert_eq!(lists.of(partition), PreviousOwners::Unknown);
        assert_eq!(lists.of(Partition(0)), PreviousOwners::NONE);

        lists.forget(east);
        assert_eq!(lists.of(partition).names(), [NodeId(100)]);
    }

    #[test]
    fn a_former_voter_guides_until_the_first_change_of_members_after_a_sync() {
        let partition = Partition(1);
        let mut lists = PreviousOwnerLists::default();
        lists.change_hands(partition, true);
        lists.follow_member_list(|_| true);
        lists.note_sync_answered(partition);
        assert!(lists.is_former_voter(partition));
        lists.follow_member_list(|_| true);
        assert!(!lists.is_former_voter(partition));
    }
}
