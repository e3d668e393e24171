//! Measurements that need more nodes, or more time, than real machines can give.

mod gossip;
mod growth;

pub use gossip::{Gossip, gossip};
pub use growth::{Growth, YEARS, Year, growth};
