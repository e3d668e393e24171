//! What a shop needs of either protocol: a checkout of what its shopper saw, lifetimes, the map of owners and codes for errors.

use anyhow::Result;
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::resp::Redis;
use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

fn post(http: &mut Client, path: &str, id: &str, body: Value) -> Result<Value> {
    let (path, headers) = (format!("/v1/carts/{path}"), [("Idempotency-Key", id)]);
    Ok(serde_json::from_slice(
        &http.send_json("POST", &path, &headers, &body)?.body,
    )?)
}

fn lifetime(redis: &mut Redis, key: &str) -> Result<i64> {
    Ok(redis.say(&format!("TTL {key}"))?[1..].parse()?)
}

#[test]
fn a_checkout_with_a_context_takes_only_what_that_saw() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, [east, west]) = (
        redis(&cluster)?,
        &mut [NODE, "west-1"].map(|it| cluster.client(it)),
    );
    for (item, cents) in [("mug", 899), ("pen", 99)] {
        let add = json!({"op": "add", "item": item, "quantity": 2, "details": {"cents": cents}});
        east.change("ada", &Value::Null, add)?.json()?;
    }
    redis.pipeline(&[
        "HINCRBY ada hat 3",
        "HSET ada cup 3 note gift",
        "EXPIRE ada 10000",
    ])?;
    let seen = json!({"context": east.cart("ada")?.json()?["context"]});
    let later = [
        "HINCRBY ada tv 1",
        "HINCRBY ada mug 1",
        "HINCRBY ada hat -1",
        "HSET ada cup 5",
    ];
    redis.pipeline(&later)?;
    for http in [&mut *east, &mut *west] {
        let taken = post(http, "ada/take", "order", seen.clone())?;
        assert_eq!(taken["items"], json!({"mug": 2, "pen": 2}));
        assert_eq!(
            taken["details"],
            json!({"mug": {"cents": 899}, "pen": {"cents": 99}})
        );
        assert_eq!(
            (&taken["values"]["note"]["text"], &taken["degraded"]),
            (&json!("gift"), &json!(false))
        );
    }
    assert_eq!(
        post(west, "ada/take", "second click", seen)?["items"],
        json!({})
    );
    let left = west.cart("ada")?.json()?;
    assert_eq!(
        left["items"],
        json!({"cup": 5, "hat": 2, "mug": 1, "tv": 1})
    );
    assert_eq!(left["details"], json!({"mug": {"cents": 899}}));
    assert!(lifetime(&mut redis, "ada")? > 9000);
    let rest = post(
        east,
        "ada/take",
        "rest",
        json!({"context": left["context"]}),
    )?;
    assert_eq!(
        (&rest["items"], &rest["details"]),
        (&left["items"], &left["details"])
    );
    redis.call("HINCRBY ada mug 1")?;
    assert_eq!(lifetime(&mut redis, "ada")?, -1);
    assert_eq!(east.cart("ada")?.json()?["details"], Value::Null);
    Ok(())
}

#[test]
fn a_cart_expires_with_the_lines_that_a_checkout_did_not_choose() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client("west-1"));
    redis.pipeline(&["HSET ada mug 2 tv 1", "EXPIRE ada 10000"])?;
    for _retry in 0..2 {
        let taken = post(http, "ada/take", "order", json!({"items": ["tv", "hat"]}))?;
        assert_eq!(taken["items"], json!({"tv": 1}));
    }
    assert_eq!(
        post(http, "ada/take", "none", json!({"items": []}))?["items"],
        json!({})
    );
    redis.call("HINCRBY ada pen 1")?;
    assert_eq!(redis.say("HGETALL ada")?, "[mug 2 pen 1]");
    assert!(lifetime(&mut redis, "ada")? > 9000);
    redis.call("PEXPIRE ada 100")?;
    cluster.wait_for("the rest to expire", |_| {
        anyhow::ensure!(redis.say("EXISTS ada")? == ":0");
        Ok(())
    })
}

#[test]
fn a_checkout_takes_its_context_from_a_header_too() -> Result<()> {
    let cluster = one_node(&[])?;
    let http = &mut cluster.client(NODE);
    http.add("ada", "mug", 1)?.json()?;
    let page = http.cart("ada")?.json()?;
    http.add("ada", "tv", 1)?.json()?;
    let later = http.cart("ada")?.json()?;
    let context = page["context"].as_str().unwrap_or_default();
    let headers = [("Idempotency-Key", "order"), ("Cartwheel-Context", context)];
    let mut take = |body| -> Result<Value> {
        let answer = http.send_json("POST", "/v1/carts/ada/take", &headers, &body)?;
        Ok(serde_json::from_slice(&answer.body)?)
    };
    assert_eq!(take(json!({"context": later["context"]}))?["status"], 400);
    assert_eq!(take(json!({}))?["items"], json!({"mug": 1}));
    Ok(())
}

#[test]
fn a_checkout_that_lacks_what_its_context_saw_is_degraded() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.cut_off(&cluster.names_in("west"))?;
    let [east, west] = &mut [NODE, "west-1"].map(|it| cluster.client(it));
    west.add("ada", "mug", 1)?.json()?;
    let seen = json!({"context": west.cart("ada")?.json()?["context"]});
    assert_eq!(
        post(east, "ada/take?strict=true", "a", seen.clone())?["status"],
        503
    );
    assert_eq!(post(east, "ada/take", "b", seen)?["degraded"], true);
    Ok(())
}

#[test]
fn a_checkout_beyond_a_split_leaves_the_lines_that_its_page_showed_otherwise() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (mut redis, [east, west]) = (
        redis(&cluster)?,
        &mut [NODE, "west-1"].map(|it| cluster.client(it)),
    );
    let before = json!({"hat": 5, "mug": 5, "pen": 5});
    redis.call("HSET ada hat 5 mug 5 pen 5")?;
    cluster.wait_for("every owner to have the cart", |_| {
        anyhow::ensure!((east.replicas("carts/ada")?.iter()).all(|it| it.1 == before));
        Ok(())
    })?;
    cluster.cut_off(&cluster.names_in("west"))?;
    redis.pipeline(&["HSET ada mug 2", "HINCRBY ada hat -1"])?;
    let page = east.cart("ada")?.json()?;
    assert_eq!(page["items"], json!({"hat": 4, "mug": 2, "pen": 5}));
    let seen = json!({"context": page["context"]});
    let taken = post(west, "ada/take", "order", seen)?;
    assert_eq!(
        (&taken["items"], &taken["degraded"]),
        (&json!({"pen": 5}), &json!(true))
    );
    cluster.heal()?;
    cluster.wait_for("the other lines to be left", |_| {
        let left = json!({"hat": 4, "mug": 2});
        anyhow::ensure!((east.replicas("carts/ada")?.iter()).all(|it| it.1 == left));
        Ok(())
    })
}

#[test]
fn a_checkout_leaves_a_line_that_was_waiting_behind_the_one_on_its_page() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.pipeline(&["HSET ada mug 1 pen 1", "HSET guest mug 4"])?;
    let early = http.cart("ada")?.json()?["context"].take();
    post(http, "ada/merge-from/guest", "a", json!({"plain": ["mug"]}))?;
    let page = http.cart("ada")?.json()?;
    assert_eq!(page["items"], json!({"mug": 1, "pen": 1}));
    (http.change("ada", &early, json!({"op": "remove", "item": "mug"}))?).json()?;
    let taken = post(http, "ada/take", "b", json!({"context": page["context"]}))?;
    assert_eq!(taken["items"], json!({"pen": 1}));
    assert_eq!(redis.say("HGETALL ada")?, "[mug 4]");
    Ok(())
}

#[test]
fn a_checkout_through_redis_keeps_its_place_and_can_be_retried_over_http() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client("west-1"));
    let commands = [
        "HINCRBY ada mug 2",
        "HSET ada tv 1",
        "CART.TAKE ada ID a ITEMS 1 mug STRICT",
        "HGETALL ada",
    ];
    let replies = redis.pipeline(&commands)?;
    let [degraded, lines, ids, token] = replies[2].parts() else {
        panic!("{}", replies[2]);
    };
    assert_eq!(
        format!("{degraded} {lines} {}", replies[3]),
        ":0 [mug :2] [tv 1]"
    );
    let again = post(http, "ada/take", "a", json!({}))?;
    assert_eq!(
        ids.to_string(),
        format!("[mug {}]", again["ids"]["mug"].as_str().unwrap())
    );
    let seen = redis.call(&format!("CART.GET ada AFTER {token}"))?.parts()[1].to_string();
    redis.call("HINCRBY ada pen 1")?;
    assert_has(
        redis.say(&format!("CART.TAKE ada CONTEXT {seen} ID b"))?,
        "[:0 [tv :1] [tv ",
    );
    assert_eq!(redis.say("HGETALL ada")?, "[pen 1]");
    Ok(())
}

#[test]
fn wrong_checkouts_and_lifetimes_change_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.pipeline(&["HSET ada mug 1", "SADD wishes hat"])?;
    let others = redis.call("CART.GET bob")?.parts()[1].to_string();
    for (command, error) in [
        ("CART.TAKE ada ITEMS 1 mug", "needs an ID"),
        ("CART.TAKE ada ID k ITEMS 2 mug", "syntax error"),
        ("CART.TAKE ada ID k EX 5", "syntax error"),
        (
            &format!("CART.TAKE ada ID k CONTEXT {others}"),
            "context is not valid",
        ),
        ("CART.TAKE wishes ID k", "-WRONGTYPE"),
        ("CART.ADD ada mug 1 EX 0", "a lifetime must"),
        ("CART.ADD wishes mug 1 EX 5", "-WRONGTYPE"),
        ("CART.MERGE bob ada EX soon", "a lifetime must"),
        ("OBJ.PUT ada value EX 5", "syntax error"),
    ] {
        assert_has(redis.say(command)?, error);
    }
    for (path, body, code) in [
        ("ada/take", json!({"context": ""}), "invalid_context"),
        ("ada/take", json!({"item": "mug"}), "bad_request"),
        (
            "bob/merge-from/ada",
            json!({"expires_in": 0}),
            "bad_request",
        ),
        (
            "ada",
            json!({"changes": [{"op": "clear"}]}),
            "context_required",
        ),
        ("ada/nothing", json!({}), "not_found"),
    ] {
        assert_eq!(post(http, path, "k", body)?["code"], code);
    }
    let left = redis.pipeline(&["HGETALL ada", "SMEMBERS wishes", "TTL ada", "TTL wishes"])?;
    assert_eq!(
        Vec::from_iter(left.iter().map(|it| it.to_string())),
        ["[mug 1]", "[hat]", ":-1", ":-1"]
    );
    Ok(())
}

#[test]
fn adds_and_merges_give_lifetimes_that_their_retries_do_not_move() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client("west-1"));
    let (add, login) = (
        "CART.ADD guest mug 2 ID a EX 1000",
        "CART.MERGE ada guest ID b EX 2000",
    );
    for (command, key, reply, seconds) in [(add, "guest", ":2", 1000), (login, "ada", "[:0 ", 2000)]
    {
        assert_has(redis.say(command)?, reply);
        assert!((seconds - 100..=seconds).contains(&lifetime(&mut redis, key)?));
        redis.call(&format!("EXPIRE {key} 9000"))?;
        assert_has(redis.say(command)?, reply);
        assert!(lifetime(&mut redis, key)? > 8000);
        assert_eq!(redis.say(&format!("HGETALL {key}"))?, "[mug 2]");
    }
    assert_has(redis.say("CART.WRITE ada EX 3000 ADD pen 1")?, "[:0 ");
    assert!((2900..=3000).contains(&lifetime(&mut redis, "ada")?));
    let renewing = || json!({"expires_in": 4000});
    assert!(post(http, "ada/merge-from/nobody", "c", renewing())?["expires_at"].is_i64());
    assert!((3900..=4000).contains(&lifetime(&mut redis, "ada")?));
    // An empty cart has no deadline to hand on.
    assert_eq!(
        post(http, "bob/merge-from/nobody", "d", renewing())?["expires_at"],
        Value::Null
    );
    redis.call("HINCRBY bob mug 1")?;
    assert_eq!(lifetime(&mut redis, "bob")?, -1);
    Ok(())
}

#[test]
fn the_ring_names_each_keys_owner_or_a_live_neighbour() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let mut named = |http: &mut Client, key: &str| -> Result<String> {
        let slot: u64 = redis.say(&format!("CLUSTER KEYSLOT {key}"))?[1..].parse()?;
        let ring = http.get("/v1/ring")?.json()?;
        let mut slots = ring["slots"].as_array().unwrap().iter();
        let range = slots.find(|it| it["last"].as_u64() >= Some(slot)).unwrap();
        assert!(range["first"].as_u64() <= Some(slot));
        Ok(range["http"].as_str().unwrap().into())
    };
    let keys = Vec::from_iter((0..20).map(|it| format!("cart-{it}")));
    for key in &keys {
        let owners = http.replicas(&format!("carts/{key}"))?;
        let owner = owners.iter().find(|it| it.0.starts_with("east")).unwrap();
        cluster.wait_for("the owner to be named", |cluster| {
            anyhow::ensure!(named(http, key)? == cluster.node(&owner.0).http_addr.to_string());
            Ok(())
        })?;
    }
    cluster.kill("east-2")?;
    cluster.wait_for("its neighbour to be named", |cluster| {
        for key in &keys {
            anyhow::ensure!(named(http, key)? == cluster.node(NODE).http_addr.to_string());
        }
        Ok(())
    })
}
