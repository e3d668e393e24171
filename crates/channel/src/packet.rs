//! What the channel puts on the network.
//!
//! ```text
//! a frame's items = (length:varint item)*
//! ```

use std::time::Duration;

use bytes::Bytes;
use cartwheel_wire::Time;
use serde::{Deserialize, Serialize};

/// With the headers of every layer, a packet whose frames take this much fits a datagram of 1,400 bytes.
pub(crate) const PACKET_ROOM: usize = 1150;
/// The most that a frame in a datagram adds to its items.
pub(crate) const FRAME_HEADER_BYTES: usize = 32;
pub(crate) const FRAME_ROOM: usize = PACKET_ROOM - FRAME_HEADER_BYTES;
/// An item of up to this size travels in a datagram. A larger one takes a stream, and the rest of its track waits for it.
pub const SMALL_ITEM_BYTES: usize = FRAME_ROOM - 2;
/// An acknowledgement describes so many frames, from the first that is missing.
pub(crate) const FRAMES_DESCRIBED: u64 = 256;

/// One order of items.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Track {
    Quick,
    /// For what is too large for a datagram, and is still of ordinary size.
    Medium,
    /// For what a client waits for, and is large enough to delay others.
    Bulk,
    Background,
    /// For a background item that may take minutes, or never get through a bad link.
    Giant,
    /// For background work that may go on for hours, and is in no order with the rest.
    Sync,
}

impl Track {
    pub const ALL: [Self; 6] = [
        Self::Quick,
        Self::Medium,
        Self::Bulk,
        Self::Background,
        Self::Giant,
        Self::Sync,
    ];
}

/// How a packet is to travel. All but the first are streams, which keep their order unless they break.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Way {
    Datagram,
    /// For the quick track's large frames, and for all of them where no datagram gets through.
    Stream,
    Medium,
    /// For the medium track, while its stream is stalled. TCP can stay so for long after a link has recovered.
    Spare,
    Bulk,
    Background,
    Giant,
    Sync,
}

impl Way {
    pub const ALL: [Self; 8] = [
        Self::Datagram,
        Self::Stream,
        Self::Medium,
        Self::Spare,
        Self::Bulk,
        Self::Background,
        Self::Giant,
        Self::Sync,
    ];

    pub(crate) fn track(self) -> Track {
        match self {
            Self::Datagram | Self::Stream => Track::Quick,
            Self::Medium | Self::Spare => Track::Medium,
            Self::Bulk => Track::Bulk,
            Self::Background => Track::Background,
            Self::Giant => Track::Giant,
            Self::Sync => Track::Sync,
        }
    }
}

/// A random number that no memory snapshot from before its first use holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Nonce(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Packet {
    /// Its answer comes back the same way.
    pub(crate) way: Way,
    /// When it was sent, by its sender's clock. No two packets that go one way have the same.
    pub(crate) stamp: Time,
    pub(crate) body: Body,
}

/// Each end names its half of a session with a nonce: `from` is the sender's, and `to` the receiver's. An end believes
/// only a packet that names its own, so nothing from an earlier session can begin or end one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    Hello {
        from: Nonce,
    },
    Welcome {
        from: Nonce,
        to: Nonce,
        echo: Echo,
    },
    /// The sender does not have the session in which it was addressed.
    Unknown {
        to: Nonce,
        echo: Echo,
    },
    Data(Data),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Data {
    pub from: Nonce,
    pub to: Nonce,
    pub answer: Answer,
    pub echo: Option<Echo>,
    /// This and what follows are about the track of the packet's way.
    pub acknowledgement: Acknowledgement,
    /// How many frames the receiver has said that it has.
    pub acknowledged: u64,
    /// Zero, until the sender first [doubts its memory](crate::Channel::doubt_memory) of the session. Then it is random.
    pub doubt: u32,
    pub frames: Vec<Frame>,
}

/// When a packet is to be acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Answer {
    Never,
    Soon,
    AtOnce,
}

/// The latest stamp that has come by this way.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub stamp: Time,
    /// How long ago.
    pub held: Micros,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Micros(u32);

impl From<Duration> for Micros {
    fn from(duration: Duration) -> Self {
        Self(duration.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

impl From<Micros> for Duration {
    fn from(Micros(micros): Micros) -> Self {
        Self::from_micros(micros.into())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Acknowledgement {
    /// Every frame up to this number has come, and the last had this tag.
    pub received: u64,
    pub tag: Nonce,
    /// So many of those are still in the node's queue.
    pub queued: u64,
    /// How long frames have lately been in that queue, whoever sent them.
    pub waited: Micros,
    /// A bit for each frame after `received` that has come, with no zeros at the end. `None` from a node that has no room for any.
    pub early: Option<Vec<u8>>,
    /// How many frames have come only as repeats, modulo 256.
    pub rescued: u8,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Frame {
    /// From 1 in each track.
    pub number: u64,
    pub tag: Nonce,
    /// The tag of the frame before.
    pub follows: Nonce,
    /// In a slow track: so many frames of the quick one come first.
    pub after: u64,
    pub is_repeat: bool,
    /// Its sender waits for the acknowledgement.
    pub is_step: bool,
    pub items: Bytes,
}

impl Packet {
    pub fn way(&self) -> Way {
        self.way
    }

    /// Those that it carries, whether for the first time or not.
    pub fn items(&self) -> impl Iterator<Item = &[u8]> {
        self.frames().iter().flat_map(|frame| items(&frame.items))
    }

    /// Whether it carries a [step](crate::Channel::step).
    pub fn has_step(&self) -> bool {
        self.frames().iter().any(|frame| frame.is_step)
    }

    /// Whether it has neither an item nor a step.
    pub fn is_empty(&self) -> bool {
        self.frames().is_empty()
    }

    /// Whether it begins or denies a session.
    pub fn is_handshake(&self) -> bool {
        !matches!(self.body, Body::Data(_))
    }

    /// Any other is only an answer itself.
    pub fn wants_answer(&self) -> bool {
        match &self.body {
            Body::Hello { .. } => true,
            Body::Welcome { .. } | Body::Unknown { .. } => false,
            Body::Data(data) => data.answer != Answer::Never,
        }
    }

    fn frames(&self) -> &[Frame] {
        match &self.body {
            Body::Data(data) => &data.frames,
            _ => &[],
        }
    }
}

pub(crate) fn append(items: &mut Vec<u8>, item: &[u8]) {
    postcard::to_io(&item.len(), &mut *items).expect("a vector takes any number");
    items.extend_from_slice(item);
}

/// Up to the first that is malformed.
pub(crate) fn items(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(item)
    })
}

/// What a frame counts for against the bounds on memory. An item of any size can be sent, so a giant counts as less than it is.
pub(crate) fn weight(items: &[u8]) -> usize {
    const BOOKKEEPING_BYTES: usize = 128;
    const HEAVIEST: usize = 8 << 20;
    BOOKKEEPING_BYTES + items.len().min(HEAVIEST)
}
