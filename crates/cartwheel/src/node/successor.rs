//! A node that finds no cluster asks its seeds whether that has been [restored](succession) under a new name.

use std::net::SocketAddr;
use std::time::Duration;

use cartwheel_runtime::{ClusterFile, Endpoint, Handle, succession};
use rand::seq::IteratorRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::latest_file::LatestClusterFile;
use super::rejection::connect;

/// Any seed of the node's own cluster has let it in by then, and that comes first.
const HEAD_START: Duration = Duration::from_secs(5);
const INTERVAL: Duration = Duration::from_secs(1);
const SEEDS_ASKED: usize = 3;

/// Stops the node and gives the new name, unless the node has become part of a cluster first.
pub async fn stop_on_news(
    handle: Handle,
    latest: LatestClusterFile,
    seeds: Vec<Endpoint>,
    bound: SocketAddr,
) -> Option<String> {
    let has_no_cluster = async || handle.with_node(|node, _| !node.is_founded()).await == Ok(true);
    sleep(HEAD_START).await;
    while !seeds.is_empty() && has_no_cluster().await {
        let seeds = seeds.clone();
        let choose = move || {
            let addresses = seeds.iter().flat_map(|seed| seed.addresses(bound));
            addresses.choose_multiple(&mut rand::rng(), SEEDS_ASKED)
        };
        for seed in spawn_blocking(choose).await.ok()? {
            if let Ok(Some(name)) = timeout(2 * INTERVAL, ask(seed, bound, latest.get())).await
                && has_no_cluster().await
            {
                tracing::warn!(%seed, name, "the cluster has been restored under a new name, and this node starts again to join it");
                handle.stop();
                return Some(name);
            }
        }
        sleep(INTERVAL).await;
    }
    None
}

async fn ask(seed: SocketAddr, bound: SocketAddr, cluster: ClusterFile) -> Option<String> {
    let (question, mut answer) = (succession::question(&cluster), Vec::new());
    let mut stream = connect(seed, bound).await.ok()?;
    stream.write_all(&question).await.ok()?;
    let mut bounded = stream.take(succession::MAX_ANSWER_BYTES);
    bounded.read_to_end(&mut answer).await.ok()?;
    succession::name_in(&answer, &question, &cluster)
}
