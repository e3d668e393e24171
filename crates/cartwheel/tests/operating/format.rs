//! Data directories written by earlier builds, kept as bytes in `tests/formats/VERSION`.
//!
//! If this fails, a change has made stored data unreadable. Raise the format version in the storage
//! crate, teach the node to read the old one, and add a folder with `tests/formats/write`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Result;
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::{Run, cartwheel, spec};

#[test]
fn every_stored_format_is_still_understood() -> Result<()> {
    let formats = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats");
    let mut folders: Vec<_> = fs::read_dir(formats)?.flatten().map(|entry| entry.path()).collect();
    folders.retain(|path| path.is_dir());
    assert!(!folders.is_empty());
    folders.iter().try_for_each(|folder| start_on(folder))
}

fn start_on(folder: &Path) -> Result<()> {
    let mut cluster = Cluster::plan(Spec { datacenters: vec!["east".into()], ..spec(1) })?;
    fs::copy(folder.join("cluster.toml"), cluster.cluster_file())?;
    fs::set_permissions(cluster.cluster_file(), fs::Permissions::from_mode(0o600))?;
    cartwheel(&cluster, "restore --data-dir")
        .arg(&cluster.node("east-1").data_dir)
        .arg(folder.join("east-1"))
        .text()?;
    cluster.restart("east-1")?;
    cluster.settle()?;

    let mut client = cluster.client("east-1");
    assert_eq!(client.metric("cartwheel_disk_failures_total", &[])?, 0.0);
    let log = fs::read_to_string(&cluster.node("east-1").log)?;
    assert!(!log.contains("salvag"), "the old format was taken for damage");
    assert_eq!(client.status()?["rows"], 3, "the Merkle leaves count the rows");
    assert_eq!(client.cart("ada")?.json()?["items"], json!({"mug": 2, "pen": 1}));
    assert_eq!(client.cart("emptied")?.json()?["items"], json!({}));
    assert_eq!(Client::values(&client.object("note")?.json()?["versions"])?, [b"one", b"two"]);

    // What clients were given then still means the same: this context saw the mugs, and not the pen.
    let read: Value = serde_json::from_slice(&fs::read(folder.join("read.json"))?)?;
    client.change("ada", &read["context"], json!({"op": "clear"}))?.json()?;
    assert_eq!(client.cart("ada")?.json()?["items"], json!({"pen": 1}));
    Ok(())
}
