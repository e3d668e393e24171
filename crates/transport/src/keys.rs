//! Keys: derived with BLAKE3 from the cluster's secrets, and used with AES-256-GCM-SIV (RFC 8452).
//!
//! A machine that is put back to a snapshot numbers its parcels again, and cannot know that in time. Under plain
//! GCM that gives away both plaintexts and the means to forge more. Under SIV it shows only whether they are equal.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};

/// The version of everything on the wire, the protocols' messages included.
pub const WIRE_VERSION: u8 = 4;
pub(crate) const TAG_BYTES: usize = 16;
/// Stands for the receiver when a node writes to a seed, whose name it does not know.
pub(crate) const ANYONE: u64 = 0;

pub(crate) const NOT_OURS: &str = "it has another cluster file, or wants another node";

/// A cluster's secret, bound to that cluster's id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Root([u8; 32]);

/// Keeps what is derived for one use from serving another.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Datagram = 1,
    Hello = 2,
    Welcome = 3,
    Stream = 4,
}

impl Root {
    pub fn new(cluster_id: &str, secret: &[u8; 32]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("cartwheel 2027 peers");
        Self(hasher.update(secret).update(cluster_id.as_bytes()).finalize().into())
    }

    /// Each purpose has parts of fixed lengths. Hashes compare in constant time, so this is a MAC too.
    pub fn derive(&self, purpose: Purpose, parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[WIRE_VERSION, purpose as u8]);
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize()
    }
}

/// A key for one direction of one conversation.
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: blake3::Hash) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key.as_bytes()).expect("a hash is 32 bytes")))
    }

    /// Encrypts `bytes[from..]` in place, and appends the tag.
    pub fn seal(&self, number: u64, bytes: &mut Vec<u8>, from: usize) {
        let tag = self.0.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut bytes[from..]);
        bytes.extend_from_slice(tag.expect("a parcel is far below the cipher's limit").as_ref());
    }

    /// Decrypts in place. A failure garbles `sealed`.
    pub fn open<'a>(&self, number: u64, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.0.open_in_place(nonce(number), Aad::empty(), sealed).ok().map(|plain| &*plain)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_is_used_twice_gives_nothing_away() {
        let cipher = Cipher::new(blake3::hash(b"key"));
        let [first, second] = [b"two mugs, one pen", b"two mugs, one pin"].map(|parcel| {
            let mut sealed = parcel.to_vec();
            cipher.seal(7, &mut sealed, 0);
            sealed
        });
        assert_ne!(first[..8], second[..8], "the same key stream was used twice");
    }
}
