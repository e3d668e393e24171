//! The disks that may come back, with renewals that no other has.
//!
//! A member on a new disk says that it holds nothing for others, but its old one may only have been left unmounted. If W disks
//! go together, a renewal may be on those alone. Nothing tells that from their loss, so the [horizon](super::horizon) waits.
//!
//! Each disk that goes opens an [`Absence`]. Any node closes it, for all, once one of these holds:
//!
//! - So many other members have since handed over what they held that one of them had each of its renewals. A member whose own
//!   absence is open does not count. An owner hands nothing over, so its renewals must also have been copied again: no member
//!   may hold a short write, and the new disk, or a removed member's successors, must have caught up.
//! - The member runs on that disk again.
//! - An operator has given it up.
//!
//! A refill may take hours. An absence that waits only for that holds up no other, unless the two members own a partition together.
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
    /// Enough have. So each renewal that was on the disk is on an owner.
    is_handed_over: bool,
    /// The members that take the disk's place, and may have yet to copy those renewals.
    lacking: BTreeSet<NodeId>,
    /// Those that have said that they have.
    filled: BTreeSet<NodeId>,
    /// The disk that one of the lacking was to copy from may be absent too.
    is_entangled: bool,
}

impl Inquiry {
    fn may_hide_a_renewal(&self) -> bool {
        !self.is_handed_over || self.is_entangled
    }
}

/// When the latest pings were sent to which a member gave each answer.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Said {
    /// It had handed over all that it held, and had no short write.
    pub cleared: Time,
    pub catching_up: Time,
    pub caught_up: Time,
}

/// The absences that are open. Each has a record in the member list, which is bounded.
#[derive(Default)]
pub(crate) struct Volumes(BTreeMap<Absence, Inquiry>);

impl Volumes {
    pub fn open(&mut self, absence: Absence, now: Time) {
        // This node may hear of it only after it has taken the word of the member's next disk.
        let member = absence.member_id();
        let is_news = !self.0.contains_key(&absence);
        for inquiry in self.0.values_mut() {
            (inquiry.cleared).retain(|id, it| *id != member || !absence.precedes(*it));
            // Until the next review.
            inquiry.is_entangled |= is_news;
        }
        let lacking = BTreeSet::from_iter((absence.cause == Cause::Replaced).then_some(member));
        self.0.entry(absence).or_insert(Inquiry {
            since: now,
            cleared: BTreeMap::new(),
            is_handed_over: false,
            lacking,
            filled: BTreeSet::new(),
            is_entangled: false,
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
        let waits =
            |it: &Inquiry| !it.cleared.contains_key(&member) || it.lacking.contains(&member);
        self.0.values().any(waits) && !self.members().contains(&member)
    }

    /// Whether all `w` copies of a renewal may be on absent disks, of which one may come back.
    pub fn are_awaited(&self, w: usize) -> bool {
        self.suspects().any(|it| it.cause == Cause::Replaced) && self.members().len() >= w
    }

    /// Those that may have the only copies of a renewal, together with others.
    pub fn suspects(&self) -> impl Iterator<Item = &Absence> {
        let suspects = self.0.iter().filter(|(_, it)| it.may_hide_a_renewal());
        suspects.map(|(absence, _)| absence)
    }

    fn members(&self) -> BTreeSet<NodeId> {
        self.suspects().map(Absence::member_id).collect()
    }

    /// The absences that can be closed.
    pub fn review(&mut self, view: &View, w: usize, said: impl Fn(NodeId) -> Said) -> Vec<Absence> {
        self.review_handovers(view, w, &said);
        self.review_refills(view, w, &said);
        let is_over = |it: &Inquiry| it.is_handed_over && (it.lacking.is_empty() || w == 1);
        let closed = self.0.iter().filter(|(_, it)| is_over(it));
        closed.map(|(absence, _)| absence.clone()).collect()
    }

    fn review_handovers(&mut self, view: &View, w: usize, said: impl Fn(NodeId) -> Said) {
        let unproven = self.0.iter().filter(|(_, it)| !it.is_handed_over);
        let absent = BTreeSet::from_iter(unproven.map(|(it, _)| it.member_id()));
        for (absence, inquiry) in &mut self.0 {
            let (since, cleared) = (inquiry.since, &mut inquiry.cleared);
            let present = view.present().iter().copied();
            let has_cleared = |it: &NodeId| !absent.contains(it) && said(*it).cleared > since;
            let with_process = |id| Some((id, view.members().get(id)?.incarnation));
            cleared.extend(present.clone().filter(has_cleared).filter_map(with_process));
            // What was only on the disks of removed members has been given up.
            let may_come_back = absence.cause == Cause::Replaced;
            let gone = (absent.iter().copied()).filter(|it| may_come_back && !view.is_present(*it));
            let own = absence.member_id();
            let suspects =
                (present.chain(gone)).filter(|it| *it != own && !cleared.contains_key(it));
            inquiry.is_handed_over = suspects.count() + 1 < w || (w == 1 && !may_come_back);
        }
    }

    /// A member that has caught up may have done so from empty disks, if W − 1 of its fellow owners are lacking too.
    fn review_refills(&mut self, view: &View, w: usize, said: impl Fn(NodeId) -> Said) {
        for (absence, inquiry) in &mut self.0 {
            // The ring no longer says whose place a successor has taken.
            if absence.cause == Cause::Removed {
                let is_behind = |it: &&NodeId| {
                    !inquiry.filled.contains(it) && said(**it).catching_up > inquiry.since
                };
                (inquiry.lacking).extend(view.present().iter().filter(is_behind));
            }
            inquiry.lacking.retain(|it| view.is_present(*it));
        }
        let all = Vec::from_iter(
            (self.0.iter()).map(|(absence, it)| (absence.clone(), it.lacking.clone())),
        );
        let ring = view.ring();
        for (absence, inquiry) in &mut self.0 {
            let may_come_back = |it: &Absence| it.cause == Cause::Replaced;
            let others = (all.iter())
                .filter(|(it, _)| it != absence && (may_come_back(it) || may_come_back(absence)));
            let others = BTreeSet::from_iter(others.flat_map(|(_, lacking)| lacking));
            let is_entangled = |member: NodeId| {
                let is_lacking = |it: &&NodeId| **it != member && others.contains(it);
                let mut sets = ring.owner_sets().map(|it| ring.owners_of(it));
                !others.is_empty()
                    && sets.any(|owners| {
                        owners.contains(&member)
                            && owners.iter().filter(is_lacking).count() + 1 >= w
                    })
            };
            let entangled = BTreeSet::from_iter(
                inquiry
                    .lacking
                    .iter()
                    .copied()
                    .filter(|it| is_entangled(*it)),
            );
            let is_filled =
                |it: &&NodeId| !entangled.contains(it) && said(**it).caught_up > inquiry.since;
            inquiry
                .filled
                .extend(view.present().iter().filter(is_filled));
            inquiry.lacking.retain(|it| !inquiry.filled.contains(it));
            inquiry.is_entangled = !entangled.is_empty();
        }
    }

    /// The absences of the members that are back on the first disk that they went from. Their disks since were stopgaps.
    /// Those may have renewals too, but to wait for them beside another member's would take an operator's order.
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
        let is_alone = open.iter().all(|(it, _)| it.member == open[0].0.member);
        let over = back.flat_map(|all| if is_alone { &all[..1] } else { all });
        over.map(|(it, _)| (*it).clone()).collect()
    }
}
