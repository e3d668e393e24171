//! The syncs by which a new [lease](crate::leases) comes to cover its partitions.

use super::syncs::{Purpose, Synced, Syncs};
use crate::local::Local;
use crate::message::Id;
use crate::readiness::Readiness;

pub(super) fn begin(local: &mut Local, syncs: &mut Syncs) {
    local.turn().update_leases();
    let is_free = |grantor| syncs.can_start(grantor, Purpose::Lease);
    for mut wanted in local
        .leases
        .held
        .take_syncs(local.settings.r - 1, local.real_now, is_free)
    {
        // The others are being fetched already, to catch up.
        wanted
            .partitions
            .retain(|it| local.partitions.of(*it).readiness == Readiness::Quorum);
        if !wanted.partitions.is_empty() {
            syncs.start(
                local,
                wanted.grantor,
                Purpose::Lease,
                wanted.epoch.0,
                &wanted.partitions,
            );
        }
    }
}

pub(super) fn credit(local: &mut Local, synced: Synced) {
    if let Some(epoch) = synced.epoch {
        local
            .leases
            .held
            .synced(synced.peer, Id(epoch), synced.partition);
    }
}
