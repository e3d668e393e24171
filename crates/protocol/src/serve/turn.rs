//! What the data path may touch of its node.

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Key, NodeId, Owners, Partition};

use super::Peers;
use crate::expiry::{Agreement, Estimate, WallClock};
use crate::identity::Contacts;
use crate::leases::Leases;
use crate::membership::View;
use crate::message::Id;
use crate::readiness::{PartitionStates, Readiness};
use crate::store::{Hold, Store, StoreUnavailable};
use crate::{Counters, Settings, Time};

/// Borrowed for one step. The data path changes rows, leases, the agreed time and what is owed between peers, and only reads the rest.
pub(crate) struct Turn<'a> {
    pub me: NodeId,
    pub dc: usize,
    /// The life of the disk.
    pub run: Id,
    /// On the clock that stands still in a pause, the driver's, and the one by which leases are waited out.
    pub now: Time,
    pub real_now: Time,
    pub steady_now: Time,
    pub wall_clock: &'a WallClock,
    /// A check for a memory snapshot has yet to end, so its own copies answer no read.
    pub may_be_reverted: bool,
    pub settings: &'a Settings,
    pub view: &'a View,
    pub contacts: &'a Contacts,

    pub store: &'a mut Store,
    pub partitions: &'a mut PartitionStates,
    pub leases: &'a mut Leases,
    pub agreement: &'a mut Agreement,
    pub peers: &'a mut Peers,
    pub counters: &'a mut Counters,
    pub entropy: &'a mut fastrand::Rng,
}

impl Turn<'_> {
    pub fn partition_of(&self, key: &Key) -> Partition {
        self.settings.layout.partition_of(key)
    }

    pub fn votes_in(&self, partition: Partition) -> bool {
        self.partitions.of(partition).readiness == Readiness::Quorum
    }

    /// What this node's own wall clock says, which may be wrong.
    pub fn own_clock(&self) -> Timestamp {
        self.wall_clock.at(self.real_now)
    }

    pub fn time(&self) -> Estimate {
        self.agreement
            .estimate(self.own_clock(), self.now, self.real_now)
    }

    /// Whether another of these owners has lately taken this process for a member.
    pub fn is_vouched_for(&self, owners: &Owners) -> bool {
        (owners.iter()).any(|owner| self.contacts.is_vouched_for_by(*owner, self.real_now))
    }

    pub fn has_disk(&self) -> bool {
        let listed = self.view.members().get(self.me);
        self.store.is_open() && listed.is_none_or(|me| !me.phase.is_gone())
    }

    pub fn takes_rows(&self) -> bool {
        self.has_disk() && !self.store.is_full()
    }

    /// Runs a step that reads the store. If it fails because reads were cold, `hold` waits for them, and the
    /// caller must attempt it again with the same hold. `store/cold.rs` has the rule that a step must keep.
    pub fn attempt<T>(
        &mut self,
        hold: &mut Hold,
        step: impl FnOnce(&mut Self) -> Result<T, StoreUnavailable>,
    ) -> Result<T, StoreUnavailable> {
        if hold.is_waiting() {
            return Err(StoreUnavailable);
        }
        self.store.begin_run();
        let outcome = step(self);
        self.store.end_run(hold, outcome.is_err(), self.now);
        outcome
    }
}
