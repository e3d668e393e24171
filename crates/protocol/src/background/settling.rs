//! Bringing every write that was saved before some moment to all of its owners that are here, and saying when it is done.
//!
//! Repair and handoffs do that anyway, but while a member is away they never end, so nobody can tell how far they have
//! got. An import or export must know. In a **round**, each node syncs once from every other owner of its partitions,
//! and hands its other rows once to each of their owners. It then waits only for those that are away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use super::handoffs::Handoffs;
use super::syncs::{Purpose, Syncs};
use crate::Time;
use crate::local::Local;
use crate::store::Digest;
use crate::time::millis;

/// A round ends when nobody has asked about it for this long.
const LIFETIME: Duration = Duration::from_secs(30);
/// A peer is not asked again sooner than this.
const ASK_INTERVAL: Duration = millis(250);

#[derive(Default)]
pub(super) struct Settling {
    /// Of the latest round. Syncs that began in an earlier one do not count.
    number: u64,
    round: Option<Round>,
}

struct Round {
    began: Time,
    last_wanted: Time,
    /// The member list that it was worked out from.
    members: Digest,
    unsynced: BTreeMap<NodeId, BTreeSet<Partition>>,
    next_ask: Time,
}

impl Settling {
    /// The peers that the round still waits for, each with a number of partitions. It begins a new one unless the last
    /// began `within` that time.
    pub fn awaited(
        &mut self,
        local: &Local,
        handoffs: &mut Handoffs,
        now: Time,
        within: Duration,
    ) -> BTreeMap<NodeId, usize> {
        self.round
            .take_if(|it| now - it.began > within || it.members != local.view.digest());
        let round = self.round.get_or_insert_with(|| {
            self.number += 1;
            handoffs.owe_all(local);
            Round::new(local, now)
        });
        round.last_wanted = now;
        let unsynced = round.unsynced.iter();
        let mut awaited = BTreeMap::from_iter(unsynced.map(|(peer, left)| (*peer, left.len())));
        for owner in handoffs.owed(local) {
            *awaited.entry(owner).or_default() += 1;
        }
        awaited
    }

    pub fn beat(&mut self, local: &mut Local, syncs: &mut Syncs) {
        self.round
            .take_if(|it| local.real_now > it.last_wanted + LIFETIME);
        let finished = syncs.take_settled();
        let Some(round) = &mut self.round else { return };
        for synced in finished.iter().filter(|it| it.epoch == Some(self.number)) {
            if let Some(left) = round.unsynced.get_mut(&synced.peer) {
                left.remove(&synced.partition);
            }
        }
        round.unsynced.retain(|_, left| !left.is_empty());
        if local.now < round.next_ask {
            return;
        }
        round.next_ask = local.now + ASK_INTERVAL;
        for (&peer, left) in &round.unsynced {
            if !local.is_down(peer) && syncs.can_start(peer, Purpose::Settling) {
                let partitions = Vec::from_iter(left.iter().copied());
                syncs.start(local, peer, Purpose::Settling, self.number, &partitions);
            }
        }
    }
}

impl Round {
    fn new(local: &Local, now: Time) -> Self {
        let mut unsynced = BTreeMap::<_, BTreeSet<_>>::new();
        let all = local.settings.layout.all_partitions();
        for partition in all.filter(|it| local.partitions.of(*it).is_owner) {
            for &peer in local.view.ring().owners(partition).iter() {
                unsynced.entry(peer).or_default().insert(partition);
            }
        }
        unsynced.remove(&local.me);
        Self {
            began: now,
            last_wanted: now,
            members: local.view.digest(),
            unsynced,
            next_ask: local.now,
        }
    }
}
