//! Plain data that every layer of a node shares.

pub mod time;

pub use time::Time;
