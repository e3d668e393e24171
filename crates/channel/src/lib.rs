//! The one place that copes with loss, lateness and overload between nodes. The layers above say what they owe a
//! peer, once, and need no timer and no resend of their own.
//!
//! A [`Channel`] is a state machine with no I/O, clock or randomness. In each turn the node gives it the packets that
//! have come, takes what they brought, sends, and flushes once. Packets may be lost, repeated, reordered or very late.
//!
//! - **Items arrive in order, once**, within a **session**. That outlasts any silence, and ends only when one side has
//!   lost or dropped it. Its items are then void, and [`Event::Ended`] tells the sender to say again what still matters.
//! - **Large and background items have [`Track`]s of their own**, and delay no others. Later items of the quick track may
//!   overtake them, but they never overtake earlier ones.
//! - **Lateness makes no work.** A frame is sent again only when an acknowledgement shows that a later packet has come
//!   without it. A peer that does not answer gets one probe at a time, from a `ration` that all peers share.
//! - **Requests need credit**, which is what the peer takes in a round trip and 20 ms. So overload waits at the sender,
//!   where it can still be dropped or go elsewhere. Replies need none.
//! - **Each peer has one [`Verdict`]**: prompt, late or silent.
//! - **An acknowledgement vouches for one history.** Each frame has a random tag and names the one before it, and
//!   acknowledgements repeat the last. A process that is put back to a memory snapshot numbers its frames again, with
//!   other tags, and the peer acknowledges only one of the two series. The other is told that it is [`Reverted`].
//!
//! `channel` has the interface, `peer` the handshake and the verdict, and `session` the packets of an open session. Each
//! track has an `outbound` and an `inbound` end, and each way through the network a `path`.

mod channel;
mod credit;
mod inbound;
mod loss;
mod meters;
#[cfg(test)]
mod model;
mod outbound;
mod packet;
mod path;
mod peer;
mod queue;
mod ration;
mod session;
mod sparse;
mod strain;
mod timing;

pub use channel::{Channel, Event, Fate, HANDFUL, Memory, Position, Reverted, SessionId};
pub use meters::{Counters, Gauges};
pub use packet::{Packet, SMALL_ITEM_BYTES, Track, Way};
pub use path::Verdict;
pub use queue::Delivery;
pub use timing::{PROBE_IN_A_CROWD, RELAPSE_WITHIN, SILENT};
