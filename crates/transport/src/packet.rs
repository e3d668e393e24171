//! The UDP packets of the peer port, as far as anyone on the path can read them.
//!
//! ```text
//! packet   = kind:u8 length:u16 session:u64 body
//! Hello    : stamp:u64 noise mac           asks for a session, whose id the initiator draws at random
//! Welcome  : stamp:u64 noise mac           grants it, and repeats the hello's stamp
//! Datagram : number:u32 sealed tag salt    carries messages
//! Unknown  : mac                           says that a datagram named a session which its receiver does not have
//! Revoked  : sealed(removal) tag salt      answers a welcome that showed a revoked credential
//! ```
//!
//! Packets state their length because the kernel may hand over several from one sender as a single train.

use std::net::SocketAddr;
use std::time::Duration;

use crate::credential::Removal;
use crate::handshake::Agreement;
use crate::keys::{Channel, ClusterKey, SEAL_BYTES, SessionKeys, TAG_BYTES};

pub(crate) const HEADER_BYTES: usize = 11;
/// Fits the usual 1,500-byte packet, with room for IPv6 and a tunnel.
pub(crate) const MAX_PACKET_BYTES: usize = 1400;
/// Fits the 576 bytes that every IPv4 host accepts. Both handshake packets are padded to this size, so a link
/// exists only where the path carries it, and no answer is larger than its question.
pub(crate) const HANDSHAKE_PACKET_BYTES: usize = 548;
pub(crate) const NOISE_MESSAGE_BYTES: usize = HANDSHAKE_PACKET_BYTES - HEADER_BYTES - 8 - TAG_BYTES;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct SessionId(pub [u8; 8]);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Hello = 0x30,
    Welcome,
    Datagram,
    Unknown,
    Revoked,
}

pub(crate) struct Packet<'a> {
    pub kind: Kind,
    pub session: SessionId,
    /// With the header.
    pub bytes: &'a mut [u8],
}

/// A hello or a welcome, without its header's length and its MAC.
pub(crate) struct HandshakePacket {
    pub kind: Kind,
    pub session: SessionId,
    /// When the hello was sent, by its sender's clock.
    pub stamp: Duration,
    pub noise: Vec<u8>,
    /// The key of its MAC.
    pub cluster_key: ClusterKey,
}

pub(crate) fn write_header(out: &mut Vec<u8>, kind: Kind, length: usize, session: SessionId) {
    out.push(kind as u8);
    out.extend((length as u16).to_le_bytes());
    out.extend(session.0);
}

impl<'a> Packet<'a> {
    /// Takes the first packet off a train, unless it makes no sense.
    pub fn take(train: &mut &'a mut [u8]) -> Option<Self> {
        let [kind, low, high, session @ ..] = *train.first_chunk::<HEADER_BYTES>()?;
        let kinds = [
            Kind::Datagram,
            Kind::Hello,
            Kind::Welcome,
            Kind::Unknown,
            Kind::Revoked,
        ];
        let kind = kinds.into_iter().find(|known| *known as u8 == kind)?;
        let length = usize::from(u16::from_le_bytes([low, high]));
        if !(HEADER_BYTES + TAG_BYTES..=MAX_PACKET_BYTES).contains(&length) {
            return None;
        }
        Some(Self {
            kind,
            session: SessionId(session),
            bytes: train.split_off_mut(..length)?,
        })
    }

    /// Reads a hello or a welcome, if its MAC is by one of `cluster_keys`.
    pub fn as_handshake(&self, cluster_keys: &[ClusterKey]) -> Option<HandshakePacket> {
        let (signed, mac) = self
            .bytes
            .split_at_checked(HANDSHAKE_PACKET_BYTES - TAG_BYTES)?;
        let cluster_key = *cluster_keys.iter().find(|key| key.verifies(signed, mac))?;
        let (stamp, noise) = signed[HEADER_BYTES..].split_first_chunk()?;
        let stamp = Duration::from_micros(u64::from_le_bytes(*stamp));
        Some(HandshakePacket {
            kind: self.kind,
            session: self.session,
            stamp,
            noise: noise.to_vec(),
            cluster_key,
        })
    }

    /// Whether this [`Kind::Unknown`] was written by the node at `sender`.
    pub fn is_unknown_from(&self, sender: SocketAddr, cluster_keys: &[ClusterKey]) -> bool {
        let (header, mac) = self.bytes.split_at(HEADER_BYTES);
        cluster_keys
            .iter()
            .any(|key| key.verifies(&with_sender(header, sender), mac))
    }

    /// The removal that this [`Kind::Revoked`] states, if it is genuine.
    pub fn open_revoked(self, keys: &SessionKeys) -> Option<Removal> {
        let removal = keys.open(Channel::Notice, 0, &mut self.bytes[HEADER_BYTES..])?;
        postcard::from_bytes(removal).ok()
    }
}

impl HandshakePacket {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(HANDSHAKE_PACKET_BYTES);
        write_header(&mut out, self.kind, HANDSHAKE_PACKET_BYTES, self.session);
        out.extend((self.stamp.as_micros() as u64).to_le_bytes());
        out.extend(&self.noise);
        out.extend(self.cluster_key.mac(&out));
        out
    }
}

/// The MAC covers the sender's advertised address. Otherwise an eavesdropper could have any third node declare a
/// session unknown, and pass that on.
pub(crate) fn encode_unknown(
    session: SessionId,
    sender: SocketAddr,
    cluster_key: &ClusterKey,
) -> Vec<u8> {
    let mut out = Vec::new();
    write_header(&mut out, Kind::Unknown, HEADER_BYTES + TAG_BYTES, session);
    out.extend(cluster_key.mac(&with_sender(&out, sender)));
    out
}

pub(crate) fn encode_revoked(agreement: &Agreement, removal: &Removal) -> Vec<u8> {
    let removal = postcard::to_stdvec(removal).expect("a vector takes any fields");
    let mut out = Vec::new();
    write_header(
        &mut out,
        Kind::Revoked,
        HEADER_BYTES + removal.len() + SEAL_BYTES,
        agreement.id,
    );
    out.extend(removal);
    agreement
        .keys
        .seal(Channel::Notice, 0, &mut out, HEADER_BYTES);
    out
}

fn with_sender(header: &[u8], sender: SocketAddr) -> Vec<u8> {
    postcard::to_extend(&sender, header.to_vec()).expect("a vector takes any address")
}
