//! What a new owner keeps on disk of the lists that it has [inherited](super::previous_owners) from N guides.
//!
//! Without it, a restart of all who take part in a move would leave nobody who knows the previous owners. The new owner would
//! then need a census, and so every member.

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};

use crate::store::Digest;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heritage {
    /// The member list under which the lists are whole. That stays true however old the disk is.
    pub members: Digest,
    /// Sorted.
    pub lists: Vec<InheritedList>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct InheritedList {
    pub partition: Partition,
    pub guide: NodeId,
    pub previous_owners: Vec<NodeId>,
}

impl Heritage {
    /// Whether a disk with this has no need of `later`. A list that is no longer wanted is not worth a write, until none is.
    pub fn will_do_for(&self, later: &Self) -> bool {
        let has = |list| self.members == later.members && self.lists.binary_search(list).is_ok();
        self.lists.is_empty() == later.lists.is_empty() && later.lists.iter().all(has)
    }
}
