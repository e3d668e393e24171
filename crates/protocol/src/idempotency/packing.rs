//! Receipts as bytes: the same on disk, between nodes and in contexts. Each is given by how it differs from the one before.

use bytes::Bytes;
use cartwheel_causal::{Allocation, Lane, Span, Timestamp};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{IdempotencyId, KeyedRequest, Receipt};

/// `Id` is `()` where all have the same.
#[derive(Serialize, Deserialize)]
struct Packed<Id> {
    id: Id,
    fingerprint: [u8; 4],
    /// To its lane, its counter and its timestamp.
    steps: [i64; 3],
    /// Each with the step from the receipt's lane to its own, its start and its length.
    spans: SmallVec<[(i64, u64, u64); 1]>,
}

type List<Id> = SmallVec<[Packed<Id>; 1]>;

fn packed<'a, Id>(
    receipts: impl IntoIterator<Item = &'a Receipt>,
    id_of: impl Fn(IdempotencyId) -> Id,
) -> List<Id> {
    let (mut last, step) = ([0; 3], |from: u64, to: u64| to.wrapping_sub(from) as i64);
    let pack = |Receipt {
                    dot,
                    request,
                    allocation,
                }: &Receipt| {
        let numbers = [dot.lane.0, dot.counter, allocation.timestamp.0];
        let before = std::mem::replace(&mut last, numbers);
        let span = |it: &Span| (step(dot.lane.0, it.lane.0), it.start, it.units());
        Packed {
            id: id_of(request.id),
            fingerprint: request.fingerprint,
            steps: std::array::from_fn(|it| step(before[it], numbers[it])),
            spans: allocation.spans.iter().map(span).collect(),
        }
    };
    receipts.into_iter().map(pack).collect()
}

/// `None` if any has a dot that no row can have.
fn unpacked<Id>(list: List<Id>, id_of: impl Fn(Id) -> IdempotencyId) -> Option<Vec<Receipt>> {
    let mut last = [0_u64; 3];
    let unpack = |Packed {
                      id,
                      fingerprint,
                      steps,
                      spans,
                  }: Packed<Id>| {
        last = std::array::from_fn(|it| last[it].wrapping_add_signed(steps[it]));
        let [lane, counter, millis] = last;
        let span = |(step, start, units): (i64, u64, u64)| {
            let (lane, end) = (
                Lane(lane.wrapping_add_signed(step)),
                start.checked_add(units)?,
            );
            Some(Span { lane, start, end }).filter(|it| it.is_valid())
        };
        let id = id_of(id);
        Some(Receipt {
            dot: span((0, counter, 1))?.first(),
            request: KeyedRequest { id, fingerprint },
            allocation: Allocation {
                spans: spans.into_iter().map(span).collect::<Option<_>>()?,
                timestamp: Timestamp(millis),
            },
        })
    };
    list.into_iter().map(unpack).collect()
}

const FITS: &str = "receipts can be written to memory";

pub(crate) fn pack<'a>(receipts: impl IntoIterator<Item = &'a Receipt>) -> Bytes {
    let list = packed(receipts, |id| id);
    let bytes = postcard::to_extend(&list, Vec::with_capacity(24 + 32 * list.len()));
    bytes.expect(FITS).into()
}

pub(crate) fn unpack(bytes: &[u8]) -> Option<Vec<Receipt>> {
    unpacked(postcard::from_bytes(bytes).ok()?, |id| id)
}

/// For receipts that have one id, which is left out.
pub(crate) fn pack_attempts(receipts: &[&Receipt]) -> SmallVec<[u8; 64]> {
    postcard::to_extend(&packed(receipts.iter().copied(), |_| ()), SmallVec::new()).expect(FITS)
}

pub(crate) fn unpack_attempts(id: IdempotencyId, bytes: &[u8]) -> Option<Vec<Receipt>> {
    unpacked(postcard::from_bytes(bytes).ok()?, |()| id)
}

pub(super) fn serialize<S: Serializer>(receipts: &[Receipt], to: S) -> Result<S::Ok, S::Error> {
    packed(receipts, |id| id).serialize(to)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Receipt>, D::Error> {
    let receipts = unpacked(List::deserialize(from)?, |id| id).filter(|it| it.is_sorted());
    receipts.ok_or_else(|| D::Error::custom("these are not receipts"))
}
