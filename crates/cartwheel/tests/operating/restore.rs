//! Where a copy can be restored, and which cluster and secrets its node then has.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;

use crate::{BINARY, Run, back_up_all_but, cartwheel, expect_in, spec};

fn one_node_and_its_copy() -> Result<(Cluster, PathBuf)> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    cluster.client("east-1").add("ada", "mug", 1)?.json()?;
    cartwheel(&cluster, "backup b").text()?;
    let copy = cluster.dir().join("copy");
    fs::rename(
        cluster.node("east-1").data_dir.join("backups/b/east-1"),
        &copy,
    )?;
    Ok((cluster, copy))
}

fn restore(copy: &Path, data_dir: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command
        .args(["restore", "--data-dir"])
        .args([data_dir, copy]);
    command
}

fn destroy(cluster: &mut Cluster) -> Result<PathBuf> {
    cluster.kill("east-1")?;
    let data_dir = cluster.node("east-1").data_dir.clone();
    fs::remove_dir_all(&data_dir)?;
    Ok(data_dir)
}

#[test]
fn a_copy_whose_id_is_damaged_is_not_restored() -> Result<()> {
    let (cluster, copy) = one_node_and_its_copy()?;
    let id = fs::read_to_string(copy.join("backup-id"))?;
    let mut restore = restore(&copy, &cluster.dir().join("restored"));
    for damaged in [&id[..id.len() - 1], &format!("0{}", &id[1..])] {
        fs::write(copy.join("backup-id"), damaged)?;
        expect_in(&restore.complaint()?, "is damaged");
    }
    // As an earlier release would have left it.
    fs::write(copy.join("backup-id"), &id)?;
    fs::remove_file(copy.join("backup-id.check"))?;
    expect_in(&restore.text()?, &id);
    Ok(())
}

#[test]
fn no_node_makes_a_copy_under_a_name_that_one_still_has() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let node_args = vec![format!("--backup-dir={}", vault.path().display())];
    let mut cluster = Cluster::start(Spec {
        node_args,
        ..spec(1)
    })?;
    let nightly = vault.path().join("nightly");
    back_up_all_but(&cluster, &nightly, &[], None, || ())?;
    let others = ["central-1", "west-1"].map(|name| nightly.join(name));
    // A node that is too slow to be prepared says nothing of its copies.
    let output = cluster.wait_for("a backup that east-1 hears of", |cluster| {
        others.iter().for_each(|copy| _ = fs::remove_dir_all(copy));
        let output = cartwheel(cluster, "backup nightly").output()?;
        ensure!(!String::from_utf8_lossy(&output.stdout).contains("in time"));
        Ok(output)
    })?;
    expect_in(
        &String::from_utf8(output.stderr)?,
        "already a backup called nightly on east-1",
    );
    assert!(!output.status.success() && !others.iter().any(|it| it.exists()));
    Ok(())
}

#[test]
fn a_copy_is_restored_into_a_new_volume_that_no_rename_can_replace() -> Result<()> {
    let (mut cluster, copy) = one_node_and_its_copy()?;
    let (data_dir, volume) = (destroy(&mut cluster)?, cluster.dir().join("volume"));
    fs::create_dir_all(volume.join("lost+found"))?;
    // As a restore that was killed would leave it.
    fs::create_dir_all(volume.join("copy.partial/half"))?;
    symlink(&volume, &data_dir)?;
    restore(&copy, &data_dir).text()?;
    assert!(volume.join("identity").exists() && !volume.join("copy.partial").exists());
    cluster.restart("east-1")?;
    cluster.settle()?;
    let cart = cluster.client("east-1").cart("ada")?.json()?;
    assert_eq!(cart["items"], json!({"mug": 1}));
    Ok(())
}

/// A new node has saved a pen while its only seed was down. That one has since been restored as `monday`, with these flags.
fn a_pen_beside_a_restore(flags: &[&str]) -> Result<(Cluster, String)> {
    let (mut cluster, copy) = one_node_and_its_copy()?;
    let data_dir = destroy(&mut cluster)?;
    let new = cluster.join("east")?;
    cluster.wait_for("the pen to be saved", |cluster| {
        cluster.client(&new).add("ada?w=1", "pen", 1)?.json()
    })?;
    restore(&copy, &data_dir)
        .arg("--as=monday")
        .args(flags)
        .text()?;
    cluster.restart("east-1")?;
    Ok((cluster, new))
}

#[test]
fn a_node_that_was_in_no_cluster_yet_brings_its_writes_to_a_restored_one() -> Result<()> {
    let (mut cluster, new) = a_pen_beside_a_restore(&["--drill"])?;
    cluster.kill(&new)?;
    cluster.set_environment(&new, vec!["CARTWHEEL_RESTORED_AS=monday".into()]);
    let identity = cluster.node(&new).data_dir.join("identity");
    let label = fs::read(&identity)?;
    cluster.restart(&new)?;
    cluster.settle()?;
    // As a crash in the relabelling would leave it.
    cluster.kill(&new)?;
    fs::write(identity, label)?;
    cluster.restart(&new)?;
    cluster.settle()?;
    let items = cluster.client("east-1").cart("ada")?.json()?["items"].take();
    assert!(items["mug"] == 1 && items["pen"].is_number(), "{items}");
    Ok(())
}

#[test]
fn a_member_of_the_original_does_not_pass_into_a_restored_cluster() -> Result<()> {
    let (mut cluster, _) = one_node_and_its_copy()?;
    cluster.kill("east-1")?;
    cluster.set_environment("east-1", vec!["CARTWHEEL_RESTORED_AS=monday".into()]);
    // It listens before it opens its disk.
    assert!(
        cluster
            .restart("east-1")
            .and_then(|()| cluster.settle())
            .is_err()
    );
    let node = cluster.node("east-1");
    expect_in(
        &fs::read_to_string(&node.log)?,
        "belongs to another cluster",
    );
    assert_eq!(cartwheel_storage::restored_as(&node.data_dir), None);
    Ok(())
}

#[test]
fn a_restored_node_keeps_a_rotation_of_the_given_file_or_of_its_own() -> Result<()> {
    let (mut cluster, copy) = one_node_and_its_copy()?;
    let data_dir = destroy(&mut cluster)?;
    restore(&copy, &data_dir).text()?;
    cluster.restart("east-1")?;
    for file in [cluster.cluster_file(), data_dir.join("cluster.toml")] {
        cluster.settle()?;
        let context = cluster.client("east-1").cart("ada")?.json()?["context"].take();
        for step in ["secret add", "secret use", "secret retire"] {
            cartwheel(&cluster, step).arg(&file).text()?;
        }
        let rotated = fs::read(&file)?;
        let expect_refusal = |cluster: &mut Cluster| {
            cluster.wait_for("the old context to be refused", |cluster| {
                let change = json!({"op": "remove", "item": "pen"});
                ensure!(
                    cluster
                        .client("east-1")
                        .change("ada", &context, change)?
                        .status
                        == 400
                );
                Ok(())
            })
        };
        let pid = Pid::from_raw(cluster.node("east-1").process()?.id() as i32);
        kill(pid, Signal::SIGHUP)?;
        expect_refusal(&mut cluster)?;
        cluster.kill("east-1")?;
        cluster.restart("east-1")?;
        expect_refusal(&mut cluster)?;
        assert!(fs::read(&file)? == rotated);
    }
    Ok(())
}

/// Whether the node joins, or says that its seeds reject it.
fn joins(cluster: &mut Cluster, new: &str) -> Result<bool> {
    cluster.wait_for("it to join or give up", |cluster| {
        let has_joined = cluster.client(new).status()?["founded"] == true;
        let log = fs::read_to_string(&cluster.node(new).log)?;
        ensure!(has_joined || log.contains("restart it with --restored-as"));
        Ok(has_joined)
    })
}

#[test]
fn a_new_node_finds_its_restored_cluster_by_itself() -> Result<()> {
    let (mut cluster, new) = a_pen_beside_a_restore(&[])?;
    assert!(joins(&mut cluster, &new)?, "the new node stays out");
    cluster.settle()?;
    cluster.kill(&new)?;
    cluster.restart(&new)?;
    cluster.settle()?;
    let items = cluster.client("east-1").cart("ada")?.json()?["items"].take();
    assert!(items["mug"] == 1 && items["pen"].is_number(), "{items}");
    Ok(())
}

#[test]
fn a_drill_draws_no_new_node_away_from_the_original() -> Result<()> {
    let (mut cluster, new) = a_pen_beside_a_restore(&["--drill"])?;
    assert!(!joins(&mut cluster, &new)?);
    let label = cartwheel_storage::restored_as(&cluster.node(&new).data_dir);
    assert_eq!(label, None);
    Ok(())
}

/// Some of the three seeds are now a restore that was not called a drill. A new node starts while the others are stopped.
fn expect_it_to_stay_with_the_original(restored: usize) -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let names = cluster.names();
    let (drill, original) = names.split_at(restored);
    let backup = cluster.wait_for("a complete backup", |cluster| {
        let name = rand::random::<u32>().to_string();
        let taken = cartwheel(cluster, &format!("backup {name}")).json()?;
        ensure!(taken["coverage"]["covers"] == "every_write");
        Ok(name)
    })?;
    cluster.kill_all(&names)?;
    for name in drill {
        let (data_dir, old) = (
            cluster.node(name).data_dir.clone(),
            cluster.dir().join(format!("old-{name}")),
        );
        fs::rename(&data_dir, &old)?;
        restore(&old.join("backups").join(&backup).join(name), &data_dir).text()?;
        cluster.restart(name)?;
    }
    let new = cluster.join("west")?;
    if !joins(&mut cluster, &new)? {
        cluster.restart_all(original)?;
    }
    cluster.wait_for("it to join a cluster", |cluster| {
        ensure!(cluster.client(&new).status()?["founded"] == true);
        Ok(())
    })?;
    let label = cartwheel_storage::restored_as(&cluster.node(&new).data_dir);
    assert_eq!(label, None, "it has joined the restore");
    Ok(())
}

#[test]
fn a_new_node_that_cannot_hear_most_of_its_seeds_joins_no_restore_at_another() -> Result<()> {
    expect_it_to_stay_with_the_original(1)
}

mod known_issues {
    #[test]
    #[should_panic = "it has joined the restore"]
    fn a_new_node_whose_other_seeds_are_only_stopped_joins_no_restore() {
        super::expect_it_to_stay_with_the_original(2).unwrap();
    }
}
