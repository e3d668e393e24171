//! What this node asks of one other owner for its pairs, and what it owes that one.

use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use super::Turn;
use crate::Time;
use crate::message::Id;
use crate::serve::{Item, Life};
use crate::steps::Steps;
use crate::timing::pairs::{LONGEST_REST, PUT_OFF, SHORTEST_REST};
use crate::timing::serve::LONG_ROUND_TRIP;

/// What a node may want of another owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Approach {
    /// To hear whether it votes, and how far it has gone toward a pair.
    Inquiry,
    /// To become a cover.
    Sync,
    /// To end a promise.
    Freedom,
    /// To see that its link has room.
    Ping,
}

/// Sorted partitions, by [`Approach`].
#[derive(Default, PartialEq)]
pub(super) struct Wanted([Vec<Partition>; Approach::Ping as usize]);

impl Wanted {
    pub fn add(&mut self, approach: Approach, partition: Partition) {
        self.0[approach as usize].push(partition);
    }

    fn of(&self, approach: Approach) -> &[Partition] {
        &self.0[approach as usize]
    }
}

#[derive(Default)]
pub(super) struct Dealings {
    wanted: Wanted,
    /// When it was last approached, and how long it is left alone. That grows while its answers change nothing.
    approached: Time,
    rest: Duration,
    /// Since when it has been left alone for want of a prompt reply.
    queued_since: Option<Time>,
    /// There is one at a time.
    plea: Option<Plea>,
    /// Its own plea, and once this node's cover is on its way off the disk, the batch that takes it off.
    owed: Option<(Id, Option<u64>)>,
}

/// A request to be freed.
struct Plea {
    id: Id,
    life: Life,
    partitions: Vec<Partition>,
}

impl Dealings {
    pub fn want(&mut self, wanted: Wanted) {
        if self.wanted != wanted {
            (self.wanted, self.rest) = (wanted, Duration::ZERO);
        }
    }

    pub fn take_due(
        &mut self,
        now: Time,
        reply_time: Option<Duration>,
        can_begin: impl Fn(Approach) -> bool,
    ) -> Vec<(Approach, Vec<Partition>)> {
        let is_due = |it: &Approach| {
            now - self.approached >= self.rest && !self.wanted.of(*it).is_empty() && can_begin(*it)
        };
        let due = [Approach::Inquiry, Approach::Sync]
            .into_iter()
            .filter(is_due);
        let due = Vec::from_iter(due.map(|it| (it, self.wanted.of(it).to_vec())));
        if !due.is_empty() {
            // A full link makes nodes seem to come and go, and pairs would only fill it further.
            let is_prompt = reply_time.is_some_and(|it| it <= LONG_ROUND_TRIP);
            self.queued_since = (!is_prompt).then(|| self.queued_since.unwrap_or(now));
            if self.queued_since.is_some_and(|since| now - since < PUT_OFF) {
                return Vec::from_iter(reply_time.is_none().then(|| (Approach::Ping, Vec::new())));
            }
            (self.approached, self.rest) =
                (now, (self.rest * 3 / 2).clamp(SHORTEST_REST, LONGEST_REST));
        }
        due
    }

    /// Whether it has failed twice to answer promptly.
    pub fn is_put_off(&self) -> bool {
        self.queued_since.is_some() && self.rest > SHORTEST_REST
    }

    pub fn owe_freedom(&mut self, id: Id) {
        self.owed = Some((id, None));
    }

    pub fn take_freed(&mut self, id: Id) -> Vec<Partition> {
        (self.plea.take_if(|it| it.id == id)).map_or_else(Vec::new, |it| it.partitions)
    }

    /// The covers must have been saved. Says whether anything is left to do.
    pub fn advance(&mut self, turn: &mut Turn, node: NodeId) -> bool {
        if turn.is_fencing {
            return true;
        }
        if let Some((id, batch)) = &mut self.owed
            && turn
                .store
                .is_durable(*batch.get_or_insert(turn.store.latest_batch()))
        {
            turn.peers.send(node, Item::Freed(*id));
            self.owed = None;
        }
        let (life, partitions) = (turn.peers.life(node), self.wanted.of(Approach::Freedom));
        self.plea.take_if(|it| it.life != life);
        if self.plea.is_none() && !partitions.is_empty() && !turn.is_away(node) {
            let (id, partitions) = (Id(turn.entropy.u64(..)), partitions.to_vec());
            turn.peers
                .send(node, Item::Free(id, Steps::to(&partitions)));
            self.plea = Some(Plea {
                id,
                life,
                partitions,
            });
        }
        self.owed.is_some() || self.plea.is_some() || self.wanted != Wanted::default()
    }
}
