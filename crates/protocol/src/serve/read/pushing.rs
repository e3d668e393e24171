//! Rows that go ahead of a ballot's question in a rejoin.
//!
//! A cart that both sides of a cut have edited would have to be [shared](super::sharing) after its ballot, which takes a second round
//! trip. So its reader first sends the voter its own copy, and the answer then covers that. This only saves time: a voter that has not
//! merged the copy answers as it would have.

use bytes::Bytes;
use cartwheel_ring::{Key, Space};

use crate::item::Item;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::{self, Poll, Request, Standing, Tag, ToReplica, Turn};
use crate::store::{Digest, Parcel};
use crate::{Map, pieces};

/// Beyond so many keys it forgets them all, and pushes each once more.
const MAX_KEYS: usize = 1 << 16;
/// What an item has beside its row and its key, at most.
const OVERHEAD: usize = 100;

/// By the hash of each key, the copy that has been pushed in this rejoin.
#[derive(Default)]
pub(crate) struct Pushed(Map<u64, Digest>);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    /// Short writes still spare an owner that is only just back, so it lacks each new version.
    Heal,
    Rejoin,
}

impl Pushed {
    pub(super) fn occasion(&mut self, turn: &Turn, poll: &Poll) -> Option<Occasion> {
        (poll.readiness(turn.me) == Readiness::Quorum).then_some(())?;
        let (peers, owners) = (&*turn.peers, || poll.owners.iter().copied());
        let is_silent = |it| peers.link(it) == Standing::Silent;
        let is_just_back = |it| peers.link(it) == Standing::Prompt && peers.may_be_beyond_a_cut(it);
        let occasion = match poll.has_holders() {
            true if owners().any(is_just_back) => Some(Occasion::Heal),
            true if !owners().any(is_silent) => Some(Occasion::Rejoin),
            _ => None,
        };
        if self.0.len() >= MAX_KEYS || occasion.is_none() && !self.0.is_empty() {
            self.0 = Map::default();
        }
        occasion.filter(|_| !peers.is_congested())
    }

    /// The items that take a copy to a voter, unless W owners are known to have it, or it has been sent, or needs a stream.
    pub(super) fn pieces(
        &mut self,
        turn: &mut Turn,
        occasion: Occasion,
        key: &Key,
        (row, digest): (&Bytes, Digest),
    ) -> Vec<Vec<u8>> {
        let settled = (turn.partitions.everywhere).on_w_through(turn.partition_of(key));
        let is_new = |earlier: Digest| occasion == Occasion::Heal && earlier != digest;
        let is_due = key.space() == Space::Cart
            && !row.is_empty()
            && !settled.is_some_and(|batch| turn.store.has_had_since(digest, batch))
            && (self.0.insert(key.table_hash(), digest)).is_none_or(is_new);
        let Some(Ok(key)) = is_due.then(|| turn.store.with_name(key)) else {
            return Vec::new();
        };
        if row.len() + key.as_bytes().len() + OVERHEAD > pieces::MOST_IN_FLOW {
            return Vec::new();
        }
        turn.counters.rows_pushed += 1;
        let share = ToReplica::Share {
            parcel: Parcel::bare(key, row.clone()),
            wants_aliases: false,
        };
        // Nothing waits for the reply.
        let tag = Tag {
            id: Id(0),
            round: 0,
        };
        let item = Item::Serve(serve::Item::Request(tag, Request::Replica(share)));
        pieces::split(item.encode(), pieces::MOST_IN_FLOW)
    }
}
