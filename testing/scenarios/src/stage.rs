//! The cluster that a scenario runs on, and which cores its nodes and its load get.

use std::iter::once;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_harness::{Cluster, Links, Spec};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The fewest cores left to the load generator when each node gets its own.
const LOAD_CORES: usize = 3;

#[derive(clap::Args)]
#[command(next_help_heading = "The cluster")]
pub struct Stage {
    #[arg(long, default_value = "target/release/cartwheel")]
    binary: PathBuf,

    /// In each of three data centers [default: depends on the scenario]
    #[arg(long)]
    nodes_per_dc: Option<usize>,

    /// 2 makes N=6, with R=W=2
    #[arg(long, default_value_t = 1)]
    replicas_per_dc: usize,

    /// The cluster's R
    #[arg(long, default_value_t = 2)]
    read_quorum: usize,

    /// `local` or `quorum`, as for `cartwheel init --reads` [default: its own]
    #[arg(long)]
    cluster_reads: Option<String>,

    /// A short run with fewer carts needs fewer, for the same carts in each
    #[arg(long, default_value_t = 16_384)]
    partitions: usize,

    #[arg(long, value_enum, default_value = "regional")]
    links: Distance,

    /// The share of packets lost between data centers [default: 0.001, or 0 with no links]
    #[arg(long)]
    loss: Option<f64>,

    /// Each node's cores, such as "0-3 4-7 8-11" [default: one each, of those this command may use]
    #[arg(long, requires = "load_cores")]
    node_cores: Option<String>,

    /// The load generator's cores, such as 12-19
    #[arg(long, requires = "node_cores")]
    load_cores: Option<String>,

    // Gains a run with more nodes than cores (not measured). Off because nodes that share cores disturb the timings.
    // Turn it on when only counts matter. See journal/switches.md.
    /// Let everything run on any core
    #[arg(long, conflicts_with = "node_cores")]
    unpinned: bool,

    /// A flag for every node, such as --node-arg=--row-cache-mib=64
    #[arg(long, allow_hyphen_values = true)]
    node_arg: Vec<String>,

    /// How many times its target a ratio of bytes may be before the run fails. Small runs vary more
    #[arg(long, default_value_t = 1.0)]
    pub leeway: f64,

    /// Save the figures as PATH.md and the plot as PATH.svg
    #[arg(long, value_name = "PATH")]
    pub save: Option<PathBuf>,

    /// Keep the nodes' logs in this directory
    #[arg(long)]
    pub logs: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Distance {
    /// Round trips of 12, 20 and 28 ms
    Regional,
    /// Round trips of 12, 20 and 120 ms, so that a write is answered before its last owner has it
    OneSlow,
    /// Round trips of 40, 60 and 80 ms
    Continental,
    None,
}

impl Stage {
    /// Starts the cluster, and moves this thread, with those it will start, to the load's cores.
    pub fn start(&self, default_nodes_per_dc: usize, joiners: usize) -> Result<Cluster> {
        self.start_with(&[], default_nodes_per_dc, joiners)
    }

    pub fn start_with(
        &self,
        flags: &[String],
        default_nodes_per_dc: usize,
        joiners: usize,
    ) -> Result<Cluster> {
        Cluster::start(self.spec(flags, default_nodes_per_dc, joiners)?)
    }

    /// What `start_with` would start. It too moves this thread.
    pub fn spec(
        &self,
        flags: &[String],
        default_nodes_per_dc: usize,
        joiners: usize,
    ) -> Result<Spec> {
        let nodes_per_dc = self.nodes_per_dc.unwrap_or(default_nodes_per_dc);
        let mut links = match self.links {
            Distance::Regional => Links::REGIONAL,
            Distance::OneSlow => Links::ONE_SLOW,
            Distance::Continental => Links::CONTINENTAL,
            Distance::None => Links::default(),
        };
        links.loss = self.loss.unwrap_or(links.loss);
        let (cpus, load_cores) = match (&self.node_cores, &self.load_cores) {
            (Some(nodes), Some(load)) => (
                nodes.split_whitespace().map(String::from).collect(),
                parse_cores(load)?,
            ),
            _ if self.unpinned => (Vec::new(), allowed_cores()?),
            _ => share_cores(3 * nodes_per_dc + joiners)?,
        };
        let mut set = CpuSet::new();
        load_cores.into_iter().for_each(|core| set.set(core));
        sched_setaffinity(None, &set).context("those cores are not ours to use")?;

        Ok(Spec {
            nodes_per_dc,
            replicas_per_dc: self.replicas_per_dc,
            read_quorum: self.read_quorum,
            links,
            init_args: once(format!("--partitions={}", self.partitions))
                .chain(
                    self.cluster_reads
                        .iter()
                        .map(|how| format!("--reads={how}")),
                )
                .collect(),
            node_args: [flags, &self.node_arg].concat(),
            cpus,
            patience: Duration::from_secs(300),
            ..Spec::new(&self.binary)
        })
    }
}

/// A core for each node and the rest for the load. Short of that, the nodes share three quarters.
fn share_cores(nodes: usize) -> Result<(Vec<String>, Vec<usize>)> {
    let cores = allowed_cores()?;
    let names = |cores: &[usize]| cores.iter().map(usize::to_string).collect::<Vec<_>>();
    Ok(if cores.len() >= nodes + LOAD_CORES {
        (names(&cores[..nodes]), cores[nodes..].to_vec())
    } else if cores.len() >= 4 {
        let (theirs, ours) = cores.split_at(cores.len() - cores.len() / 4);
        (vec![names(theirs).join(",")], ours.to_vec())
    } else {
        (Vec::new(), cores)
    })
}

fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&core| allowed.is_set(core))
        .collect())
}

fn parse_cores(list: &str) -> Result<Vec<usize>> {
    let mut cores = Vec::new();
    for part in list.split(',') {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        let core = |text: &str| {
            text.parse::<usize>()
                .ok()
                .filter(|&core| core < CpuSet::MAX_CPU)
        };
        let (first, last) = core(first)
            .zip(core(last))
            .context("write cores as for taskset, such as 4-7,12")?;
        cores.extend(first..=last);
    }
    Ok(cores)
}

/// The HTTP addresses of the members that are running.
pub fn addresses(cluster: &Cluster) -> Vec<SocketAddr> {
    cluster
        .nodes()
        .filter(|node| node.is_running())
        .map(|node| node.http_addr)
        .collect()
}
