//! Every entry on the disk. Numbers in keys are big-endian, so that they sort.
//!
//! ```text
//! '!'                                          for some hours after this node has proved a revert, how many actors it had had
//! '#' number:8                                 one of the last actors that this node has drawn
//! 'J' generation:4 partition:2 id:12           a bale of the entries that belong under 'j', from that one on
//! 'U'                                          the branches into which rows are being unloaded
//! 'U' partition:2                              the place in the log of changed keys at which that last ended
//! 'a'                                          1, until the leaves that an audit grew are all stored
//! 'b'                                          the extent of the change feed's entries, while it has a reader
//! 'b' 0xfe stretch time number                 a change that a leaver has passed on to the feed; old ones have no stretch
//! 'b' 0xff period nameless-key number          an old remark on an expiry, which is only dropped
//! 'b' place:8                                  one of those
//! 'c' place:8                                  a commit in the log of changed keys
//! 'd' due:8 partition:2 hash:12                a cart that falls due then
//! 'e'                                          1, once the carts of formats 4 and 5 that fall due have their stamps
//! 'f'                                          1, once the cluster is known to be founded; 2, once all its removals have traces
//! 'g'                                          the disk's age, which tells the generation of receipts
//! 'j' generation:4 partition:2 id:12           the receipts under one idempotency key
//! 'k' node:8                                   this node's cursors in that one's log
//! 'l' partition:2 first:4                      a Merkle leaf: digest:8 rows:4. If `first` ends in three zeros, they are left out
//! 'm' node:8                                   a member record
//! 'o'                                          the incarnation that last used this disk
//! 'p'                                          the partitions that this node covers, by partner
//! 'r' partition:2 hash:12                      a row, behind its key if anything in it is live
//! 's'                                          the partitions in which this node may hold short writes
//! 't' partition:2                              this node's ownership of the partition
//! 'v' partition:2 hash:12 dot:16               the value of one object version
//! 'w' partition:2                              that this copy is whole, or whose holes it waits for
//! 'x' generation:4 partition:2 hash:12 dot:16  a key's consecutive receipts, from that one on
//! 'y' digest:8                                 an edit that a merge has stranded
//! 'z'                                          the previous owners of the partitions that are moving in
//! ```
//!
//! A key's hash begins with its position, so the rows under any branch of a tree are one scan. A key's name is stored only
//! with a live row, so a delete erases it.
//!
//! Formats 4 and 5 kept idempotency records under 'h', 'i', 'n', 'q' and 'u', which `old_records.rs` empties.

use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use cartwheel_causal::{Dot, Timestamp};
use cartwheel_ring::{Key, KeyHash, Layout, NodeId, Partition};

use super::{Keyed, RowId};
use crate::idempotency::IdempotencyId;

pub const REVERTED: &[u8] = b"!";
pub const ACTORS: u8 = b'#';
pub const BALES: u8 = b'J';
pub const UNLOADING: u8 = b'U';
pub const AUDITING: &[u8] = b"a";
pub const FEED: u8 = b'b';
pub const COMMITS: u8 = b'c';
pub const DEADLINES: u8 = b'd';
pub const STAMPED: &[u8] = b"e";
pub const FOUNDED: &[u8] = b"f";
pub const AGE: &[u8] = b"g";
/// No entry has this key. Deleting it exercises the disk.
pub const NOTHING: &[u8] = b"-";
pub const ATTEMPTS: u8 = b'j';
pub const CURSORS: u8 = b'k';
pub const LEAVES: u8 = b'l';
pub const MEMBERS: u8 = b'm';
pub const NAME: &[u8] = b"o";
pub const COVERS: &[u8] = b"p";
pub const ROWS: u8 = b'r';
pub const HELD_PARTITIONS: &[u8] = b"s";
pub const TENURES: u8 = b't';
pub const VALUES: u8 = b'v';
pub const COPY_NOTES: u8 = b'w';
pub const RECEIPTS: u8 = b'x';
pub const STRANDED: u8 = b'y';
pub const HERITAGE: &[u8] = b"z";

pub const OLD_RECORDS: u8 = b'i';
pub const OLD_UNDELIVERED: u8 = b'u';
pub const OLD_DELIVERY_NOTES: [u8; 3] = *b"hnq";

fn join(tag: u8, parts: &[&[u8]]) -> Bytes {
    let mut key = Vec::with_capacity(1 + parts.iter().map(|part| part.len()).sum::<usize>());
    key.push(tag);
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key.into()
}

pub fn row(cluster: &Layout, key: &Key) -> Bytes {
    Bytes::copy_from_slice(&row_entry(key.id_in(cluster)))
}

pub fn row_entry(RowId { partition, hash }: RowId) -> [u8; 15] {
    let mut entry = [ROWS; 15];
    entry[1..3].copy_from_slice(&partition.0.to_be_bytes());
    entry[3..].copy_from_slice(&hash);
    entry
}

/// As [`Layout::position_of`].
pub fn position_in(hash: &KeyHash) -> u32 {
    u32::from_be_bytes(*hash.first_chunk().expect("it has 12 bytes"))
}

pub fn actor(number: u64) -> Bytes {
    join(ACTORS, &[&number.to_be_bytes()])
}

pub fn stranded(id: super::Digest) -> Bytes {
    join(STRANDED, &[&id.0.to_be_bytes()])
}

/// The value of a row's entry: the length of the key, the key, and the encoded row. A nameless key takes no bytes.
pub fn stored_row(key: Option<&Key>, encoded: &[u8]) -> Bytes {
    let mut value = Vec::with_capacity(2 + key.map_or(0, |it| it.as_bytes().len()) + encoded.len());
    put_key_of_row(&mut value, key);
    value.extend_from_slice(encoded);
    value.into()
}

/// The start of that.
pub fn put_key_of_row(value: &mut Vec<u8>, key: Option<&Key>) {
    let key = key.map_or(&[][..], Key::as_bytes);
    postcard::to_io(&key.len(), &mut *value).expect("a number can be written to memory");
    value.extend_from_slice(key);
}

/// The parts of such a value.
pub struct StoredRow<'a> {
    /// Empty if nothing is live.
    pub key: &'a [u8],
    pub encoded: &'a [u8],
}

impl<'a> StoredRow<'a> {
    pub fn of(value: &'a [u8]) -> Option<Self> {
        let (key, encoded) = postcard::take_from_bytes(value).ok()?;
        Some(Self { key, encoded })
    }

    /// With its name, if that is stored.
    pub fn key_in(&self, cluster: &Layout, entry: &[u8]) -> Option<Key> {
        if self.key.is_empty() {
            nameless_key(cluster, entry.get(1..)?)
        } else {
            Key::from_bytes(self.key)
        }
    }
}

fn nameless_key(cluster: &Layout, partition_and_hash: &[u8]) -> Option<Key> {
    let (partition, hash) = partition_and_hash.split_first_chunk()?;
    let partition =
        Some(u16::from_be_bytes(*partition)).filter(|partition| *partition < cluster.partitions)?;
    Some(cluster.key_at(Partition(partition), hash.try_into().ok()?))
}

/// Sorts before every row at `position`, which may be one past the last.
pub fn rows_from(partition: Partition, position: u64) -> Bytes {
    let place = (u64::from(partition.0) << 32) + position;
    join(ROWS, &[&place.to_be_bytes()[2..]])
}

pub fn position_of_row(entry: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*entry.get(3..)?.first_chunk()?))
}

pub fn value(cluster: &Layout, key: &Key, dot: Dot) -> Bytes {
    join(
        VALUES,
        &[
            &cluster.partition_of(key).0.to_be_bytes(),
            &cluster.hash_of(key),
            &dot.to_bytes(),
        ],
    )
}

/// Holds every value of one object.
pub fn values_of(cluster: &Layout, key: &Key) -> Range<Bytes> {
    let [from, until] = [0, u8::MAX].map(|byte| value(cluster, key, Dot::from_bytes([byte; 16])));
    from..until
}

pub fn deadline(cluster: &Layout, due: Timestamp, key: &Key) -> Bytes {
    join(
        DEADLINES,
        &[
            &due.0.to_be_bytes(),
            &cluster.partition_of(key).0.to_be_bytes(),
            &cluster.hash_of(key),
        ],
    )
}

/// Sorts before every cart that falls due at that time.
pub fn deadlines_from(due: Timestamp) -> Bytes {
    join(DEADLINES, &[&due.0.to_be_bytes()])
}

pub fn parts_of_deadline(cluster: &Layout, entry: &[u8]) -> Option<(Timestamp, Key)> {
    let (due, key) = entry.get(1..)?.split_first_chunk()?;
    Some((
        Timestamp(u64::from_be_bytes(*due)),
        nameless_key(cluster, key)?,
    ))
}

pub fn put_leaf(entry: &mut BytesMut, partition: Partition, first: u32) {
    entry.put_u8(LEAVES);
    entry.put_u16(partition.0);
    match first.to_be_bytes() {
        [branch, 0, 0, 0] => entry.put_u8(branch),
        first => entry.put_slice(&first),
    }
}

pub fn parts_of_leaf(entry: &[u8]) -> Option<(Partition, u32)> {
    let (partition, first) = entry.get(1..)?.split_first_chunk()?;
    let first = match *first {
        [branch] => [branch, 0, 0, 0],
        [_, 0, 0, 0] => return None,
        _ => first.try_into().ok()?,
    };
    Some((
        Partition(u16::from_be_bytes(*partition)),
        u32::from_be_bytes(first),
    ))
}

pub fn ownership(partition: Partition) -> Bytes {
    join(TENURES, &[&partition.0.to_be_bytes()])
}

pub fn copy_note(partition: Partition) -> Bytes {
    join(COPY_NOTES, &[&partition.0.to_be_bytes()])
}

pub fn feed_inherited(stretch: u64, time: u64, number: u64) -> Bytes {
    join(
        FEED,
        &[
            &[0xfe],
            [stretch, time, number].map(u64::to_be_bytes).as_flattened(),
        ],
    )
}

/// These sort after every stretch.
pub fn old_feed_inherited(time: u64, number: u64) -> Bytes {
    join(FEED, &[&[0xfe], &time.to_be_bytes(), &number.to_be_bytes()])
}

pub fn feed_entry(place: u64) -> Bytes {
    join(FEED, &[&place.to_be_bytes()])
}

pub fn commit(place: u64) -> Bytes {
    join(COMMITS, &[&place.to_be_bytes()])
}

pub fn cursors(peer: NodeId) -> Bytes {
    join(CURSORS, &[&peer.0.to_be_bytes()])
}

pub fn member(id: NodeId) -> Bytes {
    join(MEMBERS, &[&id.0.to_be_bytes()])
}

pub fn attempts(generation: u32, partition: Partition, id: IdempotencyId) -> [u8; 19] {
    let mut entry = [ATTEMPTS; 19];
    entry[1..5].copy_from_slice(&generation.to_be_bytes());
    entry[5..7].copy_from_slice(&partition.0.to_be_bytes());
    entry[7..].copy_from_slice(&id.0);
    entry
}

pub fn bale(generation: u32, partition: Partition, first: IdempotencyId) -> Bytes {
    join(BALES, &[&attempts(generation, partition, first)[1..]])
}

pub fn parts_of_bale(entry: &[u8]) -> Option<(u32, Partition)> {
    let (generation, rest) = entry.get(1..)?.split_first_chunk()?;
    let partition = Partition(u16::from_be_bytes(*rest.first_chunk()?));
    Some((u32::from_be_bytes(*generation), partition))
}

pub fn receipts(cluster: &Layout, generation: u32, key: &Key, first: Dot) -> Bytes {
    join(
        RECEIPTS,
        &[
            &generation.to_be_bytes(),
            &cluster.partition_of(key).0.to_be_bytes(),
            &cluster.hash_of(key),
            &first.to_bytes(),
        ],
    )
}

/// Where one generation has the receipts of the `rows`.
pub fn receipts_in(generation: u32, rows: Range<Bytes>) -> Range<Bytes> {
    let beside = |row: Bytes| join(RECEIPTS, &[&generation.to_be_bytes(), &row[1..]]);
    beside(rows.start)..beside(rows.end)
}

pub fn hash_of_receipts(entry: &[u8]) -> Option<KeyHash> {
    entry.get(7..)?.first_chunk().copied()
}

pub fn unlogged(partition: Partition) -> Bytes {
    join(UNLOADING, &[&partition.0.to_be_bytes()])
}

/// Sorts before every entry of that generation.
pub fn generation(tag: u8, generation: u32) -> Bytes {
    join(tag, &[&generation.to_be_bytes()])
}

/// Holds the old records whose longer id begins with this one.
pub fn old_records(generation: u32, partition: Partition, id: IdempotencyId) -> Range<Bytes> {
    let start = &attempts(generation, partition, id)[1..];
    join(OLD_RECORDS, &[start])..join(OLD_RECORDS, &[start, &[u8::MAX; 5]])
}
