//! The retry budget: what a node may send to a peer beyond the first try of each request.
//!
//! A late reply usually means a lost packet or a node that has just died, and asking again at once keeps the slowest
//! requests fast. But when every reply is late the cause is load, and asking again adds to it. So every resend, hedge
//! and ping to a troubled peer is paid for from that peer's account. An empty account
//! delays a request. It never refuses one, because first tries are free.
//!
//! An account earns a share of the requests for keys that the peer owns, whether or not it was asked, and a trickle
//! that shrinks as the cluster grows. So however many nodes there are, a troubled one receives at most that share more
//! than it would if it were well, plus [`FLOOR_PER_SECOND`] from the whole cluster.
//!
//! That is far too little after a cut, when every request in flight has been lost and no new ones earn anything. So a
//! resend that makes up for a loss gets back more than it cost, and resends multiply with each round trip for as long as
//! they do. The proof of a loss is that the resend's answer comes before any to an earlier try. A peer that is only slow
//! answers the first try first, and that refunds nothing. To begin with, an empty account lends the price of one resend,
//! if the peer has replied since it was last asked anything.
//!
//! A read's hedge in place of an owner that has said that its disk is slow counts as such a resend. A peer whose own disk
//! is slow says so first, and that refunds nothing.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::health::Health;
use crate::message::{Id, ReplicaResponse};
use crate::timing::budget::{LOAN_PAUSE, RECEIPT_LIFE};
use crate::{Map, Time, Traffic};

/// What one request earns, in messages, for each owner of its key.
const SHARE: f32 = 1.0 / 8.0;
/// Enough for all the requests that a busy node sends to a dead one before it suspects it.
const MOST_SAVED: f32 = 1000.0;
/// The trickle, summed over all the members.
const FLOOR_PER_SECOND: f32 = 50.0;
/// What an account starts with, and what the trickle alone fills it to.
const FLOOR: f32 = 8.0;
/// What a resend that made up for a loss gets back, if its answer was prompt and if it was not. Resends stop multiplying
/// when half of them are lost, or a fifth.
const PROMPT_REFUND: f32 = 2.0;
const SLOW_REFUND: f32 = 1.25;
/// What refunds alone fill an account to.
const MOST_REFUNDED: f32 = 64.0;

/// What a message is paid for, most needed first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A resend or a hedge for a write, or for the dots that it did not use.
    Write,
    /// Any other resend or hedge.
    Retry,
    Ping,
}

impl Purpose {
    /// What the message must leave in the account, so that it never starves those that are needed more.
    fn reserve(self) -> f32 {
        match self {
            Self::Write => 0.0,
            Self::Retry => 2.0,
            Self::Ping => 5.0,
        }
    }
}

struct Account {
    balance: f32,
    trickled: Time,
    next_loan: Time,
}

/// For the latest resend of a request that a peer has not answered.
struct Receipt {
    paid: Time,
    purpose: Purpose,
}

/// One account for each member that this node has dealt with.
#[derive(Default)]
pub(crate) struct Budget {
    accounts: Map<NodeId, Account>,
    /// At most one for each request in flight and each peer that it has asked, and only for [`RECEIPT_LIFE`].
    receipts: Map<(NodeId, Id), Receipt>,
}

impl Budget {
    /// A request has begun for a key that `peer` owns, or for which it stands in.
    pub fn earn(&mut self, peer: NodeId, now: Time) {
        let account = self.account(peer, now);
        account.balance = MOST_SAVED.min(account.balance + SHARE);
    }

    /// Pays for one message to `peer` if its account allows, in a cluster of so many members.
    pub fn spend(&mut self, peer: NodeId, purpose: Purpose, members: usize, now: Time) -> bool {
        let account = self.account(peer, now);
        let seconds = (now - std::mem::replace(&mut account.trickled, now)).as_secs_f32();
        let trickled = account.balance + seconds * FLOOR_PER_SECOND / members.max(1) as f32;
        account.balance = account.balance.max(trickled.min(FLOOR));
        let can_pay = account.balance >= purpose.reserve() + 1.0;
        if can_pay {
            account.balance -= 1.0;
        }
        can_pay
    }

    /// Lends the price of one resend, unless it has just done so.
    pub fn lend(&mut self, peer: NodeId, now: Time) -> bool {
        let account = self.account(peer, now);
        let may_lend = now >= account.next_loan;
        if may_lend {
            account.next_loan = now + LOAN_PAUSE;
        }
        may_lend
    }

    /// A resend of `request` has been paid for, and may be refunded.
    pub fn keep_receipt(&mut self, peer: NodeId, request: Id, purpose: Purpose, now: Time) {
        self.receipts
            .insert((peer, request), Receipt { paid: now, purpose });
    }

    pub fn has_receipts(&self) -> bool {
        !self.receipts.is_empty()
    }

    /// Refunds a resend, if this is its answer and the first of its request. One that took up to `prompt` has not queued.
    /// One that took longer is refunded only if the peer is healthy, so that its disk and not its load is the cause.
    pub fn answered(
        &mut self,
        peer: NodeId,
        traffic: Traffic,
        response: &ReplicaResponse,
        prompt: Duration,
        health: Health,
        now: Time,
    ) {
        let Some(receipt) = request_of(response).and_then(|id| self.receipts.remove(&(peer, id)))
        else {
            return;
        };
        let answers_resend = match response {
            ReplicaResponse::Stored {
                acknowledgement, ..
            }
            | ReplicaResponse::Confirmed {
                acknowledgement, ..
            } => acknowledgement.stamp.sent >= receipt.paid,
            ReplicaResponse::Declined { .. } | ReplicaResponse::AlreadySent { .. } => false,
            // A large page comes by stream whichever try it answers. It is sent only once, so a needless resend costs little.
            _ => traffic != Traffic::Request,
        };
        if answers_resend {
            let refund = if now - receipt.paid <= prompt {
                PROMPT_REFUND
            } else if health == Health::Healthy {
                SLOW_REFUND
            } else {
                return;
            };
            let account = self.account(peer, now);
            let refunded = account.balance.max(receipt.purpose.reserve()) + refund;
            account.balance = account.balance.max(refunded.min(MOST_REFUNDED));
        }
    }

    pub fn beat(&mut self, now: Time) {
        self.receipts
            .retain(|_, receipt| now - receipt.paid < RECEIPT_LIFE);
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.accounts.remove(&peer);
    }

    fn account(&mut self, peer: NodeId, now: Time) -> &mut Account {
        self.accounts.entry(peer).or_insert(Account {
            balance: FLOOR,
            trickled: now,
            next_loan: now,
        })
    }
}

/// The request that a response settles, if it is one that is resent by itself.
fn request_of(response: &ReplicaResponse) -> Option<Id> {
    match response {
        ReplicaResponse::Found { id, .. }
        | ReplicaResponse::Allocated { id, .. }
        | ReplicaResponse::AlreadySent { id, .. }
        | ReplicaResponse::Reread { id, .. }
        | ReplicaResponse::Shared { id, .. }
        | ReplicaResponse::Stored { id, .. }
        | ReplicaResponse::Confirmed { id, .. }
        | ReplicaResponse::Declined { id, .. } => Some(*id),
        ReplicaResponse::Listed(listed) => Some(listed.id),
        ReplicaResponse::Buffered { .. }
        | ReplicaResponse::Cancelled { .. }
        | ReplicaResponse::Knocked
        | ReplicaResponse::Probed { .. } => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    /// What one node can spend on a peer in a minute, if it tries every millisecond.
    fn spent_in_a_minute(
        purpose: Purpose,
        members: usize,
        requests_per_millisecond: usize,
    ) -> usize {
        let (mut budget, peer) = (Budget::default(), NodeId::of("west-1"));
        let can_spend = |millisecond: &u64| {
            let now = Time::default() + millis(*millisecond);
            (0..requests_per_millisecond).for_each(|_| budget.earn(peer, now));
            budget.spend(peer, purpose, members, now)
        };
        (0..60_000).filter(can_spend).count()
    }

    #[test]
    fn the_pings_that_a_node_receives_do_not_grow_with_the_cluster() {
        for members in [6, 60, 600] {
            let beyond_the_first_three =
                members * (spent_in_a_minute(Purpose::Ping, members, 0) - 3);
            assert!(
                (2400..=3000).contains(&beyond_the_first_three),
                "{beyond_the_first_three} at {members}"
            );
        }
    }

    #[test]
    fn only_a_resend_that_is_answered_first_is_refunded() {
        use Health::{Healthy, Slow};
        use Traffic::{Hedge, Request};
        let (peer, id, start) = (NodeId::of("west-1"), Id(1), Time::default());
        let answer = ReplicaResponse::Allocated {
            id,
            grants: Vec::new(),
            dead: Default::default(),
            hot_key: None,
        };
        for (answers, took, health, refund) in [
            (&[Hedge][..], 30, Slow, PROMPT_REFUND),
            (&[Hedge, Hedge], 30, Slow, PROMPT_REFUND),
            (&[Hedge], 300, Healthy, SLOW_REFUND),
            (&[Hedge], 300, Slow, 0.0),
            (&[Hedge], 1000, Healthy, 0.0),
            (&[Request, Hedge], 30, Healthy, 0.0),
        ] {
            let (mut budget, now) = (Budget::default(), start + millis(took));
            while budget.spend(peer, Purpose::Write, 600, start) {}
            budget.keep_receipt(peer, id, Purpose::Write, start);
            budget.beat(now);
            for traffic in answers {
                budget.answered(peer, *traffic, &answer, millis(100), health, now);
            }
            let balance = budget.account(peer, now).balance;
            assert_eq!(balance, refund, "{answers:?} after {took} ms");
        }
    }

    #[test]
    fn retries_are_a_share_of_the_requests_however_late_those_are() {
        assert!((7500..7520).contains(&spent_in_a_minute(Purpose::Write, 600, 1)));
    }
}
