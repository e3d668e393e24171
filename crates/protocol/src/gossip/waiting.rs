//! A joiner or a leaver finds out which of its partitions can move, and stops [awaiting](Awaits) their owners.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_ring::{Awaits, Member, NodeId, Ring};

use super::lull::Lull;
use crate::partition_set::PartitionSet;
use crate::serve::Turn;
use crate::store::Digest;
use crate::time::millis;
use crate::{Level, Time};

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
    /// Those that it has found away. Once any is back, it waits for a [lull](super::lull).
    missed: BTreeSet<NodeId>,
    lull: Lull,
}

/// A record that awaits fewer, and the owners of the partitions that it moves.
struct Step {
    record: Member,
    owners: BTreeSet<NodeId>,
    /// Those partitions, for as long as they wait for a lull.
    moving: PartitionSet,
}

impl Waiting {
    /// The record to announce in place of `me`, once there is one.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        me: &Member,
        away: BTreeSet<NodeId>,
    ) -> Option<Member> {
        // A founding loads its members so that many seem away.
        if turn.settings.level >= Level::V14 && !turn.peers.is_founding() {
            self.missed.extend(&away);
        }
        let is_any_back = !self.missed.is_subset(&away);
        if turn.now < self.rests_until {
            return None;
        }
        let basis = (turn.view.digest(), away);
        if self.basis.as_ref() != Some(&basis) {
            self.step = longest_step(turn, me, &basis.1);
            self.basis = Some(basis);
        }
        if let Some(Step { owners, moving, .. }) = &mut self.step {
            if is_any_back && !moving.is_empty() {
                self.lull.has_come(turn, moving).then_some(())?;
                (*moving, self.asked) = Default::default();
            }
            let asked = *self.asked.get_or_insert(turn.now);
            owners.retain(|it| !turn.peers.has_answered_since(*it, asked));
            if !owners.is_empty() {
                owners.iter().for_each(|it| turn.peers.probe(*it));
                return None;
            }
        }
        (self.rests_until, self.asked) = (turn.now + REST, None);
        let record = self.step.take()?.record;
        self.lull = Lull::default();
        Some(record)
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
        let mut moving = PartitionSet::default();
        for partition in layout.all_partitions() {
            let (owners, own) = (ring.owners(partition), turn.partitions.of(partition));
            // A leaver that has never voted in a partition is of no use to it.
            if owners == turn.view.ring().owners(partition) || (own.is_owner && !own.has_moved_in())
            {
                continue;
            }
            all_owners.extend(owners.iter());
            moving.insert(partition);
            if owners.iter().any(|it| away.contains(it)) {
                is_blocked = true;
                named.extend(ring.eventual_owners(partition).into_iter().filter(may_name));
            }
        }
        if !is_blocked {
            // To name members gains nothing unless something moves. And one that is replaced beyond the cut holds up nothing at the heal.
            let has_moved = |it| ring.owners(it) != turn.view.ring().owners(it);
            let is_of_use = named.is_empty() || layout.all_partitions().any(has_moved);
            return is_of_use.then_some(Step {
                record,
                owners: all_owners,
                moving,
            });
        } else if named.len() == before {
            return None;
        }
    }
}
