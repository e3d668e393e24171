//! Where the bound on a write's time collides with a right answer.
//!
//! A short write is saved only when its nodes have told every member, or found it silent. Finding that takes nearly all of
//! the two seconds. So they count afresh from each moment in them at which a further member goes out of reach of such a node.

use std::collections::BTreeMap;

use cartwheel_checker::{Fault, FaultKind, Time};
use cartwheel_ring::Key;
use foldhash::HashMap;

use super::{Cluster, Host};

/// For each key, when each node last sent or was sent a short write of it.
#[derive(Default)]
pub(super) struct Announcers(HashMap<Key, BTreeMap<Host, Time>>);

impl Cluster {
    pub(super) fn note_announcers(&mut self, key: &Key, hosts: [Host; 2]) {
        let now = self.stamp();
        let announcers = self.announcers.0.entry(key.clone()).or_default();
        announcers.extend(hosts.map(|host| (host, now)));
    }

    /// The nodes that have had to announce a write of this key since then.
    pub(super) fn announcers(&self, key: &Key, since: Time) -> Vec<Host> {
        let all = self.announcers.0.get(key).into_iter().flatten();
        all.filter(|(_, at)| **at >= since)
            .map(|(host, _)| *host)
            .collect()
    }

    /// From when a write's `bound` counts.
    pub(super) fn last_loss_of_reach(&self, announcers: &[Host], began: Time, bound: Time) -> Time {
        let faults = &self.history.faults;
        let is_further = |fault: &Fault| {
            let earlier = || {
                faults
                    .iter()
                    .filter(|it| it.start < fault.start && it.end >= fault.start)
            };
            let mut pairs = announcers
                .iter()
                .flat_map(|it| self.hosts().map(|member| [*it, member]));
            pairs.any(|pair| self.parts(fault, pair) && !earlier().any(|it| self.parts(it, pair)))
        };
        faults.iter().fold(began, |since, fault| {
            match (since..=since + bound).contains(&fault.start) && is_further(fault) {
                true => fault.start,
                false => since,
            }
        })
    }

    /// Whether a fault keeps a member from acknowledging what a node tells it.
    fn parts(&self, fault: &Fault, [node, member]: [Host; 2]) -> bool {
        let has = |side: &[String], host| side.iter().any(|it| it == self.name(host));
        match &fault.kind {
            _ if node == member => false,
            FaultKind::Down(name) | FaultKind::Paused(name) => name == self.name(member),
            FaultKind::Cut { from, to } => {
                (has(from, node) && has(to, member)) || (has(from, member) && has(to, node))
            }
            _ => false,
        }
    }
}
