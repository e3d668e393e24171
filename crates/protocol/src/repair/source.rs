//! What the other keepers of each partition have confirmed of this node's rows, and the notices that make them pull the rest.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use super::Turn;
use super::items::{Notice, Release, RepairItem, Standing};
use super::line::Line;
use crate::message::Id;
use crate::readiness::Reach;
use crate::steps::Steps;
use crate::store::Commit;
use crate::timing::background::{PULL_IF_LATE, PULL_INTERVAL, TRIM_INTERVAL};
use crate::{Map, Time};

/// All of it is under one member list.
#[derive(Default)]
pub(super) struct Source {
    shared: Map<Partition, Shared>,
    audiences: BTreeMap<NodeId, Audience>,
    /// The last batch whose changes have been taken into account.
    synced: Option<u64>,
    next_trim: Time,
}

/// A partition of which others must have this node's rows.
struct Shared {
    owners: u32,
    /// No batch after this one has changed it.
    changed_in: u64,
    keepers: SmallVec<[Keeper; 3]>,
}

struct Keeper {
    node: NodeId,
    /// What it has on disk, and has said so as a voter.
    as_voter: Reach,
}

/// One keeper, with all that it shares with this node.
#[derive(Default)]
struct Audience {
    partitions: BTreeSet<Partition>,
    has_news: bool,
    rests_until: Time,
    notice: Option<Sent>,
    /// None of its cursors is before this.
    pulled: Option<Commit>,
}

struct Sent {
    id: Id,
    partitions: Vec<Partition>,
    /// The last that was on disk.
    batch: u64,
    head: Option<Commit>,
}

impl Source {
    pub fn new(turn: &mut Turn) -> Self {
        let mut source = Self {
            next_trim: turn.now + TRIM_INTERVAL,
            ..Self::default()
        };
        turn.partitions.everywhere = Default::default();
        for partition in turn.layout.all_partitions() {
            if turn.partitions.of(partition).is_owner {
                source.share(turn, partition);
            }
        }
        source
    }

    fn share(&mut self, turn: &Turn, partition: Partition) {
        let owners = turn.view.ring().owners(partition);
        let mut keepers = SmallVec::new();
        for &node in owners.iter().filter(|it| **it != turn.me) {
            let as_voter = Reach::Nothing;
            keepers.push(Keeper { node, as_voter });
            let audience = self.audiences.entry(node).or_default();
            audience.partitions.insert(partition);
            audience.has_news = true;
            // A member list that is changing would void the answer.
            audience.rests_until = turn.now + PULL_INTERVAL / 4;
        }
        let shared = Shared {
            owners: owners.digest(),
            changed_in: 0,
            keepers,
        };
        self.shared.insert(partition, shared);
    }

    pub fn publish_all(&self, turn: &mut Turn) {
        (self.shared.iter()).for_each(|(partition, shared)| shared.publish(turn, *partition));
    }

    /// Takes in the batches that have been synced.
    pub fn follow_disk(&mut self, turn: &mut Turn) {
        let Some(synced) = turn.store.synced_batch() else {
            return;
        };
        let before = (self.synced.replace(synced)).map_or(Reach::Nothing, Reach::Through);
        for partition in turn.store.take_changed() {
            let Some(shared) = self.shared.get_mut(&partition) else {
                continue;
            };
            shared.changed_in = synced;
            for keeper in &mut shared.keepers {
                keeper.as_voter = keeper.as_voter.min(before);
                (self.audiences.entry(keeper.node)).and_modify(|it| it.note_news(turn.now));
            }
            shared.publish(turn, partition);
        }
        turn.partitions.everywhere.synced = self.synced;
    }

    /// Drops the part of the log that all have pulled. A keeper that has had no news is made to move its cursors on.
    pub fn trim_log(&mut self, turn: &mut Turn) {
        if turn.now < self.next_trim {
            return;
        }
        self.next_trim = turn.now + TRIM_INTERVAL;
        let mut least = turn.store.head();
        for audience in self.audiences.values_mut() {
            audience.has_news |= audience.pulled < turn.store.head();
            least = least.min(audience.pulled);
        }
        least.into_iter().for_each(|it| turn.store.trim_through(it));
    }

    /// The keepers that are due a notice. One that is late has enough to do, and writes are still on their way to it.
    pub fn due(&self, turn: &Turn) -> Vec<NodeId> {
        let is_due = |node: NodeId, it: &Audience| {
            it.has_news
                && it.notice.is_none()
                && turn.now >= it.rests_until + PULL_IF_LATE * u32::from((turn.is_late)(node))
                && !(turn.is_away)(node)
        };
        let due = self
            .audiences
            .iter()
            .filter(|(node, it)| is_due(**node, it));
        due.map(|(node, _)| *node).collect()
    }

    pub fn awaits(&self, peer: NodeId) -> bool {
        (self.audiences.get(&peer)).is_some_and(|it| it.notice.is_some())
    }

    /// It names the partitions with no news too, so that their cursors keep up with the log.
    pub fn notify(&mut self, turn: &mut Turn, line: &mut Line) {
        let Some((audience, batch)) = self.audiences.get_mut(&line.peer).zip(self.synced) else {
            return;
        };
        let partitions = Vec::from_iter(audience.partitions.iter().copied());
        let owners = partitions.iter().map(|it| self.shared[it].owners);
        let notice = Notice {
            partitions: Steps::to(&partitions),
            members: turn.view.digest(),
            owners: owners.fold(0, u32::wrapping_add),
        };
        if let Some(id) = line.ask(turn, 0, |id| RepairItem::Notice(id, notice)) {
            (audience.has_news, audience.rests_until) = (false, turn.now + PULL_INTERVAL);
            audience.notice = Some(Sent {
                id,
                partitions,
                batch,
                head: turn.store.head(),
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
        let standings = (release.standings.iter())
            .flat_map(|(standing, count)| std::iter::repeat_n(*standing, (*count).into()))
            .chain(std::iter::repeat(Standing::Behind));
        let mut named = standings.clone().take(sent.partitions.len());
        if named.all(|it| it != Standing::Behind) {
            audience.pulled = sent.head;
        }
        let partial = BTreeSet::from_iter(release.except.iter().map(|row| row.partition));
        for (partition, standing) in sent.partitions.into_iter().zip(standings) {
            let Some(shared) = self.shared.get_mut(&partition) else {
                continue;
            };
            let reach = match shared.changed_in <= sent.batch {
                true => Reach::All,
                false => Reach::Through(sent.batch),
            };
            for keeper in shared.keepers.iter_mut().filter(|it| it.node == peer) {
                if standing == Standing::KeptByVoter && !partial.contains(&partition) {
                    keeper.as_voter = reach;
                }
                audience.has_news |= keeper.as_voter < Reach::All;
            }
            shared.publish(turn, partition);
        }
    }

    /// The peer may be on another disk now.
    pub fn forget(&mut self, turn: &mut Turn, peer: NodeId) {
        let Some(audience) = self.audiences.get_mut(&peer) else {
            return;
        };
        (audience.has_news, audience.notice) = (true, None);
        for partition in &audience.partitions {
            let shared = self.shared.get_mut(partition).expect("it has an audience");
            for keeper in shared.keepers.iter_mut().filter(|it| it.node == peer) {
                keeper.as_voter = Reach::Nothing;
            }
            shared.publish(turn, *partition);
        }
    }
}

impl Audience {
    fn note_news(&mut self, now: Time) {
        if !std::mem::replace(&mut self.has_news, true) {
            self.rests_until = now + PULL_INTERVAL;
        }
    }
}

impl Shared {
    fn publish(&self, turn: &mut Turn, partition: Partition) {
        let least = self.keepers.iter().map(|it| it.as_voter).min();
        (turn.partitions.everywhere).set(partition, least.unwrap_or(Reach::All));
    }
}
