//! `cartwheel admit`: issues the credential with which one node joins a cluster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cartwheel_runtime::{
    ClusterFile, FIRST_REMOVAL_NUMBER, check_name, clock, create_credential_file,
};

#[derive(clap::Args)]
pub struct Args {
    /// The file that `cartwheel init` wrote
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The admission key [default: where `cartwheel init` left it, beside the cluster file]
    #[arg(long, env = "CARTWHEEL_ADMISSION_KEY", value_name = "FILE")]
    admission_key: Option<PathBuf>,
    /// The node's name
    #[arg(long, value_parser = |name: &str| check_name("a name", name).map(|()| name.to_owned()))]
    name: String,
    /// Its data center: one of those in the cluster file
    #[arg(long)]
    dc: String,
    /// To readmit a name that has been removed: the number that `cartwheel remove` printed, and that a refused node prints
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..2 * FIRST_REMOVAL_NUMBER))]
    after_removal: Option<u64>,
    /// Where to write the node's private key and credential
    file: PathBuf,
}

pub fn run(
    Args {
        cluster: cluster_path,
        admission_key,
        name,
        dc,
        after_removal,
        file,
    }: Args,
) -> Result<()> {
    let cluster = ClusterFile::load(&cluster_path)?;
    let known = cluster.datacenters.join(", ");
    ensure!(
        cluster.datacenters.contains(&dc),
        "this cluster has no data center {dc}: give --dc one of {known}"
    );
    let admission_key = admission_key.unwrap_or_else(|| cluster.admission_key_path(&cluster_path));
    let issued = after_removal.map_or_else(date, |removal| removal + 1);
    create_credential_file(&file, &cluster.admit(&admission_key, &name, &dc, issued)?)?;
    let path = file.display();
    println!(
        "Wrote {path}. Give it to {name} alone, and start that node with `--credential {path}`."
    );
    Ok(())
}

/// The date of a credential that is issued now, and follows no removal.
pub fn date() -> u64 {
    clock::timestamp().0.min(FIRST_REMOVAL_NUMBER - 1)
}
