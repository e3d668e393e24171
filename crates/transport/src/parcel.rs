//! Messages side by side, as they lie in a datagram or in a stream's frame once that is decrypted.
//!
//! ```text
//! parcel = (traffic:u8 length:varint message)* PADDING*
//! ```

/// Lengths on the wire have 32 bits, as they do in a row and in the log. So what a node can store, it can send.
pub(crate) const MAX_MESSAGE_BYTES: usize = u32::MAX as usize - (64 << 10);
/// The most that its class and its length add to a message of under 256 MiB. A longer one takes a byte more.
pub(crate) const MAX_PREFIX_BYTES: usize = 5;
/// No class of traffic has this number.
pub(crate) const PADDING: u8 = 0xff;

/// What a message is for, which decides how it travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    Gossip,
    Request,
    Background,
    /// Operators' orders and questions about the whole cluster, which no protocol sees.
    Admin,
    /// Requests and replies that are too large for a datagram, and whatever must not overtake them.
    Ordered,
    /// The same for those that are large enough to delay others.
    Bulk,
}

impl Traffic {
    pub fn name(self) -> &'static str {
        [
            "gossip",
            "request",
            "background",
            "admin",
            "ordered",
            "bulk",
        ][self as usize]
    }

    /// Whether even its small messages go by stream, for the order or for the congestion control.
    pub fn needs_stream(self) -> bool {
        !matches!(self, Self::Gossip | Self::Request)
    }
}

/// The classes of traffic, in the order of their numbers on the wire.
pub(crate) const CLASSES: [Traffic; 6] = [
    Traffic::Gossip,
    Traffic::Request,
    Traffic::Background,
    Traffic::Admin,
    Traffic::Ordered,
    Traffic::Bulk,
];

pub(crate) fn append(parcel: &mut Vec<u8>, traffic: Traffic, message: &[u8]) {
    parcel.push(traffic as u8);
    let mut length = message.len();
    while length >= 0x80 {
        parcel.push(length as u8 | 0x80);
        length >>= 7;
    }
    parcel.push(length as u8);
    parcel.extend_from_slice(message);
}

/// The messages of a parcel, up to its padding or to the first that is malformed.
pub(crate) fn messages(mut parcel: &[u8]) -> impl Iterator<Item = (Traffic, &[u8])> {
    std::iter::from_fn(move || {
        let (class, rest) = parcel.split_first()?;
        let traffic = *CLASSES.get(usize::from(*class))?;
        let (length, rest) = postcard::take_from_bytes::<u32>(rest).ok()?;
        let (message, rest) = rest.split_at_checked(length as usize)?;
        parcel = rest;
        Some((traffic, message))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_cut_anywhere_yields_only_whole_messages() {
        let contents = [0, 1, 127, 128, 20_000].map(|length| vec![length as u8; length]);
        let sent: Vec<_> = CLASSES
            .into_iter()
            .zip(contents.iter().map(Vec::as_slice))
            .collect();
        let mut parcel = Vec::new();
        sent.iter()
            .for_each(|(traffic, message)| append(&mut parcel, *traffic, message));

        for cut in 0..parcel.len() {
            let read: Vec<_> = messages(&parcel[..cut]).collect();
            assert!(read.len() < sent.len() && read == sent[..read.len()]);
        }
        parcel.extend([PADDING; 9]);
        assert!(messages(&parcel).eq(sent));
    }
}
