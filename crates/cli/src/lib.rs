//! The operator's commands. Each talks to one node over HTTP, and that node speaks for the cluster.
//!
//! Results go to standard output, as tables or with `--json` as one JSON value. Questions, warnings
//! and progress go to standard error.

/// Like `println!`, but a reader that has gone, such as `head`, is no reason to panic.
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stdout(), $($words)*);
    }};
}

mod backup;
mod can_stop;
mod client;
mod coverage;
mod data;
mod datacenter;
mod members;
mod progress;
mod repair;
mod replicas;
mod settling;
mod signer;
mod status;
mod text;
mod transfer;
mod upgrade;
mod volumes;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show whether the cluster is safe, and how each node is doing
    Status(status::Status),
    /// Show each node's share of the partitions
    Ring(status::Ring),
    /// Say whether nodes or machines can stop now, with every request still served
    CanStop(can_stop::CanStop),
    /// Read or change a cart
    Cart(data::Cart),
    /// Read, put or delete an object
    Object(data::Object),
    /// Show one key as each of its owners holds it
    Replicas(replicas::Replicas),
    /// Show what a new node would take over, then watch it join
    Join(members::Join),
    /// Have a node or a machine hand everything over and exit
    Leave(members::Dismiss),
    /// Take a dead node or machine off the ring
    Remove(members::Dismiss),
    /// Add a data center, or retire one, while the cluster serves
    Datacenter(datacenter::Datacenter),
    /// Give up lost disks that keep expired carts from being destroyed
    Volumes(volumes::Volumes),
    /// Have all replicas compare their Merkle trees now, and watch them mend
    Repair(repair::Repair),
    /// Show or change the pace of background work, on every node
    Pacing(repair::Pace),
    /// Show how far a rolling upgrade has got, or finish it
    Upgrade(upgrade::Upgrade),
    /// Have every node copy its data, while it serves
    Backup(backup::Backup),
    /// Make a data directory from one node's backup, as part of a new cluster
    Restore(backup::Restore),
    /// Write every cart, string and object to a file of JSON lines, from a cluster or a backup
    Export(transfer::Export),
    /// Copy keys in from such a file, or from a live Redis
    Import(transfer::Import),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Status(args) => args.run(),
        Command::Ring(args) => args.run(),
        Command::CanStop(args) => args.run(),
        Command::Cart(args) => args.run(),
        Command::Object(args) => args.run(),
        Command::Replicas(args) => args.run(),
        Command::Join(args) => args.run(),
        Command::Leave(args) => args.leave(),
        Command::Remove(args) => args.remove(),
        Command::Datacenter(args) => args.run(),
        Command::Volumes(args) => args.run(),
        Command::Repair(args) => args.run(),
        Command::Pacing(args) => args.run(),
        Command::Upgrade(args) => args.run(),
        Command::Backup(args) => args.run(),
        Command::Restore(args) => args.run(),
        Command::Export(args) => args.run(),
        Command::Import(args) => args.run(),
    }
}
