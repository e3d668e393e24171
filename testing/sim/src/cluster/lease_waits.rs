//! Where the bound on a write's time collides with a fresh local read.
//!
//! A write that is on its disks late, or goes round twice, may meet a lease with a whole term to run. It must wait that out.

use std::time::Duration;

use cartwheel_protocol::Time;
use cartwheel_ring::Key;
use foldhash::HashMap;

use super::{Cluster, Host};
use crate::millis;

/// A lease that lacks a write has ended by then.
const TERM: Duration = millis(1060);
/// A wait that ends at a lower age leaves the write time enough.
const LATE: Duration = millis(1500);
/// For the answer to reach the entry, or for a retry's second round.
const AFTERWARDS: Duration = millis(200);

/// For each key, when a late write of it was last seen to wait for nothing but a lease.
pub(super) type LeaseWaits = HashMap<Key, Time>;

impl Cluster {
    pub(super) fn note_lease_waits(&mut self, host: Host) {
        let Some(node) = self.node(host).filter(|_| self.shape.audit) else {
            return;
        };
        let late = node
            .writes_awaiting_leases()
            .filter(|(_, age)| *age >= LATE);
        let waits = Vec::from_iter(late.map(|(key, _)| (key.clone(), self.now)));
        self.lease_waits.extend(waits);
    }

    /// How much longer a write may take that was `due` then.
    pub(super) fn wait_for_leases(&self, key: &Key, due: Time) -> Duration {
        let last = self.lease_waits.get(key);
        last.map_or(Duration::ZERO, |at| (*at + AFTERWARDS - due).min(TERM))
    }
}
