//! Data directories written by earlier builds, kept as bytes in `tests/formats`.
//!
//! If this fails, a change has made stored data unreadable. Raise the format version in the storage
//! crate, and teach the node to read the old one. `tests/formats/write` makes the archive of a format.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::{BINARY, Run, cartwheel, expect_in, spec};

fn formats() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats")
}

fn node_command(cluster: &Cluster) -> Command {
    let mut node = cartwheel(
        cluster,
        "node --name east-1 --dc east --peer-addr 127.0.0.1:0 --http-addr 127.0.0.1:0",
    );
    node.arg("--cluster")
        .arg(cluster.cluster_file())
        .arg("--data-dir")
        .arg(&cluster.node("east-1").data_dir);
    node
}

fn assert_refused(command: &mut Command, format: u8) -> Result<()> {
    let output = command.output()?;
    let said = String::from_utf8(output.stderr)?;
    assert!(!output.status.success());
    assert!(
        said.contains(&format!("format version {format}")) && said.contains("empty --data-dir"),
        "{said}"
    );
    Ok(())
}

/// Both as a backup to restore, and as a node's data directory.
fn assert_directory_is_refused(cluster: &Cluster, format: u8) -> Result<()> {
    let (old, data_dir) = (
        formats().join(format!("{format}/east-1")),
        &cluster.node("east-1").data_dir,
    );
    assert_refused(
        cartwheel(cluster, "restore --data-dir")
            .arg(data_dir)
            .arg(&old),
        format,
    )?;
    fs::create_dir_all(data_dir)?;
    fs::copy(old.join("identity"), data_dir.join("identity"))?;
    assert_refused(&mut node_command(cluster), format)
}

/// Its rows lie where unkeyed hashes put them, so this build would find every cart empty.
#[test]
fn format_1_is_refused_with_advice() -> Result<()> {
    let cluster = Cluster::plan(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    assert_directory_is_refused(&cluster, 1)?;
    fs::write(
        cluster.cluster_file(),
        fs::read(formats().join("1/cluster.toml"))?,
    )?;
    assert_refused(&mut node_command(&cluster), 1)
}

/// It may keep a large cart's fields beside the row, where this build would not look for them.
#[test]
fn format_2_is_refused_with_advice() -> Result<()> {
    let cluster = Cluster::plan(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    assert_directory_is_refused(&cluster, 2)
}

/// Its rows lie under their keys' names, where this build would not look for them.
#[test]
fn format_3_is_refused_with_advice() -> Result<()> {
    let cluster = Cluster::plan(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    assert_directory_is_refused(&cluster, 3)
}

/// Every kind of row, in tables, logs, hints and a backup, on replicas that differ.
#[test]
fn the_clusters_that_earlier_builds_left_show_what_they_showed() -> Result<()> {
    let said = Command::new(formats().join("check"))
        .env("CARTWHEEL", BINARY)
        .text()?;
    expect_in(&said, "\n0 of ");
    Ok(())
}

#[test]
fn every_later_format_is_still_understood() -> Result<()> {
    let mut folders: Vec<_> = fs::read_dir(formats())?
        .flatten()
        .map(|entry| entry.path())
        .collect();
    folders.retain(|path| path.is_dir() && !["1", "2", "3"].iter().any(|old| path.ends_with(old)));
    assert!(!folders.is_empty());
    folders.iter().try_for_each(|folder| start_on(folder))
}

fn start_on(folder: &Path) -> Result<()> {
    let mut cluster = Cluster::plan(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    fs::copy(folder.join("cluster.toml"), cluster.cluster_file())?;
    fs::set_permissions(cluster.cluster_file(), fs::Permissions::from_mode(0o600))?;
    // The folder keeps no admission key.
    cartwheel(&cluster, "secret admission")
        .arg(cluster.cluster_file())
        .text()?;
    cartwheel(&cluster, "restore --same-cluster --data-dir")
        .arg(&cluster.node("east-1").data_dir)
        .arg(folder.join("east-1"))
        .text()?;
    cluster.restart("east-1")?;
    cluster.settle()?;

    let mut client = cluster.client("east-1");
    assert_eq!(client.metric("cartwheel_disk_failures_total", &[])?, 0.0);
    let log = fs::read_to_string(&cluster.node("east-1").log)?;
    assert!(
        !log.contains("salvag"),
        "the old format was taken for damage"
    );
    assert_eq!(
        client.status()?["rows"],
        3,
        "the Merkle leaves count the rows"
    );
    assert_eq!(
        client.cart("ada")?.json()?["items"],
        json!({"mug": 2, "pen": 1})
    );
    assert_eq!(client.cart("emptied")?.json()?["items"], json!({}));
    assert_eq!(
        Client::values(&client.object("note")?.json()?["versions"])?,
        [b"one", b"two"]
    );

    // What clients were given then still means the same: this context saw the mugs, and not the pen.
    let read: Value = serde_json::from_slice(&fs::read(folder.join("read.json"))?)?;
    client
        .change("ada", &read["context"], json!({"op": "clear"}))?
        .json()?;
    assert_eq!(client.cart("ada")?.json()?["items"], json!({"pen": 1}));
    Ok(())
}
