//! The Redis door. A cart is a hash, and a data center looks like a Redis Cluster.
//!
//! ```text
//! bytes ─frame─▶ words ─session, commands─▶ work ─pipeline─▶ replies
//! ```
//!
//! The commands are parsed in `hashes`, `strings`, `lists`, `sets`, `sorted_sets`, `entries`, `keys`, `deadlines`, `scan`, `scripts`, `watch`, `rename`, `own`, `cluster` and `info`. Those that wait for
//! one key are gathered by `key_order`, and run by `jobs`. [`cartwheel_commands`] has what they do. A command is dropped only if its client
//! has closed the connection: see `presence` and `pauses`. When the node stops, see `farewell`.

mod address;
mod adds;
mod ask;
mod attempt;
mod census;
mod cluster;
mod commands;
mod connection;
mod deadlines;
mod entries;
mod errands;
mod errors;
mod execution;
mod farewell;
mod frame;
mod freshness;
mod hashes;
mod holds;
mod info;
mod jobs;
mod key_order;
mod keys;
mod lists;
mod lookout;
mod observing;
mod output;
mod own;
mod pauses;
mod permission;
mod piecewise;
mod pipeline;
mod proxies;
mod redirects;
mod rename;
mod replies;
mod request_memory;
mod scan;
mod scripts;
mod session;
mod sets;
mod shared_map;
mod sorted_sets;
mod spanning;
mod strings;
mod transaction;
mod unsupported;
mod waiters;
mod watch;

pub use address::RedisAddress;
pub use census::Census;
pub use cluster::MAP_GUESS_BYTES;
pub use commands::Spec;
pub use connection::serve_connection;
pub use farewell::LONGEST_FAREWELL;
pub use frame::{Frame, Limits};
pub use holds::Gates;
pub use lookout::keep_lookout;
pub use pauses::{Backlog, PauseWatch};
pub use proxies::Proxies;
pub use redirects::{News, Redirects};
pub use scripts::Scripts;
pub use shared_map::SharedMap;

use crate::check::Wrong;

pub const TOO_MANY_CONNECTIONS: &str =
    "max number of clients reached; reuse connections, or raise --max-connections";

fn syntax<T>(complaint: impl Into<String>) -> Result<T, Wrong> {
    Err(Wrong::Syntax(complaint.into()))
}

/// A client's word, made safe to put in an error.
fn quote(word: &[u8]) -> String {
    format!("'{}'", word[..word.len().min(40)].escape_ascii())
}
