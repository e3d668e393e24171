//! Keys, and the partitions they fall in.

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::hashing::table_hash;

/// Redis Cluster's number of slots. Placing keys by slot makes its stock clients ring-aware.
pub const SLOTS: u16 = 16_384;
pub const MAX_KEY_BYTES: usize = 1024;

/// A fixed range of slots: the unit of placement, repair and handoff.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition(pub u16);

impl Partition {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// Carts and objects are separate key spaces: one name can be used in both.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Space {
    Cart = 0,
    Object = 1,
}

/// The length of a name that is empty or too long to be a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a key must have 1 to {MAX_KEY_BYTES} bytes, and this one has {0}")]
pub struct WrongKeyLength(pub usize);

/// The first byte of a key that has no name.
const NAMELESS: u8 = 2;

/// A keyed hash of a key's space and name. Together with its partition, it tells any two keys apart.
pub type KeyHash = [u8; 12];

/// The name of a cart or an object. Keys sort in no useful order.
///
/// A key also has a [nameless](crate::Layout::nameless) form, which is all that disks keep of one that was deleted.
/// The two forms stand for the same row, but are not equal.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    hash: u64,
    slot: u16,
    /// The space, then the name. For a nameless key: [`NAMELESS`], the first slot of its partition, and its hash.
    bytes: SmallVec<[u8; 32]>,
}

impl Key {
    pub fn new(space: Space, name: &[u8]) -> Result<Self, WrongKeyLength> {
        if name.is_empty() || name.len() > MAX_KEY_BYTES {
            return Err(WrongKeyLength(name.len()));
        }
        let mut bytes = SmallVec::with_capacity(1 + name.len());
        bytes.push(space as u8);
        bytes.extend_from_slice(name);
        Ok(Self {
            hash: table_hash(&bytes),
            slot: slot_of(name),
            bytes,
        })
    }

    pub(crate) fn nameless(slot: u16, hash: KeyHash) -> Self {
        let [high, low] = slot.to_be_bytes();
        let mut bytes = SmallVec::from_slice(&[NAMELESS, high, low]);
        bytes.extend_from_slice(&hash);
        // No client can predict this hash, and no cursor shows this part of it.
        Self {
            hash: u64::from_le_bytes(*hash.last_chunk().expect("it has 12 bytes")),
            slot,
            bytes,
        }
    }

    /// The hash that a nameless key consists of. `None` for a key that has a name.
    pub fn key_hash(&self) -> Option<&KeyHash> {
        self.bytes
            .last_chunk()
            .filter(|_| self.bytes[0] == NAMELESS)
    }

    pub fn has_name(&self) -> bool {
        self.bytes[0] != NAMELESS
    }

    /// The reverse of [`Key::as_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [0, name @ ..] => Self::new(Space::Cart, name).ok(),
            [1, name @ ..] => Self::new(Space::Object, name).ok(),
            [NAMELESS, high, low, hash @ ..] => {
                let slot = Some(u16::from_be_bytes([*high, *low])).filter(|slot| *slot < SLOTS)?;
                Some(Self::nameless(slot, hash.try_into().ok()?))
            }
            _ => None,
        }
    }

    /// The space and the name together.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// A nameless key counts as a cart. Only objects store values outside their rows, and a deleted key has no values.
    pub fn space(&self) -> Space {
        if self.bytes[0] == Space::Object as u8 {
            Space::Object
        } else {
            Space::Cart
        }
    }

    /// The name that clients use. It is empty for a nameless key.
    pub fn name(&self) -> &[u8] {
        if self.has_name() {
            &self.bytes[1..]
        } else {
            &[]
        }
    }

    pub fn slot(&self) -> u16 {
        self.slot
    }

    /// A hash for picking a bucket or a shard in memory. It differs from process to process.
    pub fn table_hash(&self) -> u64 {
        self.hash
    }
}

/// The Redis Cluster slot of a name: by its `{tag}` if it has one.
pub fn slot_of(name: &[u8]) -> u16 {
    let after_brace = name
        .iter()
        .position(|byte| *byte == b'{')
        .map(|open| &name[open + 1..]);
    let tag = after_brace.and_then(|rest| {
        rest.iter()
            .position(|byte| *byte == b'}')
            .map(|end| &rest[..end])
    });
    crc16::State::<crc16::XMODEM>::calculate(tag.filter(|tag| !tag.is_empty()).unwrap_or(name))
        % SLOTS
}

/// A derived one would copy the name byte by byte.
impl Clone for Key {
    #[inline]
    fn clone(&self) -> Self {
        let bytes = SmallVec::from_slice(&self.bytes);
        Self { bytes, ..*self }
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.hash);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.key_hash() {
            Some(hash) => write!(f, "Nameless({hash:02x?})"),
            None => write!(f, "{:?}({})", self.space(), self.name().escape_ascii()),
        }
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(<&[u8]>::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("not a key"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_those_of_redis_cluster() {
        assert_eq!(slot_of(b"123456789"), 0x31c3);
        assert_eq!(slot_of(b"foo"), 12_182);
        assert_eq!(slot_of(b"cart:{foo}:{bar}"), 12_182);
        assert_ne!(slot_of(b"{}{foo}"), 12_182);
    }
}
