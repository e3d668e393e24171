//! What an operator is told of a disk whose syncs never end.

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
