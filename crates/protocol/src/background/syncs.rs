//! All the syncs under way. Each begins by comparing roots with a peer, and the partitions that differ
//! then queue for a descent.
//!
//! A partition has one descent at a time. If it differs from two peers, the second descent finds that the
//! first has fetched nearly everything, so no row crosses the wire twice. The exception is a descent whose peer is
//! stalled: it is kept, since its reply may yet come, but takes no turn from the others, and no more are begun there.
//!
//! A sync that has only [large rows](super::large_rows) left steps aside, and goes on when its turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cartwheel_ring::{NodeId, Partition};

use super::by_log::ByLog;
use super::descent::{Descent, Step};
use super::large_rows::LargeRowSyncs;
use super::lease_syncs;
use super::pending_request::{PendingRequest, is_gone};
use super::serve::MAX_NAMED;
use crate::local::{Local, ReplyTo};
use crate::membership::reconcile;
use crate::message::{Id, RepairMessage};
use crate::pairs::{Approach, Pairing};
use crate::readiness::{PartitionState, PartitionStates, PreviousOwners, Readiness};
use crate::repair::Repair;
use crate::steps::Steps;
use crate::store::{Commit, Digest, HashRange, Lens, Print};
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::timing::background::THOROUGH_REPAIR;
use crate::{Map, Time, Traffic};

/// Roots are first compared this many at a time.
pub(super) const GROUP: usize = 8;
/// Not counting those with stalled peers, and counting them.
const MAX_DESCENTS: usize = 64;
const MAX_DESCENTS_IN_ALL: usize = 8 * MAX_DESCENTS;
/// Of those with peers that are not stalled, so many may be for large rows.
const MAX_LARGE_DESCENTS: usize = 4;
/// Not counting those with stalled peers, of which there are at most two each.
const MAX_COMPARISONS: usize = 256;
/// With this many partitions queued, nudges and new repairs are dropped; the next round finds them again.
const MAX_QUEUED: usize = 32_768;
/// How many queued partitions to pass over, because they are being synced already, before giving up for now.
const MAX_PASSED_OVER: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Purpose {
    CatchUp,
    Repair,
    /// Only to hear the peer's [`Testimony`]. No roots are compared and no rows are fetched.
    Inquiry,
    /// So that a lease from the peer covers the partitions.
    Lease,
    /// For a round of [settling](super::settling).
    Settling,
    /// So that [pulls](crate::repair) have a cursor to begin from.
    Cursor,
    /// So that this node becomes a [cover](crate::pairs).
    Cover,
}

impl From<Approach> for Purpose {
    fn from(approach: Approach) -> Self {
        match approach {
            Approach::Sync => Self::Cover,
            Approach::Inquiry | Approach::Freedom => Self::Inquiry,
        }
    }
}

/// What a peer says of itself and a partition, when it is asked to compare.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Testimony {
    pub state: PartitionState,
    pub pairing: Pairing,
    pub previous_owners: PreviousOwners,
    pub is_founding: bool,
    pub run: Option<Id>,
    /// It is a predecessor, and has yet to deliver some of its idempotency records.
    pub owes_records: bool,
}

impl Testimony {
    pub fn is_of_guide(&self) -> bool {
        self.previous_owners != PreviousOwners::Unknown
    }
}

/// A partition that has been synced from a peer in order to catch up, or that an inquiry has asked about.
#[derive(Debug, Clone)]
pub(super) struct Synced {
    pub peer: NodeId,
    pub partition: Partition,
    pub is_inquiry: bool,
    /// From when the sync began.
    pub testimony: Testimony,
    /// The epoch that the sync began in, if the peer held the same member list.
    pub epoch: Option<u64>,
    /// The cursor that it earns, and the batch that was filling here when it began.
    pub cursor: Option<(Commit, u64)>,
}

impl Synced {
    fn make_cover(&self, partitions: &mut PartitionStates) {
        if let Some(epoch) = self.epoch {
            partitions.note_sync_with_partner(self.partition, self.peer, epoch);
        }
    }

    fn set_cursor(&self, local: &mut Local) {
        if let Some((commit, since)) = self.cursor {
            (local.store).set_cursor(self.peer, self.partition, commit, since);
        }
    }
}

struct Comparison {
    peer: NodeId,
    purpose: Purpose,
    /// None once it is known not to count toward a vote.
    epoch: Option<u64>,
    members: Digest,
    lens: Lens,
    since: u64,
    /// Of the peer's log, once it has replied.
    head: Option<Commit>,
    /// With the roots that were sent.
    partitions: Vec<(Partition, Digest)>,
    pending: PendingRequest,
}

/// What a descent syncs, and from whom.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    pub partition: Partition,
    pub peer: NodeId,
}

pub(super) enum Start {
    Root { run: Id, lens: Lens, root: Print },
    Nudged(Vec<HashRange>),
}

pub(super) struct Job {
    /// None for a nudge.
    pub purpose: Option<Purpose>,
    pub synced: Synced,
}

#[derive(Default)]
pub(super) struct Syncs {
    comparisons: Map<Id, Comparison>,
    /// Catching up goes to the front.
    queues: [VecDeque<(Job, Start)>; 2],
    descents: BTreeMap<Source, (Job, Descent)>,
    large: LargeRowSyncs,
    pub by_log: ByLog,
    /// The peers with which pulls have work left, either way. That explains any difference, so repair leaves it to them.
    pub pulling: BTreeSet<NodeId>,
    /// When repair last walked the trees with each peer whatever pulls were doing, and until when an operator has asked for that.
    walked: Map<NodeId, Time>,
    pub is_thorough_until: Time,
    /// When descents last fell short, unless one has finished since or repair has had time to try again.
    shortfalls: BTreeMap<Source, Time>,
    /// As of the last tick: the peers with a request that is stalled, and the comparisons with them.
    stalled: BTreeSet<NodeId>,
    stalled_comparisons: usize,
    /// How many comparisons and partitions are unfinished with each peer, not counting those that have stepped aside.
    open: Map<(NodeId, Purpose), usize>,
    finished: Vec<Synced>,
    /// Those that were for a round of settling.
    settled: Vec<Synced>,
    /// The peers that such a round syncs from even where they do not vote.
    pub awaited_after_loss: BTreeSet<NodeId>,
}

impl Syncs {
    pub fn can_start(&self, peer: NodeId, purpose: Purpose) -> bool {
        let has_room = self.comparisons.len() < MAX_COMPARISONS + self.stalled_comparisons
            && (purpose != Purpose::Repair || self.len() < MAX_QUEUED);
        has_room && !self.open.contains_key(&(peer, purpose))
    }

    pub fn is_stalled(&self, peer: NodeId) -> bool {
        self.stalled.contains(&peer)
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
        let is_behind = |it: &Partition| local.partitions.of(*it).readiness < Readiness::Quorum;

        let wants_records = matches!(purpose, Purpose::CatchUp | Purpose::Inquiry)
            && partitions.iter().any(is_behind);
        // Until then, a write may yet count on an earlier run's copy of a record that the peer has not got.
        let is_time = wants_records && local.now - local.run_began >= ACKNOWLEDGEMENT_LIFE;
        let is_moving_in = |it: &Partition| {
            let own = local.partitions.of(*it);
            is_time
                && own.is_owner
                && !own.has_moved_in()
                && local.view.ring().owners(*it).contains(&peer)
        };
        let moving_in = partitions.iter().copied().filter(is_moving_in).collect();
        let wants_records = wants_records.then_some(local.run);
        let partitions: Vec<_> = partitions
            .iter()
            .map(|&partition| (partition, local.store.root(partition)))
            .collect();
        let lens = match purpose {
            Purpose::CatchUp
            | Purpose::Inquiry
            | Purpose::Lease
            | Purpose::Cover
            | Purpose::Cursor
            | Purpose::Settling => Lens::Whole,
            Purpose::Repair => Lens::Short {
                salt: local.rng.u8(..),
            },
        };
        let groups = partitions
            .chunks(GROUP)
            .filter(|_| purpose != Purpose::Inquiry)
            .map(|group| lens.print(Digest::of_all(group.iter().map(|(_, root)| *root))))
            .collect();
        let pending = PendingRequest::send(local, peer, |id| RepairMessage::Compare {
            id,
            steps,
            lens,
            groups,

            wants_records,
            moving_in,
        });
        self.open.insert((peer, purpose), 1);
        self.comparisons.insert(
            pending.id(),
            Comparison {
                peer,
                purpose,
                epoch: Some(epoch),
                members: local.view.digest(),
                lens,
                since: local.store.filling_batch(),
                head: None,
                partitions,
                pending,
            },
        );
    }

    pub fn nudged(
        &mut self,
        local: &mut Local,
        peer: NodeId,
        partition: Partition,
        stretches: Vec<HashRange>,
    ) {
        let is_sound = local.partitions.has(partition) && stretches.len() <= MAX_NAMED;
        if is_sound && local.partitions.of(partition).is_owner && self.len() < MAX_QUEUED {
            let synced = Synced {
                peer,
                partition,
                is_inquiry: false,
                testimony: Testimony::default(),
                epoch: None,
                cursor: None,
            };
            self.queues[1].push_front((
                Job {
                    purpose: None,
                    synced,
                },
                Start::Nudged(stretches),
            ));
            self.start_descents(local);
        }
    }

    pub fn replied(&mut self, local: &mut Local, from: NodeId, reply: RepairMessage) {
        match reply {
            RepairMessage::Compared {
                id,
                run,
                members,
                is_fencing,
                is_founding,
                states,
                pairings,
                previous_owners,
                roots,
                owes_records,
                head,
                ..
            } => {
                if self
                    .comparisons
                    .get(&id)
                    .is_some_and(|comparison| comparison.peer == from)
                    && let Some(mut comparison) = self.comparisons.remove(&id)
                {
                    comparison.pending.answered(local);
                    comparison.head = head;
                    // No vote rests on an inquiry, so it need not wait for a fence.
                    comparison.epoch = comparison
                        .epoch
                        .filter(|_| !is_fencing || comparison.purpose == Purpose::Inquiry);
                    let testimonies = testimonies(
                        &comparison.partitions,
                        &states,
                        &pairings,
                        &previous_owners,
                        is_founding,
                        run,
                        &owes_records,
                    );
                    self.compared(local, &comparison, run, members, testimonies, &roots);
                    self.close(local, from, comparison.purpose);
                }
            }
            RepairMessage::Described { partition, .. }
            | RepairMessage::Fetched { partition, .. } => {
                let source = Source {
                    partition,
                    peer: from,
                };
                if let Some((_, descent)) = self.descents.get_mut(&source) {
                    let step = descent.replied(local, from, reply);
                    self.stepped(local, source, step);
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
        testimonies: impl Iterator<Item = Testimony>,
        roots: &[(u16, Vec<Print>)],
    ) {
        let Comparison {
            peer,
            purpose,
            lens,
            ..
        } = *comparison;
        let epoch = comparison.epoch.filter(|_| members == comparison.members);
        if members != local.view.digest() {
            reconcile(
                local,
                ReplyTo {
                    node: peer,
                    traffic: Traffic::Background,
                },
            );
        }
        let leaves_to_pulls = purpose == Purpose::Repair && self.leaves_to_pulls(local, peer);
        for (index, (&(partition, sent), testimony)) in
            comparison.partitions.iter().zip(testimonies).enumerate()
        {
            let sent = lens.print(sent);
            let root = match roots
                .binary_search_by_key(&(index / GROUP), |(group, _)| usize::from(*group))
            {
                Ok(at) => roots[at]
                    .1
                    .get(index % GROUP)
                    .copied()
                    .unwrap_or(Print::EMPTY),
                Err(_) => sent,
            };
            let (own, theirs) = (local.partitions.of(partition), testimony.state);
            let synced = Synced {
                peer,
                partition,
                is_inquiry: purpose == Purpose::Inquiry,
                testimony,
                epoch,
                cursor: (comparison.head.map(|head| (head, comparison.since)))
                    .filter(|_| lens == Lens::Whole && purpose != Purpose::Inquiry),
            };
            if root == sent || root == Print::EMPTY {
                synced.set_cursor(local);
            }
            // A replica that has yet to sync is fetching everything anyway.
            let is_fit = PartitionState::is_open_to_rows;
            let has_cursor = local.store.cursor(peer, partition).is_some();
            match purpose {
                Purpose::Inquiry => self.finished.push(synced),
                // A voter is only waiting for the peer to vote too, so that it can forget the peer's predecessors.
                Purpose::CatchUp
                    if own.readiness == Readiness::Quorum
                        && theirs.readiness < Readiness::Quorum => {}
                Purpose::CatchUp if root == sent || root == Print::EMPTY => {
                    self.finished.push(synced)
                }
                Purpose::Cover if epoch.is_none() || self.awaits_large_rows(purpose, &synced) => {}
                Purpose::Cover if !synced.testimony.pairing.has_promised() => {
                    (local.partitions.pairs).hear(partition, peer, theirs, synced.testimony.pairing)
                }
                Purpose::Cover if root == sent || root == Print::EMPTY => {
                    synced.make_cover(&mut local.partitions)
                }
                Purpose::Cursor if root == sent || root == Print::EMPTY => {}
                Purpose::Lease | Purpose::Settling if epoch.is_none() => {}
                Purpose::Lease if theirs.readiness < Readiness::Quorum => {}
                Purpose::Settling
                    if theirs.readiness < Readiness::Quorum
                        && !self.awaited_after_loss.contains(&peer) => {}
                Purpose::Lease if root == sent || root == Print::EMPTY => {
                    lease_syncs::credit(local, synced)
                }
                Purpose::Settling if root == sent || root == Print::EMPTY => {
                    self.settled.push(synced)
                }
                Purpose::Repair if leaves_to_pulls && has_cursor => {}
                Purpose::Cursor if has_cursor => {}
                Purpose::Repair if root == sent || !is_fit(theirs) || !is_fit(own) => {}
                Purpose::CatchUp | Purpose::Lease | Purpose::Cursor | Purpose::Settling
                    if self.awaits_large_rows(purpose, &synced) => {}
                _ => {
                    *self.open.entry((peer, purpose)).or_default() += 1;
                    let job = Job {
                        purpose: Some(purpose),
                        synced,
                    };
                    let start = Start::Root { run, lens, root };
                    match has_cursor && purpose != Purpose::Repair {
                        true => self.by_log.add(comparison.pending.id(), run, job, start),
                        false => self.queue(job, start),
                    }
                }
            }
        }
    }

    fn queue(&mut self, job: Job, start: Start) {
        self.queues[usize::from(job.purpose != Some(Purpose::CatchUp))].push_back((job, start));
    }

    /// Under load two trees always differ, by the writes in flight, and finding those means reading whole leaves.
    fn leaves_to_pulls(&mut self, local: &Local, peer: NodeId) -> bool {
        let walked = self.walked.entry(peer).or_insert(local.now);
        let is_left = self.pulling.contains(&peer)
            && local.now >= self.is_thorough_until
            && local.now - *walked < THOROUGH_REPAIR;
        if !is_left {
            *walked = local.now;
        }
        is_left
    }

    /// Ends the syncs whose pulls have ended. Those whose cursors were no good walk the trees after all.
    pub fn follow_pulls(&mut self, local: &mut Local, pulls: &Repair) {
        let have_ended = |peer, order| !pulls.is_under_way(peer, order) || is_gone(local, peer);
        for (order, mut job, start) in self.by_log.take_ended(have_ended) {
            let Synced {
                peer, partition, ..
            } = job.synced;
            if local.store.cursor(peer, partition).is_none() {
                self.queue(job, start);
                continue;
            }
            self.close_job(local, &job);
            if !pulls.has_pulled(peer, order, partition) {
                self.end(local, job, Step::Abandoned);
            } else if local
                .store
                .put_off(peer)
                .all(|row| row.partition != partition)
            {
                job.synced.cursor = None;
                self.end(local, job, Step::Finished);
            }
        }
    }

    /// Whether a sync that counts for as much as this one would has only its large rows left.
    fn awaits_large_rows(&self, purpose: Purpose, synced: &Synced) -> bool {
        let source = Source {
            partition: synced.partition,
            peer: synced.peer,
        };
        let under_way = self
            .descents
            .get(&source)
            .filter(|(_, it)| it.takes_large_rows());
        let mut jobs = under_way
            .map(|(job, _)| job)
            .into_iter()
            .chain(self.large.job(source, purpose));
        jobs.any(|job| job.purpose == Some(purpose) && job.synced.epoch == synced.epoch)
    }

    /// Whether some sync with the peer has only its large rows left.
    pub fn awaits_large_rows_from(&self, peer: NodeId) -> bool {
        self.large.has_any_with(peer) || self.large_descents().any(|it| it.peer == peer)
    }

    fn large_descents(&self) -> impl Iterator<Item = &Descent> {
        let descents = self.descents.values().map(|(_, descent)| descent);
        descents.filter(|descent| descent.takes_large_rows())
    }

    pub fn lacks_rows(&self) -> bool {
        self.large.len() > 0
            || self.large_descents().next().is_some()
            || !self.shortfalls.is_empty()
    }

    pub fn tick(&mut self, local: &mut Local) {
        // Two rounds, since a round may be put off for as long as one.
        self.shortfalls
            .retain(|_, when| local.now - *when < 2 * local.settings.repair_interval);
        let gone: Vec<_> = self
            .comparisons
            .extract_if(|_, comparison| comparison.pending.advance(local).is_err())
            .collect();
        for (_, comparison) in gone {
            local.counters.syncs_abandoned += 1;
            self.close(local, comparison.peer, comparison.purpose);
        }
        // From a different place each time, so that scarce credit does not always go to the same few.
        let mut sources: Vec<_> = self.descents.keys().copied().collect();
        local.rng.shuffle(&mut sources);
        for source in sources {
            self.advance(local, source);
        }
        self.note_stalls(local);
        self.start_descents(local);
        self.start_large_descents(local);
    }

    pub fn resume(&mut self, local: &mut Local) {
        let ready = self
            .descents
            .iter()
            .filter(|(_, (_, descent))| descent.can_resume());
        for source in ready.map(|(source, _)| *source).collect::<Vec<_>>() {
            self.advance(local, source);
        }
        self.start_descents(local);
    }

    fn note_stalls(&mut self, local: &Local) {
        let comparing = self
            .comparisons
            .values()
            .filter(|it| it.pending.is_stalled(local))
            .map(|it| it.peer);
        let descending = self
            .descents
            .values()
            .filter(|(_, it)| it.is_stalled(local))
            .map(|(_, it)| it.peer);
        self.stalled = comparing.chain(descending).collect();
        self.stalled_comparisons = self
            .comparisons
            .values()
            .filter(|it| self.is_stalled(it.peer))
            .count();
    }

    fn start_descents(&mut self, local: &mut Local) {
        let stalled = match self.stalled.is_empty() {
            true => 0,
            false => self
                .descents
                .keys()
                .filter(|source| self.is_stalled(source.peer))
                .count(),
        };
        let most = (MAX_DESCENTS + stalled).min(MAX_DESCENTS_IN_ALL);
        for queue in 0..self.queues.len() {
            let mut passes_left = MAX_PASSED_OVER.min(self.queues[queue].len());
            while self.descents.len() < most && passes_left > 0 {
                let Some((job, start)) = self.queues[queue].pop_front() else {
                    break;
                };
                let source = Source {
                    partition: job.synced.partition,
                    peer: job.synced.peer,
                };
                if is_gone(local, source.peer) {
                    self.close_job(local, &job);
                    self.end(local, job, Step::Abandoned);
                } else if self.must_wait(source) {
                    passes_left -= 1;
                    self.queues[queue].push_back((job, start));
                } else {
                    self.start_descent(local, source, job, start);
                }
            }
        }
    }

    /// Catching up goes first, since other partitions' votes would wait behind a large row.
    fn start_large_descents(&mut self, local: &mut Local) {
        self.large.follow_ring(local);
        if self.large.len() == 0 {
            return;
        }
        let moving = self.large_descents().filter(|it| !self.is_stalled(it.peer));
        for _ in moving.count()..MAX_LARGE_DESCENTS {
            let mut large = std::mem::take(&mut self.large);
            let next = large.take_next(local, |source| {
                self.descents.len() < MAX_DESCENTS_IN_ALL
                    && !self.has_rows_to_catch_up_on(source.peer)
                    && !self.must_wait(source)
            });
            self.large = large;
            let Some((job, descent)) = next else { return };
            let source = Source {
                partition: job.synced.partition,
                peer: job.synced.peer,
            };
            if !is_gone(local, source.peer) {
                self.descents.insert(source, (job, descent));
                self.advance(local, source);
            }
        }
    }

    /// Large ones aside. A comparison does not count: one is made several times a second while a large row is awaited.
    fn has_rows_to_catch_up_on(&self, peer: NodeId) -> bool {
        let is_the_open_one = |it: &Comparison| (it.peer, it.purpose) == (peer, Purpose::CatchUp);
        self.open.contains_key(&(peer, Purpose::CatchUp))
            && !self.comparisons.values().any(is_the_open_one)
    }

    fn must_wait(&self, Source { partition, peer }: Source) -> bool {
        let from_here = self
            .descents
            .range(
                Source {
                    partition,
                    peer: NodeId(0),
                }..,
            )
            .map(|(source, _)| source);
        let mut others = from_here.take_while(|other| other.partition == partition);
        self.is_stalled(peer) || others.any(|other| !self.is_stalled(other.peer))
    }

    fn start_descent(&mut self, local: &mut Local, source: Source, job: Job, start: Start) {
        let Source { partition, peer } = source;
        let is_mutual = job.purpose == Some(Purpose::Repair);
        let descent = match start {
            Start::Root { run, lens, root } => {
                Descent::from_root(local, peer, partition, run, lens, root, is_mutual)
            }
            Start::Nudged(stretches) => Descent::fetching(peer, partition, stretches),
        };
        let replaced = self.descents.insert(source, (job, descent));
        debug_assert!(replaced.is_none(), "a descent was begun twice");
        self.advance(local, source);
    }

    fn advance(&mut self, local: &mut Local, source: Source) {
        if let Some((_, descent)) = self.descents.get_mut(&source) {
            // It would only fetch rows that this node must then hand back.
            let step = if local.partitions.of(source.partition).is_owner {
                descent.advance(local)
            } else {
                Step::Abandoned
            };
            self.stepped(local, source, step);
        }
    }

    fn stepped(&mut self, local: &mut Local, source: Source, step: Step) {
        if step == Step::UnderWay {
            return;
        }
        let Some((job, descent)) = self.descents.remove(&source) else {
            return;
        };
        if step == Step::InArrears {
            return self.large.add(job, descent);
        }
        if !descent.takes_large_rows() {
            self.close_job(local, &job);
        }
        if step != Step::Abandoned
            && let Some(rest) = descent.of_large_rows(local)
        {
            return self.large.add(job, rest);
        }
        // A node that is catching up shows that anyway.
        if step == Step::FellShort && job.purpose != Some(Purpose::CatchUp) {
            self.shortfalls.insert(source, local.now);
        } else if step == Step::Finished && job.purpose.is_some() {
            self.shortfalls.remove(&source);
        }
        self.end(local, job, step);
    }

    /// The job no longer keeps another sync with its peer from beginning.
    fn close_job(&mut self, local: &mut Local, job: &Job) {
        if let Some(purpose) = job.purpose {
            self.close(local, job.synced.peer, purpose);
        }
    }

    fn end(&mut self, local: &mut Local, job: Job, step: Step) {
        local.counters.syncs_abandoned += u64::from(step != Step::Finished);
        if step == Step::Finished {
            job.synced.set_cursor(local);
        }
        match job.purpose {
            Some(Purpose::CatchUp) if step == Step::Finished => self.finished.push(job.synced),
            Some(Purpose::Settling) if step == Step::Finished => self.settled.push(job.synced),
            Some(Purpose::Cover) if step == Step::Finished => {
                job.synced.make_cover(&mut local.partitions)
            }
            Some(Purpose::Lease) if step == Step::Finished => {
                lease_syncs::credit(local, job.synced)
            }
            _ => {}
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

    pub fn take_settled(&mut self) -> Vec<Synced> {
        std::mem::take(&mut self.settled)
    }

    /// Partitions queued or being synced.
    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum::<usize>()
            + self.descents.len()
            + self.large.len()
            + self.by_log.len()
    }
}

/// Unpacks what a `Compared` says of each partition that was asked about, in order.
fn testimonies(
    partitions: &[(Partition, Digest)],
    states: &[(PartitionState, u16)],
    pairings: &[(Pairing, u16)],
    previous_owners: &[(Partition, PreviousOwners)],
    is_founding: bool,
    run: Id,
    owes_records: &[Partition],
) -> impl Iterator<Item = Testimony> {
    let states = states
        .iter()
        .flat_map(|(state, count)| std::iter::repeat_n(*state, (*count).into()));
    let mut pairings =
        (pairings.iter()).flat_map(|(it, count)| std::iter::repeat_n(*it, (*count).into()));
    partitions
        .iter()
        .zip(states)
        .map(move |((partition, _), state)| {
            let previous_owners =
                match previous_owners.binary_search_by_key(partition, |(listed, _)| *listed) {
                    Ok(at) if previous_owners[at].1.names().len() > MAX_NAMED => {
                        PreviousOwners::Unknown
                    }
                    Ok(at) => previous_owners[at].1.clone(),
                    Err(_) if state.readiness < Readiness::Quorum => PreviousOwners::Unknown,
                    Err(_) => PreviousOwners::NONE,
                };
            Testimony {
                state,
                pairing: pairings.next().unwrap_or_default(),
                previous_owners,
                is_founding,
                run: Some(run),
                owes_records: owes_records.binary_search(partition).is_ok(),
            }
        })
}
