//! How far a reader has got in each member's list. Only the reader keeps that.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use cartwheel_causal::Timestamp;
use cartwheel_protocol::FeedExtent;
use cartwheel_ring::{Incarnation, NodeId, Partition};
use serde::{Deserialize, Serialize};

use super::losses::Tally;

const CHECK_BYTES: usize = 8;
/// A cursor of version 0.2 lacks the last fields. Each of these bytes makes one of them empty.
const EMPTY_FIELDS: [u8; 5] = [0; 5];

/// One reader's share of the partitions.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub number: u16,
    pub of: u16,
}

impl Shard {
    pub(super) fn has(self, partition: Partition) -> bool {
        partition.0.checked_rem(self.of) == Some(self.number)
    }
}

/// An entry of a list, and how many of its changes have been read.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub place: u64,
    #[serde(with = "postcard::fixint::le")]
    pub name: u32,
    pub taken: u8,
}

impl Position {
    pub fn at_head_of(
        FeedExtent {
            head: (place, name),
            ..
        }: FeedExtent,
    ) -> Self {
        Self {
            place,
            name,
            taken: u8::MAX,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Progress {
    pub position: Position,
    pub standing: Standing,
    /// Changes have been missed since the reader last caught up.
    pub has_gap: bool,
    /// That of the name's holder, if it is known. These come last in an encoded cursor.
    #[serde(skip)]
    pub generation: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Standing {
    Behind,
    /// It has been drained since the round began.
    Drained,
    /// It was drained while it was leaving, and owned nothing.
    Finished,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub shard: Shard,
    pub(super) lists: BTreeMap<NodeId, Progress>,
    /// The members that have gone with changes unread since the reader last caught up.
    pub(super) departed: Vec<NodeId>,
    /// The members that have become known to it since then.
    pub(super) arrived: Vec<NodeId>,
    /// Which members the next page begins with, if there are too many to ask at once.
    pub(super) turn: u16,
    /// A round ends, and the reader has caught up, once each member has been drained since it began.
    pub(super) round_began: Option<Timestamp>,
    /// When the last whole round began.
    pub(super) read_until: Option<Timestamp>,
    /// For each data center, the departures that the reader knows of.
    pub(super) tallies: BTreeMap<String, Tally>,
    /// The [short names](short_name) of the members that could not list some change.
    pub(super) incomplete: BTreeSet<u16>,
}

/// Members that share one only make the reader more careful.
pub(super) fn short_name(id: NodeId) -> u16 {
    id.0 as u16
}

impl Cursor {
    pub(super) fn new(shard: Shard) -> Self {
        Self {
            shard,
            lists: BTreeMap::new(),
            departed: Vec::new(),
            arrived: Vec::new(),
            turn: 0,
            round_began: None,
            read_until: None,
            tallies: BTreeMap::new(),
            incomplete: BTreeSet::new(),
        }
    }

    /// A newcomer lists only what has changed since it came. The rest is in the lists of the older members of its data center.
    /// These are the newcomers with no such members, or with one whose list is not whole.
    pub(super) fn newcomers_without_a_past<Dc: Ord>(
        &self,
        members: impl Iterator<Item = (NodeId, Dc)>,
        is_whole: impl Fn(&NodeId) -> bool,
    ) -> Vec<NodeId> {
        let is_new = |id| !self.lists.contains_key(&id) || self.arrived.contains(&id);
        let (new, old): (Vec<_>, Vec<_>) = members.partition(|it| is_new(it.0));
        let mut has_past = BTreeMap::new();
        for (id, dc) in old {
            *has_past.entry(dc).or_insert(true) &= is_whole(&id);
        }
        let without = new
            .into_iter()
            .filter(|it| has_past.get(&it.1) != Some(&true));
        without.map(|it| it.0).collect()
    }

    /// Forgets a list that has gone to an heir, if another node has taken its member's name. That one is then a newcomer like any other.
    pub(super) fn follow_name(&mut self, member: NodeId, holder: Incarnation) {
        let known = self.lists.get(&member).and_then(|it| it.generation);
        let leavers = known.map_or(0, |it| holder.generation.saturating_sub(it));
        if (1..=holder.leaves_in_a_row()).contains(&leavers) {
            self.lists.remove(&member);
            // Its heir may have been drained before it inherited.
            self.round_began = None;
        }
    }

    pub fn encode(&self, cluster: &str) -> String {
        let number = |it: &Progress| it.generation.map_or(0, |it| it.saturating_add(1));
        let generations = Vec::from_iter(self.lists.values().map(number));
        let mut bytes =
            postcard::to_stdvec(&(self, generations)).expect("it can be written to memory");
        bytes.extend(check(cluster, &bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// `None` if it is damaged, or another cluster's.
    pub fn decode(text: &str, cluster: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (bytes, given) = bytes.split_last_chunk()?;
        let bytes = (*given == check(cluster, bytes)).then(|| [bytes, &EMPTY_FIELDS].concat())?;
        let (mut cursor, generations): (Self, Vec<u32>) = postcard::from_bytes(&bytes).ok()?;
        for (progress, number) in cursor.lists.values_mut().zip(generations) {
            progress.generation = number.checked_sub(1);
        }
        Some(cursor)
    }
}

fn check(cluster: &str, bytes: &[u8]) -> [u8; CHECK_BYTES] {
    let hash = blake3::hash(&[cluster.as_bytes(), bytes].concat());
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomers_list_does_not_stand_for_lost_ones_from_before_it_came() {
        let [founder, joiner, pioneer] = [1, 2, 3].map(NodeId);
        let members = [(founder, "east"), (joiner, "east"), (pioneer, "south")];
        let progress = Progress {
            position: Position {
                place: 0,
                name: 0,
                taken: 0,
            },
            standing: Standing::Behind,
            has_gap: false,
            generation: None,
        };
        let doubted = |cursor: &Cursor, is_whole| {
            cursor.newcomers_without_a_past(members.into_iter(), |_| is_whole)
        };
        let mut cursor = Cursor::new(Shard { number: 0, of: 1 });
        cursor.lists.insert(founder, progress);
        assert_eq!(doubted(&cursor, true), [pioneer]);
        assert_eq!(doubted(&cursor, false), [joiner, pioneer]);
        cursor.lists.insert(joiner, progress);
        assert_eq!(doubted(&cursor, false), [pioneer]);
        cursor.arrived.push(joiner);
        assert_eq!(doubted(&cursor, false), [joiner, pioneer]);
    }
}
