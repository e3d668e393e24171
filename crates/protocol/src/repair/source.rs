//! The notices that make others pull this node's rows, and what follows from their answers.
//!
//! There is no queue of hints: they are rows on disk, in **strays**, the partitions that this node has and does not own. So
//! they merge per key, cost no memory, never expire, and are found again after a restart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cartwheel_channel::HANDFUL;
use cartwheel_ring::{NodeId, Partition};

use super::Turn;
use super::items::{Forerunner, Notice, Release, RepairItem, Standing};
use super::keepers::{Keepers, Synced};
use super::line::Line;
use super::release::Releases;
use crate::Time;
use crate::message::Id;
use crate::partition_map::PartitionMap;
use crate::readiness::{Ownership, Reach};
use crate::steps::Steps;
use crate::store::Commit;
use crate::timing::background::{PULL_IF_LATE, PULL_INTERVAL, RETURN_SPREAD, TRIM_INTERVAL};

/// After an overload every node may have hints for every other.
const NOTICES_PER_BEAT: usize = 4;
/// So many of a keeper's partitions are checked for the end of a promise.
const PAIRED_PER_BEAT: usize = 256;
/// The notice that was under way, one for what changed meanwhile, and one for what the end of a cut set off.
const ROUNDS_TO_RETURN: u8 = 3;
/// A keeper that has confirmed no hints for this long is told of a [forerunner](super::forerunners).
const LEAD: Duration = PULL_INTERVAL.saturating_mul(3);
/// A keeper that is down for a moment every few seconds, as behind a full link, would be put off for ever. So none is for longer than this.
const LONGEST_PUT_OFF: Duration = Duration::from_secs(15);
/// The pause after a survey of the strays, for each of them. In an outage, a node of a small cluster has thousands.
const REST_PER_STRAY: Duration = Duration::from_micros(150);

/// All of it is under one member list. So a node that has been an owner for a moment, and may have let another go of its rows,
/// does not go on to drop its own.
#[derive(Default)]
pub(super) struct Source {
    shared: PartitionMap<Keepers>,
    /// Those of them that this node is to let go of.
    to_drain: BTreeSet<Partition>,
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
    partitions: BTreeSet<Partition>,
    has_news: bool,
    /// It has been down while there was news, and is returning until it has answered so many more notices, or lacks nothing.
    rounds_to_return: u8,
    /// Those whose confirmation counts for nothing until this node is free of its promise. It is asked again then.
    paired: VecDeque<Partition>,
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
    partitions: Vec<Partition>,
    head: Commit,
    at: Time,
}

struct Sent {
    id: Id,

    partitions: Vec<Partition>,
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
        for partition in turn.layout.all_partitions() {
            if turn.partitions.of(partition).is_owner {
                source.share(turn, partition);
            }
        }
        source.follow_strays(turn);
        source
    }

    fn share(&mut self, turn: &mut Turn, partition: Partition) {
        let mut keepers = Keepers::new(turn, partition, self.last_survey);
        // A notice from before it was last drained may yet be answered.
        keepers.note_change(None, self.synced.map_or(0, |it| it.batch));
        for node in keepers.nodes() {
            let audience = self.audiences.entry(node).or_insert_with(|| Audience {
                began: turn.now,
                ..Audience::default()
            });
            audience.partitions.insert(partition);
            audience.note_news(turn.now);
        }
        publish(turn, partition, &keepers);
        self.to_drain
            .extend(keepers.may_release.then_some(partition));
        self.shared.get_or_insert_with(partition, || keepers);
    }

    fn unshare(&mut self, partition: Partition) {
        for node in self
            .shared
            .remove(partition)
            .iter()
            .flat_map(Keepers::nodes)
        {
            let audience = self.audiences.get_mut(&node).expect("each keeper has one");
            audience.partitions.remove(&partition);
            if audience.partitions.is_empty() {
                self.audiences.remove(&node);
            }
        }
    }

    /// Takes in the batches that have been synced.
    pub fn follow_disk(&mut self, turn: &mut Turn) {
        let Some(batch) = turn.store.synced_batch() else {
            return;
        };
        let reached = self.next_synced.take_if(|it| it.batch <= batch);
        let before = match turn.store.awaited_batch() {
            None => turn.now,
            Some(batch) => {
                let before = turn.now;
                self.next_synced.get_or_insert(Synced { batch, before });
                (reached.or(self.synced)).map_or(Time::default(), |it| it.before)
            }
        };
        let last = self.synced.replace(Synced { batch, before });
        for partition in turn.store.take_changed() {
            if let Some(keepers) = self.shared.get_mut(partition) {
                keepers.note_change(last, batch);
                for node in keepers.nodes() {
                    (self.audiences.entry(node)).and_modify(|it| it.note_news(turn.now));
                }
                publish(turn, partition, keepers);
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
            for _ in 0..audience.paired.len().min(PAIRED_PER_BEAT) {
                let next = audience.paired.pop_front();
                let kept = next.filter(|it| turn.partitions.pairs.has_promised(*it));
                audience.has_news |= kept.is_none();
                audience.paired.extend(kept);
            }
            if (audience.has_news || audience.notice.is_some()) && (turn.is_down)(*node) {
                audience.rounds_to_return = ROUNDS_TO_RETURN;
                if turn.view.present().len() > HANDFUL {
                    audience.rests_until =
                        turn.now + PULL_INTERVAL + RETURN_SPREAD.mul_f32(turn.entropy.f32());
                }
            }
        }
        if turn.now - self.last_survey >= REST_PER_STRAY * turn.partitions.strays().len() as u32 {
            self.follow_strays(turn);
        }
        if turn.now >= self.next_trim {
            self.next_trim = turn.now + TRIM_INTERVAL;
            self.trim_log(turn);
        }
    }

    fn follow_strays(&mut self, turn: &mut Turn) {
        let strays = turn.partitions.strays();
        for drained in Vec::from_iter(self.to_drain.difference(strays).copied()) {
            self.to_drain.remove(&drained);
            self.unshare(drained);
        }
        for partition in Vec::from_iter(strays.iter().copied()) {
            match self.shared.get(partition) {
                None => self.share(turn, partition),
                Some(keepers) if keepers.everywhere() < Reach::All => {}
                Some(keepers) if keepers.may_release => _ = self.releases.queue.insert(partition),
                Some(keepers) if keepers.is_stand_in && turn.store.has_synced(partition) => {
                    turn.partitions.mark_shared(partition, turn.store)
                }
                Some(_) => {}
            }
        }
        self.last_survey = turn.now;
    }

    /// Whether every stray has just been looked at, and so has its [keepers](Self::keepers).
    pub fn has_surveyed_at(&self, now: Time) -> bool {
        self.last_survey == now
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
        if let Some(synced) = self.synced {
            self.releases.advance(turn, &self.shared, synced.batch);
        }
    }

    pub fn is_releasing(&self) -> bool {
        !self.releases.is_idle()
    }

    /// `None` for a stray that has come since the last survey.
    pub fn keepers(&self, partition: Partition) -> Option<(&Keepers, Synced)> {
        self.shared.get(partition).zip(self.synced)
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
            let shared = hints
                .partitions
                .iter()
                .filter(|it| behind.partitions.contains(it));
            (Some(hints.head) > behind.pulled)
                .then(|| (Vec::from_iter(shared.copied()), node, *disk, hints.head))
        });
        let (shared, node, disk, through) =
            ahead.max_by_key(|(shared, .., through)| (shared.len(), *through))?;
        (!shared.is_empty()).then(|| {
            Box::new(Forerunner {
                node,
                disk,
                partitions: Steps::to(&shared),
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
        let (mut owned, mut moving, mut hinted, mut owners) = (vec![], vec![], vec![], 0_u32);
        // The log of an owner that is moving in lists every row. Once it has them all, its tree says so in one hash.
        let is_named = |it: &Partition| {
            let state = turn.partitions.of(*it);
            !state.is_owner || state.has_moved_in()
        };
        let partitions = Vec::from_iter(audience.partitions.iter().copied().filter(is_named));
        if partitions.is_empty() {
            audience.rests_until = turn.now + PULL_INTERVAL;
            return;
        }
        for &partition in &partitions {
            let keepers = self.shared.get(partition).expect("it has an audience");
            owners = owners.wrapping_add(keepers.owners);
            match turn.partitions.of(partition) {
                state if state.is_owner => owned.push(partition),
                state if state.ownership == Ownership::Releasing => moving.push(partition),
                _ => hinted.push(partition),
            }
        }
        let notice = Notice {
            owned: Steps::to(&owned),
            moving: Steps::to(&moving),
            hinted: Steps::to(&hinted),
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
        let standings = (release.standings.iter())
            .flat_map(|(standing, count)| std::iter::repeat_n(*standing, (*count).into()))
            .chain(std::iter::repeat(Standing::Behind));
        let mut named = standings.clone().take(sent.partitions.len());
        if named.all(|it| it != Standing::Behind) {
            audience.pulled = sent.head;
            audience.confirmed = sent
                .hints
                .zip(release.disk)
                .filter(|_| release.except.is_empty());
        }
        let mut except = BTreeMap::<_, Vec<_>>::new();
        (release.except.iter())
            .for_each(|it| except.entry(it.partition).or_default().push(it.hash));
        (audience.paired).retain(|it| sent.partitions.binary_search(it).is_err());
        for (partition, standing) in sent.partitions.into_iter().zip(standings) {
            let Some(keepers) = self.shared.get_mut(partition) else {
                continue;
            };
            let has_promised = turn.partitions.pairs.has_promised(partition);
            let standing = match standing {
                Standing::KeptByVoter if has_promised => Standing::Kept,
                standing => standing,
            };
            let (before, except) = (keepers.released(), except.remove(&partition));
            let is_paired = standing == Standing::Kept && except.is_none() && has_promised;
            audience.paired.extend(is_paired.then_some(partition));
            audience.has_news |=
                !keepers.confirm(peer, sent.synced, standing, except.unwrap_or_default())
                    && !is_paired;
            publish(turn, partition, keepers);
            if keepers.may_release && keepers.released() > before {
                self.releases.queue.insert(partition);
            }
        }
        audience.rounds_to_return =
            audience.rounds_to_return.saturating_sub(1) * u8::from(audience.has_news);
    }

    /// The peer may be on another disk now.
    pub fn forget(&mut self, turn: &mut Turn, peer: NodeId) {
        let Some(audience) = self.audiences.get_mut(&peer) else {
            return;
        };
        (audience.has_news, audience.notice) = (true, None);
        audience.confirmed = None;
        for &partition in &audience.partitions {
            let keepers = self.shared.get_mut(partition).expect("it has an audience");
            keepers.distrust(peer);
            publish(turn, partition, keepers);
        }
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

fn publish(turn: &mut Turn, partition: Partition, keepers: &Keepers) {
    (turn.partitions.everywhere).set(partition, keepers.everywhere(), keepers.kept_by(turn.w - 1));
}
