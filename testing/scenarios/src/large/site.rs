//! A cluster with one node in each data center, whose disks were filled beforehand and whose memory is limited.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_harness::{Cluster, Spec};
use cartwheel_runtime::ClusterFile;

use super::cgroup::Cgroup;
use super::image;

/// Enough for a salvage.
const PATIENCE: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Memory {
    /// For each node, page cache included; 0 for no limit, which needs no cgroup
    #[arg(long, default_value_t = 2048)]
    pub memory_mib: u64,
    /// Make the nodes' cgroups in this one [default: the one that this command is in]
    #[arg(long, value_name = "DIR")]
    cgroup: Option<PathBuf>,
}

pub struct Site {
    pub cluster: Cluster,
    /// After the cluster, whose nodes must end first.
    pub cgroups: Vec<Cgroup>,
}

impl Site {
    /// Starts each node on the image, with nothing of it in memory, and waits until all have settled.
    pub fn start(spec: Spec, memory: &Memory, image: &Path) -> Result<Self> {
        let cgroup = |_| Cgroup::limited_to(memory.memory_mib << 20, memory.cgroup.as_deref());
        let cgroups = (spec.datacenters.iter())
            .filter(|_| memory.memory_mib > 0)
            .map(cgroup)
            .collect::<Result<Vec<_>>>()?;
        let mut cluster = Cluster::plan(Spec {
            nodes_per_dc: 1,
            cgroups: cgroups.iter().map(|cgroup| cgroup.0.clone()).collect(),
            patience: PATIENCE,
            ..spec
        })?;
        let file = cluster.cluster_file();
        image::with_hash_key(ClusterFile::load(&file)?).replace(&file)?;

        // The nodes make their own directories, which say whose they are.
        let names = cluster.names();
        cluster.restart_all(&names)?;
        cluster.kill_all(&names)?;
        for node in cluster.nodes() {
            image::install(image, &node.data_dir)?;
            image::evict(&node.data_dir)?;
        }
        cluster.restart_all(&names)?;
        cluster.settle()?;
        Ok(Self { cluster, cgroups })
    }
}

pub fn peak_resident_bytes(cluster: &Cluster, name: &str) -> Result<f64> {
    Ok(1024.0 * from_kernel(cluster, name, "status", "VmHWM:")?)
}

/// What the node's process has sent to the device.
pub fn written_bytes(cluster: &Cluster, name: &str) -> Result<f64> {
    from_kernel(cluster, name, "io", "write_bytes:")
}

fn from_kernel(cluster: &Cluster, name: &str, file: &str, field: &str) -> Result<f64> {
    let pid = cluster
        .node(name)
        .pid()
        .context("the node is not running")?;
    let text = fs::read_to_string(format!("/proc/{pid}/{file}"))?;
    let value = (text.lines()).find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    Ok(value
        .with_context(|| format!("the kernel gives no {field}"))?
        .parse()?)
}
