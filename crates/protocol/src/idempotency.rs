//! How a write that is retried with its idempotency key comes to count once.
//!
//! Attempts cannot agree on their dots beforehand: each must be saved by whatever nodes it reaches, and
//! those may have none in common. So they find each other afterwards. An attempt is stored together with an
//! [`IdempotencyRecord`] of the dots that it took, and eight rules do the rest:
//!
//! 1. An issuer that has a record of the request gives a retry the same dots, so it is the same delta. That
//!    is the usual case, and costs the row nothing. (`replica/allocate.rs`)
//! 2. Otherwise the attempts are **twins**. A replica that gets the records of both makes their dots aliases
//!    in its row, which count once and die together, and tells the coordinator, which saves the aliases
//!    before it answers. (`Local::keep_records`, `coordinator/write/records.rs`)
//! 3. Every record reaches a majority of the key's owners, so any two meet. Whoever stores one delivers it to
//!    all the owners itself, unless the coordinator says that it [is safe](is_safe) already. An owner that gives up
//!    the partition delivers its records to those that take its place. (`store/undelivered.rs`, `background/record_delivery.rs`)
//! 4. A replica merges an attempt's dots only once its record is on that replica's disk. Otherwise a reader
//!    could see the dots and remove them, a crash could erase the only record, and the retry would bring
//!    the item back. (`replica/mod.rs`)
//! 5. Dots never travel ahead of their record. It is **unsettled** on a node until that node knows it to be on a majority of
//!    voting owners, and has their aliases. Until then it goes wherever the row goes (`store/unsettled.rs`, `Local::keep`), and
//!    a read that meets it takes it to a majority before it answers. (`serve/read/sharing.rs`) If an owner still lacks it, it
//!    goes with the row for a while longer, for the sake of degraded reads. (`store/recent.rs`)
//! 6. A new owner does not vote until its predecessor has delivered all its records. (`background/catch_up`)
//! 7. Nor does any owner that is catching up vote until the others have sent it the records that some owner may lack, since it
//!    may have lost its own copies. One on an empty disk is sent them all. (`store/dormant.rs`, `background/record_delivery.rs`)
//! 8. A degraded read cannot take records to a majority, and no read waits until they are on disk there. So a context carries
//!    the unsettled ones, and so does an edit that ends their dots. ([`for_context`], `coordinator/writers.rs`)
//!
//! Records are no part of a row or of a Merkle tree. A hot cart would grow with every write, and replicas
//! would revive each other's records as they expired.

#[cfg(test)]
mod model;
#[cfg(test)]
mod read_model;

use bytes::Bytes;
use cartwheel_causal::{Allocation, Row};
use cartwheel_ring::{ClusterHasher, Domain, Key};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::store::Digest;

/// A keyed hash of an idempotency key and of the key that it was used on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct IdempotencyId(pub [u8; 16]);

impl IdempotencyId {
    pub fn new(hasher: &ClusterHasher, key: &Key, idempotency_key: &[u8]) -> Self {
        Self(hasher.hash128(Domain::IdempotencyKey, [key.as_bytes(), idempotency_key]))
    }
}

/// What all attempts at one write have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyedRequest {
    pub id: IdempotencyId,
    /// A keyed hash of the changes and the context. Requests that differ in it are never twins.
    pub fingerprint: Digest,
}

/// That one attempt at a write took these dots.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdempotencyRecord {
    /// Nameless, since a record may outlast its cart.
    pub key: Key,
    pub request: KeyedRequest,
    pub allocation: Allocation,
}

impl IdempotencyRecord {
    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        self.key.as_bytes().len() + 32 + 16 * self.allocation.spans.len()
    }

    /// Whether a row has every dot of this attempt, and so came by the record too. Only some of them may have come in the
    /// context of an edit, which has no records.
    pub fn is_wholly_seen_by(&self, row: &Row) -> bool {
        let dots = Row::killing(self.allocation.spans.iter().copied());
        dots.without(row).is_empty()
    }

    /// Whether a row has any of this attempt's dots, live or not.
    pub fn is_seen_by(&self, row: &Row) -> bool {
        let spans = &self.allocation.spans;
        spans.iter().any(|span| row.has_seen_any(*span))
    }

    /// The aliases between this attempt and its twins among `others`. Empty if it has none.
    pub fn aliases_with(&self, others: &[Self]) -> Row {
        let twins = others
            .iter()
            .filter(|other| other.request == self.request && *other != self);
        let attempts: SmallVec<[_; 2]> = twins
            .chain([self])
            .map(|attempt| &attempt.allocation.spans[..])
            .collect();
        Row::aliasing(&attempts)
    }
}

/// The most bytes of records that a context carries.
const MAX_CONTEXT_BYTES: usize = 1024;

/// Encodes as many of these records as fit in a context, of those that have a dot that is live in `shown`.
pub(crate) fn for_context(records: &[IdempotencyRecord], shown: &Row) -> Bytes {
    if records.is_empty() {
        return Bytes::new();
    }
    let (live, mut bytes) = (shown.without(&shown.ended()), Vec::new());
    for record in records.iter().filter(|record| record.is_seen_by(&live)) {
        let encoded = postcard::to_stdvec(&(record.request, &record.allocation))
            .expect("a record can be written to memory");
        if bytes.len() + encoded.len() <= MAX_CONTEXT_BYTES {
            bytes.extend(encoded);
        }
    }
    bytes.into()
}

/// The records that [`for_context`] encoded. `key` is nameless.
pub(crate) fn from_context(key: &Key, mut bytes: &[u8]) -> Vec<IdempotencyRecord> {
    let mut records = Vec::new();
    while let Ok(((request, allocation), rest)) = postcard::take_from_bytes(bytes) {
        records.push(IdempotencyRecord {
            key: key.clone(),
            request,
            allocation,
        });
        bytes = rest;
    }
    records
}

/// The aliases between any twins among some records, which are in the order of their ids.
pub(crate) fn aliases_among(records: &[IdempotencyRecord]) -> Row {
    let by_id = records.chunk_by(|a, b| a.request.id == b.request.id);
    let aliases = by_id
        .filter(|attempts| attempts.len() > 1)
        .flat_map(|attempts| attempts.iter().map(|it| it.aliases_with(attempts)));
    Row::merge_all(&mut Vec::from_iter(aliases))
}

/// The aliases among all the attempts at one write that a replica knows of.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Twins {
    pub request: KeyedRequest,
    pub aliases: Row,
}

/// What a replica says about a delta's records, when it confirms the delta.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RecordReport {
    /// Whether it has been a ready owner since before any twin can have begun, or since before the partition's first
    /// write. One that has not may have had a twin's record, and lost it with its disk, or never been sent it.
    pub has_long_memory: bool,
    pub twins: Vec<Twins>,
}

/// How many of a key's owners have a record on disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Holders {
    pub owners: usize,
    /// Those of them with a [long memory](RecordReport::has_long_memory).
    pub with_long_memory: usize,
}

/// Whether a record has met, or will meet, that of any twin with no more work. Two safe records share an
/// owner that kept the earlier one, and a record that is not safe is delivered to every owner.
pub(crate) fn is_safe(holders: Holders, replicas: usize) -> bool {
    holders.owners >= replicas || holders.with_long_memory > replicas / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_safe_on_every_owner_or_on_a_majority_with_long_memories() {
        for (replicas, owners, with_long_memory, expected) in [
            (1, 0, 0, false),
            (1, 1, 0, true),
            (3, 1, 1, false),
            (3, 2, 1, false),
            (3, 2, 2, true),
            (3, 3, 0, true),
            (6, 5, 3, false),
            (6, 4, 4, true),
        ] {
            let holders = Holders {
                owners,
                with_long_memory,
            };
            assert_eq!(
                is_safe(holders, replicas),
                expected,
                "{holders:?} of {replicas}"
            );
        }
    }
}
