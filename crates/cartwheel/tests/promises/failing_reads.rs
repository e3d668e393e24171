//! Devices whose reads fail, for a while or for good.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::{LONG_ENOUGH, each_cart, expect_on_all_owners, keys, spec};

const CARTS: usize = 500;

/// Its nodes are quick to take a failing read for a bad sector. They have rigged reads, and all carts in tables.
fn filled(spec: Spec) -> Result<Cluster> {
    let node_args = [
        "--bad-sector-after=1",
        "--scrub-interval=1",
        "--scrub-rate=50000000",
    ];
    let mut cluster = Cluster::start(Spec {
        node_args: node_args.map(String::from).into(),
        ..spec
    })?;
    let mut east = cluster.client("east-1");
    for key in keys(CARTS) {
        east.add(&format!("{key}?w={}", cluster.n()), "mug", 1)?
            .json()?;
    }
    let names = cluster.names();
    names.iter().try_for_each(|name| cluster.rig_reads(name))?;
    cluster.kill_all(&names)?;
    cluster.restart_all(&names)?;
    cluster.settle()?;
    Ok(cluster)
}

/// Makes a page of rows unreadable.
fn spoil_a_sector(cluster: &mut Cluster, name: &str) -> Result<()> {
    let find = |(path, _): (PathBuf, u64)| {
        let is_a_row = |bytes: &[u8]| bytes == b"key-250";
        path.extension().filter(|it| *it == "sst")?;
        let at = fs::read(&path).ok()?.windows(7).position(is_a_row)?;
        Some((path, at as u64))
    };
    let (table, at) = (cluster.files(name)?.into_iter().find_map(find)).context("no table")?;
    cluster.fail_reads(name, Some((&table, at)))?;
    wait_for_log(cluster, name, "cannot open the disk yet")
}

fn log(cluster: &Cluster, name: &str) -> Result<String> {
    Ok(fs::read_to_string(&cluster.node(name).log)?)
}

fn wait_for_log(cluster: &mut Cluster, name: &str, words: &str) -> Result<()> {
    cluster.wait_for(words, |cluster| {
        ensure!(log(cluster, name)?.contains(words));
        Ok(())
    })
}

fn expect_all_carts_and_no_salvage(cluster: &mut Cluster) -> Result<()> {
    for name in cluster.names() {
        cluster.mend_disk(&name)?;
    }
    cluster.settle()?;
    expect_on_all_owners(cluster, each_cart(keys(CARTS), json!({"mug": 1})))?;
    for name in cluster.names() {
        ensure!(!log(cluster, &name)?.contains("salvag"), "{name} salvaged");
    }
    Ok(())
}

#[test]
fn a_node_with_the_only_copy_waits_until_its_reads_work_again() -> Result<()> {
    let mut cluster = filled(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    cluster.fail_reads("east-1", None)?;
    wait_for_log(&mut cluster, "east-1", "opened its disk again")?;
    std::thread::sleep(LONG_ENOUGH);
    cluster.kill("east-1")?;
    cluster.restart("east-1")?;
    assert_eq!(cluster.client("east-1").cart("key-0")?.status, 503);
    expect_all_carts_and_no_salvage(&mut cluster)
}

#[test]
fn a_device_that_fails_most_reads_is_not_salvaged() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    cluster.fail_reads("east-1", None)?;
    wait_for_log(&mut cluster, "east-1", "mend the device, or replace it")?;
    expect_all_carts_and_no_salvage(&mut cluster)
}

#[test]
fn two_owners_with_a_bad_sector_each_give_up_neither() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    // Until both have failed.
    cluster.pause("central-1")?;
    spoil_a_sector(&mut cluster, "east-1")?;
    spoil_a_sector(&mut cluster, "west-1")?;
    cluster.resume("central-1")?;
    std::thread::sleep(2 * LONG_ENOUGH);
    expect_all_carts_and_no_salvage(&mut cluster)
}

/// It may be on an old disk, and it cannot catch up without the sector.
#[test]
fn a_bad_sector_is_not_given_up_on_the_word_of_an_owner_that_has_restarted() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    cluster.kill("west-1")?;
    spoil_a_sector(&mut cluster, "east-1")?;
    wait_for_log(&mut cluster, "east-1", "gives up none of it")?;
    cluster.restart("west-1")?;
    std::thread::sleep(2 * LONG_ENOUGH);
    expect_all_carts_and_no_salvage(&mut cluster)
}

#[test]
fn a_bad_sector_is_given_up_if_the_other_owners_vote_and_deleted_after_catching_up() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    spoil_a_sector(&mut cluster, "east-1")?;
    wait_for_log(&mut cluster, "east-1", "kept until the node has caught up")?;
    cluster.settle()?;
    expect_on_all_owners(&mut cluster, each_cart(keys(CARTS), json!({"mug": 1})))?;
    cluster.wait_for("the original to be deleted", |cluster| {
        let files = cluster.files("east-1")?;
        ensure!(!(files.iter()).any(|(path, _)| path.to_string_lossy().contains(".unread-")));
        Ok(())
    })
}
