//! R and W while the members' cluster files differ, as in a rolling restart that changes them.
//!
//! A node whose file does not have the defaults says so whenever it calls a member or answers a call. Each then uses the least R that
//! meets every member's W, and the least W that meets every member's R.
//!
//! A silent member raises them no higher than the defaults. That will do, since it does as much for this node.

use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use super::{Life, Peers};
use crate::membership::View;
use crate::serve::Item;
use crate::{Map, Settings};

/// As one node's cluster file has them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quorums {
    r: usize,
    w: usize,
}

#[derive(Default)]
pub(super) struct KnownQuorums {
    own: Quorums,
    defaults: Quorums,
    /// Each member's last word, and in which of its lives.
    theirs: Map<NodeId, (Life, Quorums)>,
    has_news: bool,
}

impl KnownQuorums {
    /// It has fallen silent, or is so no longer.
    pub fn review(&mut self, node: NodeId) {
        self.has_news |= self.theirs.contains_key(&node);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.has_news |= self.theirs.remove(&node).is_some();
    }
}

impl Peers {
    pub fn with_quorums(
        mut self,
        &Settings {
            r, w, ref layout, ..
        }: &Settings,
    ) -> Self {
        self.quorums.own = Quorums { r, w };
        let (r, w) = cartwheel_ring::quorums(layout.replicas(), None, None);
        self.quorums.defaults = Quorums { r, w };
        self
    }

    pub(in crate::serve) fn tell_quorums(&mut self, node: NodeId) {
        if self.quorums.own != self.quorums.defaults {
            self.send(node, Item::Quorums(self.quorums.own));
        }
    }

    /// `None` for a call or its answer, which any word of this life has preceded.
    pub(in crate::serve) fn hear_quorums(&mut self, node: NodeId, word: Option<Quorums>) {
        let (life, known) = (self.life(node), &mut self.quorums);
        let earlier = known.theirs.get(&node).filter(|(it, _)| *it == life);
        let quorums = word
            .or(earlier.map(|(_, it)| *it))
            .unwrap_or(known.defaults);
        known.has_news |= quorums != known.theirs.get(&node).map_or(known.own, |(_, it)| *it);
        match quorums == known.own && quorums == known.defaults {
            true => known.theirs.remove(&node),
            false => known.theirs.insert(node, (life, quorums)),
        };
    }

    /// Files in which R + W is not above N promise nothing. After a change of data centers no file counts.
    pub fn meet_quorums(&mut self, view: &View, settings: &mut Settings) {
        let (n, known) = (view.replicas(), &mut self.quorums);
        let overlap = |it: &Quorums| it.r.min(it.w) > 0 && it.r.saturating_add(it.w) > n;
        if !known.has_news
            || !overlap(&known.own)
            || view.datacenters().have_changed()
            || settings.noted_w.is_some()
        {
            return;
        }
        let Quorums { mut r, mut w } = known.own;
        known.has_news = false;
        for (node, (_, theirs)) in known.theirs.iter().filter(|(_, (_, it))| overlap(it)) {
            let most = match self.silent.contains(node) {
                true => known.defaults,
                false => Quorums { r: n, w: n },
            };
            r = r.max((n + 1).saturating_sub(theirs.w).min(most.r));
            w = w.max((n + 1).saturating_sub(theirs.r).min(most.w));
        }
        (settings.r, settings.w) = (r, w);
    }
}
