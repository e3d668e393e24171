//! Merging a guest's cart counts each of its units once, wherever an attempt stops.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::Result;
use cartwheel_harness::{Cluster, Spec, wait_for};
use serde_json::{Value, json};

use crate::resp::Redis;
use crate::{BINARY, NODE, PATIENCE, assert_has, one_node, redis, three_nodes};

#[test]
fn a_merge_moves_lines_and_details_and_a_retry_moves_nothing_more() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client("west-1"));
    redis.pipeline(&["HSET a/b mug 1 tea 4", "HSET guest pen 1 note gift"])?;
    let add = json!({"op": "add", "item": "mug", "quantity": 2, "details": {"cents": 899}});
    http.change("guest", &Value::Null, add)?.json()?;

    let path = "/v1/carts/a%2Fb/merge-from/guest";
    let receipt = http.send("POST", path, &[], &[])?.json()?;
    let cart = http
        .cart(&format!(
            "a%2Fb?after={}",
            receipt["token"].as_str().unwrap()
        ))?
        .json()?;
    assert_eq!(cart["items"], json!({"mug": 3, "pen": 1, "tea": 4}));
    assert_eq!(
        (&cart["details"], &cart["values"]),
        (
            &json!({"mug": {"cents": 899}}),
            &json!({"note": {"text": "gift"}})
        )
    );
    assert_eq!(redis.say("EXISTS guest")?, ":0");
    assert_eq!(redis.say("CART.MERGE a/b guest ID login")?, "[:0 $-1]");
    assert_eq!(redis.say("HGET a/b mug")?, "3");

    assert_eq!(
        redis.say("CART.MERGE a/b nobody W 3 STRICT ID login")?,
        "[:0 $-1]"
    );
    redis.pipeline(&["SET blob text", "HSET huge mug 1000001"])?;
    for (guest, error) in [("a/b", "itself"), ("blob", "string"), ("huge", "at most")] {
        assert_has(
            redis.say(&format!("CART.MERGE a/b {guest} ID login"))?,
            error,
        );
    }
    assert_eq!(redis.say("EXISTS blob huge")?, ":2");
    Ok(())
}

#[test]
fn equal_lines_that_the_guest_added_later_are_not_taken_for_a_retry() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for _ in 0..2 {
        redis.call("HINCRBY guest mug 2")?;
        assert_has(redis.say("CART.MERGE ada guest ID login")?, "[:0 ");
    }
    assert_eq!(
        [redis.say("HGET ada mug")?, redis.say("EXISTS guest")?],
        ["4", ":0"]
    );
    Ok(())
}

#[test]
fn the_largest_merge_fits_in_one_write() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let add = |n| json!({"op": "add", "item": format!("{n}"), "quantity": 1, "details": {"n": n}});
    let changes = json!({"changes": (0..1000).map(add).collect::<Vec<_>>()});
    http.send_json("POST", "/v1/carts/guest", &[], &changes)?
        .json()?;
    assert_has(redis.say("CART.MERGE ada guest ID login")?, "[:0 ");
    assert_eq!(
        http.cart("ada")?.json()?["details"]
            .as_object()
            .unwrap()
            .len(),
        1000
    );
    Ok(())
}

#[test]
fn attempts_that_race_through_every_node_merge_once() -> Result<()> {
    const GUESTS: usize = 200;
    let mut cluster = three_nodes()?;
    let for_each_guest =
        |command: &str| Vec::from_iter((0..GUESTS).map(|n| command.replace('#', &n.to_string())));
    redis(&cluster)?.pipeline(&for_each_guest("HSET guest# mug 2 note gift"))?;
    thread::scope(|scope| {
        for node in cluster.nodes() {
            // Each is another login, and not a retry.
            let merges = for_each_guest(&format!("CART.MERGE user# guest# ID {}", node.redis_addr));
            let mut redis = Redis::connect(node.redis_addr).unwrap();
            scope.spawn(move || {
                redis
                    .pipeline(&merges)
                    .unwrap()
                    .iter()
                    .for_each(|reply| assert_has(reply, "[:0 "))
            });
        }
    });
    cluster.settle()?;
    let mut redis = redis(&cluster)?;
    for (command, expected) in [
        ("HGETALL user#", "[mug 2 note gift]"),
        ("EXISTS guest#", ":0"),
    ] {
        redis
            .pipeline(&for_each_guest(command))?
            .iter()
            .for_each(|reply| assert_eq!(reply.to_string(), expected));
    }
    Ok(())
}

/// Neither side hears of the other's merge, and they read different quantities.
#[test]
fn merges_on_both_sides_of_a_split_count_each_unit_once() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut east, mut west) = (
        redis(&cluster)?,
        Redis::connect(cluster.node("west-1").redis_addr)?,
    );
    east.pipeline(&[
        "HINCRBY ada mug 100",
        "HINCRBY guest mug 2",
        "HSET guest pen 3 note gift",
    ])?;
    cluster.wait_for("west to have the guest's cart", |cluster| {
        let copies = cluster.client(NODE).replicas("carts/guest")?;
        anyhow::ensure!(
            copies
                .iter()
                .all(|(_, items)| *items == json!({"mug": 2, "pen": 3}))
        );
        Ok(())
    })?;
    cluster.cut_off(&cluster.names_in("west"))?;
    east.call("HINCRBY guest mug 10")?;
    assert_has(east.say("CART.MERGE ada guest ID one-login")?, "[:0 ");
    assert_has(
        west.say("CART.MERGE ada guest ID another-login W 1")?,
        "[:1 ",
    );
    cluster.heal()?;
    cluster.settle()?;
    for redis in [&mut east, &mut west] {
        for (cart, expected) in [("ada", "[mug :112 note gift pen :3]]"), ("guest", " []]")] {
            let from_all_owners = wait_for("a read that is not degraded", PATIENCE, || {
                let reply = redis.say(&format!("CART.GET {cart} R 3"))?;
                anyhow::ensure!(reply.starts_with("[:0 "));
                Ok(reply)
            })?;
            assert_has(from_all_owners, expected);
        }
    }
    Ok(())
}

#[test]
fn a_merge_into_a_full_cart_is_refused_and_moves_nothing() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, half) = (redis(&cluster)?, "x".repeat(600 << 10));
    redis.pipeline(&[
        format!("HSET ada photo {half}"),
        format!("HSET guest scan {half} mug 1"),
    ])?;
    assert_has(redis.say("CART.MERGE ada guest")?, "beyond its limit");
    assert_eq!(
        [redis.say("HKEYS ada")?, redis.say("HKEYS guest")?],
        ["[photo]", "[mug scan]"]
    );
    redis.call("HDEL guest scan")?;
    assert_has(redis.say("CART.MERGE ada guest")?, "[:0 ");
    assert_eq!(
        [redis.say("HKEYS ada")?, redis.say("HKEYS guest")?],
        ["[mug photo]", "[]"]
    );
    Ok(())
}

/// A merge at W = 3 with one owner down stores its write and then fails, as if its node had crashed there.
#[test]
fn a_retry_finishes_an_attempt_that_stopped_though_the_guest_has_changed() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.call("HINCRBY guest mug 2")?;
    cluster.kill("west-1")?;
    for in_cart in ["2", "12"] {
        assert_has(
            redis.say("CART.MERGE ada guest ID login W 3")?,
            "-UNCONFIRMED",
        );
        redis.call("HINCRBY guest mug 10")?;
        assert_eq!(redis.say("HGET ada mug")?, in_cart);
    }
    assert_eq!(redis.say("HGETALL guest")?, "[mug 22]");
    let mut other = Redis::connect(cluster.node("central-1").redis_addr)?;
    assert_has(other.say("CART.MERGE ada guest ID login")?, "[:0 ");
    assert_eq!(
        [redis.say("HGETALL ada")?, redis.say("HGETALL guest")?],
        ["[mug 22]", "[]"]
    );
    Ok(())
}

/// Each shopper's guest keeps adding between attempts, so that a retry never reads what the first attempt read.
#[test]
fn no_unit_is_lost_or_doubled_when_nodes_crash_under_merges() -> Result<()> {
    const SHOPPERS: usize = 32;
    const MERGES_BETWEEN_CRASHES: usize = 300;
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        ..Spec::new(BINARY)
    })?;
    let nodes = ["east-1", "central-1", "west-1"];
    let addresses = nodes.map(|node| cluster.node(node).redis_addr);
    let (begun, retries) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let total = MERGES_BETWEEN_CRASHES * (nodes.len() + 1);

    let attempt = |turn: usize, command: &str| {
        let reply =
            Redis::connect(addresses[turn % nodes.len()]).and_then(|mut redis| redis.say(command));
        reply.is_ok_and(|reply| !reply.starts_with('-'))
    };
    let insist = |first: usize, command: &str| {
        assert!((first..first + 10_000).any(|turn| attempt(turn, command)))
    };
    let shop = || {
        let mut added = Vec::new();
        while let n = begun.fetch_add(1, Relaxed)
            && n < total
        {
            insist(n, &format!("CART.ADD guest{n} mug 1 ID 0"));
            let mut units = 1;
            while !attempt(
                n + units,
                &format!("CART.MERGE user{n} guest{n} ID login STRICT"),
            ) {
                insist(n, &format!("CART.ADD guest{n} mug 1 ID {units}"));
                retries.fetch_add(1, Relaxed);
                units += 1;
            }
            added.push((n, units));
        }
        added
    };
    let added = thread::scope(|scope| -> Result<Vec<_>> {
        let shoppers: Vec<_> = (0..SHOPPERS).map(|_| scope.spawn(shop)).collect();
        for (crash, node) in (1..).zip(nodes) {
            wait_for("merges", PATIENCE, || {
                anyhow::ensure!(begun.load(Relaxed) >= crash * MERGES_BETWEEN_CRASHES);
                Ok(())
            })?;
            cluster.kill(node)?;
            cluster.restart(node)?;
        }
        Ok(shoppers
            .into_iter()
            .flat_map(|shopper| shopper.join().unwrap())
            .collect())
    })?;
    cluster.settle()?;

    assert!(retries.load(Relaxed) > 0, "no crash met a merge");
    let mut http = cluster.client(NODE);
    for (n, units) in added {
        let mut mugs = |cart| {
            anyhow::Ok(
                http.cart(&format!("{cart}{n}?r=3"))?.json()?["items"]["mug"]
                    .as_u64()
                    .unwrap_or(0),
            )
        };
        let (moved, left) = (mugs("user")?, mugs("guest")?);
        assert!(
            moved >= 1 && moved + left == units as u64,
            "of {units} in guest{n}, {moved} moved and {left} stayed"
        );
    }
    Ok(())
}
