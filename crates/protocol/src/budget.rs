//! The retry budget: what a node may send to a peer beyond the first try of each request.
//!
//! A late reply usually means a lost packet or a node that has just died, and asking again at once keeps the slowest
//! requests fast. But when every reply is late the cause is load, and asking again adds to it. So every resend, hedge
//! and ping to a troubled peer is paid for from that peer's account, and nothing waives the price. An empty account
//! delays a request. It never refuses one, because first tries are free.
//!
//! An account earns a share of the requests for keys that the peer owns, whether or not it was asked, and a trickle
//! that shrinks as the cluster grows. So however many nodes there are, a troubled one receives at most that share more
//! than it would if it were well, plus [`FLOOR_PER_SECOND`] from the whole cluster. A node sends no more than that either.

use cartwheel_ring::NodeId;

use crate::{Map, Time};

/// What one request earns, in messages, for each owner of its key.
const SHARE: f32 = 1.0 / 8.0;
/// Enough for all the requests that a busy node sends to a dead one before it suspects it.
const MOST_SAVED: f32 = 1000.0;
/// The trickle, summed over all the members.
const FLOOR_PER_SECOND: f32 = 50.0;
/// What an account starts with, and what the trickle alone fills it to.
const FLOOR: f32 = 8.0;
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
}

/// One account for each member that this node has dealt with.
#[derive(Default)]
pub(crate) struct Budget {
    accounts: Map<NodeId, Account>,
}

impl Budget {
    /// A request has begun for a key that `peer` owns, or for which it stands in.
    pub fn earn(&mut self, peer: NodeId, now: Time) {
        let account = self.account(peer, now);
        account.balance = MOST_SAVED.min(account.balance + SHARE);
    }

    /// A resend to `peer` was answered in time, so the cause was loss and not load. After a cut, this lets the writes that
    /// stalled in it finish at the pace of the link.
    pub fn refund(&mut self, peer: NodeId, now: Time) {
        let account = self.account(peer, now);
        account.balance = account.balance.max(FLOOR.min(account.balance + 1.0));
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

    pub fn forget(&mut self, peer: NodeId) {
        self.accounts.remove(&peer);
    }

    fn account(&mut self, peer: NodeId, now: Time) -> &mut Account {
        self.accounts.entry(peer).or_insert(Account {
            balance: FLOOR,
            trickled: now,
        })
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
    fn retries_are_a_share_of_the_requests_however_late_those_are() {
        assert!((7500..7520).contains(&spent_in_a_minute(Purpose::Write, 600, 1)));
    }
}
