//! A write, stage by stage: lease dots, claim them if it may be a retry, then store the delta.
//!
//! The delta is fixed before anything is stored and is the same for every node, so sending it again, or
//! to another node, never applies a write twice.
//!
//! The writers of a convoy share the lease and the delta. One with an idempotency key gets off in between,
//! claims its dots by itself, and is stored with a later convoy.

pub(super) mod allocate;
pub(super) mod fanout;
mod replicate;

use std::time::Duration;

use cartwheel_causal::{Need, Row};
use cartwheel_ring::NodeId;

use self::allocate::{Leases, Leasing};
use self::fanout::Tally;
use self::replicate::Storing;
use super::Progress;
use super::claim::{Claiming, Outcome};
use super::convoy::Convoy;
use super::writers::{self, Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::message::{Id, ReplicaRequest, ReplicaResponse};
use crate::time::millis;
use crate::{Refusal, Reply, Time};

/// With fewer than W nodes reachable, a write is refused before stock clients time out and resend it.
/// Suspicion is not enough for that: an overloaded node is often a suspect.
const REFUSE_AFTER: Duration = millis(1800);
/// With W reachable, it is refused only when their disks have not confirmed it in this long, even late.
const STALLED_AFTER: Duration = millis(15_000);
/// After the client has its answer, the remaining copies are pursued for this long.
const LINGER: Duration = millis(1500);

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
        let needs = writers::needs_of(&convoy.riders);
        let stage = match needs.is_empty() {
            true => store(local, &mut convoy),
            false => Stage::Leasing(Leasing::default(), needs),
        };
        Self { id: local.new_id(), convoy, stage, answered: None, wake: local.now }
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
            self.stage = store(local, &mut self.convoy);
        }
        Some(claimants)
    }

    pub fn answered(&mut self, local: &mut Local, from: NodeId, answer: ReplicaResponse) {
        match (&mut self.stage, answer) {
            (Stage::Leasing(leasing, _), ReplicaResponse::Declined { .. }) => leasing.declined(from),
            (Stage::Claiming(claiming), ReplicaResponse::Claimed { round, rivals, applied, .. }) => {
                claiming.claimed(local, from, round, rivals, applied)
            }
            (Stage::Claiming(claiming), ReplicaResponse::Declined { is_behind, .. }) => {
                claiming.declined(from, is_behind)
            }
            (Stage::Storing(storing), ReplicaResponse::Stored { round, owners, row, .. }) => {
                storing.stored(local, from, round, owners, row)
            }
            (Stage::Storing(storing), ReplicaResponse::Declined { is_behind, .. }) => {
                storing.declined(from, is_behind)
            }
            _ => {}
        }
    }

    pub fn advance(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        leases: &mut Leases,
    ) -> Progress {
        let tally;
        match &mut self.stage {
            Stage::Leasing(..) if self.convoy.riders.is_empty() => {
                convoys.arrived(local.now, &self.convoy);
                return Progress::Done;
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
                return Progress::UnderWay;
            }
            Stage::Claiming(claiming) => match claiming.advance(local) {
                Outcome::Pending(pending, wake) => (tally, self.wake) = (pending, wake),
                Outcome::KeyReused => return self.refuse(local, convoys, Refusal::IdempotencyKeyReused),
                Outcome::Agreed { dots, is_sure } => {
                    let mut writer = self.convoy.riders.remove(0);
                    writer.agreed(dots, is_sure);
                    writer.join(local, convoys, self.convoy.route.clone());
                    return Progress::Done;
                }
            },
            Stage::Storing(storing) => {
                if self.answered.is_none() {
                    storing.discard_old_acknowledgements(local);
                }
                (tally, self.wake) = storing.advance(local, self.id);
                if self.answered.is_none()
                    && let Some(degraded) = storing.verdict(local, tally)
                {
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
                if let Some(answered) = self.answered {
                    let is_done = storing.is_finished(tally) || local.now - answered >= LINGER;
                    return if is_done { Progress::Done } else { Progress::UnderWay };
                }
            }
        }
        self.refuse_if_hopeless(local, convoys, tally)
    }

    fn refuse_if_hopeless(
        &mut self,
        local: &mut Local,
        convoys: &mut WriteConvoys,
        tally: Tally,
    ) -> Progress {
        let (w, left) = (self.convoy.route.w, self.convoy.left);
        let (fanout, confirmed, last_progress) = match &self.stage {
            _ if local.now - left < REFUSE_AFTER => return Progress::UnderWay,
            Stage::Leasing(..) => return Progress::UnderWay,
            Stage::Claiming(claiming) => (claiming.fanout(), 0, left),
            Stage::Storing(storing) => (storing.fanout(), tally.confirmed, storing.last_progress()),
        };
        let is_in_reach = fanout.untried(local).take(w).count() + tally.confirmed + tally.reachable >= w;
        if is_in_reach && local.now - last_progress < STALLED_AFTER {
            return Progress::UnderWay;
        }
        self.refuse(local, convoys, Refusal::Unconfirmed { confirmed, w })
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

fn store(local: &mut Local, Convoy { route, riders, .. }: &mut Convoy<Destination, Writer>) -> Stage {
    let (parcel, delta) = writers::pack(&route.key, riders);
    let report = riders.iter().any(|writer| writer.report);
    Stage::Storing(Storing::new(local, parcel, &delta, route.w, report))
}
