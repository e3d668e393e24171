//! A merge is saved on either side of a split, and nothing is taken back afterwards.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::{Value, json};

use crate::{BINARY, NODE, assert_has, redis, three_nodes};

fn six_nodes() -> Result<Cluster> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.settle()?;
    Ok(cluster)
}

/// Every owner gets two mugs and a hat. Gives the cart's context.
fn fill_guest(cluster: &Cluster) -> Result<Value> {
    let mut http = cluster.client(NODE);
    http.add("guest?w=3", "mug", 2)?.json()?;
    http.add("guest?w=3", "hat", 1)?.json()?;
    Ok(http.cart("guest")?.json()?["context"].take())
}

fn merge(cluster: &Cluster, node: &str, shopper: &str) -> Result<Value> {
    merge_with(cluster, node, shopper, "")
}

fn merge_with(cluster: &Cluster, node: &str, shopper: &str, query: &str) -> Result<Value> {
    let path = format!("/v1/carts/{shopper}/merge-from/guest{query}");
    cluster.client(node).send("POST", &path, &[], &[])?.json()
}

fn wait_for_items(cluster: &mut Cluster, key: &str, items: Value) -> Result<()> {
    cluster.wait_for("the cart to be right", |cluster| {
        let path = format!("{key}?strict=true&r=3");
        let cart = cluster.client(NODE).cart(&path)?.json()?;
        ensure!(cart["items"] == items, "{key} has {}", cart["items"]);
        Ok(())
    })
}

/// The query that passes a write's token, or none.
fn after(receipt: &Value, has_token: bool) -> String {
    match receipt["token"].as_str().filter(|_| has_token) {
        Some(token) => format!("?after={token}"),
        None => String::new(),
    }
}

#[test]
fn two_sides_merge_into_two_carts_and_each_keeps_what_it_did_not_know_was_removed() -> Result<()> {
    for (has_token, adas) in [
        (false, json!({"hat": 1, "mug": 2})),
        (true, json!({"mug": 2})),
    ] {
        let mut cluster = six_nodes()?;
        let context = fill_guest(&cluster)?;
        cluster.cut_off(&cluster.names_in("west"))?;
        let removal = json!({"op": "remove", "item": "hat"});
        let receipt = (cluster.client(NODE).change("guest", &context, removal)?).json()?;
        let merged = merge_with(&cluster, "west-1", "ada", &after(&receipt, has_token))?;
        assert_eq!(merged["degraded"], true);
        merge(&cluster, NODE, "bob")?;
        let mut west = cluster.client("west-1");
        assert_eq!(west.cart("ada")?.json()?["items"], adas);
        assert_eq!(west.cart("guest")?.json()?["items"].get("mug"), None);
        west.add("guest", "mug", 7)?.json()?;
        cluster.heal()?;
        cluster.settle()?;
        wait_for_items(&mut cluster, "guest", json!({"mug": 7}))?;
        wait_for_items(&mut cluster, "ada", adas)?;
        wait_for_items(&mut cluster, "bob", json!({"mug": 2}))?;
    }
    Ok(())
}

/// Every owner of the guest's cart is in reach of the merge. Only the fallbacks that have the removal are not.
#[test]
fn a_merge_follows_a_removal_that_only_fallbacks_have_if_it_gets_the_token() -> Result<()> {
    for (has_token, adas) in [
        (false, json!({"hat": 1, "mug": 2})),
        (true, json!({"hat": 1})),
    ] {
        let mut cluster = six_nodes()?;
        let owners = cluster.owners("carts/guest")?;
        let mut fallbacks = cluster.names();
        fallbacks.retain(|name| !owners.contains(name));
        fallbacks.truncate(2);
        let context = fill_guest(&cluster)?;
        cluster.cut_off(&fallbacks)?;
        let removal = json!({"op": "remove", "item": "mug"});
        let mut beyond = cluster.client(&fallbacks[0]);
        let receipt = beyond.change("guest", &context, removal)?.json()?;
        let merged = merge_with(&cluster, &owners[0], "ada", &after(&receipt, has_token))?;
        assert!(merged["degraded"] == true || !has_token);
        assert_eq!(
            cluster.client(&owners[0]).cart("ada")?.json()?["items"],
            adas
        );
        for owner in &owners {
            cluster.kill(owner)?;
            cluster.restart(owner)?;
        }
        cluster.heal()?;
        cluster.settle()?;
        wait_for_items(&mut cluster, "guest", json!({}))?;
        wait_for_items(&mut cluster, "ada", adas)?;
    }
    Ok(())
}

#[test]
fn a_merge_over_redis_takes_the_tokens_of_the_guests_writes_and_no_others() -> Result<()> {
    let mut cluster = six_nodes()?;
    let context = fill_guest(&cluster)?;
    cluster.cut_off(&cluster.names_in("west"))?;
    let (mut west, mut redis) = (cluster.client("west-1"), redis(&cluster)?);
    let mut tokens = String::new();
    for item in ["hat", "mug"] {
        let removal = json!({"op": "remove", "item": item});
        let receipt = west.change("guest", &context, removal)?.json()?;
        tokens += &format!(" AFTER {}", receipt["token"].as_str().unwrap());
    }
    redis.call("HINCRBY guest pen 1")?;
    assert_has(redis.say(&format!("CART.MERGE guest ada{tokens}"))?, "-ERR");
    assert_has(redis.say("CART.MERGE ada guest AFTER")?, "-ERR syntax");
    assert_has(
        redis.say(&format!("CART.MERGE ada guest STRICT{tokens}"))?,
        "-UNAVAILABLE",
    );
    assert_has(redis.say(&format!("CART.MERGE ada guest{tokens}"))?, "[:1 ");
    assert_eq!(redis.say("HGETALL ada")?, "[pen 1]");
    Ok(())
}

#[test]
fn moved_lines_show_to_no_command_and_no_command_takes_them_from_the_shopper() -> Result<()> {
    let mut cluster = six_nodes()?;
    let context = fill_guest(&cluster)?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET guest note gift tea 9")?;
    let west = cluster.names_in("west");
    west.iter().try_for_each(|node| cluster.kill(node))?;
    merge(&cluster, NODE, "ada")?;
    let mut other = crate::redis(&cluster)?;
    for (command, answer) in [
        ("EXISTS guest", ":0"),
        ("SCAN 0 COUNT 1000", "[0 [ada]]"),
        ("HINCRBY guest mug 1", ":1"),
        ("HINCRBY guest note 4", ":4"),
        ("HINCRBY guest hat -1", ":-1"),
        ("HSET guest tea 1", ":1"),
        ("HGETALL guest", "[hat -1 mug 1 note 4 tea 1]"),
        ("HDEL guest mug", ":1"),
        ("DEL guest", ":1"),
    ] {
        assert_eq!(other.say(command)?, answer, "{command}");
    }
    redis.call("SET guest text")?;
    assert_has(redis.say("HINCRBY guest mug 1")?, "-WRONGTYPE");
    redis.call("DEL guest")?;
    let tidying = json!({"op": "clear"});
    (cluster.client(NODE).change("guest", &context, tidying)?).json()?;
    west.iter().try_for_each(|node| cluster.restart(node))?;
    cluster.settle()?;
    merge(&cluster, NODE, "ada")?;
    assert_eq!(redis.say("HGETALL ada")?, "[hat 1 mug 2 note gift tea 9]");
    Ok(())
}

/// Only the merge's side has the pen.
#[test]
fn no_way_to_empty_a_guests_cart_beyond_a_cut_takes_a_line_from_the_shopper() -> Result<()> {
    let ways: [(&str, &[&str]); 4] = [
        ("a", &["DEL a"]),
        ("b", &["HDEL b hat mug"]),
        ("c", &["HDEL c hat", "HDEL c mug"]),
        ("d", &[]),
    ];
    let mut cluster = six_nodes()?;
    for (guest, _) in ways {
        for item in ["hat", "mug"] {
            (cluster.client(NODE).add(&format!("{guest}?w=3"), item, 1)?).json()?;
        }
    }
    cluster.settle()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    let mut shop = redis(&cluster)?;
    let log_in = |cluster: &Cluster, guest: &str, options: &str| {
        let path = format!("/v1/carts/of-{guest}/merge-from/{guest}{options}");
        cluster
            .client("west-1")
            .send("POST", &path, &[], &[])?
            .json()
    };
    // This one comes before its login, which cannot see it.
    shop.call("HDEL d hat")?;
    for (guest, commands) in ways {
        cluster.client("west-1").add(guest, "pen", 1)?.json()?;
        log_in(&cluster, guest, "")?;
        for command in commands {
            shop.call(command)?;
        }
    }
    cluster.heal()?;
    cluster.settle()?;
    for (guest, _) in ways {
        cluster.wait_for("a strict merge", |it| log_in(it, guest, "?strict=true"))?;
        let all = json!({"hat": 1, "mug": 1, "pen": 1});
        wait_for_items(&mut cluster, &format!("of-{guest}"), all)?;
    }
    Ok(())
}

#[test]
fn removing_a_line_with_a_context_from_before_the_merge_leaves_it_to_the_shopper() -> Result<()> {
    let mut cluster = crate::three_nodes()?;
    let context = fill_guest(&cluster)?;
    cluster.kill("west-1")?;
    merge(&cluster, NODE, "ada")?;
    let removal = json!({"op": "remove", "item": "hat"});
    let mut central = cluster.client("central-1");
    central.change("guest", &context, removal)?.json()?;
    merge(&cluster, NODE, "ada")?;
    let cart = central.cart("ada")?.json()?;
    assert_eq!(cart["items"], json!({"hat": 1, "mug": 2}));
    Ok(())
}

/// The small side checks the shopper's mugs out.
#[test]
fn max_on_the_large_side_brings_the_guests_line_in_the_place_of_one_that_has_gone() -> Result<()> {
    let mut cluster = six_nodes()?;
    cluster.client(NODE).add("ada?w=3", "mug", 5)?.json()?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET guest mug 3 hat 1")?;
    let context = cluster.client(NODE).cart("ada")?.json()?["context"].take();
    cluster.cut_off(&cluster.names_in("west"))?;
    redis.call("CART.MERGE ada guest MAX")?;
    assert_eq!(redis.say("HGETALL guest")?, "[]");
    assert_eq!(redis.say("HGETALL ada")?, "[hat 1 mug 5]");
    let mut west = cluster.client("west-1");
    (west.change("ada", &context, json!({"op": "clear"}))?).json()?;
    cluster.heal()?;
    wait_for_items(&mut cluster, "ada", json!({"hat": 1, "mug": 3}))
}

/// One owner of every cart is stopped.
fn without_the_west() -> Result<Cluster> {
    let mut cluster = three_nodes()?;
    cluster.settle()?;
    cluster.stop("west-1")?;
    Ok(cluster)
}

#[test]
fn a_strict_merge_on_any_terms_moves_its_lines_with_an_owner_down() -> Result<()> {
    let cluster = without_the_west()?;
    let mut redis = redis(&cluster)?;
    let cases = [
        ("MAX", "[mug 3 pen 1]", "[]"),
        ("PLAIN 1 mug", "[mug 3 pen 1]", "[]"),
        ("PLAIN 1 pen", "[mug 5 pen 1]", "[]"),
        ("ITEMS 1 pen MAX", "[mug 3 pen 1]", "[mug 2]"),
    ];
    for (case, (terms, merged, left)) in cases.into_iter().enumerate() {
        redis.call(&format!("HSET ada{case} mug 3"))?;
        redis.call(&format!("HSET guest{case} mug 2 pen 1"))?;
        let reply = redis.say(&format!("CART.MERGE ada{case} guest{case} STRICT {terms}"))?;
        assert_has(reply, "[:0 ");
        assert_eq!(redis.say(&format!("HGETALL ada{case}"))?, merged, "{terms}");
        assert_eq!(redis.say(&format!("HGETALL guest{case}"))?, left, "{terms}");
    }
    Ok(())
}

#[test]
fn the_next_login_brings_back_nothing_that_was_merged_with_an_owner_down() -> Result<()> {
    let cluster = without_the_west()?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET ada mug 3")?;
    redis.call("HSET guest mug 2")?;
    redis.call("CART.MERGE ada guest ID first MAX")?;
    assert_eq!(redis.say("DEL ada")?, ":1");
    redis.call("CART.MERGE ada guest ID next MAX")?;
    assert_eq!(redis.say("HGETALL ada")?, "[]", "bought mugs are back");
    Ok(())
}
