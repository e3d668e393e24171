//! The last stage of a write: the same delta goes to N nodes, and is saved once W have it on disk.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::fanout::{Fanout, Tally};
use crate::Time;
use crate::local::Local;
use crate::message::{Id, ReplicaRequest};
use crate::store::{Digest, Parcel};
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;

/// After this many, late acknowledgements no longer keep a write going, so no round's number is used twice.
const MAX_ROUNDS: u8 = 200;

/// How long to hold out for W owners that seem alive, when fallbacks have confirmed already.
const OWNER_PATIENCE: Duration = millis(1000);

pub(super) struct Storing {
    parcel: Parcel,
    w: usize,
    fanout: Fanout,
    round: u8,
    /// On the clock that counts pauses.
    round_began: Time,
    began: Time,
    /// When W nodes had last confirmed it, in time to count or not, and those that have since.
    progress: (Time, SmallVec<[NodeId; 3]>),
    /// What the replicas know of the row, with the digest that spares them from saying the same.
    report: Option<(Row, Digest)>,
}

impl Storing {
    pub fn new(local: &mut Local, parcel: Parcel, delta: &Row, w: usize, report: bool) -> Self {
        let (key, partition) = (&parcel.key, local.partition_of(&parcel.key));
        let report = report.then(|| {
            let own = local.standings.of(partition).is_owner.then(|| local.store.row(key).ok()).flatten();
            let known = own.unwrap_or_default().merge(delta);
            let digest = local.store.digest_of(key, &known.encode());
            (known, digest)
        });
        let fanout = Fanout::new(local, partition, w, parcel.bytes());
        let (began, progress) = (local.now, (local.now, SmallVec::new()));
        Self { parcel, w, fanout, round: 0, round_began: local.real_now, began, progress, report }
    }

    pub fn stored(
        &mut self,
        local: &mut Local,
        from: NodeId,
        round: u8,
        owners: Option<u32>,
        row: Option<Bytes>,
    ) {
        if round == self.round {
            self.fanout.confirmed(local, from, owners);
        }
        if !self.progress.1.contains(&from) {
            self.progress.1.push(from);
        }
        if self.progress.1.len() >= self.w && self.round < MAX_ROUNDS {
            self.progress = (local.now, SmallVec::new());
        }
        if let (Some((known, _)), Some(Ok(row))) = (&mut self.report, row.map(|row| Row::decode(&row))) {
            *known = known.merge(&row);
        }
    }

    pub fn declined(&mut self, from: NodeId, is_behind: bool) {
        self.fanout.declined(from, is_behind);
    }

    /// Starts over if the acknowledgements so far are too old to count.
    pub fn discard_old_acknowledgements(&mut self, local: &mut Local) {
        if local.real_now - self.round_began >= ACKNOWLEDGEMENT_LIFE {
            local.counters.write_rounds_expired += 1;
            (self.round, self.round_began) = (self.round.wrapping_add(1), local.real_now);
            self.fanout =
                Fanout::new(local, local.partition_of(&self.parcel.key), self.w, self.parcel.bytes());
        }
    }

    pub fn advance(&mut self, local: &mut Local, id: Id) -> (Tally, Time) {
        let report = self.report.as_ref().map(|(_, digest)| *digest);
        self.fanout.advance(local, || ReplicaRequest::Store {
            id,
            round: self.round,
            delta: self.parcel.clone(),
            report,
        })
    }

    /// Whether the write is degraded, once it is saved.
    pub fn verdict(&self, local: &Local, tally: Tally) -> Option<bool> {
        let owners_may_do =
            tally.as_owner + tally.owners_alive >= self.w && local.now - self.began < OWNER_PATIENCE;
        (tally.as_owner >= self.w)
            .then_some(false)
            .or((tally.confirmed >= self.w && !owners_may_do).then_some(true))
    }

    /// Whether every copy is placed, or no more can be.
    pub fn is_finished(&self, tally: Tally) -> bool {
        tally.confirmed >= self.fanout.copies() || tally.alive == 0
    }

    pub fn take_known(&mut self) -> Option<Arc<Row>> {
        self.report.take().map(|(known, _)| Arc::new(known))
    }

    pub fn last_progress(&self) -> Time {
        self.progress.0
    }

    pub fn fanout(&self) -> &Fanout {
        &self.fanout
    }
}
