//! Whom one partition has been synced with under the present member list, and what its other owners and previous owners have said.

use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::background::syncs::Testimony;
use crate::membership::View;
use crate::readiness::rule::{self, Guide};
use crate::readiness::{GuideRun, Wholeness};

/// What a member has said.
struct Speaker {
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
    speakers: Vec<Speaker>,
    /// Only caretakers keep this node from voting.
    pub awaits_relief: bool,
    relieved: Vec<NodeId>,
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

    /// Notes what a member has said, and says whether that was news.
    pub fn hear(&mut self, node: NodeId, testimony: Testimony, is_inquiry: bool) -> bool {
        let is_news = self.heard(node) != Some(&testimony);
        let earlier = self.speakers.extract_if(.., |it| it.node == node).next();
        let synced = if is_inquiry {
            earlier.and_then(|it| it.synced)
        } else {
            Some(testimony.clone())
        };
        self.speakers.push(Speaker {
            node,
            heard: testimony,
            synced,
        });
        is_news
    }

    pub fn heard(&self, node: NodeId) -> Option<&Testimony> {
        self.speakers
            .iter()
            .find(|it| it.node == node)
            .map(|it| &it.heard)
    }

    /// Whether an owner has been synced with since it last said anything new.
    pub fn is_current_with(&self, node: NodeId) -> bool {
        self.speakers
            .iter()
            .any(|it| it.node == node && it.synced.as_ref() == Some(&it.heard))
    }

    /// What the members said when they were synced with.
    pub fn synced_members(&self) -> impl Iterator<Item = (NodeId, &Testimony)> {
        self.speakers
            .iter()
            .filter_map(|it| Some((it.node, it.synced.as_ref()?)))
    }

    pub fn synced_owners(&self) -> impl Iterator<Item = (NodeId, &Testimony)> {
        self.synced_members()
            .filter(|(_, testimony)| testimony.state.is_owner)
    }

    /// The members that had holes when they were synced with.
    pub fn holed(&self) -> impl Iterator<Item = NodeId> {
        self.synced_members()
            .filter(|(_, testimony)| testimony.state.wholeness == Wholeness::Holed)
            .map(|(node, _)| node)
    }

    /// The members that may be caretakers, and that this node has not relieved.
    pub fn caretakers(&self) -> impl Iterator<Item = NodeId> {
        let may_be_one =
            |it: &&Speaker| it.heard.state.may_be_caretaker() && !self.relieved.contains(&it.node);
        self.speakers.iter().filter(may_be_one).map(|it| it.node)
    }

    pub fn note_relieved(&mut self, node: NodeId) {
        if !self.relieved.contains(&node) {
            self.relieved.push(node);
        }
    }

    /// Former voters count only if no owner is a guide, since they never forget a previous owner.
    fn guides(&self) -> impl Iterator<Item = (NodeId, &Testimony)> {
        let all = || {
            let said = self.speakers.iter().flat_map(|it| {
                let testimonies = it.synced.iter().chain([&it.heard]);
                testimonies.map(|testimony| (it.node, testimony))
            });
            said.filter(|(_, testimony)| testimony.is_of_guide())
        };
        let is_any_an_owner = all().any(|(_, it)| it.state.is_owner);
        all().filter(move |(_, it)| it.state.is_owner == is_any_an_owner)
    }

    fn synced(&self, node: NodeId) -> Option<&Testimony> {
        let speaker = self.speakers.iter().find(|it| it.node == node)?;
        speaker.synced.as_ref()
    }

    /// `inherited` is a guide under an earlier member list, which counts only if there is none under this one.
    pub fn guide(&self, inherited: Option<GuideRun>) -> Guide {
        let is_synced = |node| self.synced(node).is_some_and(Testimony::is_of_guide);
        let present = self.guides().map(|(node, _)| is_synced(node)).max();
        let earlier = inherited.map(|guide| {
            self.synced(guide.node)
                .is_some_and(|it| rule::still_has_its_rows(guide, it.run, it.state))
        });
        match present.or(earlier) {
            None => Guide::None,
            Some(false) => Guide::Heard,
            Some(true) => Guide::Synced,
        }
    }

    pub fn first_guide(&self) -> Option<GuideRun> {
        let (node, testimony) = self.guides().next()?;
        let run = Some(testimony.run?);
        Some(GuideRun { node, run })
    }

    /// The voters and former voters that an heir is sure to sync with, along with all whom they name.
    pub fn count_guides(&self, is_known: impl Fn(NodeId) -> bool) -> usize {
        let counts = |it: &&Speaker| {
            let is_heeded = |said: &Testimony| {
                said.is_of_guide() && said.previous_owners.names().iter().all(|it| is_known(*it))
            };
            is_known(it.node) && it.synced.iter().chain([&it.heard]).any(is_heeded)
        };
        self.speakers.iter().filter(counts).count()
    }

    /// The members that any guide names. One guide's list would do. Taking them all costs little, and guards
    /// against a guide that has been put back to a memory snapshot and does not know it yet.
    pub fn previous_owners(&self) -> impl Iterator<Item = NodeId> {
        self.guides()
            .flat_map(|(_, testimony)| testimony.previous_owners.names())
            .copied()
    }
}
