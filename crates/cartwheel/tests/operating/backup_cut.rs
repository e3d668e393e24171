//! A backup is the cluster as one power cut would have left it, whatever moves meanwhile and whoever is late.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cartwheel_harness::{Cluster, Spec, wait_for};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Run, back_up_all_but, cartwheel, expect_in, spec};

/// Six nodes that share a backup directory. East-1 leads every backup.
struct Shop {
    cluster: Cluster,
    vault: TempDir,
}

impl Shop {
    fn open() -> Result<Self> {
        let vault = tempfile::tempdir()?;
        let cluster = Cluster::start(Spec {
            node_args: vec![format!("--backup-dir={}", vault.path().display())],
            ..spec(2)
        })?;
        Ok(Self { cluster, vault })
    }

    fn order(&self, method: &str, path: &str, body: &str) -> Result<Value> {
        let (mut client, path) = (self.cluster.client("east-1"), format!("/v1/admin/{path}"));
        let headers = [("content-type", "application/json")];
        client
            .send(method, &path, &headers, body.as_bytes())?
            .json()
    }

    fn delay_orders_to(&self, names: &[String], delay_ms: u64) -> Result<()> {
        let links = names
            .iter()
            .map(|to| json!({"to": to, "delay_ms": delay_ms}));
        let body = json!({"links": Vec::from_iter(links)}).to_string();
        self.order("PUT", "links", &body).map(drop)
    }

    /// Puts a mug into some carts, and returns their names.
    fn fill(&self) -> Result<Vec<String>> {
        let keys = Vec::from_iter((0..50).map(|key| key.to_string()));
        for key in &keys {
            self.cluster.client("east-1").add(key, "mug", 1)?.json()?;
        }
        Ok(keys)
    }

    fn cut_all(&self) -> Result<Value> {
        wait_for("a cut of every node", spec(2).patience, || {
            let cut = self.order("POST", "cuts", &self.cluster.names().join("\n"))?;
            ensure!(cut["members"]["unreachable"] == json!([]));
            Ok(cut)
        })
    }

    /// Has the nodes copy a cut as the backup `taken`, and returns those that could.
    fn copy(&self, cut: &Value) -> Result<Vec<String>> {
        wait_for("the copies", spec(2).patience, || {
            let said = self.order("PUT", &format!("backups/taken?cut={}", cut["cut"]), "")?;
            let nodes = said["nodes"].as_array().context("no nodes")?;
            ensure!(said["unreachable"] == json!([]));
            ensure!(nodes.iter().all(|it| it["outcome"]["state"] != "running"));
            Ok(self.copied())
        })
    }

    /// Returns the coverage of the backup `taken`.
    fn back_up_all_but(&self, absent: &str, slow: Option<&String>) -> Result<Value> {
        let folder = self.vault.path().join("taken");
        Ok(back_up_all_but(&self.cluster, &folder, &[absent], slow, || ())?.0)
    }

    fn copy_of(&self, node: &str) -> PathBuf {
        self.vault.path().join("taken").join(node)
    }

    fn copied(&self) -> Vec<String> {
        let names = self.cluster.names().into_iter();
        names.filter(|it| self.copy_of(it).exists()).collect()
    }

    /// Destroys the cluster, and starts it on the backup `taken`. Nodes with no copy stay down.
    fn restore(&mut self) -> Result<()> {
        let mut running = self.cluster.names();
        running.retain(|it| self.cluster.node(it).is_running());
        self.cluster.kill_all(&running)?;
        for name in self.copied() {
            let data_dir = &self.cluster.node(&name).data_dir;
            fs::remove_dir_all(data_dir)?;
            let mut restore = cartwheel(&self.cluster, "restore --data-dir");
            restore.arg(data_dir).arg(self.copy_of(&name)).text()?;
        }
        self.cluster.restart_all(&self.copied())?;
        for name in self.cluster.names_except(&self.copied()) {
            self.cluster.remove(&name)?;
        }
        self.cluster.settle()
    }

    /// The name of an unused cart, of which east-1 is an owner or not.
    fn new_key(&self, is_the_leaders: bool) -> Result<String> {
        loop {
            let key = rand::random::<u64>().to_string();
            let owners = self
                .cluster
                .client("west-1")
                .replicas(&format!("carts/{key}"))?;
            if owners.iter().any(|(name, _)| name == "east-1") == is_the_leaders {
                return Ok(key);
            }
        }
    }

    fn has_mug(&self, key: &str) -> Result<bool> {
        let cart = self
            .cluster
            .client("east-1")
            .cart(&format!("{key}?strict=true"));
        Ok(cart?.json()?["items"]["mug"] == 1)
    }
}

/// The owners of the carts hear of the backup well after the owners of the lists.
#[test]
fn what_moves_from_one_cart_to_another_during_a_backup_is_in_one_of_them() -> Result<()> {
    let mut shop = Shop::open()?;
    let mut waiting = Vec::new();
    for _ in 0..400 {
        let (cart, list) = (shop.new_key(false)?, shop.new_key(true)?);
        shop.cluster
            .client("west-1")
            .add(&format!("{cart}?w=3"), "mug", 1)?
            .json()?;
        waiting.push((cart, list));
    }
    let late = shop.cluster.owners(&format!("carts/{}", waiting[0].0))?;
    shop.delay_orders_to(&late, 200)?;

    let (queue, is_over) = (Mutex::new(waiting.iter()), AtomicBool::new(false));
    let next = || (queue.lock().unwrap().next()).filter(|_| !is_over.load(Relaxed));
    let move_mugs = |by_merging: bool| {
        let mut client = shop.cluster.client(&late[0]);
        while let Some((cart, list)) = next() {
            if by_merging {
                // One that is refused moves nothing.
                client.send(
                    "POST",
                    &format!("/v1/carts/{list}/merge-from/{cart}"),
                    &[],
                    &[],
                )?;
            } else {
                let context = client.cart(cart)?.json()?["context"].take();
                client.add(list, "mug", 1)?.json()?;
                client
                    .change(cart, &context, json!({"op": "remove", "item": "mug"}))?
                    .json()?;
            }
            thread::sleep(Duration::from_millis(20));
        }
        anyhow::Ok(())
    };
    thread::scope(|threads| {
        let movers = [true, false, true, false].map(|it| threads.spawn(move || move_mugs(it)));
        let backup = cartwheel(&shop.cluster, "backup taken").text();
        is_over.store(true, Relaxed);
        (movers.into_iter())
            .try_for_each(|it| it.join().expect("a mover panicked"))
            .and(backup)
    })?;

    shop.restore()?;
    let mut moved = 0;
    for (cart, list) in &waiting {
        let has_moved = shop.has_mug(list)?;
        assert!(has_moved || shop.has_mug(cart)?, "a mug is in neither cart");
        moved += usize::from(has_moved);
    }
    assert!(moved > 0, "the backup is from before any move");
    Ok(())
}

#[test]
fn a_copy_ends_at_its_cut_whatever_happens_before_it_is_made() -> Result<()> {
    let mut shop = Shop::open()?;
    let keys = shop.fill()?;
    let members = shop.cluster.names();
    let cut = shop.cut_all()?;
    // Some rows go to three owners that have no part in the backup, and the old owners delete them.
    let mut joiners = Vec::new();
    for dc in ["east", "central", "west"] {
        joiners.push(shop.cluster.join(dc)?);
    }
    shop.cluster.settle()?;
    shop.cluster
        .client("east-1")
        .add("later?w=3", "mug", 1)?
        .json()?;
    assert_eq!(shop.copy(&cut)?, members);
    for name in &joiners {
        shop.cluster.leave(name)?;
    }
    for name in &joiners {
        shop.cluster.expect_departure(name)?;
    }

    shop.restore()?;
    for key in &keys {
        assert!(shop.has_mug(key)?, "{key}");
    }
    assert!(!shop.has_mug("later")?);
    Ok(())
}

/// Its disk may by then have the end of a move whose beginning no other copy has.
#[test]
fn a_node_that_hears_of_the_cut_late_makes_no_copy_and_fails_nothing() -> Result<()> {
    let shop = Shop::open()?;
    shop.delay_orders_to(&["west-1".into()], 900)?;
    let coverage = shop.back_up_all_but("west-1", None)?;
    assert_eq!(coverage["covers"], "writes_not_degraded");
    assert_eq!(coverage["missing"], json!(["west-1"]));

    // Nor does it if it is asked for one long afterwards.
    fs::remove_dir_all(shop.vault.path().join("taken"))?;
    let cut = shop.order("POST", "cuts", "east-1\nwest-1")?;
    assert_eq!(shop.copy(&cut)?, ["east-1"]);
    Ok(())
}

#[test]
fn a_backup_succeeds_with_one_owner_dead_and_another_slow() -> Result<()> {
    let mut shop = Shop::open()?;
    let key = shop.new_key(false)?;
    let owners = shop.cluster.owners(&format!("carts/{key}"))?;
    let mut keys = shop.fill()?;
    let mut client = shop.cluster.client(&owners[2]);
    client.add(&key, "mug", 1)?.json()?;
    shop.cluster.kill(&owners[0])?;
    shop.delay_orders_to(&owners[1..2], 800)?;

    let is_over = AtomicBool::new(false);
    let coverage = thread::scope(|threads| {
        let shopper = threads.spawn(|| {
            while !is_over.load(Relaxed) {
                client.add(&key, "pen", 1)?.json()?;
                thread::sleep(Duration::from_millis(20));
            }
            anyhow::Ok(())
        });
        let backup = shop.back_up_all_but(&owners[0], Some(&owners[1]));
        is_over.store(true, Relaxed);
        shopper.join().expect("the shopper panicked").and(backup)
    })?;
    assert_eq!(coverage["covers"], "writes_not_degraded");
    assert_eq!(coverage["missing"], json!([owners[0]]));

    shop.restore()?;
    keys.push(key);
    for key in &keys {
        assert!(shop.has_mug(key)?, "{key}");
    }
    Ok(())
}

#[test]
fn writes_go_on_if_the_leader_is_paused_in_a_cut_and_that_cut_is_void() -> Result<()> {
    // Only a pause that came too late is tried again. The first that is in time decides.
    for _ in 0..20 {
        if pause_the_leader_in_a_cut()? {
            return Ok(());
        }
    }
    bail!("the leader was never paused between a node's cut and the order to lift")
}

/// False, with nothing checked, if the leader may have lifted the barriers before it was paused.
fn pause_the_leader_in_a_cut() -> Result<bool> {
    // A leader waits for a silent node for longer than this.
    const IN_TIME: Duration = Duration::from_millis(300);
    let mut shop = Shop::open()?;
    let key = shop.new_key(false)?;
    let owners = shop.cluster.owners(&format!("carts/{key}"))?;
    let data_dir = shop.cluster.node(&owners[0]).data_dir.clone();
    // The leader waits for this one, which gives the time to pause it.
    let mut slow = shop.cluster.names_except(&owners);
    slow.retain(|name| name != "east-1");
    slow.truncate(1);
    shop.cluster.cut_one_way(&["east-1"], &slow)?;
    let cuts = || -> Result<Vec<_>> {
        let names = fs::read_dir(&data_dir)?.flatten().map(|it| it.file_name());
        Ok(names
            .filter(|it| it.to_string_lossy().starts_with("cut-"))
            .collect())
    };

    let mut leader = shop.cluster.client("east-1");
    let names = [&owners[..], &slow].concat().join("\n");
    let began = Instant::now();
    let cutting =
        thread::spawn(move || leader.send("POST", "/v1/admin/cuts", &[], names.as_bytes()));
    while cuts()?.is_empty() && began.elapsed() < IN_TIME {
        thread::sleep(Duration::from_millis(1));
    }
    shop.cluster.pause("east-1")?;
    if began.elapsed() >= IN_TIME {
        return Ok(false);
    }
    shop.cluster
        .client(&owners[0])
        .add(&format!("{key}?w=3"), "mug", 1)?
        .json()?;
    // Each owner has confirmed this one itself, so its barrier has lapsed.
    shop.cluster.wait_for("a write on every owner", |cluster| {
        let saved = cluster
            .client(&owners[0])
            .add(&format!("{key}?w=3"), "pen", 1)?
            .json()?;
        ensure!(saved["degraded"] == false);
        Ok(())
    })?;
    shop.cluster.resume("east-1")?;

    let cut = cutting.join().expect("the client panicked")?.json()?;
    let took_part = cut["members"]["nodes"].as_array().context("no nodes")?;
    assert!(took_part.iter().all(|it| it["node"] != owners[0]), "{cut}");
    shop.cluster.heal()?;
    assert!(!shop.copy(&cut)?.contains(&owners[0]));
    wait_for("the cut to be deleted", spec(2).patience, || {
        ensure!(cuts()?.is_empty());
        Ok(true)
    })
}

/// A copy that knew of their going would shut them out of the restored cluster, with their rows.
#[test]
fn members_that_go_between_two_copies_are_members_of_the_restored_cluster() -> Result<()> {
    let mut shop = Shop::open()?;
    let keys = shop.fill()?;
    let cut = shop.cut_all()?;
    // East-1 takes east-2's partitions only once it has synced with their other owners, so the late node must be none of those.
    // Which node of the west mirrors east-1 depends on the order in which they started.
    let owners = (shop.cluster).owners(&format!("carts/{}", shop.new_key(true)?))?;
    let late = (owners.iter().find(|it| it.starts_with("west"))).context("no owner in the west")?;
    let early = shop.cluster.names_except(&[late]);
    shop.cluster.cut_one_way(&["east-1"], &[late])?;
    wait_for("all copies but one", spec(2).patience, || {
        shop.order("PUT", &format!("backups/taken?cut={}", cut["cut"]), "")?;
        ensure!(shop.copied() == early);
        Ok(())
    })?;
    let members = shop.cluster.names();
    shop.cluster.kill("central-2")?;
    shop.order("POST", "members/central-2/remove", "")?;
    shop.order("POST", "members/east-2/leave", "")?;
    let mut west = shop.cluster.client(late);
    let mut listed = || -> Result<usize> {
        let status = west.status()?;
        Ok(status["members"].as_array().context("no members")?.len())
    };
    wait_for("the late node to see both go", spec(2).patience, || {
        ensure!(listed()? == 4);
        Ok(())
    })?;
    shop.cluster.stop("east-2")?;
    let path = format!("/v1/admin/backups/taken?cut={}", cut["cut"]);
    wait_for("the last copy", spec(2).patience, || {
        shop.cluster.client(late).send("PUT", &path, &[], &[])?;
        ensure!(shop.copied() == members);
        Ok(())
    })?;

    shop.cluster.heal()?;
    shop.restore()?;
    assert_eq!(listed()?, 6);
    for key in &keys {
        assert!(shop.has_mug(key)?, "{key}");
    }
    Ok(())
}

#[test]
fn a_node_that_dies_while_it_makes_its_copy_counts_as_missing() -> Result<()> {
    let mut shop = Shop::open()?;
    shop.cluster.rig_reads("west-1")?;
    shop.cluster.kill("west-1")?;
    shop.cluster.restart("west-1")?;
    shop.cluster.settle()?;
    let keys = shop.fill()?;
    shop.cluster.slow_file_syncs("west-1")?;
    let backup = cartwheel(&shop.cluster, "backup taken --json")
        .stdout(Stdio::piped())
        .spawn()?;
    wait_for("the copies to begin", spec(2).patience, || {
        Ok(fs::metadata(shop.vault.path().join("taken"))?)
    })?;
    shop.cluster.kill("west-1")?;

    let said: Value = serde_json::from_slice(&backup.wait_with_output()?.stdout)?;
    assert_eq!(said["coverage"]["covers"], "writes_not_degraded");
    assert_eq!(said["coverage"]["missing"], json!(["west-1"]));
    expect_in(&said["copies"]["west-1"].to_string(), "fell silent");
    shop.restore()?;
    for key in &keys {
        assert!(shop.has_mug(key)?, "{key}");
    }
    Ok(())
}

#[test]
fn a_node_whose_disk_hangs_counts_as_missing() -> Result<()> {
    let mut shop = Shop::open()?;
    let key = shop.new_key(false)?;
    let hung = shop.cluster.owners(&format!("carts/{key}"))?.remove(0);
    shop.cluster.rig_reads(&hung)?;
    shop.cluster.kill(&hung)?;
    shop.cluster.restart(&hung)?;
    shop.cluster.settle()?;
    shop.cluster.hang_syncs(&hung)?;
    shop.cluster.client(&hung).add(&key, "mug", 1)?.json()?;

    let coverage = shop.back_up_all_but(&hung, None)?;
    assert_eq!(coverage["covers"], "writes_not_degraded");
    assert_eq!(coverage["missing"], json!([hung]));
    shop.cluster.mend_disk(&hung)?;
    shop.restore()?;
    assert!(shop.has_mug(&key)?);
    Ok(())
}

#[test]
fn two_backups_at_once_are_both_made() -> Result<()> {
    let shop = Shop::open()?;
    let begin = |words| {
        cartwheel(&shop.cluster, words)
            .stdout(Stdio::null())
            .spawn()
    };
    for backup in ["backup first", "backup second"].map(begin) {
        assert!(backup?.wait()?.success());
    }
    Ok(())
}

mod known_issues {
    use super::*;

    /// It is waited for if the cut cannot do without it, as when another is late too. So one backup might not show this.
    #[test]
    #[should_panic = "a healthy node has no copy"]
    fn every_backup_has_a_copy_of_a_node_that_is_only_slow() {
        let shop = Shop::open().unwrap();
        shop.delay_orders_to(&["west-1".into()], 500).unwrap();
        for name in 0..20 {
            let backup = cartwheel(&shop.cluster, &format!("backup {name} --json")).output();
            let said: Value = serde_json::from_slice(&backup.unwrap().stdout).unwrap();
            let missing = said["coverage"]["missing"].as_array().unwrap();
            assert!(missing.is_empty(), "a healthy node has no copy: {said}");
        }
    }
}
