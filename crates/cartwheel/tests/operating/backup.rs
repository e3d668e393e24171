//! A cluster is backed up while it serves, destroyed, and restored.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use cartwheel_runtime::ClusterFile;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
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
    let copy_of = |name| cluster.node(name).data_dir.join("backups/slow").join(name);
    let (east, west) = (copy_of("east-1"), copy_of("west-1"));
    cluster.wait_for("another node's copy", |_| Ok(fs::metadata(&east)?))?;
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

/// Begins the backup `slow`, and waits until every node but west-1 has made its copy. That one's follows once its disk is mended.
fn begin_backup_with_a_late_copy(cluster: &mut Cluster, vault: &Path) -> Result<Child> {
    cluster.rig_reads("west-1")?;
    cluster.kill("west-1")?;
    cluster.restart("west-1")?;
    cluster.settle()?;
    let key = key_whose_owners(cluster, true)?;
    cluster.hang_syncs("west-1")?;
    cluster.client("west-1").add(&key, "pen", 1)?.json()?;
    cluster.wait_for("a row that waits for a sync", |cluster| {
        let copies = cluster.client("west-1").replicas(&format!("carts/{key}"))?;
        ensure!(copies.contains(&("west-1".into(), json!({"pen": 1}))));
        Ok(())
    })?;
    let backup = cartwheel(cluster, "backup slow --json")
        .stdout(Stdio::piped())
        .spawn()?;
    for name in cluster.names_except(&["west-1"]) {
        cluster.wait_for("a copy", |_| {
            Ok(fs::metadata(vault.join("slow").join(&name))?)
        })?;
    }
    Ok(backup)
}

/// The name of an unused cart, of which west-1 is an owner or not.
fn key_whose_owners(cluster: &Cluster, include_west_1: bool) -> Result<String> {
    loop {
        let key = rand::random::<u64>().to_string();
        let owners = cluster.client("east-1").replicas(&format!("carts/{key}"))?;
        if owners.iter().any(|(name, _)| name == "west-1") == include_west_1 {
            return Ok(key);
        }
    }
}

fn with_vault(vault: &Path) -> Result<Cluster> {
    Cluster::start(Spec {
        node_args: vec![format!("--backup-dir={}", vault.display())],
        ..spec(2)
    })
}

#[test]
fn a_guests_lines_are_in_the_backup_though_they_were_merged_between_two_copies() -> Result<()> {
    merge_between_two_copies(false)
}

mod known_issues {
    #[test]
    #[should_panic = "the backup lacks the guest's lines"]
    fn a_guests_lines_are_in_the_backup_though_they_were_merged_through_a_node_that_restarted() {
        super::merge_between_two_copies(true).unwrap();
    }
}

fn merge_between_two_copies(restarts: bool) -> Result<()> {
    let vault = tempfile::tempdir()?;
    let mut cluster = with_vault(vault.path())?;
    let (guest, shopper) = (
        key_whose_owners(&cluster, true)?,
        key_whose_owners(&cluster, false)?,
    );
    cluster
        .client("east-1")
        .add(&format!("{guest}?w=3"), "mug", 2)?
        .json()?;
    let owners = cluster
        .client("east-1")
        .replicas(&format!("carts/{guest}"))?;
    let is_owner = owners.iter().any(|(name, _)| name == "central-1");
    let via = if is_owner { "central-2" } else { "central-1" };
    let merge = |cluster: &Cluster| {
        let path = format!("/v1/carts/{shopper}/merge-from/{guest}");
        cluster.client(via).send("POST", &path, &[], &[])?.json()
    };
    let items = |cluster: &Cluster, key: &str| {
        let cart = cluster.client("east-1").cart(&format!("{key}?strict=true"));
        anyhow::Ok(cart?.json()?["items"].take())
    };

    let mut backup = begin_backup_with_a_late_copy(&mut cluster, vault.path())?;
    // Its next order would have the node hold merges back again.
    let command = Pid::from_raw(backup.id() as i32);
    if restarts {
        kill(command, Signal::SIGSTOP)?;
        cluster.kill(via)?;
        cluster.restart(via)?;
        cluster.wait_for("the merge", merge)?;
        kill(command, Signal::SIGCONT)?;
    }
    cluster.wait_for("the lines to reach the shopper", |cluster| {
        _ = merge(cluster);
        ensure!(items(cluster, &shopper)? == json!({"mug": 2}));
        Ok(())
    })?;
    cluster.mend_disk("west-1")?;
    ensure!(backup.wait()?.success() || restarts);
    cluster.wait_for("the late copy", |_| {
        Ok(fs::metadata(vault.path().join("slow/west-1"))?)
    })?;
    cluster.wait_for("the merge to end", merge)?;
    assert_eq!(items(&cluster, &guest)?, json!({}));

    cluster.kill_all(&cluster.names())?;
    for node in cluster.nodes() {
        fs::remove_dir_all(&node.data_dir)?;
        // The copy of a node that restarted was not counted.
        let salvage = if restarts { " --salvage" } else { "" };
        cartwheel(&cluster, &format!("restore{salvage} --data-dir"))
            .arg(&node.data_dir)
            .arg(vault.path().join("slow").join(&node.name))
            .text()?;
    }
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    assert_eq!(
        items(&cluster, &guest)?,
        json!({"mug": 2}),
        "the backup lacks the guest's lines"
    );
    cluster.wait_for("the merge to be repeated", merge)?;
    assert_eq!(items(&cluster, &shopper)?, json!({"mug": 2}));
    Ok(())
}

/// The restored cluster would go by the late copy, and shut the removed node out with its rows.
#[test]
fn a_backup_fails_if_a_member_is_removed_between_two_copies() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let mut cluster = with_vault(vault.path())?;
    let backup = begin_backup_with_a_late_copy(&mut cluster, vault.path())?;
    // So that the command has heard of its copy.
    std::thread::sleep(Duration::from_secs(1));
    cluster.kill("central-2")?;
    cluster.wait_for("the removal", |cluster| {
        cartwheel(cluster, "remove central-2 --yes --no-wait").text()
    })?;
    cluster.mend_disk("west-1")?;
    cluster.wait_for("a copy", |_| {
        Ok(fs::metadata(vault.path().join("slow/west-1"))?)
    })?;
    let said: Value = serde_json::from_slice(&backup.wait_with_output()?.stdout)?;
    assert_eq!(said["coverage"]["covers"], "some_writes", "{said}");
    Ok(())
}

#[test]
fn a_node_that_has_made_its_copy_leaves_only_once_all_have() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let mut cluster = with_vault(vault.path())?;
    let mut client = cluster.client("east-1");
    for key in 0..50 {
        client.add(&key.to_string(), "mug", 1)?.json()?;
    }
    cluster.settle()?;
    let mut order = |method, path: &str| {
        let response = client.send(method, &format!("/v1/admin/{path}"), &[], &[]);
        response?.json()
    };
    order("POST", "backups")?;
    cluster.wait_for("a copy", |_| {
        order("PUT", "backups/slow")?;
        Ok(fs::metadata(vault.path().join("slow/east-2"))?)
    })?;
    order("POST", "members/east-2/leave")?;
    for _ in 0..20 {
        order("PUT", "backups/slow")?;
        std::thread::sleep(Duration::from_millis(500));
        ensure!(
            cluster.client("east-2").get("/v1/admin/status").is_ok(),
            "it has left"
        );
    }
    order("PUT", "backups/slow/made")?;
    ensure!(cluster.expect_departure("east-2")?.success());
    Ok(())
}

/// It may have the end of a merge whose beginning no other copy has.
#[test]
fn a_copy_that_was_made_after_the_backup_gave_up_on_it_is_not_restored() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let mut cluster = with_vault(vault.path())?;
    let mut backup = begin_backup_with_a_late_copy(&mut cluster, vault.path())?;
    cluster.cut_off(&["west-1"])?;
    backup.wait()?;
    cluster.heal()?;
    cluster.mend_disk("west-1")?;
    let copy = vault.path().join("slow/west-1");
    cluster.wait_for("the copy", |_| Ok(fs::metadata(&copy)?))?;
    let mut restore = cartwheel(&cluster, "restore --data-dir");
    restore.arg(vault.path().join("restored")).arg(copy);
    expect_in(&restore.complaint()?, "did not count");
    Ok(())
}

#[test]
fn a_backup_that_another_has_overtaken_does_not_begin_again() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let cluster = with_vault(vault.path())?;
    let states = |name: &str| {
        let path = format!("/v1/admin/backups/{name}");
        let said = cluster
            .client("east-1")
            .send("PUT", &path, &[], &[])?
            .json()?;
        let nodes = said["nodes"].as_array().into_iter().flatten();
        anyhow::Ok(Vec::from_iter(
            nodes.map(|it| it["outcome"]["state"].clone()),
        ))
    };
    for name in ["first", "second"] {
        wait_for("the copies", spec(2).patience, || {
            ensure!(states(name)? == ["saved"; 6]);
            Ok(())
        })?;
    }
    assert!(states("first")?.iter().all(|state| state == "failed"));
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

/// An earlier build's command never says that the copies are made.
#[test]
fn a_copy_that_no_command_means_to_count_is_restored() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let mut cluster = with_vault(vault.path())?;
    let copy = vault.path().join("plain/east-1");
    cluster
        .client("east-1")
        .send("PUT", "/v1/admin/backups/plain", &[], &[])?
        .json()?;
    cluster.wait_for("the copy", |_| Ok(fs::metadata(&copy)?))?;
    let mut restore = cartwheel(&cluster, "restore --data-dir");
    restore
        .arg(vault.path().join("restored"))
        .arg(copy)
        .text()
        .map(drop)
}

#[test]
fn a_backup_that_is_abandoned_fails_no_merge() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.settle()?;
    let mut client = cluster.client("east-1");
    client.add("guest", "mug", 1)?.json()?;
    client.send("POST", "/v1/admin/backups", &[], &[])?.json()?;
    let merged = client.send("POST", "/v1/carts/ada/merge-from/guest", &[], &[])?;
    merged.json().map(drop)
}

#[test]
fn a_hold_that_has_lapsed_is_not_mended_by_another_backups_start() -> Result<()> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    let order = |method, path: &str| {
        let path = format!("/v1/admin/backups{path}");
        anyhow::Ok(
            cluster
                .client("east-1")
                .send(method, &path, &[], &[])?
                .json()?["nodes"][0]["outcome"]
                .take(),
        )
    };
    order("POST", "")?;
    order("PUT", "/first")?;
    std::thread::sleep(Duration::from_secs(5));
    order("POST", "")?;
    let held_back = wait_for("the copy", spec(1).patience, || {
        order("PUT", "/first/made")?["held_back"]
            .as_bool()
            .context("it is not saved")
    })?;
    assert!(!held_back);
    Ok(())
}
