//! Short writes that a [fence](super::fences) has made full, and that some owner still lacks.
//!
//! No reader is told of them. But a degraded write is promised to every read that can reach a copy, even if all the voters that had it
//! have lost their disks, or are beyond a cut. So the node watches those voters, and holds the writes again when none is left.

use std::time::Duration;

use smallvec::SmallVec;

use super::Holdings;
use super::fences::Writes;
use crate::serve::{Turn, Voter};
use crate::time::millis;

/// The voters are probed once none has answered for this long. Their silence then shows before another disk of theirs can vote.
const PROBE_AFTER: Duration = millis(300);

#[derive(Default)]
pub(super) struct Stowage {
    /// At most one for each set of owners.
    pub by_owners: Vec<Stowed>,
    /// The number of the ring that they were last checked against.
    ring: u32,
}

pub(super) struct Stowed {
    /// The digest of the owners.
    pub owners: u32,
    /// They have at least one partition.
    pub writes: Writes,
    pub voters: SmallVec<[Voter; 3]>,
}

impl Stowage {
    /// It takes the place of any for the same owners, whose writes it includes.
    pub fn put(&mut self, stowed: Stowed) {
        self.by_owners.retain(|it| it.owners != stowed.owners);
        self.by_owners.push(stowed);
    }
}

impl Stowed {
    /// The voters that are not known to have begun another run.
    fn unchanged(&self, turn: &Turn) -> impl Iterator<Item = Voter> {
        (self.voters.iter().copied()).filter(|it| turn.peers.run(it.node) == Some(it.run))
    }

    /// And that are in reach.
    fn left(&self, turn: &Turn) -> impl Iterator<Item = Voter> {
        self.unchanged(turn)
            .filter(|it| !turn.peers.is_absent(it.node))
    }

    pub fn has_lost_a_voter(&self, turn: &Turn) -> bool {
        self.left(turn).count() < self.voters.len()
    }
}

impl Holdings {
    /// Holds again whatever has no voter left, or has other owners now. Call it when a peer's standing or life has changed.
    pub(super) fn follow_stowed(&mut self, turn: &mut Turn) {
        let (ring, number) = (turn.view.ring(), turn.view.ring_number());
        let is_new_ring = std::mem::replace(&mut self.stowed.ring, number) != number;
        let has_moved = |it: &Stowed| {
            let mut sets = it.writes.batches.keys().map(|it| ring.owner_set(*it));
            is_new_ring && sets.any(|set| ring.owners_of(set).digest() != it.owners)
        };
        let is_in_doubt = |it: &mut Stowed| has_moved(it) || it.left(turn).next().is_none();
        for stowed in Vec::from_iter(self.stowed.by_owners.extract_if(.., is_in_doubt)) {
            // If it is this node that was cut off, the readers of that voter need never ask it.
            let backer = stowed
                .unchanged(turn)
                .next()
                .filter(|_| !has_moved(&stowed));
            turn.counters.holdings_resumed += 1;
            for &partition in stowed.writes.batches.keys() {
                self.hold(turn, partition, backer, stowed.writes.spread);
            }
        }
    }

    /// An idle node would not notice that they had fallen silent.
    pub(super) fn probe_voters(&self, turn: &mut Turn) {
        let lately = turn.now.saturating_sub(PROBE_AFTER);
        for stowed in &self.stowed.by_owners {
            let left = SmallVec::<[_; 3]>::from_iter(stowed.left(turn));
            if !(left.iter()).any(|it| turn.peers.has_answered_since(it.node, lately)) {
                left.iter().for_each(|it| turn.peers.probe(it.node));
            }
        }
    }
}
