//! P3 and P5 across a split: both sides serve and say what they cannot know, and repair does the rest.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Links, Recorder, Spec, Workload};
use serde_json::json;

use crate::{
    NO_CONTEXT, each_cart, expect_on_all_owners, expect_promises_kept, keys, keys_owned_by,
    own_copy, spec, versions, with_leases,
};

#[test]
fn both_sides_of_a_split_write_and_all_owners_agree_after_it() -> Result<()> {
    split_and_heal(spec(3))
}

#[test]
fn both_sides_of_a_split_write_and_all_six_owners_agree_after_it() -> Result<()> {
    split_and_heal(Spec {
        replicas_per_dc: 2,
        ..spec(3)
    })
}

fn split_and_heal(spec: Spec) -> Result<()> {
    let mut cluster = Cluster::start(spec)?;
    let (mut east, mut west, all) = (
        cluster.client("east-1"),
        cluster.client("west-2"),
        cluster.n(),
    );
    let mut contexts = Vec::new();
    for key in keys(12) {
        east.add(&format!("{key}?w={all}"), "mug", 3)?.json()?;
        east.put(&format!("{key}?w={all}"), NO_CONTEXT, b"old")?
            .json()?;
        let everywhere = format!("{key}?r={all}");
        contexts.push((
            key,
            east.cart(&everywhere)?.json()?,
            east.object(&everywhere)?.json()?,
        ));
    }

    cluster.cut_off(&cluster.names_in("west"))?;
    for (key, cart, object) in &contexts {
        east.change(
            key,
            &cart["context"],
            json!({"op": "remove", "item": "mug"}),
        )?
        .json()?;
        east.add(key, "cup", 1)?.json()?;
        east.put(key, &object["context"], b"east")?.json()?;
        west.add(key, "mug", 1)?.json()?;
        west.add(key, "cup", 2)?.json()?;
        west.put(key, &object["context"], b"west")?.json()?;
    }

    cluster.heal()?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(keys(12), json!({"mug": 1, "cup": 3})),
    )?;
    let siblings = keys(12).map(|key| (format!("objects/{key}"), versions(&["east", "west"])));
    expect_on_all_owners(&mut cluster, siblings)?;
    cluster.settle()
}

#[test]
fn the_small_side_of_a_split_says_that_it_is_degraded() -> Result<()> {
    read_on_the_small_side(spec(2))?;
    read_on_the_small_side(with_leases(spec(2)))
}

fn read_on_the_small_side(spec: Spec) -> Result<()> {
    let mut cluster = Cluster::start(spec)?;
    let (mut east, mut west) = (cluster.client("east-1"), cluster.client("west-1"));
    east.add("cart?w=3", "old", 1)?.json()?;
    expect_on_all_owners(&mut cluster, each_cart(["cart".into()], json!({"old": 1})))?;

    cluster.cut_off(&cluster.names_in("west"))?;
    let token = east.add("cart", "east", 1)?.json()?["token"].take();
    let lonely = west.add("cart", "west", 1)?.json()?;
    assert_eq!(lonely["degraded"], true);
    let read = west.cart("cart")?.json()?;
    assert_eq!(
        (&read["items"], &read["degraded"]),
        (&json!({"old": 1, "west": 1}), &json!(true))
    );
    assert_eq!(west.cart("cart?strict=true")?.status, 503);
    assert_eq!(
        east.cart("cart?strict=true")?.json()?["items"],
        json!({"old": 1, "east": 1})
    );

    // The large side has its quorum, until a token shows that it is behind.
    let behind = format!(
        "cart?after={}",
        lonely["token"].as_str().unwrap_or_default()
    );
    assert_eq!(east.cart(&behind)?.json()?["degraded"], true);
    assert_eq!(east.cart(&format!("{behind}&strict=true"))?.status, 503);

    // One owner is a quorum of one only while another vouches that it has not been removed.
    let after = format!("cart?r=1&after={}", token.as_str().unwrap_or_default());
    assert_eq!(west.cart(&after)?.json()?["degraded"], true);
    assert_eq!(east.cart("cart?r=1")?.json()?["degraded"], false);
    cluster.wait_for("the word of the other owners to run out", |_| {
        ensure!(
            west.cart("cart?r=1")?.json()?["degraded"] == true,
            "not degraded"
        );
        Ok(())
    })?;
    cluster.heal()?;
    cluster.wait_for("the token to be honoured", |_| {
        let read = west.cart(&after)?.json()?;
        ensure!(read["degraded"] == false, "still degraded");
        assert_eq!(read["items"]["east"], 1);
        Ok(())
    })
}

#[test]
fn repair_alone_mends_an_owner_whose_hints_were_destroyed() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let sets = crate::mirrors(&cluster)?;
    let [owners, [_, other_central, _]] = sets
        .each_ref()
        .map(|set| set.each_ref().map(String::as_str));
    let [east, central, west] = owners;
    let keys = keys_owned_by(&cluster, &owners, 20)?;
    // Cut off and not restarted, so that catching up plays no part.
    cluster.cut_off(&[east])?;
    for key in &keys {
        cluster.client(other_central).add(key, "mug", 1)?.json()?;
    }
    for (key, owner) in keys.iter().flat_map(|key| [(key, central), (key, west)]) {
        cluster.wait_for("the other owners", |c| {
            ensure!(own_copy(c, owner, key)? == json!({"mug": 1}));
            Ok(())
        })?;
    }

    // The coordinator and every possible fallback lose their disks, and stay down.
    let others = cluster.names_except(&owners);
    cluster.kill_all(&others)?;
    others.iter().try_for_each(|name| cluster.wipe(name))?;
    assert_eq!(own_copy(&cluster, east, &keys[0])?, json!({}));
    cluster.heal()?;
    expect_on_all_owners(&mut cluster, each_cart(keys, json!({"mug": 1})))
}

#[test]
fn owners_come_to_agree_while_traffic_goes_on() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        links: Links::REGIONAL,
        ..spec(2)
    })?;
    let recorder = Recorder::start(
        cluster.targets(),
        Workload {
            rate: 1000,
            ..Workload::default()
        },
    );
    cluster.cut_off(&cluster.names_in("west"))?;
    for name in ["east-1", "west-2"] {
        let mut client = cluster.client(name);
        keys(100).try_for_each(|key| client.add(&key, "mug", 1)?.json().map(drop))?;
    }
    cluster.heal()?;
    expect_on_all_owners(&mut cluster, each_cart(keys(100), json!({"mug": 2})))?;
    cluster.settle()?;
    expect_promises_kept(&mut cluster, recorder).map(drop)
}

#[test]
fn a_read_repairs_owners_that_cannot_reach_each_other() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let sets = crate::mirrors(&cluster)?;
    let [owners, [_, other_central, _]] = sets
        .each_ref()
        .map(|set| set.each_ref().map(String::as_str));
    let [east, central, west] = owners;
    let key = keys_owned_by(&cluster, &owners, 1)?.remove(0);
    cluster.cut_off(&[east])?;
    cluster
        .client(east)
        .add(&format!("{key}?w=1"), "mug", 1)?
        .json()?;

    // The east may have queued a copy for any node, to stand in for an owner. That dies with the node's process.
    cluster.wait_for("the east to send no more copies", |it| {
        let mut east = it.client(east);
        ensure!(east.metric("cartwheel_writes_being_saved", &[])? == 0.0);
        Ok(())
    })?;
    let others = cluster.names_except(&[east]);
    cluster.kill_all(&others)?;

    // Only a coordinator that is no owner can now carry anything out of the east.
    cluster.heal()?;
    cluster.cut_one_way(&[east], &[central, west])?;
    cluster.restart_all(&others)?;
    assert_eq!(own_copy(&cluster, west, &key)?, json!({}));

    let mut reader = cluster.client(other_central);
    cluster.wait_for("a read to repair the west", |cluster| {
        reader.cart(&format!("{key}?r=3"))?.json()?;
        ensure!(own_copy(cluster, west, &key)? == json!({"mug": 1}));
        Ok(())
    })
}
