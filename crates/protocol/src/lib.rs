//! A Cartwheel node, as a state machine.
//!
//! A [`Node`] is given events (a client's request, a peer's message, a durable batch, a finished
//! read, the time) and
//! yields [`Output`]s, disk batches and disk reads. It has no I/O, clock or randomness of its own, so the server and
//! the simulator drive the very same code. Messages may be lost, repeated or reordered.
//!
//! Every node plays every role, and each role is a folder:
//!
//! - `coordinator`: takes a client's read or write to the replicas, and answers it.
//! - `replica`: keeps rows and issues dots.
//! - `readiness`: knows how far this node's copy of each partition can be trusted.
//! - `leases`: let an owner answer a read alone.
//! - `membership`: spreads the member list.
//! - `health`: the failure detector. `budget`: pays for every resend, hedge and ping.
//! - `identity`: finds out whether the process has been paused, reverted or replaced.
//! - `background`: catching up, Merkle repair and handoff, all under one pacer.
//! - `expiry`: the rules by which a cart's deadline is set, judged and carried out.
//! - `store`: rows and their Merkle trees, laid out on a disk.

mod background;
mod backoff;
mod budget;
mod coordinator;
mod counters;
mod expiry;
mod health;
mod idempotency;
mod identity;
mod leases;
mod listing;
mod local;
mod membership;
mod message;
mod message_kinds;
mod node;
mod output;
mod parked;
mod readiness;
mod replica;
mod request;
mod settings;
mod status;
mod store;
mod time;
mod timing;
mod unsynced;

use cartwheel_ring::Map;

pub use cartwheel_causal::Timestamp;
pub use counters::Counters;
pub use expiry::{Clocks, DEADLINE, Deadline, Evidence};
pub use identity::{Departure, PauseDetector, PauseEpoch};
pub use listing::{List, Listed, ListedKey, Place};
pub use membership::RollCall;
pub use message::{Message, NotAMessage, OLDEST_PEER_VERSION, WIRE_VERSION};
pub use message_kinds::{KindSent, MessagesSent};
pub use node::Node;
pub use output::{Destination, Output, Traffic};
pub use request::{Edit, Found, Inspected, Read, Refusal, Reply, Request, Saved, Ticket, Write};
pub use settings::{DEFAULT_MAX_CART_BYTES, HIGHEST_MAX_CART_BYTES, Pacing, Reads, Settings};
pub use status::{MemberStatus, Status, WrongMember};
pub use store::{Recovered, Recovery, StoredCarts, StoredCopy};
pub use time::Time;
