//! Between the [absent disks](crate::expiry) that the sweep waits for, and the member list.

use std::sync::Arc;

use cartwheel_ring::{Absence, NodeId};

use super::Node;
use crate::{Level, Time};

impl Node {
    /// The disks that must come back, or be given up, before any expired cart is destroyed.
    pub fn awaited_volumes(&self) -> Vec<Absence> {
        self.local.awaited_volumes().cloned().collect()
    }

    /// Takes the [awaited](Self::awaited_volumes) for lost, together with any renewal that only they have. It says whether it
    /// could, which it cannot until an upgrade to level 13 is finished.
    #[must_use]
    pub fn give_up_volumes(&mut self, now: Time) -> bool {
        let closed =
            Vec::from_iter((self.local.awaited_volumes()).map(|it| Arc::new(it.record(true))));
        if self.local.settings.level < Level::V13 {
            return closed.is_empty();
        }
        self.begin(now);
        self.gossip.accept(&mut self.local, closed);
        self.finish();
        true
    }

    pub(super) fn beat_volumes(&mut self) {
        let local = &mut self.local;
        local.horizon.holds_short_writes = self.serve.holdings().short_writes().next().is_some();
        if local.horizon.volumes.is_empty() || !local.view.founded {
            return;
        }
        let is_shared = local.settings.level >= Level::V13;
        let mut closed = local.horizon.review_volumes(&local.view, local.settings.w);
        let volumes = &mut local.horizon.volumes;
        closed.extend(volumes.returned(&local.view, local.me, is_shared));
        closed.iter().for_each(|it| volumes.close(it));
        // These began before the upgrade was finished.
        let is_unlisted =
            |it: &&Absence| local.view.members().get(NodeId::of(&it.name())).is_none();
        let unlisted = volumes.all().filter(is_unlisted).map(|it| it.record(false));
        let closed = closed.iter().map(|it| it.record(true));
        let records = Vec::from_iter(unlisted.chain(closed).map(Arc::new));
        if is_shared && !records.is_empty() {
            self.gossip.accept(local, records);
        }
    }
}
