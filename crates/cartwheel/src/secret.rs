//! `cartwheel secret`: the two steps of a rotation.

use std::path::PathBuf;

use anyhow::{Error, Result, ensure};
use cartwheel_runtime::{ClusterFile, Secret};

#[derive(clap::Args)]
pub struct Args {
    step: Step,
    /// The cluster file to change
    file: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// First: add a new secret beside the old one
    Add,
    /// Then, once every node has that file: drop all but the newest
    Retire,
}

pub fn run(Args { step, file }: Args) -> Result<()> {
    let mut cluster = ClusterFile::load(&file)?;
    let path = file.display();
    let next = match step {
        Step::Add => {
            cluster.secrets.push(Secret::generate());
            format!("When every node has it, run `cartwheel secret retire {path}`.")
        }
        Step::Retire => {
            ensure!(cluster.secrets.len() > 1, "there is only one secret: run `cartwheel secret add` first");
            cluster.secrets.drain(..cluster.secrets.len() - 1);
            "A node that has this file refuses the old secret.".to_owned()
        }
    };
    cluster.check().map_err(Error::msg)?;
    cluster.replace(&file)?;
    println!("Changed {path}. Copy it to each node, and send the node SIGHUP or restart it.\n{next}");
    Ok(())
}
