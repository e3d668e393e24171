//! Who must have this node's rows of some partitions that stand alike, and what each has confirmed.
//!
//! The **keepers** are its owners. While those are fewer than N, the ring's stand-ins make up the number for a node that is no
//! owner. A stand-in has its own rows pulled too, and lets go of none.

use std::sync::Arc;

use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use super::Turn;
use super::items::Standing;
use crate::Time;
use crate::readiness::Reach;
use crate::store::RowId;

/// A state of this node's disk.
#[derive(Clone, Copy)]
pub(super) struct Synced {
    pub batch: u64,
    /// It has every change from before this.
    pub before: Time,
}

#[derive(Clone, PartialEq)]
pub(super) struct Keepers {
    pub owners: u32,
    pub is_stand_in: bool,
    /// Whether their copies are enough without this node's.
    pub may_release: bool,

    all: SmallVec<[Keeper; 3]>,
}

#[derive(Clone, PartialEq)]
struct Keeper {
    node: NodeId,
    is_owner: bool,
    /// What it has on disk. It has the rows from before this time.
    kept: Reach,
    kept_before: Time,
    /// What it has confirmed as a voter or a stand-in, but for some rows.
    released: Reach,
    except: Option<Arc<[RowId]>>,
}

impl Keepers {
    pub fn new(turn: &Turn, partition: Partition) -> Self {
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
            kept: None,
            kept_before: Time::default(),
            released: None,
            except: None,
        }));
        let is_stand_in = stand_ins.contains(&turn.me);
        // A node that has been removed or replaced is no member, so its copy is not one of the W.
        let is_spare = !is_stand_in && (all.len() >= turn.w || turn.is_gone());
        Self {
            owners: owners.digest(),
            is_stand_in,
            may_release: is_spare && !is_owner,

            all,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.all.iter().map(|it| it.node)
    }

    /// Takes the answer to a notice that was sent in the state `noticed`. Gives what the keeper has now released with no exception.
    pub fn confirm(
        &mut self,
        node: NodeId,
        noticed: Synced,
        standing: Standing,
        except: Option<Arc<[RowId]>>,
    ) -> Reach {
        let Some(keeper) = self.all.iter_mut().find(|it| it.node == node) else {
            return Some(u64::MAX);
        };
        if standing != Standing::Behind && except.is_none() {
            keeper.kept = Some(noticed.batch);
            keeper.kept_before = keeper.kept_before.max(noticed.before);
        }
        // Reads and newcomers look for a write on voters, and on nodes that those know of. An owner with no vote may be neither.
        let needs_vote = keeper.is_owner;
        if standing == Standing::KeptByVoter || standing == Standing::Kept && !needs_vote {
            (keeper.released, keeper.except) = (Some(noticed.batch), except);
        }
        keeper.whole()
    }

    pub fn distrust(&mut self, node: NodeId) {
        for keeper in self.all.iter_mut().filter(|it| it.node == node) {
            (keeper.kept, keeper.released) = (None, None);
        }
    }

    /// What all have released, with no exception.
    pub fn everywhere(&self) -> Reach {
        self.all
            .iter()
            .map(Keeper::whole)
            .fold(Some(u64::MAX), Ord::min)
    }

    /// What so many of the owners have on disk.
    pub fn kept_by(&self, count: usize) -> Reach {
        let kept = || self.all.iter().filter(|it| it.is_owner).map(|it| it.kept);
        let is_common = |reach: &Reach| kept().filter(|it| it >= reach).count() >= count;
        kept().filter(is_common).max().flatten()
    }

    pub fn kept_at(&self, node: NodeId) -> Reach {
        self.all.iter().find(|it| it.node == node)?.kept
    }

    /// What all have released, but for the rows that some [lack](Self::is_lacked).
    pub fn released(&self) -> Reach {
        (self.all.iter().map(|it| it.released)).fold(Some(u64::MAX), Ord::min)
    }

    pub fn is_lacked(&self, row: RowId) -> bool {
        (self.all.iter().flat_map(|it| &it.except)).any(|it| it.contains(&row))
    }

    /// Each keeper, whether it is an owner, and a time such that it has the rows from before it. `has_all` says whether a reach is all that
    /// this node has. It has no row from before `since`.
    pub fn times(
        &self,
        synced: Synced,
        since: Time,
        has_all: impl Fn(Reach) -> bool,
    ) -> impl Iterator<Item = (NodeId, bool, Time)> {
        self.all.iter().map(move |it| match has_all(it.kept) {
            true => (it.node, it.is_owner, synced.before),
            false => (it.node, it.is_owner, it.kept_before.max(since)),
        })
    }
}

impl Keeper {
    fn whole(&self) -> Reach {
        self.released.filter(|_| self.except.is_none())
    }
}
