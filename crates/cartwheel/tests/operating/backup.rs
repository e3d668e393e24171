//! A cluster is backed up while it serves, destroyed, and restored.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use cartwheel_runtime::ClusterFile;
use serde_json::{Value, json};

use crate::{Run, cartwheel, expect_in, spec};

#[test]
fn a_destroyed_cluster_comes_back_with_every_write_saved_before_its_backup() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let node_args = vec![format!("--backup-dir={}", vault.path().display())];
    let mut cluster = Cluster::start(Spec {
        node_args,
        ..spec(2)
    })?;
    let mut client = cluster.client("central-1");
    client.put("note", &Value::Null, b"kept")?.json()?;
    client.add("emptied", "mug", 1)?.json()?;
    cartwheel(&cluster, "cart clear emptied").text()?;
    client.add("ada", "mug", 3)?.json()?;
    let context = client.cart("ada")?.json()?["context"].clone();

    // Carts 0 to `saved` have been saved, and the writing goes on throughout.
    let (saved, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let saved_before = std::thread::scope(|scope| {
        let mut client = cluster.client("west-2");
        let (saved, is_over) = (&saved, &is_over);
        let writer = scope.spawn(move || {
            while !is_over.load(Relaxed) {
                client
                    .add(&saved.load(Relaxed).to_string(), "mug", 1)?
                    .json()?;
                saved.fetch_add(1, Relaxed);
            }
            anyhow::Ok(())
        });
        // A backup that a slow node does not hear of in time may claim less.
        let mut attempts = 0;
        let backup = wait_for("a complete backup", spec(2).patience, || {
            let saved_before = saved.load(Relaxed);
            ensure!(saved_before >= 300);
            attempts += 1;
            let taken = cartwheel(&cluster, &format!("backup take-{attempts}")).json()?;
            ensure!(taken["coverage"]["covers"] == "every_write");
            Ok((format!("take-{attempts}"), saved_before))
        });
        is_over.store(true, Relaxed);
        writer.join().expect("the writer panicked").and(backup)
    });
    let (backup, saved_before) = saved_before?;
    client.add("too-late", "mug", 1)?.json()?;

    cluster.kill("west-2")?;
    expect_in(
        &cartwheel(&cluster, "backup short").text()?,
        "Made no copy: west-2.",
    );
    expect_in(
        &cartwheel(&cluster, &format!("backup {backup}")).complaint()?,
        "incomplete",
    );
    expect_in(
        &cartwheel(&cluster, "backup ../escape").complaint()?,
        "name must be",
    );
    // Every partition of west-2 has now lost two owners.
    cluster.kill_all(&["central-1", "central-2"])?;
    expect_in(
        &cartwheel(&cluster, "backup shorter").complaint()?,
        "incomplete",
    );
    cluster.kill_all(&cluster.names_except(&["west-2", "central-1", "central-2"]))?;

    for node in cluster.nodes() {
        let mut restore = cartwheel(&cluster, "restore --data-dir");
        restore
            .arg(&node.data_dir)
            .arg(vault.path().join(&backup).join(&node.name));
        expect_in(&restore.complaint()?, "never overwritten");
        fs::remove_dir_all(&node.data_dir)?;
        restore.text()?;
    }
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;

    let mut client = cluster.client("east-2");
    let mut items = |key: &str| {
        anyhow::Ok(client.cart(&format!("{key}?strict=true"))?.json()?["items"].clone())
    };
    for key in 0..saved_before {
        assert_eq!(
            items(&key.to_string())?,
            json!({"mug": 1}),
            "cart {key} of {saved_before}"
        );
    }
    assert_eq!(
        (items("emptied")?, items("too-late")?),
        (json!({}), json!({}))
    );
    assert_eq!(
        Client::values(&client.object("note")?.json()?["versions"])?,
        [b"kept"]
    );
    client
        .change(
            "ada",
            &context,
            json!({"op": "set", "item": "mug", "quantity": 1}),
        )?
        .json()?;
    assert_eq!(
        client.cart("ada")?.json()?["items"],
        json!({"mug": 1}),
        "a shopper's context outlives it all"
    );
    Ok(())
}

#[test]
fn an_old_copy_is_never_passed_off_as_a_new_one_of_the_same_name() -> Result<()> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    let copy = cluster.node("east-1").data_dir.join("backups/nightly");
    cartwheel(&cluster, "backup nightly").text()?;
    expect_in(
        &cartwheel(&cluster, "backup nightly").complaint()?,
        "incomplete",
    );

    // As the runbook says to, once it is off the machine.
    fs::remove_dir_all(&copy)?;
    cartwheel(&cluster, "backup nightly").text()?;
    assert!(copy.join("east-1/identity").is_file());
    Ok(())
}

/// The drill of a hurried operator: new addresses and seeds, but the old cluster file.
#[test]
fn a_restored_copy_is_a_new_cluster_and_never_touches_the_old_one() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let node_args = vec![format!("--backup-dir={}", vault.path().display())];
    let mut production = Cluster::start(Spec {
        node_args,
        ..spec(1)
    })?;
    production
        .client("east-1")
        .add("ada?w=3", "mug", 1)?
        .json()?;
    cartwheel(&production, "backup drill").text()?;
    let members = production
        .client("east-1")
        .get("/v1/admin/status")?
        .json()?["members"]
        .clone();

    let mut drill = Cluster::plan(spec(1))?;
    fs::copy(production.cluster_file(), drill.cluster_file())?;
    let file = ClusterFile::load(&drill.cluster_file())?;
    fs::copy(
        file.admission_key_path(&production.cluster_file()),
        file.admission_key_path(&drill.cluster_file()),
    )?;
    for node in drill.nodes() {
        let mut restore = cartwheel(&production, "restore --data-dir");
        expect_in(
            &restore
                .arg(&node.data_dir)
                .arg(vault.path().join("drill").join(&node.name))
                .text()?,
            "NEW cluster",
        );
    }
    drill.restart_all(&drill.names())?;
    drill.settle()?;
    drill.client("west-1").add("ada?w=3", "test", 1)?.json()?;

    // With the file that its nodes wrote, the new cluster grows like any other.
    fs::copy(
        drill.node("east-1").data_dir.join("cluster.toml"),
        drill.cluster_file(),
    )?;
    let joiner = drill.join("east")?;
    drill.settle()?;
    assert_eq!(
        drill.client(&joiner).cart("ada?strict=true")?.json()?["items"],
        json!({"mug": 1, "test": 1})
    );

    production.settle()?;
    assert_eq!(
        production
            .client("east-1")
            .cart("ada?r=3&strict=true")?
            .json()?["items"],
        json!({"mug": 1})
    );
    let addresses = |members: &Value| {
        members
            .as_array()
            .map(|all| Vec::from_iter(all.iter().map(|it| it["peer_addr"].clone())))
    };
    let now = production
        .client("east-1")
        .get("/v1/admin/status")?
        .json()?;
    assert_eq!(addresses(&now["members"]), addresses(&members));
    for node in production.nodes() {
        let log = fs::read_to_string(&node.log)?;
        assert!(
            !log.contains("another cluster file"),
            "a copy called {}:\n{log}",
            node.name
        );
    }
    Ok(())
}

/// A backup looks like a data directory, so an operator may only move it into place.
#[test]
fn a_backup_that_was_not_restored_does_not_start() -> Result<()> {
    let production = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    cartwheel(&production, "backup drill").text()?;

    let backup = production
        .node("east-1")
        .data_dir
        .join("backups/drill/east-1");
    let mut node = cartwheel(
        &production,
        "node --name east-1 --dc east --peer-addr 127.0.0.1:0 --http-addr 127.0.0.1:0 --stop-with-stdin",
    );
    node.arg("--cluster")
        .arg(production.cluster_file())
        .arg("--data-dir")
        .arg(backup);
    expect_in(&node.complaint()?, "cartwheel restore");
    Ok(())
}

#[test]
fn a_node_can_be_restored_into_the_cluster_that_it_came_from() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let node_args = vec![format!("--backup-dir={}", vault.path().display())];
    let mut cluster = Cluster::start(Spec {
        node_args,
        ..spec(1)
    })?;
    cartwheel(&cluster, "backup nightly").text()?;
    cluster.client("east-1").add("ada?w=3", "mug", 1)?.json()?;
    cluster.kill("west-1")?;
    let data_dir = cluster.node("west-1").data_dir.clone();
    fs::remove_dir_all(&data_dir)?;
    let mut restore = cartwheel(&cluster, "restore --same-cluster --data-dir");
    restore
        .arg(data_dir)
        .arg(vault.path().join("nightly/west-1"))
        .text()?;
    cluster.restart("west-1")?;
    cluster.settle()?;
    assert_eq!(
        cluster
            .client("west-1")
            .cart("ada?r=3&strict=true")?
            .json()?["items"],
        json!({"mug": 1})
    );
    Ok(())
}

#[test]
fn a_node_on_an_empty_or_old_disk_is_not_counted_as_a_copy() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.kill_all(&["east-1", "west-1"])?;
    let old = cluster.copy_disk("east-1")?;
    cluster.restart("east-1")?;
    cluster.wait_for("a write on two nodes", |cluster| {
        cluster.client("east-1").add("ada", "mug", 1)?.json()
    })?;
    cluster.kill("central-1")?;
    cluster.restart("west-1")?;

    for name in ["old", "empty"] {
        cluster.kill("east-1")?;
        match name {
            "old" => cluster.roll_back(&old)?,
            _ => cluster.wipe("east-1")?,
        }
        cluster.restart("east-1")?;
        // The nodes that are up must be in touch, or that alone would make it incomplete.
        let mut attempts = 0;
        let coverage = cluster.wait_for("two copies", |cluster| {
            attempts += 1;
            let output =
                cartwheel(cluster, &format!("backup {name}-{attempts} --json")).output()?;
            let coverage = serde_json::from_slice::<Value>(&output.stdout)?["coverage"].take();
            ensure!(coverage["missing"] == json!(["central-1"]));
            ensure!(coverage["member_lists_agreed"] == true);
            Ok((coverage["covers"].clone(), output.status.success()))
        })?;
        assert_eq!(coverage, (json!("some_writes"), false), "{name}");
    }
    Ok(())
}

#[test]
fn a_damaged_copy_is_neither_made_nor_restored_without_a_word() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        node_args: vec!["--scrub-rate=0".into()],
        ..spec(1)
    })?;
    let mut client = cluster.client("east-1");
    for number in 0..300 {
        client.add(&format!("cart-{number}"), "mug", 1)?.json()?;
    }
    cartwheel(&cluster, "backup sound").text()?;
    let copy = cluster.node("east-1").data_dir.join("backups/sound/east-1");
    let target = cluster.dir().join("restored");

    // The node's own table is the same file.
    let holds_a_cart = |(path, _): (PathBuf, u64)| {
        path.extension().filter(|it| *it == "sst")?;
        let is_the_cart = |bytes: &[u8]| bytes == b"cart-150";
        let at = fs::read(&path).ok()?.windows(8).position(is_the_cart)?;
        path.starts_with(&copy).then_some((path, at as u64))
    };
    let files = cluster.files("east-1")?;
    let (table, at) = files.into_iter().find_map(holds_a_cart).unwrap();
    let table = fs::File::options().write(true).open(table)?;
    table.write_all_at(b"damage", at)?;
    let again = cartwheel(&cluster, "backup damaged").output()?;
    assert!(!again.status.success());
    expect_in(&String::from_utf8(again.stdout)?, "not sound");

    let mut restore = cartwheel(&cluster, "restore --data-dir");
    restore.arg(&target).arg(&copy);
    expect_in(&restore.complaint()?, "--salvage");
    assert!(!target.exists());
    let said = restore.arg("--salvage").text()?;
    expect_in(&said, "may lack writes");
    assert!(!said.contains("holds every write") && target.exists());
    cluster.check_alive()
}

/// A node that has caught up votes at once, and the backup then counts on its copy.
#[test]
fn a_copy_holds_the_rows_that_its_node_had_yet_to_sync() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.rig_reads("west-1")?;
    cluster.kill("west-1")?;
    cluster.restart("west-1")?;
    cluster.settle()?;
    cluster.hang_syncs("west-1")?;
    // The second waits behind a batch that is in flight.
    for cart in ["first", "unsynced-cart"] {
        cluster.client("west-1").add(cart, "mug", 1)?.json()?;
        cluster.wait_for("the row to be merged", |cluster| {
            let copies = cluster
                .client("west-1")
                .replicas(&format!("carts/{cart}"))?;
            ensure!(copies.contains(&("west-1".into(), json!({"mug": 1}))));
            Ok(())
        })?;
    }
    let mut backup = cartwheel(&cluster, "backup slow")
        .stdout(Stdio::null())
        .spawn()?;
    let west = cluster.node("west-1").data_dir.join("backups/slow/west-1");
    // Long enough for a cut that did not wait for the sync.
    std::thread::sleep(Duration::from_secs(1));
    cluster.mend_disk("west-1")?;
    backup.wait()?;
    cluster.wait_for("the copy", |_| Ok(fs::metadata(&west)?))?;

    let holds_the_cart = |(path, _): &(PathBuf, u64)| {
        let is_the_cart = |bytes: &[u8]| bytes == b"unsynced-cart";
        path.starts_with(&west) && fs::read(path).unwrap().windows(13).any(is_the_cart)
    };
    assert!(cluster.files("west-1")?.iter().any(holds_the_cart));
    Ok(())
}

/// Backups of disk format 4 marked a copy so if it might have the end of a merge whose beginning no other had.
#[test]
fn a_copy_that_is_marked_as_uncounted_or_has_lost_its_id_is_not_restored() -> Result<()> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    cartwheel(&cluster, "backup old").text()?;
    let copy = cluster.node("east-1").data_dir.join("backups/old/east-1");
    let mut restore = cartwheel(&cluster, "restore --data-dir");
    restore.arg(cluster.dir().join("restored")).arg(&copy);
    fs::write(copy.join("uncounted"), "")?;
    expect_in(&restore.complaint()?, "did not count");

    // It would be a cluster of its own, apart from the backup's other copies.
    fs::remove_file(copy.join("uncounted"))?;
    fs::remove_file(copy.join("backup-id"))?;
    expect_in(&restore.complaint()?, "backup-id is missing");
    Ok(())
}

#[test]
fn a_backup_ends_though_every_sync_of_one_volume_is_slow() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.rig_reads("west-1")?;
    cluster.kill("west-1")?;
    cluster.restart("west-1")?;
    cluster.settle()?;
    cluster.slow_file_syncs("west-1")?;
    let mut backup = cartwheel(&cluster, "backup slow")
        .stdout(Stdio::null())
        .spawn()?;
    let ended = wait_for("the backup", spec(1).patience, || {
        backup.try_wait()?.context("it runs")
    });
    _ = backup.kill();
    ensure!(ended?.success());
    Ok(())
}

#[test]
fn a_backup_that_is_abandoned_fails_no_merge() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.settle()?;
    let mut client = cluster.client("east-1");
    client.add("guest", "mug", 1)?.json()?;
    client.send("POST", "/v1/admin/backups", &[], &[])?.json()?;
    let names = cluster.names().join("\n");
    client
        .send("POST", "/v1/admin/cuts", &[], names.as_bytes())?
        .json()?;
    let merged = client.send("POST", "/v1/carts/ada/merge-from/guest", &[], &[])?;
    merged.json().map(drop)
}
