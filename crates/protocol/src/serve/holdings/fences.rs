//! How short writes become full ones, so that a holding can end while an owner is still away.
//!
//! A read must ask a holder only for what a quorum of voters may lack. So once the short writes of a set of owners have stopped, and
//! enough of those have pulled them, the holder sends them a **fence**: an empty write. Each has the rows in the run in which it
//! answers. If the answers would make a write full, the rows are as good as one, and are [stowed](super::stowed).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_channel::HANDFUL;
use cartwheel_ring::{NodeId, OwnerSet, Owners, Partition};
use smallvec::SmallVec;

use super::stowed::Stowed;
use super::{Episode, Holdings, REST_PER_PARTITION};
use crate::message::Id;
use crate::partition_set::PartitionSet;
use crate::serve::{Acknowledgement, Audience, Item, Request, Spread, Tag, ToReplica, Turn, Voter};
use crate::time::millis;
use crate::timing::ACKNOWLEDGEMENT_LIFE;
use crate::{Level, Map, Time};

/// An episode is fenced only after this long without a short write, since the next must wait for another announcement.
const QUIET: Duration = millis(1000);
/// And this much later for each member beyond a handful, if all must be told. That bounds the messages of a holder that comes and goes.
const QUIET_PER_MEMBER: Duration = millis(10);
/// Between two searches for what can be fenced.
const REST: Duration = millis(200);

/// Gives an owner's run, if it has confirmed in that run all that this node had of some partitions, each in some batch.
pub(crate) type Pulled<'a> = &'a dyn Fn(&Turn, NodeId, &Map<Partition, u64>) -> Option<Id>;

/// All its times are on the real clock. A node whose own runs slow is the one that most needs to be rid of its readers.
#[derive(Default)]
pub(super) struct Fences {
    /// At most one for each set of owners.
    sent: Vec<Fence>,
    next_search: Time,
    /// The owners whose pulls some quiet episode waits for.
    awaited: BTreeSet<NodeId>,
}

/// Short writes with one set of owners.
#[derive(Clone, Default)]
pub(super) struct Writes {
    /// Their partitions, each with the batch that has the last.
    pub batches: Map<Partition, u64>,
    pub spread: Spread,
}

struct Fence {
    id: Id,
    /// The number of the ring, and the owners under it.
    ring: u32,
    owners: Owners,
    writes: Writes,
    sent: Time,
    /// Those that have the writes on disk, with their answers.
    asked: SmallVec<[(Voter, Option<Acknowledgement>); 3]>,
}

impl Writes {
    fn add(&mut self, partition: Partition, batch: u64, spread: Spread) {
        let latest = self.batches.entry(partition).or_default();
        (*latest, self.spread) = (batch.max(*latest), self.spread.with(spread));
    }
}

/// A write is promised to every read whose `r` meets its own `w`, or the cluster's W. One owner alone may not know that it has been replaced.
fn votes_needed(turn: &Turn, spread: Spread) -> usize {
    usize::from(spread.w).max(turn.settings.w).max(2)
}

impl Fence {
    /// `None` unless enough owners in reach have the writes.
    fn send(turn: &mut Turn, owners: Owners, writes: Writes, pulled: Pulled) -> Option<Self> {
        let batches = &writes.batches;
        let run_that_has = |node| match node == turn.me {
            true => (batches.values().all(|it| turn.store.is_durable(*it))).then_some(turn.run),
            false => pulled(turn, node, batches).filter(|_| !turn.peers.is_absent(node)),
        };
        let have_them = (owners.iter()).filter_map(|&node| {
            let run = run_that_has(node)?;
            Some((Voter { node, run }, None))
        });
        let asked = SmallVec::<[_; 3]>::from_iter(have_them);
        if asked.len() < votes_needed(turn, writes.spread) {
            return None;
        }
        let id = Id(turn.entropy.u64(..));
        let partitions = PartitionSet::from_iter(batches.keys().copied()).steps();
        for (voter, _) in &asked {
            let request = Request::Replica(ToReplica::Fence(partitions.clone()));
            (turn.peers).send(voter.node, Item::Request(Tag { id, round: 0 }, request));
        }
        Some(Self {
            id,
            ring: turn.view.ring_number(),
            owners,
            writes,
            sent: turn.real_now,
            asked,
        })
    }

    fn has_lapsed(&self, turn: &Turn) -> bool {
        turn.real_now - self.sent >= ACKNOWLEDGEMENT_LIFE || self.ring != turn.view.ring_number()
    }

    fn hear(&mut self, from: NodeId, word: Acknowledgement) {
        if let Some((pulled_in, answer)) = self.asked.iter_mut().find(|it| it.0.node == from) {
            *answer = Some(word).filter(|it| it.run == pulled_in.run);
        }
    }

    /// Those that make the writes full, by the rules of [a write's](crate::serve::home) own acknowledgements.
    fn voters(&self, turn: &Turn) -> Option<SmallVec<[Voter; 3]>> {
        let answers = || (self.asked.iter()).filter_map(|(it, word)| Some((*it, word.as_ref()?)));
        let has_answered = |node| answers().any(|(it, _)| it.node == node);
        let counts = |(_, word): &(Voter, &Acknowledgement)| {
            word.owners == Some(self.owners.digest())
                && (word.promised.iter()).all(|(partner, _)| has_answered(*partner))
        };
        let voters = SmallVec::from_iter(answers().filter(counts).map(|it| it.0));
        let mut lessees = answers().flat_map(|(_, word)| &word.lessees);
        let have_lessees_answered = lessees
            .all(|lessee| answers().any(|(it, _)| (it.node, it.run) == (lessee.node, lessee.run)));
        let are_enough = voters.len() >= votes_needed(turn, self.writes.spread);
        (are_enough && have_lessees_answered && !self.has_lapsed(turn)).then_some(voters)
    }
}

impl Episode {
    fn is_quiet(&self, turn: &Turn) -> bool {
        let crowd = match self.spread.audience {
            Audience::Followers => 0,
            Audience::Everybody => turn.view.present().len().saturating_sub(HANDFUL),
        };
        turn.real_now - self.last_short >= QUIET + QUIET_PER_MEMBER * crowd as u32
    }
}

impl Holdings {
    /// Fences whatever can be.
    pub(super) fn send_fences(&mut self, turn: &mut Turn, pulled: Pulled) {
        if turn.real_now < self.fences.next_search {
            return;
        }
        self.fences.sent.retain(|it| !it.has_lapsed(turn));
        self.fences.awaited.clear();
        let (view, mut rest) = (turn.view, REST);
        let in_reach = |set| {
            let owners = view.ring().owners_of(set).iter().copied();
            owners.filter(|it| !turn.peers.is_absent(*it))
        };
        // By the owners' digest, as the stowed writes are. Several sets can have the same owners, each in another order.
        let mut due = BTreeMap::<u32, Writes>::new();
        for episode in self.episodes.iter().filter(|it| it.is_quiet(turn)) {
            rest += REST_PER_PARTITION * episode.short.len() as u32;
            let mut can_be_full = Map::<OwnerSet, bool>::default();
            for (&partition, &batch) in &episode.short {
                let set = view.ring().owner_set(partition);
                if *can_be_full.entry(set).or_insert_with(|| {
                    let can = in_reach(set).count() >= votes_needed(turn, episode.spread);
                    (self.fences.awaited)
                        .extend(in_reach(set).filter(|_| can || episode.backer.is_none()));
                    can
                }) {
                    let owners = view.ring().owners_of(set).digest();
                    (due.entry(owners).or_default()).add(partition, batch, episode.spread);
                }
            }
        }
        // The new voters must have the writes of the last fence too, since they alone are watched from then on.
        self.follow_stowed(turn);
        for stowed in &self.stowed.by_owners {
            if due.contains_key(&stowed.owners) || stowed.has_lost_a_voter(turn) {
                for (&partition, &batch) in &stowed.writes.batches {
                    (due.entry(stowed.owners).or_default()).add(
                        partition,
                        batch,
                        stowed.writes.spread,
                    );
                }
            }
        }
        self.fences.next_search = turn.real_now + rest;
        for (digest, writes) in due {
            let any = writes.batches.keys().next().expect("it has a partition");
            let owners = view.ring().owners(*any);
            // While a data center comes or goes, a full write takes more than its voters.
            if turn.settings.level >= Level::V14
                && owners.extra.disks + owners.extra.votes == 0
                && !self
                    .fences
                    .sent
                    .iter()
                    .any(|it| it.owners.digest() == digest)
            {
                (self.fences.sent).extend(Fence::send(turn, owners, writes, pulled));
            }
        }
    }

    pub fn hear_fenced(&mut self, turn: &mut Turn, from: NodeId, id: Id, word: Acknowledgement) {
        let Some(place) = self.fences.sent.iter().position(|it| it.id == id) else {
            return;
        };
        self.fences.sent[place].hear(from, word);
        let Some(voters) = self.fences.sent[place].voters(turn) else {
            return;
        };
        let Fence { owners, writes, .. } = self.fences.sent.swap_remove(place);
        for episode in (self.episodes.iter_mut()).filter(|it| it.spread.w <= writes.spread.w) {
            (episode.short).retain(|it, last| writes.batches.get(it).is_none_or(|it| it < last));
        }
        turn.counters.holdings_fenced += 1;
        self.stowed.put(Stowed {
            owners: owners.digest(),
            writes,
            voters,
        });
        self.review_episodes(turn);
    }

    /// The owners whose pulls would let this node end a holding, or name a backer.
    pub fn awaited_pullers(&self) -> &BTreeSet<NodeId> {
        &self.fences.awaited
    }
}
