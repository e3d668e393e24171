//! Between [pairs](crate::pairs) and the rest of the node.

use cartwheel_ring::Partition;

use super::Node;
use crate::membership::check_on;
use crate::pairs::{Approach, Turn};
use crate::timing::pairs::FRESH_REPLY;

impl Node {
    /// Whether this node is known to have every write to the partition that was not degraded.
    pub fn is_cover(&self, partition: Partition) -> bool {
        self.local.partitions.pairs.is_cover(partition)
    }

    pub(super) fn beat_pairs(&mut self) {
        let local = &mut self.local;
        if !local.store.is_open() || !local.view.founded || local.late_check.is_some() {
            return;
        }
        let (now, view, detector) = (local.now, &local.view, &local.detector);
        let turn = &mut Turn {
            me: local.me,
            now,
            ring_changed_at: local.ring_changed_at,
            is_fencing: local.is_fencing(),
            view,
            is_reachable: &|node| detector.is_reachable(node, view.dc_of(node), now),
            reply_time: &|node| detector.reply_time(node, now.saturating_sub(FRESH_REPLY)),
            store: &mut local.store,
            peers: &mut local.peers,
            entropy: &mut local.entropy,
        };
        local.partitions.beat_pairs(turn);
        let can_begin = |peer, approach| self.background.can_approach(peer, approach);
        for (peer, approach, epoch, partitions) in
            local.partitions.pairs.take_approaches(turn, can_begin)
        {
            match approach {
                Approach::Ping => check_on(local, peer),
                _ => (self.background).approach(local, peer, approach, epoch, &partitions),
            }
        }
    }

    /// A cover ends in the same batch as whatever ended it, and the machine hears of that before any peer does.
    pub(super) fn save_pairs(&mut self) {
        let local = &mut self.local;
        // A disk that has failed may be opened again as it was.
        if local.store.is_open() {
            (local.partitions.pairs).save(&mut local.store, &mut local.entropy);
            let voucher = local.partitions.pairs.voucher(&local.store);
            local.give_voucher(voucher);
        }
    }
}
