//! A write, stage by stage: lease dots, claim them if it may be a retry, then store the delta.
//!
//! The delta is fixed before anything is stored and is the same for every node, so sending it again, or
//! to another node, never applies a write twice.
//!
//! The writers of a convoy share the lease and the delta. One with an idempotency key gets off in between,
//! claims its dots by itself, and is stored with a later convoy.

pub(super) mod allocate;
mod delays;
mod fanout;
mod replicate;
mod send_window;
mod sloppy_quorum;

use cartwheel_causal::{Need, Row};
use cartwheel_ring::NodeId;

use self::allocate::{Leases, Leasing};
use self::delays::Delays;
use self::replicate::Storing;
use self::send_window::{SendWindows, Stream};
use self::sloppy_quorum::Verdict;
use super::Progress;
use super::claim::{Claiming, Outcome};
use super::convoy::Convoy;
use super::writers::{self, Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::message::{Decline, Id, ReplicaRequest, ReplicaResponse, Size};
use crate::timing::write::{LINGER, REFUSE_AFTER};
use crate::{Refusal, Reply, Ticket, Time};

/// What all of a coordinator's writes know of the replicas together.
#[derive(Default)]
pub(super) struct Replicas {
    delays: Delays,
    windows: SendWindows,
}

impl Replicas {
    /// Learns what it can from any response, whether or not its write is still under way.
    pub fn observe(&mut self, local: &mut Local, from: NodeId, response: &ReplicaResponse) {
        match *response {
            ReplicaResponse::Stored { id, acknowledgement, .. } => {
                let stamp = acknowledgement.stamp;
                self.delays.answered(from, stamp, local.now);
                if stamp.size != Size::Small {
                    self.windows.acknowledged(local, Stream { to: from, size: stamp.size }, id);
                }
            }
            ReplicaResponse::Probed { stamp, can_write } => {
                self.windows.probe_answered(local.now, from, stamp);
                if can_write {
                    self.delays.answered(from, stamp, local.now);
                } else {
                    self.delays.found_unable(from, stamp.sent, local.now);
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.delays.forget_old(local.now);
        self.windows.tick(local);
    }
}

#[expect(clippy::large_enum_variant, reason = "every write ends in the largest, and is boxed whole")]
enum Stage {
    Leasing(Leasing, Vec<Need>),
    /// For one writer, who is between convoys and not counted among them.
    Claiming(Box<Claiming>),
    Storing(Storing),
}

pub(super) struct Writing {
    id: Id,
    convoy: Convoy<Destination, Writer>,
    stage: Stage,
    answered: Option<Time>,
    pub wake: Time,
}

impl Writing {
    pub fn new(local: &mut Local, mut convoy: Convoy<Destination, Writer>) -> Self {
        let id = local.new_id();
        let needs = writers::needs_of(&convoy.riders);
        let stage = match needs.is_empty() {
            true => store(local, id, &mut convoy),
            false => Stage::Leasing(Leasing::new(convoy.since), needs),
        };
        Self { id, convoy, stage, answered: None, wake: local.now }
    }

    pub fn id(&self) -> Id {
        self.id
    }

    /// If the dots were used, returns the work of those writers who must now claim theirs.
    pub fn leased(&mut self, local: &mut Local, dots: Row, dead: Row) -> Option<Vec<Self>> {
        let Stage::Leasing(..) = self.stage else { return None };
        writers::deal(&mut self.convoy.riders, dots, dead);
        let mut claimants = Vec::new();
        for mut writer in std::mem::take(&mut self.convoy.riders) {
            let Some(receipt) = writer.receipt.take() else {
                self.convoy.riders.push(writer);
                continue;
            };
            let (id, Destination { key, w }) = (local.new_id(), self.convoy.route.clone());
            let claiming = Claiming::new(local, id, key, w, receipt, writer.dots().clone());
            let convoy = Convoy::of_one(self.convoy.route.clone(), writer, self.convoy.left);
            let stage = Stage::Claiming(Box::new(claiming));
            claimants.push(Self { id, convoy, stage, answered: None, wake: local.now });
        }
        if !self.convoy.riders.is_empty() {
            self.stage = store(local, self.id, &mut self.convoy);
        }
        Some(claimants)
    }

    pub fn answered(&mut self, local: &mut Local, from: NodeId, answer: ReplicaResponse) {
        match (&mut self.stage, answer) {
            (Stage::Leasing(leasing, _), ReplicaResponse::Declined { .. }) => leasing.declined(from),
            (Stage::Claiming(claiming), ReplicaResponse::Claimed { round, rivals, applied, .. }) => {
                claiming.claimed(local, from, round, rivals, applied)
            }
            (Stage::Claiming(claiming), ReplicaResponse::Declined { reason, .. }) => {
                claiming.declined(from, reason == Decline::BufferFull)
            }
            (Stage::Storing(storing), ReplicaResponse::Stored { acknowledgement, row, .. }) => {
                storing.fanout.stored(local, from, acknowledgement);
                storing.reported(row);
            }
            (Stage::Storing(storing), ReplicaResponse::Confirmed { acknowledgement, .. }) => {
                storing.fanout.confirmed(local, from, acknowledgement)
            }
            (Stage::Storing(storing), ReplicaResponse::Declined { reason, .. }) => {
                storing.fanout.declined(from, reason)
            }
            _ => {}
        }
    }

    pub fn advance(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        leases: &mut Leases,
        replicas: &mut Replicas,
    ) -> Progress {
        match &mut self.stage {
            Stage::Leasing(..) if self.convoy.riders.is_empty() => {
                convoys.arrived(local.now, &self.convoy);
                Progress::Done
            }
            Stage::Leasing(leasing, needs) => {
                // The issuer may know a lone retry's first dots. One in a crowd learns them when it claims.
                let receipt = if let [only] = &*self.convoy.riders { only.receipt } else { None };
                let key = &self.convoy.route.key;
                let with_dead =
                    self.convoy.riders.iter().any(|writer| writer.needs_dots() && writer.has_context());
                let message = |id| ReplicaRequest::Lease {
                    id,
                    key: key.clone(),
                    needs: needs.clone(),
                    receipt,
                    with_dead,
                };
                self.wake = leasing.advance(local, leases, self.id, key, message);
                Progress::UnderWay
            }
            Stage::Claiming(claiming) => match claiming.advance(local) {
                Outcome::Pending(wake) => {
                    self.wake = wake;
                    let w = self.convoy.route.w;
                    if local.now - self.convoy.left < REFUSE_AFTER || claiming.is_in_reach(local) {
                        return Progress::UnderWay;
                    }
                    self.refuse(local, convoys, Refusal::Unconfirmed { confirmed: 0, w })
                }
                Outcome::KeyReused => self.refuse(local, convoys, Refusal::IdempotencyKeyReused),
                Outcome::Agreed { dots, is_sure } => {
                    let mut writer = self.convoy.riders.remove(0);
                    writer.agreed(dots, is_sure);
                    writer.join(local, convoys, self.convoy.route.clone());
                    Progress::Done
                }
            },
            Stage::Storing(storing) => {
                let tally = storing.advance(local, replicas);
                self.wake = storing.fanout.wake;
                if self.answered.is_none() {
                    let degraded = match storing.fanout.verdict(local, replicas, &tally) {
                        Verdict::Wait => return Progress::UnderWay,
                        Verdict::Saved => false,
                        Verdict::Degraded => true,
                        Verdict::Refused => {
                            storing.fanout.call_off(replicas);
                            let refusal = Refusal::Unconfirmed { confirmed: tally.saved_on, w: tally.w };
                            return self.refuse(local, convoys, refusal);
                        }
                    };
                    convoys.arrived(local.now, &self.convoy);
                    local.counters.shared_writes += self.convoy.riders.len() as u64 - 1;
                    let known = storing.take_known();
                    for writer in self.convoy.riders.drain(..) {
                        let (ticket, saved) = (writer.ticket, writer.saved(known.as_ref(), degraded));
                        local.counters.writes += 1;
                        local.counters.degraded_writes += u64::from(saved.degraded);
                        local.reply(ticket, Reply::Saved(saved));
                    }
                    self.answered = Some(local.now);
                }
                let has_lingered = self.answered.is_some_and(|answered| local.now - answered >= LINGER);
                if has_lingered || sloppy_quorum::is_finished(&tally) {
                    storing.fanout.call_off(replicas);
                    return Progress::Done;
                }
                Progress::UnderWay
            }
        }
    }

    /// Ends the write if it has stalled and all of its clients have gone. It may still appear, like a refused one.
    pub fn abandon(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        replicas: &mut Replicas,
        has_gone: &dyn Fn(Ticket) -> bool,
    ) -> Progress {
        let Stage::Storing(storing) = &self.stage else { return Progress::UnderWay };
        let is_wanted =
            self.answered.is_some() || !self.convoy.riders.iter().all(|writer| has_gone(writer.ticket));
        if is_wanted || !self.convoy.is_stalled(local.now) {
            return Progress::UnderWay;
        }
        storing.fanout.call_off(replicas);
        convoys.arrived(local.now, &self.convoy);
        self.convoy.riders.iter().for_each(|writer| local.abandon(writer.ticket));
        Progress::Done
    }

    fn refuse(&mut self, local: &mut Local, convoys: &mut WriteConvoys, refusal: Refusal) -> Progress {
        if !matches!(self.stage, Stage::Claiming(_)) {
            convoys.arrived(local.now, &self.convoy);
        }
        for writer in self.convoy.riders.drain(..) {
            local.counters.refused_writes += 1;
            local.reply(writer.ticket, Reply::Refused(refusal));
        }
        Progress::Done
    }
}

fn store(
    local: &mut Local,
    id: Id,
    Convoy { route, riders, since, .. }: &mut Convoy<Destination, Writer>,
) -> Stage {
    let (parcel, delta) = writers::pack(&route.key, riders);
    let report = riders.iter().any(|writer| writer.report);
    Stage::Storing(Storing::new(local, id, *since, parcel, &delta, route.w, report))
}
