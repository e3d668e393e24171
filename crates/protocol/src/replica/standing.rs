//! How far this node's copy of each partition can be trusted.
//!
//! Two things are tracked. **Fitness** is about this run: a node cannot tell that its disk is old, so
//! it starts unfit everywhere, and earns the right to answer and then to vote by catching up.
//! **Tenure** is about the ring, and is stored: it says whether the node has ever finished taking the
//! partition over, which is what makes it a source that others can catch up from.

use std::collections::BTreeSet;

use cartwheel_ring::{Layout, NodeId, Partition, Ring};
use serde::{Deserialize, Serialize};

use crate::store::Store;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Fitness {
    /// Takes writes, and serves no reads.
    #[default]
    Unfit,
    /// Its copy may go into a degraded answer.
    Answers,
    /// Counts toward R.
    Votes,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tenure {
    /// A stranger, a fallback, or an owner that is still moving in.
    #[default]
    None = 0,
    /// An owner that has voted since it became one.
    MovedIn = 1,
    /// No longer an owner, and yet to hand over.
    Former = 2,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub is_owner: bool,
    pub tenure: Tenure,
    pub fitness: Fitness,
}

pub(crate) struct Standings {
    all: Vec<Standing>,
    catching_up: BTreeSet<Partition>,
    strays: BTreeSet<Partition>,
}

impl Standings {
    pub fn new(layout: &Layout) -> Self {
        let all = vec![Standing::default(); layout.partitions.into()];
        Self { all, catching_up: BTreeSet::new(), strays: BTreeSet::new() }
    }

    pub fn restore(&mut self, tenures: Vec<(Partition, Tenure)>, is_same_ring: bool, store: &mut Store) {
        for (partition, tenure) in tenures {
            self.all[partition.index()] =
                Standing { is_owner: tenure == Tenure::MovedIn, tenure, fitness: Fitness::Unfit };
            if !is_same_ring && tenure == Tenure::MovedIn {
                self.set_tenure(partition, Tenure::None, store);
            }
        }
    }

    /// Takes up and gives up partitions as a new ring says.
    pub fn follow(&mut self, ring: &Ring, dc: usize, me: NodeId, store: &mut Store) {
        for partition in (0..self.all.len() as u16).map(Partition) {
            let was = self.of(partition);
            let (is_owner, has_rows) =
                (ring.owners_in(dc, partition).any(|owner| owner == me), store.row_count(partition) > 0);
            if is_owner != was.is_owner {
                let must_hand_over = !is_owner && (was.tenure == Tenure::MovedIn || has_rows);
                self.set_tenure(partition, if must_hand_over { Tenure::Former } else { Tenure::None }, store);
                // A previous owner goes on answering, for when all the new ones are still empty.
                let fitness = if is_owner || must_hand_over {
                    was.fitness.min(Fitness::Answers)
                } else {
                    Fitness::Unfit
                };
                self.all[partition.index()] = Standing { is_owner, fitness, ..self.of(partition) };
                self.catching_up.remove(&partition);
                self.strays.remove(&partition);
            }
            let now = self.of(partition);
            if is_owner && now.fitness < Fitness::Votes {
                self.catching_up.insert(partition);
            } else if !is_owner && (has_rows || now.tenure == Tenure::Former) {
                self.strays.insert(partition);
            }
        }
    }

    /// As at a start: no copy is fit until it has caught up.
    pub fn distrust(&mut self) {
        for (partition, standing) in (0..).map(Partition).zip(&mut self.all) {
            standing.fitness = Fitness::Unfit;
            if standing.is_owner {
                self.catching_up.insert(partition);
            }
        }
    }

    /// Someone has come or gone in this data center. If the disk is old, that may be old news, and this node
    /// may have lost a partition and got it back since. So wherever it has yet to vote, it moves in again.
    pub fn doubt_tenures(&mut self, store: &mut Store) {
        for partition in self.catching_up.clone() {
            self.set_tenure(partition, Tenure::None, store);
        }
    }

    pub fn of(&self, partition: Partition) -> Standing {
        self.all[partition.index()]
    }

    /// Whether a partition that a peer named exists.
    pub fn has(&self, partition: Partition) -> bool {
        partition.index() < self.all.len()
    }

    /// The owned partitions in which this node does not vote.
    pub fn catching_up(&self) -> &BTreeSet<Partition> {
        &self.catching_up
    }

    /// The partitions that this node must hand over.
    pub fn strays(&self) -> &BTreeSet<Partition> {
        &self.strays
    }

    pub fn holds(&mut self, partition: Partition) {
        if !self.of(partition).is_owner {
            self.strays.insert(partition);
        }
    }

    pub fn may_answer(&mut self, partition: Partition) {
        if self.catching_up.contains(&partition) {
            self.all[partition.index()].fitness = Fitness::Answers;
        }
    }

    pub fn may_vote(&mut self, partition: Partition, store: &mut Store) {
        if self.catching_up.remove(&partition) {
            self.all[partition.index()].fitness = Fitness::Votes;
            self.set_tenure(partition, Tenure::MovedIn, store);
        }
    }

    /// Some of a stray partition's rows are about to be dropped, so its copy says nothing any more.
    pub fn is_releasing(&mut self, partition: Partition) {
        self.all[partition.index()].fitness = Fitness::Unfit;
    }

    /// All of them have been.
    pub fn is_vacated(&mut self, partition: Partition, store: &mut Store) {
        self.strays.remove(&partition);
        self.set_tenure(partition, Tenure::None, store);
    }

    fn set_tenure(&mut self, partition: Partition, tenure: Tenure, store: &mut Store) {
        if std::mem::replace(&mut self.all[partition.index()].tenure, tenure) != tenure {
            store.put_tenure(partition, tenure);
        }
    }
}
