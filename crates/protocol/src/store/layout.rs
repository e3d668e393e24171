//! Every entry on the disk. Numbers in keys are big-endian, so that they sort.
//!
//! ```text
//! 'a'                                          1, until the leaves that an audit grew are all stored
//! 'd' due:8 space:1 name                       a cart that falls due then, and the owner's note of it
//! 'e'                                          when the disk was last salvaged, if it had deadlines then
//! 'f'                                          1, once the cluster is known to be founded
//! 'g'                                          the disk's age, which tells the generation of idempotency records
//! 'h' partition:2                              in what role this node has held idempotency records there
//! 'i' generation:4 partition:2 id:16           the records under one idempotency key
//! 'l' partition:2 leaf:1                       a Merkle leaf: digest:8 rows:4
//! 'm' node:8                                   a member record
//! 'n'                                          the sequence number of the next 'u' (u64)
//! 'o'                                          the incarnation that last used this disk
//! 'r' partition:2 position:4 space:1 name      a row
//! 't' partition:2                              this node's ownership of the partition
//! 'u' partition:2 sequence:8                   idempotency records that are yet to be delivered
//! 'v' partition:2 length:2 space:1 name dot:16 the value of one object version
//! ```
//!
//! Rows sort by position, so the rows under any branch of a tree are one scan.

use std::ops::Range;

use bytes::Bytes;
use cartwheel_causal::{Dot, Timestamp};
use cartwheel_ring::{Key, Layout, NodeId, Partition};

use super::Sequence;
use crate::idempotency::IdempotencyId;

pub const AUDITING: &[u8] = b"a";
pub const DEADLINES: u8 = b'd';
pub const SALVAGED: &[u8] = b"e";
pub const FOUNDED: &[u8] = b"f";
pub const AGE: &[u8] = b"g";
/// No entry has this key. Deleting it exercises the disk.
pub const NOTHING: &[u8] = b"-";
pub const HOLDINGS: u8 = b'h';
pub const RECORDS: u8 = b'i';
pub const LEAVES: u8 = b'l';
pub const MEMBERS: u8 = b'm';
pub const NEXT_SEQUENCE: &[u8] = b"n";
pub const NAME: &[u8] = b"o";
pub const ROWS: u8 = b'r';
pub const TENURES: u8 = b't';
pub const UNDELIVERED: u8 = b'u';
pub const VALUES: u8 = b'v';

fn join(tag: u8, parts: &[&[u8]]) -> Bytes {
    let mut key = Vec::with_capacity(1 + parts.iter().map(|part| part.len()).sum::<usize>());
    key.push(tag);
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key.into()
}

pub fn row(cluster: &Layout, key: &Key) -> Bytes {
    row_at(cluster.partition_of(key), cluster.position_of(key), key)
}

/// For callers that have the key's position already.
pub fn row_at(partition: Partition, position: u32, key: &Key) -> Bytes {
    join(ROWS, &[&partition.0.to_be_bytes(), &position.to_be_bytes(), key.as_bytes()])
}

/// Sorts before every row at `position`, which may be one past the last.
pub fn rows_from(partition: Partition, position: u64) -> Bytes {
    let place = (u64::from(partition.0) << 32) + position;
    join(ROWS, &[&place.to_be_bytes()[2..]])
}

pub fn position_of_row(entry: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*entry.get(3..)?.first_chunk()?))
}

pub fn key_of_row(entry: &[u8]) -> Option<Key> {
    Key::from_bytes(entry.get(7..)?)
}

pub fn value(partition: Partition, key: &Key, dot: Dot) -> Bytes {
    let length = key.as_bytes().len() as u16;
    join(VALUES, &[&partition.0.to_be_bytes(), &length.to_be_bytes(), key.as_bytes(), &dot.to_bytes()])
}

pub fn deadline(due: Timestamp, key: &Key) -> Bytes {
    join(DEADLINES, &[&due.0.to_be_bytes(), key.as_bytes()])
}

/// Sorts before every cart that falls due at that time.
pub fn deadlines_from(due: Timestamp) -> Bytes {
    join(DEADLINES, &[&due.0.to_be_bytes()])
}

pub fn parts_of_deadline(entry: &[u8]) -> Option<(Timestamp, Key)> {
    let (due, key) = entry.get(1..)?.split_first_chunk()?;
    Some((Timestamp(u64::from_be_bytes(*due)), Key::from_bytes(key)?))
}

pub fn leaf(partition: Partition, leaf: u8) -> Bytes {
    join(LEAVES, &[&partition.0.to_be_bytes(), &[leaf]])
}

pub fn ownership(partition: Partition) -> Bytes {
    join(TENURES, &[&partition.0.to_be_bytes()])
}

pub fn member(id: NodeId) -> Bytes {
    join(MEMBERS, &[&id.0.to_be_bytes()])
}

pub fn record(generation: u32, partition: Partition, id: IdempotencyId) -> Bytes {
    join(RECORDS, &[&generation.to_be_bytes(), &partition.0.to_be_bytes(), &id.0])
}

pub fn records_of(generation: u32, partition: Partition) -> Range<Bytes> {
    let before = |partition: u16| join(RECORDS, &[&generation.to_be_bytes(), &partition.to_be_bytes()]);
    before(partition.0)..before(partition.0 + 1)
}

pub fn records_from(generation: u32) -> Bytes {
    join(RECORDS, &[&generation.to_be_bytes()])
}

pub fn holding(partition: Partition) -> Bytes {
    join(HOLDINGS, &[&partition.0.to_be_bytes()])
}

pub fn undelivered(partition: Partition, sequence: Sequence) -> Bytes {
    join(UNDELIVERED, &[&partition.0.to_be_bytes(), &sequence.0.to_be_bytes()])
}
