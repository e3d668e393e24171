//! `cartwheel volumes give-up`, and what tells an operator that it is needed.

use std::fs;

use anyhow::{Result, ensure};
use cartwheel_harness::Cluster;
use serde_json::json;

use crate::{Run, cartwheel, expect_in, spec};

fn wait_until_awaited(cluster: &mut Cluster, volumes: f64) -> Result<()> {
    cluster.wait_for("every node to count the absent disks", |cluster| {
        for name in cluster.names() {
            ensure!(
                cluster
                    .client(&name)
                    .metric("cartwheel_awaited_volumes", &[])?
                    == volumes
            );
        }
        Ok(())
    })
}

#[test]
fn disks_that_go_together_are_awaited_through_restarts_until_they_are_given_up() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let wiped = ["west-1", "west-2"];
    cluster.kill_all(&wiped)?;
    for name in wiped {
        fs::remove_dir_all(&cluster.node(name).data_dir)?;
    }
    cluster.restart_all(&wiped)?;
    cluster.settle()?;
    let names = cluster.names();
    cluster.kill_all(&names)?;
    cluster.restart_all(&names)?;
    cluster.settle()?;
    wait_until_awaited(&mut cluster, 2.0)?;
    expect_in(
        &cartwheel(&cluster, "status").text()?,
        "the old disks of west-1, west-2 may hold renewals",
    );

    let mut east = cluster.client("east-1");
    let first = east.get("/v1/admin/overview")?.json()?["awaited_volumes"][0]["id"].take();
    for (order, status) in [(json!({"volumes": [first]}), 409), (json!({}), 400)] {
        let answer = east.send_json("POST", "/v1/admin/volumes/give-up", &[], &order)?;
        assert_eq!(answer.status, status);
    }
    expect_in(
        &cartwheel(&cluster, "volumes give-up").complaint()?,
        "--yes",
    );
    wait_until_awaited(&mut cluster, 2.0)?;

    let mut give_up = cartwheel(&cluster, "volumes give-up --yes");
    expect_in(&give_up.text()?, "west-1, west-2 are given up");
    wait_until_awaited(&mut cluster, 0.0)?;
    expect_in(&give_up.text()?, "No disk is awaited");
    Ok(())
}
