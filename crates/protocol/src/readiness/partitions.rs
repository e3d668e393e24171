//! The state of every partition on this node, and the ways in which it changes.

use std::collections::BTreeSet;

use cartwheel_ring::{Layout, NodeId, Partition, Ring};

use super::everywhere::Everywhere;
use super::heritage::{Heritage, InheritedList};
use super::holes::Holes;
use super::previous_owners::PreviousOwnerLists;
use super::{
    Caretaking, CopyNote, GuideRun, Ownership, PartitionState, PreviousOwners, Readiness, Seats,
    Wholeness,
};
use crate::membership::View;
use crate::pairs::{self, Pairs};
use crate::partition_set::PartitionSet;
use crate::store::{Digest, Store};

/// One [`PartitionState`] for each partition of the ring, owned or not.
pub(crate) struct PartitionStates {
    all: Vec<PartitionState>,
    catching_up: BTreeSet<Partition>,
    strays: PartitionSet,
    previous_owners: PreviousOwnerLists,
    /// As the disk has it.
    heritage: Heritage,
    holes: Holes,
    /// The partitions in which only holes have kept this node from voting.
    held_up: BTreeSet<Partition>,
    pub everywhere: Everywhere,
    pub pairs: Pairs,
    pub caretaking: Caretaking,
    has_one_seat_per_dc: bool,
}

impl PartitionStates {
    pub fn new(layout: &Layout) -> Self {
        let all = vec![PartitionState::default(); layout.partitions.into()];
        Self {
            all,
            catching_up: BTreeSet::new(),
            strays: PartitionSet::default(),
            previous_owners: PreviousOwnerLists::default(),
            heritage: Heritage::default(),
            holes: Holes::default(),
            held_up: BTreeSet::new(),
            everywhere: Everywhere::default(),
            pairs: Pairs::default(),
            caretaking: Caretaking::default(),
            has_one_seat_per_dc: layout.replicas_per_dc == 1,
        }
    }

    /// Takes back what the disk says. It counts only if the disk also holds the ring that it was stored under.
    pub fn restore(
        &mut self,
        ownerships: Vec<(Partition, Ownership)>,
        copy_notes: Vec<(Partition, CopyNote)>,
        is_same_ring: bool,
        store: &mut Store,
    ) {
        self.holes = Holes::restored(copy_notes, store);
        for (partition, ownership) in ownerships {
            self.all[partition.index()] = PartitionState {
                is_owner: ownership == Ownership::Owned,
                ownership,
                ..PartitionState::default()
            };
            if !is_same_ring && ownership == Ownership::Owned {
                self.set_ownership(partition, Ownership::Bootstrapping, store);
            }
        }
    }

    /// Takes up and gives up partitions as a new ring says. Returns those in which it has lost a vote.
    pub fn follow(
        &mut self,
        view: &View,
        dc: usize,
        me: NodeId,
        store: &mut Store,
    ) -> Vec<Partition> {
        let (ring, mut lost_votes) = (view.ring(), Vec::new());
        self.pairs.follow(ring, me);
        self.everywhere.doubt();
        self.previous_owners
            .follow_member_list(|node| view.is_present(node));
        for partition in (0..self.all.len() as u16).map(Partition) {
            self.judge_wholeness(partition, view);
            let was = self.of(partition);
            let (is_owner, has_rows) = (
                ring.owners_in(dc, partition).any(|owner| owner == me),
                store.row_count(partition) > 0,
            );
            if is_owner != was.is_owner {
                // Even with no rows left, it stays to tell the new owners of holes.
                let knows_of_holes = self.held_up.remove(&partition)
                    || was.wholeness == Wholeness::Holed
                    || self.holes.awaited(partition).is_some();
                // Beside other seats in its data center, nobody would relieve it while it is an owner.
                if !self.has_one_seat_per_dc {
                    self.caretaking.end(partition);
                }
                let must_hand_over = !is_owner
                    && (knows_of_holes
                        || self.caretaking.includes(partition)
                        || was.ownership == Ownership::Owned
                        || has_rows);
                self.set_ownership(
                    partition,
                    if must_hand_over {
                        Ownership::Releasing
                    } else {
                        Ownership::Bootstrapping
                    },
                    store,
                );
                // A previous owner goes on answering, for when all the new ones are still empty.
                let readiness = if is_owner || must_hand_over {
                    was.readiness.min(Readiness::DegradedOnly)
                } else {
                    Readiness::WriteOnly
                };
                self.all[partition.index()] = PartitionState {
                    is_owner,
                    readiness,
                    has_synced: false,
                    ..self.of(partition)
                };
                self.catching_up.remove(&partition);
                self.strays.remove(&partition);
                self.previous_owners
                    .change_hands(partition, was.readiness == Readiness::Quorum);
                lost_votes.extend((was.readiness == Readiness::Quorum).then_some(partition));
            }
            let now = self.of(partition);
            if is_owner && now.readiness < Readiness::Quorum {
                self.catching_up.insert(partition);
            } else if !is_owner && (has_rows || now.ownership == Ownership::Releasing) {
                self.strays.insert(partition);
            }
        }
        lost_votes
    }

    /// After [`Self::follow`], notes who has lost the partitions for which this node keeps a list. Returns how many
    /// lists have overflowed.
    pub fn note_previous_owners(&mut self, before: &Ring, view: &View, me: NodeId) -> u64 {
        let is_previous_owner = |Seats { partition, dc }, node| {
            view.ring()
                .owners_in(dc, partition)
                .all(|owner| owner != node)
                && view.is_present(node)
        };
        self.previous_owners.retain(is_previous_owner);
        let mut overflowed = 0;
        for (partition, state) in (0..).map(Partition).zip(&self.all) {
            if state.readiness == Readiness::Quorum {
                (self.pairs).note_new_owners(partition, before, view.ring(), me);
            }
            if state.readiness == Readiness::Quorum
                || self.previous_owners.is_kept_without_a_vote(partition)
            {
                for node in before.owners(partition).iter().copied() {
                    let seats = Seats {
                        partition,
                        dc: view.dc_of(node),
                    };
                    if is_previous_owner(seats, node) {
                        overflowed += u64::from(self.previous_owners.add(seats, node));
                    }
                }
            }
        }
        overflowed
    }

    /// A node that has just begun to vote sends newcomers to the caretakers that it has met, since those must be relieved.
    pub fn note_caretakers(&mut self, partition: Partition, caretakers: &[NodeId], view: &View) {
        for &node in caretakers {
            let dc = view.dc_of(node);
            self.previous_owners.add(Seats { partition, dc }, node);
        }
    }

    /// What this node can tell a newcomer to the partition.
    pub fn previous_owners(&self, partition: Partition) -> PreviousOwners {
        if self.is_guide(partition) {
            self.previous_owners.of(partition)
        } else {
            PreviousOwners::Unknown
        }
    }

    pub fn is_guide(&self, partition: Partition) -> bool {
        self.of(partition).readiness == Readiness::Quorum
            || self.previous_owners.is_former_voter(partition)
    }

    /// A peer may begin to vote on the strength of this node's answer.
    pub fn note_sync_answered(&mut self, partition: Partition) {
        self.previous_owners.note_sync_answered(partition);
    }

    /// The guide whose heir this node is, and the previous owners as of the present ring.
    pub fn inheritance(&self, partition: Partition) -> Option<(GuideRun, PreviousOwners)> {
        let guide = self.previous_owners.guide(partition)?;
        Some((guide, self.previous_owners.of(partition)))
    }

    pub fn inherit(
        &mut self,
        partition: Partition,
        guide: GuideRun,
        names: &[NodeId],
        view: &View,
    ) {
        let names = names.iter().map(|node| (*node, view.dc_of(*node)));
        self.previous_owners.inherit(partition, guide, names);
    }

    pub fn confirm_inheritance(&mut self, partition: Partition) {
        self.previous_owners.confirm_inheritance(partition);
    }

    pub fn drop_unconfirmed_inheritances(&mut self) {
        self.previous_owners.drop_unconfirmed();
    }

    /// Call after [`Self::follow`]. `members` is the disk's own list.
    pub fn restore_heritage(&mut self, heritage: Heritage, members: Option<Digest>, view: &View) {
        for list in heritage
            .lists
            .iter()
            .filter(|_| members == Some(heritage.members))
        {
            let (partition, node) = (list.partition, list.guide);
            if self.catching_up.contains(&partition) && !self.of(partition).has_moved_in() {
                self.inherit(
                    partition,
                    GuideRun { node, run: None },
                    &list.previous_owners,
                    view,
                );
            }
        }
        self.previous_owners.restart();
        self.heritage = heritage;
    }

    pub fn store_heritage(&mut self, view: &View, store: &mut Store) {
        let lists = self
            .previous_owners
            .lasting_inheritances()
            .map(|(partition, guide)| InheritedList {
                partition,
                guide,
                previous_owners: self.previous_owners.of(partition).names().to_vec(),
            });
        let heritage = Heritage {
            members: view.digest(),
            lists: lists.collect(),
        };
        if !self.heritage.will_do_for(&heritage) {
            store.put_heritage(&heritage);
            self.heritage = heritage;
        }
    }

    pub fn renounce_inheritance(&mut self, partition: Partition) {
        self.previous_owners.forget_partition(partition);
    }

    /// The seats whose previous owners this node still has to remember.
    pub fn unsettled(&self) -> impl Iterator<Item = Seats> {
        self.previous_owners.unsettled()
    }

    pub fn is_unsettled(&self, seats: Seats) -> bool {
        self.previous_owners.is_unsettled(seats)
    }

    pub fn forget_previous_owners(&mut self, seats: Seats) {
        self.previous_owners.forget(seats);
        if self.previous_owners(seats.partition) == PreviousOwners::NONE {
            self.pairs.note_no_previous_owners(seats.partition);
        }
    }

    pub fn beat_pairs(&mut self, turn: &mut pairs::Turn) {
        if self.catching_up.is_empty() {
            self.pairs.note_caught_up();
        }
        self.pairs.beat(turn, &self.all);
    }

    /// As [`Pairs::synced`].
    pub fn note_sync_with_partner(&mut self, partition: Partition, partner: NodeId, epoch: u64) {
        let has_previous_owners = self.previous_owners(partition) != PreviousOwners::NONE;
        (self.pairs).synced(partition, partner, epoch, has_previous_owners);
    }

    /// As at a start: no copy is read until it has caught up.
    pub fn distrust(&mut self) {
        self.pairs.distrust();
        self.caretaking = Caretaking::default();
        self.everywhere.doubt();
        self.previous_owners.restart();
        for (partition, state) in (0..).map(Partition).zip(&mut self.all) {
            (state.readiness, state.has_synced) = (Readiness::WriteOnly, false);
            if state.is_owner {
                self.catching_up.insert(partition);
            }
        }
    }

    /// Someone has come, gone or changed places in this data center. If the disk is old, that may be old news, and this node
    /// may have lost a partition and got it back since. So wherever it has yet to vote, it moves in again.
    pub fn move_in_again(&mut self, store: &mut Store) {
        for partition in self.catching_up.clone() {
            self.set_ownership(partition, Ownership::Bootstrapping, store);
        }
    }

    pub fn of(&self, partition: Partition) -> PartitionState {
        self.all[partition.index()]
    }

    /// The last batch of this run such that every other owner, voting under the same ring, has on disk all that this node had
    /// of the partition in it. `None` unless this node votes. It goes back when a session ends or the member list changes.
    pub fn everywhere_through(&self, partition: Partition) -> Option<u64> {
        let votes = self.of(partition).readiness == Readiness::Quorum;
        self.everywhere.through(partition).filter(|_| votes)
    }

    /// Whether a partition that a peer named exists.
    pub fn has(&self, partition: Partition) -> bool {
        partition.index() < self.all.len()
    }

    /// The owned partitions in which this node does not vote.
    pub fn catching_up(&self) -> &BTreeSet<Partition> {
        &self.catching_up
    }

    /// The partitions that this node must hand over.
    pub fn strays(&self) -> &PartitionSet {
        &self.strays
    }

    /// The node has stored a row of this partition, which it must hand over unless it is an owner.
    pub fn note_rows(&mut self, partition: Partition) {
        if !self.of(partition).is_owner {
            self.strays.insert(partition);
        }
    }

    /// The other keepers have all its rows, and the node keeps them as a stand-in. The partition is no stray until it gets another row, or the
    /// member list changes.
    pub fn mark_shared(&mut self, partition: Partition, store: &mut Store) {
        self.stop_answering(partition);
        self.set_ownership(partition, Ownership::Bootstrapping, store);
        self.strays.remove(&partition);
    }

    pub fn note_sync(&mut self, partition: Partition) {
        self.all[partition.index()].has_synced = true;
    }

    pub fn start_answering(&mut self, partition: Partition) {
        if self.catching_up.contains(&partition) {
            self.all[partition.index()].readiness = Readiness::DegradedOnly;
        }
    }

    pub fn start_voting(&mut self, partition: Partition, store: &mut Store) {
        if self.catching_up.remove(&partition) {
            self.all[partition.index()].readiness = Readiness::Quorum;
            self.note_sync(partition);
            self.caretaking.end(partition);
            self.previous_owners.forget_partition(partition);
            self.set_ownership(partition, Ownership::Owned, store);
            self.held_up.remove(&partition);
            self.mark_whole(partition, store);
        }
    }

    /// The partitions in which only holes have kept this node from voting.
    pub fn held_up_by_holes(&self) -> &BTreeSet<Partition> {
        &self.held_up
    }

    /// Unlike [`Self::held_up_by_holes`], this needs no sync to find out. A copy with holes counts until it is known to be whole.
    pub fn may_have_holes(&self) -> bool {
        let is_kept = |it: &&PartitionState| it.is_owner || it.ownership == Ownership::Releasing;
        !self.held_up.is_empty()
            || (self.all.iter().filter(is_kept)).any(|it| it.wholeness == Wholeness::Holed)
    }

    /// `peer` has holes. There is none if only this node has.
    pub fn hold_up(
        &mut self,
        partition: Partition,
        peer: Option<NodeId>,
        view: &View,
        store: &mut Store,
    ) {
        self.held_up.insert(partition);
        if let Some(peer) = peer {
            self.holes.wait_for(partition, peer, view, store);
        }
    }

    pub fn note_sync_without_holes(
        &mut self,
        partition: Partition,
        peer: NodeId,
        view: &View,
        store: &mut Store,
    ) {
        self.holes.stop_waiting_for(partition, peer, view, store);
    }

    /// Notices that the files which a salvage could not read have been read, or deleted.
    pub fn follow_unread_files(&mut self, view: &View, store: &Store) {
        if self.holes.has_unread_files && store.is_open() && !store.has_unread_files() {
            self.holes.has_unread_files = false;
            for partition in (0..self.all.len() as u16).map(Partition) {
                self.judge_wholeness(partition, view);
            }
        }
    }

    /// Takes what it has for all that there is, wherever holes have held it up. Returns in how many partitions.
    pub fn accept_losses(&mut self, store: &mut Store) -> usize {
        for partition in self.held_up.clone() {
            self.mark_whole(partition, store);
        }
        self.held_up.len()
    }

    fn mark_whole(&mut self, partition: Partition, store: &mut Store) {
        self.all[partition.index()].wholeness = Wholeness::Whole;
        self.holes.note(partition, Some(CopyNote::Whole), store);
    }

    fn judge_wholeness(&mut self, partition: Partition, view: &View) {
        self.all[partition.index()].wholeness = self.holes.wholeness(partition, view);
    }

    /// The keepers of a stray partition have its rows, so they speak for it from now on.
    pub fn disown_copy(&mut self, partition: Partition, view: &View, store: &mut Store) {
        self.holes.note(partition, None, store);
        self.judge_wholeness(partition, view);
    }

    /// Some of a stray partition's rows are about to be dropped, so its copy says nothing any more.
    pub fn stop_answering(&mut self, partition: Partition) {
        self.all[partition.index()].readiness = Readiness::WriteOnly;
        self.caretaking.end(partition);
        self.previous_owners.forget_partition(partition);
    }

    /// All of a stray partition's rows have been handed over and dropped.
    pub fn mark_drained(&mut self, partition: Partition, store: &mut Store) {
        self.strays.remove(&partition);
        self.set_ownership(partition, Ownership::Bootstrapping, store);
    }

    fn set_ownership(&mut self, partition: Partition, ownership: Ownership, store: &mut Store) {
        if std::mem::replace(&mut self.all[partition.index()].ownership, ownership) != ownership {
            store.put_ownership(partition, ownership);
        }
    }
}
