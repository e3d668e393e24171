//! Backups that are taken under load while things go wrong hold what they say, in a restored cluster of another size.

use std::fs;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use serde_json::{Value, json};

use crate::{Run, back_up_all_but, cartwheel, expect_in, spec};

/// A cart that was saved with one mug in it.
#[derive(Clone)]
struct Saved {
    key: String,
    is_degraded: bool,
}

/// The carts that shoppers have saved so far.
#[derive(Default)]
struct Ledger(Mutex<Vec<Saved>>);

impl Ledger {
    fn saved(&self) -> Vec<Saved> {
        self.0.lock().unwrap().clone()
    }

    fn wait_for_more(&self, count: usize) -> Result<()> {
        let wanted = self.saved().len() + count;
        wait_for("more writes", spec(1).patience, || {
            ensure!(self.0.lock().unwrap().len() >= wanted);
            Ok(())
        })
    }

    /// Has four shoppers fill new carts through each client's node while `work` runs. Every write must be saved.
    fn under_load<T>(
        &self,
        prefix: &str,
        connect: impl Fn() -> Client + Sync,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let is_over = AtomicBool::new(false);
        let shop = |shopper: usize| {
            let mut client = connect();
            for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
                let key = format!("{prefix}-{shopper}-{number}");
                let is_degraded = client.add(&key, "mug", 1)?.json()?["degraded"] == true;
                self.0.lock().unwrap().push(Saved { key, is_degraded });
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let shoppers: Vec<_> = (0..4)
                .map(|shopper| scope.spawn(move || shop(shopper)))
                .collect();
            let outcome = work();
            is_over.store(true, Relaxed);
            shoppers
                .into_iter()
                .try_for_each(|shopper| shopper.join().expect("a shopper panicked"))
                .and(outcome)
        })
    }
}

/// Returns the backup's coverage, and the carts that it must hold. No disk here is old or empty, so even a backup which
/// cannot be sure of that must hold those that were not degraded, and all of them if only one node is in doubt.
fn back_up(
    cluster: &Cluster,
    vault: &Path,
    dead: &[&str],
    ledger: &Ledger,
) -> Result<(Value, Vec<Saved>)> {
    let (coverage, mut claimed) =
        back_up_all_but(cluster, &vault.join("outage"), dead, None, || {
            ledger.saved()
        })?;
    let count = |list: &str| coverage[list].as_array().map_or(0, Vec::len);
    claimed.retain(|saved| count("missing") + count("in_doubt") < 2 || !saved.is_degraded);
    ensure!(claimed.len() >= 300);
    Ok((coverage, claimed))
}

/// Destroys every node, and starts those that have a copy on it. The others are removed.
fn restore(cluster: &mut Cluster, backup: &Path, coverage: &Value) -> Result<()> {
    let running: Vec<_> = cluster
        .nodes()
        .filter(|node| node.is_running())
        .map(|node| node.name.clone())
        .collect();
    cluster.kill_all(&running)?;
    let (copied, missing): (Vec<_>, Vec<_>) = cluster
        .names()
        .into_iter()
        .partition(|name| backup.join(name).exists());
    for name in &copied {
        let data_dir = &cluster.node(name).data_dir;
        fs::remove_dir_all(data_dir)?;
        let said = cartwheel(cluster, "restore --data-dir")
            .arg(data_dir)
            .arg(backup.join(name))
            .text()?;
        if coverage["covers"] == "some_writes" {
            expect_in(&said, "This backup is incomplete");
        } else {
            expect_in(&said, "This backup holds every write");
        }
        missing.iter().for_each(|name| expect_in(&said, name));
    }
    cluster.restart_all(&copied)?;
    fs::copy(
        cluster.node("east-1").data_dir.join("cluster.toml"),
        cluster.cluster_file(),
    )?;
    missing.iter().try_for_each(|name| cluster.remove(name))
}

fn expect_mugs(cluster: &Cluster, carts: &[Saved]) -> Result<()> {
    let mut client = cluster.client("central-1");
    for Saved { key, .. } in carts {
        assert_eq!(
            client.cart(&format!("{key}?strict=true"))?.json()?["items"],
            json!({"mug": 1}),
            "{key}"
        );
    }
    Ok(())
}

fn start(vault: &Path) -> Result<Cluster> {
    Cluster::start(Spec {
        node_args: vec![format!("--backup-dir={}", vault.display())],
        ..spec(2)
    })
}

#[test]
fn a_backup_taken_with_a_node_dead_and_the_ring_changing_restores_into_a_smaller_cluster()
-> Result<()> {
    let coverage = back_up_and_restore_after_restarting("west-1")?;
    assert_eq!(coverage["covers"], "writes_not_degraded");
    Ok(())
}

/// It shares partitions with the dead node, and nothing shows that its disk is not an old one.
#[test]
fn a_backup_that_depends_on_a_restarted_node_says_so_and_restores_all_the_same() -> Result<()> {
    let coverage = back_up_and_restore_after_restarting("central-2")?;
    let is_behind =
        (coverage["catching_up"].as_array().into_iter().flatten()).any(|name| name == "central-2");
    assert_eq!(coverage["covers"] == "some_writes", is_behind, "{coverage}");
    Ok(())
}

fn has_hints_and_moves(cluster: &Cluster) -> Result<()> {
    let work = cluster.client("east-1").get("/v1/admin/overview")?.json()?["work"].take();
    let has = |kind: &str| {
        (work.as_array().into_iter().flatten()).any(|it| it["kind"] == kind && it["left"] != 0)
    };
    ensure!(has("hints") && has("moving_out"), "{work}");
    Ok(())
}

/// A joiner takes a sixth of it from each of two nodes, and at 8 KiB a second needs two minutes for that.
fn load_ballast(cluster: &Cluster) -> Result<()> {
    let mut client = cluster.client("east-1");
    (0..600).try_for_each(|number| {
        let saved = client.put(&format!("ballast-{number}"), &Value::Null, &[7; 10_000])?;
        saved.json().map(drop)
    })
}

/// Returns the backup's coverage.
fn back_up_and_restore_after_restarting(restarted: &str) -> Result<Value> {
    let (vault, ledger) = (tempfile::tempdir()?, Ledger::default());
    let mut cluster = start(vault.path())?;
    load_ballast(&cluster)?;
    let address = cluster.node("east-1").http_addr;
    let connect = || Client::new(address);
    let (coverage, mut claimed) = ledger.under_load("old", connect, || {
        ledger.wait_for_more(600)?;
        cartwheel(&cluster, "pacing --floor 8KiB --ceiling 8KiB").text()?;
        cluster.kill(restarted)?;
        ledger.wait_for_more(600)?;
        cluster.restart(restarted)?;
        // Rows move at their receiver's pace, and that order was for the nodes that ran then.
        let slowly = ["CARTWHEEL_PACE_FLOOR=8192", "CARTWHEEL_PACE_CEILING=8192"];
        cluster.join_with("west", &slowly)?;
        cluster.kill("west-2")?;
        cluster.wait_for("hints and moves", has_hints_and_moves)?;
        let backup = back_up(&cluster, vault.path(), &["west-2"], &ledger)?;
        cluster.wait_for("both to have outlasted the backup", has_hints_and_moves)?;
        Ok(backup)
    })?;
    assert_eq!(coverage["missing"], json!(["west-2"]));
    assert_eq!(coverage["in_doubt"], json!([]));

    restore(&mut cluster, &vault.path().join("outage"), &coverage)?;
    let after = Ledger::default();
    after.under_load("new", connect, || {
        ["east-2", "central-2", "west-1"]
            .into_iter()
            .try_for_each(|name| cluster.leave(name))?;
        after.wait_for_more(300)
    })?;
    cluster.settle()?;
    assert_eq!(cluster.names().len(), 3);
    claimed.extend(after.saved());
    expect_mugs(&cluster, &claimed)?;
    Ok(coverage)
}

#[test]
fn a_backup_taken_with_a_data_center_dead_restores_into_a_larger_cluster() -> Result<()> {
    let (vault, ledger) = (tempfile::tempdir()?, Ledger::default());
    let mut cluster = start(vault.path())?;
    let address = cluster.node("east-1").http_addr;
    let connect = || Client::new(address);
    let (coverage, mut claimed) = ledger.under_load("old", connect, || {
        ledger.wait_for_more(400)?;
        cluster.kill_all(&["west-1", "west-2"])?;
        ledger.wait_for_more(400)?;
        back_up(&cluster, vault.path(), &["west-1", "west-2"], &ledger)
    })?;
    assert_eq!(
        (&coverage["covers"], &coverage["missing"]),
        (&json!("writes_not_degraded"), &json!(["west-1", "west-2"]))
    );

    restore(&mut cluster, &vault.path().join("outage"), &coverage)?;
    let after = Ledger::default();
    after.under_load("new", connect, || {
        ["west", "west", "east", "central"]
            .into_iter()
            .try_for_each(|dc| cluster.join(dc).map(drop))?;
        after.wait_for_more(300)
    })?;
    cluster.settle()?;
    assert_eq!(cluster.names().len(), 8);
    claimed.extend(after.saved());
    expect_mugs(&cluster, &claimed)
}
