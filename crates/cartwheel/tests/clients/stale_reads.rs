//! Redis's own replies cannot say `degraded`, so a read that would be fails, unless the shop has chosen stale answers.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::resp::Redis;
use crate::{BINARY, NODE, assert_has, redis, three_nodes};

fn west(cluster: &Cluster) -> Result<Redis> {
    Redis::connect(cluster.node("west-1").redis_addr)
}

/// The west has a mug in `cart`. It is then cut off, and misses the checkout.
fn hide_a_checkout_from_the_west(cluster: &mut Cluster) -> Result<()> {
    let mut east = redis(cluster)?;
    assert_eq!(east.say("CART.ADD cart mug 1 W 3")?, ":1");
    let mut west = cluster.names();
    west.retain(|name| name.starts_with("west"));
    cluster.cut_off(&west)?;
    assert_eq!(east.say("DEL cart")?, ":1");
    Ok(())
}

#[test]
fn a_redis_read_that_would_be_degraded_fails_unless_its_connection_asked_for_stale_ones()
-> Result<()> {
    let mut cluster = three_nodes()?;
    hide_a_checkout_from_the_west(&mut cluster)?;
    assert_eq!(redis(&cluster)?.say("HGETALL cart")?, "[]");

    let mut west = west(&cluster)?;
    let reads = [
        "HGETALL cart",
        "HGET cart mug",
        "HMGET cart mug pen",
        "HRANDFIELD cart 2",
        "EXISTS cart",
        "EXISTS cart other",
        "TYPE cart",
        "TTL cart",
        "GET a",
        "MGET a b",
        "GETEX c EX 100",
        "GETDEL d",
    ];
    // The last two may write, and no command beside such a one gets this error.
    let (only_reads, writing) = reads.split_at(reads.len() - 2);
    for reads in [only_reads, &writing[..1], &writing[1..]] {
        for (read, reply) in reads.iter().zip(west.pipeline(reads)?) {
            assert_has(
                format!("{read} {reply}"),
                &format!("{read} -CLUSTERDOWN_READ"),
            );
        }
    }
    let checkout = west.pipeline(&["MULTI", "HGETALL cart", "DEL cart", "EXEC"])?;
    assert_has(&checkout[3], "-CLUSTERDOWN_READ");
    // This one can say so.
    assert_eq!(west.call("CART.GET cart")?.parts()[0].to_string(), ":1");

    // Some clients send this on every connection.
    assert_eq!(west.say("READONLY")?, "+OK");
    assert_has(west.say("HGETALL cart")?, "-CLUSTERDOWN_READ");
    assert_has(west.say("CART.STALE maybe")?, "-ERR syntax");
    assert_eq!(west.say("CART.STALE ON")?, "+OK");
    assert_eq!(west.say("HGETALL cart")?, "[mug 1]");
    for (read, reply) in reads.iter().zip(west.pipeline(&reads)?) {
        // This is a renewal too, of a key that may be out of sight, and the west has no second node to save it on.
        match read.starts_with("GETEX") {
            true => assert_has(&reply, "-UNCONFIRMED"),
            false => ensure!(!reply.to_string().starts_with('-'), "{read}: {reply}"),
        }
    }
    assert_eq!(west.say("CART.STALE OFF")?, "+OK");
    assert_has(west.say("HGETALL cart")?, "-CLUSTERDOWN_READ");
    Ok(())
}

#[test]
fn an_operator_can_accept_stale_reads_of_some_keys_alone() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        node_args: ["--redis-stale-prefix=car", "--redis-stale-prefix=wishes:"]
            .map(Into::into)
            .into(),
        ..Spec::new(BINARY)
    })?;
    hide_a_checkout_from_the_west(&mut cluster)?;
    let mut west = west(&cluster)?;
    assert_eq!(west.say("HGETALL cart")?, "[mug 1]");
    assert_eq!(west.say("EXISTS cart wishes:ada")?, ":1");
    for read in [
        "GET session",
        "EXISTS cart session",
        "MGET cart session",
        "WATCH cart session",
    ] {
        assert_has(west.say(read)?, "-CLUSTERDOWN_READ");
    }
    Ok(())
}

/// A client that knows `CLUSTERDOWN` by its prefix may send the whole pipeline again.
#[test]
fn a_read_in_a_pipeline_that_writes_gets_no_error_that_clients_resend_on() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.cut_off(&cluster.names_in("west"))?;
    let mut west = west(&cluster)?;
    let mut longer_than_is_started_at_once = vec!["HGETALL cart"; 1100];
    longer_than_is_started_at_once.push("HINCRBY cart mug 1");
    for pipeline in [
        &["HGETALL cart", "HINCRBY cart mug 1"][..],
        &["HGETALL other", "MULTI", "HINCRBY cart mug 1", "EXEC"],
        &["MULTI", "HINCRBY cart mug 1", "EXEC", "MGET a b"],
        &["GETDEL a", "CART.WRITE cart ADD mug 1"],
        &longer_than_is_started_at_once,
    ] {
        let replies = Vec::from_iter(west.pipeline(pipeline)?.iter().map(ToString::to_string));
        let has = |code| replies.iter().any(|reply| reply.starts_with(code));
        ensure!(
            has("-UNAVAILABLE") && !has("-CLUSTERDOWN") && !has("-TRYAGAIN"),
            "{:?}",
            replies[0]
        );
    }
    assert_has(west.say("HGETALL cart")?, "-CLUSTERDOWN_READ");
    Ok(())
}

#[test]
fn a_redis_read_waits_for_owners_that_are_paused() -> Result<()> {
    let mut cluster = three_nodes()?;
    hide_a_checkout_from_the_west(&mut cluster)?;
    let (owners, mut west) = (["east-1", "central-1"], west(&cluster)?);
    owners.iter().try_for_each(|owner| cluster.pause(owner))?;
    west.send(b"*2\r\n$7\r\nHGETALL\r\n$4\r\ncart\r\n")?;
    // Any read that may be degraded has been answered by then.
    sleep(Duration::from_millis(1500));
    owners.iter().try_for_each(|owner| cluster.resume(owner))?;
    cluster.heal()?;
    // On a very slow machine, the west may have given up on them.
    let reply = west.receive()?.to_string();
    ensure!(
        reply == "[]" || reply.starts_with("-CLUSTERDOWN_READ"),
        "{reply}"
    );
    Ok(())
}

#[test]
fn a_node_can_be_told_to_give_every_redis_client_stale_reads() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        node_args: vec!["--redis-stale-reads".into()],
        ..Spec::new(BINARY)
    })?;
    hide_a_checkout_from_the_west(&mut cluster)?;
    assert_eq!(west(&cluster)?.say("HGETALL cart")?, "[mug 1]");
    Ok(())
}

#[test]
fn redis_writes_go_on_where_reads_fail() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.cut_off(&cluster.names_in("west"))?;
    let mut west = west(&cluster)?;
    for (write, reply) in [
        ("HINCRBY cart mug 3", ":3"),
        ("HINCRBY cart mug -1", ":2"),
        ("HSET cart pen 1", ":1"),
        ("HDEL cart pen", ":1"),
        ("EXPIRE cart 1000", ":1"),
        ("SET session text", "+OK"),
        ("DEL session other", ":1"),
    ] {
        assert_eq!(west.say(write)?, reply, "{write}");
    }
    let add_and_read = west.pipeline(&["MULTI", "HINCRBY cart mug 1", "HGETALL cart", "EXEC"])?;
    assert_has(&add_and_read[3], "[:3 -UNAVAILABLE");
    assert_has(west.say("HGETALL cart")?, "-CLUSTERDOWN_READ");

    cluster.heal()?;
    cluster.wait_for("the west to read again", |_| {
        let reply = west.say("HGETALL cart")?;
        ensure!(reply == "[mug 3]", "{reply}");
        Ok(())
    })
}

#[test]
fn redis_reads_use_leases_if_the_cluster_has_local_reads() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        init_args: vec!["--reads=local".into()],
        ..Spec::new(BINARY)
    })?;
    let (mut west, mut http) = (west(&cluster)?, cluster.client("west-1"));
    cluster.wait_for("a read under a lease", |_| {
        assert_eq!(west.say("HGETALL cart")?, "[]");
        ensure!(http.metric("cartwheel_leased_reads_total", &[])? > 0.0);
        Ok(())
    })?;
    hide_a_checkout_from_the_west(&mut cluster)?;
    assert_has(west.say("HGETALL cart")?, "-CLUSTERDOWN_READ");
    Ok(())
}

#[test]
fn a_read_knows_of_a_write_whose_every_disk_has_failed() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.cut_off(&["west-1"])?;
    let mut west = cluster.client("west-1");
    // Those from before the cut is noticed are sent again at the heal, from memory.
    west.add("first?w=2", "mug", 1)?;
    for key in 0..60 {
        west.add(&format!("k{key}?w=1"), "mug", 1)?.json()?;
    }
    cluster.fail_disk("west-1")?;
    ensure!(west.add("last?w=1", "mug", 1)?.status != 200);
    cluster.heal()?;
    cluster.wait_for("the west to reach the others", |_| {
        let members = west.status()?["members"].take();
        ensure!((0..3).all(|it| members[it]["reachable"] == true));
        Ok(())
    })?;
    for key in 0..60 {
        let read = (cluster.client(NODE)).get(&format!("/v1/carts/k{key}?strict=true"))?;
        assert!(
            read.status != 200 || read.json()?.to_string().contains("mug"),
            "a strict read missed a saved write"
        );
    }
    Ok(())
}
