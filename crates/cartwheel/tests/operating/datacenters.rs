//! `cartwheel datacenter`, with orders that the command signs.

use anyhow::{Result, ensure};
use cartwheel_harness::Cluster;
use cartwheel_runtime::ClusterFile;
use serde_json::json;

use crate::{Run, cartwheel, expect_in, spec};

#[test]
fn a_data_center_that_is_in_no_cluster_file_takes_the_place_of_one_that_is() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let key =
        ClusterFile::load(&cluster.cluster_file())?.admission_key_path(&cluster.cluster_file());
    let order = |cluster: &Cluster, words: &str| {
        let mut command = cartwheel(cluster, &format!("datacenter {words}"));
        command.env("CARTWHEEL_ADMISSION_KEY", &key);
        command
    };
    let mut east = cluster.client("east-1");
    east.add("ada", "mug", 1)?.json()?;
    let forged = json!({"number": 1, "signature": "AAAA"});
    assert_eq!(
        east.send_json("POST", "/v1/admin/datacenters/west/remove", &[], &forged)?
            .status,
        403
    );
    expect_in(
        &order(&cluster, "add north").complaint()?,
        "nothing was changed",
    );
    expect_in(
        &order(&cluster, "remove north --yes").complaint()?,
        "no data center is called",
    );
    expect_in(
        &order(&cluster, "remove east --yes").complaint()?,
        "a node in another data center",
    );

    // A node that has been starved may be out of touch for a moment, and then refuses an order.
    cluster.wait_for("the order to add", |it| order(it, "add north --yes").text())?;
    expect_in(
        &order(&cluster, "remove west --yes").complaint()?,
        "only one can be at a time",
    );
    let north = cluster.join("north")?;
    cluster.wait_for("four copies", |cluster| {
        ensure!(cluster.client("east-1").status()?["replicas"] == 4);
        Ok(())
    })?;
    cluster.settle()?;

    cluster.wait_for("the retirement", |it| order(it, "remove west --yes").text())?;
    assert!(cluster.expect_departure("west-1")?.success());
    cluster.stop(&north)?;
    cluster.restart(&north)?;
    let cart = cluster.wait_for("a read of all three", |it| {
        it.client(&north).cart("ada?strict=true&r=3")?.json()
    })?;
    assert_eq!(cart["items"], json!({"mug": 1}));
    assert_eq!(cluster.client(&north).cart("ada?r=4")?.status, 400);
    Ok(())
}
