//! What gets one reply, and how good a read it needs.

use cartwheel_causal::Field;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Protocol, Step};

/// What a read rests on, from the worst to the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Footing {
    /// Only the writes that other nodes than its owners happen to have, or nothing.
    Fragments,
    /// An owner that has yet to catch up. What it has may be long gone, so it may be removed, but not shown.
    OldDisk,
    /// A copy that is fit to be shown, but no voter's. It may be a previous owner's, and lack every add since.
    FitCopy,
    /// Too few voters.
    Voter,
    /// It is not degraded.
    Quorum,
}

/// One of Redis's commands on one key, or a whole transaction.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Command {
    pub steps: SmallVec<[Step; 1]>,
    /// Whether the steps came after `MULTI`, so that their replies form an array.
    pub is_transaction: bool,
    /// Its client prefers an answer that may be stale to an error.
    pub takes_stale: bool,
    pub protocol: Protocol,
}

impl Command {
    pub fn of(step: Step) -> Self {
        Self {
            steps: [step].into(),
            is_transaction: false,
            takes_stale: false,
            protocol: Protocol::Resp2,
        }
    }

    pub fn transaction(steps: Vec<Step>) -> Self {
        Self {
            steps: steps.into(),
            is_transaction: true,
            takes_stale: false,
            protocol: Protocol::Resp2,
        }
    }

    pub fn may_write(&self) -> bool {
        self.steps.iter().any(|step| step.changes() > 0)
    }

    pub fn has_a_script(&self) -> bool {
        self.steps.iter().any(|it| matches!(it, Step::Script(_)))
    }

    /// Its positive `HINCRBY`s.
    pub fn adds(&self) -> impl DoubleEndedIterator<Item = (&Field, u32)> {
        self.steps.iter().filter_map(Step::as_add)
    }

    /// Whether it is nothing but those.
    pub fn only_adds(&self) -> bool {
        self.adds().count() == self.steps.len()
    }

    /// Whether it answers with a counter or a score that it has added to.
    pub fn counts(&self) -> bool {
        self.steps.iter().any(Step::counts)
    }

    pub fn shows_contents(&self) -> bool {
        self.steps.iter().any(Step::shows_contents)
    }

    /// Whether it would come out wrong if its read lacked an earlier write of its connection. One that adds, and replaces
    /// nothing but a deadline, is never refused for fear of that.
    pub fn may_overtake(&self) -> bool {
        let is_harmless =
            |step: &Step| step.as_add().is_some() || step.changes() == 0 || step.is_plain_expire();
        self.may_write() && !(self.adds().next().is_some() && self.steps.iter().all(is_harmless))
    }

    /// Whether it writes on the strength of what it has read, so that it would be wrong if it were merged with a write that it has missed.
    pub fn needs_its_turn(&self) -> bool {
        self.may_overtake()
            && (self.shows_contents() || self.steps.iter().any(Step::is_conditional))
    }

    /// With a worse read than this it fails whole, and changes nothing.
    pub fn needs(&self) -> Footing {
        let all = |is: fn(&Step) -> bool| {
            (self.steps.iter()).all(|step| is(step) || step.is_blind() || step.is_plain_expire())
        };
        // An add is not refused for the sake of a read beside it: that read fails alone. But nothing is removed on the
        // strength of contents that the client never got.
        let adds_beside_reads = self.adds().next().is_some() && all(|step| step.changes() == 0);
        if self.shows_contents() && !self.takes_stale && !adds_beside_reads {
            Footing::Quorum
        } else if self.steps.first().is_none_or(Step::is_blind) && all(|_| false) {
            Footing::Fragments
        } else if self.steps.iter().any(Step::is_removal) && all(Step::is_removal) {
            Footing::OldDisk
        } else {
            Footing::FitCopy
        }
    }
}
