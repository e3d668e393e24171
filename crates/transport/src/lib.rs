//! Carries messages between nodes: encrypted, authenticated, and with no promise that they arrive.
//!
//! A node has one port, for datagrams and streams alike. Small messages travel as datagrams, which
//! need no handshake and never wait for one another. Large ones, and all background traffic, travel
//! on streams: one for each peer and class of traffic, dialled on first use and closed when idle.
//! Whatever one turn of the node's loop sends to one peer shares a parcel, and so one encryption and
//! one trip through the kernel.
//!
//! What counts as small is found for each path by [`cartwheel_mtu`], so no size is lost for ever where TCP works.
//!
//! The protocols retry by themselves, so a full queue or a broken stream simply drops.

mod accept;
mod control;
mod datagram;
mod dial;
pub mod fuzz;
mod handshake;
mod keys;
mod loss;
mod parcel;
mod peers;
mod route;
mod shaping;
mod socket;

pub use control::{Control, Dropped, Sent};
pub use keys::WIRE_VERSION;
pub use parcel::{Card, MAX_MESSAGE_BYTES, Traffic};
pub use peers::{Peers, Settings};
pub use route::To;
pub use shaping::{Link, WrongLink};
pub use socket::Sockets;
