//! Plain data that every layer of a node shares: the time, and the items that travel on the channel.

mod item;
pub mod time;

pub use item::Item;
pub use time::Time;
