//! Benchmarks on real processes: the holiday workload, and the failures that only show at scale.
//!
//! Each starts a cluster (`stage`), loads it while something goes wrong (`show`), and sets what it measured
//! against the project's targets (`findings`). A missed count of answers, rows or bytes is an error. A missed
//! time is only reported, since it depends on the machine; so short runs serve as tests.

mod churn;
mod copies;
mod findings;
mod holiday;
mod hot_cart;
mod hot_object;
mod large;
mod many_nodes;
mod metrics;
mod outage_plot;
mod plot;
mod rejoin;
mod repair;
mod show;
mod stage;
mod troubled_cart;

use anyhow::Result;

#[derive(clap::Parser)]
#[command(name = "bench/scenario", about = None, long_about = None, args_override_self = true)]
pub enum Scenario {
    /// Load a cluster, perhaps kill or pause a node, and print speed and latency
    Holiday(holiday::Args),
    /// A data center is out for a long time, and rejoins with the traffic still on
    Rejoin(rejoin::Args),
    /// One cart takes 5,000 writes a second through 30 nodes, a split and its issuer's death
    HotCart(hot_cart::Args),
    /// One cart takes keyed, resent and crossing writes through a long outage, failing links and restarts
    TroubledCart(troubled_cart::Args),
    /// One object under read-then-write clients, and another under blind puts
    HotObject(hot_object::Args),
    /// Nodes join, leave and crash under load
    Churn(churn::Args),
    /// What replicas cost when they agree, and when one cart in a thousand differs
    Repair(repair::Args),
    /// 20 GB of carts on a node with 2 GiB of memory. Needs the right to make a memory cgroup
    LargerThanMemory(large::Args),
    /// A node of 3 and of 30 million keys comes back after a kill, on an old disk and on an empty one. Needs the same right
    AtSize(large::at_size::Args),
    /// 600 nodes on this machine: founding, idle cost, a join, a leave and a light load. Needs some 20 GiB
    ManyNodes(many_nodes::Args),
    /// Draw the README's plot from the figures of earlier runs. It starts no cluster
    OutagePlot(outage_plot::Args),
}

impl Scenario {
    pub fn run(&self) -> Result<()> {
        match self {
            Self::Holiday(args) => holiday::run(args),
            Self::Rejoin(args) => rejoin::run(args)?.publish(&args.stage),
            Self::HotCart(args) => hot_cart::run(args)?.publish(&args.stage),
            Self::TroubledCart(args) => troubled_cart::run(args)?.publish(&args.stage),
            Self::HotObject(args) => hot_object::run(args)?.publish(&args.stage),
            Self::Churn(args) => churn::run(args)?.publish(&args.stage),
            Self::LargerThanMemory(args) => large::run(args)?.publish(&args.stage),
            Self::AtSize(args) => large::at_size::run(args)?.publish(&args.stage),
            Self::ManyNodes(args) => many_nodes::run(args)?.publish(&args.stage),
            Self::OutagePlot(args) => outage_plot::run(args),
            Self::Repair(args) => repair::run(args)?.publish(&args.stage),
        }
    }
}
