//! The `cartwheel` command: one module for each subcommand.

mod admit;
mod allocator;
mod dev;
mod init;
mod machine;
mod node;
mod secret;
mod token;

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// A leaderless, always-writable store for shopping carts.
#[derive(Parser)]
#[command(name = "cartwheel", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run three data centers on this machine, and break them at will
    Dev(dev::Args),
    /// Write the file that makes a new cluster
    Init(init::Args),
    /// Issue the credential with which one node joins a cluster
    Admit(admit::Args),
    /// Run a node
    Node(Box<node::Args>),
    /// Run a node on each core of this machine
    Machine(machine::Args),
    /// Change the secret in a cluster file, with no downtime
    Secret(secret::Args),
    /// Add a token for clients to a tokens file, and print it
    Token(token::Args),
    /// Load a running cluster with shoppers, check every answer, and report speed and latency
    Bench(cartwheel_bench::Options),
    #[command(flatten)]
    Console(cartwheel_cli::Command),
    /// Print a script that has a shell complete these commands
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    if !cfg!(debug_assertions) {
        abort_on_panic();
    }
    cartwheel_runtime::huge_pages::withhold();
    match parse().and_then(run) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if error.is::<node::NoMember>() {
                node::NoMember::EXIT_CODE.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}

/// A node must not go on without one of its threads or tasks.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort()
    }));
}

fn parse() -> Result<Command> {
    let cli = Cli::command().mut_subcommand("node", node::settings::with_variables);
    let mut args: Vec<_> = std::env::args_os().collect();
    if let Some(node) = cli
        .find_subcommand("node")
        .filter(|_| args.get(1).is_some_and(|word| word == "node"))
    {
        args.extend(node::settings::from_file(node, &args[1..])?);
    }
    Ok(Cli::from_arg_matches(&cli.get_matches_from(args))?.command)
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Dev(args) => dev::run(args),
        Command::Init(args) => init::run(args),
        Command::Admit(args) => admit::run(args),
        Command::Node(args) => node::run(*args),
        Command::Machine(args) => machine::run(args),
        Command::Secret(args) => secret::run(args),
        Command::Token(args) => token::run(args),
        Command::Bench(options) => cartwheel_bench::run(&options),
        Command::Console(command) => cartwheel_cli::run(command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "cartwheel", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}
