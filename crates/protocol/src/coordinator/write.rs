//! A write, stage by stage: lease dots, claim them if it may be a retry, then store the delta.
//!
//! The delta is fixed before anything is stored and is the same for every node, so sending it again, or
//! to another node, never applies a write twice.

use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::{Change, Dot, Item, Need, Row, apply, needs};
use cartwheel_ring::{Key, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use super::Progress;
use super::claim::{Claiming, Outcome};
use super::fanout::Tally;
use super::lease::{Leases, Leasing};
use super::store::Storing;
use crate::local::Local;
use crate::message::{Answer, Ask, Id};
use crate::replica::ReceiptId;
use crate::store::{Digest, Parcel};
use crate::time::millis;
use crate::{Edit, Refusal, Reply, Saved, Ticket, Time, Write};

/// With fewer than W nodes reachable, a write is refused before stock clients time out and resend it.
/// Suspicion is not enough for that: an overloaded node is often a suspect.
const REFUSE_AFTER: Duration = millis(1800);
/// With W reachable, it is refused only when their disks have not confirmed it in this long.
const STALLED_AFTER: Duration = millis(15_000);
/// After the client has its answer, the remaining copies are pursued for this long.
const LINGER: Duration = millis(1500);

#[expect(clippy::large_enum_variant, reason = "every write ends in the largest, and is boxed whole")]
enum Stage {
    Leasing(Leasing, Vec<Need>),
    Claiming(Box<Claiming>),
    Storing(Storing),
}

/// What the client asked for, in the terms that carts and objects share.
struct Intent {
    key: Key,
    changes: Vec<Change>,
    value: Option<Bytes>,
    context: Option<Row>,
    w: usize,
    report: bool,
}

pub(super) struct Writing {
    id: Id,
    ticket: Ticket,
    intent: Intent,
    receipt: Option<(ReceiptId, Digest)>,
    /// Added to the updated context, so that a client who only ever writes gathers no gaps.
    issuers_dead: Row,
    may_have_twin: bool,
    stage: Stage,
    began: Time,
    answered: Option<Time>,
    pub wake: Time,
}

impl Writing {
    pub fn new(local: &mut Local, id: Id, ticket: Ticket, write: Write) -> Self {
        let Write { key, edit, context, w, idempotency_key, report } = write;
        let receipt = idempotency_key.map(|name| {
            let request =
                postcard::to_stdvec(&(&edit, &context)).expect("a request can be written to memory");
            (ReceiptId::new(&key, &name), Digest(xxh3_64(&request)))
        });
        let (changes, value) = match edit {
            Edit::Cart(changes) => (changes, None),
            Edit::Put(value) => {
                (vec![Change::Clear, Change::Add { item: Item::new(), quantity: 1 }], Some(value))
            }
            Edit::Delete => (vec![Change::Clear], None),
        };
        let needs = needs(context.as_ref().unwrap_or(&Row::default()), &changes);
        let intent = Intent { key, changes, value, context, w: w.unwrap_or(local.settings.w), report };
        // A write with no new dots is the same delta at every attempt, so it needs no claim either.
        let stage = match needs.is_empty() {
            true => intent.store(local, &Row::default()),
            false => Stage::Leasing(Leasing::default(), needs),
        };
        let (issuers_dead, now) = (Row::default(), local.now);
        Self {
            id,
            ticket,
            intent,
            receipt,
            issuers_dead,
            may_have_twin: false,
            stage,
            began: now,
            answered: None,
            wake: now,
        }
    }

    /// Says whether the dots were used.
    pub fn leased(&mut self, local: &mut Local, dots: Row, dead: Row) -> bool {
        let Stage::Leasing(..) = self.stage else { return false };
        self.issuers_dead = dead.dead();
        self.stage = match self.receipt {
            Some(receipt) => {
                let (key, w) = (self.intent.key.clone(), self.intent.w);
                Stage::Claiming(Box::new(Claiming::new(local, self.id, key, w, receipt, dots)))
            }
            None => self.intent.store(local, &dots),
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

    pub fn advance(&mut self, local: &mut Local, leases: &mut Leases) -> Progress {
        let tally;
        match &mut self.stage {
            Stage::Leasing(leasing, needs) => {
                let Intent { key, context, .. } = &self.intent;
                let (receipt, with_dead) = (self.receipt, context.is_some());
                let message =
                    |id| Ask::Lease { id, key: key.clone(), needs: needs.clone(), receipt, with_dead };
                self.wake = leasing.advance(local, leases, self.id, key, message);
                return Progress::UnderWay;
            }
            Stage::Claiming(claiming) => match claiming.advance(local) {
                Outcome::Pending(pending, wake) => (tally, self.wake) = (pending, wake),
                Outcome::KeyReused => return self.refuse(local, Refusal::IdempotencyKeyReused),
                Outcome::Agreed { dots, is_sure } => {
                    self.may_have_twin = !is_sure;
                    self.stage = self.intent.store(local, &dots);
                    return self.advance(local, leases);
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
                    let degraded = degraded || self.may_have_twin;
                    let update = |old: Row| old.merge(&storing.delta).merge(&self.issuers_dead);
                    let (context, token) = (self.intent.context.take().map(update), storing.delta.nameless());
                    local.counters.writes += 1;
                    local.counters.degraded_writes += u64::from(degraded);
                    local.reply(
                        self.ticket,
                        Reply::Saved(Saved { token, context, known: storing.take_known(), degraded }),
                    );
                    self.answered = Some(local.now);
                }
                if let Some(answered) = self.answered {
                    let is_done = storing.is_finished(tally) || local.now - answered >= LINGER;
                    return if is_done { Progress::Done } else { Progress::UnderWay };
                }
            }
        }
        self.refuse_if_hopeless(local, tally)
    }

    fn refuse_if_hopeless(&self, local: &mut Local, tally: Tally) -> Progress {
        let (w, is_storing) = (self.intent.w, matches!(self.stage, Stage::Storing(_)));
        if local.now - self.began
            < if tally.confirmed + tally.reachable < w { REFUSE_AFTER } else { STALLED_AFTER }
        {
            return Progress::UnderWay;
        }
        self.refuse(
            local,
            Refusal::Unconfirmed { confirmed: if is_storing { tally.confirmed } else { 0 }, w },
        )
    }

    fn refuse(&self, local: &mut Local, refusal: Refusal) -> Progress {
        local.counters.refused_writes += 1;
        local.reply(self.ticket, Reply::Refused(refusal));
        Progress::Done
    }
}

impl Intent {
    fn store(&self, local: &mut Local, dots: &Row) -> Stage {
        let delta = apply(self.context.as_ref().unwrap_or(&Row::default()), &self.changes, dots);
        let values = dots.live_dots(Dot::FIRST).zip(self.value.clone()).collect();
        let parcel = Parcel { key: self.key.clone(), row: delta.encode().into(), values };
        Stage::Storing(Storing::new(local, parcel, delta, self.w, self.report))
    }
}
