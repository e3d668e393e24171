//! The work that brings replicas together without any client's help.
//!
//! Most of it is done by [pulls](crate::repair), which need a cursor. A **sync** compares the roots of Merkle trees, and has what differs
//! pulled, or walked if there is no cursor. Catching up, moving in and Merkle repair are all syncs, begun for different reasons.
//! Rows move only when their receiver asks for them, and it asks only when its **pacer** has credit.
//! The **sweep** for carts that have fallen due is under the same pacer.
//! Between data centers all of it also stays under the cap of their **link**.

mod announcement;
mod by_log;
mod catch_up;
mod lease_syncs;
mod pending_request;
mod repair;
mod serve;
mod settling;
mod sweep;
mod syncs;

use std::collections::BTreeMap;
use std::time::Duration;

use self::{
    announcement::Announcement,
    catch_up::CatchUp,
    repair::Repair,
    settling::Settling,
    sweep::Sweeper,
    syncs::{Purpose, Syncs},
};
use cartwheel_ring::{Key, NodeId, Partition};

use crate::local::{Local, ReplyTo};
use crate::message::{Id, RepairMessage};
use crate::pacing::links;
use crate::pairs::Approach;
use crate::repair::{Errand, Order};
use crate::store::{Lens, StoreUnavailable};
use crate::timing::background::STALLED_AFTER;
use crate::{Time, Traffic};

#[derive(Default)]
pub(crate) struct Background {
    /// The life of the disk that all the rest is about.
    run: Option<Id>,
    syncs: Syncs,
    catch_up: CatchUp,
    repair: Repair,
    settling: Settling,
    announcement: Announcement,
    sweeper: Sweeper,
    /// The last neighbour to be asked for some of a link's cap.
    last_lender: Option<NodeId>,
}

impl Background {
    pub fn beat(&mut self, local: &mut Local) {
        let is_vote_awaited = !local.partitions.catching_up().is_empty();
        local.counters.pace_cuts += u64::from(local.pacer.adjust(is_vote_awaited));
        let pacing = local.pacer.pacing();
        let members = 1 + local.dc_peers().count();
        local.links.divide(
            pacing.enabled.then_some(pacing.link_cap_bytes_per_second),
            members,
        );
        if self.is_ready(local) {
            self.catch_up.beat(local, &mut self.syncs);
            self.repair.beat(local, &mut self.syncs);
            lease_syncs::begin(local, &mut self.syncs);
            self.settling.beat(local, &mut self.syncs);
            self.announcement.beat(local);
            self.sweeper.beat(local);
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let seconds = local.pacer.refill(local.work_now);
        local.links.refill(seconds);
        for dc in local.links.take_asks() {
            let after = self.last_lender.unwrap_or(local.me).0.wrapping_add(1);
            self.last_lender = local.dc_peers().min_by_key(|it| it.0.wrapping_sub(after));
            if let Some(lender) = self.last_lender {
                local.send(lender, Traffic::Gossip, RepairMessage::Borrow { dc });
            }
        }
        if self.is_ready(local) {
            self.catch_up.take_slice(local, &mut self.syncs);
            self.syncs.tick(local);
            self.catch_up.credit(local, self.syncs.take_finished());
        }
    }

    /// The carts that have fallen due and that the coordinator should read now, which are at most `room`.
    pub fn sweep(&mut self, local: &mut Local, room: usize) -> Vec<Key> {
        if self.is_ready(local) {
            self.sweeper.tick(local, room)
        } else {
            Vec::new()
        }
    }

    /// Answers a peer's request. It may be run again for the same one, as `store/cold.rs` explains.
    pub fn serve(
        &mut self,
        local: &mut Local,
        from: ReplyTo,
        request: &RepairMessage,
    ) -> Result<(), StoreUnavailable> {
        if let RepairMessage::Compare {
            lens: Lens::Short { .. },
            ..
        } = request
        {
            self.note_walk(local.now);
        }
        local.peers.show_state(from.node);
        if !self.is_ready(local) {
            return Ok(());
        }
        match *request {
            RepairMessage::Compare {
                id,
                ref steps,
                lens,
                ref groups,
            } => serve::compare(local, from, id, steps, lens, groups),
            RepairMessage::Borrow { dc } => {
                if let Some(bytes) = local.links.lend(dc) {
                    local.answer(from, RepairMessage::Lend { dc, bytes });
                }
            }
            RepairMessage::Lend { dc, bytes } => local.links.take_loan(dc, bytes),
            RepairMessage::Glance { members, shared } => {
                self.repair.glanced(local, from.node, members, shared)
            }
            RepairMessage::Relieve { members, ref steps } => {
                (steps.partitions()).for_each(|it| local.partitions.caretaking.end(it));
                let steps = steps.clone();
                local.answer(from, RepairMessage::Relieved { members, steps });
            }
            RepairMessage::Relieved { members, ref steps } => {
                (self.catch_up).note_relieved(local, from.node, members, steps)
            }
            _ => debug_assert!(request.is_reply()),
        }
        Ok(())
    }

    pub fn replied(&mut self, local: &mut Local, from: NodeId, reply: RepairMessage) {
        local
            .links
            .pay(local.view.dc_of(from), links::bytes_of(&reply));

        if self.is_ready(local) {
            self.syncs.replied(local, from, reply);
            self.catch_up.credit(local, self.syncs.take_finished());
        }
    }

    /// A member has started. A node with no disk may forget that, since it will catch up once it has one.
    pub fn hear_of_start(&mut self, local: &mut Local) {
        if self.is_ready(local) {
            self.settling.hear_of_start(local.now);
        }
    }

    /// Compares trees with a peer, so that the sorted `partitions` can be pulled from it afterwards.
    pub fn sync_for_cursors(&mut self, local: &mut Local, peer: NodeId, partitions: &[Partition]) {
        let is_free = |it: &Self, purpose| it.syncs.can_start(peer, purpose);
        if self.is_ready(local) && is_free(self, Purpose::Cursor) && is_free(self, Purpose::CatchUp)
        {
            self.syncs
                .start(local, peer, Purpose::Cursor, 0, partitions);
        }
    }

    pub fn can_approach(&self, peer: NodeId, approach: Approach) -> bool {
        self.syncs.can_start(peer, approach.into())
    }

    /// Begins what a [pair](crate::pairs) wants. Its inquiries are in no epoch of catching up.
    pub fn approach(
        &mut self,
        local: &mut Local,
        peer: NodeId,
        approach: Approach,
        epoch: u64,
        partitions: &[Partition],
    ) {
        let epoch = epoch * u64::from(approach == Approach::Sync);
        (self.syncs).start(local, peer, approach.into(), epoch, partitions);
    }

    /// Gives the pulls that syncs are waiting for.
    pub fn take_orders(&mut self) -> Vec<(NodeId, Order)> {
        self.syncs.by_log.take_orders()
    }

    /// And the walks.
    pub fn take_errands(&mut self) -> Vec<Errand> {
        std::mem::take(&mut self.syncs.errands)
    }

    pub fn has_orders(&self) -> bool {
        !self.syncs.errands.is_empty() || self.syncs.by_log.has_orders()
    }

    /// This node is at one end of a walk.
    pub fn note_walk(&mut self, now: Time) {
        self.repair.note_walk(now);
    }

    pub fn follow_pulls(
        &mut self,
        local: &mut Local,
        pulls: &mut crate::repair::Repair,
        is_beat: bool,
    ) {
        if self.is_ready(local) {
            if is_beat {
                self.syncs.pulling = pulls.unfinished(&local.store).collect();
            }
            self.syncs.follow_pulls(local, pulls);
            self.catch_up.credit(local, self.syncs.take_finished());
        }
    }

    pub fn start_repair(&mut self, local: &Local) {
        self.syncs.is_thorough_until = local.now + STALLED_AFTER;
        self.repair.start_now();
    }

    pub fn settle(
        &mut self,
        local: &mut Local,
        lacking: settling::Lacking,
        now: Time,
        within: Duration,
    ) -> Option<BTreeMap<NodeId, usize>> {
        (self.is_ready(local) && local.view.founded)
            .then(|| self.settling.awaited(local, lacking, now, within))
    }

    pub fn unheard_since(&self, local: &Local, moment: Time) -> Vec<NodeId> {
        self.settling.unheard_since(local, moment)
    }

    pub fn erasure_wait(&self, local: &Local) -> Duration {
        self.sweeper.wait(local)
    }

    pub fn syncing(&self) -> usize {
        self.syncs.len()
    }

    /// Whether a peer may have rows whose hints were lost with a disk.
    pub fn lacks_rows(&self, local: &Local) -> bool {
        self.settling.may_lack_rows(local)
    }

    /// Whether a member in reach has yet to hear that this node has started.
    pub fn owes_announcement(&self, local: &Local) -> bool {
        self.announcement.is_owed(local)
    }

    pub fn members_untold(&self) -> usize {
        self.announcement.untold()
    }

    pub fn has_work_under_way(&self) -> bool {
        self.syncs.len() > 0 || !self.sweeper.is_idle()
    }

    /// Whether it has stopped only to give clients a turn.
    pub fn is_in_a_hurry(&self, local: &Local) -> bool {
        self.catch_up.has_slices_left() && local.store.is_open()
    }

    fn is_ready(&mut self, local: &mut Local) -> bool {
        if self.run != Some(local.run) {
            self.sweeper.stop(local);
            *self = Self {
                run: Some(local.run),
                ..Self::default()
            };
        }
        local.store.is_open()
    }
}
