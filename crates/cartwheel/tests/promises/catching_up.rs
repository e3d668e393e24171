//! A node cannot tell that its disk is old, or that it ever had one. It must not speak until it
//! has compared notes.

use std::time::Instant;

use anyhow::Result;
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::{LONG_ENOUGH, NO_CONTEXT, each_cart, expect_on_all_owners, keys, spec, versions};

/// Reads round and round, and gives each status and successful answer to `judge`.
fn keep_reading(
    client: &mut Client,
    keys: &[String],
    query: &str,
    judge: impl Fn(u16, Value),
) -> Result<()> {
    let start = Instant::now();
    for key in keys
        .iter()
        .cycle()
        .take_while(|_| start.elapsed() < LONG_ENOUGH)
    {
        let answer = client.cart(&format!("{key}{query}"))?;
        judge(answer.status, answer.json().unwrap_or_default());
        std::thread::sleep(start.elapsed() / 500);
    }
    Ok(())
}

/// Leaves each cart with one cup, and west-1 down with a disk that has a mug instead, or nothing.
fn set_west_back(cluster: &mut Cluster, keys: &[String], wipe: bool) -> Result<()> {
    let mut client = cluster.client("east-1");
    keys.iter()
        .try_for_each(|key| client.add(key, "mug", 1)?.json().map(drop))?;
    expect_on_all_owners(cluster, each_cart(keys.to_vec(), json!({"mug": 1})))?;
    cluster.kill("west-1")?;
    let old = cluster.copy_disk("west-1")?;
    cluster.restart("west-1")?;
    for key in keys {
        let context = client.cart(key)?.json()?["context"].take();
        client
            .change(key, &context, json!({"op": "clear"}))?
            .json()?;
        client.add(key, "cup", 1)?.json()?;
    }
    expect_on_all_owners(cluster, each_cart(keys.to_vec(), json!({"cup": 1})))?;
    cluster.settle()?;
    cluster.kill("west-1")?;
    if wipe {
        cluster.wipe("west-1")
    } else {
        cluster.roll_back(&old)
    }
}

#[test]
fn an_old_or_empty_disk_catches_up_before_it_answers() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let all: Vec<_> = keys(200).collect();
    for (keys, wipe) in all.chunks(100).zip([false, true]) {
        set_west_back(&mut cluster, keys, wipe)?;
        cluster.restart("west-1")?;
        keep_reading(
            &mut cluster.client("west-1"),
            keys,
            "?r=1",
            |status, read| {
                assert!(
                    status == 503 || read["items"] == json!({"cup": 1}),
                    "{status} {read}"
                );
            },
        )?;
        expect_on_all_owners(&mut cluster, each_cart(keys.to_vec(), json!({"cup": 1})))?;
    }
    Ok(())
}

#[test]
fn a_node_that_restarts_alone_takes_writes_and_serves_no_reads() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let keys: Vec<_> = keys(10).collect();
    set_west_back(&mut cluster, &keys, false)?;
    cluster.cut_off(&["west-1"])?;
    cluster.restart("west-1")?;

    let mut west = cluster.client("west-1");
    // Its old disk must not make it hand out the names of units that it has handed out before.
    keys.iter()
        .try_for_each(|key| west.add(&format!("{key}?w=1"), "mug", 5)?.json().map(drop))?;
    keep_reading(&mut west, &keys, "?r=1", |status, read| {
        assert_eq!(status, 503, "{read}")
    })?;
    cluster.heal()?;
    expect_on_all_owners(&mut cluster, each_cart(keys, json!({"cup": 1, "mug": 5})))
}

#[test]
fn a_wiped_owner_does_not_vote_until_it_has_heard_from_enough_others() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let keys: Vec<_> = keys(10).collect();
    cluster.kill("west-1")?;
    for key in &keys {
        assert_eq!(
            cluster.client("east-1").add(key, "mug", 1)?.json()?["degraded"],
            false
        );
    }

    // The writes are now on central-1 alone. The other two make up a quorum that knows nothing.
    cluster.kill_all(&["east-1", "central-1"])?;
    cluster.wipe("east-1")?;
    cluster.restart_all(&["east-1", "west-1"])?;
    keep_reading(&mut cluster.client("east-1"), &keys, "", |status, read| {
        assert!(status == 503 || read["degraded"] == true, "{status} {read}");
    })?;

    cluster.restart("central-1")?;
    cluster.settle()?;
    for key in &keys {
        assert_eq!(
            cluster
                .client("east-1")
                .cart(&format!("{key}?strict=true"))?
                .json()?["items"],
            json!({"mug": 1})
        );
    }
    Ok(())
}

#[test]
fn a_delete_outlasts_a_late_hint_and_an_old_disk() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let paths =
        |contents: Value| keys(20).map(move |key| (format!("objects/{key}"), contents.clone()));
    let mut client = cluster.client("east-1");

    // The first version is saved by two nodes, as a hint wherever they are not owners.
    let sleepers = ["east-1", "west-2"];
    cluster.kill_all(&cluster.names_except(&sleepers))?;
    keys(20).try_for_each(|key| client.put(&key, NO_CONTEXT, b"first")?.json().map(drop))?;
    cluster.kill_all(&sleepers)?;
    let old = [cluster.copy_disk("east-1")?, cluster.copy_disk("west-2")?];
    cluster.restart_all(&cluster.names())?;
    expect_on_all_owners(&mut cluster, paths(versions(&["first"])))?;
    cluster.settle()?;

    for key in keys(20) {
        let first = client.object(&key)?.json()?;
        client.put(&key, &first["context"], b"second")?.json()?;
        let second = client.object(&key)?.json()?;
        client.delete(&key, &second["context"])?.json()?;
    }
    expect_on_all_owners(&mut cluster, paths(versions(&[])))?;

    cluster.kill_all(&sleepers)?;
    old.iter().try_for_each(|disk| cluster.roll_back(disk))?;
    cluster.restart_all(&sleepers)?;
    cluster.settle()?;
    expect_on_all_owners(&mut cluster, paths(versions(&[])))
}

#[test]
fn wiped_nodes_that_cannot_reach_their_seeds_found_no_second_cluster() -> Result<()> {
    let seeds = ["east", "central", "west"]
        .iter()
        .flat_map(|dc| (1..=3).map(move |n| format!("{dc}-{n}")));
    wipe_one_node_in_each_data_center(seeds.collect())
}

#[test]
fn nor_do_wiped_nodes_that_reach_all_their_seeds_but_one() -> Result<()> {
    wipe_one_node_in_each_data_center(
        ["east-1", "east-3", "central-3", "west-3"]
            .map(String::from)
            .into(),
    )
}

#[test]
fn a_cluster_is_founded_with_a_seed_down_and_founded_again_once_all_are_up() -> Result<()> {
    let mut cluster = Cluster::plan(Spec {
        seeds: vec!["east-1".into(), "east-2".into()],
        ..spec(2)
    })?;
    let founders = ["east-1", "central-1", "west-1"];
    cluster.restart_all(&founders)?;
    cluster.wait_for("a strict read", |cluster| {
        cluster.client("east-1").cart("k?strict=true")?.json()
    })?;

    cluster.kill_all(&founders)?;
    founders.iter().try_for_each(|name| cluster.wipe(name))?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()
}

fn wipe_one_node_in_each_data_center(seeds: Vec<String>) -> Result<()> {
    let mut cluster = Cluster::start(Spec { seeds, ..spec(3) })?;
    let keys: Vec<_> = keys(30).collect();
    keys.iter().try_for_each(|key| {
        cluster
            .client("east-1")
            .add(key, "mug", 1)?
            .json()
            .map(drop)
    })?;

    // One in each data center, and each a seed of the others: all that a new cluster would need.
    let wiped = ["east-3", "central-3", "west-3"];
    let kept: Vec<_> = keys
        .iter()
        .filter(|key| {
            let owners = cluster.owners(&format!("carts/{key}")).unwrap();
            owners.iter().any(|owner| !wiped.contains(&owner.as_str()))
        })
        .cloned()
        .collect();
    expect_on_all_owners(&mut cluster, each_cart(kept.clone(), json!({"mug": 1})))?;
    cluster.kill_all(&cluster.names())?;
    wiped.iter().try_for_each(|name| cluster.wipe(name))?;
    cluster.restart_all(&wiped)?;
    keep_reading(&mut cluster.client("east-3"), &keys, "", |status, read| {
        assert_eq!(status, 503, "{read}")
    })?;
    // Yet they are W nodes that reach each other.
    cluster
        .client("east-3")
        .add("meanwhile", "mug", 1)?
        .json()?;

    cluster.restart_all(&cluster.names_except(&wiped))?;
    cluster.settle()?;
    expect_on_all_owners(
        &mut cluster,
        each_cart([kept, vec!["meanwhile".into()]].concat(), json!({"mug": 1})),
    )
}
