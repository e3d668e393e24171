//! A write, stage by stage: lease dots, claim them if it may be a retry, then store the delta.
//!
//! The delta is fixed before anything is stored and is the same for every node, so sending it again, or
//! to another node, never applies a write twice.
//!
//! The writers of a convoy share the lease and the delta. One with an idempotency key leases and claims by
//! itself, and joins a convoy only to be stored.

use std::time::Duration;

use cartwheel_causal::{Need, Row};
use cartwheel_ring::NodeId;
use smallvec::smallvec;
use xxhash_rust::xxh3::xxh3_64;

use super::Progress;
use super::claim::{Claiming, Outcome};
use super::convoy::Convoy;
use super::fanout::Tally;
use super::lease::{Leases, Leasing};
use super::store::Storing;
use super::writers::{self, Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::message::{Answer, Ask, Id};
use crate::replica::ReceiptId;
use crate::store::Digest;
use crate::time::millis;
use crate::{Refusal, Reply, Ticket, Time, Write};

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
    Claiming(Box<Claiming>),
    Storing(Storing),
}

pub(super) struct Writing {
    id: Id,
    convoy: Convoy<Destination, Writer>,
    /// With one, this is a lone writer on its way to a convoy.
    receipt: Option<(ReceiptId, Digest)>,
    stage: Stage,
    answered: Option<Time>,
    pub wake: Time,
}

impl Writing {
    /// Puts a write in a convoy, or returns the work that it has to do first.
    pub fn join(local: &mut Local, convoys: &mut WriteConvoys, ticket: Ticket, write: Write) -> Option<Self> {
        let Write { key, edit, context, w, idempotency_key, report } = write;
        let receipt = idempotency_key.map(|name| {
            let request =
                postcard::to_stdvec(&(&edit, &context)).expect("a request can be written to memory");
            (ReceiptId::new(&key, &name), Digest(xxh3_64(&request)))
        });
        let route = Destination { key, w: w.unwrap_or(local.settings.w) };
        let writer = Writer::new(ticket, edit, context, report);
        // A write with no new dots is the same delta at every attempt, so it needs no claim either.
        if receipt.is_some() && writer.needs_dots() {
            let alone = Convoy { route, riders: smallvec![writer], left: local.now };
            return Some(Self { receipt, ..Self::new(local, alone) });
        }
        let weight = writer.weight();
        convoys.join(local.now, route, writer, weight);
        None
    }

    pub fn new(local: &mut Local, mut convoy: Convoy<Destination, Writer>) -> Self {
        let needs = writers::needs_of(&convoy.riders);
        let stage = match needs.is_empty() {
            true => store(local, &mut convoy),
            false => Stage::Leasing(Leasing::default(), needs),
        };
        Self { id: local.new_id(), convoy, receipt: None, stage, answered: None, wake: local.now }
    }

    pub fn id(&self) -> Id {
        self.id
    }

    /// Says whether the dots were used.
    pub fn leased(&mut self, local: &mut Local, dots: Row, dead: Row) -> bool {
        let Stage::Leasing(..) = self.stage else { return false };
        writers::deal(&mut self.convoy.riders, dots, dead);
        self.stage = match self.receipt {
            Some(receipt) => {
                let (Destination { key, w }, dots) =
                    (self.convoy.route.clone(), self.convoy.riders[0].dots());
                Stage::Claiming(Box::new(Claiming::new(local, self.id, key, w, receipt, dots.clone())))
            }
            None => store(local, &mut self.convoy),
        };
        true
    }

    pub fn answered(&mut self, local: &mut Local, from: NodeId, answer: Answer) {
        match (&mut self.stage, answer) {
            (Stage::Leasing(leasing, _), Answer::Declined { .. }) => leasing.declined(from),
            (Stage::Claiming(claiming), Answer::Claimed { round, rivals, applied, .. }) => {
                claiming.claimed(local, from, round, rivals, applied)
            }
            (Stage::Claiming(claiming), Answer::Declined { is_behind, .. }) => {
                claiming.declined(from, is_behind)
            }
            (Stage::Storing(storing), Answer::Stored { round, homes, row, .. }) => {
                storing.stored(local, from, round, homes, row)
            }
            (Stage::Storing(storing), Answer::Declined { is_behind, .. }) => {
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
            Stage::Leasing(leasing, needs) => {
                let (key, receipt) = (&self.convoy.route.key, self.receipt);
                let with_dead =
                    self.convoy.riders.iter().any(|writer| writer.needs_dots() && writer.has_context());
                let message =
                    |id| Ask::Lease { id, key: key.clone(), needs: needs.clone(), receipt, with_dead };
                self.wake = leasing.advance(local, leases, self.id, key, message);
                return Progress::UnderWay;
            }
            Stage::Claiming(claiming) => match claiming.advance(local) {
                Outcome::Pending(pending, wake) => (tally, self.wake) = (pending, wake),
                Outcome::KeyReused => return self.refuse(local, convoys, Refusal::IdempotencyKeyReused),
                Outcome::Agreed { dots, is_sure } => {
                    let mut writer = self.convoy.riders.remove(0);
                    writer.agreed(dots, is_sure);
                    let weight = writer.weight();
                    convoys.join(local.now, self.convoy.route.clone(), writer, weight);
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
        if self.receipt.is_none() {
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
