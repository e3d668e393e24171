//! Rows that go ahead of a ballot's question, to an owner that has been out of reach.
//!
//! A cart that both sides of a cut have edited would have to be [shared](super::sharing) after its ballot, which takes a second round
//! trip. So its reader first sends the voter its own copy, and the answer then covers that. Later deltas keep their order with
//! the questions, so once is mostly enough. This only saves time: a voter that has not merged the copy answers as it would have.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId};
use fixedbitset::FixedBitSet;

use crate::idempotency::LATEST;
use crate::message::Id;
use crate::serve::{Item, Request, Tag, ToReplica, Turn};
use crate::store::{Digest, Parcel, RowId};
use crate::time::millis;
use crate::timing::serve::REJOIN;
use crate::{Map, Time};

/// A request with this gets no reply.
pub(in crate::serve) const PUSH: Tag = Tag {
    id: Id(0),
    round: 0,
};
/// Beyond so many keys it forgets them all, and pushes each once more.
const MAX_KEYS: usize = 1 << 16;
/// It does so too when no row has been pushed for this long.
const MEMORY: Duration = Duration::from_mins(1);
/// While links are coming back, writes pass an owner by. So a row that has changed goes again, after a pause that doubles from this.
const PAUSE: Duration = millis(25);
/// For so long after an owner has come back, its holders' rows are left to pulls.
const PULLING: Duration = Duration::from_mins(1);
/// That is 128 KB, in which a minute's outage of a busy node sets one bit in twenty.
const SHORT_BITS: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Pushed {
    /// By the hash of each key, the copy that an owner was last pushed, and when.
    copies: Map<(u64, NodeId), (Digest, Time)>,
    latest: Time,
    /// The owners that have been away, and have yet to pull what they missed here. That may outlast every holding.
    pub lagging: Vec<NodeId>,
    /// While this node is a holder.
    short: Option<ShortRows>,
}

/// A bit for each row that has had a short write, with the batch and the time of the first.
struct ShortRows {
    rows: FixedBitSet,
    batch: u64,
    since: Time,
}

/// This node's copy of a cart, which W owners are not known to have.
#[derive(Clone)]
pub(crate) struct Unsettled {
    pub key: Key,
    pub encoded: Bytes,
    pub row: Arc<Row>,
    pub digest: Digest,
}

impl Pushed {
    pub fn tick(&mut self, now: Time) {
        if self.copies.len() >= MAX_KEYS || now - self.latest >= MEMORY {
            self.copies = Map::default();
        }
    }

    pub fn note_short(&mut self, row: RowId, batch: u64, now: Time) {
        let short = self.short.get_or_insert_with(|| ShortRows {
            rows: FixedBitSet::with_capacity(SHORT_BITS),
            batch,
            since: now,
        });
        short.rows.insert(bit_of(row));
    }

    pub fn forget_short(&mut self) {
        self.short = None;
    }

    /// Whether this node was cut off from when W owners had the `settled` batch until one `returned`, and took no write to the row.
    /// Whatever has changed that has then come from the others. Those become holders too, but only as the cut heals.
    pub fn has_left_alone(&self, row: RowId, settled: u64, returned: Time) -> bool {
        self.short.as_ref().is_some_and(|it| {
            settled < it.batch && it.since + REJOIN < returned && !it.rows.contains(bit_of(row))
        })
    }
}

fn bit_of(row: RowId) -> usize {
    u32::from_le_bytes(*row.hash.last_chunk().expect("it has 12 bytes")) as usize % SHORT_BITS
}

/// When an owner came back, if it may yet lack what this node stored while it was away.
pub(in crate::serve) fn returned(turn: &Turn, owner: NodeId, has_holders: bool) -> Option<Time> {
    let returned = turn.peers.silence_ended(owner)?;
    let may_lack =
        has_holders || turn.now - returned < REJOIN || turn.peers.pushed.lagging.contains(&owner);
    (may_lack && !turn.peers.is_catching_up(owner)).then_some(returned)
}

impl Turn<'_> {
    /// Just after a heal many reads find an owner behind. It is fetching those rows in bulk, and has no time for a message each.
    pub fn is_being_pulled(&self, owners: &[NodeId], has_holders: bool) -> bool {
        let is_back =
            |it: &NodeId| (self.peers.silence_ended(*it)).is_some_and(|at| self.now - at < PULLING);
        has_holders && owners.iter().any(is_back)
    }
}

/// This node has merged a push. Its sender is about to be shown the outcome, and so need not be pushed that in return.
pub(in crate::serve) fn note_received(turn: &mut Turn, from: NodeId, key: &Key) {
    if let Ok(digest) = turn.store.digest(key) {
        let place = (turn.store.nameless(key).table_hash(), from);
        turn.peers.pushed.copies.insert(place, (digest, turn.now));
        turn.peers.pushed.latest = turn.now;
    }
}

impl Unsettled {
    /// Sends it to an owner that has `returned`, unless that has had it since.
    pub(in crate::serve) fn push(&self, turn: &mut Turn, to: NodeId, returned: Time) -> Option<()> {
        let (now, place) = (turn.now, (self.key.table_hash(), to));
        let is_due = |&(digest, at): &(Digest, Time)| {
            let has_paused = now - at >= PAUSE + (at - returned);
            at < returned || digest != self.digest && at < returned + REJOIN && has_paused
        };
        (turn.peers.pushed.copies.get(&place).is_none_or(is_due)).then_some(())?;
        let (key, held) = (turn.store.with_name(&self.key).ok()?, self.row.receipts());
        let everywhere = turn.partitions.everywhere.through(turn.partition_of(&key));
        let lacked = match turn.store.unsettled_receipts(&key, everywhere) {
            Some(unsettled) => held.and(&unsettled.iter().map(|it| it.0.dot.span()).collect()),
            None => held.latest(LATEST),
        };
        // Nobody waits for what is cold, so it would be as cold at the next read.
        let receipts = turn.store.receipts(&key, held, &lacked, usize::MAX);
        let parcel = Parcel {
            receipts: receipts.unwrap_or_else(|_| turn.store.receipts_in_memory(&key, &lacked)),
            ..Parcel::bare(key, self.encoded.clone())
        };
        let share = ToReplica::Share {
            parcel,
            wants_aliases: false,
        };
        let is_sent = (turn.peers).send_if_quick(to, Item::Request(PUSH, Request::Replica(share)));
        turn.counters.rows_pushed += u64::from(is_sent);
        turn.peers.pushed.copies.insert(place, (self.digest, now));
        turn.peers.pushed.latest = now;
        Some(())
    }
}
