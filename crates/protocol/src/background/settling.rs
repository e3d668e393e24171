//! Bringing every write that was saved before some moment to all of its owners that are here, and saying when it is done.
//!
//! Repair and pulls do that anyway, but while a member is away they never end, so nobody can tell how far they have
//! got. An import or export must know. In a **round**, each node syncs once from every other owner of its partitions,
//! and has its other rows pulled by each of their owners. It then waits only for those that are away.
//!
//! A node also makes a round of syncs by itself when it hears that a member's disk is lost, or that a member has
//! [started](super::announcement), which it may have done on an older disk. What is lost may include the
//! only hints for a write that one owner has, and then nothing else shows that the other owners lack it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition, Phase};

use super::syncs::{Purpose, Synced, Syncs};
use crate::Time;
use crate::local::Local;
use crate::readiness::Readiness;
use crate::store::Digest;
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;

/// A round ends when nobody has asked about it for this long.
const LIFETIME: Duration = Duration::from_secs(30);
/// A round that has made no progress for this long gives way to a newer one.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// A peer is not asked again sooner than this.
const ASK_INTERVAL: Duration = millis(250);

/// Gives the keepers that may lack a hint which was here at some time, once for each partition.
pub(crate) type Lacking<'a> = &'a dyn Fn(&Local, Time) -> Vec<NodeId>;

#[derive(Default)]
pub(super) struct Settling {
    /// Of the latest round of either kind.
    number: u64,
    round: Option<Round>,
    /// How much that round still awaited when it last made progress, and when that was.
    progress: (usize, Time),
    /// For each member that an earlier round was done with, under the same member list: when that round began.
    done_with: BTreeMap<NodeId, Time>,
    after_loss: Option<Round>,
    /// When the node last heard of a start, unless a round has begun since.
    heard_of_start: Option<Time>,
    /// Each member's disk, as of the member list with this digest.
    disks: (Digest, Vec<(NodeId, u32)>),
}

struct Round {
    /// Syncs that began under a lower one do not count.
    number: u64,
    began: Time,
    /// The same moment, on the clock of timers.
    owes_rows_of: Time,
    last_wanted: Time,
    /// The member list that it was worked out from.
    members: Digest,
    unsynced: BTreeMap<NodeId, BTreeSet<Partition>>,
    /// Those of them that the peer was still moving in to. It was a holder of each write that it alone had there, so reads find those.
    moving: BTreeSet<(NodeId, Partition)>,
    next_ask: Time,
}

impl Settling {
    /// The peers that no round which began `within` that time is done with, each with a number of partitions.
    ///
    /// If the last round is older, a new one begins, but not before that one has done what it can. Otherwise a client
    /// that kept asking for new rounds would keep every other client's from ending.
    pub fn awaited(
        &mut self,
        local: &Local,
        lacking: Lacking,
        now: Time,
        within: Duration,
    ) -> BTreeMap<NodeId, usize> {
        let members = || {
            local
                .view
                .members()
                .present()
                .map(|(id, _)| id)
                .filter(|id| *id != local.me)
        };
        self.round.take_if(|it| it.members != local.view.digest());
        match &mut self.round {
            None => self.done_with.clear(),
            Some(round) => {
                let mut awaited = round.awaited(local, lacking);
                let left = awaited.values().sum();
                if left < self.progress.0 {
                    self.progress = (left, now);
                }
                let is_at_work = now - self.progress.1 < STUCK_AFTER
                    && awaited.keys().any(|peer| !local.is_down(*peer));
                if now - round.began > within && is_at_work {
                    round.last_wanted = now;
                    members().for_each(|id| *awaited.entry(id).or_default() += 1);
                    return awaited;
                } else if now - round.began > within {
                    let done = members().filter(|id| !awaited.contains_key(id));
                    self.done_with.extend(done.map(|id| (id, round.began)));
                    self.round = None;
                }
            }
        }
        let round = self.round.get_or_insert_with(|| {
            self.number += 1;
            self.progress = (usize::MAX, now);
            Round::new(local, now, self.number)
        });
        round.last_wanted = now;
        let mut awaited = round.awaited(local, lacking);
        awaited.retain(|peer, _| {
            self.done_with
                .get(peer)
                .is_none_or(|began| now - *began > within)
        });
        awaited
    }

    /// The peers that may have had a row at that `moment` which this node lacks, in a partition that it has moved in to.
    pub fn unheard_since(&self, local: &Local, moment: Time) -> Vec<NodeId> {
        let is_current = |it: &&Round| it.began >= moment && it.members == local.view.digest();
        let Some(round) = self.round.as_ref().filter(is_current) else {
            return local.view.members().present().map(|it| it.0).collect();
        };
        let is_unheard = |peer: &NodeId| {
            (round.unsynced[peer].iter()).any(|&it| {
                local.partitions.of(it).has_moved_in() && !round.moving.contains(&(*peer, it))
            })
        };
        round.unsynced.keys().copied().filter(is_unheard).collect()
    }

    pub fn hear_of_start(&mut self, now: Time) {
        self.heard_of_start = Some(now);
    }

    /// Whether a disk may have been lost since this node last synced from some other owner that is here.
    pub fn may_lack_rows(&self, local: &Local) -> bool {
        let awaited = self.after_loss.iter().flat_map(|it| it.unsynced.keys());
        self.heard_of_start.is_some()
            || self.has_news_of_loss(local)
            || awaited.copied().any(|peer| !local.is_down(peer))
    }

    fn has_news_of_loss(&self, local: &Local) -> bool {
        let is_lost = |(id, disk): &(NodeId, u32)| {
            let member = local.view.members().get(*id);
            member.is_some_and(|it| it.phase == Phase::Removed || it.incarnation.disk != *disk)
        };
        self.disks.0 != local.view.digest() && self.disks.1.iter().any(is_lost)
    }

    fn begin_after_loss(&mut self, local: &Local) {
        self.number += 1;
        self.after_loss = Some(Round::new(local, local.real_now, self.number));
    }

    fn follow_ring(&mut self, local: &Local) {
        if self.disks.0 == local.view.digest() {
            return;
        }
        if self.after_loss.is_some() || self.has_news_of_loss(local) {
            self.begin_after_loss(local);
        }
        let others = local.view.members().present();
        let others = others.filter(|(id, _)| *id != local.me);
        let disks = others.map(|(id, member)| (id, member.incarnation.disk));
        self.disks = (local.view.digest(), disks.collect());
    }

    pub fn beat(&mut self, local: &mut Local, syncs: &mut Syncs) {
        self.round
            .take_if(|it| local.real_now > it.last_wanted + LIFETIME);
        self.follow_ring(local);
        // By then no write that is under way counts on the old disk. And nodes that start together share one round.
        let is_due = |heard: &mut Time| local.now - *heard >= ACKNOWLEDGEMENT_LIFE;
        if self.heard_of_start.take_if(is_due).is_some() {
            self.begin_after_loss(local);
        }
        let finished = syncs.take_settled();
        let moving = std::mem::take(&mut syncs.found_moving_in);
        if let Some(round) = &mut self.round {
            let is_of_voter = |it: &&Synced| it.testimony.state.readiness == Readiness::Quorum;
            round.credit(finished.iter().filter(is_of_voter));
            let moving = moving.into_iter().filter(|it| it.0 >= round.number);
            round.moving.extend(moving.map(|it| (it.1, it.2)));
            round.ask(local, syncs, self.number);
        }
        if let Some(round) = &mut self.after_loss {
            // A peer that does not vote still takes writes. What it lacks, the other owners have.
            round.credit(finished.iter());
            round.ask(local, syncs, self.number);
        }
        self.after_loss.take_if(|it| it.unsynced.is_empty());
        let awaited = self.after_loss.iter().flat_map(|it| it.unsynced.keys());
        syncs.awaited_after_loss = awaited.copied().collect();
    }
}

impl Round {
    fn new(local: &Local, now: Time, number: u64) -> Self {
        let mut unsynced = BTreeMap::<_, BTreeSet<_>>::new();
        let all = local.settings.layout.all_partitions();
        for partition in all.filter(|it| local.partitions.of(*it).is_owner) {
            for &peer in local.view.ring().owners(partition).iter() {
                unsynced.entry(peer).or_default().insert(partition);
            }
        }
        unsynced.remove(&local.me);
        Self {
            number,
            began: now,
            owes_rows_of: local.now,
            last_wanted: now,
            members: local.view.digest(),
            unsynced,
            moving: BTreeSet::new(),
            next_ask: local.now,
        }
    }

    fn awaited(&self, local: &Local, lacking: Lacking) -> BTreeMap<NodeId, usize> {
        let unsynced = self.unsynced.iter();
        let mut awaited = BTreeMap::from_iter(unsynced.map(|(peer, left)| (*peer, left.len())));
        for owner in lacking(local, self.owes_rows_of) {
            *awaited.entry(owner).or_default() += 1;
        }
        awaited
    }

    fn credit<'a>(&mut self, finished: impl Iterator<Item = &'a Synced>) {
        for synced in finished.filter(|it| it.epoch >= Some(self.number)) {
            if let Some(left) = self.unsynced.get_mut(&synced.peer) {
                left.remove(&synced.partition);
            }
        }
        self.unsynced.retain(|_, left| !left.is_empty());
    }

    fn ask(&mut self, local: &mut Local, syncs: &mut Syncs, epoch: u64) {
        if local.now < self.next_ask {
            return;
        }
        self.next_ask = local.now + ASK_INTERVAL;
        for (&peer, left) in &self.unsynced {
            if !local.is_down(peer) && syncs.can_start(peer, Purpose::Settling) {
                let partitions = Vec::from_iter(left.iter().copied());
                syncs.start(local, peer, Purpose::Settling, epoch, &partitions);
            }
        }
    }
}
