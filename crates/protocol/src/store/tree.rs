//! A Merkle tree for each partition.
//!
//! The digest of any set of rows is the XOR of theirs, so a write updates its leaf and its root and
//! nothing between, and a ring change, which moves whole partitions, rebuilds nothing. Only the leaves
//! are stored. Levels above them are folded on demand, and levels below are read from the rows.

use std::ops::{BitXor, BitXorAssign, Range};

use bytes::{BufMut, Bytes, BytesMut};
use cartwheel_disk::Edit;
use cartwheel_ring::{Domain, Key, KeyHash, Layout, Partition};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::layout;

const LEAVES: usize = 256;
const LEAF_SHIFT: u32 = 24;
/// A leaf's key and value together.
const STORED_LEAF_BYTES: usize = 16;
/// The headers of a round trip cost as much as this many short prints.
pub(super) const FANOUT: usize = 16;
/// The most that fits in three bytes on the wire.
const SHORT_PRINT_BITS: u32 = 21;

/// A keyed hash of some rows. That of no rows is zero.
///
/// No client may ever see one: whoever knows the digests of 65 rows can pick some whose XOR is zero.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Digest(#[serde(with = "postcard::fixint::le")] pub u64);

impl Digest {
    pub const EMPTY: Self = Self(0);

    pub fn of_row(layout: &Layout, key: &Key, encoded: &[u8]) -> Self {
        Self::of_row_at(layout, &layout.hash_of(key), encoded)
    }

    /// For callers that have the key's hash already.
    pub fn of_row_at(layout: &Layout, hash: &KeyHash, encoded: &[u8]) -> Self {
        if encoded.is_empty() {
            return Self::EMPTY;
        }
        Self(layout.hasher.hash64(Domain::Row, [&hash[..], encoded]))
    }

    pub fn of_all(digests: impl IntoIterator<Item = Self>) -> Self {
        digests.into_iter().fold(Self::EMPTY, Self::bitxor)
    }
}

impl BitXor for Digest {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl BitXorAssign for Digest {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 ^= other.0;
    }
}

/// A digest as it is sent in a sync. Small ones take fewer bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Print(u64);

impl Print {
    pub const EMPTY: Self = Self(0);
}

/// How much of each digest a sync compares.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lens {
    /// For catching up, where a difference that is overlooked could be a wrong answer.
    Whole,
    /// For repair. One difference in two million is overlooked, until the next round takes another salt.
    Short { salt: u8 },
}

impl Lens {
    pub fn print(self, digest: Digest) -> Print {
        match self {
            Self::Short { salt } if digest != Digest::EMPTY => {
                // The digest is keyed already, so mixing in the salt is enough.
                let hash = xxh3_64_with_seed(&digest.0.to_le_bytes(), salt.into());
                Print((hash >> (64 - SHORT_PRINT_BITS)).max(1))
            }
            _ => Print(digest.0),
        }
    }
}

/// See [`Layout::position_of`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position(#[serde(with = "postcard::fixint::le")] pub u32);

/// Consecutive positions within a partition. A branch of the tree is a stretch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HashRange {
    #[serde(with = "postcard::fixint::le")]
    first: u32,
    /// How many positions follow the first.
    more: u32,
}

impl HashRange {
    pub const ALL: Self = Self {
        first: 0,
        more: u32::MAX,
    };

    pub fn at(position: u32) -> Self {
        Self {
            first: position,
            more: 0,
        }
    }

    pub fn between(first: u32, last: u32) -> Self {
        Self {
            first,
            more: last.saturating_sub(first),
        }
    }

    pub fn first(self) -> u32 {
        self.first
    }

    pub fn last(self) -> u32 {
        self.first.saturating_add(self.more)
    }

    fn width(self) -> u64 {
        u64::from(self.last() - self.first) + 1
    }

    pub fn contains(self, position: u32) -> bool {
        (self.first..=self.last()).contains(&position)
    }

    /// Takes in a stretch that begins within this one or right after it, and says whether it did.
    pub fn absorb(&mut self, next: Self) -> bool {
        let touches = next.first <= self.last().saturating_add(1);
        if touches {
            *self = Self::between(self.first, self.last().max(next.last()));
        }
        touches
    }

    /// `None` if it does not divide evenly, as a single position does not.
    pub fn children(self) -> Option<[Self; FANOUT]> {
        let width = (self.width() / FANOUT as u64) as u32;
        let child = |n: usize| Self {
            first: self.first + width * n as u32,
            more: width - 1,
        };
        self.width()
            .is_multiple_of(FANOUT as u64)
            .then(|| std::array::from_fn(child))
    }

    /// Where its rows lie on the disk.
    pub fn on_disk(self, partition: Partition) -> Range<Bytes> {
        layout::rows_from(partition, self.first.into())
            ..layout::rows_from(partition, u64::from(self.last()) + 1)
    }

    /// Whether it is no wider than a leaf, so that only its rows can tell more about it.
    pub fn is_narrow(self) -> bool {
        self.width() <= 1 << LEAF_SHIFT
    }

    /// The leaves that make it up, if it is made of whole ones.
    fn leaves(self) -> Option<std::ops::RangeInclusive<usize>> {
        let is_whole =
            self.first.trailing_zeros() >= LEAF_SHIFT && self.last().trailing_ones() >= LEAF_SHIFT;
        is_whole.then(|| (self.first >> LEAF_SHIFT) as usize..=(self.last() >> LEAF_SHIFT) as usize)
    }
}

/// Packed, because a node of a small cluster holds over a million of them.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Leaf {
    digest: u64,
    rows: u32,
}

#[derive(Clone, Default)]
struct Tree {
    root: Digest,
    rows: u64,
    /// Absent while the partition has no rows.
    leaves: Option<Box<[Leaf; LEAVES]>>,
}

pub(super) struct MerkleTrees {
    trees: Vec<Tree>,
    changed: Vec<(Partition, u8)>,
}

impl MerkleTrees {
    pub fn new(partitions: u16) -> Self {
        Self {
            trees: vec![Tree::default(); partitions.into()],
            changed: Vec::new(),
        }
    }

    pub fn root(&self, partition: Partition) -> Digest {
        self.trees[partition.index()].root
    }

    pub fn rows(&self, partition: Partition) -> u64 {
        self.trees[partition.index()].rows
    }

    /// The digest and number of the rows in a branch, if the leaves can tell.
    pub fn sum(&self, partition: Partition, branch: HashRange) -> Option<(Digest, u64)> {
        let Some(leaves) = &self.trees[partition.index()].leaves else {
            return Some((Digest::EMPTY, 0));
        };
        let add = |(digest, rows), leaf: &Leaf| {
            (digest ^ Digest(leaf.digest), rows + u64::from(leaf.rows))
        };
        Some(
            leaves[branch.leaves()?]
                .iter()
                .fold((Digest::EMPTY, 0), add),
        )
    }

    pub fn update(&mut self, partition: Partition, position: u32, change: Digest, rows: i64) {
        let leaf = (position >> LEAF_SHIFT) as u8;
        self.add(partition, leaf, change, rows);
        self.changed.push((partition, leaf));
    }

    /// Takes in a row that an audit found. Its leaf is stored only after [`Self::touch`].
    pub fn regrow(&mut self, partition: Partition, position: u32, digest: Digest) {
        self.add(partition, (position >> LEAF_SHIFT) as u8, digest, 1);
    }

    /// Counts every leaf that has rows as changed.
    pub fn touch(&mut self, partition: Partition) {
        let leaves = self.trees[partition.index()]
            .leaves
            .iter()
            .flat_map(|leaves| leaves.iter().zip(0..=u8::MAX));
        self.changed.extend(
            leaves
                .filter(|(leaf, _)| leaf.rows > 0)
                .map(|(_, index)| (partition, index)),
        );
    }

    fn add(&mut self, partition: Partition, leaf: u8, change: Digest, rows: i64) {
        let tree = &mut self.trees[partition.index()];
        let leaves = tree
            .leaves
            .get_or_insert_with(|| Box::new([Leaf::default(); LEAVES]));
        let Leaf {
            digest,
            rows: count,
        } = leaves[usize::from(leaf)];
        leaves[usize::from(leaf)] = Leaf {
            digest: digest ^ change.0,
            rows: count.wrapping_add(rows as u32),
        };
        tree.root ^= change;
        tree.rows = tree.rows.saturating_add_signed(rows);
        if tree.rows == 0 {
            *tree = Tree::default();
        }
    }

    /// Takes in a stored leaf. `None` if it is not one.
    pub fn restore(&mut self, entry: &[u8], value: &[u8]) -> Option<()> {
        let [_, high, low, leaf] = *entry else {
            return None;
        };
        let partition = Partition(u16::from_be_bytes([high, low]));
        let (digest, rows) = value.split_first_chunk()?;
        let (digest, rows) = (
            Digest(u64::from_le_bytes(*digest)),
            u32::from_le_bytes(rows.try_into().ok()?),
        );
        (partition.index() < self.trees.len())
            .then(|| self.add(partition, leaf, digest, rows.into()))
    }

    /// The edits that store each leaf that has changed since the last call. They share one allocation.
    pub fn take_changed_leaves(&mut self) -> impl Iterator<Item = Edit> {
        self.changed.sort_unstable();
        self.changed.dedup();
        let mut bytes = BytesMut::with_capacity(self.changed.len() * STORED_LEAF_BYTES);
        let trees = &self.trees;
        self.changed.drain(..).map(move |(partition, index)| {
            bytes.put_slice(&layout::leaf(partition, index));
            let key = bytes.split().freeze();
            match trees[partition.index()]
                .leaves
                .as_ref()
                .map(|leaves| leaves[usize::from(index)])
            {
                Some(Leaf {
                    digest,
                    rows: rows @ 1..,
                }) => {
                    bytes.put_u64_le(digest);
                    bytes.put_u32_le(rows);
                    Edit::Put {
                        key,
                        value: bytes.split().freeze(),
                    }
                }
                _ => Edit::Delete { key },
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::{ClusterHasher, Space};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn layout(key: u8) -> Layout {
        let hasher = ClusterHasher::new([key; 16]);
        Layout {
            datacenters: vec!["a".into()],
            replicas_per_dc: 1,
            partitions: 1,
            hasher,
        }
    }

    /// Digests were once XXH3, seeded by the key's own. Eight chosen bytes zero one of its products, which
    /// hides the next eight.
    #[test]
    fn rows_that_were_made_to_collide_have_different_digests() {
        let key = Key::new(Space::Cart, b"ada").unwrap();
        let seed = xxh3_64(key.as_bytes());
        let blinder = 0x78e5_c0cc_4ee6_79cb_u64.wrapping_add(seed).to_le_bytes();
        let rows = [b"one mug ", b"two mugs"]
            .map(|item| [&[1; 16][..], &blinder, item, &[1; 96]].concat());
        assert_eq!(
            xxh3_64_with_seed(&rows[0], seed),
            xxh3_64_with_seed(&rows[1], seed)
        );
        assert_ne!(
            Digest::of_row(&layout(1), &key, &rows[0]),
            Digest::of_row(&layout(1), &key, &rows[1])
        );
    }

    #[test]
    fn nothing_that_one_cluster_computes_holds_in_another() {
        let key = Key::new(Space::Cart, b"ada").unwrap();
        let (ours, theirs) = (layout(1), layout(2));
        assert_ne!(ours.position_of(&key), theirs.position_of(&key));
        assert_ne!(
            Digest::of_row(&ours, &key, b"row"),
            Digest::of_row(&theirs, &key, b"row")
        );
    }
}
