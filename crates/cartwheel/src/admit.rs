//! `cartwheel admit`: issues the credential with which a node joins a cluster.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, ensure};
use cartwheel_runtime::{
    ClusterFile, FIRST_REMOVAL_NUMBER, check_name, clock, create_credential_file,
};

use crate::machine::{credential_file, node_name};

#[derive(clap::Args)]
pub struct Args {
    /// The file that `cartwheel init` wrote
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The admission key [default: where `cartwheel init` left it, beside the cluster file]
    #[arg(long, env = "CARTWHEEL_ADMISSION_KEY", value_name = "FILE")]
    admission_key: Option<PathBuf>,
    /// The node's name, or with --nodes the machine's
    #[arg(long, value_parser = |name: &str| check_name("a name", name).map(|()| name.to_owned()))]
    name: String,
    /// Its data center
    #[arg(long)]
    dc: String,
    /// To readmit a name that has been removed: the number that `cartwheel remove` printed, and that a refused node prints
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..2 * FIRST_REMOVAL_NUMBER))]
    after_removal: Option<u64>,
    /// Admit so many nodes of a machine, under the names that `cartwheel machine` gives them
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=512))]
    nodes: Option<u16>,
    /// Where to write the node's private key and credential. With --nodes, a folder for a file each
    file: PathBuf,
}

pub fn run(
    Args {
        cluster: cluster_path,
        admission_key,
        name,
        dc,
        after_removal,
        nodes,
        file,
    }: Args,
) -> Result<()> {
    let cluster = ClusterFile::load(&cluster_path)?;
    let known = cluster.datacenters.join(", ");
    check_name("a data center's name", &dc).map_err(Error::msg)?;
    if !cluster.datacenters.contains(&dc) {
        eprintln!(
            "warning: the cluster was founded with {known}, so this is of use only after `cartwheel datacenter add {dc}`"
        );
    }
    let admission_key = admission_key.unwrap_or_else(|| cluster.admission_key_path(&cluster_path));
    let issued = after_removal.map_or_else(date, |removal| removal + 1);
    let files = match nodes {
        Some(nodes) => files_of_machine(&name, nodes, &file)?,
        None => vec![(name.clone(), file.clone())],
    };
    for (name, file) in files {
        create_credential_file(&file, &cluster.admit(&admission_key, &name, &dc, issued)?)?;
    }
    let path = file.display();
    println!(
        "Wrote {path}. Give it to {name} alone, and start that node with `--credential {path}`."
    );
    Ok(())
}

/// Each node's name, and its file in `folder`, which is made if need be.
fn files_of_machine(machine: &str, nodes: u16, folder: &Path) -> Result<Vec<(String, PathBuf)>> {
    let mut files = Vec::new();
    for number in 1..=nodes {
        let name = node_name(machine, number).map_err(Error::msg)?;
        let file = credential_file(folder, &name);
        ensure!(
            !file.exists(),
            "{} already exists, so nothing was written: choose another folder",
            file.display()
        );
        files.push((name, file));
    }
    (DirBuilder::new().recursive(true).mode(0o700).create(folder))
        .with_context(|| format!("cannot make the folder {}", folder.display()))?;
    Ok(files)
}

/// The date of a credential that is issued now, and follows no removal.
pub fn date() -> u64 {
    clock::timestamp().0.min(FIRST_REMOVAL_NUMBER - 1)
}
