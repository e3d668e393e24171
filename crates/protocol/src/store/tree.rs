//! What the Merkle trees are made of. Each partition has one.
//!
//! The digest of any set of rows is the XOR of theirs, so a write updates its leaf, its branch and its root and
//! nothing between, and a ring change, which moves whole partitions, rebuilds nothing. Only the
//! [leaves](super::leaves) are stored. Levels above them are folded on demand.

use std::ops::{BitXor, BitXorAssign, Range};

use bytes::Bytes;
use cartwheel_ring::{Domain, Key, KeyHash, Layout, Partition};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::layout;

/// The headers of a round trip cost as much as the digests of the 16 parts that this makes.
pub(crate) const MAX_HALVINGS: u8 = 4;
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

/// A **stretch**: consecutive [positions](Layout::position_of) within a partition.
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

    pub fn width(self) -> u64 {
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

    /// What halving it so many times makes, or as many as it can be and [`MAX_HALVINGS`] allows.
    pub fn parts(self, halvings: u8) -> impl DoubleEndedIterator<Item = Self> {
        let halvings = (self.width().trailing_zeros()).min(halvings.min(MAX_HALVINGS).into());
        let width = self.width() >> halvings;
        (0..1 << halvings).map(move |part| Self {
            first: self.first + (width * part) as u32,
            more: (width - 1) as u32,
        })
    }

    /// At least one.
    pub fn first_positions(self, count: u64) -> Self {
        let more = (count.clamp(1, self.width()) - 1) as u32;
        Self { more, ..self }
    }

    /// The part beyond one of its positions.
    pub fn after(self, position: u32) -> Option<Self> {
        (position < self.last()).then(|| Self::between(position + 1, self.last()))
    }

    /// Where its rows lie on the disk.
    pub fn on_disk(self, partition: Partition) -> Range<Bytes> {
        layout::rows_from(partition, self.first.into())
            ..layout::rows_from(partition, u64::from(self.last()) + 1)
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
