//! The member list as this node knows it, with the ring that follows from it.

use std::sync::Arc;

use cartwheel_ring::{Layout, Member, Members, NodeId, Ring};

use crate::Map;
use crate::store::Digest;

pub(crate) struct View {
    members: Members,
    ring: Ring,
    dcs: Map<NodeId, usize>,
    /// Those that are active or leaving, sorted.
    present: Vec<NodeId>,
    /// How many of those are in each data center.
    dc_sizes: Vec<usize>,
    /// Whether this list is known to be the real cluster's, and not just the few nodes that an empty
    /// disk has met so far. Until then the node takes writes, but vouches for no partition.
    pub founded: bool,
}

impl View {
    pub fn new(layout: &Layout) -> Self {
        let members = Members::default();
        Self {
            ring: Ring::new(layout, &members),
            members,
            dcs: Map::default(),
            present: Vec::new(),
            dc_sizes: vec![0; layout.datacenters.len()],
            founded: false,
        }
    }

    /// Returns the records that were news.
    pub fn merge(
        &mut self,
        layout: &Layout,
        records: impl IntoIterator<Item = Arc<Member>>,
    ) -> Vec<Arc<Member>> {
        let mut news = Vec::new();
        for record in records {
            if let Some(dc) = layout.dc_index(&record.dc)
                && self.members.merge(record.clone())
            {
                let merged = self.members.get(record.id()).expect("it was just merged").clone();
                self.dcs.insert(merged.id(), layout.dc_index(&merged.dc).unwrap_or(dc));
                news.push(merged);
            }
        }
        if !news.is_empty() {
            self.ring = Ring::new(layout, &self.members);
            self.present = self.members.present().map(|(id, _)| id).collect();
            self.dc_sizes.fill(0);
            self.present.iter().for_each(|node| self.dc_sizes[self.dcs[node]] += 1);
        }
        news
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    pub fn digest(&self) -> Digest {
        Digest(self.members.digest())
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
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
