//! The notices that make others pull this node's rows, and what follows from their answers.
//!
//! There is no queue of hints: they are rows on disk, in **strays**, the partitions that this node has and does not own. So
//! they merge per key, cost no memory, never expire, and are found again after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cartwheel_channel::HANDFUL;
use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use super::Turn;
use super::items::{Forerunner, Notice, Release, RepairItem, Standing};
use super::keepers::{Keepers, Synced};
use super::line::Line;
use super::release::Releases;
use crate::Time;
use crate::message::Id;
use crate::partition_map::PartitionMap;
use crate::partition_set::{Groups, PartitionSet};
use crate::readiness::{Ownership, PartitionStates};
use crate::store::Commit;
use crate::timing::background::{PULL_IF_LATE, PULL_INTERVAL, RETURN_SPREAD, TRIM_INTERVAL};

/// After an overload every node may have hints for every other.
const NOTICES_PER_BEAT: usize = 4;

/// The notice that was under way, one for what changed meanwhile, and one for what the end of a cut set off.
const ROUNDS_TO_RETURN: u8 = 3;
/// A keeper that has confirmed no hints for this long is told of a [forerunner](super::forerunners).
const LEAD: Duration = PULL_INTERVAL.saturating_mul(3);
/// A keeper that is down for a moment every few seconds, as behind a full link, would be put off for ever. So none is for longer than this.
const LONGEST_PUT_OFF: Duration = Duration::from_secs(15);

/// All of it is under one member list. So a node that has been an owner for a moment, and may have let another go of its rows,
/// does not go on to drop its own.
#[derive(Default)]
pub(super) struct Source {
    shared: Groups<Keepers>,
    /// Each stray has no row from before this.
    since: PartitionMap<Time>,
    audiences: BTreeMap<NodeId, Audience>,
    /// The last state whose changes have been taken into account.
    synced: Option<Synced>,
    next_synced: Option<Synced>,
    releases: Releases,
    last_survey: Time,
    last_beat: Time,
    next_trim: Time,
    notices_left: usize,
}

/// One keeper, with all that it shares with this node.
#[derive(Default)]
struct Audience {
    began: Time,
    partitions: PartitionSet,
    has_news: bool,
    /// It has been down while there was news, and is returning until it has answered so many more notices, or lacks nothing.
    rounds_to_return: u8,
    /// It has been away, and has not pulled all its partitions since.
    is_lagging: bool,
    /// Those whose confirmation counts for nothing until this node is free of its promise. It is asked again then.
    paired: PartitionSet,
    rests_until: Time,
    /// How long its news has waited for a notice while it was not away.
    put_off: Duration,
    notice: Option<Sent>,
    /// None of its cursors is before this.
    pulled: Option<Commit>,
    /// The life of its disk, as of its last release.
    run: Option<Id>,
    /// The last hints that it has confirmed in full, and its disk then.
    confirmed: Option<(Hints, (Id, Commit))>,
}

/// The hints that a notice was for.
struct Hints {
    partitions: PartitionSet,
    head: Commit,
    at: Time,
}

struct Sent {
    id: Id,

    partitions: PartitionSet,
    synced: Synced,
    head: Option<Commit>,
    hints: Option<Hints>,
    /// It names no forerunner, and its keeper has yet to ask anything.
    may_be_withdrawn: bool,
}

impl Source {
    pub fn new(turn: &mut Turn) -> Self {
        let mut source = Self {
            last_beat: turn.now,
            next_trim: turn.now + TRIM_INTERVAL,
            ..Self::default()
        };
        turn.partitions.everywhere = Default::default();
        let owned = turn
            .layout
            .all_partitions()
            .filter(|it| turn.partitions.of(*it).is_owner);
        source.share(turn, owned.collect());
        source.follow_strays(turn);
        source
    }

    fn share(&mut self, turn: &mut Turn, mut left: PartitionSet) {
        let (ring, batch) = (turn.view.ring(), self.synced.map_or(0, |it| it.batch));
        while let Some(first) = left.first() {
            let keepers = Keepers::new(turn, first);
            // Only stand-ins depend on more than the owners.
            let alike = match turn.partitions.of(first).is_owner || turn.stand_ins(first).is_empty()
            {
                true => left.only(|it| ring.owner_set(it) == ring.owner_set(first)),
                false => PartitionSet::of(first),
            };
            left -= &alike;
            for partition in alike.iter() {
                // A notice from before it was last drained may yet be answered.
                turn.partitions.everywhere.note_change(partition, batch);
                *self.since.get_or_insert_with(partition, Time::default) = self.last_survey;
            }
            for node in keepers.nodes() {
                let audience = self.audiences.entry(node).or_insert_with(|| Audience {
                    began: turn.now,
                    ..Audience::default()
                });
                audience.partitions |= &alike;
                audience.note_news(turn.now);
            }
            self.shared.insert(alike, keepers);
        }
        self.publish(turn);
    }

    fn unshare(&mut self, turn: &mut Turn, partitions: &PartitionSet) {
        self.shared.remove(partitions);
        self.audiences.retain(|_, audience| {
            audience.partitions -= partitions;
            !audience.partitions.is_empty()
        });
        self.publish(turn);
    }

    fn publish(&self, turn: &mut Turn) {
        turn.partitions.everywhere.reaches =
            (self.shared).map(|it| [it.everywhere(), it.kept_by(turn.w - 1)]);
    }

    /// Takes in the batches that have been synced.
    pub fn follow_disk(&mut self, turn: &mut Turn) {
        let Some(batch) = turn.store.synced_batch() else {
            return;
        };
        let reached = self.next_synced.take_if(|it| it.batch <= batch);
        let before = match turn.store.awaited_batch() {
            None => turn.slow_now,
            Some(batch) => {
                let before = turn.slow_now;
                self.next_synced.get_or_insert(Synced { batch, before });
                (reached.or(self.synced)).map_or(Time::default(), |it| it.before)
            }
        };
        self.synced = Some(Synced { batch, before });
        let changed = turn.store.take_changed();
        (changed.iter()).for_each(|it| turn.partitions.everywhere.note_change(it, batch));
        for audience in self.audiences.values_mut() {
            if !audience.has_news && audience.partitions.meets(&changed) {
                audience.note_news(turn.now);
            }
        }
        turn.partitions.everywhere.synced = Some(batch);
    }

    /// After [`Self::follow_disk`].
    pub fn beat(&mut self, turn: &mut Turn) {
        self.notices_left = NOTICES_PER_BEAT;
        let passed = turn.now - std::mem::replace(&mut self.last_beat, turn.now);
        for (node, audience) in &mut self.audiences {
            if audience.has_news && audience.notice.is_none() && !(turn.is_away)(*node) {
                audience.put_off += passed;
            }
            audience.is_lagging |= audience.has_news && (turn.is_away)(*node);
            let promised = turn.partitions.pairs.bound();
            if !audience.paired.is_within(promised) {
                (audience.has_news, audience.paired) = (true, &audience.paired & promised);
            }
            if (audience.has_news || audience.notice.is_some()) && (turn.is_down)(*node) {
                audience.rounds_to_return = ROUNDS_TO_RETURN;
                if turn.view.present().len() > HANDFUL {
                    audience.rests_until =
                        turn.now + PULL_INTERVAL + RETURN_SPREAD.mul_f32(turn.entropy.f32());
                }
            }
        }
        self.follow_strays(turn);
        if turn.now >= self.next_trim {
            self.next_trim = turn.now + TRIM_INTERVAL;
            self.trim_log(turn);
        }
    }

    /// Brings the notices to these keepers forward. After [`Self::follow_disk`].
    pub fn hasten(&mut self, turn: &mut Turn, by: Duration, keepers: &BTreeSet<NodeId>) {
        self.follow_strays(turn);
        self.notices_left = self.notices_left.max(1);
        for (node, audience) in self
            .audiences
            .iter_mut()
            .filter(|it| keepers.contains(it.0))
        {
            audience.rests_until = audience.rests_until.saturating_sub(by);
            if audience.has_news && audience.notice.is_none() && !(turn.is_away)(*node) {
                audience.put_off += by;
            }
        }
    }

    fn follow_strays(&mut self, turn: &mut Turn) {
        let strays = turn.partitions.strays().clone();
        let drained = &self.shared.with(|it| it.may_release) - &strays;
        if !drained.is_empty() {
            self.unshare(turn, &drained);
        }
        for (keepers, partitions) in self.shared.iter() {
            let Some(batch) = keepers.everywhere().filter(|_| partitions.meets(&strays)) else {
                continue;
            };
            let everywhere = &turn.partitions.everywhere;
            let done = (partitions & &strays).only(|it| everywhere.is_all(it, Some(batch)));
            if keepers.may_release {
                self.releases.queue |= &done;
            } else if keepers.is_stand_in {
                for partition in done.only(|it| turn.store.has_synced(it)).iter() {
                    turn.partitions.mark_shared(partition, turn.store);
                }
            }
        }
        let new = &strays - &self.shared.with(|_| true);
        if !new.is_empty() {
            self.share(turn, new);
        }
        self.last_survey = turn.slow_now;
    }

    /// Drops the part of the log that all have pulled. A keeper that has had no news is made to move its cursors on.
    fn trim_log(&mut self, turn: &mut Turn) {
        let mut least = turn.store.head();
        for audience in self.audiences.values_mut() {
            audience.has_news |= audience.pulled < turn.store.head();
            least = least.min(audience.pulled);
        }
        if let Some(commit) = least {
            turn.store.trim_through(commit);
        }
    }

    /// After [`Self::follow_disk`].
    pub fn release(&mut self, turn: &mut Turn) {
        self.releases.advance(turn, &self.shared);
    }

    pub fn is_releasing(&self) -> bool {
        !self.releases.is_idle()
    }

    /// `None` for a stray that has come since the last beat.
    pub fn keepers(&self, partition: Partition) -> Option<&Keepers> {
        self.shared.get(partition)
    }

    /// A time such that most owners of each stray have on disk every row that was here before it. Call it straight after a beat.
    pub fn handed_over_before(&self, states: &PartitionStates) -> Option<Time> {
        let Some(synced) = self.synced else {
            return states.strays().first().map(|_| Time::default());
        };
        let groups = self
            .shared
            .iter()
            .filter(|(_, it)| it.meets(states.strays()));
        let of_group = |(keepers, partitions): (&Keepers, &PartitionSet)| {
            let strays = partitions & states.strays();
            let since = strays.iter().filter_map(|it| self.since.get(it)).min();
            let has_all = |reach| strays.iter().all(|it| states.everywhere.is_all(it, reach));
            let all = keepers.times(synced, since.copied().unwrap_or_default(), has_all);
            let of_owners = all.filter_map(|(_, is_owner, time)| is_owner.then_some(time));
            let mut times = SmallVec::<[Time; 6]>::from_iter(of_owners);
            times.sort_unstable();
            times
                .get(times.len().saturating_sub(1) / 2)
                .copied()
                .unwrap_or_default()
        };
        groups.map(of_group).min()
    }

    /// The keepers that may lack a row of a stray which was here at some time. `None` as for [`Self::keepers`].
    pub fn lacking(
        &self,
        states: &PartitionStates,
        stray: Partition,
        time: Time,
    ) -> Option<impl Iterator<Item = NodeId>> {
        let has_all = move |reach| states.everywhere.is_all(stray, reach);
        let all = (self.keepers(stray)?).times(self.synced?, *self.since.get(stray)?, has_all);
        Some(all.filter_map(move |(node, _, before)| (before <= time).then_some(node)))
    }

    /// The keepers that are due a notice. One that is late has enough to do, and writes are still on their way to it.
    pub fn due(&self, turn: &Turn) -> Vec<NodeId> {
        let is_due = |node: NodeId, it: &Audience| {
            let rested = || it.rests_until + PULL_IF_LATE * u32::from((turn.is_late)(node));
            it.has_news
                && it.notice.is_none()
                && (turn.now >= rested() || it.put_off >= LONGEST_PUT_OFF)
                && !(turn.is_away)(node)
        };
        // An empty disk's first few acquaintances are not the owners, though they may look it.
        if self.notices_left == 0 || !turn.view.founded {
            return Vec::new();
        }
        let mut due = Vec::from_iter(
            self.audiences
                .iter()
                .filter(|(node, it)| is_due(**node, it)),
        );
        due.sort_by_key(|(node, it)| (it.rests_until, node.0.wrapping_sub(turn.me.0)));
        Vec::from_iter(due.iter().take(self.notices_left).map(|(node, _)| **node))
    }

    pub fn unfinished(&self) -> impl Iterator<Item = NodeId> {
        let all = self.audiences.iter();
        all.filter(|(_, it)| it.has_news || it.notice.is_some())
            .map(|(node, _)| *node)
    }

    /// The keepers that have yet to pull what changed while they were down.
    pub fn returning(&self) -> impl Iterator<Item = NodeId> {
        self.unfinished()
            .filter(|node| self.audiences[node].rounds_to_return > 0)
    }

    pub fn lagging(&self) -> impl Iterator<Item = NodeId> {
        (self.audiences.iter()).filter_map(|(node, it)| it.is_lagging.then_some(*node))
    }

    pub fn run_of(&self, peer: NodeId) -> Option<Id> {
        self.audiences.get(&peer)?.run
    }

    pub fn awaits(&self, peer: NodeId) -> bool {
        (self.audiences.get(&peer)).is_some_and(|it| it.notice.is_some())
    }

    /// The keeper that has confirmed the most of the hints on which this one is far behind.
    fn forerunner(&self, now: Time, peer: NodeId) -> Option<Box<Forerunner>> {
        let behind = self.audiences.get(&peer)?;
        let since = behind
            .confirmed
            .as_ref()
            .map_or(behind.began, |(hints, _)| hints.at);
        if now - since < LEAD {
            return None;
        }
        let ahead = self.audiences.iter().filter_map(|(&node, it)| {
            let (hints, disk) = it.confirmed.as_ref()?;
            (Some(hints.head) > behind.pulled).then(|| {
                (
                    &hints.partitions & &behind.partitions,
                    node,
                    *disk,
                    hints.head,
                )
            })
        });
        let (shared, node, disk, through) =
            ahead.max_by_key(|(shared, .., through)| (shared.len(), *through))?;
        (!shared.is_empty()).then(|| {
            Box::new(Forerunner {
                node,
                disk,
                partitions: shared.steps(),
                through,
            })
        })
    }

    /// A keeper has begun to pull. Gives its notice if that has sat out a cut, so that a new one would name a forerunner.
    pub fn withdraw(&mut self, now: Time, peer: NodeId) -> Option<Id> {
        let sent = self.audiences.get_mut(&peer)?.notice.as_mut()?;
        let id = std::mem::take(&mut sent.may_be_withdrawn).then_some(sent.id)?;
        self.forerunner(now, peer).map(|_| id)
    }

    /// It names the partitions with no news too, so that their cursors keep up with the log.
    pub fn notify(&mut self, turn: &mut Turn, line: &mut Line) {
        let forerunner = self.forerunner(turn.now, line.peer);
        let may_be_withdrawn = forerunner.is_none();
        let Some((audience, synced)) = self.audiences.get_mut(&line.peer).zip(self.synced) else {
            return;
        };
        audience.put_off = Duration::ZERO;
        // The log of an owner that is moving in lists every row. Once it has them all, its tree says so in one hash.
        let state = |it| turn.partitions.of(it);
        let partitions =
            (audience.partitions).only(|it| !state(it).is_owner || state(it).has_moved_in());
        if partitions.is_empty() {
            audience.rests_until = turn.now + PULL_INTERVAL;
            return;
        }
        let owned = partitions.only(|it| state(it).is_owner);
        let moving = (&partitions - &owned).only(|it| state(it).ownership == Ownership::Releasing);
        let hinted = &(&partitions - &owned) - &moving;
        let owners = (self.shared.iter())
            .map(|(keepers, it)| keepers.owners.wrapping_mul((it & &partitions).len() as u32))
            .fold(0, u32::wrapping_add);
        let notice = Notice {
            owned: owned.steps(),
            moving: moving.steps(),
            hinted: hinted.steps(),
            is_ditto: false,
            members: turn.view.digest(),
            owners,
            forerunner,
        };
        if let Some(id) = line.ask(turn, 0, |id| RepairItem::Notice(id, notice)) {
            self.notices_left -= 1;
            audience.has_news = partitions.len() < audience.partitions.len();
            audience.rests_until = turn.now + PULL_INTERVAL;
            audience.notice = Some(Sent {
                id,
                may_be_withdrawn,

                partitions,
                synced,
                head: turn.store.head(),
                hints: (turn.store.head().filter(|_| !hinted.is_empty())).map(|head| Hints {
                    partitions: hinted,
                    head,
                    at: turn.now,
                }),
            });
        }
    }

    pub fn released(&mut self, turn: &mut Turn, peer: NodeId, id: Id, release: &Release) {
        let Some(audience) = self.audiences.get_mut(&peer) else {
            return;
        };
        let Some(sent) = audience.notice.take_if(|it| it.id == id) else {
            return;
        };

        audience.run = release.disk.map(|(run, _)| run);
        let [behind, mut kept, mut by_voter] = release.by_standing(&sent.partitions);
        if behind.is_empty() {
            (audience.pulled, audience.is_lagging) = (sent.head, false);
            audience.confirmed = sent
                .hints
                .zip(release.disk)
                .filter(|_| release.except.is_empty());
        }
        let promised = turn.partitions.pairs.bound();
        kept |= &(&by_voter & promised);
        by_voter -= promised;
        let excepted = PartitionSet::from_iter(release.except.iter().map(|it| it.partition));
        let paired = &(&kept & promised) - &excepted;
        audience.paired -= &sent.partitions;
        audience.paired |= &paired;
        let except = Arc::<[_]>::from(&release.except[..]);
        let standings = [
            (behind, Standing::Behind),
            (kept, Standing::Kept),
            (by_voter, Standing::KeptByVoter),
        ];
        for (all, standing) in standings {
            for (partitions, except) in
                [(&all - &excepted, None), (&all & &excepted, Some(&except))]
            {
                self.shared.update(&partitions, |keepers, group| {
                    let before = keepers.released();
                    let whole = keepers.confirm(peer, sent.synced, standing, except.cloned());
                    let is_all = |it| turn.partitions.everywhere.is_all(it, whole);
                    audience.has_news = audience.has_news || !(group - &paired).iter().all(is_all);
                    if keepers.may_release && keepers.released() > before {
                        self.releases.queue |= group;
                    }
                });
            }
        }
        audience.rounds_to_return =
            audience.rounds_to_return.saturating_sub(1) * u8::from(audience.has_news);
        self.publish(turn);
    }

    /// The peer may be on another disk now.
    pub fn forget(&mut self, turn: &mut Turn, peer: NodeId) {
        let Some(audience) = self.audiences.get_mut(&peer) else {
            return;
        };
        (audience.has_news, audience.notice) = (true, None);
        audience.confirmed = None;
        (self.shared).update(&audience.partitions, |keepers, _| keepers.distrust(peer));
        self.publish(turn);
    }
}

impl Audience {
    fn note_news(&mut self, now: Time) {
        if !std::mem::replace(&mut self.has_news, true) {
            // More is likely to follow: writes, or changes to the member list.
            self.rests_until = self.rests_until.max(now + PULL_INTERVAL / 4);
        }
    }
}
