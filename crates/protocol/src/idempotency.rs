//! How a write that is retried with its idempotency key comes to count once.
//!
//! Attempts cannot agree on their dots beforehand: each must be saved by whatever nodes it reaches, and
//! those may have none in common. So they find each other afterwards. Each takes one more dot, a [`Receipt`], whose value says
//! which request took which dots. The dot is in the row, and the value lies beside it, as an object's does.
//!
//! 1. **No store takes a receipt's dot without its value**, unless that has aged out, nor a row without its receipts. So whatever
//!    moves rows moves these too. If they are many, they go ahead of the row in pages. (`store/parcel.rs`)
//! 2. A home that has a receipt of the request gives a retry the same dots. (`serve/home/grants.rs`) Otherwise the attempts are
//!    **twins**. A store that gets the receipts of both makes their dots aliases, which count once and die together, in the same
//!    batch. So each copy is right by itself. (`store/receipts.rs`)
//! 3. A read compares receipts only if each copy has some that another lacks. (`serve/read/receipts.rs`)
//! 4. A reader may remove what it was shown after every disk with the receipt is lost. So receipts that a read finds on fewer
//!    than two disks go in its context, and from there with the edit. If they are over sixteen, the read shares them first. An
//!    updated context has its write's own. A read's context, and a degraded write's, has those of removed writes too, since
//!    its edit may take their ends across a cut. For that reason, disks that may be cut off count as one.
//! 5. A merge carries the receipts of the writes that it moves. (`carrying.rs`)
//!    An object's has those of its latest puts, until every owner has them. (`serve/replica/showing.rs`)

pub(crate) mod carrying;
pub(crate) mod lifetime;
mod packing;

use std::collections::BinaryHeap;
use std::num::NonZeroU64;

use bytes::Bytes;
use cartwheel_causal::{Allocation, Dot, Dots, Row, Span, Timestamp};
use cartwheel_ring::{ClusterHasher, Domain, Key};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::packing::{pack, pack_attempts, unpack, unpack_attempts};

/// A context carries no more receipts than this, in about so many bytes.
pub(crate) const MAX_IN_CONTEXT: usize = 16;
const MAX_CONTEXT_BYTES: usize = 1024;
/// A read looks among so many of the latest for those to put in its context.
pub(crate) const LATEST: u64 = 3 * MAX_IN_CONTEXT as u64;
/// About what the receipt of a write to one line takes in a message.
pub(crate) const RECEIPT_BYTES: usize = 25;

/// No receipt ages out as soon as this.
const NAMING_PERIOD_MS: u64 = 2 * 3_600_000;
const _: () = assert!((NAMING_PERIOD_MS as u128) < crate::timing::retries::RECORD_LIFE.as_millis());

/// A keyed hash of an idempotency key and of the key that it was used on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct IdempotencyId(pub [u8; 12]);

impl IdempotencyId {
    /// It sorts as the id does, and faster.
    pub fn number(self) -> u128 {
        let mut bytes = [0; 16];
        bytes[4..].copy_from_slice(&self.0);
        u128::from_be_bytes(bytes)
    }
}

/// What all attempts at one write have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyedRequest {
    pub id: IdempotencyId,
    /// A keyed hash of the changes and the context. Requests that differ in it are never twins.
    pub fingerprint: [u8; 4],
}

impl KeyedRequest {
    pub fn new(
        hasher: &ClusterHasher,
        key: &Key,
        idempotency_key: &[u8],
        body: [&[u8]; 2],
    ) -> Self {
        Self::of_hashes(
            hasher.hash128(Domain::IdempotencyKey, [key.as_bytes(), idempotency_key]),
            hasher.hash64(Domain::Request, body),
        )
    }

    /// The [name](cartwheel_causal::Stamp::name) of an attempt that is `made` then. A key that has been forgotten may be used again,
    /// for a write that must have another name.
    pub fn name_at(&self, made: Timestamp) -> Option<NonZeroU64> {
        let [bits @ .., _, _, _, _] = self.id.0;
        let body = u64::from(u32::from_le_bytes(self.fingerprint)) << 32;
        NonZeroU64::new(u64::from_le_bytes(bits) ^ body ^ (made.0 / NAMING_PERIOD_MS))
    }

    /// Disk formats 4 and 5 kept both hashes whole.
    pub fn of_hashes([id @ .., _, _, _, _]: [u8; 16], fingerprint: u64) -> Self {
        Self {
            id: IdempotencyId(id),
            fingerprint: (fingerprint as u32).to_le_bytes(),
        }
    }
}

/// That one attempt at a write took these dots.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Receipt {
    pub dot: Dot,
    pub request: KeyedRequest,
    pub allocation: Allocation,
}

impl Receipt {
    /// Stands for the dot of an [old record](crate::store) that has yet to get one.
    pub const UNNUMBERED: Dot = Dot::FIRST;

    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        RECEIPT_BYTES + 4 * self.allocation.spans.len().saturating_sub(1)
    }

    /// Whether a row has any of this attempt's dots, live, ended or buried.
    pub fn is_seen_by(&self, row: &Row) -> bool {
        let mut spans = self.allocation.spans.iter();
        spans.any(|span| row.has_seen_any(*span) || row.buries_any(*span))
    }

    /// Whether any of this attempt's dots is among these.
    pub fn is_among(&self, dots: &Dots) -> bool {
        let mut spans = self.allocation.spans.iter();
        spans.any(|span| dots.within(*span).next().is_some())
    }
}

/// The values of some of one key's receipts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Receipts {
    /// In order.
    #[serde(with = "packing")]
    values: Vec<Receipt>,
    /// Those whose values have aged out.
    aged: Option<Box<Dots>>,
}

impl Receipts {
    pub fn new(mut values: Vec<Receipt>, aged: Dots) -> Self {
        values.sort();
        values.dedup();
        let aged = (!aged.is_empty()).then(|| aged.into());
        Self { values, aged }
    }

    pub fn values(&self) -> &[Receipt] {
        &self.values
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.aged.is_none()
    }

    /// Those that it answers for, with a value or without.
    pub fn dots(&self) -> Dots {
        let aged = self.aged.iter().flat_map(|it| it.spans());
        let follows = |a: &Receipt, b: &Receipt| a.dot.span().bound() == b.dot;
        let span = |run: &[Receipt]| Span {
            end: run[0].dot.counter + run.len() as u64,
            ..run[0].dot.span()
        };
        self.values
            .chunk_by(follows)
            .map(span)
            .chain(aged)
            .collect()
    }

    pub fn add(&mut self, mut other: Self) {
        if !other.is_empty() {
            other.values.append(&mut self.values);
            let aged = self.aged.iter().chain(&other.aged);
            *self = Self::new(other.values, aged.flat_map(|it| it.spans()).collect());
        }
    }

    #[must_use]
    pub fn only(&self, dots: &Dots) -> Self {
        let values = self.values.iter().filter(|it| dots.contains(it.dot));
        let aged = self.aged.as_ref().map(|it| it.and(dots));
        Self::new(values.cloned().collect(), aged.unwrap_or_default())
    }

    /// Whether more of those among `dots` than a context can name are of writes that have a live dot in `shown`.
    pub fn overflow_a_context(&self, shown: &Row, dots: &Dots) -> bool {
        dots.count() > MAX_IN_CONTEXT as u64 && {
            let live = Dots::from_iter(shown.live_spans());
            let is_live = |it: &&Receipt| dots.contains(it.dot) && it.is_among(&live);
            self.values.iter().filter(is_live).count() > MAX_IN_CONTEXT
        }
    }

    pub fn bytes(&self) -> usize {
        let aged = self.aged.as_ref().map_or(0, |it| 12 * it.spans().len());
        self.values.iter().map(Receipt::bytes).sum::<usize>() + aged
    }
}

/// Encodes as many of these receipts as fit in the context of a row: the live ones first, and of those the latest.
pub(crate) fn for_context<'a>(
    receipts: impl Iterator<Item = &'a Receipt>,
    row: &Row,
    even_ended: bool,
) -> Bytes {
    let live = Dots::from_iter(row.live_spans());
    let rank = |it: &'a Receipt| {
        let (is_live, time) = (
            it.is_among(&live),
            lifetime::unmarked(it.allocation.timestamp),
        );
        (is_live || (even_ended && it.is_seen_by(row))).then_some((is_live, time, it))
    };
    // Of a hot cart's hundreds, only the first few need be put in order.
    let mut ranked = BinaryHeap::from_iter(receipts.filter_map(rank));
    let receipts = std::iter::from_fn(|| Some(ranked.pop()?.2));
    let mut room = MAX_CONTEXT_BYTES;
    let fits = |it: &&Receipt| {
        room.checked_sub(it.bytes())
            .inspect(|left| room = *left)
            .is_some()
    };
    let mut chosen = Vec::from_iter(receipts.filter(fits).take(MAX_IN_CONTEXT));
    chosen.sort();
    chosen.dedup();
    match chosen.is_empty() {
        true => Bytes::new(),
        false => pack(chosen),
    }
}

/// The receipts that [`for_context`] encoded.
pub(crate) fn from_context(bytes: &[u8]) -> Vec<Receipt> {
    unpack(bytes.strip_prefix(DEGRADED).unwrap_or(bytes)).unwrap_or_default()
}

/// Comes before the receipts of a context that may know of writes which most owners lack. No list of receipts begins so.
const DEGRADED: &[u8] = &[0];

pub(crate) fn is_degraded(records: &[u8]) -> bool {
    records.starts_with(DEGRADED)
}

pub(crate) fn mark_as_degraded(records: &mut Bytes) {
    if !is_degraded(records) {
        *records = [DEGRADED, records].concat().into();
    }
}

/// The aliases between any twins among some receipts.
pub(crate) fn aliases_among<'a>(receipts: impl IntoIterator<Item = &'a Receipt>) -> Row {
    let mut receipts = SmallVec::<[_; 2]>::from_iter(receipts);
    receipts.sort_unstable_by_key(|it| it.request);
    let twins = (receipts.chunk_by(|a, b| a.request == b.request)).filter(|it| it.len() > 1);
    let aliasing = |twins: &[&Receipt]| {
        Row::aliasing(&Vec::from_iter(
            twins
                .iter()
                .map(|it| lifetime::spans_of_changes(&it.allocation)),
        ))
    };
    Row::merge_all(&mut Vec::from_iter(twins.map(aliasing)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A checkout's id is made of that name, and a shop rejects an id that it has sold.
    #[test]
    fn a_key_that_is_used_again_once_it_is_forgotten_gives_another_name() {
        let name = |ms| KeyedRequest::of_hashes([7; 16], 1).name_at(Timestamp(ms));
        assert_eq!(name(0), name(120_000));
        assert_ne!(name(0), name(3 * 3_600_000));
    }
}
