//! Asking whether a node can stop, and commands for a whole machine.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, wait_for};
use serde_json::json;

use crate::machine::start;
use crate::{BINARY, Run, cartwheel, expect_in, spec};

#[test]
fn a_node_can_stop_only_while_the_others_can_do_without_it() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let refusal = |cluster: &Cluster, words: &str| cartwheel(cluster, words).complaint();
    expect_in(
        &refusal(&cluster, "can-stop nobody")?,
        "no member is called",
    );
    expect_in(
        &refusal(&cluster, "can-stop east-1 west-1 --wait")?,
        "too few other owners",
    );

    cluster.kill("west-1")?;
    expect_in(&refusal(&cluster, "can-stop central-1")?, "cannot stop now");
    assert_eq!(
        cluster.client("east-1").get("/health/stoppable")?.status,
        503
    );

    cluster.restart("west-1")?;
    let answer = cartwheel(&cluster, "can-stop central-1 --wait").json()?;
    assert_eq!(answer["nodes"], json!(["central-1"]));
    cluster.wait_for("the health route", |cluster| {
        ensure!(
            cluster
                .client("east-1")
                .get("/health/stoppable?wait=true")?
                .status
                == 200
        );
        Ok(())
    })
}

#[test]
fn no_stop_relies_on_a_disk_that_has_no_room_at_all() -> Result<()> {
    let mut cluster = Cluster::plan(spec(2))?;
    let is_mounted = cluster.mount_small_disk("west-1")?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    let ask = |cluster: &Cluster| cartwheel(cluster, "can-stop central-1 central-2");
    cluster.wait_for("leave to stop", |cluster| ask(cluster).text())?;
    if is_mounted {
        cluster.fill_disk("west-1")?;
    } else {
        cluster.kill("west-1")?;
    }
    expect_in(&ask(&cluster).complaint()?, "Reads would fail");
    Ok(())
}

#[test]
fn a_whole_machine_leaves_and_then_has_its_credentials_revoked() -> Result<()> {
    let (plan, patience) = (Cluster::plan(spec(2))?, spec(2).patience);
    let mut leaver = start(&plan, "east-1", 2)?;
    let _others = [
        start(&plan, "east-2", 1)?,
        start(&plan, "central-1", 1)?,
        start(&plan, "west-1", 1)?,
    ];
    let address = SocketAddr::new(plan.node("west-1").http_addr.ip(), 8080);
    let mut client = Client::new(address);
    wait_for("five members", patience, || {
        ensure!(client.status()?["members"][4].is_object());
        Ok(())
    })?;
    let command = |words: &str| cartwheel(&plan, &format!("{words} --addr {address}"));
    command("status --wait").text()?;
    let answer = command("can-stop east-1 --wait").json()?;
    assert_eq!(answer["nodes"], json!(["east-1-1", "east-1-2"]));
    expect_in(
        &command("leave east-1-1 --machine --yes").complaint()?,
        "no machine is called",
    );

    command("leave east-1 --machine --yes").text()?;
    let exit = wait_for("the machine to exit", patience, || {
        leaver.0.try_wait()?.context("it runs")
    })?;
    assert!(exit.success());
    let mut client = Client::new(address);
    assert!(client.status()?["members"][3].is_null());
    let preview = "/v1/admin/machines/east-1/preview";
    assert_eq!(
        client.get(preview)?.json()?["former_nodes"],
        answer["nodes"]
    );
    command("remove east-1 --machine --yes").text()?;
    wait_for("both orders in the log", patience, || {
        let log = fs::read_to_string(&plan.node("west-1").log)?;
        ensure!(log.matches("asked to remove a member").count() == 2);
        Ok(())
    })
}

#[test]
fn one_command_admits_all_the_nodes_of_a_machine_or_none() -> Result<()> {
    let plan = Cluster::plan(spec(1))?;
    let folder = plan.dir().join("credentials");
    let admit = |nodes: &str| {
        let mut command = Command::new(BINARY);
        command.args([
            "admit", "--name", "east-1", "--dc", "east", "--nodes", nodes,
        ]);
        command
            .arg("--cluster")
            .arg(plan.cluster_file())
            .arg(&folder);
        command
    };
    admit("2").text()?;
    expect_in(
        &fs::read_to_string(folder.join("east-1-2.toml"))?,
        r#"name = "east-1-2""#,
    );
    fs::remove_file(folder.join("east-1-1.toml"))?;
    expect_in(&admit("3").complaint()?, "east-1-2.toml already exists");
    assert_eq!(fs::read_dir(&folder)?.count(), 1);
    Ok(())
}

/// The rate of refusals covers the last four seconds.
#[test]
fn status_waits_until_past_refusals_no_longer_count() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.cut_off(&["west-1"])?;
    let strict = cluster.client("east-1").cart("k?r=3&strict=true")?;
    ensure!(strict.json().is_err());
    cluster.heal()?;
    let status = cartwheel(&cluster, "status --wait").text()?;
    assert!(!status.contains("being refused"), "{status}");
    Ok(())
}
