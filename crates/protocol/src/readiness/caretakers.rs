//! A voter that loses a partition goes on counting toward its reads, until a successor is ready to vote.
//!
//! Such a **caretaker** is sent no further writes, and needs none. A write is full only on voters, and no owner in the
//! caretaker's data center begins to vote before it has **relieved** it. So the caretaker has every full write that
//! its seat has counted toward. Reads find the short ones on their holders.
//!
//! That holds under any quorums, so the role outlasts a change of data centers, except [in the one that comes or
//! goes](cartwheel_ring::Datacenters::may_have_caretakers). Fewer owners may lack the earlier writes only once all that stay vote.
//!
//! One that gets the partition back is its own successor, and stays a caretaker until it votes.
//!
//! The role is in memory, like the vote that it comes from.

use std::collections::BTreeMap;

use cartwheel_ring::{NodeId, Owners, Partition};
use serde::{Deserialize, Serialize};

/// The present owners whose votes count beside a caretaker's: a bit for each, in the ring's order. The others may have its seat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fellows(u64);

impl Fellows {
    fn among(owners: &Owners, is_fellow: impl Fn(NodeId) -> bool) -> Self {
        let places = (0..u64::BITS).zip(owners.iter());
        Self(places.fold(0, |bits, (place, it)| {
            bits | u64::from(is_fellow(*it)) << place
        }))
    }

    /// The owners that may take over from the caretaker.
    pub fn successors(self, owners: &Owners) -> impl Iterator<Item = NodeId> + Clone {
        let is_fellow = move |place: u32| self.0.checked_shr(place).is_some_and(|it| it & 1 == 1);
        let places = (0..).zip(owners.iter().copied());
        places.filter_map(move |(place, it)| (!is_fellow(place)).then_some(it))
    }
}

/// The partitions that this node takes care of, each with the owners among which it last voted.
#[derive(Default)]
pub(crate) struct Caretaking(BTreeMap<Partition, Owners>);

impl Caretaking {
    pub fn begin(&mut self, partition: Partition, last_owners: Owners) {
        self.0.insert(partition, last_owners);
    }

    pub fn end(&mut self, partition: Partition) {
        self.0.remove(&partition);
    }

    pub fn includes(&self, partition: Partition) -> bool {
        self.0.contains_key(&partition)
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        self.0.keys().copied()
    }

    /// `None` unless this node is a caretaker. Only an owner that `is_near`, in its data center, can get its seat.
    pub fn fellows(
        &self,
        partition: Partition,
        owners: &Owners,
        me: NodeId,
        is_near: impl Fn(NodeId) -> bool,
    ) -> Option<Fellows> {
        let last_owners = self.0.get(&partition)?;
        Some(Fellows::among(owners, |it| {
            (it != me && last_owners.contains(&it)) || !is_near(it)
        }))
    }
}
