//! What an operator is told of a disk whose syncs never end.

use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::Cluster;

use crate::{Run, cartwheel, expect_in, spec};

#[test]
fn a_hung_disk_shows_in_the_status_and_no_stop_relies_on_it() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.rig_reads("west-1")?;
    cluster.kill("west-1")?;
    cluster.restart("west-1")?;
    cluster.settle()?;
    cluster.hang_syncs("west-1")?;
    cluster.client("east-1").add("ada", "mug", 1)?.json()?;
    cluster.wait_for("the status to show it", |cluster| {
        let said = String::from_utf8(cartwheel(cluster, "status").output()?.stdout)?;
        ensure!(
            said.contains("Impaired") && said.contains("Disk failed"),
            "{said}"
        );
        Ok(())
    })?;
    assert_eq!(
        cluster
            .client("west-1")
            .metric("cartwheel_disk_works", &[])?,
        0.0
    );
    let verdict = cartwheel(&cluster, "can-stop central-1 --json").output()?;
    assert!(!verdict.status.success());
    expect_in(&String::from_utf8(verdict.stdout)?, "Writes need 2 nodes");
    cluster.wait_for("leave to stop the node itself", |cluster| {
        cartwheel(cluster, "can-stop west-1").text()
    })?;

    cluster.mend_disk("west-1")?;
    cluster.wait_for("the disk to count again", |cluster| {
        cartwheel(cluster, "can-stop central-1").text().map(drop)
    })
}

#[test]
fn an_order_is_confirmed_only_once_some_disk_has_it() -> Result<()> {
    let mut cluster = Cluster::plan(spec(1))?;
    let names = cluster.names();
    names.iter().try_for_each(|it| cluster.rig_reads(it))?;
    cluster.restart_all(&names)?;
    cluster.settle()?;
    let leaver = cluster.join("west")?;
    cluster.settle()?;
    cluster.kill(&leaver)?;
    names.iter().try_for_each(|it| cluster.hang_syncs(it))?;
    let expect = |cluster: &mut Cluster, status: u16| {
        for order in [
            "members/stranger/remove",
            &format!("members/{leaver}/leave"),
            "datacenters/north/add",
        ] {
            let answer = cluster.wait_for("the order to be taken", |cluster| {
                let mut east = cluster.client("east-1");
                east.timeout = Duration::from_secs(60);
                let answer = east.send("POST", &format!("/v1/admin/{order}"), &[], &[])?;
                // A node that has been starved may be out of touch for a moment.
                ensure!(
                    [200, status].contains(&answer.status),
                    "{order}: {}",
                    answer.status
                );
                Ok(answer.status)
            })?;
            assert_eq!(answer, status, "{order}");
        }
        anyhow::Ok(())
    };
    expect(&mut cluster, 503)?;
    let accept_loss = |cluster: &Cluster| cartwheel(cluster, "repair --accept-loss");
    expect_in(&accept_loss(&cluster).complaint()?, "did not reply");

    // The disk of the node that takes the orders still hangs.
    cluster.mend_disk("west-1")?;
    expect(&mut cluster, 200)?;
    names.iter().try_for_each(|it| cluster.mend_disk(it))?;
    cluster.remove(&leaver)?;
    cluster.wait_for("all to accept", |it| accept_loss(it).text().map(drop))
}
