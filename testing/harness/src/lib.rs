//! Real `cartwheel node` processes, the faults that befall them, and clients that keep a record.
//!
//! The harness sees the store only from outside: its command line, its HTTP interface and its
//! files. It runs on Linux and needs no privileges.
//!
//! ```no_run
//! use cartwheel_harness::{Cluster, Recorder, Spec, Workload};
//! # fn main() -> anyhow::Result<()> {
//! let mut cluster = Cluster::start(Spec::new("target/release/cartwheel"))?;
//! let recorder = Recorder::start(cluster.targets(), Workload::default());
//! cluster.cut_off(&cluster.names_in("west"))?;
//! cluster.kill("east-1")?;
//! cluster.restart("east-1")?;
//! cluster.heal()?;
//! let history = cluster.conclude(recorder.stop())?;
//! assert!(cartwheel_checker::check(&history).passed());
//! # Ok(()) }
//! ```

mod answers;
mod client;
mod clock;
mod cluster;
mod disks;
mod http;
mod links;
mod overload;
mod plot;

mod recorder;
mod redis;
mod report;
mod run_plot;
mod schedule;
mod shopper;

pub use cartwheel_launcher::{Node, wait_for, wait_for_each};
pub use client::{Answer, Client};
pub use clock::now;
pub use cluster::{Cluster, Replaced, Spec};
pub use disks::{Damage, OldDisk};
pub use http::Failure;
pub use links::Links;
pub use overload::{Overload, Phase};
pub use plot::{Panel, Plot, Points};
pub use recorder::{Progress, Recorder, Target, Workload, final_copies};
pub use report::{Stretch, write_report};
pub use schedule::{Run, Trouble};
