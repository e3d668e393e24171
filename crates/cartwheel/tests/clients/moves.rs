//! A merge's terms, a write that renews its cart, and a read of many carts.

use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

fn post(http: &mut Client, path: &str, body: Value) -> Result<(u16, Value)> {
    let answer = http.send("POST", path, &[], body.to_string().as_bytes())?;
    Ok((answer.status, serde_json::from_slice(&answer.body)?))
}

#[test]
fn a_line_is_saved_for_later_once_and_can_be_moved_back() -> Result<()> {
    let cluster = three_nodes()?;
    let http = &mut cluster.client(NODE);
    http.add("ada", "mug", 1)?.json()?;
    let hat = json!({"op": "add", "item": "hat", "quantity": 2, "details": {"cents": 900}});
    http.change("ada", &Value::Null, hat)?.json()?;
    for (path, ada, later) in [
        ("later/merge-from/ada", json!({"mug": 1}), json!({"hat": 2})),
        (
            "ada/merge-from/later",
            json!({"hat": 2, "mug": 1}),
            json!({}),
        ),
        ("later/merge-from/ada", json!({"mug": 1}), json!({"hat": 2})),
    ] {
        for _click in 0..2 {
            assert_eq!(
                post(
                    http,
                    &format!("/v1/carts/{path}"),
                    json!({"items": ["hat"]})
                )?
                .0,
                200
            );
        }
        assert_eq!(http.cart("ada")?.json()?["items"], ada);
        assert_eq!(http.cart("later")?.json()?["items"], later);
    }
    assert_eq!(
        http.cart("later")?.json()?["details"],
        json!({"hat": {"cents": 900}})
    );
    Ok(())
}

#[test]
fn a_login_copies_plain_fields_and_can_take_the_larger_quantity() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&[
        "HSET guest mug 3 pen 1 tea 2 zip 10115 note gift seen_at 1799074650123456 coupon x",
        "HSET ada mug 1 pen 4 zip 94110 note rush",
    ])?;
    assert_has(redis.say("CART.MERGE ada guest")?, "name as plain");
    for _retry in 0..2 {
        assert_has(
            redis.say("CART.MERGE ada guest PLAIN 4 zip note seen_at coupon MAX")?,
            "[:0 ",
        );
        assert_eq!(
            redis.say("HGETALL ada")?,
            "[coupon x mug 3 note rush pen 4 seen_at 1799074650123456 tea 2 zip 94110]"
        );
    }
    assert_eq!(redis.say("EXISTS guest")?, ":0");
    Ok(())
}

#[test]
fn wrong_terms_move_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.call("HSET guest mug 1")?;
    for terms in [
        "PLAIN",
        "PLAIN 2 zip",
        "ITEMS -1",
        "ITEMS 1 mug ITEMS 1 pen",
    ] {
        assert_has(
            redis.say(&format!("CART.MERGE ada guest {terms}"))?,
            "-ERR syntax",
        );
    }
    for terms in [
        json!({"item": ["hat"]}),
        json!({"items": "mug"}),
        json!({"quantities": "min"}),
    ] {
        assert_eq!(post(http, "/v1/carts/ada/merge-from/guest", terms)?.0, 400);
    }
    assert_eq!(
        post(http, "/v1/carts/ada/merge-from/guest", json!({"items": []}))?.0,
        200
    );
    assert_eq!(redis.say("HGETALL guest")?, "[mug 1]");
    assert_eq!(redis.say("EXISTS ada")?, ":0");
    Ok(())
}

#[test]
fn a_write_with_expires_in_gives_a_new_cart_a_deadline_and_moves_an_old_ones() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let add = |seconds: i64| json!({"changes": [{"op": "add", "item": "mug", "quantity": 1}], "expires_in": seconds});
    for seconds in [20_000, 30_000, 10_000] {
        let (_, receipt) = post(http, "/v1/carts/ada", add(seconds))?;
        assert_eq!(
            receipt["expires_at"],
            http.cart("ada")?.json()?["expires_at"]
        );
        let left: i64 = redis.say("TTL ada")?[1..].parse()?;
        assert!(left.abs_diff(seconds) < 1000, "{left}");
    }
    assert_eq!(post(http, "/v1/carts/ada", add(0))?.0, 400);
    for _retry in 0..2 {
        http.send(
            "POST",
            "/v1/carts/ada",
            &[("Idempotency-Key", "k")],
            add(5000).to_string().as_bytes(),
        )?
        .json()?;
    }
    assert_eq!(redis.say("HGET ada mug")?, "4");

    let context = http.cart("ada")?.json()?["context"].take();
    let clear = json!({"context": context, "changes": [{"op": "clear"}], "expires_in": 5000});
    let (status, receipt) = post(http, "/v1/carts/ada", clear)?;
    assert_eq!((status, receipt.get("expires_at")), (200, None));
    Ok(())
}

/// Sends one change with an idempotency key, and gives the answer.
fn post_keyed(http: &mut Client, key: &str, body: &Value) -> Result<Value> {
    let (path, body) = (format!("/v1/carts/{key}"), body.to_string());
    http.send("POST", &path, &[("Idempotency-Key", "k")], body.as_bytes())?
        .json()
}

#[test]
fn a_retry_with_expires_in_shortens_no_deadline_and_gives_none_to_a_new_cart() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    for op in ["add", "set", "remove"] {
        for (command, rest) in [("PERSIST", ""), ("EXPIRE", " 900000"), ("DEL", "")] {
            let key = &format!("{op}-{command}");
            redis.say(&format!("HSET {key} mug 1 hat 1"))?;
            let mut body = json!({"changes": [{"op": op, "item": "mug"}], "expires_in": 5000});
            if op != "remove" {
                body["changes"][0]["quantity"] = json!(2);
            }
            if op != "add" {
                body["context"] = http.cart(key)?.json()?["context"].take();
            }
            assert!(post_keyed(http, key, &body)?["expires_at"].is_number());
            redis.say(&format!("{command} {key}{rest}"))?;
            http.add(key, "pen", 1)?.json()?;
            let deadline = http.cart(key)?.json()?["expires_at"].take();
            assert_eq!(
                post_keyed(http, key, &body)?["expires_at"],
                deadline,
                "{key}"
            );
            assert_eq!(http.cart(key)?.json()?["expires_at"], deadline, "{key}");
        }
    }
    Ok(())
}

#[test]
fn a_retry_through_an_owner_that_missed_the_first_attempt_changes_no_deadline() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let body =
        json!({"changes": [{"op": "add", "item": "mug", "quantity": 1}], "expires_in": 5000});
    for (key, rest) in [("PERSIST", ""), ("EXPIRE", " 900000"), ("DEL", "")] {
        cluster.settle()?;
        cluster.cut_off(&["west-1"])?;
        post_keyed(http, key, &body)?;
        redis.say(&format!("{key} {key}{rest}"))?;
        http.add(key, "pen", 1)?.json()?;
        let deadline = http.cart(key)?.json()?["expires_at"].take();
        cluster.heal()?;
        cluster.wait_for("the retry to be saved", |cluster| {
            post_keyed(&mut cluster.client("west-1"), key, &body)
        })?;
        assert_eq!(http.cart(key)?.json()?["expires_at"], deadline, "{key}");
    }
    Ok(())
}

fn add_for(seconds: u32) -> Value {
    json!({"changes": [{"op": "add", "item": "mug", "quantity": 1}], "expires_in": seconds})
}

#[test]
fn a_retry_with_expires_in_whose_line_is_gone_leaves_the_cart_its_deadline() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let deadline = post_keyed(http, "a", &add_for(90_000))?["expires_at"].take();
    assert!(deadline.is_u64());
    assert_eq!(redis.say("HINCRBY a pen 1")?, ":1");
    assert_eq!(redis.say("HDEL a mug")?, ":1");
    post_keyed(http, "a", &add_for(90_000))?;
    assert_eq!(http.cart("a")?.json()?["expires_at"], deadline);
    Ok(())
}

#[test]
fn a_retry_with_expires_in_lengthens_no_deadline_that_followed_its_first_attempt() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    for (key, commands) in [
        ("a", &["PING"][..]),
        ("b", &["EXPIRE b 1000"]),
        ("c", &["DEL c", "HINCRBY c pen 1", "EXPIRE c 1000"]),
        ("d", &["HDEL d mug", "HINCRBY d pen 1", "EXPIRE d 1000"]),
    ] {
        post_keyed(http, key, &add_for(90_000))?;
        std::thread::sleep(Duration::from_millis(200));
        redis.pipeline(commands)?;
        let deadline = http.cart(key)?.json()?["expires_at"].take();
        assert_eq!(
            post_keyed(http, key, &add_for(90_000))?["expires_at"],
            deadline,
            "{key}"
        );
        assert_eq!(http.cart(key)?.json()?["expires_at"], deadline, "{key}");
    }
    Ok(())
}

#[test]
fn a_retry_lengthens_a_later_deadline_that_never_saw_its_first_attempt() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, west) = (redis(&cluster)?, &mut cluster.client("west-1"));
    west.add("ada?w=3", "pen", 1)?.json()?;
    cluster.cut_off(&["west-1"])?;
    let halfway = json!({"changes": add_for(1)["changes"]});
    post_keyed(west, "ada?w=1", &halfway)?;
    // Longer than clocks may differ.
    std::thread::sleep(Duration::from_millis(200));
    cluster.wait_for("the short deadline", |_| {
        ensure!(redis.say("EXPIRE ada 1000")? == ":1");
        Ok(())
    })?;
    cluster.heal()?;
    cluster.settle()?;
    cluster.wait_for("the west to show both", |_| {
        let cart = west.cart("ada?strict=true&r=3")?.json()?;
        ensure!(!cart["expires_at"].is_null() && !cart["items"]["mug"].is_null());
        Ok(())
    })?;
    post_keyed(west, "ada", &add_for(90_000))?;
    let left: i64 = redis.say("TTL ada")?[1..].parse()?;
    assert!(left > 1000, "the cart has only {left} s left");
    Ok(())
}

/// A first attempt with no `expires_in` leaves what one does that stops halfway.
#[test]
fn a_retry_beyond_a_cut_gives_no_deadline_to_the_next_cart() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let halfway = json!({"changes": add_for(1)["changes"]});
    let keys = [("whole", add_for(5000)), ("half", halfway)];
    let mut owners = std::collections::BTreeMap::new();
    for (key, first) in &keys {
        let all = cluster.owners(&format!("carts/{key}"))?;
        owners.extend(
            all.into_iter()
                .filter(|it| it.starts_with("west"))
                .map(|it| (key, it)),
        );
        post_keyed(http, &format!("{key}?w=3"), first)?;
    }
    cluster.settle()?;
    cluster.cut_off(&["west-1", "west-2"])?;
    for (key, _) in &keys {
        cluster.wait_for("the checkout", |_| {
            redis.say(&format!("DEL {key}"))?;
            ensure!(redis.say(&format!("EXISTS {key}"))? == ":0");
            Ok(())
        })?;
        http.add(key, "pen", 1)?.json()?;
        cluster.wait_for("the retry to be saved", |cluster| {
            post_keyed(&mut cluster.client(&owners[key]), key, &add_for(5000))
        })?;
    }
    cluster.heal()?;
    cluster.settle()?;
    for (key, _) in &keys {
        let path = format!("{key}?strict=true&r=3");
        let cart = cluster.wait_for("a read", |_| http.cart(&path)?.json())?;
        assert_eq!(
            [&cart["items"], &cart["expires_at"]],
            [&json!({"pen": 1}), &Value::Null],
            "{key}"
        );
    }
    Ok(())
}

#[test]
fn a_removal_behind_a_slow_link_shortens_its_carts_deadline() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.pipeline(&["HSET ada mug 1 hat 1", "EXPIRE ada 900000"])?;
    let context = http.cart("ada")?.json()?["context"].take();
    cluster.slow_down(&[NODE], Duration::from_millis(600))?;
    let changes = json!([{"op": "remove", "item": "mug"}]);
    let body = json!({"changes": changes, "context": context, "expires_in": 5000});
    assert_eq!(post(http, "/v1/carts/ada", body)?.0, 200);
    let left: i64 = redis.say("TTL ada")?[1..].parse()?;
    assert!((1..=5000).contains(&left), "it has {left} s");
    Ok(())
}

/// A first attempt with no `expires_in` leaves what one does that stops halfway.
#[test]
fn a_retry_saves_the_deadline_that_its_first_attempt_did_not_and_its_token_has_that() -> Result<()>
{
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.pipeline(&["HSET old hat 1", "EXPIRE old 1000"])?;
    redis.pipeline(&["HSET long hat 1", "EXPIRE long 900000"])?;
    std::thread::sleep(Duration::from_secs(1));
    for key in ["new", "old", "long"] {
        let mut body = json!({"changes": [{"op": "add", "item": "mug", "quantity": 1}]});
        let of_the_add = post_keyed(http, key, &body)?["token"].take();
        assert_eq!(post_keyed(http, key, &body)?["token"], of_the_add);
        body["expires_in"] = json!(5000);
        assert_ne!(post_keyed(http, key, &body)?["token"], of_the_add);
        let left: i64 = redis.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!((4000..=5000).contains(&left), "{key} has {left} s");
    }
    Ok(())
}

#[test]
fn a_retry_that_leaves_out_its_lifetime_is_refused() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut http, key) = (cluster.client(NODE), [("Idempotency-Key", "k")]);
    post_keyed(&mut http, "ada", &add_for(5000))?;
    let body = json!({"changes": add_for(1)["changes"]});
    let answer = http.send_json("POST", "/v1/carts/ada", &key, &body)?;
    assert_eq!(answer.status, 422);
    Ok(())
}

#[test]
fn every_kind_of_read_says_how_many_members_are_unheard() -> Result<()> {
    let mut cluster = three_nodes()?;
    let http = &mut cluster.client(NODE);
    let mut expect = |cluster: &mut Cluster, unheard: Value| {
        cluster.wait_for("reads to count the members", |_| {
            for path in ["carts/ada", "carts/ada/lines", "objects/ada"] {
                let answer = http.send("GET", &format!("/v1/{path}"), &[], b"")?.json()?;
                ensure!(answer["unheard"] == unheard && answer["degraded"] == false);
            }
            let (_, batch) = post(http, "/v1/batch/read", json!({"carts": ["ada"]}))?;
            ensure!(batch["carts"][0]["unheard"] == unheard);
            Ok(())
        })
    };
    expect(&mut cluster, Value::Null)?;
    cluster.kill("west-1")?;
    expect(&mut cluster, json!(1))?;
    cluster.restart("west-1")?;
    expect(&mut cluster, Value::Null)
}

#[test]
fn a_batch_gives_each_cart_as_a_read_would() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let note = "x".repeat(100_000);
    redis.pipeline(&["HSET a/%41 mug 2", &format!("HSET large note {note}")])?;
    let (_, batch) = post(
        http,
        "/v1/batch/read?strict=true",
        json!({"carts": ["large", "none", "a/%41"]}),
    )?;
    let [large, none, small] = [0, 1, 2].map(|place| &batch["carts"][place]);
    assert_eq!(large["values"]["note"]["text"], note);
    assert_eq!(
        [&none["items"], &small["items"]],
        [&json!({}), &json!({"mug": 2})]
    );
    http.change("a%2F%2541", &small["context"], json!({"op": "clear"}))?
        .json()?;
    assert_eq!(redis.say("EXISTS a/%41")?, ":0");
    for (carts, status) in [
        (vec!["k"; 100], 200),
        (vec!["k"; 101], 400),
        (vec![""], 400),
    ] {
        assert_eq!(
            post(http, "/v1/batch/read", json!({"carts": carts}))?.0,
            status
        );
    }
    Ok(())
}

#[test]
fn a_plain_number_yields_to_one_that_the_shopper_set_meanwhile() {
    let cluster = one_node(&[]).unwrap();
    let (mut redis, mut http) = (redis(&cluster).unwrap(), cluster.client(NODE));
    redis.call("HSET guest zip 94110").unwrap();
    redis.call("HSET ada mug 1").unwrap();
    let before = http.cart("ada").unwrap().json().unwrap();
    redis.call("CART.MERGE ada guest PLAIN 1 zip").unwrap();
    let own = json!({"op": "set_value", "item": "zip", "value": {"text": "10001"}});
    let saved = http.change("ada", &before["context"], own).unwrap();
    assert_eq!(saved.status, 200);
    let zip = redis.say("HGET ada zip").unwrap();
    assert_eq!(zip, "10001", "the guest's postcode shows");
}

#[test]
fn the_larger_quantity_counts_beside_a_negative_one() {
    let cluster = one_node(&[]).unwrap();
    let mut redis = redis(&cluster).unwrap();
    redis.call("HINCRBY guest mug 3").unwrap();
    redis.call("HINCRBY ada mug -1").unwrap();
    redis.call("CART.MERGE ada guest MAX").unwrap();
    assert_eq!(redis.say("HGET ada mug").unwrap(), "3", "the line is short");
}

#[test]
fn two_retries_beyond_a_cut_leave_the_next_cart_its_deadline() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    post_keyed(http, "k", &add_for(90_000))?;
    assert_eq!(redis.say("DEL k")?, ":1");
    cluster.settle()?;
    cluster.cut_off(&["west-1", "west-2"])?;
    for _ in 0..2 {
        cluster.wait_for("the retry to be saved", |cluster| {
            post_keyed(&mut cluster.client("west-1"), "k", &add_for(90_000))
        })?;
    }
    cluster.wait_for("the next cart to have a deadline", |_| {
        let answer = post(http, "/v1/carts/k", add_for(90_000))?.1;
        anyhow::ensure!(answer["expires_at"].is_u64(), "{answer}");
        Ok(())
    })?;
    cluster.heal()?;
    cluster.settle()?;
    let cart = http.cart("k?r=3")?.json()?;
    assert!(
        cart["expires_at"].is_u64(),
        "the next cart has lost its deadline"
    );
    Ok(())
}

#[test]
fn a_retried_removal_with_expires_in_lengthens_no_later_deadline() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.call("HSET ada mug 1 hat 1")?;
    let context = http.cart("ada")?.json()?["context"].take();
    let changes = json!([{"op": "remove", "item": "mug"}]);
    let body = json!({"changes": changes, "context": context, "expires_in": 90_000});
    post_keyed(http, "ada", &body)?;
    ensure!(redis.say("EXPIRE ada 1000")? == ":1");
    post_keyed(http, "ada", &body)?;
    let left: i64 = redis.say("TTL ada")?[1..].parse()?;
    assert!(left <= 1000, "the retry has moved the deadline");
    Ok(())
}

#[test]
fn a_retry_shortens_no_renewal_that_a_checkout_beyond_a_cut_has_voided() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (east, west) = (&mut cluster.client(NODE), &mut cluster.client("west-1"));
    let save = |http: &mut Client, path: &str, body| {
        let (status, answer) = post(http, &format!("/v1/carts/{path}"), body)?;
        ensure!(status == 200, "{answer}");
        Ok(())
    };
    save(east, "ada?w=3", add_for(5000))?;
    cluster.cut_off(&["west-1", "west-2"])?;
    save(east, "ada", add_for(5000))?;
    post_keyed(east, "ada/take", &json!({}))?;
    let add = |http: &mut Client| {
        let key = [("Idempotency-Key", "add")];
        (http.send_json("POST", "/v1/carts/ada", &key, &add_for(1000))?).json()
    };
    add(west)?;
    save(west, "ada", add_for(90_000))?;
    west.add("ada", "pen", 1)?.json()?;
    cluster.heal()?;
    cluster.settle()?;
    cluster.wait_for("the checkout to void the renewal", |_| {
        ensure!(west.cart("ada?strict=true&r=3")?.json()?["expires_at"].is_null());
        Ok(())
    })?;
    let end = add(west)?["expires_at"].as_u64();
    let soon = std::time::UNIX_EPOCH.elapsed()? + Duration::from_secs(5000);
    assert!(
        end.is_none_or(|it| Duration::from_millis(it) > soon),
        "the retry has shortened the cart's life"
    );
    Ok(())
}

#[test]
fn an_idempotency_key_that_is_reused_with_another_lifetime_is_refused() {
    let cluster = one_node(&[]).unwrap();
    let statuses = [5000, 9000].map(|seconds| {
        let add = json!({"op": "add", "item": "mug", "quantity": 1});
        let body = json!({"changes": [add], "expires_in": seconds});
        let (mut http, key) = (cluster.client(NODE), [("Idempotency-Key", "k")]);
        http.send_json("POST", "/v1/carts/ada", &key, &body)
            .unwrap()
            .status
    });
    assert_eq!(statuses[0], 200);
    assert_eq!(statuses[1], 422, "it passed for a retry");
}

#[test]
fn the_retry_of_an_add_that_has_been_removed_lengthens_no_later_deadline() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.call("HSET ada hat 1")?;
    post_keyed(http, "ada", &add_for(90_000))?;
    ensure!(redis.say("HDEL ada mug")? == ":1");
    ensure!(redis.say("EXPIRE ada 1000")? == ":1");
    post_keyed(http, "ada", &add_for(90_000))?;
    let left: i64 = redis.say("TTL ada")?[1..].parse()?;
    assert!(left <= 1000, "the retry has moved the deadline");
    Ok(())
}
