//! Which number each member has within its data center.
//!
//! A member's partitions follow from its number, so members with one number in different data centers are
//! **mirrors**: they own the same partitions, and each talks mostly to the others.
//!
//! Numbers are a pure function of the member list. An active member has the number that its record claims,
//! unless a member with a lower name claims it too. The remaining active members have the lowest free numbers, in the
//! order of their names. Such a number is *provisional*, because it shifts when another member comes or goes. So each
//! member soon claims the number that it has, which changes no ring.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Member, Phase};

/// A member's claim to a number. Of two claims by one member the greater is the later, so the order of the fields matters.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NumberClaim {
    /// How many claims the member made before this one. It lost each of them in a clash.
    pub earlier_claims: u32,
    pub number: u32,
}

impl NumberClaim {
    /// The claim to `number` that replaces `previous`.
    pub(crate) fn after(previous: Option<Self>, number: u32) -> Self {
        let earlier_claims = previous.map_or(0, |claim| claim.earlier_claims.saturating_add(1));
        Self {
            earlier_claims,
            number,
        }
    }
}

/// The number of each of one data center's members, in the order given.
///
/// A member that is leaving has none. Its number is free at once, so that a node that joins to replace it takes
/// over the very partitions that it is giving up, and its mirrors.
pub(crate) fn numbers_of(members: &[&Member]) -> Vec<Option<u32>> {
    let is_active = |index: &usize| members[*index].phase == Phase::Active;
    let mut by_name: Vec<usize> = (0..members.len()).filter(is_active).collect();
    by_name.sort_unstable_by_key(|index| &members[*index].name);

    let (mut numbers, mut taken) = (vec![None; members.len()], BTreeSet::new());
    for &index in &by_name {
        numbers[index] = members[index]
            .claimed_number()
            .filter(|number| taken.insert(*number));
    }
    let mut free = (0..).filter(|number| !taken.contains(number));
    for index in by_name {
        numbers[index] = numbers[index].or_else(|| free.next());
    }
    numbers
}
