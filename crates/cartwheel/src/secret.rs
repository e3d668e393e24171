//! `cartwheel secret`: the three steps of a rotation, and the replacement of the admission key.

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
    /// First: accept a new secret and context key as well as the old ones
    Add,
    /// Then, once every node has that file: send and sign with the new ones
    Use,
    /// Last, once every node has that file: refuse the old ones
    Retire,
    /// No part of a rotation: replace an admission key that is lost or stolen, which voids every credential
    Admission,
}

pub fn run(Args { step, file }: Args) -> Result<()> {
    let mut cluster = ClusterFile::load(&file)?;
    let path = file.display();
    let next = match step {
        Step::Admission => {
            let key = cluster.create_admission_key(&file)?;
            cluster.every_order_is_signed = false;
            cluster.replace(&file)?;
            println!(
                "Changed {path}, and wrote {}. Restart every node with that cluster file and a new credential.",
                key.display()
            );
            return Ok(());
        }
        Step::Add => {
            ensure!(
                cluster.next_secret.is_none(),
                "one is added already: run `cartwheel secret use {path}`"
            );
            cluster.next_secret = Some(Secret::generate());
            cluster.next_context_key = Some(Secret::generate());
            format!("When every node has it, run `cartwheel secret use {path}`.")
        }
        Step::Use => {
            ensure!(
                cluster.old_secret.is_none(),
                "the last rotation has not ended: run `cartwheel secret retire {path}` first"
            );
            let next = cluster
                .next_secret
                .take()
                .context("there is no new secret: run `cartwheel secret add`")?;
            cluster.old_secret = Some(std::mem::replace(&mut cluster.secret, next));
            if let Some(next) = cluster.next_context_key.take() {
                cluster.old_context_key = Some(std::mem::replace(&mut cluster.context_key, next));
            }
            format!(
                "When every node has it, and shoppers have had time to read their carts again, run \
                 `cartwheel secret retire {path}`."
            )
        }
        Step::Retire => {
            cluster
                .old_secret
                .take()
                .context("there is no old secret: run `cartwheel secret use` first")?;
            cluster.old_context_key = None;
            "A node that has it refuses the old secret, and contexts and tokens from before `secret use`."
                .to_owned()
        }
    };
    cluster.replace(&file)?;
    println!(
        "Changed {path}. Copy it to each node, and send the node SIGHUP or restart it.\n{next}"
    );
    Ok(())
}
