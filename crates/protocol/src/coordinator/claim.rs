//! The extra stage of a write with an idempotency key: agreeing on its dots with any other attempt.
//!
//! Two attempts with the same dots are the same delta, which merges as one. Two with different dots are
//! twins, and no later merge can tell them from two honest adds; killing one after shoppers have seen both
//! would lose somebody's edit. So the agreement has to come before any delta is stored, anywhere.
//!
//! An attempt records a claim to its dots on the homes, and goes ahead once a majority have it on disk
//! and know of no rival with other dots. Any two majorities share a home, which recorded one claim first
//! and told the other; and an attempt that has gone ahead never changes its claim. So two cannot go ahead
//! with different dots. An attempt that meets a rival takes the rival's dots and claims again.
//!
//! Without a majority the write must still be saved, so it goes by whatever nodes it can reach.

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{NodeId, Partition};

use super::fanout::{Fanout, Tally};
use crate::Time;
use crate::local::Local;
use crate::message::{Ask, Id};
use crate::replica::{Claim, ReceiptId};
use crate::store::Digest;
use crate::time::millis;

/// How long to hold out for a majority of homes that seem alive.
const MAJORITY_PATIENCE: Duration = millis(1500);
/// Rivals that never give way have both gone ahead already, on two sides of a partition.
const MAX_ROUNDS: u8 = 10;

pub(super) enum Outcome {
    Pending(Tally, Time),
    Agreed(Row),
    KeyReused,
}

pub(super) struct Claiming {
    partition: Partition,
    w: usize,
    receipt: ReceiptId,
    claim: Claim,
    began: Time,
    fanout: Fanout,
    /// Each other attempt's latest claim.
    rivals: Vec<Claim>,
    /// The rival that this attempt last gave time to change its mind.
    awaited: Option<Claim>,
}

impl Claiming {
    pub fn new(
        local: &Local,
        id: Id,
        partition: Partition,
        w: usize,
        (receipt, request): (ReceiptId, Digest),
        dots: Row,
    ) -> Self {
        let (claim, fanout) =
            (Claim { attempt: id, round: 0, request, dots }, Fanout::new(local, partition, w, 0));
        Self { partition, w, receipt, claim, began: local.now, fanout, rivals: Vec::new(), awaited: None }
    }

    pub fn claimed(&mut self, local: &mut Local, from: NodeId, round: u8, rivals: Vec<Claim>) {
        if round == self.claim.round {
            self.fanout.confirmed(local, from, Some(self.fanout.homes.digest()));
        }
        for rival in rivals {
            match self.rivals.iter_mut().find(|known| known.attempt == rival.attempt) {
                Some(known) if known.round < rival.round => *known = rival,
                Some(_) => {}
                None => self.rivals.push(rival),
            }
        }
    }

    pub fn declined(&mut self, from: NodeId) {
        self.fanout.declined(from);
    }

    pub fn advance(&mut self, local: &mut Local) -> Outcome {
        if self.rivals.iter().any(|rival| rival.request != self.claim.request) {
            return Outcome::KeyReused;
        }
        if local.now < self.began {
            return Outcome::Pending(self.fanout.tally(local), self.began);
        }
        let message =
            || Ask::Claim { id: self.claim.attempt, receipt: self.receipt, claim: self.claim.clone() };
        let (tally, wake) = self.fanout.advance(local, message);

        // Everyone who may reply is heard out, because any one of them may know of the first attempt.
        let majority = self.fanout.homes.len() / 2 + 1;
        let is_hopeless =
            tally.at_home + tally.homes_alive < majority || local.now - self.began >= MAJORITY_PATIENCE;
        if tally.expected > 0 || !(tally.at_home >= majority || is_hopeless && tally.confirmed >= self.w) {
            return Outcome::Pending(tally, wake);
        }

        let others = self.rivals.iter().filter(|rival| rival.dots != self.claim.dots);
        let Some(rival) = others.min_by_key(|rival| rival.dots.live_spans().next()).cloned() else {
            return Outcome::Agreed(std::mem::take(&mut self.claim.dots));
        };
        local.counters.claim_conflicts += 1;
        let is_lower = rival.dots.live_spans().next() < self.claim.dots.live_spans().next();
        if self.claim.round == MAX_ROUNDS {
            return Outcome::Agreed(if is_lower { rival.dots } else { std::mem::take(&mut self.claim.dots) });
        }

        // If both gave way they would only swap. The lower dots win, unless their rival stands still,
        // which means that it has gone ahead or its coordinator has stopped.
        self.began = local.now;
        if is_lower || self.awaited.as_ref() == Some(&rival) {
            local.counters.retries_recognised += 1;
            self.claim.dots = rival.dots;
        } else {
            self.awaited = Some(rival);
            self.began += millis(local.rng.u64(5..40));
        }
        self.claim.round += 1;
        self.fanout = Fanout::new(local, self.partition, self.w, 0);
        self.advance(local)
    }
}
