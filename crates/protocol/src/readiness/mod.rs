//! How far this node's copy of each partition can be trusted.
//!
//! Two things are tracked. [`Readiness`] is about this run: a node cannot tell that its disk is old, so it starts
//! by only taking writes, and catches up before it answers reads or **votes**, that is, counts toward a read
//! quorum. [`Ownership`] is about the ring, and is stored: it says whether the node has **moved in**, that is,
//! has ever finished taking the partition over, which makes it a source that others can catch up from.
//!
//! - `partitions` keeps those states.
//! - `holes` knows which copies may lack rows that a salvage could not read.
//! - `previous_owners` keeps what a voter knows of the members that have lost a partition.
//! - `caretakers` has those of them that still count toward reads.
//! - [`rule`] says what a node's syncs have earned it, and whom it should sync with next.
//!
//! `background/catch_up` gathers the facts for the rule, and does what it says.

mod caretakers;
mod everywhere;
mod heritage;
mod holes;
#[cfg(test)]
mod model;
mod partitions;
mod previous_owners;
pub(crate) mod rule;

use serde::{Deserialize, Serialize};

pub(crate) use self::caretakers::{Caretaking, Fellows};
pub(crate) use self::everywhere::Reach;
pub(crate) use self::heritage::Heritage;
pub(crate) use self::holes::{CopyNote, Wholeness};
pub(crate) use self::partitions::PartitionStates;
pub(crate) use self::previous_owners::{GuideRun, PreviousOwners, Seats};

/// What a node's copy of a partition may be used for. Each level includes the ones before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Readiness {
    /// The node takes writes, and serves no reads.
    #[default]
    WriteOnly,
    /// Its copy may go into a degraded answer.
    DegradedOnly,
    /// It votes: its copy counts toward R.
    Quorum,
}

/// How far a node has got in taking a partition over, or in giving it up. The numbers are stored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ownership {
    /// An owner that is still moving in. A node that is no owner, and has never been one, is also in this state.
    #[default]
    Bootstrapping = 0,
    /// An owner that has moved in: it has voted since it became an owner.
    Owned = 1,
    /// No longer an owner, and yet to hand its rows over.
    Releasing = 2,
}

/// What one node is to one partition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartitionState {
    pub is_owner: bool,
    pub ownership: Ownership,
    pub readiness: Readiness,
    /// The owner has finished a sync in this run, so it is no longer about to fetch whatever a peer might hand it.
    /// It takes part in handoffs and repair, whether or not it may answer.
    pub has_synced: bool,
    pub wholeness: Wholeness,
}

impl PartitionState {
    pub fn is_open_to_rows(self) -> bool {
        self.is_owner && (self.has_synced || self.readiness > Readiness::WriteOnly)
    }

    pub fn may_be_caretaker(self) -> bool {
        !self.is_owner && self.readiness > Readiness::WriteOnly
    }

    pub fn has_moved_in(self) -> bool {
        self.ownership == Ownership::Owned
    }
}
