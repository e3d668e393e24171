//! What a node that has lost all its peers tells load balancers and cluster clients.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::{BINARY, NODE, redis};

#[test]
fn a_node_that_can_save_nothing_draws_no_traffic_until_the_heal() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    let mut wait_until_it_says = |cluster: &mut Cluster, status, state| {
        cluster.wait_for(state, |cluster| {
            let info = redis.say("CLUSTER INFO")?;
            ensure!(cluster.client(NODE).get("/health/quorum")?.status == status);
            ensure!(cluster.client("east-2").get("/health/quorum")?.status == 200);
            ensure!(info.contains(state) && info.contains("cluster_size:2"));
            Ok(())
        })
    };
    cluster.cut_off(&[NODE])?;
    wait_until_it_says(&mut cluster, 503, "cluster_state:fail")?;
    cluster.heal()?;
    wait_until_it_says(&mut cluster, 200, "cluster_state:ok")
}
