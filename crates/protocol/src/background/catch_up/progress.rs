//! Whom one partition has been synced with under the present member list, and what its other owners have said.

use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::background::syncs::Testimony;
use crate::membership::View;
use crate::readiness::PreviousOwners;
use crate::readiness::rule::Guide;

/// What another owner has said.
struct Owner {
    node: NodeId,
    /// The latest, from an inquiry or a sync.
    heard: Testimony,
    /// From the last sync. A vote rests only on this, because the rows came with it.
    synced: Option<Testimony>,
}

#[derive(Default)]
pub(super) struct Progress {
    /// A bit for each present member, in the view's order.
    synced: SmallVec<[u64; 1]>,
    /// How many members have been synced with, and how many of those are in this node's data center.
    pub count: usize,
    pub count_in_dc: usize,
    owners: Vec<Owner>,
}

impl Progress {
    pub fn has(&self, view: &View, node: NodeId) -> bool {
        view.present()
            .binary_search(&node)
            .is_ok_and(|member| self.has_member(member))
    }

    /// `member` is a place among the present members.
    pub fn has_member(&self, member: usize) -> bool {
        self.synced
            .get(member / 64)
            .is_some_and(|word| word >> (member % 64) & 1 == 1)
    }

    /// Counts a sync, and says whether it was the first with that member.
    pub fn add(&mut self, member: usize, is_in_dc: bool) -> bool {
        if self.has_member(member) {
            return false;
        }
        self.count += 1;
        self.count_in_dc += usize::from(is_in_dc);
        self.synced
            .resize(self.synced.len().max(member / 64 + 1), 0);
        self.synced[member / 64] |= 1 << (member % 64);
        true
    }

    /// Notes what another owner has said, and says whether that was news.
    pub fn hear(&mut self, node: NodeId, testimony: Testimony, is_inquiry: bool) -> bool {
        let is_news = self.heard(node) != Some(&testimony);
        let earlier = self
            .owners
            .extract_if(.., |owner| owner.node == node)
            .next();
        let synced = if is_inquiry {
            earlier.and_then(|owner| owner.synced)
        } else {
            Some(testimony.clone())
        };
        self.owners.push(Owner {
            node,
            heard: testimony,
            synced,
        });
        is_news
    }

    pub fn heard(&self, node: NodeId) -> Option<&Testimony> {
        self.owners
            .iter()
            .find(|owner| owner.node == node)
            .map(|owner| &owner.heard)
    }

    /// Whether an owner has been synced with since it last said anything new.
    pub fn is_current_with(&self, node: NodeId) -> bool {
        self.owners
            .iter()
            .any(|owner| owner.node == node && owner.synced.as_ref() == Some(&owner.heard))
    }

    /// What the owners said when they were synced with.
    pub fn synced_owners(&self) -> impl Iterator<Item = (NodeId, &Testimony)> {
        self.owners
            .iter()
            .filter_map(|owner| Some((owner.node, owner.synced.as_ref()?)))
    }

    pub fn guide(&self) -> Guide {
        let knows = |testimony: &Testimony| testimony.previous_owners != PreviousOwners::Unknown;
        if self.synced_owners().any(|(_, testimony)| knows(testimony)) {
            Guide::Synced
        } else if self.owners.iter().any(|owner| knows(&owner.heard)) {
            Guide::Heard
        } else {
            Guide::None
        }
    }

    /// The members that any guide names. One guide's list would do. Taking them all costs little, and guards
    /// against a guide that has been put back to a memory snapshot and does not know it yet.
    pub fn previous_owners(&self) -> impl Iterator<Item = NodeId> {
        let testimonies = self
            .owners
            .iter()
            .flat_map(|owner| owner.synced.iter().chain([&owner.heard]));
        testimonies
            .flat_map(|testimony| testimony.previous_owners.names())
            .copied()
    }
}
