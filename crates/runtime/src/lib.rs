//! Drives a node with a real clock, disk and sockets.
//!
//! One thread runs the node, its peers' sockets and its clients' connections, so a request crosses no
//! thread on its way. Only what blocks is done elsewhere: syncing the disk, and scrubbing it.

mod clock;
mod cluster_file;
mod directory;
mod disk;
mod driver;
mod handle;
pub mod meter;

pub use cartwheel_peers::{Carrier, Control, Dropped, Link, Sent, Sockets, Traffic, WrongLink};
pub use cluster_file::{ClusterFile, ClusterFileError, Secret, check_name};
pub use directory::Seed;
pub use disk::Scrub;
pub use driver::{Driver, Parts};
pub use handle::{Aside, Handle, Pending, Stopped};
