//! `cartwheel dev`: three data centers on this machine, a process a node.

mod cluster;
mod ports;
mod remote;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Subcommand, value_parser};
use serde::{Deserialize, Serialize};

use crate::init::Shape;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    order: Option<Order>,
    #[command(flatten)]
    plan: Plan,
    /// Where the cluster keeps its data and logs; emptied of them at each start [default: a temporary folder]
    #[arg(long, global = true, env = "CARTWHEEL_DEV_DIR")]
    dir: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Plan {
    /// How many nodes, dealt out over east, central and west
    #[arg(long, value_name = "COUNT", default_value_t = 9, value_parser = value_parser!(u16).range(3..1000))]
    nodes: u16,
    /// The delay between two data centers, each way
    #[arg(long, value_name = "MS", default_value_t = 0.0)]
    delay_ms: f64,
    /// A random extra delay of up to this much
    #[arg(long, value_name = "MS", default_value_t = 0.0)]
    jitter_ms: f64,
    /// The share of packets lost between data centers, such as 0.01
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    loss: f64,
    /// The loopback address that the nodes listen on
    #[arg(long, default_value = "127.0.0.1")]
    ip: std::net::IpAddr,
    #[command(flatten)]
    shape: Shape,
    /// Further flags for every node
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_flags: Vec<String>,
}

/// What can be done to a running cluster, from another terminal.
#[derive(Subcommand, Serialize, Deserialize)]
enum Order {
    /// Kill a node, or every node of a data center, as kill -9 does
    Kill { name: String },
    /// Start a node or a data center again, on the data it had
    Restart { name: String },
    /// Cut a data center or a node off from all the others; its clients still reach it
    Cut { name: String },
    /// Mend every cut
    Heal,
    /// List the nodes and their addresses
    List,
}

pub fn run(args: Args) -> Result<()> {
    let default = || std::env::temp_dir().join(format!("cartwheel-dev-{}", nix::unistd::getuid()));
    let dir = args.dir.unwrap_or_else(default);
    match args.order {
        Some(order) => remote::give(&dir, &order),
        None => cluster::run(&dir, args.plan),
    }
}
