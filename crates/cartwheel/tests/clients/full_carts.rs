//! The limit on a cart's size, through both doors.

use std::fs;

use anyhow::Result;
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::{BINARY, NODE, assert_has, redis, three_nodes};

const MIB: usize = 1 << 20;

fn three_nodes_with_limit(bytes: usize) -> Result<Cluster> {
    let init_args = vec![format!("--max-cart-bytes={bytes}")];
    Cluster::start(Spec {
        nodes_per_dc: 1,
        init_args,
        ..Spec::new(BINARY)
    })
}

/// A name that a context repeats in full, so that the context is as large as it can be beside its cart.
fn name(number: usize) -> String {
    format!("{number:023}")
}

/// Adds lines a thousand at a time until that is refused, and says how many the cart has.
fn fill(client: &mut Client) -> Result<usize> {
    for lines in (0..1_000_000).step_by(1000) {
        let adds = (lines..lines + 1000)
            .map(|number| json!({"op": "add", "item": name(number), "quantity": 1}));
        let answer = client.send_json(
            "POST",
            "/v1/carts/big?w=3",
            &[],
            &json!({"changes": Vec::from_iter(adds)}),
        )?;
        if answer.status == 413 {
            return Ok(lines);
        }
        answer.json()?;
    }
    anyhow::bail!("the cart never became full")
}

#[test]
fn a_full_cart_refuses_growth_through_both_doors_and_says_what_to_do() -> Result<()> {
    let cluster = three_nodes_with_limit(100)?;
    let (mut http, mut redis) = (cluster.client(NODE), redis(&cluster)?);
    assert_eq!(
        redis.say("HSET cart mug 9 pen 1 note wrapped-as-a-gif")?,
        ":3"
    );

    let refusal = http.add("cart", "hat", 1)?;
    assert_eq!(refusal.status, 413);
    let problem: Value = serde_json::from_slice(&refusal.body)?;
    let mut errors = vec![problem["detail"].to_string()];
    for command in ["HINCRBY cart hat 1", "HSET cart note wrapped-as-a-gift"] {
        errors.push(redis.say(command)?);
        assert_has(&errors[errors.len() - 1], "-ERR");
    }
    errors.push(
        redis.pipeline(&["MULTI", "HDEL cart pen", "HSET cart hat 1 ink 1", "EXEC"])?[3]
            .to_string(),
    );
    for error in &errors {
        assert_has(error, "limit of 100 bytes");
        assert_has(error, "raise max_cart_bytes");
    }
    assert_eq!(
        http.cart("cart")?.json()?["items"],
        json!({"mug": 9, "pen": 1})
    );
    assert_eq!(http.metric("cartwheel_full_cart_refusals_total", &[])?, 4.0);
    assert_eq!(http.metric("cartwheel_refused_writes_total", &[])?, 0.0);

    for (command, reply) in [
        ("HINCRBY cart mug 1", ":10"),
        ("HINCRBY cart mug -1", ":9"),
        ("HSET cart pen 1000", ":0"),
        ("HSET cart note wrapped-as-a-gif", ":0"),
        ("HDEL cart note", ":1"),
        ("HINCRBY cart hat 1", ":1"),
    ] {
        assert_eq!(redis.say(command)?, reply, "{command}");
    }
    http.put("object", &Value::Null, &[0; 1000])?.json()?;
    Ok(())
}

#[test]
fn every_stored_copy_of_the_same_details_counts() -> Result<()> {
    let cluster = three_nodes_with_limit(10_500)?;
    let mut client = cluster.client(NODE);
    let details = json!({"note": "x".repeat(1000)});
    let add = json!({"changes": [{"op": "add", "item": "mug", "quantity": 1, "details": details}]});
    for number in 0..12 {
        // Equal values that are set in the same millisecond are stored, and so counted, only once.
        std::thread::sleep(std::time::Duration::from_millis(2));
        let answer = client.send_json("POST", "/v1/carts/cart?w=3", &[], &add)?;
        assert_eq!(answer.status, if number < 10 { 200 } else { 413 });
    }
    client.add("cart", "mug", 1)?.json()?;
    let cart = client.cart("cart")?.json()?;
    assert_eq!(cart["items"], json!({"mug": 11}));
    assert_eq!(cart["details"]["mug"], details);
    Ok(())
}

#[test]
fn the_limit_is_raised_by_restarting_one_node_at_a_time() -> Result<()> {
    let mut cluster = three_nodes_with_limit(30)?;
    cluster.client(NODE).add("cart", "mug", 1)?.json()?;
    assert_eq!(cluster.client(NODE).add("cart", "pen", 1)?.status, 413);

    let text = fs::read_to_string(cluster.cluster_file())?;
    fs::write(
        cluster.cluster_file(),
        text.replace("max_cart_bytes = 30", "max_cart_bytes = 1000"),
    )?;
    for node in cluster.names() {
        cluster.stop(&node)?;
        cluster.restart(&node)?;
        cluster.settle()?;
        cluster.client(&node).add("cart", &node, 1)?.json()?;
    }
    let expected = json!({"mug": 1, "east-1": 1, "central-1": 1, "west-1": 1});
    assert_eq!(
        cluster.client(NODE).cart("cart?r=3&strict=true")?.json()?["items"],
        expected
    );
    Ok(())
}

#[test]
fn the_default_limit_is_one_mebibyte() -> Result<()> {
    let cluster = three_nodes()?;
    assert_eq!(
        fill(&mut cluster.client(NODE))?,
        MIB / (23 + 24) / 1000 * 1000
    );
    Ok(())
}

#[test]
fn the_largest_cart_can_be_edited_and_cleared_with_its_context() -> Result<()> {
    let cluster = three_nodes_with_limit(8 * MIB)?;
    let mut client = cluster.client(NODE);
    assert_eq!(fill(&mut client)?, 8 * MIB / (23 + 24) / 1000 * 1000);
    let context = client.cart("big")?.json()?["context"].take();
    client.add("big", "unseen", 1)?.json()?;

    // A split would multiply the context. Spaces stand in for the rest of it here.
    let set =
        json!({"context": context, "changes": [{"op": "set", "item": name(7), "quantity": 5}]})
            .to_string();
    let padded = set.clone() + &" ".repeat(3 * set.len());
    assert!(padded.len() > 16 * MIB);
    let context = client
        .send("POST", "/v1/carts/big", &[], padded.as_bytes())?
        .json()?["context"]
        .take();
    let context = client
        .change("big", &context, json!({"op": "remove", "item": name(6)}))?
        .json()?["context"]
        .take();
    assert_eq!(
        redis(&cluster)?.say(&format!("HMGET big {} {} {}", name(6), name(7), name(8)))?,
        "[$-1 5 1]"
    );

    client
        .change("big", &context, json!({"op": "clear"}))?
        .json()?;
    assert_eq!(client.cart("big")?.json()?["items"], json!({"unseen": 1}));
    Ok(())
}
