//! `cartwheel secret`: the three steps of a rotation.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cartwheel_runtime::{ClusterFile, Secret};

#[derive(clap::Args)]
pub struct Args {
    step: Step,
    /// The cluster file to change
    file: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// First: accept a new secret as well as the old one
    Add,
    /// Then, once every node has that file: send with the new one
    Use,
    /// Last, once every node has that file: refuse the old one
    Retire,
}

pub fn run(Args { step, file }: Args) -> Result<()> {
    let mut cluster = ClusterFile::load(&file)?;
    let path = file.display();
    let next = match step {
        Step::Add => {
            ensure!(cluster.next_secret.is_none(), "one is added already: run `cartwheel secret use {path}`");
            cluster.next_secret = Some(Secret::generate());
            format!("When every node has it, run `cartwheel secret use {path}`.")
        }
        Step::Use => {
            let next =
                cluster.next_secret.take().context("there is no new secret: run `cartwheel secret add`")?;
            cluster.old_secret = Some(std::mem::replace(&mut cluster.secret, next));
            format!("When every node has it, run `cartwheel secret retire {path}`.")
        }
        Step::Retire => {
            cluster.old_secret.take().context("there is no old secret: run `cartwheel secret use` first")?;
            "A node that has it refuses the old secret.".to_owned()
        }
    };
    cluster.replace(&file)?;
    println!("Changed {path}. Copy it to each node, and send the node SIGHUP or restart it.\n{next}");
    Ok(())
}
