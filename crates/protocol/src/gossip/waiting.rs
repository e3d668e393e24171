//! A joiner or a leaver finds out which of its partitions can move, and stops [awaiting](Awaits) their owners.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_ring::{Awaits, Member, NodeId, Ring};

use crate::Time;
use crate::serve::Turn;
use crate::store::Digest;
use crate::time::millis;

/// Between two changes, since each costs every member a new ring.
const REST: Duration = millis(1000);

#[derive(Default)]
pub(super) struct Waiting {
    rests_until: Time,
    /// The member list and the absentees for which the next step was worked out.
    basis: Option<(Digest, BTreeSet<NodeId>)>,
    step: Option<Step>,
    /// An owner counts as present once it has answered since then.
    asked: Option<Time>,
}

/// A record that awaits fewer, and the owners of the partitions that it moves.
struct Step {
    record: Member,
    owners: BTreeSet<NodeId>,
}

impl Waiting {
    /// The record to announce in place of `me`, once there is one.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        me: &Member,
        away: BTreeSet<NodeId>,
    ) -> Option<Member> {
        if turn.now < self.rests_until {
            return None;
        }
        let basis = (turn.view.digest(), away);
        if self.basis.as_ref() != Some(&basis) {
            self.step = longest_step(turn, me, &basis.1);
            self.basis = Some(basis);
        }
        if let Some(Step { owners, .. }) = &mut self.step {
            let asked = *self.asked.get_or_insert(turn.now);
            owners.retain(|it| !turn.peers.has_answered_since(*it, asked));
            if !owners.is_empty() {
                owners.iter().for_each(|it| turn.peers.probe(*it));
                return None;
            }
        }
        (self.rests_until, self.asked) = (turn.now + REST, None);
        Some(self.step.take()?.record)
    }
}

/// The one that moves no partition with an owner away. Each is tried on a ring of its own, since what moves depends on who else waits.
fn longest_step(turn: &Turn, me: &Member, away: &BTreeSet<NodeId>) -> Option<Step> {
    let (layout, mut named) = (&turn.settings.layout, BTreeSet::new());
    // It can name no further member, so one that is back stands for another that has gone since.
    let may_name = |it: &NodeId| match &me.awaits {
        Awaits::These(awaited) => awaited.contains(it),
        _ => away.contains(it),
    };
    loop {
        let awaits = Some(Awaits::all_of(named.clone())).filter(|it| *it != me.awaits)?;
        let (record, mut members) = (
            Member {
                awaits,
                ..me.clone()
            },
            turn.view.members().clone(),
        );
        members.merge(record.clone().into());
        let (ring, before) = (Ring::new(layout, &members), named.len());
        let (mut all_owners, mut is_blocked) = (BTreeSet::new(), false);
        for partition in layout.all_partitions() {
            let (owners, own) = (ring.owners(partition), turn.partitions.of(partition));
            // A leaver that has never voted in a partition is of no use to it.
            if owners == turn.view.ring().owners(partition) || (own.is_owner && !own.has_moved_in())
            {
                continue;
            }
            all_owners.extend(owners.iter());
            if owners.iter().any(|it| away.contains(it)) {
                is_blocked = true;
                named.extend(ring.eventual_owners(partition).into_iter().filter(may_name));
            }
        }
        if !is_blocked {
            return Some(Step {
                record,
                owners: all_owners,
            });
        } else if named.len() == before {
            return None;
        }
    }
}
