//! A name is one process's at a time, and a node that has gone stays gone.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Replaced, Spec, wait_for};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;

use crate::{each_cart, expect_on_all_owners, keys, keys_owned_by, mirrors, spec, with_leases};

/// Runs a node that must refuse to serve, and say why.
pub fn expect_to_stay_out(command: &[String], why: &str) -> Result<()> {
    let output = Command::new("timeout").arg("120").args(command).output()?;
    let said = String::from_utf8(output.stderr)?;
    assert!(
        output.status.code() == Some(3) && said.contains(why),
        "it ended with {}:\n{said}",
        output.status
    );
    Ok(())
}

#[test]
fn a_replaced_node_that_wakes_shows_nothing_stale_hands_over_and_stays_out() -> Result<()> {
    replace_a_paused_node(spec(1))?;
    replace_a_paused_node(with_leases(spec(1)))?;
    replace_a_paused_holder()
}

/// A holder needs a timekeeper, and so a second machine in its data center.
fn replace_a_paused_holder() -> Result<()> {
    let mut cluster = Cluster::start(with_leases(spec(2)))?;
    let [[holder, central, west], _] = mirrors(&cluster)?;
    let keys = keys_owned_by(&cluster, &[&holder, &central, &west], 30)?;
    let (mut near, mut far) = (cluster.client(&holder), cluster.client(&central));
    for key in &keys {
        far.add(&format!("{key}?w=3"), "mug", 1)?.json()?;
    }
    cluster.wait_for("every cart to be read under a lease", |_| {
        let before = near.metric("cartwheel_leased_reads_total", &[])?;
        for key in &keys {
            assert_eq!(near.cart(key)?.json()?["items"], json!({"mug": 1}));
        }
        ensure!(near.metric("cartwheel_leased_reads_total", &[])? >= before + 30.0);
        Ok(())
    })?;
    cluster.pause(&holder)?;
    let mut original = cluster.replace(&holder)?;
    cluster.settle()?;
    for key in &keys {
        let context = far.cart(key)?.json()?["context"].take();
        far.change(key, &context, json!({"op": "clear"}))?.json()?;
    }

    original.resume()?;
    for key in &keys {
        if let Some(read) = original.client.cart(key).ok().and_then(|it| it.json().ok()) {
            assert_eq!(read["items"], json!({}));
        }
    }
    let exit = wait_for("the original to exit", spec(2).patience, || {
        original.exit_status()
    })?;
    assert_eq!(exit.code(), Some(3));
    expect_on_all_owners(&mut cluster, each_cart(keys, json!({})))
}

fn replace_a_paused_node(shape: Spec) -> Result<()> {
    let mut cluster = Cluster::start(shape)?;
    let mut client = cluster.client("central-1");
    keys(30).try_for_each(|key| {
        client
            .add(&format!("{key}?w=3"), "mug", 1)?
            .json()
            .map(drop)
    })?;
    cluster.cut_off(&["east-1"])?;
    cluster
        .client("east-1")
        .add("alone?w=1", "pen", 1)?
        .json()?;
    // It must wake able to reach the others, and yet not have told them of the pen.
    cluster.kill_all(&["central-1", "west-1"])?;
    cluster.heal()?;
    cluster.pause("east-1")?;
    cluster.restart_all(&["central-1", "west-1"])?;
    let mut original = cluster.replace("east-1")?;
    cluster.settle()?;
    let mut client = cluster.client("central-1");
    assert_eq!(client.cart("alone?r=3")?.json()?["items"], json!({}));
    for key in keys(30) {
        let context = client.cart(&key)?.json()?["context"].take();
        client
            .change(&key, &context, json!({"op": "clear"}))?
            .json()?;
    }

    original.resume()?;
    for key in keys(30) {
        if let Some(read) = original
            .client
            .cart(&format!("{key}?r=1"))
            .ok()
            .and_then(|it| it.json().ok())
        {
            assert_eq!(read["items"], json!({}));
        }
    }
    assert_eq!(
        wait_for("the original to exit", spec(1).patience, || original
            .exit_status())?
        .code(),
        Some(3)
    );
    expect_to_stay_out(&original.command, "has been replaced")?;
    cluster.settle()?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(["alone".to_owned()], json!({"pen": 1})),
    )?;
    expect_on_all_owners(&mut cluster, each_cart(keys(30), json!({})))
}

#[test]
fn a_replaced_node_hands_over_under_a_secret_that_came_after_its_start() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.cut_off(&["east-1"])?;
    cluster
        .client("east-1")
        .add("alone?w=1", "pen", 1)?
        .json()?;
    cluster.kill_all(&["central-1", "west-1"])?;
    cluster.heal()?;
    for step in ["add", "use", "retire"] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cartwheel"));
        let command = command.args(["secret", step]).arg(cluster.cluster_file());
        assert!(command.output()?.status.success());
    }
    let pid = cluster.node("east-1").process()?.id();
    kill(Pid::from_raw(pid as i32), Signal::SIGHUP)?;
    cluster.wait_for("the node to read the file", |cluster| {
        let log = fs::read_to_string(&cluster.node("east-1").log)?;
        ensure!(log.contains("read the cluster's secrets again"));
        Ok(())
    })?;
    cluster.pause("east-1")?;
    cluster.restart_all(&["central-1", "west-1"])?;
    let mut original = cluster.replace("east-1")?;
    cluster.settle()?;

    // It keeps the secrets that it read last, even if it cannot read them again.
    let (file, away) = (cluster.cluster_file(), cluster.dir().join("away.toml"));
    fs::rename(&file, &away)?;
    original.resume()?;
    let patience = spec(1).patience;
    let status = wait_for("the original to exit", patience, || original.exit_status())?;
    assert_eq!(status.code(), Some(3));
    fs::rename(&away, &file)?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(["alone".to_owned()], json!({"pen": 1})),
    )
}

/// East-1 takes a write and an order to remove west-1, tells nobody, and is paused and replaced.
fn with_a_stranded_order() -> Result<(Cluster, Replaced)> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.kill_all(&["central-1", "west-1"])?;
    let mut client = cluster.client("east-1");
    let order = "/v1/admin/members/west-1/remove";
    client.send("POST", order, &[], b"")?.json()?;
    // The order is on its disk by the time that this is.
    client.add("alone?w=1", "pen", 1)?.json()?;
    cluster.pause("east-1")?;
    cluster.restart_all(&["central-1", "west-1"])?;
    let original = cluster.replace("east-1")?;
    cluster.settle()?;
    Ok((cluster, original))
}

/// Whether west-1 meets the original first or not, it ends up removed for everybody.
#[test]
fn a_replaced_node_passes_on_its_order_and_hands_over_its_rows() -> Result<()> {
    [false, true]
        .into_iter()
        .try_for_each(pass_on_a_stranded_order)
}

fn pass_on_a_stranded_order(is_met_first: bool) -> Result<()> {
    let (mut cluster, mut original) = with_a_stranded_order()?;
    cluster.note_removal("west-1");
    if is_met_first {
        cluster.kill_all(&["east-1", "central-1"])?;
        original.resume()?;
        assert_eq!(cluster.expect_departure("west-1")?.code(), Some(3));
        cluster.restart_all(&["east-1", "central-1"])?;
    } else {
        cluster.kill("west-1")?;
        original.resume()?;
    }
    let patience = spec(1).patience;
    let status = wait_for("the original to exit", patience, || original.exit_status())?;
    assert_eq!(status.code(), Some(3));
    cluster.settle()?;
    cluster.join("west")?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(["alone".to_owned()], json!({"pen": 1})),
    )
}

#[test]
fn a_node_keeps_its_name_at_new_addresses_on_its_own_an_old_or_an_empty_disk() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.kill("west-1")?;
    let old = cluster.copy_disk("west-1")?;
    for (round, disk) in ["own", "old", "empty"].into_iter().enumerate() {
        match disk {
            "old" => cluster.roll_back(&old)?,
            "empty" => cluster.wipe("west-1")?,
            _ => {}
        }
        cluster.move_node("west-1");
        cluster.restart("west-1")?;
        cluster.settle()?;
        cluster.client("west-1").add("ada?w=3", "mug", 1)?.json()?;
        let read = cluster
            .client("east-1")
            .cart("ada?r=3&strict=true")?
            .json()?;
        assert_eq!(
            read["items"],
            json!({"mug": round + 1}),
            "on its {disk} disk"
        );
        cluster.kill("west-1")?;
    }
    Ok(())
}

#[test]
fn the_real_volume_serves_again_after_a_start_on_an_empty_one() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.cut_off(&["west-1"])?;
    cluster.client("west-1").add("ada?w=1", "mug", 1)?.json()?;
    cluster.kill("west-1")?;
    cluster.heal()?;
    let real = cluster.copy_disk("west-1")?;
    cluster.wipe("west-1")?;
    cluster.move_node("west-1");
    cluster.restart("west-1")?;
    cluster.settle()?;

    cluster.kill("west-1")?;
    cluster.roll_back(&real)?;
    cluster.move_node("west-1");
    cluster.restart("west-1")?;
    cluster.settle()?;
    let read = cluster
        .client("west-1")
        .cart("ada?r=3&strict=true")?
        .json()?;
    assert_eq!(read["items"], json!({"mug": 1}));
    Ok(())
}

#[test]
fn a_node_that_has_joined_again_serves_on_a_disk_from_when_it_had_left() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    cluster.leave("east-2")?;
    cluster.settle()?;
    let old = cluster.copy_disk("east-2")?;
    cluster.rejoin("east-2")?;
    cluster.settle()?;

    cluster.kill("east-2")?;
    cluster.roll_back(&old)?;
    cluster.restart("east-2")?;
    cluster.settle()?;
    cluster
        .client("east-2")
        .add("ada?w=3", "mug", 1)?
        .json()
        .map(drop)
}

#[test]
fn a_node_that_has_left_or_been_removed_stays_out_when_it_is_started_again() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let [leaver, removed] = ["east-2", "west-2"].map(|name| cluster.command(name));
    cluster.leave("east-2")?;
    cluster.settle()?;
    expect_to_stay_out(&leaver, "has left the cluster")?;

    cluster.kill("west-2")?;
    cluster.remove("west-2")?;
    cluster.settle()?;
    for _ in 0..2 {
        expect_to_stay_out(&removed, "has been removed")?;
    }
    cluster.settle()
}
