//! A member's record on the disk.

use cartwheel_ring::{Awaits, Incarnation, Member, NumberClaim, Orders, Phase};
use serde::{Deserialize, Serialize};

/// A record without its orders, or whom it awaits.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Member")]
pub(crate) struct BareRecord {
    name: String,
    incarnation: Incarnation,
    phase: Phase,
    number_claim: Option<NumberClaim>,
    revoked_until: Option<u64>,
    dc: String,
    machine: String,
    rack: Option<String>,
    peer_addr: String,
    http_addr: String,
    redis_addr: Option<String>,
    #[serde(skip)]
    orders: Orders,
    #[serde(skip)]
    awaits: Awaits,
}

/// Reads an entry of the member list. One from format 4 ends before the orders, and one from format 5 after them.
pub(crate) fn decode_record(entry: &[u8]) -> Option<Member> {
    let mut reader = postcard::Deserializer::from_bytes(entry);
    let mut record = BareRecord::deserialize(&mut reader).ok()?;
    let mut rest = reader.finalize().ok()?;
    if !rest.is_empty() {
        (record.orders, rest) = postcard::take_from_bytes(rest).ok()?;
    }
    if !rest.is_empty() {
        record.awaits = postcard::from_bytes(rest).ok()?;
    }
    Some(record)
}
