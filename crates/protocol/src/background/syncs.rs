//! All the syncs under way. Each begins by comparing roots with a peer, and the partitions that differ
//! are then [pulled](super::by_log), or their trees are walked.
//!
//! One that is left with large rows to fetch does not count. They go on being fetched, and a later sync counts once they have come.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{NodeId, Partition};

use super::by_log::ByLog;
use super::lease_syncs;
use super::pending_request::{PendingRequest, is_gone};
use super::serve::MAX_NAMED;
use crate::local::{Local, ReplyTo};
use crate::membership::reconcile;
use crate::message::{Id, RepairMessage};
use crate::pairs::{Approach, Pairing};
use crate::readiness::{PartitionState, PartitionStates, PreviousOwners, Readiness};
use crate::repair::{Errand, Repair};
use crate::steps::Steps;
use crate::store::{Commit, Digest, Lens, Print};
use crate::timing::background::THOROUGH_REPAIR;
use crate::{Map, Time, Traffic};

/// Roots are first compared this many at a time.
pub(super) const GROUP: usize = 8;
/// Not counting those with stalled peers, of which there are at most two each.
const MAX_COMPARISONS: usize = 256;
/// With this many partitions queued, new repairs are dropped; the next round finds them again.
const MAX_QUEUED: usize = 32_768;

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
            Approach::Inquiry | Approach::Freedom | Approach::Ping => Self::Inquiry,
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
}

impl Testimony {
    /// Its tree differs wherever it is behind, so a walk for this purpose is left until it has caught up.
    fn puts_off_walk(&self, purpose: Purpose) -> bool {
        matches!(purpose, Purpose::Cursor | Purpose::Settling)
            && self.state.is_owner
            && !self.state.is_open_to_rows()
    }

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

/// A partition whose roots differ.
pub(super) struct Job {
    purpose: Purpose,
    pub synced: Synced,
    /// The life of the peer's disk, and its root.
    run: Id,
    root: (Lens, Print),
}

#[derive(Default)]
pub(super) struct Syncs {
    comparisons: Map<Id, Comparison>,
    walking: BTreeMap<(NodeId, Partition), Job>,
    /// Those of them that have yet to be handed over.
    pub errands: Vec<Errand>,
    pub by_log: ByLog,
    /// The peers with which pulls have work left, either way. That explains any difference, so repair leaves it to them.
    pub pulling: BTreeSet<NodeId>,
    /// When repair last walked the trees with each peer whatever pulls were doing, and until when an operator has asked for that.
    walked: Map<NodeId, Time>,
    pub is_thorough_until: Time,
    /// As of the last tick: the peers with a request that is stalled, and the comparisons with them.
    stalled: BTreeSet<NodeId>,
    stalled_comparisons: usize,
    is_full: bool,
    stalled_walks: BTreeSet<NodeId>,
    /// How many comparisons and partitions are unfinished with each peer, not counting the walks for catching up.
    /// Those may take hours, and the partitions that are done can vote meanwhile.
    open: Map<(NodeId, Purpose), usize>,
    finished: Vec<Synced>,
    /// Those that were for a round of settling.
    settled: Vec<Synced>,
    /// The peers that a round of settling has found still moving in to a partition, each with the round's number.
    pub found_moving_in: Vec<(u64, NodeId, Partition)>,
    /// The peers that such a round syncs from even where they do not vote.
    pub awaited_after_loss: BTreeSet<NodeId>,
}

impl Syncs {
    pub fn can_start(&self, peer: NodeId, purpose: Purpose) -> bool {
        let has_room = self.comparisons.len() < MAX_COMPARISONS + self.stalled_comparisons
            && (purpose != Purpose::Repair || self.len() < MAX_QUEUED);
        let is_futile = purpose != Purpose::Inquiry && self.stalled_walks.contains(&peer);
        // A pull may wait for room without end, and the partitions that need none can vote meanwhile.
        let is_busy = match self.is_full && purpose == Purpose::CatchUp {
            true => (self.comparisons.values()).any(|it| (it.peer, it.purpose) == (peer, purpose)),
            false => self.open.contains_key(&(peer, purpose)),
        };
        has_room && !is_futile && !is_busy
    }

    pub fn is_stalled(&self, peer: NodeId) -> bool {
        self.stalled.contains(&peer) || self.stalled_walks.contains(&peer)
    }

    /// `partitions` must be sorted. Those that are being walked with the peer are left out.
    pub fn start(
        &mut self,
        local: &mut Local,
        peer: NodeId,
        purpose: Purpose,
        epoch: u64,
        partitions: &[Partition],
    ) {
        let leaves_to_pulls = purpose == Purpose::Repair && self.leaves_to_pulls(local, peer);
        let being_pulled = (self.by_log.jobs_with(peer)).filter(|it| it.purpose == purpose);
        let being_pulled = BTreeSet::from_iter(being_pulled.map(|it| it.synced.partition));
        let is_wanted = |it: &Partition| match purpose {
            Purpose::Inquiry => true,
            _ if self.walking.contains_key(&(peer, *it)) || being_pulled.contains(it) => false,
            _ => !leaves_to_pulls || local.store.cursor(peer, *it).is_none(),
        };
        let partitions = &Vec::from_iter(partitions.iter().copied().filter(is_wanted))[..];
        if partitions.is_empty() {
            local.counters.repairs += u64::from(purpose == Purpose::Repair);
            return;
        }
        let steps = Steps::to(partitions);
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
        });
        *self.open.entry((peer, purpose)).or_default() += 1;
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

    pub fn replied(&mut self, local: &mut Local, from: NodeId, reply: RepairMessage) {
        if let RepairMessage::Compared {
            id,
            run,
            members,
            is_fencing,
            is_founding,
            states,
            pairings,
            previous_owners,
            roots,
            head,
        } = reply
            && self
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
            );
            self.compared(local, &comparison, run, members, testimonies, &roots);
            self.close(local, from, comparison.purpose);
        }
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
            // The log of an owner that is moving in will list every row. Once it has them all, its tree says so in one hash.
            let is_too_soon = theirs.is_owner && !theirs.has_moved_in() && root != sent;
            if (root == sent || root == Print::EMPTY) && !is_too_soon {
                synced.set_cursor(local);
            }
            if purpose == Purpose::Settling && !theirs.has_moved_in() {
                self.found_moving_in
                    .extend(epoch.map(|it| (it, peer, partition)));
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
                Purpose::Cover if epoch.is_none() => {}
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
                Purpose::Cursor if has_cursor => {}
                _ if !has_cursor && synced.testimony.puts_off_walk(purpose) => {}
                Purpose::Repair if root == sent || root == Print::EMPTY => {}
                Purpose::Repair if !is_fit(theirs) || !is_fit(own) => {}
                _ => {
                    *self.open.entry((peer, purpose)).or_default() += 1;
                    let job = Job {
                        purpose,
                        synced,
                        run,
                        root: (lens, root),
                    };
                    match has_cursor && purpose != Purpose::Repair {
                        true => self.by_log.add(comparison.pending.id(), run, job),
                        false => self.walk(local, job),
                    }
                }
            }
        }
    }

    fn walk(&mut self, local: &mut Local, job: Job) {
        let Synced {
            peer,
            partition,
            cursor,
            ..
        } = job.synced;
        let (is_urgent, is_taken) = (
            job.purpose == Purpose::CatchUp,
            self.walking.contains_key(&(peer, partition)),
        );
        if is_urgent || is_taken {
            self.close(local, peer, job.purpose);
        }
        if !is_taken {
            self.errands.push(Errand {
                peer,
                partition,
                run: job.run,
                root: job.root,
                head: cursor.map(|(head, _)| head),
                is_urgent,
            });
            self.walking.insert((peer, partition), job);
        }
    }

    /// Under load two trees always differ, by the writes in flight.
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

    /// Ends the syncs whose pulls or walks have ended. Those whose cursors were no good walk the trees after all.
    pub fn follow_pulls(&mut self, local: &mut Local, pulls: &mut Repair) {
        self.stalled_walks = pulls.stalled().collect();
        for walked in pulls.take_walked() {
            if let Some(job) = self.walking.remove(&(walked.peer, walked.partition)) {
                if job.purpose != Purpose::CatchUp {
                    self.close(local, walked.peer, job.purpose);
                }
                self.end(local, job, walked.is_finished);
            }
        }
        let have_ended = |peer, order| !pulls.is_under_way(peer, order) || is_gone(local, peer);
        for (order, job) in self.by_log.take_ended(have_ended) {
            let Synced {
                peer, partition, ..
            } = job.synced;
            let has_cursor = local.store.cursor(peer, partition).is_some();
            if !has_cursor && !job.synced.testimony.puts_off_walk(job.purpose) {
                self.walk(local, job);
                continue;
            }
            self.close(local, peer, job.purpose);
            let has_pulled = has_cursor && pulls.has_pulled(peer, order, partition);
            self.end(local, job, has_pulled);
        }
    }

    /// Whether walks or large rows explain why syncs with the peer have yet to count.
    pub fn is_fetching_from(&self, local: &Local, peer: NodeId) -> bool {
        let mut walks = (self.walking).range((peer, Partition(0))..=(peer, Partition(u16::MAX)));
        walks.next().is_some() || local.store.put_off(peer).next().is_some()
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.is_full = local.store.is_full();
        let gone: Vec<_> = self
            .comparisons
            .extract_if(|_, comparison| comparison.pending.advance(local).is_err())
            .collect();
        for (_, comparison) in gone {
            local.counters.syncs_abandoned += 1;
            self.close(local, comparison.peer, comparison.purpose);
        }
        let stalled = self
            .comparisons
            .values()
            .filter(|it| it.pending.is_stalled(local));
        self.stalled = stalled.map(|it| it.peer).collect();
        self.stalled_comparisons = self
            .comparisons
            .values()
            .filter(|it| self.is_stalled(it.peer))
            .count();
    }

    fn end(
        &mut self,
        local: &mut Local,
        Job {
            purpose, synced, ..
        }: Job,
        is_finished: bool,
    ) {
        local.counters.syncs_abandoned += u64::from(!is_finished);
        let partition = synced.partition;
        let has_all = (local.store.put_off(synced.peer)).all(|row| row.partition != partition);
        match purpose {
            _ if !(is_finished && has_all) => {}
            Purpose::CatchUp => self.finished.push(synced),
            Purpose::Settling => self.settled.push(synced),
            Purpose::Cover => synced.make_cover(&mut local.partitions),
            Purpose::Lease => lease_syncs::credit(local, synced),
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
        self.walking.len() + self.by_log.len()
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
            }
        })
}
