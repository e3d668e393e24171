//! A node whose data center is not in the cluster file. Only the member list can say whether that has been added since.

use std::time::Duration;

use anyhow::{Error, Result, anyhow};
use cartwheel_runtime::{ClusterFile, Handle, check_name};
use tokio::time::sleep;

use super::Args;

const LOOK: Duration = Duration::from_millis(100);
/// So many looks after the node has begun to believe its seeds, it has had time to hear all that they know.
const LOOKS: usize = 200;

/// Fails if the node has no way to find out.
pub fn check(args: &Args, cluster: &ClusterFile) -> Result<()> {
    check_name("a data center's name", &args.dc).map_err(Error::msg)?;
    let can_ask = !args.seed.is_empty() || args.data_dir.join("identity").exists();
    match can_ask || cluster.datacenters.contains(&args.dc) {
        true => Ok(()),
        false => Err(unknown(&args.dc, &cluster.datacenters)),
    }
}

/// Until then the members ignore the node, so it must take no writes.
pub async fn wait_until_known(handle: &Handle, dc: &str) -> Result<()> {
    let (mut looks, mut informed_looks) = (0, 0);
    while let Ok((datacenters, is_informed)) = handle
        .with_node(|node, _| (node.ring().datacenters().clone(), node.is_informed()))
        .await
        && !datacenters.knows(dc)
    {
        (looks, informed_looks) = (looks + 1, informed_looks + usize::from(is_informed));
        if informed_looks == LOOKS {
            let known = datacenters
                .counted()
                .map(|it| datacenters.names()[it].clone());
            return Err(unknown(dc, &Vec::from_iter(known)));
        } else if looks % LOOKS == LOOKS / 4 {
            tracing::warn!(
                dc,
                "no seed has told of this data center yet, so this node serves no clients"
            );
        }
        sleep(LOOK).await;
    }
    Ok(())
}

fn unknown(dc: &str, known: &[String]) -> Error {
    let known = known.join(", ");
    anyhow!(
        "this cluster has no data center {dc}: give --dc one of {known}, or run `cartwheel datacenter add {dc}` and give this node a --seed"
    )
}
