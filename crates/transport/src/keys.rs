//! Symmetric keys: those that follow from the cluster's secret, and those that a handshake agrees on.

use std::time::UNIX_EPOCH;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use rand::rngs::OsRng;
use rand::{RngCore, TryRngCore};

use crate::parcel::Traffic;

pub(crate) const TAG_BYTES: usize = 16;
const SALT_BYTES: usize = 4;
/// What [`SessionKeys::seal`] appends.
pub(crate) const SEAL_BYTES: usize = TAG_BYTES + SALT_BYTES;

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
        *blake3::keyed_hash(&self.mac, bytes)
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer than a tag")
    }

    pub fn verifies(&self, bytes: &[u8], mac: &[u8]) -> bool {
        verify_slices_are_equal(&self.mac(bytes), mac).is_ok()
    }
}

/// One of the things that a session carries. Each numbers what it seals from zero, and the channel is part of
/// the nonce, so no two share a nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Channel {
    Connection(ConnectionId),
    Datagrams,
    /// The one packet that tells a peer that its credential is revoked.
    Notice,
}

impl Channel {
    fn code(self) -> u8 {
        match self {
            Self::Connection(id) => id.code(),
            Self::Datagrams => 3,
            Self::Notice => 4,
        }
    }
}

/// What a TCP connection is for, and which end of the handshake dials it. The foreground has every stream but the background's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Slot {
    ForegroundFromInitiator,
    BackgroundFromInitiator,
    BackgroundFromResponder,
    ForegroundFromResponder,
}

impl Slot {
    pub const ALL: [Self; 4] = [
        Self::ForegroundFromInitiator,
        Self::BackgroundFromInitiator,
        Self::BackgroundFromResponder,
        Self::ForegroundFromResponder,
    ];

    pub fn of(traffic: Traffic, by_initiator: bool) -> Self {
        match (traffic == Traffic::Background, by_initiator) {
            (false, true) => Self::ForegroundFromInitiator,
            (true, true) => Self::BackgroundFromInitiator,
            (true, false) => Self::BackgroundFromResponder,
            (false, false) => Self::ForegroundFromResponder,
        }
    }

    pub fn is_background(self) -> bool {
        matches!(
            self,
            Self::BackgroundFromInitiator | Self::BackgroundFromResponder
        )
    }

    pub fn is_initiators(self) -> bool {
        matches!(
            self,
            Self::ForegroundFromInitiator | Self::BackgroundFromInitiator
        )
    }
}

/// Tells one of a session's connections from all that it has had, or will have.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ConnectionId {
    pub slot: Slot,
    number: u8,
}

impl ConnectionId {
    /// So many fit a channel's code, above the three bits for its kind.
    pub const NUMBERS: u8 = 32;

    pub fn new(slot: Slot, number: u8) -> Option<Self> {
        (number < Self::NUMBERS).then_some(Self { slot, number })
    }

    pub fn number(self) -> u8 {
        self.number
    }

    pub fn code(self) -> u8 {
        self.number << 3 | [0, 1, 2, 5][self.slot as usize]
    }

    pub fn from_code(code: u8) -> Option<Self> {
        let number = code >> 3;
        Slot::ALL
            .map(|slot| Self { slot, number })
            .into_iter()
            .find(|id| id.code() == code)
    }
}

/// The two keys that a Noise handshake ends with, used with AES-256-GCM-SIV (RFC 8452).
///
/// A machine that is put back to a memory snapshot uses its numbers again. So a nonce also has a *salt*, which is
/// read from the clock and sent with the tag. The salt differs after a revert whether or not the node has noticed one.
/// Should a nonce repeat all the same, SIV shows only whether the two plaintexts are equal, where plain GCM would
/// give both away.
pub(crate) struct SessionKeys {
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

impl SessionKeys {
    pub fn new(sending: [u8; 32], receiving: [u8; 32]) -> Self {
        let key =
            |bytes: [u8; 32]| UnboundKey::new(&AES_256_GCM_SIV, &bytes).expect("a key is 32 bytes");
        Self {
            sending: LessSafeKey::new(key(sending)),
            receiving: LessSafeKey::new(key(receiving)),
        }
    }

    /// Encrypts `bytes[from..]` in place, and appends the tag and the salt.
    pub fn seal(&self, channel: Channel, number: u64, bytes: &mut Vec<u8>, from: usize) {
        let nanoseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        self.seal_with(
            (nanoseconds as u32).to_le_bytes(),
            channel,
            number,
            bytes,
            from,
        );
    }

    fn seal_with(
        &self,
        salt: [u8; SALT_BYTES],
        channel: Channel,
        number: u64,
        bytes: &mut Vec<u8>,
        from: usize,
    ) {
        let tag = self.sending.seal_in_place_separate_tag(
            nonce(salt, channel, number),
            Aad::empty(),
            &mut bytes[from..],
        );
        bytes.extend_from_slice(
            tag.expect("a record is far below the cipher's limit")
                .as_ref(),
        );
        bytes.extend(salt);
    }

    /// Decrypts in place. A failure garbles `sealed`.
    pub fn open<'a>(
        &self,
        channel: Channel,
        number: u64,
        sealed: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (sealed, salt) = sealed.split_last_chunk_mut()?;
        self.receiving
            .open_in_place(nonce(*salt, channel, number), Aad::empty(), sealed)
            .ok()
            .map(|plain| &*plain)
    }
}

/// Seven bytes of the number are enough: a link lasts a day at most.
fn nonce(salt: [u8; SALT_BYTES], channel: Channel, number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..SALT_BYTES].copy_from_slice(&salt);
    nonce[SALT_BYTES..].copy_from_slice(&(number << 8 | u64::from(channel.code())).to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_is_used_again_after_a_revert_has_another_nonce() {
        let (near, far) = (
            SessionKeys::new([1; 32], [2; 32]),
            SessionKeys::new([2; 32], [1; 32]),
        );
        let [first, second] = [(); 2].map(|()| {
            std::thread::sleep(std::time::Duration::from_millis(20));
            let mut sealed = b"two mugs".to_vec();
            near.seal(Channel::Datagrams, 7, &mut sealed, 0);
            sealed
        });
        assert_ne!(
            first[..8],
            second[..8],
            "one plaintext has one ciphertext under one nonce"
        );
        for mut sealed in [first, second] {
            assert_eq!(
                far.open(Channel::Datagrams, 7, &mut sealed),
                Some(&b"two mugs"[..])
            );
        }
    }

    #[test]
    fn no_two_channels_share_a_nonce() {
        let of_slot = |slot| (0..=u8::MAX).filter_map(move |it| ConnectionId::new(slot, it));
        let ids = Vec::from_iter(Slot::ALL.into_iter().flat_map(of_slot));
        assert!(
            ids.iter()
                .all(|id| ConnectionId::from_code(id.code()) == Some(*id))
        );
        let channels = ids.iter().map(|id| Channel::Connection(*id));
        let channels = channels.chain([Channel::Datagrams, Channel::Notice]);
        let codes = std::collections::BTreeSet::from_iter(channels.map(Channel::code));
        assert_eq!(codes.len(), 4 * 32 + 2);
    }

    #[test]
    fn a_nonce_that_is_used_twice_gives_nothing_away() {
        let keys = SessionKeys::new([1; 32], [2; 32]);
        let [first, second] = [b"two mugs, one pen", b"two mugs, one pin"].map(|parcel| {
            let mut sealed = parcel.to_vec();
            keys.seal_with([0; SALT_BYTES], Channel::Datagrams, 7, &mut sealed, 0);
            sealed
        });
        assert_ne!(
            first[..8],
            second[..8],
            "the same key stream was used twice"
        );
    }
}
