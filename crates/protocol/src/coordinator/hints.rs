//! The part that [marks](crate::marks) play in a read or a listing: which holders it must hear, and when it has heard enough.
//!
//! Until it has the dots of a mark, a read waits for each of its holders that is not down. Each write is on W nodes, so fewer than W
//! that are down hide nothing, if the read hears all the owners instead. With W or more down it cannot be sure, until they
//! are found to be out of reach.
//!
//! A holder may hand a row over, and let go of it, between the owners' answers and its own. If it has let go of any since
//! the read began, the read asks an owner again, in a new **round**.

use std::time::Duration;

use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::local::Local;
use crate::marks::Custody;

/// How far a read has got with a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Heard {
    NotYet,
    /// It has replied, but may not have shown all that it was given.
    InPart,
    InFull,
}

impl Heard {
    pub fn of_holder(custody: Custody) -> Self {
        if custody.is_doubtful {
            Self::InPart
        } else {
            Self::InFull
        }
    }
}

/// Whether a holder may have let go of a row since a read began, this long ago. Clocks may run at different rates.
pub(super) fn may_have_let_go(custody: Custody, age: Duration) -> bool {
    custody.undisturbed_for <= age + age / 8
}

/// What a read still needs, beyond its quorum.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Needs {
    pub every_owner: bool,
    pub more_replies: bool,
}

/// The holders that a read has been told of.
#[derive(Default)]
pub(super) struct Holders(SmallVec<[NodeId; 2]>);

impl Holders {
    pub fn extend(&mut self, local: &Local, named: impl IntoIterator<Item = NodeId>) {
        for node in named {
            if let Err(place) = self.0.binary_search(&node)
                && local.view.members().get(node).is_some()
            {
                self.0.insert(place, node);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn in_reach(&self, local: &Local) -> impl Iterator<Item = NodeId> {
        self.0.iter().copied().filter(|it| is_in_reach(local, *it))
    }

    pub fn needs(
        &self,
        local: &Local,
        owners: &[NodeId],
        heard: impl Fn(NodeId) -> Heard,
    ) -> Needs {
        let unheard = || self.0.iter().filter(|it| heard(**it) != Heard::InFull);
        let is_silent = |node: NodeId| heard(node) == Heard::NotYet && is_in_reach(local, node);
        let is_expected = |node: &NodeId| is_silent(*node) && !local.is_down(*node);
        if unheard().all(is_expected) {
            return Needs {
                every_owner: false,
                more_replies: unheard().next().is_some(),
            };
        }
        let is_missing =
            |owner: &&NodeId| heard(**owner) != Heard::InFull && !self.0.contains(owner);
        let missing = || unheard().chain(owners.iter().filter(is_missing));
        let may_hide_a_write = missing().count() >= local.settings.w;
        Needs {
            every_owner: true,
            more_replies: missing().any(is_expected)
                || (may_hide_a_write && missing().any(|node| is_silent(*node))),
        }
    }
}

fn is_in_reach(local: &Local, node: NodeId) -> bool {
    let may_be_back = local.may_yet_answer(node) && local.detector.has_spoken(node);
    local.view.is_present(node)
        && (local.is_reachable(node) || local.may_be_only_slow(node) || may_be_back)
}
