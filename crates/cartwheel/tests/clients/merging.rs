//! Merging a guest's cart counts each of its units once, wherever an attempt stops.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use cartwheel_harness::{Cluster, Spec, wait_for};
use serde_json::{Value, json};

use crate::resp::Redis;
use crate::{BINARY, NODE, PATIENCE, assert_has, one_node, redis, three_nodes};

const CENTRAL: &str = "central-1";
const WEST: &str = "west-1";
const OWNER_MISSING: &str = "-UNAVAILABLE too few owners of the guest's cart";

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
fn a_negative_quantity_is_taken_off_exactly_or_refused() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET ada mug 5")?;
    for number in [i64::MIN, -1 << 62, -1 << 48] {
        redis.call(&format!("HSET guest pen 1 mug {number}"))?;
        assert_has(redis.say("CART.MERGE ada guest")?, "nothing was moved");
        assert_eq!(redis.say("HGETALL ada")?, "[mug 5]");
        assert_eq!(redis.say("HLEN guest")?, ":2");
    }
    redis.call(&format!("HSET guest mug {}", 1 - (1i64 << 48)))?;
    assert_has(redis.say("CART.MERGE ada guest")?, "[:0 ");
    assert_eq!(redis.say("HGET ada mug")?, (6 - (1i64 << 48)).to_string());
    Ok(())
}

#[test]
fn equal_lines_that_the_guest_added_later_are_not_taken_for_a_retry() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for options in ["ID one-login", "ID another-login", "", ""] {
        redis.call("HINCRBY guest mug 2")?;
        assert_has(
            redis.say(format!("CART.MERGE ada guest {options}").trim())?,
            "[:0 ",
        );
    }
    assert_eq!(
        [redis.say("HGET ada mug")?, redis.say("EXISTS guest")?],
        ["8", ":0"]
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

/// The west's merge is under way when the split comes, and the east's reads another quantity.
#[test]
fn a_merge_that_a_split_cuts_short_is_finished_on_both_sides_and_counts_once() -> Result<()> {
    let mut cluster = three_nodes_and_a_rigged_disk(CENTRAL)?;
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
    let first = "CART.MERGE ada guest ID another-login W 3";
    cut_a_merge_short(&mut cluster, &mut west, CENTRAL, first, "102")?;
    east.call("HINCRBY guest mug 10")?;
    let merges = [
        "CART.MERGE ada guest ID one-login",
        "CART.MERGE ada guest ID another-login W 1",
    ];
    assert_has(east.say(merges[0])?, "[:0 ");
    assert_has(west.say(merges[1])?, "[:1 ");
    assert_eq!(east.say("HGETALL guest")?, "[]");
    assert_eq!(east.say("HGETALL ada")?, "[mug 112 note gift pen 3]");
    cluster.heal()?;
    cluster.settle()?;
    for (redis, merge) in [&mut east, &mut west].into_iter().zip(merges) {
        merge_in_the_end(redis, merge)?;
    }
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

/// Gives a strict merge's first answer other than that an owner is missing, which one may seem to be just after it is back.
fn merge_when_all_are_back(redis: &mut Redis, command: &str) -> Result<String> {
    wait_for("a merge", PATIENCE, || {
        let reply = redis.say(&format!("{command} STRICT"))?;
        anyhow::ensure!(!reply.starts_with("-UNAVAILABLE too few owners"), "{reply}");
        Ok(reply)
    })
}

fn merge_in_the_end(redis: &mut Redis, command: &str) -> Result<()> {
    // It writes to the guest's cart, and stops there while an owner still seems to be missing.
    wait_for("a merge that is not degraded", PATIENCE, || {
        let reply = merge_when_all_are_back(redis, command)?;
        anyhow::ensure!(!reply.starts_with("-UNCONFIRMED"), "{reply}");
        assert!(reply.starts_with("[:0 "), "{reply}");
        Ok(())
    })
}

fn three_nodes_and_a_rigged_disk(stalling: &str) -> Result<Cluster> {
    let mut cluster = three_nodes()?;
    cluster.stop(stalling)?;
    cluster.rig_reads(stalling)?;
    cluster.restart(stalling)?;
    cluster.settle()?;
    Ok(cluster)
}

/// Has a merge at W = 3 store its write to `ada` and then fail, as if its node had crashed there. The write waits for the
/// disk of `stalling`, until it shows so many mugs. The west is then cut off from the others, and stays so.
fn cut_a_merge_short(
    cluster: &mut Cluster,
    merger: &mut Redis,
    stalling: &str,
    command: &str,
    mugs: &str,
) -> Result<()> {
    let mut onlooker = redis(cluster)?;
    cluster.hang_syncs(stalling)?;
    let reply = thread::scope(|scope| {
        let merge = scope.spawn(|| merge_when_all_are_back(merger, command));
        cluster.wait_for("the shopper's lines", |_| {
            anyhow::ensure!(onlooker.say("HGET ada mug")? == mugs);
            Ok(())
        })?;
        cluster.cut_off(&[WEST])?;
        merge.join().unwrap()
    })?;
    assert_has(reply, "-UNCONFIRMED");
    cluster.mend_disk(stalling)
}

#[test]
fn a_retry_finishes_an_attempt_that_stopped_though_the_guest_has_changed() -> Result<()> {
    let mut cluster = three_nodes_and_a_rigged_disk(WEST)?;
    let mut redis = redis(&cluster)?;
    redis.call("HINCRBY guest mug 2")?;
    for in_cart in ["2", "12"] {
        let merge = "CART.MERGE ada guest ID login W 3";
        cut_a_merge_short(&mut cluster, &mut redis, WEST, merge, in_cart)?;
        redis.call("HINCRBY guest mug 10")?;
        cluster.heal()?;
        cluster.settle()?;
        assert_eq!(redis.say("HGET ada mug")?, in_cart);
    }
    assert_eq!(redis.say("HGETALL guest")?, "[mug 22]");
    let mut other = Redis::connect(cluster.node(CENTRAL).redis_addr)?;
    merge_in_the_end(&mut other, "CART.MERGE ada guest ID login")?;
    assert_eq!(
        [redis.say("HGETALL ada")?, redis.say("HGETALL guest")?],
        ["[mug 22]", "[]"]
    );
    Ok(())
}

/// Kills a merge's node once the shopper has the lines. Gives the number of a guest who still has them too.
fn stop_a_merge_halfway(cluster: &mut Cluster) -> Result<usize> {
    // Answers to the east are slow, which leaves time for that. On a busy machine it may take another try.
    let slow = json!({"links": [{"to": "east", "delay_ms": 200}]});
    for node in [CENTRAL, WEST] {
        let mut http = cluster.client(node);
        http.send_json("PUT", "/v1/admin/links", &[], &slow)?
            .json()?;
    }
    let mut west = Redis::connect(cluster.node(WEST).redis_addr)?;
    for n in 0..10 {
        west.call(&format!("CART.WRITE guest{n} ADD mug 2 ADD tea 2 ADD tv 1"))?;
        let mut east = redis(cluster)?;
        east.send(format!("CART.MERGE ada{n} guest{n} ID login\r\n").as_bytes())?;
        // The merge may also have been refused.
        _ = wait_for("the shopper's lines", Duration::from_secs(10), || {
            anyhow::ensure!(west.say(&format!("EXISTS ada{n}"))? == ":1");
            Ok(())
        });
        cluster.kill(NODE)?;
        cluster.restart(NODE)?;
        cluster.settle()?;
        if west.say(&format!("EXISTS ada{n} guest{n}"))? == ":2" {
            return Ok(n);
        }
    }
    anyhow::bail!("no merge was stopped between its writes")
}

#[test]
fn a_retry_after_a_crash_brings_the_guests_later_writes_and_takes_nothing_back() -> Result<()> {
    let mut cluster = three_nodes()?;
    let n = stop_a_merge_halfway(&mut cluster)?;
    let mut redis = Redis::connect(cluster.node(WEST).redis_addr)?;
    assert_has(
        redis.say(&format!("CART.MERGE bob guest{n}"))?,
        "-ERR the guest's lines are being merged into another cart",
    );
    for edit in [
        "HINCRBY guest# mug 10",
        "HSET guest# tea 3",
        "HDEL guest# tv",
    ] {
        redis.call(&edit.replace('#', &n.to_string()))?;
    }
    merge_in_the_end(&mut redis, &format!("CART.MERGE ada{n} guest{n} ID login"))?;
    assert_eq!(
        redis.say(&format!("HGETALL ada{n}"))?,
        "[mug 12 tea 5 tv 1]"
    );
    assert_eq!(redis.say(&format!("EXISTS guest{n} bob"))?, ":0");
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

fn strict_read(cluster: &Cluster, key: &str) -> Result<Value> {
    let path = format!("{key}?strict=true&r=3");
    cluster.client(NODE).cart(&path)?.json()
}

/// One node can save it, so that it needs no fallback on the small side of a cut.
fn write_alone(cluster: &Cluster, node: &str, context: &Value, change: Value) -> Result<()> {
    cluster
        .client(node)
        .change("guest?w=1", context, change)?
        .json()
        .map(drop)
}

/// So can this.
fn merge_alone(cluster: &Cluster, node: &str, shopper: &str) -> Result<()> {
    let path = format!("/v1/carts/{shopper}/merge-from/guest?w=1");
    cluster.client(node).send("POST", &path, &[], &[])?.json()?;
    Ok(())
}

/// Every owner has a guest's cart with two mugs, and the west is then cut off. Gives that cart's context too.
fn with_a_guest_and_a_cut() -> Result<(Cluster, Value)> {
    with_two_of_each_and_a_cut(&["mug"])
}

fn with_two_of_each_and_a_cut(items: &[&str]) -> Result<(Cluster, Value)> {
    let mut cluster = three_nodes()?;
    for item in items {
        cluster.client(NODE).add("guest?w=3", item, 2)?.json()?;
    }
    let context = strict_read(&cluster, "guest")?["context"].take();
    cluster.cut_off(&[WEST])?;
    Ok((cluster, context))
}

/// Heals the cut, repeats the merge as a shop may, and gives the shopper's cart.
fn in_the_end(cluster: &mut Cluster, shopper: &str) -> Result<Value> {
    cluster.heal()?;
    cluster.settle()?;
    cluster.wait_for("the owners to agree", |cluster| {
        let copies = cluster.client(NODE).replicas("carts/guest")?;
        anyhow::ensure!(copies.len() == 3 && copies.iter().all(|(_, copy)| *copy == copies[0].1));
        // A copy whose lines were moved shows the same as one whose lines were removed.
        let path = "/v1/admin/replicas/carts/guest";
        let stored = cluster.client(NODE).send("GET", path, &[], &[])?.json()?;
        anyhow::ensure!(stored["agree"] == true);
        let path = format!("/v1/carts/{shopper}/merge-from/guest?w=3&strict=true");
        cluster.client(NODE).send("POST", &path, &[], &[])?.json()?;
        strict_read(cluster, shopper)
    })
}

/// The guest has two mugs and two pens, and is edited on one side of a cut and then merged through the `mergers`. Gives the shopper's
/// items if those merges get no token, and if they get the edit's.
fn edit_and_merge_in_a_cut(editor: &str, edit: Value, mergers: &[&str]) -> Result<Value> {
    let story = |has_token: bool| {
        let (mut cluster, context) = with_two_of_each_and_a_cut(&["mug", "pen"])?;
        let mut http = cluster.client(editor);
        let receipt = http.change("guest?w=1", &context, edit.clone())?.json()?;
        let mut path = "/v1/carts/ada/merge-from/guest?w=1".to_owned();
        if has_token {
            path += &format!("&after={}", receipt["token"].as_str().unwrap());
        }
        for node in mergers {
            cluster.client(node).send("POST", &path, &[], &[])?.json()?;
        }
        Ok(in_the_end(&mut cluster, "ada")?["items"].take())
    };
    [false, true].into_iter().map(story).collect()
}

#[test]
fn a_merge_in_a_cut_brings_what_the_guest_removed_unless_it_has_the_token() -> Result<()> {
    let removal = json!({"op": "remove", "item": "mug"});
    assert_eq!(
        edit_and_merge_in_a_cut(NODE, removal, &[WEST])?,
        json!([{"mug": 2, "pen": 2}, {"pen": 2}])
    );
    Ok(())
}

#[test]
fn merges_on_both_sides_of_a_cut_count_a_changed_line_once_if_they_have_the_token() -> Result<()> {
    let set = json!({"op": "set", "item": "mug", "quantity": 3});
    assert_eq!(
        edit_and_merge_in_a_cut(NODE, set, &[WEST, NODE])?,
        json!([{"mug": 5, "pen": 2}, {"mug": 3, "pen": 2}])
    );
    Ok(())
}

#[test]
fn a_merge_in_a_cut_keeps_the_details_that_it_has_not_seen() -> Result<()> {
    let (mut cluster, _) = with_a_guest_and_a_cut()?;
    let add = json!({"op": "add", "item": "pen", "quantity": 1, "details": {"cents": 899}});
    cluster
        .client(NODE)
        .change("guest", &Value::Null, add)?
        .json()?;
    let context = cluster.client(NODE).cart("guest")?.json()?["context"].take();
    write_alone(
        &cluster,
        WEST,
        &context,
        json!({"op": "set", "item": "pen", "quantity": 2}),
    )?;
    merge_alone(&cluster, WEST, "ada")?;
    let cart = in_the_end(&mut cluster, "ada")?;
    assert_eq!(cart["items"]["pen"], 2);
    assert_eq!(
        cart["details"]["pen"]["cents"], 899,
        "the line has lost its details"
    );
    Ok(())
}

/// Two merges that merely overlap do the same. The cut makes it certain.
#[test]
fn strict_merges_move_a_guests_line_into_only_one_cart() -> Result<()> {
    let (mut cluster, _) = with_a_guest_and_a_cut()?;
    let mut west = Redis::connect(cluster.node(WEST).redis_addr)?;
    assert_has(west.say("CART.MERGE ada guest W 1 STRICT")?, OWNER_MISSING);
    merge_alone(&cluster, NODE, "bob")?;
    let carts = [
        in_the_end(&mut cluster, "ada")?,
        in_the_end(&mut cluster, "bob")?,
    ];
    let mugs = carts.map(|cart| cart["items"]["mug"].as_u64());
    assert_eq!(mugs, [None, Some(2)], "both shoppers have the guest's mugs");
    Ok(())
}

#[test]
fn a_merge_that_is_retried_with_its_key_leaves_what_the_guest_has_added_since() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for item in ["mug", "pen"] {
        assert_eq!(redis.say(&format!("HINCRBY guest {item} 1"))?, ":1");
        redis.call("CART.MERGE ada guest ID login")?;
    }
    let cart = redis.say("HGETALL ada")?;
    assert_eq!(
        cart, "[mug 1]",
        "the retry moved more than the first attempt"
    );
    assert_eq!(redis.say("HGETALL guest")?, "[pen 1]");
    Ok(())
}

/// The removal is on one owner alone, and the other two make a quorum without it.
#[test]
fn a_merge_beside_a_cut_brings_what_was_removed_beyond_it_unless_it_has_the_token() -> Result<()> {
    let removal = json!({"op": "remove", "item": "mug"});
    assert_eq!(
        edit_and_merge_in_a_cut(WEST, removal, &[NODE])?,
        json!([{"mug": 2, "pen": 2}, {"pen": 2}])
    );
    Ok(())
}

#[test]
fn a_merge_succeeds_while_an_owner_is_down() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.call("HINCRBY guest mug 2")?;
    cluster.kill(WEST)?;
    assert_has(redis.say("CART.MERGE ada guest")?, "[:0 ");
    assert_eq!(
        [redis.say("HGETALL ada")?, redis.say("HGETALL guest")?],
        ["[mug 2]", "[]"]
    );
    Ok(())
}

#[test]
fn merges_that_race_for_two_carts_move_each_line_into_one_at_most() -> Result<()> {
    let cluster = three_nodes()?;
    let for_each_guest =
        |command: &str| Vec::from_iter((0..200).map(|n| command.replace('#', &n.to_string())));
    redis(&cluster)?.pipeline(&for_each_guest("HSET guest# mug 2"))?;
    thread::scope(|scope| {
        for (node, shopper) in [(NODE, "ada"), (WEST, "bob")] {
            let merges = for_each_guest(&format!("CART.MERGE {shopper}# guest#"));
            let mut redis = Redis::connect(cluster.node(node).redis_addr).unwrap();
            scope.spawn(move || redis.pipeline(&merges).unwrap());
        }
    });
    let mut redis = redis(&cluster)?;
    for command in for_each_guest("EXISTS ada# bob# guest#") {
        assert_eq!(redis.say(&command)?, ":1", "{command}");
    }
    Ok(())
}

#[test]
fn an_emptied_guest_loses_its_deadline_and_the_shopper_does_not_get_it() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for command in [
        "HSET guest mug 1",
        "EXPIRE guest 1000",
        "CART.MERGE ada guest",
        "HINCRBY guest pen 1",
    ] {
        redis.call(command)?;
    }
    assert_eq!(
        [redis.say("TTL guest")?, redis.say("TTL ada")?],
        [":-1", ":-1"]
    );
    Ok(())
}

#[test]
fn a_merge_that_reuses_a_key_with_other_terms_is_refused() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let terms = ["", " ITEMS 1 hat", " ITEMS 1 pen", " PLAIN 1 hat", " MAX"];
    for (guest, first) in terms.into_iter().enumerate() {
        redis.say(&format!("HSET {guest} hat 1 pen 1"))?;
        for next in [first].into_iter().chain(terms) {
            let reply = redis.say(&format!("CART.MERGE later {guest} ID click{next}"))?;
            assert_has(
                reply,
                if next == first {
                    "[:"
                } else {
                    "idempotency key"
                },
            );
        }
    }
    Ok(())
}

#[test]
fn a_merge_is_not_refused_while_its_connection_writes_to_the_guest() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    for guest in 0..200 {
        redis.say(&format!("HSET {guest} mug 1 note {}", "x".repeat(9000)))?;
        redis.send(format!("CART.MERGE shopper-{guest} {guest}\r\n").as_bytes())?;
        for pens in 1..=30 {
            thread::sleep(Duration::from_micros(guest % 5 * 500));
            redis.send(format!("HSET {guest} pen {pens}\r\n").as_bytes())?;
        }
        let reply = redis.receive()?.to_string();
        assert!(!reply.contains("an earlier write"), "{reply}");
        (0..30).try_for_each(|_| redis.receive().map(drop))?;
    }
    Ok(())
}
