//! The `cartwheel` command: one module for each subcommand.

mod init;
mod secret;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A leaderless, always-writable store for shopping carts.
#[derive(Parser)]
#[command(name = "cartwheel", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write the file that makes a new cluster
    Init(init::Args),
    /// Change the secret in a cluster file, with no downtime
    Secret(secret::Args),
    /// Load a running cluster with shoppers, check every answer, and report speed and latency
    Bench(cartwheel_bench::Options),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Init(args) => init::run(args),
        Command::Secret(args) => secret::run(args),
        Command::Bench(options) => cartwheel_bench::run(&options),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
