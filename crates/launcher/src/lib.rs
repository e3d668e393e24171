//! Runs a cluster of Cartwheel nodes as processes on this machine.
//!
//! `cartwheel dev`, the tests and the benchmarks all start their clusters with a [`Launcher`]. The caller chooses each
//! node's name, addresses and folder. The launcher starts, signals and watches the processes, and tells each how its
//! links should behave. No node outlives the launcher's own process, however that ends.
//!
//! It knows a node only by its command line and its admin API, so it can also run an older build for comparison.

mod launcher;
mod network;
mod node;
mod process;
mod wait;

pub use launcher::{Launcher, Settings};
pub use network::{Network, Route, Shaping};
pub use node::{Addresses, Node};
pub use process::Process;
pub use rustix::process::Signal;
pub use wait::{wait_for, wait_for_each};
