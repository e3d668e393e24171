//! Between pulls and the rest of the node: what they may touch, and what follows from them.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_ring::NodeId;

use super::{BEAT, Node, WORKING_TICK};
use crate::health::Health;
use crate::local::Local;
use crate::pacing::pacer::time;
use crate::repair::{Load, Repair, RepairItem, Turn};
use crate::serve::Serve;

impl Node {
    /// Each owner that may lack a degraded write which this node holds, with the voter that backs that write and its [run](Self::run), if one does.
    pub fn owners_that_lack_writes(&self) -> BTreeSet<(NodeId, Option<(NodeId, u64)>)> {
        let mut lacking = BTreeSet::new();
        for (partition, batch, backer) in self.serve.holdings().short_writes() {
            for &owner in self.ring().owners(partition).iter() {
                if owner != self.id()
                    && !self
                        .repair
                        .is_kept_by(&self.local.partitions, owner, partition, batch)
                {
                    lacking.insert((owner, backer.map(|it| (it.node, it.run.0))));
                }
            }
        }
        lacking
    }

    /// It changes whenever the node's disk may have lost something.
    pub fn run(&self) -> u64 {
        self.local.run.0
    }

    /// The members that have left this node without an answer for at least so long.
    pub fn silent_for(&self, time: Duration) -> BTreeSet<NodeId> {
        let members = self.members().present().map(|(id, _)| id);
        (members.filter(|it| self.local.detector.silence(*it, self.local.now) >= time)).collect()
    }

    pub(super) fn receive_repair(&mut self, from: NodeId, item: RepairItem, bytes: usize) {
        if let RepairItem::Walk(..) | RepairItem::Walked(..) = item {
            self.background.note_walk(self.local.now);
        }
        in_turn(&mut self.local, |turn| {
            self.repair.receive(turn, from, item, bytes)
        });
        self.advance_busy_repair();
    }

    pub(super) fn advance_busy_repair(&mut self) {
        if (self.repair.is_busy() || self.background.has_orders()) && self.gate.is_open() {
            self.advance_repair(false);
        }
    }

    /// Starvation slows the work clock, and with it the pulls that would end holdings, although those add to the load. So they are given
    /// back the time that it has lost. Says whether they have been.
    pub(super) fn hasten_pulls_of_holders(&mut self) -> bool {
        let local = &mut self.local;
        let lost = (local.real_now - local.work_now).saturating_sub(self.clock_lag);
        if lost < WORKING_TICK {
            return false;
        }
        self.clock_lag += lost;
        if local.peers.holders.partitions() == 0 || !local.store.is_open() {
            return false;
        }
        follow_pulls(local, &mut self.serve, &self.repair);
        let is_holder = |it: &NodeId| local.peers.holders.has(*it);
        let sources = Vec::from_iter(self.repair.sources().filter(is_holder));
        let keepers = self.serve.holdings().awaited_pullers();
        in_turn(local, |turn| {
            self.repair.hasten(turn, lost.min(BEAT), keepers, &sources)
        });
        !keepers.is_empty()
    }

    pub(super) fn advance_repair(&mut self, is_beat: bool) {
        let local = &mut self.local;
        for (source, load) in self.repair.loads() {
            merge(local, source, load);
        }
        in_turn(local, |turn| {
            for (peer, order) in self.background.take_orders() {
                self.repair.order(turn, peer, order);
            }
            for errand in self.background.take_errands() {
                self.repair.walk(turn, errand);
            }
            self.repair.advance(turn, is_beat)
        });
        self.background
            .follow_pulls(local, &mut self.repair, is_beat);
        if is_beat && local.store.is_open() {
            note_handover(local, &self.repair);
        }
        if is_beat {
            local.store.keep_log_of(local.settings.least_log_bytes);
            local.peers.pushed.lagging = self.repair.lagging().collect();
            follow_pulls(local, &mut self.serve, &self.repair);
        }
        if self.repair.is_in_a_hurry() && !local.pacer.is_busy() {
            self.next_tick = self.next_tick.min(local.real_now);
        } else if !local.pacer.has_time() {
            let rest = Duration::from_micros(time::SLICE as u64);
            self.next_tick = self.next_tick.min(local.real_now + rest);
        }
        for (peer, partitions) in self.repair.take_without_cursor() {
            self.background.sync_for_cursors(local, peer, &partitions);
        }
    }
}

fn follow_pulls(local: &mut Local, serve: &mut Serve, repair: &Repair) {
    serve.follow_pulls(&mut local.turn(), &|turn, node, batches| {
        repair.run_that_has(turn.partitions, node, batches)
    });
}

/// Works out what this node's pongs are to say, for the [horizon](crate::expiry) of expiry.
fn note_handover(local: &mut Local, repair: &Repair) {
    let least =
        (repair.handed_over_before(&local.partitions)).map_or(local.now, |it| it.min(local.now));
    local.horizon.own_done_before = Some((local.run, least));
}

fn merge(
    local: &mut Local,
    source: NodeId,
    Load {
        rows,
        vacancy,
        hold,
        is_of_pull,
    }: &mut Load,
) {
    let is_sliced = *is_of_pull || local.pacer.is_busy();
    if !local.pacer.has_time_to_walk() {
        return;
    }
    _ = local.attempt(hold, |local| {
        if let Some((partition, stretch)) = *vacancy {
            local.store.find_vacancy(partition, stretch)?;
            *vacancy = None;
        }
        if is_sliced && local.pacer.has_time() {
            let next = rows.iter().take(time::SLICE / time::ROW);
            local.store.warm_for_merges(next.map(|it| &it.0.key));
        }
        let mut outcome = Ok(());
        rows.retain(|(parcel, row)| {
            if is_sliced {
                if !local.pacer.has_time() {
                    return true;
                }
                local.pacer.take_time(time::of_merging(parcel.row.len()));
            }
            let kept = local.turn().keep(parcel, row).map(|merged| {
                for it in merged.set_aside.iter().filter(|it| it.was_stored) {
                    local.store.note_lack(it.edit, source);
                }
                local.counters.rows_fetched += 1;
                local.counters.receipts_fetched += parcel.receipts.values().len() as u64;
                local.counters.rows_mended += u64::from(merged.changed);
            });
            outcome = outcome.and(kept);
            kept.is_err()
        });
        local.store.forget_vacancy();
        outcome
    });
}

fn in_turn<T>(local: &mut Local, work: impl FnOnce(&mut Turn) -> T) -> T {
    let (me, now, view, detector) = (local.me, local.now, &local.view, &local.detector);
    let health = |node| detector.health(node, || view.dc_of(node), now);
    let is_down = |node| health(node) == Health::Down;
    let is_only_slow =
        |node| detector.may_yet_answer(node, now) && !detector.is_cut_off(view.dc_of(node));
    let is_silent = |dc| detector.is_silent(dc, view.size_of_dc(dc), now);
    work(&mut Turn {
        me,
        now: local.work_now,
        slow_now: now,
        real_now: local.real_now,
        run: local.run,
        w: local.settings.w,
        level: local.settings.level,
        layout: &local.settings.layout,
        view,
        is_late: &|node| health(node) != Health::Healthy || is_silent(view.dc_of(node)),
        is_down: &is_down,
        is_away: &|node| is_down(node) && !is_only_slow(node),
        store: &mut local.store,
        partitions: &mut local.partitions,
        channel: &mut local.peers.channel,
        pacer: &mut local.pacer,
        links: &mut local.links,
        counters: &mut local.counters,
        entropy: &mut local.entropy,
    })
}
