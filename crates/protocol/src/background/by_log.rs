//! The syncs that need no walk of the trees, because this node has a cursor in their peer's log.
//!
//! A [pull](crate::repair) that begins after the peer has compared roots, in the same life of its disk, brings all that a walk would.

use std::collections::BTreeMap;

use cartwheel_ring::NodeId;

use super::syncs::Job;
use crate::message::Id;
use crate::repair::Order;

/// By the comparison that found them to differ.
#[derive(Default)]
pub(super) struct ByLog(BTreeMap<(NodeId, Id), Waiting>);

struct Waiting {
    run: Id,
    is_ordered: bool,
    jobs: Vec<Job>,
}

impl ByLog {
    /// The partitions of one comparison must come in order.
    pub fn add(&mut self, comparison: Id, run: Id, job: Job) {
        let waiting = self.0.entry((job.synced.peer, comparison));
        let (is_ordered, jobs) = (false, Vec::new());
        waiting
            .or_insert(Waiting {
                run,
                is_ordered,
                jobs,
            })
            .jobs
            .push(job);
    }

    pub fn jobs_with(&self, peer: NodeId) -> impl Iterator<Item = &Job> {
        (self.0.range((peer, Id(0))..=(peer, Id(u64::MAX)))).flat_map(|(_, it)| &it.jobs)
    }

    pub fn has_orders(&self) -> bool {
        self.0.values().any(|it| !it.is_ordered)
    }

    pub fn take_orders(&mut self) -> Vec<(NodeId, Order)> {
        let new = self.0.iter_mut().filter(|(_, it)| !it.is_ordered);
        Vec::from_iter(new.map(|(&(peer, id), waiting)| {
            waiting.is_ordered = true;
            let partitions = waiting
                .jobs
                .iter()
                .map(|job| job.synced.partition)
                .collect();
            (
                peer,
                Order {
                    id,
                    run: waiting.run,
                    commit: None,
                    partitions,
                },
            )
        }))
    }

    /// The jobs of the orders that `have_ended`, each with its order.
    pub fn take_ended(&mut self, have_ended: impl Fn(NodeId, Id) -> bool) -> Vec<(Id, Job)> {
        let ended =
            (self.0).extract_if(.., |&(peer, id), it| it.is_ordered && have_ended(peer, id));
        let jobs = |((_, id), it): (_, Waiting)| it.jobs.into_iter().map(move |job| (id, job));
        ended.flat_map(jobs).collect()
    }

    pub fn len(&self) -> usize {
        self.0.values().map(|it| it.jobs.len()).sum()
    }
}
