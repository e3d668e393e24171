//! A node that finds no cluster asks its seeds whether that has been [restored](succession) under a new name.
//!
//! A restore may be a drill that was not marked as one, at an address that the original once had. So the node stays unless more of its
//! seeds say so than are out of reach, since those may be the original's.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use cartwheel_runtime::{ClusterFile, Endpoint, Handle, succession};
use rand::seq::IteratorRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::latest_file::LatestClusterFile;
use super::rejection::connect;

/// Any seed of the node's own cluster has let it in by then, and that comes first.
const HEAD_START: Duration = Duration::from_secs(5);
const INTERVAL: Duration = Duration::from_secs(1);
const SEEDS_ASKED: usize = 3;
/// Once one of those has said so. A name may stand for every node.
const SEEDS_POLLED: usize = 64;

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
        let ask_some = async |count| {
            let seeds = seeds.clone();
            let choose = move || {
                let addresses = seeds.iter().flat_map(|seed| seed.addresses(bound));
                addresses.choose_multiple(&mut rand::rng(), count)
            };
            let chosen = spawn_blocking(choose).await.unwrap_or_default();
            let questions = chosen
                .into_iter()
                .map(|seed| ask(seed, bound, latest.get()));
            JoinSet::from_iter(questions).join_all().await
        };
        if let Some(name) = (ask_some(SEEDS_ASKED).await.into_iter()).find_map(|it| it.ok()?)
            && is_borne_out(&name, &ask_some(SEEDS_POLLED).await)
            && has_no_cluster().await
        {
            tracing::warn!(
                name,
                "the cluster has been restored under a new name, and this node starts again to join it"
            );
            handle.stop();
            return Some(name);
        }
        sleep(INTERVAL).await;
    }
    None
}

/// A seed that runs and has no answer, such as this node, counts for neither side.
fn is_borne_out(name: &str, answers: &[io::Result<Option<String>>]) -> bool {
    let agrees = |it: &&io::Result<_>| matches!(it, Ok(Some(said)) if said == name);
    let errors = answers.iter().filter_map(|it| it.as_ref().err());
    let out_of_reach = errors.filter(|it| it.kind() != ErrorKind::ConnectionReset);
    answers.iter().filter(agrees).count() > out_of_reach.count()
}

async fn ask(
    seed: SocketAddr,
    bound: SocketAddr,
    cluster: ClusterFile,
) -> io::Result<Option<String>> {
    let (question, mut answer) = (succession::question(&cluster), Vec::new());
    let exchange = async {
        let mut stream = connect(seed, bound).await?;
        stream.write_all(&question).await?;
        // So that any node that runs closes the connection.
        stream.shutdown().await?;
        let mut bounded = stream.take(succession::MAX_ANSWER_BYTES);
        bounded.read_to_end(&mut answer).await
    };
    timeout(2 * INTERVAL, exchange).await??;
    Ok(succession::name_in(&answer, &question, &cluster))
}
