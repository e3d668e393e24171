//! Keys: derived with BLAKE3 from the cluster's secrets, and used with AES-256-GCM.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// The version of everything on the wire, the protocols' messages included.
pub const WIRE_VERSION: u8 = 2;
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

/// A key for one direction of one conversation. Its user never seals two parcels with one number.
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: blake3::Hash) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("a hash is 32 bytes")))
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
