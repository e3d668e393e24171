//! Whole clusters in one thread, on a virtual clock, network and disk.
//!
//! The nodes are the server's own [`cartwheel_protocol::Node`], and their messages cross the network as
//! bytes. Everything else is drawn from one seed, so any run can be repeated exactly. A broken promise
//! is a panic, like a broken assertion inside a node.
//!
//! - `cluster`: the machines, what can be done to them, and their clients. Scenarios drive it by hand.
//! - `ledger`: watches every disk, and holds each answer to what is really stored.
//! - `search`: random shoppers and random faults, for as many seeds as there is time for.
//! - `storm`: faults in clusters of hundreds of nodes under load, and the traffic that they cause.
//! - `explore`: every way that a few small stories can go wrong.
//! - `by_hand`: the short words that scenarios are written in.
//! - `fuzz`: hostile bytes, for the decoders and the nodes behind them.
//! - `measure`: gossip among thousands of nodes, and a cart's metadata over a year.

mod by_hand;
mod cluster;
pub mod explore;
pub mod fuzz;
mod ledger;
pub mod measure;
pub mod search;
pub mod storm;
mod tally;

use std::time::Duration;

pub use by_hand::{add, cart, expire, lower, object, put, remove, set};
pub use cartwheel_protocol::{Kind, Meaning};
pub use cluster::{
    Bottleneck, Cluster, Count, Cpu, DiskSpeed, Host, Item, KnownIssue, KnownIssues, Packet,
    Revert, Shape, SlowLink, Snapshot, Uplink, Weather, WireCounts,
};
pub use tally::{CounterSums, Tally};

pub const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Evenly spread over the orders of magnitude from `least` to `most`: races hide at all of them.
fn any_number(rng: &mut fastrand::Rng, least: u64, most: u64) -> u64 {
    let floor = least << rng.u32(..=(most / least).ilog2());
    rng.u64(floor..=most.min(2 * floor))
}

/// As [`any_number`].
fn any_duration(rng: &mut fastrand::Rng, least: Duration, most: Duration) -> Duration {
    Duration::from_micros(any_number(
        rng,
        least.as_micros() as u64,
        most.as_micros() as u64,
    ))
}
