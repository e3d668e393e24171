//! P1 and P2: any W nodes save a write, and what they saved stays saved.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use cartwheel_harness::{Cluster, Links, Recorder, Spec, Workload};
use serde_json::json;

use crate::{
    NO_CONTEXT, each_cart, expect_on_all_owners, expect_promises_kept, keys, spec, versions,
};

#[test]
fn the_last_two_of_nine_save_every_write_and_one_of_them_is_enough_to_keep_it() -> Result<()> {
    let mut cluster = Cluster::start(spec(3))?;
    let survivors = ["east-2", "west-3"];
    cluster.kill_all(&cluster.names_except(&survivors))?;
    // All at once, so that each write meets a cluster that still believes in the dead.
    std::thread::scope(|scope| {
        for (number, key) in keys(40).enumerate() {
            let mut client = cluster.client(survivors[number % 2]);
            client.timeout = Duration::from_secs(2);
            scope.spawn(move || {
                client.add(&key, "mug", 2).unwrap().json().unwrap();
                client
                    .put(&key, NO_CONTEXT, b"saved")
                    .unwrap()
                    .json()
                    .unwrap();
            });
        }
    });

    cluster.kill("west-3")?;
    assert_eq!(cluster.client("east-2").add("alone", "mug", 1)?.status, 504);
    cluster
        .client("east-2")
        .add("alone-with-w-1?w=1", "mug", 1)?
        .json()?;

    cluster.wipe("west-3")?;
    cluster.restart_all(&cluster.names_except(&["east-2"]))?;
    expect_on_all_owners(&mut cluster, each_cart(keys(40), json!({"mug": 2})))?;
    expect_on_all_owners(
        &mut cluster,
        keys(40).map(|key| (format!("objects/{key}"), versions(&["saved"]))),
    )?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(["alone-with-w-1".into()], json!({"mug": 1})),
    )?;
    cluster.settle()
}

#[test]
fn two_nodes_save_every_write_when_the_others_fall_silent() -> Result<()> {
    let mut cluster = Cluster::start(spec(3))?;
    let silent = cluster.names_except(&["central-1", "central-3"]);
    // A killed process has its connections reset. A paused one, like a dead machine, says nothing.
    silent.iter().try_for_each(|name| cluster.pause(name))?;
    std::thread::scope(|scope| {
        for key in keys(40) {
            let mut client = cluster.client("central-1");
            client.timeout = Duration::from_secs(2);
            scope.spawn(move || client.add(&key, "mug", 1).unwrap().json().unwrap());
        }
    });

    // Waking, they find the requests that the coordinator gave up on. None may count twice.
    silent.iter().try_for_each(|name| cluster.resume(name))?;
    cluster.settle()?;
    expect_on_all_owners(&mut cluster, each_cart(keys(40), json!({"mug": 1})))
}

#[test]
fn a_coordinator_finds_the_one_other_live_node_among_sixty() -> Result<()> {
    let mut cluster = Cluster::start(spec(20))?;
    cluster
        .names_except(&["east-7", "west-13"])
        .iter()
        .try_for_each(|name| cluster.pause(name))?;
    std::thread::scope(|scope| {
        for (number, key) in keys(20).enumerate() {
            let mut client = cluster.client("east-7");
            scope.spawn(move || {
                let retry_key = [("idempotency-key", key.as_str())];
                let path = format!("/v1/objects/{key}");
                client
                    .send("PUT", &path, &retry_key[..number % 2], b"saved")
                    .unwrap()
                    .json()
                    .unwrap()
            });
        }
    });
    Ok(())
}

#[test]
fn a_redis_add_or_set_needs_no_owner_and_a_redis_remove_does() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let owners = cluster.owners("carts/cart")?;
    cluster.kill_all(&owners)?;
    let mut redis = BufReader::new(TcpStream::connect(
        cluster.node(&cluster.names_except(&owners)[0]).redis_addr,
    )?);
    let mut ask = |command: &str| -> Result<String> {
        let mut reply = String::new();
        write!(redis.get_mut(), "{command}\r\n")?;
        redis.read_line(&mut reply)?;
        Ok(reply)
    };
    // It is saved, and only an owner could say how many mugs there now are.
    assert_eq!(ask("HINCRBY cart mug 2")?, "$-1\r\n");
    assert_eq!(
        [ask("HSET cart pen 5")?, ask("HSET cart pen 2")?],
        [":1\r\n", ":0\r\n"]
    );
    assert!(ask("HDEL cart mug")?.starts_with("-CLUSTERDOWN_READ"));
    cluster.restart_all(&owners)?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(["cart".into()], json!({"mug": 2, "pen": 2})),
    )
}

#[test]
fn every_saved_write_survives_killing_every_node() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        links: Links::REGIONAL,
        ..spec(3)
    })?;
    let recorder = Recorder::start(cluster.targets(), Workload::default());
    for _ in 0..2 {
        sleep(Duration::from_secs(2));
        cluster.kill_all(&cluster.names())?;
        cluster.restart_all(&cluster.names())?;
        cluster.settle()?;
    }
    assert_eq!(
        expect_promises_kept(&mut cluster, recorder)?.excused_writes,
        0
    );
    Ok(())
}

#[test]
fn a_fallback_keeps_its_hint_until_every_owner_has_it() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let sets = crate::mirrors(&cluster)?;
    let [owners, [other_east, _, other_west]] = sets
        .each_ref()
        .map(|set| set.each_ref().map(String::as_str));
    let [east, _, _] = owners;
    let fallbacks = [other_east, other_west];
    let keys = crate::keys_owned_by(&cluster, &owners, 10)?;
    cluster.kill_all(&cluster.names_except(&fallbacks))?;
    for key in &keys {
        assert_eq!(
            cluster.client(other_east).add(key, "mug", 1)?.json()?["degraded"],
            true
        );
    }

    // One owner takes the hints and dies with them. The fallbacks must not have let go.
    cluster.restart(east)?;
    sleep(crate::LONG_ENOUGH);
    cluster.kill_all(&[east, other_east, other_west])?;
    cluster.wipe(east)?;
    cluster.wipe(other_west)?;
    cluster.restart_all(&cluster.names())?;
    expect_on_all_owners(&mut cluster, each_cart(keys, json!({"mug": 1})))
}
