//! What is inside a datagram or a stream's frame, once it is decrypted.
//!
//! ```text
//! parcel = traffic:u8 report:u16 [card] (length:varint message)*
//! probe  = PROBE:u8 0:u16 card length:varint probe zeros
//! ```
//!
//! Gossip parcels carry their sender's card. That lets a node answer one that is just joining, before
//! the member list says where it is.
//!
//! Reports and probes are for [`cartwheel_mtu`]. A frame's report means nothing.

use std::net::SocketAddr;

use cartwheel_mtu::Probe;
use serde::{Deserialize, Serialize};

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// The most that a message's length adds to it.
pub(crate) const MAX_LENGTH_BYTES: usize = 4;
const HEADER_BYTES: usize = 3;
/// In place of a class. Probes count as gossip.
const PROBE: u8 = 0xff;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    Gossip,
    Request,
    Hedge,
    Background,
    /// Operators' questions about the whole cluster, which no protocol sees.
    Admin,
    /// Requests and replies that are too large for a datagram, and whatever must not overtake them.
    Ordered,
    /// The same for those that are large enough to delay others.
    Bulk,
}

impl Traffic {
    pub fn name(self) -> &'static str {
        ["gossip", "request", "hedge", "background", "admin", "ordered", "bulk"][self as usize]
    }

    /// Whether even its small messages go by stream, for the order or for the congestion control.
    pub fn needs_stream(self) -> bool {
        matches!(self, Self::Background | Self::Ordered | Self::Bulk)
    }
}

/// The classes of traffic, in the order of their numbers on the wire.
pub(crate) const CLASSES: [Traffic; 7] = [
    Traffic::Gossip,
    Traffic::Request,
    Traffic::Hedge,
    Traffic::Background,
    Traffic::Admin,
    Traffic::Ordered,
    Traffic::Bulk,
];

/// Who a node is, and where.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card<Text = String> {
    pub name: Text,
    pub dc: Text,
    pub addr: SocketAddr,
}

impl Card {
    pub(crate) fn is(&self, other: &Card<&str>) -> bool {
        self.addr == other.addr && self.name == other.name && self.dc == other.dc
    }
}

impl Card<&str> {
    pub(crate) fn to_owned(&self) -> Card {
        Card { name: self.name.to_owned(), dc: self.dc.to_owned(), addr: self.addr }
    }
}

/// The most that [`begin`] writes.
pub(crate) fn opening_bytes(traffic: Traffic, sender: &Card) -> usize {
    const LENGTHS_AND_ADDRESS: usize = 32;
    HEADER_BYTES
        + if traffic == Traffic::Gossip {
            sender.name.len() + sender.dc.len() + LENGTHS_AND_ADDRESS
        } else {
            0
        }
}

pub(crate) fn begin(parcel: &mut Vec<u8>, traffic: Traffic, sender: &Card) {
    parcel.extend([traffic as u8, 0, 0]);
    if traffic == Traffic::Gossip {
        postcard::to_io(sender, parcel).expect("a vector takes any card");
    }
}

pub(crate) fn set_report(parcel: &mut [u8], report: usize) {
    parcel[1..HEADER_BYTES].copy_from_slice(&(report as u16).to_le_bytes());
}

/// Appends the whole of a probe's parcel, but for its padding.
pub(crate) fn write_probe(parcel: &mut Vec<u8>, probe: Probe, sender: &Card) {
    let start = parcel.len();
    begin(parcel, Traffic::Gossip, sender);
    parcel[start] = PROBE;
    append(parcel, &postcard::to_stdvec(&probe).expect("a vector takes any probe"));
}

pub(crate) fn append(parcel: &mut Vec<u8>, message: &[u8]) {
    let mut length = message.len();
    while length >= 0x80 {
        parcel.push(length as u8 | 0x80);
        length >>= 7;
    }
    parcel.push(length as u8);
    parcel.extend_from_slice(message);
}

/// A parcel being read. It yields messages up to the end, or up to the first that is malformed.
pub(crate) struct Parcel<'a> {
    pub traffic: Traffic,
    pub report: usize,
    pub card: Option<Card<&'a str>>,
    /// A parcel with a probe has no messages.
    pub probe: Option<Probe>,
    rest: &'a [u8],
}

impl<'a> Parcel<'a> {
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let (&[class, low, high], rest) = bytes.split_first_chunk()?;
        let traffic = if class == PROBE { Traffic::Gossip } else { *CLASSES.get(usize::from(class))? };
        let report = u16::from_le_bytes([low, high]).into();
        let mut parcel = Self { traffic, report, card: None, probe: None, rest };
        if traffic == Traffic::Gossip {
            let (card, rest) = postcard::take_from_bytes(rest).ok()?;
            parcel.card = Some(card);
            parcel.rest = rest;
        }
        if class == PROBE {
            parcel.probe = Some(postcard::from_bytes(parcel.next()?).ok()?);
            parcel.rest = &[];
        }
        Some(parcel)
    }
}

impl<'a> Iterator for Parcel<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (length, rest) = postcard::take_from_bytes::<u32>(self.rest).ok()?;
        let (message, rest) = rest.split_at_checked(length as usize)?;
        self.rest = rest;
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_cut_anywhere_yields_only_whole_messages() {
        let card = Card { name: "east-1".into(), dc: "east".into(), addr: "[::1]:7".parse().unwrap() };
        let messages = [0, 1, 127, 128, 20_000].map(|length| vec![length as u8; length]);
        let mut bytes = Vec::new();
        begin(&mut bytes, Traffic::Gossip, &card);
        messages.iter().for_each(|message| append(&mut bytes, message));

        let whole = Parcel::read(&bytes).unwrap();
        assert_eq!(whole.card, Some(Card { name: "east-1", dc: "east", addr: card.addr }));
        assert!(whole.eq(&messages));
        for cut in 0..bytes.len() {
            let read: Vec<_> = Parcel::read(&bytes[..cut]).into_iter().flatten().collect();
            assert!(read.len() < messages.len() && read == messages[..read.len()]);
        }
    }
}
