//! A write's part in [leases](crate::leases): it is never answered while one that lacks it is known to be running.
//!
//! Each replica names its **lessees** as it takes the write. The write then waits, full or short, until each has it too, at least in
//! memory, or until the grantor must have ended that lease by itself. So it needs no further word from either. Replicas that answer only
//! once it is on enough disks add no lease to wait for: it could have been answered without them.
//!
//! That wait is a term. So that only the first writes pay it, a home remembers who has kept one waiting, and its later writes have
//! the grantors revoke that node's leases.

use std::time::Duration;

use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::copies::Saved;
use crate::message::Id;
use crate::serve::peers::Life;
use crate::serve::{Acknowledgement, Duty, Peers, Standing, Turn, Wake};
use crate::timing::leases::{REVOKE_AFTER, REVOKE_AT_AGE, UNCONFIRMED_TERM};
use crate::{Map, Time};

/// A lease is for one run of a node.
type Process = (NodeId, Id);

/// What one write knows of leases.
#[derive(Clone, Default)]
pub(super) struct Lessees {
    have_it: SmallVec<[Process; 3]>,
    lacking: Vec<Lease>,
    /// Since when it has waited for nothing else, and how it was saved then.
    on_disks: Option<(Time, Saved)>,
}

#[derive(Clone)]
struct Lease {
    grantor: Process,
    lessee: Process,
    /// At the latest, on the steady clock.
    ends: Time,
}

/// The members that have kept a write of this home's waiting, and have not been prompt with one since.
#[derive(Default)]
pub(super) struct Tardy(Map<NodeId, Life>);

impl Lessees {
    /// Takes a node's word that it has the write.
    pub fn hear(&mut self, turn: &Turn, tardy: &mut Tardy, from: NodeId, word: &Acknowledgement) {
        let grantor = (from, word.run);
        if !self.have_it.contains(&grantor) {
            self.have_it.push(grantor);
            self.lacking.retain(|it| it.lessee != grantor);
            if !self.has_waited_long(turn.now) {
                tardy.0.remove(&from);
            }
        }
        for named in &word.lessees {
            let lessee = (named.node, named.run);
            let ends = turn.steady_now + named.ends_in.unwrap_or(UNCONFIRMED_TERM);
            let is_same = |it: &&mut Lease| (it.grantor, it.lessee) == (grantor, lessee);
            match self.lacking.iter_mut().find(is_same) {
                Some(known) => known.ends = known.ends.min(ends),
                None if self.have_it.contains(&lessee) || self.on_disks.is_some() => {}
                None => self.lacking.push(Lease {
                    grantor,
                    lessee,
                    ends,
                }),
            }
        }
    }

    /// Those who may yet answer a read without the write.
    pub fn awaited(&self, steady_now: Time) -> impl Iterator<Item = NodeId> {
        let running = self.lacking.iter().filter(move |it| steady_now < it.ends);
        running.map(|it| it.lessee.0)
    }

    pub fn is_all_that_is_awaited(&self, steady_now: Time) -> bool {
        self.on_disks.is_some() && self.awaited(steady_now).next().is_some()
    }

    /// The write is on enough disks. Gives its answer, once it may have one.
    pub fn answer(
        &mut self,
        turn: &Turn,
        saved: Saved,
        tardy: &mut Tardy,
        wake: &mut Wake,
    ) -> Option<Saved> {
        let (since, at_first) = *self.on_disks.get_or_insert((turn.now, saved));
        let last_end = self.lacking.iter().map(|it| it.ends).max();
        let Some(ends) = last_end.filter(|ends| turn.steady_now < *ends) else {
            // It has not waited for the lessees of a voter that has made it full since.
            return Some(if at_first == Saved::Full {
                saved
            } else {
                at_first
            });
        };
        wake.by(turn.now + (ends - turn.steady_now));
        if self.has_waited_long(turn.now) {
            tardy.0.retain(|node, _| turn.view.is_present(*node));
            let awaited = self.awaited(turn.steady_now);
            tardy.0.extend(awaited.map(|it| (it, turn.peers.life(it))));
        } else {
            wake.by(since + REVOKE_AFTER);
        }
        None
    }

    fn has_waited_long(&self, now: Time) -> bool {
        self.on_disks
            .is_some_and(|(since, _)| now - since >= REVOKE_AFTER)
    }
}

impl Tardy {
    /// Whether a write of this age is to have an owner's leases revoked. That costs it its local reads for a while, so mere
    /// lateness is enough only if the write has no time left for a whole term.
    pub fn includes(&self, peers: &Peers, owner: NodeId, age: Duration) -> bool {
        self.0.get(&owner) == Some(&peers.life(owner))
            || peers.link(owner) == Standing::Silent
            || (age >= REVOKE_AT_AGE && peers.standing(owner, Duty::Storing) != Standing::Prompt)
    }
}
