//! `cartwheel-fleet`: watches and sums up a run on many machines. `bench/fleet/README.md` shows how it is used.

mod report;
mod settle;
mod watch;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
#[command(
    name = "cartwheel-fleet",
    about = "Watches and sums up a run on many machines"
)]
enum Command {
    /// Wait until a cluster's members have all settled, and list them for `cartwheel-faults --nodes`
    Settle(settle::Args),
    /// Print the metrics of this machine's nodes every ten seconds, as lines of JSON, until they have all gone
    Watch(watch::Args),
    /// Sum up a run from its machines' `.watch` files and a merged `cartwheel bench --json`
    Report(report::Args),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Settle(args) => settle::run(&args),
        Command::Watch(args) => watch::run(&args),
        Command::Report(args) => report::run(&args),
    }
}
