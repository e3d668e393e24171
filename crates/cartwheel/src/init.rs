//! `cartwheel init`: writes a cluster file, and the admission key beside it.

use std::path::PathBuf;

use anyhow::{Error, Result, ensure};
use cartwheel_protocol::{DEFAULT_MAX_CART_BYTES, Reads, quorums};
use cartwheel_runtime::{ClusterFile, ClusterFileError};
use clap::builder::{PossibleValuesParser, TypedValueParser};

#[derive(clap::Args)]
pub struct Args {
    /// The data centers' names
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', required = true)]
    datacenters: Vec<String>,
    #[command(flatten)]
    shape: Shape,
    /// Where to write the file
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Shape {
    /// How many copies of each key a data center holds
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    replicas_per_dc: usize,
    /// How many parts the keys are split into: a power of two
    #[arg(long, value_name = "COUNT", default_value_t = 16_384)]
    partitions: usize,
    /// How many replicas a read waits for [default: enough that R + W > N, and at least 2]
    #[arg(short, long, value_name = "COUNT")]
    r: Option<usize>,
    /// How many nodes a write waits for [default: a majority of the N replicas; with -r, enough that R + W > N, and at least 2]
    #[arg(short, long, value_name = "COUNT")]
    w: Option<usize>,
    // `local` gains faster reads, and is off because they can be stale in silence. `Reads::Local` has the figures, and
    // says when to turn it on. See journal/leases.md.
    /// `quorum`: every read asks R owners. `local`: an owner answers reads alone, under leases. That takes two
    /// machines in its data center. If both are suspended with their clocks, it reads stale data without saying so
    #[arg(long, value_name = "HOW", value_parser = reads(), default_value_t)]
    reads: Reads,
    /// The size beyond which no write may grow a cart: its names and values, and 24 bytes for each line
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT_MAX_CART_BYTES)]
    max_cart_bytes: usize,
}

fn reads() -> impl TypedValueParser<Value = Reads> {
    PossibleValuesParser::new(["quorum", "local"]).map(|how| {
        if how == "local" {
            Reads::Local
        } else {
            Reads::Quorum
        }
    })
}

impl Shape {
    pub fn cluster(&self, datacenters: Vec<String>) -> Result<ClusterFile> {
        let mut cluster = ClusterFile::generate(datacenters);
        cluster.replicas_per_dc = self.replicas_per_dc;
        cluster.partitions = self.partitions;
        cluster.reads = self.reads;
        cluster.max_cart_bytes = self.max_cart_bytes;
        (cluster.r, cluster.w) = quorums(cluster.replicas(), self.r, self.w);
        cluster.check().map_err(Error::msg)?;
        Ok(cluster)
    }
}

pub fn run(args: Args) -> Result<()> {
    let mut cluster = args.shape.cluster(args.datacenters)?;
    ensure!(!args.file.exists(), ClusterFileError::Exists(args.file));
    let admission_key = cluster.create_admission_key(&args.file)?;
    cluster.create(&args.file)?;
    let (path, n, r, w) = (
        args.file.display(),
        cluster.replicas(),
        cluster.r,
        cluster.w,
    );
    println!(
        "Wrote {path}: cluster {}, N={n}, R={r}, W={w}. Keep it private.",
        cluster.id
    );
    println!(
        "Wrote {}: the admission key. Whoever has both files can join the cluster.\n\
         For a trial, copy both to each machine, and start a node there with `cartwheel node --cluster {path} ...`.\n\
         In production, keep the key off the nodes, and give each a credential from `cartwheel admit`.",
        admission_key.display()
    );
    if let Some(warning) = cluster.quorum_warning() {
        eprintln!("Warning: {warning}.");
    }
    Ok(())
}
