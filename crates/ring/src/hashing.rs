//! Every hash of bytes that a client chose.
//!
//! A client who can predict a hash can make two rows collide, and so hide a write from repair, or make
//! many keys collide, and so turn a table into a list. All such hashes are therefore SipHash under a
//! secret key. A listing's cursor shows the position of a key that is stored, which helps to predict no other
//! key's. No other hash is ever shown to a client. There are two keys:
//!
//! - The **cluster's**, in a [`ClusterHasher`], for hashes that are stored or that nodes compare.
//! - The **process's**, behind [`TableHasher`] and [`Key::table_hash`](crate::Key::table_hash), for
//!   tables in memory.

use std::fmt;
use std::hash::{BuildHasher, Hasher};
use std::sync::OnceLock;

use foldhash::fast::{FixedState, FoldHasher};
use siphasher::sip::{SipHasher13, SipHasher24};
use siphasher::sip128::{self, Hasher128};

/// What a hash is for. Equal bytes have unrelated hashes in two domains. The numbers are part of the format.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Domain {
    Position = 1,
    Row = 2,
    Keys = 3,
    IdempotencyKey = 4,
    Request = 5,
    /// Tells one key from another, and may be shown.
    Fingerprint = 6,
    /// Of an object's value.
    Value = 7,
}

/// SipHash-2-4 under a key that all of a cluster's nodes share, and that never changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClusterHasher {
    key: [u8; 16],
}

impl ClusterHasher {
    pub const fn new(key: [u8; 16]) -> Self {
        Self { key }
    }

    /// For hashes that are only compared in pairs, where a chance collision has odds of one in 2^64.
    pub fn hash64<'a>(&self, domain: Domain, parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
        absorb(SipHasher24::new_with_key(&self.key), domain, parts).finish()
    }

    /// For hashes that name things, where any two among billions must differ.
    pub fn hash128<'a>(
        &self,
        domain: Domain,
        parts: impl IntoIterator<Item = &'a [u8]>,
    ) -> [u8; 16] {
        absorb(sip128::SipHasher24::new_with_key(&self.key), domain, parts)
            .finish128()
            .as_bytes()
    }
}

/// Each part follows its length, so that no two lists of parts are the same bytes.
fn absorb<'a, H: Hasher>(
    mut hasher: H,
    domain: Domain,
    parts: impl IntoIterator<Item = &'a [u8]>,
) -> H {
    for part in parts {
        hasher.write_u64(((part.len() as u64) << 8 | domain as u64).to_le());
        hasher.write(part);
    }
    hasher
}

impl fmt::Debug for ClusterHasher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ClusterHasher(..)")
    }
}

/// It belongs to the process so that a key can be hashed once, where it is parsed, and not at each table.
static TABLE_KEY: OnceLock<[u8; 16]> = OnceLock::new();

/// Something had been hashed already, and would no longer be found under another key.
#[derive(Debug, thiserror::Error)]
#[error("the key for hash tables must be set once, before any table is used")]
pub struct TablesInUse;

/// A server calls this with random bytes when it starts. The simulator does not, so that a run can be
/// repeated, order of iteration and all.
pub fn set_table_key(key: [u8; 16]) -> Result<(), TablesInUse> {
    TABLE_KEY.set(key).map_err(|_| TablesInUse)
}

pub(crate) fn table_hash(bytes: &[u8]) -> u64 {
    SipHasher13::new_with_key(TABLE_KEY.get_or_init(Default::default)).hash(bytes)
}

/// A map that is safe to index by strings of bytes that clients chose.
pub type Map<K, V> = std::collections::HashMap<K, V, std::hash::BuildHasherDefault<TableHasher>>;

/// For a map of what is under way, after a removal. One that a stall has made large would miss the processor's cache ever after.
#[inline]
pub fn tighten<K: Eq + std::hash::Hash, V>(map: &mut Map<K, V>) {
    const ROOM: usize = 64;
    if map.capacity() > 4 * (map.len() + ROOM) {
        map.shrink_to(map.len() + ROOM);
    }
}

/// Strings of bytes go through SipHash-1-3. Integers, which are ids or are hashes already, are only mixed.
pub struct TableHasher(FoldHasher<'static>);

impl Default for TableHasher {
    #[inline]
    fn default() -> Self {
        Self(FixedState::default().build_hasher())
    }
}

macro_rules! mix_integers {
    ($($method:ident: $integer:ty),*) => {$(
        #[inline]
        fn $method(&mut self, integer: $integer) {
            self.0.$method(integer);
        }
    )*};
}

impl Hasher for TableHasher {
    fn write(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.0.write_u64(table_hash(bytes));
        }
    }

    mix_integers!(write_u8: u8, write_u16: u16, write_u32: u32, write_u64: u64, write_usize: usize);

    #[inline]
    fn finish(&self) -> u64 {
        self.0.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_depends_on_the_key_the_domain_and_where_the_parts_divide() {
        let (ours, theirs) = (ClusterHasher::new([1; 16]), ClusterHasher::new([2; 16]));
        let inputs = [
            (ours, Domain::Row, ["ab", "c"]),
            (theirs, Domain::Row, ["ab", "c"]),
            (ours, Domain::Keys, ["ab", "c"]),
            (ours, Domain::Row, ["a", "bc"]),
        ];
        let short =
            inputs.map(|(hasher, domain, parts)| hasher.hash64(domain, parts.map(str::as_bytes)));
        let long =
            inputs.map(|(hasher, domain, parts)| hasher.hash128(domain, parts.map(str::as_bytes)));
        assert!(!short[1..].contains(&short[0]));
        assert!(!long[1..].contains(&long[0]));
    }

    #[test]
    fn the_table_key_cannot_change_under_a_table() {
        table_hash(b"ada");
        assert!(set_table_key([1; 16]).is_err());
    }
}
