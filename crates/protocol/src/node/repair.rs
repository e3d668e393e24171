//! Between pulls and the rest of the node: what they may touch, and what follows from them.

use cartwheel_ring::NodeId;

use super::Node;
use crate::health::Health;
use crate::local::Local;
use crate::repair::{Load, RepairItem, Turn};

impl Node {
    pub(super) fn receive_repair(&mut self, from: NodeId, item: RepairItem, bytes: usize) {
        in_turn(&mut self.local, |turn| {
            self.repair.receive(turn, from, item, bytes)
        });
        self.advance_repair();
    }

    pub(super) fn advance_busy_repair(&mut self) {
        if self.repair.is_busy() && self.gate.is_open() {
            self.advance_repair();
        }
    }

    pub(super) fn advance_repair(&mut self) {
        let local = &mut self.local;
        for (_, load) in self.repair.loads() {
            merge(local, load);
        }
        in_turn(local, |turn| self.repair.advance(turn));
        for (peer, partitions) in self.repair.take_without_cursor() {
            self.background.sync_for_cursors(local, peer, &partitions);
        }
    }
}

fn merge(local: &mut Local, Load { rows, hold }: &mut Load) {
    _ = local.attempt(hold, |local| {
        let mut outcome = Ok(());
        rows.retain(|(parcel, row)| {
            if local.must_settle_before(&parcel.key, row) {
                return true;
            }
            let kept = local.turn().keep(parcel, row).map(|merged| {
                local.counters.rows_fetched += 1;
                local.counters.rows_mended += u64::from(merged.changed);
            });
            outcome = outcome.and(kept);
            kept.is_err()
        });
        outcome
    });
}

fn in_turn<T>(local: &mut Local, work: impl FnOnce(&mut Turn) -> T) -> T {
    let (me, now, view, detector) = (local.me, local.now, &local.view, &local.detector);
    let health = |node| detector.health(node, || view.dc_of(node), now);
    let is_down = |node| health(node) == Health::Down;
    let is_only_slow =
        |node| detector.may_yet_answer(node, now) && !detector.is_cut_off(view.dc_of(node));
    work(&mut Turn {
        me,
        now,
        run: local.run,
        layout: &local.settings.layout,
        view,
        is_late: &|node| health(node) != Health::Healthy,
        is_down: &is_down,
        is_away: &|node| is_down(node) && !is_only_slow(node),
        is_reachable: &|node| node == me || detector.is_reachable(node, view.dc_of(node), now),
        store: &mut local.store,
        partitions: &mut local.partitions,
        channel: &mut local.peers.channel,
        pacer: &mut local.pacer,
        links: &mut local.links,
        counters: &mut local.counters,
        entropy: &mut local.entropy,
    })
}
