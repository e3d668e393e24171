//! A connection's waiting commands for one key share a read and a write, and are still answered one by one.
//!
//! Each pipeline here is sent in one small piece, so the node reads all of it at once.

use std::io::Read;
use std::net::Shutdown;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;
use socket2::SockRef;

use crate::resp::Redis;
use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

/// The replies, with only the code of each error.
fn at_once(redis: &mut Redis, commands: &[&str]) -> Result<Vec<String>> {
    redis.send((commands.join("\r\n") + "\r\n").as_bytes())?;
    let next = |_| {
        let reply = redis.receive()?.to_string();
        let code = reply.split(' ').next().filter(|it| it.starts_with('-'));
        Ok(code.unwrap_or(&reply).to_owned())
    };
    commands.iter().map(next).collect()
}

fn six_nodes() -> Result<Cluster> {
    Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })
}

#[test]
fn a_pipeline_makes_one_read_and_one_write_for_each_key() -> Result<()> {
    let cluster = one_node(&[])?;
    let counts = || -> Result<_> {
        let count = |name| cluster.client(NODE).metric(name, &[]);
        Ok([
            count("cartwheel_reads_total")?,
            count("cartwheel_writes_total")?,
        ])
    };
    let mut redis = redis(&cluster)?;
    let adds = ["HINCRBY a mug 1", "HINCRBY a pen 5", "HINCRBY a mug 2"];
    assert_eq!(at_once(&mut redis, &adds)?, [":1", ":5", ":3"]);
    assert_eq!(counts()?, [0.0, 1.0]);

    let (commands, replies): (Vec<_>, Vec<_>) = [
        ("HINCRBY a cup 1", ":1"),
        ("SET b text", "+OK"),
        ("EXPIRE a 1000", ":1"),
        ("HINCRBY b mug 1", "-WRONGTYPE"),
        ("MULTI", "+OK"),
        ("HDEL a pen", "+QUEUED"),
        ("EXEC", "[:1]"),
        ("HGETALL a", "[cup 1 mug 3]"),
        ("GET b", "text"),
    ]
    .into_iter()
    .unzip();
    assert_eq!(at_once(&mut redis, &commands)?, replies);
    assert_eq!(counts()?, [2.0, 3.0]);
    Ok(())
}

#[test]
fn a_jobs_writes_are_saved_where_its_reads_fail() -> Result<()> {
    let mut cluster = six_nodes()?;
    cluster.cut_off(&cluster.names_in("east"))?;
    let mut redis = redis(&cluster)?;
    // This ends once the node has given up on the other owners. While they may be only slow, an add is told no quantity.
    assert_has(redis.say("CART.GET k STRICT")?, "-CLUSTERDOWN_READ");
    let page = ["HINCRBY k mug 1", "EXPIRE k 1000", "HGETALL k"];
    assert_eq!(at_once(&mut redis, &page)?, [":1", ":1", "-UNAVAILABLE"]);
    let both = [&page[..], &["CART.STALE ON", "HGETALL k"]].concat();
    assert_eq!(
        at_once(&mut redis, &both)?,
        [":2", ":1", "-UNAVAILABLE", "+OK", "[mug 2]"]
    );
    Ok(())
}

#[test]
fn a_jobs_add_is_saved_with_no_owner_in_reach() -> Result<()> {
    let mut cluster = six_nodes()?;
    let owners = cluster.owners("carts/k")?;
    let door = cluster.names().into_iter().find(|it| !owners.contains(it));
    let mut redis = Redis::connect(cluster.node(&door.unwrap()).redis_addr)?;
    cluster.cut_off(&owners)?;
    let page = [
        "HINCRBY k mug 1",
        "EXPIRE k 1000",
        "HGETALL k",
        "HDEL k mug",
    ];
    assert_eq!(
        at_once(&mut redis, &page)?,
        ["$-1", ":1", "-UNAVAILABLE", "-UNAVAILABLE"]
    );
    cluster.heal()?;
    cluster.settle()?;
    cluster.wait_for("the cart to be whole", |cluster| {
        let cart = cluster.client(NODE).cart("k?r=3&strict=true")?.json()?;
        ensure!(cart["items"] == json!({"mug": 1}) && cart["expires_at"].is_number());
        Ok(())
    })
}

#[test]
fn only_the_command_that_overfills_a_cart_is_refused() -> Result<()> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        nodes_per_dc: 1,
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    redis.call(&format!(
        "HSET k mug 1 note {}",
        "x".repeat((1 << 20) - 500)
    ))?;
    let overfill = format!("HINCRBY k {} 1", "y".repeat(1000));
    let add = "HINCRBY k mug 1";
    assert_eq!(
        at_once(&mut redis, &[add, &overfill, add])?,
        [":2", "-ERR", ":3"]
    );
    let edits = ["HSET k pen 1", "HLEN k", &overfill, "HLEN k", add];
    assert_eq!(
        at_once(&mut redis, &edits)?,
        [":1", ":3", "-ERR", ":3", ":4"]
    );
    Ok(())
}

#[test]
fn only_the_add_that_finds_text_or_overflows_is_refused() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.call(&format!("HSET k colour blue most {}", i64::MAX - 1))?;
    let [mug, colour, most] = ["HINCRBY k mug 1", "HINCRBY k colour 1", "HINCRBY k most 1"];
    assert_eq!(
        at_once(&mut redis, &[mug, colour, mug])?,
        [":1", "-ERR", ":2"]
    );
    let largest = format!(":{}", i64::MAX);
    assert_eq!(
        at_once(&mut redis, &[most, mug, most])?,
        [&largest, ":3", "-ERR"]
    );
    assert_eq!(redis.say("HGET k mug")?, "3");
    Ok(())
}

#[test]
fn long_replies_within_a_job_keep_their_places() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let note = "x".repeat(5000);
    redis.call(&format!("HSET k note {note}"))?;
    let (add, long) = ("HINCRBY k mug 1", "HMGET k mug note note note note");
    let shown = |mugs| format!("[{mugs}{}]", format!(" {note}").repeat(4));
    let expected = [":1", &shown(1), &shown(1), ":2", &shown(2), ":3"];
    assert_eq!(
        at_once(&mut redis, &[add, long, long, add, long, add])?,
        expected
    );
    Ok(())
}

#[test]
fn no_reply_shows_a_write_that_was_not_saved() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.cut_off(&[NODE])?;
    let commands = [
        "CART.STALE ON",
        "HSET k mug 1",
        "HGET k mug",
        "HSETNX k mug 2",
    ];
    assert_eq!(
        at_once(&mut redis(&cluster)?, &commands)?,
        ["+OK", "-UNCONFIRMED", "-UNAVAILABLE", "-UNCONFIRMED"]
    );
    Ok(())
}

#[test]
fn a_client_that_has_closed_keeps_the_adds_before_its_first_removal() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut gone, mut replies) = (redis(&cluster)?, String::new());
    SockRef::from(gone.0.get_ref()).set_tcp_cork(true)?;
    gone.send(b"HINCRBY k mug 1\r\nDEL k\r\nHINCRBY k pen 1\r\n")?;
    gone.0.get_ref().shutdown(Shutdown::Write)?;
    gone.0.read_to_string(&mut replies)?;
    assert_has(&replies, ":1\r\n-TRYAGAIN the write was dropped");
    assert_eq!(redis(&cluster)?.say("HGETALL k")?, "[mug 1]");
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "it ran in part"]
    fn a_pipeline_whose_client_half_closes_runs_whole_or_not_at_all() {
        crate::known_issues::run(|| {
            let cluster = one_node(&[])?;
            let (mut client, mut replies) = (redis(&cluster)?, String::new());
            client.call("HSET k pen 1")?;
            SockRef::from(client.0.get_ref()).set_tcp_cork(true)?;
            client.send(b"HINCRBY k mug 1\r\nHDEL k pen\r\n")?;
            client.0.get_ref().shutdown(Shutdown::Write)?;
            client.0.read_to_string(&mut replies)?;
            assert_ne!(replies.matches("-TRYAGAIN").count(), 1, "it ran in part");
            Ok(())
        })
    }
}
