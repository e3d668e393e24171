//! Pairs, by which a node that restarts can vote while the third of three owners is away.
//!
//! A restarted node cannot trust its disk, but it can trust an owner that is known to have everything.
//!
//! 1. When two voters both find the third owner away, or new and without a vote, each **promises** the other: "my copy makes a write
//!    full only if your disk has it too". It says so in each acknowledgement, and the home obeys.
//! 2. A voter that has synced from its **partner** since that promise is a **cover**. It has every full write, since any two
//!    owners include one of the pair. Any change of the partition's owners ends a cover.
//! 3. A sync with a cover excuses the third owner. The node that then votes inherits any promise that a source relies on.
//! 4. If both partners restart, they resume if both disks name the other, and one machine [vouches](note) for its disk.
//! 5. A promise ends only when the partner says that its cover is off its disk, or is no member any more.
//! 6. A node with a promise takes no part in releasing rows. It could lose them, and vote by a cover that lacks them.
//!
//! `tie` has the rules for one partition, `note` what outlives a process, and `dealings` what is asked of each other owner.
//! All the partitions that two nodes share go in one message, and nothing is kept or sent while all the owners vote.

mod dealings;
mod note;
mod tie;
mod ties;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition, Ring};
use serde::{Deserialize, Serialize};

pub(crate) use self::dealings::Approach;
use self::dealings::Dealings;
pub(crate) use self::note::Note;
use self::note::NoteKeeper;
pub use self::note::Voucher;
pub(crate) use self::tie::{Pairing, Promised};
use self::tie::{Tie, others};
use self::ties::Ties;
use crate::Time;
use crate::membership::View;
use crate::message::Id;
use crate::partition_set::PartitionSet;
use crate::readiness::{PartitionState, Readiness};
use crate::serve::Peers;
use crate::steps::Steps;
use crate::store::Store;
use crate::timing::pairs::{CALM, PUT_OFF, QUICK_MOVE};

/// After more than so many in a row, pairs may form and part without end, and the node is settled all the same.
const USUAL_RETURNS: usize = 3;

/// All that pairs may touch of their node at a beat.
pub(crate) struct Turn<'a> {
    pub me: NodeId,
    pub now: Time,
    pub ring_changed_at: Time,
    /// A process that has just been removed or replaced may still answer as a cover.
    pub is_fencing: bool,
    pub view: &'a View,
    pub is_reachable: &'a dyn Fn(NodeId) -> bool,
    /// How long a peer's last reply took, if that was lately.
    pub reply_time: &'a dyn Fn(NodeId) -> Option<Duration>,
    pub store: &'a mut Store,
    pub peers: &'a mut Peers,
    pub entropy: &'a mut fastrand::Rng,
}

impl Turn<'_> {
    fn is_away(&self, node: NodeId) -> bool {
        !(self.is_reachable)(node) || self.peers.is_absent(node)
    }
}

/// This node's end of all its pairs, in one life of its disk.
#[derive(Default)]
pub(crate) struct Pairs {
    ties: Ties,
    /// Rises whenever something makes syncs that are under way worthless to some tie.
    epoch: u64,
    /// The other owners of this node's partitions, unless the ring has changed since the last beat.
    fellows: Option<BTreeSet<NodeId>>,
    away: BTreeSet<NodeId>,
    /// The fellows whose last reply took long enough to pass for silence, and when that came. They seem to come and go.
    very_slow: BTreeMap<NodeId, Time>,
    /// How often an owner has come back with no long calm between, and when one last did.
    returns: (usize, Time),
    needs_review: bool,
    dealings: BTreeMap<NodeId, Dealings>,
    note: NoteKeeper,
    /// The node may have been put back to a snapshot, and has yet to catch up. It may have forgotten a promise, and broken it.
    doubts_covers: bool,
    /// It surely was. So it has surely lost writes, and a cover need not have the short ones.
    was_reverted: bool,
}

/// What a replica's answer to a read says of covers. The greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Covering {
    Nothing,
    /// It is one.
    Covers,
    /// None is to count twice.
    Doubted,
}

/// What others are told.
impl Pairs {
    /// Those whose disks must have a write too, if this node's copy is to make it full.
    pub fn promised(&self, partition: Partition) -> Promised {
        self.ties.promised(partition)
    }

    pub fn has_promised(&self, partition: Partition) -> bool {
        self.bound().contains(&partition)
    }

    /// The partitions in which it has.
    pub fn bound(&self) -> &PartitionSet {
        self.ties.bound()
    }

    pub fn is_cover(&self, partition: Partition) -> bool {
        self.ties.is_cover(partition)
    }

    pub fn covering(&self, partition: Partition) -> Covering {
        match self.is_cover(partition) {
            true => Covering::Covers,
            false if self.doubts_covers => Covering::Doubted,
            false => Covering::Nothing,
        }
    }

    /// For a reply that waits for the disk, as runs. It is empty if there is nothing to say.
    pub fn pairings(
        &mut self,
        (asker, run): (NodeId, Option<Id>),
        partitions: &[Partition],
        store: &mut Store,
        entropy: &mut fastrand::Rng,
    ) -> Vec<(Pairing, u16)> {
        self.save(store, entropy);
        let pairing = |it: &Partition| {
            (self.ties.get(*it)).map_or_else(Pairing::default, |it| it.tell(asker, run))
        };
        let all = Vec::from_iter(partitions.iter().map(pairing));
        let runs = all.chunk_by(|a, b| a == b);
        let mut runs = Vec::from_iter(runs.map(|run| (run[0], run.len() as u16)));
        runs.pop_if(|(it, _)| *it == Pairing::default());
        runs
    }

    /// Whether some promise is still in force although all its owners are prompt. One that is very slow seems to come and go without end.
    pub fn is_parting(&self) -> bool {
        let is_away = |node: &NodeId| {
            self.away.contains(node) || self.dealings.get(node).is_some_and(Dealings::is_put_off)
        };
        self.returns.0 <= USUAL_RETURNS && self.ties.iter().any(|(_, it)| it.is_parting(is_away))
    }
}

/// What happens to the node.
impl Pairs {
    /// Takes back what the disk says. `ring` is the one that it was stored under.
    pub fn restored(note: Note, voucher: Option<Voucher>, ring: &Ring, me: NodeId) -> Self {
        let mut ties = Ties::default();
        for (partition, cover) in note.covers(voucher) {
            ties.add(partition, || {
                Tie::restored(others(ring, partition, me), cover)
            });
        }
        Self {
            ties,
            note: NoteKeeper::restored(&note, voucher),
            ..Self::default()
        }
    }

    /// The node may have been running since it was put back to a snapshot. So its partners are to be covers no more.
    pub fn taint(&mut self) {
        self.ties.change_all(|_, it| it.taint(&mut self.epoch));
    }

    /// The node may have been put back to a snapshot, with its voucher. It learns its promises again as it catches up.
    pub fn distrust(&mut self) {
        self.ties.change_all(|_, it| it.distrust());
        self.dealings.clear();
        self.needs_review = true;
        self.note.note_loss(!self.ties.is_empty());
    }

    pub fn note_revert(&mut self, is_sure: bool) {
        self.doubts_covers = true;
        self.was_reverted |= is_sure;
    }

    pub fn note_caught_up(&mut self) {
        (self.doubts_covers, self.was_reverted) = (false, false);
    }

    pub fn follow(&mut self, ring: &Ring, me: NodeId) {
        (self.fellows, self.needs_review) = (None, true);
        let mut lost = Vec::new();
        self.ties.change_all(|partition, tie| {
            let has_ended = tie.follow(others(ring, partition, me), &mut self.epoch);
            self.note.note_loss(has_ended);
            lost.extend((!ring.owners(partition).contains(&me)).then_some(partition));
        });
        lost.into_iter().for_each(|it| self.ties.remove(it));
    }

    /// After [`Self::follow`], for a partition in which this node votes. A new owner is as good as away until it votes too.
    pub fn note_new_owners(
        &mut self,
        partition: Partition,
        before: &Ring,
        ring: &Ring,
        me: NodeId,
    ) {
        let (earlier, others) = (before.owners(partition), others(ring, partition, me));
        if let Some(newcomer) = tie::only(others, |it| !earlier.contains(&it)) {
            self.ties
                .add(partition, || Tie::new(others, &mut self.epoch));
            self.ties.change(partition, |it| {
                it.doubt(newcomer);
                false
            });
        }
    }

    /// The node has begun to vote, on what these owners said.
    pub fn inherit(
        &mut self,
        partition: Partition,
        said: &[(NodeId, Pairing)],
        ring: &Ring,
        me: NodeId,
    ) {
        self.needs_review = true;
        let relying = said.iter().filter(|(_, it)| it.relies_on_asker());
        let partners = Promised::from_iter(relying.map(|(node, _)| *node));
        if !partners.is_empty() || self.ties.get(partition).is_some() {
            let others = others(ring, partition, me);
            self.ties
                .add(partition, || Tie::new(others, &mut self.epoch));
            self.note
                .note_loss(self.ties.change(partition, |it| it.inherit(&partners)));
        }
    }

    /// Whether a sync with an owner that said this has brought every full write.
    pub fn is_covered_by(
        &self,
        partition: Partition,
        owner: NodeId,
        said: Pairing,
        own_run: Id,
    ) -> bool {
        said.is_for(own_run)
            && !self.was_reverted
            && match self.ties.get(partition) {
                Some(tie) => {
                    !tie.is_tainted && (said.is_of_cover() || tie.may_resume_with(owner, said))
                }
                None => said.is_of_cover(),
            }
    }

    /// Another owner has answered an inquiry.
    pub fn hear(
        &mut self,
        partition: Partition,
        owner: NodeId,
        state: PartitionState,
        said: Pairing,
    ) {
        let votes = state.readiness == Readiness::Quorum;
        self.needs_review |= self.ties.change(partition, |tie| {
            let before = tie.clone();
            self.note
                .note_loss(tie.hear(owner, votes, said, &mut self.epoch));
            *tie != before
        });
    }

    /// A sync that began in `epoch` has brought all that a partner had when it said that it had promised.
    pub fn synced(
        &mut self,
        partition: Partition,
        partner: NodeId,
        epoch: u64,
        has_previous_owners: bool,
    ) {
        if self.ties.change(partition, |it| {
            it.become_cover(partner, epoch, has_previous_owners)
        }) {
            self.needs_review = true;
            self.note.note_gain();
        }
    }

    /// The partition has no previous owners any more, so a restart would forget nothing.
    pub fn note_no_previous_owners(&mut self, partition: Partition) {
        if self.ties.change(partition, Tie::make_lasting) {
            self.note.note_gain();
        }
    }

    /// A partner wants to be free of its promises.
    pub fn free(&mut self, partner: NodeId, id: Id, partitions: &Steps) {
        self.needs_review = true;
        for partition in partitions.partitions() {
            self.note.note_loss(
                self.ties
                    .change(partition, |it| it.free(partner, &mut self.epoch)),
            );
        }
        self.dealings.entry(partner).or_default().owe_freedom(id);
    }

    pub fn freed(&mut self, partner: NodeId, id: Id) {
        self.needs_review = true;
        let dealings = self.dealings.get_mut(&partner);
        for partition in dealings.map(|it| it.take_freed(id)).unwrap_or_default() {
            self.ties.change(partition, |it| {
                it.freed(|to| to == partner);
                false
            });
        }
    }

    /// Puts the covers in the batch that is filling, if they have changed. Call it as each event ends.
    pub fn save(&mut self, store: &mut Store, entropy: &mut fastrand::Rng) {
        let covers =
            (self.ties.iter()).filter_map(|(partition, it)| Some((partition, it.cover()?)));
        self.note.save(covers, store, entropy);
    }

    /// What the machine is to keep now.
    pub fn voucher(&mut self, store: &Store) -> Option<Voucher> {
        self.note.voucher(store)
    }
}

/// What the node does by itself.
impl Pairs {
    /// Unless something has changed, this takes time only in proportion to the other owners.
    pub fn beat(&mut self, turn: &mut Turn, states: &[PartitionState]) {
        let owned = || {
            (0..)
                .map(Partition)
                .zip(states)
                .filter(|(_, it)| it.is_owner)
        };
        let (ring, me) = (turn.view.ring(), turn.me);
        let fellows = (self.fellows).get_or_insert_with(|| {
            owned()
                .filter_map(|(it, _)| others(ring, it, me))
                .flatten()
                .collect()
        });
        for &node in &*fellows {
            match (turn.reply_time)(node) {
                Some(took) if took > cartwheel_channel::SILENT => {
                    self.very_slow.insert(node, turn.now)
                }
                Some(_) => self.very_slow.remove(&node),
                None => None,
            };
        }
        self.very_slow
            .retain(|_, replied| turn.now - *replied < PUT_OFF);
        let is_away = |node: &NodeId| turn.is_away(*node) && !self.very_slow.contains_key(node);
        let away = BTreeSet::from_iter(fellows.iter().copied().filter(is_away));
        let has_ended = |node: &NodeId| !turn.is_fencing && !turn.view.is_present(*node);
        if std::mem::take(&mut self.needs_review)
            || away != self.away
            || self.dealings.keys().any(has_ended)
        {
            if !self.away.is_subset(&away) {
                let (count, last) = self.returns;
                self.returns = (1 + count * usize::from(turn.now - last < CALM), turn.now);
            }
            self.away = away;
            self.dealings.retain(|node, _| !has_ended(node));
            self.ties.change_all(|_, it| it.freed(|to| has_ended(&to)));
            self.review(turn, owned());
        }
        self.note.beat(turn.now, turn.store);
        self.save(turn.store, turn.entropy);
        self.dealings.retain(|node, it| it.advance(turn, *node));
    }

    /// Works out afresh what is wanted of each other owner.
    fn review<'a>(
        &mut self,
        turn: &Turn,
        owned: impl Iterator<Item = (Partition, &'a PartitionState)>,
    ) {
        let mut wanted = BTreeMap::<NodeId, dealings::Wanted>::new();
        let is_quiet = self.away.is_empty() && self.ties.is_empty();
        for (partition, state) in owned.take_while(|_| !is_quiet) {
            let votes = state.readiness == Readiness::Quorum;
            let others = others(turn.view.ring(), partition, turn.me);
            let absentee = tie::only(others, |it| votes && self.away.contains(&it));
            if absentee.is_none() && self.ties.get(partition).is_none() {
                continue;
            }
            self.ties
                .add(partition, || Tie::new(others, &mut self.epoch));
            self.note
                .note_loss(votes && self.ties.change(partition, |it| it.review(absentee)));
            let tie = self.ties.get(partition).expect("it has just been added");
            for (node, approach) in tie.wants() {
                wanted.entry(node).or_default().add(approach, partition);
            }
            if votes && tie.is_empty() {
                self.ties.remove(partition);
            }
        }
        wanted
            .keys()
            .for_each(|node| _ = self.dealings.entry(*node).or_default());
        for (node, dealings) in &mut self.dealings {
            dealings.want(wanted.remove(node).unwrap_or_default());
        }
    }

    /// The inquiries and syncs to begin now, of those that `can_begin`. Each has the epoch to give it, and sorted partitions.
    pub fn take_approaches(
        &mut self,
        turn: &Turn,
        can_begin: impl Fn(NodeId, Approach) -> bool,
    ) -> Vec<(NodeId, Approach, u64, Vec<Partition>)> {
        let mut due = Vec::new();
        if self.away.is_empty() && turn.now - turn.ring_changed_at < QUICK_MOVE {
            return due;
        }
        for (&node, dealings) in
            (self.dealings.iter_mut()).filter(|(it, _)| !self.away.contains(it))
        {
            for (approach, partitions) in
                dealings.take_due(turn.now, (turn.reply_time)(node), |it| can_begin(node, it))
            {
                due.push((node, approach, self.epoch, partitions));
            }
        }
        due
    }
}
