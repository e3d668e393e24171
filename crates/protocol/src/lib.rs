//! A Cartwheel node, as a state machine.
//!
//! A [`Node`] is given events (a client's request, a peer's message, a durable batch, a finished
//! read, the time) and
//! yields [`Output`]s, disk batches and disk reads. It has no I/O, clock or randomness of its own, so the server and
//! the simulator drive the very same code. Messages may be lost, repeated or reordered.
//!
//! Every node plays these roles, and `node` routes each event to one of them.
//!
//! - `coordinator`: makes reads and writes of a client's request, and answers it.
//! - `serve`: takes those to homes and replicas, and is a home and a replica for others.
//! - `gossip`: spreads the member list, and founds and leaves the cluster.
//! - `repair`: pulls what other nodes have changed, by their logs.
//! - `background`: catching up, Merkle repair and the sweep of expired carts.
//!
//! They share the following, which `local` holds, and which import no role.
//!
//! - `membership`: the member list and its ring. `identity`: whether the process has been paused, reverted or replaced.
//! - `health`: the failure detector. `pacing`: holds background work back.
//! - `readiness`: how far this node's copy of each partition can be trusted. `leases`: let an owner answer a read alone.
//! - `pairs`: let an owner vote while another is away.
//! - `store`: rows and their Merkle trees, laid out on a disk.
//! - `idempotency` and `expiry`: the rules for retried writes, and for deadlines.
//!
//! [`errands`] are no part of a node, but ask one.

mod background;
mod backoff;

mod coordinator;
mod counters;
pub mod errands;
mod expiry;
mod gossip;
mod health;
mod idempotency;
mod identity;

mod item;
mod leases;
mod level;
mod listing;
mod local;

mod meanings;
mod membership;
mod mending;
mod message;
mod message_kinds;
mod node;
mod output;
mod pacing;
mod pairs;
mod parked;
mod partition_map;
mod partition_set;
mod pieces;
mod readiness;
mod repair;
mod report;
mod request;
mod serve;
mod settings;
mod status;
mod steps;
mod store;
mod tally;
mod timing;
mod unsynced;

use cartwheel_ring::Map;
use cartwheel_wire::time;

pub use cartwheel_causal::Timestamp;
pub use coordinator::{Basis, InTurn};
pub use counters::Counters;
pub use expiry::{
    Clocks, DEADLINE, Deadline, Evidence, Moment, RENEWAL_GRACE, Vouching, falls_due,
    is_expiry_field, may_have_expired, unexpired,
};
pub use gossip::{Ports, RollCall};
pub use idempotency::carrying::Carried;
pub use identity::{Departure, PauseDetector, PauseEpoch};
pub use level::Level;
pub use listing::{List, Listed, ListedKey, Place};
pub use meanings::Meaning;
pub use membership::{Authority, Notary, WrongChange};
pub use message::{Kind, Message, NotAMessage, OLDEST_PEER_VERSION, WIRE_VERSION};
pub use message_kinds::{KindSent, MessagesSent};
pub use node::{Node, Work};
pub use output::{Destination, Output, Traffic};
pub use pairs::Voucher;
pub use report::why_no_number;
pub use request::{
    Attempts, Edit, Found, Inspected, Laggards, Read, Refusal, Renewed, Reply, Request, Saved,
    Source, StillWanted, Ticket, Write,
};
pub use settings::{
    DEFAULT_MAX_CART_BYTES, HIGHEST_MAX_CART_BYTES, NotedW, Pacing, Reads, Settings, quorums,
};
pub use status::{FAR_BEHIND, MemberStatus, Status, WrongMember};
pub use store::{End, Fate, FeedEntry, FeedExtent, FeedLog};
pub use store::{
    OldDisk, OldRows, Recovered, Recovery, Shown, StoppedCluster, StoredCarts, StoredCopy,
};
pub use time::Time;
