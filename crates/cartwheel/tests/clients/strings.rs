//! Strings, where Redis has nothing to compare with: concurrent writes, the other door, and memory.

use anyhow::Result;
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::resp::{Redis, frame};
use crate::{BINARY, NODE, assert_has, one_node, redis};

const REPLACED: &str = "cartwheel_string_versions_replaced_total";

#[test]
fn concurrent_writes_are_all_kept_until_a_set_replaces_and_counts_them() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (mut east, mut west) = (
        redis(&cluster)?,
        Redis::connect(cluster.node("west-1").redis_addr)?,
    );
    cluster.cut_off(&cluster.names_in("west"))?;
    east.pipeline(&["SET twice 5", "SET both text"])?;
    west.pipeline(&["SET twice 2", "HSET both mug 1"])?;
    cluster.heal()?;
    let mut http = cluster.client(NODE);
    cluster.wait_for("the writes of both sides on every owner", |cluster| {
        for node in ["east-1", "central-1", "west-1"] {
            let [twice, both] = ["twice?r=1", "both?r=1"].map(|key| cluster.client(node).cart(key));
            let (twice, both) = (twice?.json()?, both?.json()?);
            anyhow::ensure!(
                twice["strings"] == json!([{"text": "5"}, {"text": "2"}]),
                "{twice}"
            );
            anyhow::ensure!(
                both["items"] == json!({"mug": 1}) && both["strings"] == json!([{"text": "text"}])
            );
        }
        Ok(())
    })?;

    assert_eq!(
        east.say("GET twice")?,
        "2",
        "the latest shows, even if an earlier one is a larger number"
    );
    let views = east.pipeline(&["GET both", "HGETALL both", "HLEN both", "TYPE both"])?;
    assert_eq!(
        views.iter().map(ToString::to_string).collect::<Vec<_>>(),
        ["text", "[mug 1]", ":1", "+hash"]
    );

    assert_eq!(http.metric(REPLACED, &[])?, 0.0);
    east.pipeline(&["SET twice new", "SET both new", "SET both newer"])?;
    assert_eq!(http.metric(REPLACED, &[])?, 2.0);
    assert_eq!(
        http.cart("twice")?.json()?["strings"],
        json!([{"text": "new"}])
    );
    assert_has(east.say("HGETALL both")?, "-WRONGTYPE ");
    Ok(())
}

#[test]
fn a_string_is_no_line_and_no_client_can_name_its_field() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    redis.call("SET k 7")?;
    http.change(
        "k",
        &json!(null),
        json!({"op": "add", "item": "mug", "quantity": 1}),
    )?
    .json()?;
    for (command, nothing) in [(&b"HGET"[..], "$-1"), (b"HDEL", ":0")] {
        redis.send(&frame([command, b"k", b"\xff"]))?;
        assert_eq!(redis.receive()?.to_string(), nothing);
    }
    let cart = http.cart("k")?.json()?;
    assert_eq!(
        (&cart["items"], cart.get("values")),
        (&json!({"mug": 1}), None)
    );
    assert_has(redis.say("CART.GET k")?, " [mug :1]]");
    assert_eq!(
        redis.pipeline(&["HDEL k mug", "GET k"])?[1].to_string(),
        "7"
    );
    assert_has(redis.say("CART.GET k")?, "-WRONGTYPE ");
    http.change("k", &cart["context"], json!({"op": "clear"}))?
        .json()?;
    assert_eq!(redis.say("TYPE k")?, "+none");
    Ok(())
}

#[test]
fn replies_far_larger_than_a_row_stay_within_the_budget() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32"])?;
    let (mut redis, large) = (redis(&cluster)?, "x".repeat(1 << 20));
    redis.pipeline(&[
        format!("SET k {large}"),
        "SET small s".into(),
        format!("HSET h f {large}"),
    ])?;
    for strings in redis.pipeline(&["MGET k small k none k"; 20])? {
        let lengths: Vec<_> = strings
            .parts()
            .iter()
            .map(|string| string.to_string().len())
            .collect();
        assert_eq!(lengths, [1 << 20, 1, 1 << 20, "$-1".len(), 1 << 20]);
    }
    assert_has(
        redis.say(&format!("MGET{}", " k".repeat(1000)))?,
        "too large for one MGET",
    );
    assert_has(redis.say("HRANDFIELD h -10000 WITHVALUES")?, "too large");
    assert!(crate::peak_memory_mib(cluster.node(NODE).pid().unwrap())? < 500);
    Ok(())
}

#[test]
fn an_edit_of_a_string_leaves_the_hash_that_its_key_has_too() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&["SET k 1", "INCRBY k 4", "EXPIRE k 5000"])?;
    cluster.client(NODE).add("k", "mug", 2)?.json()?;
    for (edit, string) in [("APPEND k 2", "52"), ("SETRANGE k 0 3", "32")] {
        assert_eq!(redis.say(edit)?, ":2");
        assert_eq!(redis.say("GET k")?, string);
        assert_eq!(redis.say("HGETALL k")?, "[mug 2]");
        assert_ne!(redis.say("TTL k")?, ":-1");
    }
    Ok(())
}
