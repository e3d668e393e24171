//! `take`.

use std::sync::Barrier;
use std::thread;

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Value, json};

use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

fn take(http: &mut Client, key: &str, order: &str) -> Result<Value> {
    http.send_json(
        "POST",
        &format!("/v1/carts/{key}/take"),
        &[("Idempotency-Key", order)],
        &json!({}),
    )?
    .json()
}

#[test]
fn a_retry_gets_the_same_lines_whatever_has_happened_since() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, [east, west]) = (
        redis(&cluster)?,
        &mut [NODE, "west-1"].map(|it| cluster.client(it)),
    );
    assert_eq!(take(east, "ada", "early")?["items"], json!({}));
    east.change(
        "ada",
        &Value::Null,
        json!({"op": "add", "item": "mug", "quantity": 3, "details": {"cents": 899}}),
    )?
    .json()?;
    redis.pipeline(&[
        "HINCRBY ada mug -1",
        "HSET ada note gift",
        "EXPIRE ada 10000",
    ])?;
    let first = take(east, "ada", "order")?;
    assert_eq!(first["items"], json!({"mug": 2}));
    assert_eq!(first["details"], json!({"mug": {"cents": 899}}));
    assert_eq!(first["values"], json!({"note": {"text": "gift"}}));
    assert_eq!(
        [redis.say("EXISTS ada")?, redis.say("DBSIZE")?],
        [":0", ":0"]
    );

    redis.pipeline(&["HINCRBY ada hat 1", "DEL ada", "HINCRBY ada mug 5"])?;
    let retry = take(west, "ada", "order")?;
    for member in ["items", "details", "values", "ids"] {
        assert_eq!(retry[member], first[member]);
    }
    assert_eq!(take(west, "ada", "early")?["items"], json!({}));
    assert_eq!(
        [redis.say("HGETALL ada")?, redis.say("TTL ada")?],
        ["[mug 5]", ":-1"]
    );
    assert_ne!(
        take(west, "ada", "next")?["ids"]["mug"],
        first["ids"]["mug"]
    );
    Ok(())
}

#[test]
fn racing_checkouts_and_their_retries_share_out_every_unit_once() -> Result<()> {
    const ROUNDS: u64 = 30;
    let cluster = &one_node(&[])?;
    let shopper = |name: u64| {
        let http = &mut cluster.client(NODE);
        let round = |round| {
            http.add("ada", "mug", 1)?.json()?;
            let taken = take(http, "ada", &format!("{} {round}", name / 2))?;
            Ok(taken["items"]["mug"].as_u64().unwrap_or(0))
        };
        (0..ROUNDS).map(round).collect::<Result<Vec<_>>>().unwrap()
    };
    let [a, retries_of_a, b, retries_of_b] = thread::scope(|scope| {
        [0, 1, 2, 3]
            .map(|name| scope.spawn(move || shopper(name)))
            .map(|it| it.join().unwrap())
    });
    assert_eq!([&a, &b], [&retries_of_a, &retries_of_b]);
    let left = cluster.client(NODE).cart("ada")?.json()?["items"]["mug"].as_u64();
    assert_eq!(a.into_iter().chain(b).chain(left).sum::<u64>(), 4 * ROUNDS);
    Ok(())
}

#[test]
fn both_sides_of_a_split_get_a_line_under_one_id_and_both_removals_stand() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let [east, west] = &mut [NODE, "west-1"].map(|it| cluster.client(it));
    east.add("ada", "mug", 2)?.json()?;
    cluster.wait_for("every owner to have the mugs", |_| {
        ensure!(
            east.replicas("carts/ada")?
                .iter()
                .all(|it| it.1 == json!({"mug": 2}))
        );
        Ok(())
    })?;
    cluster.cut_off(&cluster.names_in("west"))?;
    let strict = west.send_json(
        "POST",
        "/v1/carts/ada/take?strict=true",
        &[("Idempotency-Key", "s")],
        &json!({}),
    )?;
    assert_eq!(strict.status, 503);
    west.add("ada", "mug", 1)?.json()?;
    let (large, small) = (take(east, "ada", "e")?, take(west, "ada", "w")?);
    assert_eq!([&large["items"]["mug"], &small["items"]["mug"]], [2, 3]);
    assert_eq!(
        (&small["ids"], &small["degraded"]),
        (&large["ids"], &json!(true))
    );
    west.add("ada", "pen", 1)?.json()?;
    cluster.heal()?;
    cluster.wait_for("only the pen to be left", |_| {
        ensure!(
            east.replicas("carts/ada")?
                .iter()
                .all(|it| it.1 == json!({"pen": 1}))
        );
        Ok(())
    })
}

#[test]
fn a_full_cart_can_be_taken_but_not_without_an_idempotency_key_or_with_a_wrong_body() -> Result<()>
{
    let cluster = three_nodes()?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let fill = |part| {
        format!(
            "HSET full{}",
            String::from_iter((0..500).map(|n| format!(" item-{part:05}-{n:05} 1")))
        )
    };
    assert_has(
        &redis.pipeline(&Vec::from_iter((0..52).map(fill)))?[51],
        "beyond its limit",
    );
    for (headers, body) in [
        (&[][..], json!({})),
        (&[("Idempotency-Key", "k")], json!({"item": "mug"})),
    ] {
        assert_eq!(
            http.send_json("POST", "/v1/carts/full/take", headers, &body)?
                .status,
            400
        );
    }
    for _retry in 0..2 {
        assert_eq!(
            take(http, "full", "k")?["items"].as_object().unwrap().len(),
            25_500
        );
    }
    assert_eq!(redis.say("HINCRBY full mug 1")?, ":1");
    Ok(())
}

#[test]
fn a_cart_has_room_again_after_a_take() {
    let cluster = three_nodes().unwrap();
    let mut redis = redis(&cluster).unwrap();
    let fill = format!("HSET till note {}", "x".repeat(900_000));
    redis.call(&fill).unwrap();
    take(&mut cluster.client(NODE), "till", "order").unwrap();
    let reply = redis.say(&fill).unwrap();
    assert!(!reply.contains("beyond its limit"), "an empty cart is full");
}

#[test]
fn the_token_of_a_checkout_does_not_grow_with_its_lines() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    let fill = String::from_iter((0..500).map(|n| format!(" item-{n} 1")));
    redis.say(&format!("HSET ada{fill}"))?;
    redis.say("HDEL ada item-1")?;
    let taken = take(http, "ada", "order")?;
    let token = taken["token"].as_str().unwrap();
    assert!(token.len() < 200, "it has {} characters", token.len());
    Ok(())
}

#[test]
fn a_line_that_only_one_attempt_at_a_checkout_took_is_put_back_with_its_id() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let [east, west] = &mut [NODE, "west-1"].map(|it| cluster.client(it));
    let all_have = |http: &mut Client, items: Value| {
        ensure!(http.replicas("carts/ada")?.iter().all(|it| it.1 == items));
        Ok(())
    };
    east.add("ada", "mug", 2)?.json()?;
    cluster.wait_for("the mugs to spread", |_| all_have(east, json!({"mug": 2})))?;
    cluster.cut_off(&cluster.names_in("west"))?;
    west.add("ada", "pen", 1)?.json()?;
    let hat = json!({"changes": [{"op": "add", "item": "hat", "quantity": 1}]});
    for http in [&mut *west, east] {
        http.send_json("POST", "/v1/carts/ada", &[("Idempotency-Key", "hat")], &hat)?
            .json()?;
    }
    let (lost, order) = (take(west, "ada", "order")?, take(east, "ada", "order")?);
    assert_eq!(order["items"], json!({"hat": 1, "mug": 2}));
    cluster.heal()?;
    cluster.wait_for("the pen to return", |_| all_have(east, json!({"pen": 1})))?;
    assert_eq!(take(east, "ada", "order")?["items"], order["items"]);
    assert_eq!(
        take(east, "ada", "next")?["ids"],
        json!({"pen": lost["ids"]["pen"]})
    );
    Ok(())
}

#[test]
fn a_resent_add_is_sold_under_one_id() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.settle()?;
    let [east, west] = &mut [NODE, "west-1"].map(|it| cluster.client(it));
    let add = |http: &mut Client, item| {
        let body = json!({"changes": [{"op": "add", "item": item, "quantity": 1}]});
        (http.send_json("POST", "/v1/carts/ada", &[("Idempotency-Key", item)], &body)?).json()
    };
    cluster.cut_off(&cluster.names_in("west"))?;
    add(west, "pen")?;
    // Names change every two hours, which can come between the attempts at one of these.
    let resent = ["hat", "mug"];
    for item in resent {
        add(west, item)?;
        add(east, item)?;
    }
    let (lost, order) = (take(west, "ada", "order")?, take(east, "ada", "order")?);
    assert_eq!(order["items"], json!({"hat": 1, "mug": 1}));
    assert!(resent.iter().any(|it| lost["ids"][it] == order["ids"][it]));
    cluster.heal()?;
    cluster.wait_for("the pen to return", |_| {
        ensure!((east.replicas("carts/ada")?.iter()).all(|it| it.1 == json!({"pen": 1})));
        Ok(())
    })?;
    let ids = take(east, "ada", "next")?["ids"].take();
    assert_eq!(ids, json!({"pen": lost["ids"]["pen"]}));
    Ok(())
}

/// Two data centers check a cart out, and the third merges it away.
#[test]
fn requests_that_race_in_three_data_centers_get_a_line_once_unless_they_say_degraded() -> Result<()>
{
    let cluster = &three_nodes()?;
    let mut exclusive = 0;
    for key in (0..40).map(|round| format!("guest{round}")) {
        (cluster.client(NODE).add(&format!("{key}?w=3"), "mug", 2)?).json()?;
        let path = format!("/v1/carts/of-{key}/merge-from/{key}");
        let (key, start) = (&key, &Barrier::new(3));
        let answers = thread::scope(|scope| {
            let orders = [NODE, "west-1"].map(|node| {
                let mut http = cluster.client(node);
                scope.spawn(move || {
                    start.wait();
                    take(&mut http, key, node)
                })
            });
            start.wait();
            let merged = cluster.client("central-1").send("POST", &path, &[], &[]);
            let mut answers = vec![merged?.json()];
            answers.extend(orders.map(|it| it.join().unwrap()));
            answers.into_iter().collect::<Result<Vec<_>>>()
        })?;
        if answers.iter().all(|it| it["degraded"] == false) {
            let mut places = answers;
            for cart in [format!("of-{key}?r=3"), format!("{key}?r=3")] {
                places.push(cluster.client(NODE).cart(&cart)?.json()?);
            }
            let mugs = places.iter().filter_map(|it| it["items"]["mug"].as_u64());
            assert_eq!(mugs.sum::<u64>(), 2, "{places:?}");
            exclusive += 1;
        }
    }
    ensure!(exclusive > 0, "every race was degraded");
    Ok(())
}
