//! The work that brings replicas together without any client's help.
//!
//! There are only two mechanisms. A **sync** pulls what a peer has in a partition and this node lacks;
//! catching up, moving in and Merkle repair are all syncs, begun for different reasons. A **handoff** gives
//! away a partition that this node does not own, whether it holds a few hints or the whole of it. In both,
//! rows move only when their receiver asks for them, and it asks only when its **pacer** has credit.
//! Between data centers all of it also stays under the cap of their **link**.

mod catch_up;
mod descent;
mod handoff;
mod handoffs;
mod links;
mod pacer;
mod repair;
mod retry;
mod scans;
mod serve;
mod steps;
mod syncs;

pub use self::scans::Scans;
use self::{catch_up::CatchUp, handoffs::Handoffs, repair::Repair, syncs::Syncs};
pub(crate) use self::{links::Links, pacer::Pacer, steps::Steps};
use crate::local::{Local, ReplyTo};
use crate::message::{Id, RepairMessage};
use crate::store::StoreUnavailable;

#[derive(Default)]
pub(crate) struct Background {
    /// The life of the disk that all the rest is about.
    run: Option<Id>,
    syncs: Syncs,
    catch_up: CatchUp,
    repair: Repair,
    handoffs: Handoffs,
}

impl Background {
    pub fn beat(&mut self, local: &mut Local) {
        local.counters.pace_cuts += u64::from(local.pacer.adjust());
        let pacing = local.pacer.pacing();
        let members = 1 + local.neighbours().count();
        local.links.divide(pacing.enabled.then_some(pacing.link_cap_bytes_per_second), members);
        if self.is_ready(local) {
            self.catch_up.beat(local, &mut self.syncs);
            self.repair.beat(local, &mut self.syncs);
            self.handoffs.beat(local);
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let seconds = local.pacer.refill(local.now);
        local.links.refill(seconds);
        if self.is_ready(local) {
            // Whichever goes first takes the credit, and a move may want all of it for hours.
            if local.rng.bool() {
                self.syncs.tick(local);
                self.handoffs.tick(local);
            } else {
                self.handoffs.tick(local);
                self.syncs.tick(local);
            }
            self.catch_up.credit(local, self.syncs.take_finished());
        }
    }

    pub fn receive(&mut self, local: &mut Local, from: ReplyTo, chore: RepairMessage) {
        if chore.is_reply() {
            local.links.pay(local.view.dc_of(from.node), links::bytes_of(&chore));
        }
        self.repair.overhear(local, &chore);
        // A failed disk is reported when the event ends, and the peer's request simply times out.
        if self.is_ready(local) && self.route(local, from, chore).is_ok() {
            self.catch_up.credit(local, self.syncs.take_finished());
        }
    }

    fn route(
        &mut self,
        local: &mut Local,
        from: ReplyTo,
        chore: RepairMessage,
    ) -> Result<(), StoreUnavailable> {
        match chore {
            RepairMessage::Compare { id, steps, lens, groups } => {
                serve::compare(local, from, id, &steps, lens, &groups)
            }
            RepairMessage::Describe { id, partition, lens, branches } => {
                serve::describe(local, from, id, partition, lens, &branches)?
            }
            RepairMessage::Fetch { id, partition, stretches, held, resume, most_bytes } => {
                serve::fetch(local, from, id, partition, &stretches, held, resume, most_bytes)?
            }
            RepairMessage::Hand { id, partition, owners, step } => {
                serve::take_over(local, from, id, partition, owners, step)?
            }
            RepairMessage::Glance { members, shared } => {
                self.repair.glanced(local, from.node, members, shared)
            }
            RepairMessage::Nudge { partition, stretches } => {
                self.syncs.nudged(local, from.node, partition, stretches)
            }
            RepairMessage::Handed { id, partition, verdict } => {
                self.handoffs.handed(local, from.node, id, partition, verdict)
            }
            RepairMessage::Compared { .. }
            | RepairMessage::Described { .. }
            | RepairMessage::Fetched { .. } => self.syncs.replied(local, from.node, chore),
        }
        Ok(())
    }

    pub fn start_repair(&mut self) {
        self.repair.start_now();
    }

    pub fn syncing(&self) -> usize {
        self.syncs.len()
    }

    pub fn has_work_under_way(&self) -> bool {
        self.syncs.len() > 0 || !self.handoffs.is_idle()
    }

    fn is_ready(&mut self, local: &Local) -> bool {
        if self.run != Some(local.run) {
            *self = Self { run: Some(local.run), handoffs: Handoffs::new(local), ..Self::default() };
        }
        local.store.is_open()
    }
}
