//! How a join or a leave waits out an outage.
//!
//! A new owner cannot vote until it has heard every other, and its predecessor stops as soon as the ring changes. So a member
//! that joins or leaves names the absent members that it **awaits**. Their partitions are placed as if it had not joined or left yet.
//!
//! A member only ever awaits fewer, so no partition that has moved for it moves back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A record travels in every ping of its member's.
const MAX_NAMED: usize = 8;

/// Whom a member's join or leave waits for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaits {
    These(BTreeSet<NodeId>),
    /// Nothing moves yet: too many are away to name, or a joiner has yet to find out who is.
    Anybody,
    /// The member may be a founder, and so awaits nobody, unless a node that hears of it says otherwise before it has claimed its number.
    Undecided,
}

impl Default for Awaits {
    fn default() -> Self {
        Self::NOBODY
    }
}

impl Awaits {
    pub const NOBODY: Self = Self::These(BTreeSet::new());

    /// For a process on an empty disk. If it turns out to be a member already, the merge with its record undoes this.
    pub fn at_first(may_be_founder: bool) -> Self {
        if may_be_founder {
            Self::Undecided
        } else {
            Self::Anybody
        }
    }

    pub fn all_of(absent: impl IntoIterator<Item = NodeId>) -> Self {
        match BTreeSet::from_iter(absent) {
            absent if absent.len() > MAX_NAMED => Self::Anybody,
            absent => Self::These(absent),
        }
    }

    pub fn is_nobody(&self) -> bool {
        [Self::NOBODY, Self::Undecided].contains(self)
    }

    pub fn includes(&self, node: NodeId) -> bool {
        match self {
            Self::These(named) => named.contains(&node),
            Self::Anybody => true,
            Self::Undecided => false,
        }
    }

    pub(crate) fn named(&self) -> impl Iterator<Item = NodeId> {
        let named = match self {
            Self::These(named) => Some(named),
            Self::Anybody | Self::Undecided => None,
        };
        named.into_iter().flatten().copied()
    }

    /// Those that both await.
    pub(crate) fn common(&self, other: &Self) -> Self {
        match self {
            _ if *other == Self::Undecided => self.clone(),
            Self::These(named) => Self::These(
                named
                    .iter()
                    .copied()
                    .filter(|it| other.includes(*it))
                    .collect(),
            ),
            Self::Anybody | Self::Undecided => other.clone(),
        }
    }
}
