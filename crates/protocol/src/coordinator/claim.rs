//! The extra stage of a write with an idempotency key: agreeing on its dots with any other attempt.
//!
//! Two attempts with the same dots are the same delta, which merges as one. Two with different dots are
//! twins, and no later merge can tell them from two honest adds; killing one after shoppers have seen both
//! would lose somebody's edit. So the agreement has to come before any delta is stored, anywhere.
//!
//! An attempt records a claim to its dots on the owners, and goes ahead once a majority have it on disk
//! and know of no rival with other dots. Any two majorities share an owner, which recorded one claim first
//! and told the other; and an attempt that has gone ahead never changes its claim. So two cannot go ahead
//! with different dots. An attempt that meets a rival claims again, with the dots that all can settle on:
//! those of a delta that some replica already has; or else of the rival that has stood still the longest,
//! since it has gone ahead or its coordinator has stopped; or else the lowest.
//!
//! Without a majority the write must still be saved, so it goes by whatever nodes it can reach. It
//! may then have a twin, or get one, so it is answered as degraded even if the owners go on to store it.

use std::cmp::Reverse;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId};

use super::claim_fanout::Fanout;
use crate::Time;
use crate::local::Local;
use crate::message::{Id, ReplicaRequest};
use crate::replica::{Claim, ReceiptId};
use crate::store::Digest;
use crate::time::millis;

/// How long to hold out for a majority of owners that seem alive.
const MAJORITY_PATIENCE: Duration = millis(1500);
/// Rivals that never give way have both gone ahead already, on two sides of a partition.
const MAX_ROUNDS: u8 = 10;

pub(super) enum Outcome {
    Pending(Time),
    Agreed { dots: Row, is_sure: bool },
    KeyReused,
}

pub(super) struct Claiming {
    key: Key,
    w: usize,
    receipt: ReceiptId,
    claim: Claim,
    began: Time,
    fanout: Fanout,
    /// Each other attempt's latest claim, with the number of this attempt's rounds that it has outlasted.
    rivals: Vec<(Claim, u8)>,
    applied: Option<Row>,
}

impl Claiming {
    pub fn new(
        local: &Local,
        id: Id,
        key: Key,
        w: usize,
        (receipt, request): (ReceiptId, Digest),
        dots: Row,
    ) -> Self {
        let (claim, fanout) = (
            Claim { attempt: id, round: 0, request, dots },
            Fanout::new(local, local.partition_of(&key), w, 0),
        );
        Self { key, w, receipt, claim, began: local.now, fanout, rivals: Vec::new(), applied: None }
    }

    pub fn claimed(
        &mut self,
        local: &mut Local,
        from: NodeId,
        round: u8,
        rivals: Vec<Claim>,
        applied: Option<Row>,
    ) {
        self.applied = self.applied.take().or(applied);
        if round == self.claim.round {
            self.fanout.confirmed(local, from, Some(self.fanout.owners.digest()));
        }
        for rival in rivals {
            match self.rivals.iter_mut().find(|(known, _)| known.attempt == rival.attempt) {
                Some(known) if known.0.round < rival.round => *known = (rival, 0),
                Some(_) => {}
                None => self.rivals.push((rival, 0)),
            }
        }
    }

    pub fn declined(&mut self, from: NodeId, is_behind: bool) {
        self.fanout.declined(from, is_behind);
    }

    pub fn advance(&mut self, local: &mut Local) -> Outcome {
        if self.rivals.iter().any(|(rival, _)| rival.request != self.claim.request) {
            return Outcome::KeyReused;
        }
        if local.now < self.began {
            return Outcome::Pending(self.began);
        }
        // A node with an empty disk learns who the owners are only after it has begun to take writes.
        if self.fanout.owners != local.owners_of(&self.key) {
            self.fanout = Fanout::new(local, local.partition_of(&self.key), self.w, 0);
        }
        let message = || ReplicaRequest::Claim {
            id: self.claim.attempt,
            key: self.key.clone(),
            receipt: self.receipt,
            claim: self.claim.clone(),
        };
        let (tally, wake) = self.fanout.advance(local, message);

        // Everyone who may reply is heard out, because any one of them may know of the first attempt.
        let majority = local.settings.layout.replicas() / 2 + 1;
        let is_hopeless = local.view.founded && tally.as_owner + tally.owners_alive < majority
            || local.now - self.began >= MAJORITY_PATIENCE;
        if tally.expected > 0 || !(tally.as_owner >= majority || is_hopeless && tally.confirmed >= self.w) {
            return Outcome::Pending(wake);
        }

        if self.rivals.iter().all(|(rival, _)| rival.dots == self.claim.dots) {
            let dots = std::mem::take(&mut self.claim.dots);
            return Outcome::Agreed { dots, is_sure: tally.as_owner >= majority };
        }
        local.counters.claim_conflicts += 1;
        let favourite = self.favourite();
        let gives_way = favourite != self.claim.dots;
        local.counters.retries_recognised += u64::from(gives_way);
        if self.applied.is_some() || self.claim.round == MAX_ROUNDS {
            return Outcome::Agreed { dots: favourite, is_sure: self.applied.is_some() };
        }

        // One that keeps its dots gives the others a moment to take them.
        self.began = local.now + millis(if gives_way { 0 } else { local.rng.u64(5..40) });
        (self.claim.dots, self.claim.round) = (favourite, self.claim.round + 1);
        self.rivals.iter_mut().for_each(|(_, stood)| *stood += 1);
        self.fanout = Fanout::new(local, local.partition_of(&self.key), self.w, 0);
        self.advance(local)
    }

    pub fn is_in_reach(&self, local: &Local) -> bool {
        let tally = self.fanout.tally(local);
        let is_stalled = local.now - self.began >= millis(15_000);
        !is_stalled
            && self.fanout.untried(local).take(self.w).count() + tally.confirmed + tally.reachable >= self.w
    }

    fn favourite(&self) -> Row {
        let claims = self.rivals.iter().map(|(rival, stood)| (&rival.dots, *stood));
        let rank = |(dots, stood): &(&Row, u8)| (Reverse(*stood), dots.live_spans().next());
        let best = claims.fold((&self.claim.dots, 0), |best, next| std::cmp::min_by_key(best, next, rank));
        self.applied.as_ref().unwrap_or(best.0).clone()
    }
}
