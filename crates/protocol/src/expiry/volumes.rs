//! The disks that may come back, with renewals that no other has.
//!
//! A member on a new disk says that it holds nothing for others, but its old one may only have been left unmounted. If W disks
//! go together, a renewal may be on those alone. Nothing tells that from their loss, so the [horizon](super::horizon) waits.
//!
//! Each disk that goes opens an [`Absence`]. Any node closes it, for all, once one of these holds:
//!
//! - So many other members have since handed over what they held that one of them had each of its renewals. A member whose own
//!   absence is open does not count. So a lone replacement closes after a round of pings.
//! - The member runs on that disk again.
//! - An operator has given it up.
//!
//! Below level 13 the member list cannot have absences, and each node keeps those that it has seen in memory.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{Absence, Cause, Incarnation, Member, NodeId};

use crate::Time;
use crate::membership::View;

/// What a node has found out since it heard of an absence, or started.
struct Inquiry {
    since: Time,
    /// The members that have handed over all that they held then, with no disk of theirs absent, and as which process.
    cleared: BTreeMap<NodeId, Incarnation>,
}

/// The absences that are open. Each has a record in the member list, which is bounded.
#[derive(Default)]
pub(crate) struct Volumes(BTreeMap<Absence, Inquiry>);

impl Volumes {
    pub fn open(&mut self, absence: Absence, now: Time) {
        // This node may hear of it only after it has taken the word of the member's next disk.
        let member = absence.member_id();
        for Inquiry { cleared, .. } in self.0.values_mut() {
            cleared.retain(|id, it| *id != member || !absence.precedes(*it));
        }
        self.0.entry(absence).or_insert(Inquiry {
            since: now,
            cleared: BTreeMap::new(),
        });
    }

    /// Takes in a record that the member list has.
    pub fn follow(&mut self, record: &Member, now: Time) {
        match Absence::of(record) {
            Some((absence, false)) => self.open(absence, now),
            Some((absence, true)) => self.close(&absence),
            None => {}
        }
    }

    pub fn close(&mut self, absence: &Absence) {
        self.0.remove(absence);
    }

    pub fn all(&self) -> impl Iterator<Item = &Absence> {
        self.0.keys()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any absence waits to hear from this member.
    pub fn wait_for(&self, member: NodeId) -> bool {
        (self.0.values()).any(|it| !it.cleared.contains_key(&member))
            && !self.members().contains(&member)
    }

    /// Whether all `w` copies of a renewal may be on absent disks, of which one may come back.
    pub fn are_awaited(&self, w: usize) -> bool {
        self.all().any(|it| it.cause == Cause::Replaced) && self.members().len() >= w
    }

    fn members(&self) -> BTreeSet<NodeId> {
        self.all().map(Absence::member_id).collect()
    }

    /// The absences that can be closed. A member had handed over all that it held at the time that `cleared_at` gives.
    pub fn review(
        &mut self,
        view: &View,
        w: usize,
        cleared_at: impl Fn(NodeId) -> Time,
    ) -> Vec<Absence> {
        let absent = self.members();
        let mut closed = Vec::new();
        for (absence, Inquiry { since, cleared }) in &mut self.0 {
            let present = view.present().iter().copied();
            let has_cleared = |it: &NodeId| !absent.contains(it) && cleared_at(*it) > *since;
            let with_process = |id| Some((id, view.members().get(id)?.incarnation));
            cleared.extend(present.clone().filter(has_cleared).filter_map(with_process));
            // What was only on the disks of removed members has been given up.
            let may_come_back = absence.cause == Cause::Replaced;
            let gone = (absent.iter().copied()).filter(|it| may_come_back && !view.is_present(*it));
            let own = absence.member_id();
            let suspects =
                (present.chain(gone)).filter(|it| *it != own && !cleared.contains_key(it));
            if suspects.count() + 1 < w || (w == 1 && !may_come_back) {
                closed.push(absence.clone());
            }
        }
        closed
    }

    /// The absences of the members that are back on the first disk that they went from. Their disks since were stopgaps.
    ///
    /// A list that is out of date may lack the closing of a first absence, long ago. So with `is_shared`, a member other than
    /// `me` must have been found to have the same list.
    pub fn returned(&self, view: &View, me: NodeId, is_shared: bool) -> Vec<Absence> {
        let open = Vec::from_iter(&self.0);
        let is_back = |of_member: &&[(&Absence, &Inquiry)]| {
            let first = of_member[0].0;
            let is_confirmed = |inquiry: &Inquiry| inquiry.cleared.keys().any(|it| *it != me);
            (view.members().get(first.member_id())).is_some_and(|it| first.is_over_for(it))
                && (!is_shared || of_member.iter().all(|(_, it)| is_confirmed(it)))
        };
        let back = open
            .chunk_by(|a, b| a.0.member == b.0.member)
            .filter(is_back);
        back.flatten().map(|(it, _)| (*it).clone()).collect()
    }
}
