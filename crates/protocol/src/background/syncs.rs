//! All the syncs under way. Each begins by comparing roots with a peer, and the partitions that differ
//! then queue for a descent.
//!
//! A partition has one descent at a time. If it differs from two peers, the second descent finds that the
//! first has fetched nearly everything, so no row crosses the wire twice.

use std::collections::VecDeque;

use cartwheel_ring::{NodeId, Partition};

use super::descent::{Descent, Step};
use super::retry::Retry;
use super::serve::MAX_NAMED;
use super::steps::Steps;
use crate::Map;
use crate::local::Local;
use crate::membership::reconcile;
use crate::message::{Id, RepairMessage};
use crate::replica::{Fitness, Standing};
use crate::store::{Digest, HashRange, Lens, Print};

/// Roots are first compared this many at a time.
pub(super) const GROUP: usize = 8;
const MAX_DESCENTS: usize = 64;
const MAX_COMPARISONS: usize = 256;
/// With this many partitions queued, nudges and new repairs are dropped; the next round finds them again.
const MAX_QUEUED: usize = 32_768;
/// How many queued partitions to pass over, because they are being synced already, before giving up for now.
const MAX_PASSED_OVER: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Purpose {
    CatchUp,
    Repair,
}

/// A partition that has been synced from a peer in order to catch up.
#[derive(Debug, Clone, Copy)]
pub(super) struct Synced {
    pub peer: NodeId,
    pub partition: Partition,
    /// The peer's, when the sync began.
    pub standing: Standing,
    /// The epoch that the sync began in, if the peer held the same member list.
    pub epoch: Option<u64>,
}

struct Comparison {
    peer: NodeId,
    purpose: Purpose,
    epoch: u64,
    members: Digest,
    lens: Lens,
    /// With the roots that were sent.
    partitions: Vec<(Partition, Digest)>,
    retry: Retry,
}

enum Start {
    Root { run: Id, lens: Lens, root: Print },
    Nudged(Vec<HashRange>),
}

#[derive(Clone, Copy)]
struct Job {
    /// None for a nudge.
    purpose: Option<Purpose>,
    synced: Synced,
}

#[derive(Default)]
pub(super) struct Syncs {
    comparisons: Map<Id, Comparison>,
    /// Catching up goes to the front.
    queues: [VecDeque<(Job, Start)>; 2],
    descents: Map<Partition, (Job, Descent)>,
    /// How many comparisons and partitions are unfinished with each peer.
    open: Map<(NodeId, Purpose), usize>,
    finished: Vec<Synced>,
}

impl Syncs {
    pub fn can_start(&self, peer: NodeId, purpose: Purpose) -> bool {
        let has_room = self.comparisons.len() < MAX_COMPARISONS
            && (purpose == Purpose::CatchUp || self.len() < MAX_QUEUED);
        has_room && !self.open.contains_key(&(peer, purpose))
    }

    /// `partitions` must be sorted.
    pub fn start(
        &mut self,
        local: &mut Local,
        peer: NodeId,
        purpose: Purpose,
        epoch: u64,
        partitions: &[Partition],
    ) {
        let steps = Steps::to(partitions);
        let partitions: Vec<_> =
            partitions.iter().map(|&partition| (partition, local.store.root(partition))).collect();
        let lens = match purpose {
            Purpose::CatchUp => Lens::Whole,
            Purpose::Repair => Lens::Short { salt: local.rng.u8(..) },
        };
        let groups = partitions
            .chunks(GROUP)
            .map(|group| lens.print(Digest::of_all(group.iter().map(|(_, root)| *root))))
            .collect();
        let mut request = Id(0);
        let retry = Retry::send(local, peer, |id| {
            request = id;
            RepairMessage::Compare { id, steps, lens, groups }
        });
        self.open.insert((peer, purpose), 1);
        self.comparisons.insert(
            request,
            Comparison { peer, purpose, epoch, members: local.view.digest(), lens, partitions, retry },
        );
    }

    pub fn nudged(
        &mut self,
        local: &mut Local,
        peer: NodeId,
        partition: Partition,
        stretches: Vec<HashRange>,
    ) {
        let is_sound = local.standings.has(partition) && stretches.len() <= MAX_NAMED;
        if is_sound && local.standings.of(partition).is_owner && self.len() < MAX_QUEUED {
            let synced = Synced { peer, partition, standing: Standing::default(), epoch: None };
            self.queues[1].push_front((Job { purpose: None, synced }, Start::Nudged(stretches)));
            self.start_descents(local);
        }
    }

    pub fn replied(&mut self, local: &mut Local, from: NodeId, reply: RepairMessage) {
        match reply {
            RepairMessage::Compared { id, run, members, standings, roots } => {
                if self.comparisons.get(&id).is_some_and(|comparison| comparison.peer == from)
                    && let Some(mut comparison) = self.comparisons.remove(&id)
                {
                    comparison.retry.answered(local);
                    self.compared(local, &comparison, run, members, &standings, &roots);
                    self.close(local, from, comparison.purpose);
                }
            }
            RepairMessage::Described { partition, .. } | RepairMessage::Fetched { partition, .. } => {
                if let Some((_, descent)) = self.descents.get_mut(&partition) {
                    let step = descent.replied(local, from, reply);
                    self.stepped(local, partition, step);
                }
            }
            _ => {}
        }
        self.start_descents(local);
    }

    fn compared(
        &mut self,
        local: &mut Local,
        comparison: &Comparison,
        run: Id,
        members: Digest,
        standings: &[(Standing, u16)],
        roots: &[(u16, Vec<Print>)],
    ) {
        let Comparison { peer, purpose, lens, .. } = *comparison;
        let epoch = (members == comparison.members).then_some(comparison.epoch);
        if members != local.view.digest() {
            reconcile(local, peer);
        }
        let standings =
            standings.iter().flat_map(|(standing, count)| std::iter::repeat_n(*standing, (*count).into()));
        for (index, (&(partition, sent), standing)) in comparison.partitions.iter().zip(standings).enumerate()
        {
            let sent = lens.print(sent);
            let root = match roots.binary_search_by_key(&(index / GROUP), |(group, _)| usize::from(*group)) {
                Ok(at) => roots[at].1.get(index % GROUP).copied().unwrap_or(Print::EMPTY),
                Err(_) => sent,
            };
            let synced = Synced { peer, partition, standing, epoch };
            // A replica that is still unfit is fetching everything anyway.
            let is_fit = |standing: Standing| standing.is_owner && standing.fitness > Fitness::Unfit;
            match purpose {
                Purpose::CatchUp if root == sent || root == Print::EMPTY => self.finished.push(synced),
                Purpose::Repair
                    if root == sent || !is_fit(standing) || !is_fit(local.standings.of(partition)) => {}
                _ => {
                    *self.open.entry((peer, purpose)).or_default() += 1;
                    self.queues[purpose as usize]
                        .push_back((Job { purpose: Some(purpose), synced }, Start::Root { run, lens, root }));
                }
            }
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let silent: Vec<_> =
            self.comparisons.extract_if(|_, comparison| !comparison.retry.keep_trying(local)).collect();
        for (_, comparison) in silent {
            local.counters.syncs_abandoned += 1;
            self.close(local, comparison.peer, comparison.purpose);
        }
        // From a different place each time, so that scarce credit does not always go to the same few.
        let mut partitions: Vec<_> = self.descents.keys().copied().collect();
        local.rng.shuffle(&mut partitions);
        for partition in partitions {
            self.advance(local, partition);
        }
        self.start_descents(local);
    }

    pub fn resume(&mut self, local: &mut Local) {
        let ready = self.descents.iter().filter(|(_, (_, descent))| descent.can_resume());
        for partition in ready.map(|(partition, _)| *partition).collect::<Vec<_>>() {
            self.advance(local, partition);
        }
        self.start_descents(local);
    }

    fn start_descents(&mut self, local: &mut Local) {
        for queue in 0..self.queues.len() {
            let mut passes_left = MAX_PASSED_OVER.min(self.queues[queue].len());
            while self.descents.len() < MAX_DESCENTS && passes_left > 0 {
                let Some((job, start)) = self.queues[queue].pop_front() else { break };
                if self.descents.contains_key(&job.synced.partition) {
                    passes_left -= 1;
                    self.queues[queue].push_back((job, start));
                } else {
                    self.start_descent(local, job, start);
                }
            }
        }
    }

    fn start_descent(&mut self, local: &mut Local, job: Job, start: Start) {
        let Synced { peer, partition, .. } = job.synced;
        if !local.liveness.is_reachable(peer, local.now) {
            return self.end(local, job, Step::Abandoned);
        }
        let is_mutual = job.purpose == Some(Purpose::Repair);
        let descent = match start {
            Start::Root { run, lens, root } => {
                Descent::from_root(local, peer, partition, run, lens, root, is_mutual)
            }
            Start::Nudged(stretches) => Descent::fetching(peer, partition, stretches),
        };
        self.descents.insert(partition, (job, descent));
        self.advance(local, partition);
    }

    fn advance(&mut self, local: &mut Local, partition: Partition) {
        if let Some((_, descent)) = self.descents.get_mut(&partition) {
            // It would only fetch rows that this node must then hand back.
            let step =
                if local.standings.of(partition).is_owner { descent.advance(local) } else { Step::Abandoned };
            self.stepped(local, partition, step);
        }
    }

    fn stepped(&mut self, local: &mut Local, partition: Partition, step: Step) {
        if step != Step::UnderWay
            && let Some((job, _)) = self.descents.remove(&partition)
        {
            self.end(local, job, step);
        }
    }

    fn end(&mut self, local: &mut Local, job: Job, step: Step) {
        local.counters.syncs_abandoned += u64::from(step == Step::Abandoned);
        if step == Step::Finished && job.purpose == Some(Purpose::CatchUp) {
            self.finished.push(job.synced);
        }
        if let Some(purpose) = job.purpose {
            self.close(local, job.synced.peer, purpose);
        }
    }

    fn close(&mut self, local: &mut Local, peer: NodeId, purpose: Purpose) {
        let open = self.open.entry((peer, purpose)).or_insert(1);
        *open -= 1;
        if *open == 0 {
            self.open.remove(&(peer, purpose));
            local.counters.repairs += u64::from(purpose == Purpose::Repair);
        }
    }

    pub fn take_finished(&mut self) -> Vec<Synced> {
        std::mem::take(&mut self.finished)
    }

    /// Partitions queued or being synced.
    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum::<usize>() + self.descents.len()
    }
}
