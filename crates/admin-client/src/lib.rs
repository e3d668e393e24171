//! A blocking client of a node's admin API, and a parser of its metrics.
//!
//! The operator's commands, the load generator, the cluster launcher and the benchmarks all use this client. It knows
//! a node only through HTTP, so it shares no code with the server and also works with older builds.

mod client;
mod metrics;
mod status;
mod trust;

pub use client::{Advice, Client, JSON, Refused};
pub use metrics::{Metrics, Sample};
pub use status::{Member, Status};
pub use trust::Trust;
