//! `cartwheel-fleet`: helps with a run on many machines. `bench/fleet/README.md` shows how it is used.

mod draw;
mod settle;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
#[command(name = "cartwheel-fleet", about = "Helps with a run on many machines")]
enum Command {
    /// Wait until a cluster's members have all settled, and list them for `cartwheel-faults --nodes`
    Settle(settle::Args),
    /// Turn the curves that `bench/fleet/table --curves` wrote into SVG, from standard input to standard output
    Draw,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Settle(args) => settle::run(&args),
        Command::Draw => draw::run(),
    }
}
