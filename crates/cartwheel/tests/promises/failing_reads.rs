//! Devices whose reads fail or give wrong bytes, for a while or for good.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::{LONG_ENOUGH, NO_CONTEXT, each_cart, expect_on_all_owners, keys, spec, versions};

const CARTS: usize = 500;

/// Too large to be taken back at once.
fn siblings() -> [String; 3] {
    ["a", "b", "c"].map(|letter| letter.repeat(40_000))
}

fn alone() -> Spec {
    Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    }
}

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
    for value in siblings() {
        east.put(
            &format!("note?w={}", cluster.n()),
            NO_CONTEXT,
            value.as_bytes(),
        )?
        .json()?;
    }
    let names = cluster.names();
    names.iter().try_for_each(|name| cluster.rig_reads(name))?;
    cluster.kill_all(&names)?;
    cluster.restart_all(&names)?;
    cluster.settle()?;
    Ok(cluster)
}

/// A table, and the offset in it.
fn place_of_a_row(cluster: &Cluster, name: &str) -> Result<(PathBuf, u64)> {
    let find = |(path, _): (PathBuf, u64)| {
        let is_a_row = |bytes: &[u8]| bytes == b"key-250";
        path.extension().filter(|it| *it == "sst")?;
        let at = fs::read(&path).ok()?.windows(7).position(is_a_row)?;
        Some((path, at as u64))
    };
    (cluster.files(name)?.into_iter().find_map(find)).context("no table")
}

/// Makes a page of rows unreadable.
fn spoil_a_sector(cluster: &mut Cluster, name: &str) -> Result<()> {
    let (table, at) = place_of_a_row(cluster, name)?;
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
    let mut cluster = filled(alone())?;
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
    write_over_the_log(&mut cluster, "east-1")?;
    spoil_a_sector(&mut cluster, "east-1")?;
    wait_for_log(&mut cluster, "east-1", "kept until the node has caught up")?;
    cluster.settle()?;
    expect_on_all_owners(&mut cluster, each_cart(keys(CARTS), json!({"mug": 1})))?;
    wait_until_no_original_is_left(&mut cluster, "east-1")
}

fn wait_until_no_original_is_left(cluster: &mut Cluster, name: &str) -> Result<()> {
    cluster.wait_for("the original to be deleted", |cluster| {
        let files = cluster.files(name)?;
        ensure!(!(files.iter()).any(|(path, _)| path.to_string_lossy().contains(".unread-")));
        Ok(())
    })
}

fn expect_all_that_was_saved(cluster: &mut Cluster) -> Result<()> {
    cluster.settle()?;
    expect_on_all_owners(cluster, each_cart(keys(CARTS), json!({"mug": 1})))?;
    let note = versions(&siblings().each_ref().map(String::as_str));
    expect_on_all_owners(cluster, [("objects/note".into(), note)])
}

/// Otherwise a salvage finds the rows of a bad table there.
fn write_over_the_log(cluster: &mut Cluster, name: &str) -> Result<()> {
    for _ in 0..2 {
        for number in 0..50 {
            let mut client = cluster.client(name);
            client.add(&format!("other-{number}"), "pen", 1)?.json()?;
        }
        cluster.kill(name)?;
        cluster.restart(name)?;
        cluster.settle()?;
    }
    Ok(())
}

#[test]
fn the_only_copy_is_taken_back_from_a_table_that_gave_wrong_bytes_for_a_while() -> Result<()> {
    let mut cluster = filled(alone())?;
    write_over_the_log(&mut cluster, "east-1")?;
    let (table, at) = place_of_a_row(&cluster, "east-1")?;
    cluster.garble_reads("east-1", Some((&table, at)))?;
    wait_for_log(&mut cluster, "east-1", "the disk is open again")?;
    cluster.kill("east-1")?;
    cluster.restart("east-1")?;
    cluster.settle()?;
    cluster.client("east-1").add("later", "pen", 1)?.json()?;

    cluster.mend_disk("east-1")?;
    wait_until_no_original_is_left(&mut cluster, "east-1")?;
    cluster.kill("east-1")?;
    cluster.restart("east-1")?;
    expect_all_that_was_saved(&mut cluster)?;
    expect_on_all_owners(&mut cluster, [("carts/later".into(), json!({"pen": 1}))])
}

/// An error would do.
#[test]
fn a_lone_node_shows_no_cart_as_empty_while_its_row_reads_wrong() -> Result<()> {
    let mut cluster = filled(alone())?;
    write_over_the_log(&mut cluster, "east-1")?;
    let (table, at) = place_of_a_row(&cluster, "east-1")?;
    cluster.garble_reads("east-1", Some((&table, at)))?;
    wait_for_log(&mut cluster, "east-1", "the disk is open again")?;
    cluster.settle()?;
    // Each refusal takes a moment.
    std::thread::scope(|scope| {
        for some in keys(CARTS)
            .collect::<Vec<_>>()
            .chunks(10)
            .map(<[_]>::to_vec)
        {
            let mut client = cluster.client("east-1");
            scope.spawn(move || {
                for key in some {
                    let answer = client.cart(&format!("{key}?strict=true")).unwrap();
                    assert!(
                        answer.status != 200 || answer.json().unwrap().to_string().contains("mug"),
                        "a saved cart was shown as empty"
                    );
                }
            });
        }
    });

    // The operator gives the rows up.
    for (path, _) in cluster.files("east-1")? {
        let is_original = |it: &&Path| {
            it.extension()
                .is_some_and(|it| it.to_string_lossy().starts_with("unread-"))
        };
        if let Some(original) = path.ancestors().find(is_original) {
            _ = fs::remove_dir_all(original);
        }
    }
    cluster.wait_for("a read", |cluster| {
        cluster.client("east-1").cart("key-0?strict=true")?.json()
    })?;
    Ok(())
}

/// A lone node that has been stopped, and the table that has one of its rows.
fn lone_node_and_its_table() -> Result<(Cluster, PathBuf)> {
    stopped_with_its_table(alone())
}

fn stopped_with_its_table(spec: Spec) -> Result<(Cluster, PathBuf)> {
    let mut cluster = filled(spec)?;
    write_over_the_log(&mut cluster, "east-1")?;
    for name in &cluster.names()[1..] {
        cluster.kill(name)?;
        cluster.remove(name)?;
        cluster.settle()?;
    }
    let (table, _) = place_of_a_row(&cluster, "east-1")?;
    cluster.kill("east-1")?;
    Ok((cluster, table))
}

#[test]
fn a_lone_node_that_lacks_a_table_refuses_reads_until_that_is_put_back() -> Result<()> {
    let (mut cluster, table) = lone_node_and_its_table()?;
    let bytes = fs::read(&table)?;
    fs::remove_file(&table)?;
    cluster.restart("east-1")?;
    wait_for_log(&mut cluster, "east-1", "salvaged the disk")?;
    cluster.settle()?;
    let answer = cluster.client("east-1").cart("key-0?strict=true")?;
    assert_eq!(answer.status, 503);

    let mut folders = fs::read_dir(&cluster.node("east-1").data_dir)?.flatten();
    let original = folders.find(|it| it.file_name().to_string_lossy().contains("unread-"));
    let name = table.file_name().context("no name")?;
    fs::write(original.context("no original")?.path().join(name), bytes)?;
    cluster.wait_for("a read", |cluster| {
        cluster.client("east-1").cart("key-0?strict=true")?.json()
    })?;
    expect_all_that_was_saved(&mut cluster)
}

/// A second node joins a lone one that lacks a table. The table is put back in the end.
fn join_a_node_with_holes(replicas_per_dc: usize) -> Result<()> {
    let (mut cluster, table) = stopped_with_its_table(Spec {
        replicas_per_dc,
        nodes_per_dc: replicas_per_dc,
        ..alone()
    })?;
    let bytes = fs::read(&table)?;
    fs::remove_file(&table)?;
    cluster.restart("east-1")?;
    wait_for_log(&mut cluster, "east-1", "salvaged the disk")?;
    // It cannot settle with fewer than N members.
    if replicas_per_dc == 1 {
        cluster.settle()?;
    }
    cluster.join("east")?;
    std::thread::sleep(2 * LONG_ENOUGH);
    let is_shown_as_empty = |key: String| {
        let answer = cluster.client("east-1").cart(&format!("{key}?strict=true"));
        answer.is_ok_and(|it| it.status == 200 && !it.json().unwrap().to_string().contains("mug"))
    };
    // Each refusal takes a moment.
    let any_is_empty = std::thread::scope(|scope| {
        let reads = Vec::from_iter(keys(30).map(|key| scope.spawn(|| is_shown_as_empty(key))));
        reads.into_iter().any(|read| read.join().unwrap())
    });
    assert!(!any_is_empty, "a saved cart was shown as empty");
    let mut east = cluster.client("east-1");
    for key in keys(10) {
        east.add(&format!("later-{key}"), "pen", 1)?.json()?;
    }

    let mut folders = fs::read_dir(&cluster.node("east-1").data_dir)?.flatten();
    let original = folders.find(|it| it.file_name().to_string_lossy().contains("unread-"));
    let name = table.file_name().context("no name")?;
    fs::write(original.context("no original")?.path().join(name), bytes)?;
    wait_until_no_original_is_left(&mut cluster, "east-1")?;
    cluster.settle()?;
    expect_all_that_was_saved(&mut cluster)
}

#[test]
fn a_new_sole_owner_does_not_vote_with_what_a_node_with_holes_gave_it() -> Result<()> {
    join_a_node_with_holes(1)
}

#[test]
fn a_second_owner_does_not_hide_the_holes_of_the_first() -> Result<()> {
    join_a_node_with_holes(2)
}

#[test]
fn owners_that_all_lack_a_table_say_so_and_serve_no_reads_until_an_operator_acts() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    let (names, mut tables) = (cluster.names(), Vec::new());
    (names.iter()).try_for_each(|name| write_over_the_log(&mut cluster, name))?;
    cluster.kill_all(&names)?;
    for name in &names {
        let (table, _) = place_of_a_row(&cluster, name)?;
        tables.push((fs::read(&table)?, table.clone()));
        fs::remove_file(table)?;
    }
    cluster.restart_all(&names)?;
    let addr = cluster.node("east-1").http_addr.to_string();
    let cartwheel = |words: &[&str]| -> Result<String> {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_cartwheel"));
        Ok(String::from_utf8(
            command.args(words).args(["--addr", &addr]).output()?.stdout,
        )?)
    };
    cluster.wait_for("every owner to find that all have holes", |cluster| {
        for name in &names {
            let status = cluster.client(name).status()?;
            ensure!(status["holed_partitions"] != 0);
            ensure!(status["holed_partitions"] == status["backlog"]["catching_up"]);
        }
        Ok(())
    })?;
    assert!(cartwheel(&["status"])?.contains("Failing. Reads are refused"));
    assert_eq!(cluster.client("east-1").cart("key-250")?.status, 503);

    // One of the three tables is found, and the others are given up.
    let (bytes, table) = &tables[0];
    let mut folders = fs::read_dir(&cluster.node(&names[0]).data_dir)?.flatten();
    let original = folders.find(|it| it.file_name().to_string_lossy().contains("unread-"));
    let name = table.file_name().context("no name")?;
    fs::write(original.context("no original")?.path().join(name), bytes)?;
    wait_until_no_original_is_left(&mut cluster, &names[0])?;
    assert!(cartwheel(&["repair", "--accept-loss"])?.contains("west-1 gave up"));
    expect_all_that_was_saved(&mut cluster)?;
    assert!(cartwheel(&["repair", "--accept-loss"])?.contains("nothing was given up"));
    wait_until_no_original_is_left(&mut cluster, &names[1])
}

#[test]
fn the_backup_of_a_lone_node_that_lacks_rows_is_called_incomplete() -> Result<()> {
    let (mut cluster, table) = lone_node_and_its_table()?;
    fs::File::options().write(true).open(&table)?.set_len(100)?;
    cluster.restart("east-1")?;
    wait_for_log(&mut cluster, "east-1", "salvaged the disk")?;
    cluster.settle()?;
    let backup = std::process::Command::new(env!("CARGO_BIN_EXE_cartwheel"))
        .args(["backup", "holes", "--addr"])
        .arg(cluster.node("east-1").http_addr.to_string())
        .output()?;
    let said = String::from_utf8(backup.stdout)?;
    assert!(
        !backup.status.success() && said.contains("is incomplete"),
        "{said}"
    );
    Ok(())
}

#[test]
fn a_sector_that_was_given_up_is_taken_back_when_the_other_owners_have_lost_theirs() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    write_over_the_log(&mut cluster, "east-1")?;
    spoil_a_sector(&mut cluster, "east-1")?;
    wait_for_log(&mut cluster, "east-1", "salvaging")?;
    let others = ["central-1", "west-1"];
    cluster.kill_all(&others)?;
    wait_for_log(&mut cluster, "east-1", "kept until the node has caught up")?;
    cluster.mend_disk("east-1")?;
    others.iter().try_for_each(|name| cluster.wipe(name))?;
    cluster.restart_all(&others)?;
    expect_all_that_was_saved(&mut cluster)
}

#[test]
fn a_node_that_starts_on_a_disk_it_cannot_read_serves_from_the_other_owners() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    cluster.kill("east-1")?;
    cluster.fail_reads("east-1", None)?;
    cluster.restart("east-1")?;
    let cart = cluster.wait_for("a strict read", |cluster| {
        cluster.client("east-1").cart("key-0?strict=true")?.json()
    })?;
    assert!(cart.to_string().contains("mug"), "{cart}");
    cluster.client("east-1").add("later", "pen", 1)?.json()?;
    expect_all_carts_and_no_salvage(&mut cluster)?;
    expect_on_all_owners(&mut cluster, [("carts/later".into(), json!({"pen": 1}))])
}

#[test]
fn a_node_that_cannot_start_for_a_bad_sector_in_its_log_gives_it_up() -> Result<()> {
    let mut cluster = filled(spec(1))?;
    cluster.kill("east-1")?;
    let mut files = cluster.files("east-1")?.into_iter();
    let (log, _) =
        (files.find(|(path, _)| path.to_string_lossy().contains("commits-"))).context("no log")?;
    cluster.fail_reads("east-1", Some((&log, 5_000)))?;
    cluster.restart("east-1")?;
    expect_all_that_was_saved(&mut cluster)?;
    wait_until_no_original_is_left(&mut cluster, "east-1")
}

/// In a large cluster some member is always down, and those of its neighbours that restart cannot vote where it is an owner.
#[test]
fn a_bad_sector_does_not_wait_for_votes_in_other_partitions() -> Result<()> {
    let mut cluster = filled(spec(2))?;
    // From now on west-1 shares partitions with both nodes in the east.
    cluster.leave("west-2")?;
    cluster.expect_departure("west-2")?;
    cluster.settle()?;
    let owners = cluster.owners("carts/key-250")?;
    let (spoiled, dead) = match owners.iter().any(|owner| owner == "east-1") {
        true => ("east-1", "east-2"),
        false => ("east-2", "east-1"),
    };
    cluster.kill_all(&[dead, "west-1"])?;
    cluster.restart("west-1")?;
    cluster.wait_for("west-1 to vote wherever it can", |cluster| {
        let said = (cluster
            .client(spoiled)
            .send("POST", "/v1/admin/backups", &[], &[])?)
        .json()?;
        let nodes = said["nodes"].as_array().context("no nodes")?;
        let votes = |name: &str| -> Result<HashSet<_>> {
            let node = nodes
                .iter()
                .find(|it| it["node"] == name)
                .context("silent")?;
            Ok(node["outcome"]["votes_in"]
                .as_array()
                .context("no votes")?
                .iter()
                .collect())
        };
        ensure!(votes(spoiled)?.is_subset(&votes("west-1")?));
        Ok(())
    })?;
    spoil_a_sector(&mut cluster, spoiled)?;
    wait_for_log(&mut cluster, spoiled, "kept until the node has caught up")?;
    wait_until_no_original_is_left(&mut cluster, spoiled)
}

/// The open bugs of `docs/known-issues.md` in devices that cannot be read. Each test is expected to fail.
mod known_issues {
    use super::*;

    /// A test that is expected to panic cannot return an error. This panic has none of the expected words.
    fn run(test: impl FnOnce() -> Result<()>) {
        test().expect("the set-up failed");
    }

    /// Two of the three disks are sound, and every node is in reach.
    #[test]
    #[should_panic = "the two owners wait for each other"]
    fn an_owner_that_has_restarted_comes_to_vote_although_another_has_a_bad_sector() {
        run(|| {
            let mut cluster = filled(spec(1))?;
            cluster.kill("west-1")?;
            spoil_a_sector(&mut cluster, "east-1")?;
            wait_for_log(&mut cluster, "east-1", "gives up none of it")?;
            cluster.restart("west-1")?;
            std::thread::sleep(2 * LONG_ENOUGH);
            let answer = cluster.client("central-1").cart("key-0?strict=true")?;
            assert_eq!(answer.status, 200, "the two owners wait for each other");
            Ok(())
        });
    }
}
