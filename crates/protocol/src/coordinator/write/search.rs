//! The search for any W nodes that can write, when a write's owners and first fallbacks have all failed it.
//!
//! This is the only traffic after a fault that grows with the cluster, so all of a node's writes share one search. It
//! probes ever larger samples of the members, and stops as soon as no write asks for more. Even the last two healthy
//! nodes of six hundred find each other within a few round trips. A sweep that finds nobody is repeated, but the
//! larger the cluster the more seldom, so that all the nodes together never probe one more than 50 times a second.
//!
//! A write must not be refused between two sweeps, for want of a member that it has never tried. So a node that has
//! given up on nearly everybody probes those twice a second, for as long as it has writes to refuse.

use std::cmp::Reverse;
use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::health::WriteDelay;
use crate::local::Local;
use crate::message::{ReplicaRequest, Size, Stamp};
use crate::timing::write::{
    RANKING_LIFE, RECALL_PAUSE, SAMPLE_PAUSE, SWEEP_PAUSE, SWEEP_PAUSE_PER_MEMBER,
};
use crate::{Time, Traffic};

const FIRST_SAMPLE: usize = 24;
const SAMPLE_GROWTH: usize = 4;
/// So many proven nodes are enough for any one write to choose from.
const RANKED: usize = 24;

/// A node that has lately confirmed a write or a probe.
#[derive(Debug, Clone, Copy)]
pub(super) struct Proven {
    pub node: NodeId,
    pub took: Duration,
}

#[derive(Default)]
pub(super) struct Search {
    /// The members that the present sweep has yet to probe, and how many to take next.
    unprobed: Vec<NodeId>,
    sample: usize,
    next_sample: Time,
    next_sweep: Time,
    next_recall: Time,
    ranking: Vec<Proven>,
    next_ranking: Time,
}

impl Search {
    /// A write has found too few nodes. Probes the next sample, if one is due.
    pub fn widen(&mut self, local: &mut Local) {
        if local.now >= self.next_sweep {
            let members = local.view.present().len() as u32;
            self.next_sweep = local.now + SWEEP_PAUSE.max(SWEEP_PAUSE_PER_MEMBER * members);
            self.unprobed = local.view.present().to_vec();
            local.rng.shuffle(&mut self.unprobed);
            self.sample = FIRST_SAMPLE;
            local.counters.searches += 1;
        }
        if !self.unprobed.is_empty() && local.now >= self.next_sample {
            let rest = self.unprobed.len().saturating_sub(self.sample);
            probe(local, self.unprobed.split_off(rest));
            self.sample *= SAMPLE_GROWTH;
            self.next_sample = local.now + SAMPLE_PAUSE;
        }
    }

    /// Probes every member that has been given up on, if that is due and `is_doomed` says that a write will be refused
    /// unless one of them is back.
    pub fn recall(&mut self, local: &mut Local, is_doomed: impl FnOnce(&Local) -> bool) {
        if local.now >= self.next_recall && is_doomed(local) {
            self.next_recall = local.now + RECALL_PAUSE;
            let members = local.view.present().iter().copied();
            let lost = members.filter(|node| !local.may_yet_answer(*node));
            probe(local, lost.collect());
        }
    }

    /// The nodes that have shown that they can write. The prompt ones come first, and of those the most recently
    /// tried, since the others may have stopped since.
    pub fn proven(&mut self, local: &Local) -> &[Proven] {
        if local.now >= self.next_ranking {
            self.next_ranking = local.now + RANKING_LIFE;
            let mut proven = Vec::new();
            for (node, disk) in local.detector.disks() {
                if let Some(delay @ WriteDelay::Took(took)) = disk.delay()
                    && local.view.is_present(node)
                    && local.is_reachable(node)
                {
                    proven.push((
                        Reverse(delay.is_prompt().then_some(disk.answered_to())),
                        took,
                        node,
                    ));
                }
            }
            proven.sort_unstable();
            self.ranking = proven
                .iter()
                .take(RANKED)
                .map(|&(_, took, node)| Proven { node, took })
                .collect();
        }
        &self.ranking
    }
}

fn probe(local: &mut Local, nodes: Vec<NodeId>) {
    let stamp = Stamp {
        sent: local.now,
        size: Size::Small,
    };
    for node in nodes {
        let extra_batch = false;
        let probe = ReplicaRequest::Probe { stamp, extra_batch };
        local.ask(node, Traffic::Gossip, probe);
    }
}
