//! Symmetric keys: those that follow from the cluster's secret, and those that a handshake agrees on.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use rand::rngs::OsRng;
use rand::{RngCore, TryRngCore};

pub(crate) const TAG_BYTES: usize = 16;

/// Asks the kernel, because the process's own generator would go back with a memory snapshot.
pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    OsRng.unwrap_err().fill_bytes(&mut bytes);
    bytes
}

/// What a node derives from one of the cluster's secrets. It opens no message and admits no node. It hides
/// handshakes from strangers, and lets a node refuse a stranger's packet before it does any public-key work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ClusterKey {
    /// The pre-shared key of the Noise handshake.
    pub psk: [u8; 32],
    mac: [u8; 32],
}

impl ClusterKey {
    pub fn new(cluster_id: &str, secret: &[u8; 32]) -> Self {
        let material = [&secret[..], cluster_id.as_bytes()].concat();
        Self {
            psk: blake3::derive_key("cartwheel 2027 link pre-shared key", &material),
            mac: blake3::derive_key("cartwheel 2027 link packet MAC", &material),
        }
    }

    pub fn mac(&self, bytes: &[u8]) -> [u8; TAG_BYTES] {
        *blake3::keyed_hash(&self.mac, bytes).as_bytes().first_chunk().expect("a hash is longer than a tag")
    }

    pub fn verifies(&self, bytes: &[u8], mac: &[u8]) -> bool {
        verify_slices_are_equal(&self.mac(bytes), mac).is_ok()
    }
}

/// One of the things that a session carries. Each numbers what it seals from zero, and the channel is part of
/// the nonce, so no two share a nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Channel {
    /// The TCP connection for every stream but the background's. The handshake's initiator dials it at once.
    Foreground,
    /// The TCP connection for background traffic, which is dialled by whichever end first needs it.
    BackgroundFromInitiator,
    BackgroundFromResponder,
    Datagrams,
    /// The one packet that tells a peer that its credential is revoked.
    Notice,
}

impl Channel {
    pub const CONNECTIONS: [Self; 3] =
        [Self::Foreground, Self::BackgroundFromInitiator, Self::BackgroundFromResponder];
}

/// The two keys that a Noise handshake ends with, used with AES-256-GCM-SIV (RFC 8452).
///
/// A machine that is put back to a memory snapshot uses its nonces again until it notices. Under plain GCM that
/// gives away both plaintexts and the means to forge more. Under SIV it shows only whether they are equal.
pub(crate) struct SessionKeys {
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

impl SessionKeys {
    pub fn new(sending: [u8; 32], receiving: [u8; 32]) -> Self {
        let key = |bytes: [u8; 32]| UnboundKey::new(&AES_256_GCM_SIV, &bytes).expect("a key is 32 bytes");
        Self { sending: LessSafeKey::new(key(sending)), receiving: LessSafeKey::new(key(receiving)) }
    }

    /// Encrypts `bytes[from..]` in place, and appends the tag.
    pub fn seal(&self, channel: Channel, number: u64, bytes: &mut Vec<u8>, from: usize) {
        let tag =
            self.sending.seal_in_place_separate_tag(nonce(channel, number), Aad::empty(), &mut bytes[from..]);
        bytes.extend_from_slice(tag.expect("a record is far below the cipher's limit").as_ref());
    }

    /// Decrypts in place. A failure garbles `sealed`.
    pub fn open<'a>(&self, channel: Channel, number: u64, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.receiving.open_in_place(nonce(channel, number), Aad::empty(), sealed).ok().map(|plain| &*plain)
    }
}

fn nonce(channel: Channel, number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[0] = channel as u8;
    nonce[4..].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_is_used_twice_gives_nothing_away() {
        let keys = SessionKeys::new([1; 32], [2; 32]);
        let [first, second] = [b"two mugs, one pen", b"two mugs, one pin"].map(|parcel| {
            let mut sealed = parcel.to_vec();
            keys.seal(Channel::Datagrams, 7, &mut sealed, 0);
            sealed
        });
        assert_ne!(first[..8], second[..8], "the same key stream was used twice");
    }
}
