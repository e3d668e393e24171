//! `cartwheel machine`: runs a node on each of a machine's cores, each in a process of its own.

mod keeper;
mod plan;

use std::ffi::OsString;
use std::thread;

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use self::keeper::Keeper;
pub use self::plan::{credential_file, node_name};
use crate::node::{self, NoMember};

#[derive(clap::Args)]
#[command(
    after_help = "With --name east-1, the nodes are east-1-1, east-1-2 and so on. The first listens at the \
    addresses given, and each further one at the next ports. Each has a folder of its own in --data-dir. \
    --credential names a folder that holds NODE.toml for each. Sizes and rates are for each node."
)]
pub struct Args {
    /// How many nodes to run [default: one for each core]. Give this before the other flags
    #[arg(long, env = "CARTWHEEL_NODES", value_parser = clap::value_parser!(u16).range(1..=512))]
    nodes: Option<u16>,
    /// The flags of `cartwheel node`, such as --config FILE
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    node_flags: Vec<OsString>,
}

pub fn run(Args { nodes, node_flags }: Args) -> Result<()> {
    let settings = node::settings::parse(&node_flags)?;
    let wanted = match nodes {
        Some(nodes) => nodes,
        None => thread::available_parallelism()?.get().try_into()?,
    };
    let plans = plan::nodes(&settings, wanted)?;
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let mut cores: Vec<_> = (0..CpuSet::count())
        .filter(|core| allowed.is_set(*core) == Ok(true))
        .collect();
    // With cores to spare, or too few, the kernel places the nodes better than we would.
    if cores.len() != plans.len() {
        cores.clear();
    }
    let keepers: Vec<_> = (plans.into_iter().enumerate())
        .map(|(index, plan)| Keeper::new(plan, &node_flags, cores.get(index).copied()))
        .collect();

    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let listening = signals.handle();
    let statuses: Vec<_> = thread::scope(|scope| {
        scope.spawn(|| {
            for signal in &mut signals {
                keepers.iter().for_each(if signal == SIGHUP {
                    Keeper::reload
                } else {
                    Keeper::stop
                });
            }
        });
        let threads: Vec<_> = keepers
            .iter()
            .map(|keeper| scope.spawn(|| keeper.keep_running()))
            .collect();
        let statuses = threads
            .into_iter()
            .map(|thread| thread.join().expect("a keeper does not panic"))
            .collect();
        listening.close();
        statuses
    });
    if statuses
        .iter()
        .all(|status| *status == Some(NoMember::EXIT_CODE.into()))
    {
        eprintln!("error: none of this machine's nodes is a member any more");
        std::process::exit(NoMember::EXIT_CODE.into());
    }
    Ok(())
}
