//! When a write that is on W disks may be answered, if some of those nodes have granted [leases](crate::leases).
//!
//! Each holder that a replica names must have the write too, at least in memory. If one is late, the coordinator has the
//! grantor revoke its lease, and waits until that has run out. If the grantor is silent too, it waits until the grantor must have
//! ended the lease by itself. These are the only rules for that, and `fanout` does what they say.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::Time;
use crate::leases::Holders;
use crate::message::{Acknowledgement, Id};
use crate::timing::leases::{GIVE_UP_AT_AGE, GRANTED_TERM, REVOKE_AFTER, UNCONFIRMED_TERM};
use crate::timing::write::{ANSWER_WITHIN, STORING};

/// What one node has said of its leases, since it has had the write in memory. Terms are on the [steady clock](crate::local::Local::steady_now).
#[derive(Debug, Default)]
pub(super) struct Named {
    /// The run in which it has the write, and when that was first heard.
    pub run: Option<Id>,
    since: Time,
    /// By then no holder that lacks the write has a lease from it.
    all_ended: Time,
    /// The holders that it named last, and when that word came.
    holders: Holders,
    heard: Time,
    /// How often it has been asked to revoke, and when to ask again.
    pub revocations: u32,
    pub next_revocation: Time,
}

/// A holder that may yet answer a read without the write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Obstacle {
    pub holder: NodeId,
    /// When its lease runs out, if that is no longer being renewed.
    pub ends: Option<Time>,
}

impl Named {
    /// Takes the node's word that it has the write. Only its first in each run is news.
    pub fn has_write(&mut self, acknowledgement: Acknowledgement, now: Time, steady_now: Time) {
        let Acknowledgement { run, holders, .. } = acknowledgement;
        if self.run != Some(run) {
            *self = Self {
                run: Some(run),
                since: now,
                all_ended: steady_now + UNCONFIRMED_TERM,
                holders,
                heard: steady_now,
                ..Self::default()
            };
        }
    }

    /// Takes an answer to a later question. Only what the node said once it had the write shows that a holder's next lease will sync it.
    pub fn update(&mut self, acknowledgement: &Acknowledgement, steady_now: Time) {
        if acknowledgement.stamp.sent < self.since {
            return;
        }
        if self.run == Some(acknowledgement.run) {
            self.holders.clone_from(&acknowledgement.holders);
        } else {
            // The node has restarted or lost its disk since, so it no longer renews the leases that it named.
            self.holders
                .iter_mut()
                .for_each(|holder| holder.ends_in = Some(GRANTED_TERM));
        }
        self.heard = steady_now;
    }

    /// `now` is on the steady clock. `has_write` says whether a node has the write, in the run that holds the lease.
    pub fn obstacles(
        &self,
        now: Time,
        has_write: impl Fn(NodeId, Id) -> bool,
    ) -> impl Iterator<Item = Obstacle> {
        let lacking = self
            .holders
            .iter()
            .filter(move |_| now < self.all_ended)
            .filter(move |holder| !has_write(holder.node, holder.run));
        lacking
            .map(|holder| Obstacle {
                holder: holder.node,
                ends: holder.ends_in.map(|left| self.heard + left),
            })
            .filter(move |obstacle| obstacle.ends.is_none_or(|ends| now < ends))
    }
}

/// Whether a write must wait for holders at all. A lease serves no read of all N owners, and a write to one node is
/// promised to no other read.
pub(super) fn concern(w: usize) -> bool {
    w > 1
}

/// Whether to have a holder's lease revoked. That costs the holder its local reads for a while, so a lost packet is not enough.
pub(super) fn should_revoke(age: Duration, storing_for: Duration, is_reachable: bool) -> bool {
    !is_reachable || storing_for >= REVOKE_AFTER || age >= STORING.hurry_at_age
}

/// Whether to answer the write as degraded, because neither the holder nor its grantor answers. A write that reached W
/// disks in time is promised its answer in time. Any other waits for as long as the grantor may be only slow.
pub(super) fn should_give_up(
    age: Duration,
    saved_at_age: Duration,
    may_grantor_answer: bool,
) -> bool {
    if saved_at_age < ANSWER_WITHIN {
        age >= GIVE_UP_AT_AGE
    } else {
        !may_grantor_answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leases::Holder;
    use crate::message::{Size, Stamp};
    use crate::time::millis;

    fn word(run: u64, sent: Time, holders: &[Holder]) -> Acknowledgement {
        Acknowledgement {
            fallback: None,
            stamp: Stamp {
                sent,
                size: Size::Small,
            },
            run: Id(run),
            owners: None,
            is_vouched_for: true,
            holders: holders.into(),
        }
    }

    /// Found by random search. The write asked for the revocation for ever.
    #[test]
    fn the_leases_of_a_grantor_that_has_restarted_are_waited_out() {
        let holder = Holder {
            node: NodeId::of("west-1"),
            run: Id(7),
            ends_in: None,
        };
        let [sent, buffered, asked] = [0, 10, 20].map(|ms| Time::default() + millis(ms));
        let mut named = Named::default();
        named.has_write(word(1, sent, &[holder]), buffered, buffered);
        let count = |named: &Named, now| named.obstacles(now, |_, _| false).count();

        named.update(&word(1, sent, &[]), asked);
        assert_eq!(
            count(&named, asked + GRANTED_TERM),
            1,
            "that word may be from before it had the write"
        );
        named.update(&word(2, asked, &[]), asked);
        assert_eq!(
            [asked, asked + GRANTED_TERM].map(|now| count(&named, now)),
            [1, 0]
        );
    }
}
