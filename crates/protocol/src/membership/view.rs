//! The member list as this node knows it, with the ring that follows from it.

use std::collections::VecDeque;
use std::sync::Arc;

use cartwheel_ring::{Datacenters, Layout, Member, Members, NodeId, Phase, Ring, Role};

use crate::store::Digest;
use crate::{Map, Time};

/// A peer that is behind by no more changes than this is sent just those.
const CHANGES_REMEMBERED: usize = 16;

/// One step in the history of this node's list.
struct Change {
    list_before: Digest,
    member: NodeId,
}

pub(crate) struct View {
    members: Members,
    ring: Ring,
    ring_number: u32,
    /// It may be new, and this node may have yet to hear of the order that added it.
    own_dc: String,
    /// When the node last heard of a step of a change of data centers.
    pub stepped_at: Option<Time>,
    dcs: Map<NodeId, usize>,
    /// Those that are active or leaving, sorted.
    present: Vec<NodeId>,
    /// How many of those are in each data center.
    dc_sizes: Vec<usize>,
    ousted: u32,
    /// Whether this list is known to be the real cluster's, and not just the few nodes that an empty
    /// disk has met so far. Until then the node takes writes, but vouches for no partition.
    pub founded: bool,
    /// The latest last.
    changes: VecDeque<Change>,
    /// The list is not compared with another node's, bucket by bucket, again before this.
    pub(super) next_comparison: Time,
}

impl View {
    pub fn new(layout: &Layout, own_dc: &str) -> Self {
        let members = Members::default();
        Self {
            ring: Ring::new(layout, &members),
            ring_number: 0,
            members,
            own_dc: own_dc.to_owned(),
            stepped_at: None,
            dcs: Map::default(),
            present: Vec::new(),
            dc_sizes: vec![0; layout.datacenters.len()],
            ousted: 0,
            founded: false,
            changes: VecDeque::new(),
            next_comparison: Time::default(),
        }
    }

    /// Whether the record is a change of data centers, or is of a member in one that is known.
    pub fn admits(&self, record: &Member) -> bool {
        match cartwheel_ring::Change::is_named_by(record) {
            true => cartwheel_ring::Change::of(record).is_some(),
            false => self.datacenters().knows(&record.dc) || record.dc == self.own_dc,
        }
    }

    /// Returns the records that were news.
    pub fn merge(
        &mut self,
        layout: &Layout,
        records: impl IntoIterator<Item = Arc<Member>>,
    ) -> Vec<Arc<Member>> {
        let mut news = Vec::new();
        // A data center comes before its members.
        let mut records = Vec::from_iter(records);
        records.sort_by_key(|it| !cartwheel_ring::Change::is_named_by(it));
        let mut new_dcs = Vec::new();
        for record in records {
            let list_before = self.digest();
            if (self.admits(&record) || new_dcs.contains(&record.dc))
                && self.members.merge(record.clone())
            {
                let merged = self
                    .members
                    .get(record.id())
                    .expect("it was just merged")
                    .clone();
                new_dcs.extend(cartwheel_ring::Change::of(&merged).map(|it| it.dc));
                if self.changes.len() == CHANGES_REMEMBERED {
                    self.changes.pop_front();
                }
                self.changes.push_back(Change {
                    list_before,
                    member: merged.id(),
                });
                news.push(merged);
            }
        }
        if !news.is_empty() {
            let before = std::mem::replace(&mut self.ring, Ring::new(layout, &self.members));
            self.ring_number += 1;
            let datacenters = self.ring.datacenters();
            let place = |record: &Arc<Member>| {
                let dc = datacenters.index_of(&record.dc).unwrap_or_default();
                (!cartwheel_ring::Change::is_named_by(record)).then(|| (record.id(), dc))
            };
            if datacenters.names() == before.datacenters().names() {
                self.dcs.extend(news.iter().filter_map(place));
            } else {
                self.dcs = self.members.all().filter_map(|(_, it)| place(it)).collect();
                self.dc_sizes.resize(datacenters.names().len(), 0);
            }
            self.present = self.members.present().map(|(id, _)| id).collect();
            let all = self.members.all().map(|(_, record)| record);
            // The record of a replaced process can be accepted before its successor's. Until then its votes still count here.
            let keeps_its_name = |record: &Member| {
                let name = record
                    .name
                    .split_once('~')
                    .map(|(name, _)| NodeId::of(name));
                name.and_then(|id| self.members.get(id))
                    .is_some_and(|listed| !listed.is_later_than(record))
            };
            self.ousted = all
                .filter(|record| record.phase == Phase::Removed && !keeps_its_name(record))
                .fold(0, |hash, record| hash ^ record.process_mark() as u32);
            self.dc_sizes.fill(0);
            self.present
                .iter()
                .for_each(|node| self.dc_sizes[self.dcs[node]] += 1);
        }
        news
    }

    /// The members whose records have changed since this node's list had that digest, if it had it lately.
    pub fn changed_since(&self, list: Digest) -> Option<Vec<NodeId>> {
        let first = self
            .changes
            .iter()
            .position(|change| change.list_before == list)?;
        Some(
            self.changes
                .range(first..)
                .map(|change| change.member)
                .collect(),
        )
    }

    /// The present record of each of these members, once.
    pub fn records_of(&self, mut members: Vec<NodeId>) -> Vec<Arc<Member>> {
        members.sort_unstable();
        members.dedup();
        members
            .into_iter()
            .filter_map(|id| self.members.get(id).cloned())
            .collect()
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    pub fn digest(&self) -> Digest {
        Digest(self.members.digest())
    }

    /// A hash of the removed processes. A replaced one has a record of its own among those.
    pub fn ousted(&self) -> u32 {
        self.ousted
    }

    /// A hash of the processes that have these names.
    pub fn mark_of(&self, nodes: &[NodeId]) -> u64 {
        let records = nodes.iter().filter_map(|it| self.members.get(*it));
        records.fold(0, |hash, record| hash ^ record.process_mark())
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
    }

    /// It rises with each new ring, and so whenever the [sets of owners](cartwheel_ring::OwnerSet) are numbered anew.
    pub fn ring_number(&self) -> u32 {
        self.ring_number
    }

    pub fn datacenters(&self) -> &Datacenters {
        self.ring.datacenters()
    }

    /// Retired ones included.
    pub fn count_dcs(&self) -> usize {
        self.dc_sizes.len()
    }

    /// N.
    pub fn replicas(&self) -> usize {
        self.datacenters().terms().replicas
    }

    /// N, and the spares.
    pub fn seats(&self) -> usize {
        self.datacenters().terms().seats
    }

    pub fn is_spare(&self, node: NodeId) -> bool {
        self.datacenters().role(self.dc_of(node)) == Role::Spare
    }

    pub fn present(&self) -> &[NodeId] {
        &self.present
    }

    pub fn is_present(&self, node: NodeId) -> bool {
        self.present.binary_search(&node).is_ok()
    }

    /// How many members are present in a data center.
    pub fn size_of_dc(&self, dc: usize) -> usize {
        self.dc_sizes[dc]
    }

    /// How many names have ever been listed.
    pub fn len(&self) -> usize {
        self.dcs.len()
    }

    /// A stranger is taken to be in the first.
    pub fn dc_of(&self, node: NodeId) -> usize {
        self.dcs.get(&node).copied().unwrap_or_default()
    }
}
