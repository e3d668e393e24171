//! Who must have this node's rows of one partition, and what each has confirmed.
//!
//! The **keepers** are its owners. While those are fewer than N, the ring's stand-ins make up the number for a node that is no
//! owner. A stand-in has its own rows pulled too, and lets go of none.

use cartwheel_ring::{KeyHash, NodeId, Partition};
use smallvec::SmallVec;

use super::Turn;
use super::items::Standing;
use crate::Time;
use crate::readiness::Reach;

/// A state of this node's disk.
#[derive(Clone, Copy)]
pub(super) struct Synced {
    pub batch: u64,
    /// It has every change from before this.
    pub before: Time,
}

pub(super) struct Keepers {
    pub owners: u32,
    pub is_stand_in: bool,
    /// Whether their copies are enough without this node's.
    pub may_release: bool,
    /// No batch after this one has changed the partition.
    changed_in: u64,
    all: SmallVec<[Keeper; 3]>,
}

struct Keeper {
    node: NodeId,
    is_owner: bool,
    /// What it has on disk. Unless that is all, it has the rows from before this time.
    kept: Reach,
    kept_before: Time,
    /// What it has confirmed as a voter or a stand-in, but for some rows.
    released: Reach,
    except: Vec<KeyHash>,
}

impl Keepers {
    /// This node has no row from before `since`.
    pub fn new(turn: &Turn, partition: Partition, since: Time) -> Self {
        let owners = turn.view.ring().owners(partition);
        let is_owner = turn.partitions.of(partition).is_owner;
        let stand_ins = match is_owner {
            true => SmallVec::new(),
            false => turn.stand_ins(partition),
        };
        let others = owners.iter().chain(&stand_ins).filter(|it| **it != turn.me);
        let all = SmallVec::from_iter(others.map(|&node| Keeper {
            node,
            is_owner: owners.contains(&node),
            kept: Reach::Nothing,
            kept_before: since,
            released: Reach::Nothing,
            except: Vec::new(),
        }));
        let is_stand_in = stand_ins.contains(&turn.me);
        // A node that has been removed or replaced is no member, so its copy is not one of the W.
        let is_spare = !is_stand_in && (all.len() >= turn.w || turn.is_gone());
        Self {
            owners: owners.digest(),
            is_stand_in,
            may_release: is_spare && !is_owner,
            changed_in: 0,
            all,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.all.iter().map(|it| it.node)
    }

    /// The partition has changed since the disk was in the state `last`.
    pub fn note_change(&mut self, last: Option<Synced>, batch: u64) {
        self.changed_in = batch;
        let Some(last) = last else { return };
        for keeper in &mut self.all {
            keeper.kept_before = keeper.has_before(last);
            keeper.kept = keeper.kept.min(Reach::Through(last.batch));
            keeper.released = keeper.released.min(Reach::Through(last.batch));
        }
    }

    /// Takes the answer to a notice that was sent in the state `noticed`. Says whether the keeper needs no other.
    pub fn confirm(
        &mut self,
        node: NodeId,
        noticed: Synced,
        standing: Standing,
        except: Vec<KeyHash>,
    ) -> bool {
        let Some(keeper) = self.all.iter_mut().find(|it| it.node == node) else {
            return true;
        };
        let reach = match self.changed_in <= noticed.batch {
            true => Reach::All,
            false => Reach::Through(noticed.batch),
        };
        if standing != Standing::Behind && except.is_empty() {
            keeper.kept = reach;
            keeper.kept_before = keeper.kept_before.max(noticed.before);
        }
        // Reads and newcomers look for a write on voters, and on nodes that those know of. An owner with no vote may be neither.
        let needs_vote = keeper.is_owner;
        if standing == Standing::KeptByVoter || standing == Standing::Kept && !needs_vote {
            (keeper.released, keeper.except) = (reach, except);
        }
        keeper.whole() == Reach::All
    }

    pub fn distrust(&mut self, node: NodeId) {
        for keeper in self.all.iter_mut().filter(|it| it.node == node) {
            (keeper.kept, keeper.released) = (Reach::Nothing, Reach::Nothing);
        }
    }

    /// What all have released, with no exception.
    pub fn everywhere(&self) -> Reach {
        self.all
            .iter()
            .map(Keeper::whole)
            .fold(Reach::All, Ord::min)
    }

    /// What so many of the owners have on disk.
    pub fn kept_by(&self, count: usize) -> Reach {
        let kept = || self.all.iter().filter(|it| it.is_owner).map(|it| it.kept);
        let is_common = |reach: &Reach| kept().filter(|it| it >= reach).count() >= count;
        kept().filter(is_common).max().unwrap_or(Reach::Nothing)
    }

    pub fn is_kept_by(&self, node: NodeId, batch: u64) -> bool {
        (self.all.iter()).any(|it| it.node == node && it.kept >= Reach::Through(batch))
    }

    /// What all have released, but for the rows that some [lack](Self::is_lacked).
    pub fn released(&self) -> Reach {
        (self.all.iter().map(|it| it.released)).fold(Reach::All, Ord::min)
    }

    pub fn is_lacked(&self, row: &KeyHash) -> bool {
        self.all.iter().any(|it| it.except.contains(row))
    }

    /// A time such that `count` of the owners, or all, have the rows from before it. `count` is given how many they are.
    pub fn kept_before(&self, synced: Synced, count: impl Fn(usize) -> usize) -> Time {
        let owners = self.all.iter().filter(|it| it.is_owner);
        let mut times = SmallVec::<[Time; 6]>::from_iter(owners.map(|it| it.has_before(synced)));
        times.sort_unstable();
        let place = times.len().saturating_sub(count(times.len()));
        times.get(place).copied().unwrap_or_default()
    }

    /// Those that may lack a row which was here at some time.
    pub fn lacking(&self, synced: Synced, time: Time) -> impl Iterator<Item = NodeId> {
        let behind = self
            .all
            .iter()
            .filter(move |it| it.has_before(synced) <= time);
        behind.map(|it| it.node)
    }
}

impl Keeper {
    fn whole(&self) -> Reach {
        match self.except.is_empty() {
            true => self.released,
            false => Reach::Nothing,
        }
    }

    fn has_before(&self, synced: Synced) -> Time {
        match self.kept {
            Reach::All => synced.before,
            _ => self.kept_before,
        }
    }
}
