//! A node's front doors: HTTP, and the Redis protocol.
//!
//! Both do the same three things: find out what the client may do (`auth`), turn its bytes into a
//! checked request (`check`), and hand that to the node (`store`). Nothing unchecked gets past here,
//! and nothing a client does can make a node's memory grow without limit (`limits`).

mod auth;
mod check;
mod checkout;
mod feed;
pub mod fuzz;
pub mod http;
mod lifetime;
mod limits;
mod listener;
mod listing;
mod merge;
mod options;
mod own_writes;
mod presence;
mod read_check;
mod redis;
mod rendered;
mod store;
mod timing;
mod tls_records;
mod tls_stream;
mod tls_thread;
mod turns;

use cartwheel_commands::fields;

pub use auth::{Role, Scope, add_token};
pub use feed::Feed;
pub use limits::{Meters, PoolReading, Reading};
pub use listener::Listeners;
pub use options::Options;
pub use redis::RedisAddress;
