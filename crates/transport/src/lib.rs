//! Carries messages between nodes, over one encrypted link to each peer.
//!
//! Either side makes the link when it first has something to send, with one round trip of the Noise protocol in
//! which each end shows its [`Credential`]. Messages wait meanwhile. The link then serves both directions:
//!
//! - Small requests, replies and gossip travel as **datagrams**. These may be lost or reordered, but never wait for
//!   one another. All that one turn of the node's loop sends to a peer shares a packet.
//! - Everything else travels on a **stream** for its class of [`Traffic`], over TCP. A full stream takes no further
//!   message. It delivers those that it has taken in order, or the link reports [`Event::Reset`].
//!
//! A message may be of any size. A `giant` one has memory set apart for it, so that it crowds out no other.
//!
//! A link that falls silent or loses a connection is suspended, and resumes with the same keys. Whatever else goes wrong, the link
//! is reset, and the next message makes a new one.
//!
//! Start reading at `peers`, which is what the node's loop calls. A `dial` is a link that is being made by a
//! `handshake`, and a `link` is one that is up. Its `session` seals datagrams, and `stream` runs each of its `connections`.

mod accept;
mod allowance;
mod connections;
mod control;
mod credential;
mod dial;
pub mod fuzz;
mod giant;
mod handshake;
mod keys;
mod link;
mod liveness;
mod loss;
mod outlet;
mod packet;
mod parcel;
mod path_mtu;
mod peers;
mod session;
mod shaping;
mod socket;
mod stream;
mod version;

pub use control::{Control, Dropped, Sent};
pub use credential::{
    AdmissionKey, AdmissionPublicKey, Card, Credential, FIRST_REMOVAL_NUMBER, NodeKey, Refusal,
    Revocation, removal_number,
};
pub use parcel::Traffic;
pub use peers::{Event, Notice, Peers, Settings, To};
pub use shaping::{Link, WrongLink};
pub use socket::{Answerer, Opening, Sockets};
pub use version::WireVersion;
