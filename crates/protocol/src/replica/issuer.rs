//! Issuing dots, and never the same one twice.
//!
//! The issuer's own row is its record of what it has issued. Where the row does not show a dot, because
//! the write is still on its way or never came, the issuer remembers it here. And whenever it would have
//! to forget one (it restarts, it hands the row over, this table is full) it takes a new actor instead.
//! Actors are per partition, so that giving one up costs only that partition's rows a new lane.

#[cfg(test)]
mod model;

use std::borrow::Cow;
use std::collections::VecDeque;

use cartwheel_causal::{Actor, Need, Row};
use cartwheel_ring::{Key, NodeId, Partition};
use smallvec::SmallVec;

use crate::Map;
use crate::message::Id;

/// When this many keys have dots that their rows do not show, their actors are given up.
const MAX_LEASED_KEYS: usize = 16_384;
/// Only this many of the latest leases can be repeated or returned.
const MAX_LEASES: usize = 8192;

#[cfg_attr(test, derive(Clone))]
struct Unshown {
    partition: Partition,
    issued: Row,
    /// Returned unused, and kept for the same line's next add so that they leave no gap.
    spare: Row,
}

#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub(crate) struct Issuer {
    actors: Map<Partition, Actor>,
    unshown: Map<Key, Unshown>,
    leases: Map<(NodeId, Id), (Partition, Key, Row)>,
    lease_order: VecDeque<(NodeId, Id)>,
}

impl Issuer {
    /// Fresh dots for `needs`. `row` is this node's copy; `lease` names the request, if it may be
    /// repeated or returned.
    pub fn lease(
        &mut self,
        partition: Partition,
        key: &Key,
        row: &Row,
        needs: &[Need],
        lease: Option<(NodeId, Id)>,
        rng: &mut fastrand::Rng,
    ) -> Row {
        if let Some((_, _, dots)) =
            lease.and_then(|lease| self.leases.get(&lease)).filter(|(_, of, _)| of == key)
        {
            return dots.clone();
        }
        let blank = || Unshown { partition, issued: Row::default(), spare: Row::default() };
        let Unshown { issued, spare, .. } = self.unshown.entry(key.clone()).or_insert_with(blank);
        let actor = self.actors.entry(partition).or_insert_with(|| Actor::from_random(rng.u64(..)));

        let (mut reused, mut wanted) = (Vec::new(), SmallVec::<[_; 4]>::new());
        for Need { item, units } in needs {
            let part = spare.lowest(item, (*units).into());
            let left = units - part.quantity(item) as u32;
            reused.extend((left < *units).then_some(part));
            wanted.extend((left > 0).then_some((&item[..], left)));
        }
        let known = if issued.is_empty() { Cow::Borrowed(row) } else { Cow::Owned(row.merge(issued)) };
        let mut dots = loop {
            match known.next_dots(*actor, &wanted) {
                Some(fresh) => break fresh,
                None => *actor = Actor::from_random(rng.u64(..)),
            }
        };
        *issued = issued.merge(&dots);
        if !reused.is_empty() {
            let reused = Row::merge_all(&mut reused);
            (dots, *spare) = (dots.merge(&reused), spare.without(&reused));
        }

        if let Some(lease) = lease {
            if self.lease_order.len() == MAX_LEASES {
                self.lease_order.pop_front().and_then(|oldest| self.leases.remove(&oldest));
            }
            self.lease_order.push_back(lease);
            self.leases.insert(lease, (partition, key.clone(), dots.clone()));
        }
        dots
    }

    /// Takes back a lease that its coordinator will never use. Only the first return counts.
    pub fn take_back(&mut self, coordinator: NodeId, id: Id) -> bool {
        let Some((partition, key, dots)) = self.leases.remove(&(coordinator, id)) else { return false };
        let blank = || Unshown { partition, issued: Row::default(), spare: Row::default() };
        let spare = &mut self.unshown.entry(key).or_insert_with(blank).spare;
        *spare = spare.merge(&dots);
        true
    }

    /// This node's copy of a key has become `row`.
    pub fn is_shown(&mut self, key: &Key, row: &Row) {
        if let Some(unshown) = self.unshown.get_mut(key) {
            unshown.issued = unshown.issued.past_tips_of(row);
            if unshown.issued.is_empty() && unshown.spare.is_empty() {
                self.unshown.remove(key);
            }
        }
    }

    /// This node has dropped `row`. Says whether that cost an actor.
    pub fn released(&mut self, partition: Partition, row: &Row) -> bool {
        let is_forgotten = self.actors.get(&partition).is_some_and(|actor| row.mentions(*actor));
        is_forgotten && self.actors.remove(&partition).is_some()
    }

    /// Empties the table if it is full, and returns how many actors that cost.
    pub fn make_room(&mut self) -> u64 {
        if self.unshown.len() < MAX_LEASED_KEYS { 0 } else { self.forget_leases() }
    }

    fn forget_leases(&mut self) -> u64 {
        self.unshown.drain().filter_map(|(_, unshown)| self.actors.remove(&unshown.partition)).count() as u64
    }

    pub fn leased_keys(&self) -> usize {
        self.unshown.len()
    }
}
