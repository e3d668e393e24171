//! A line's details come and go with the line.

use anyhow::Result;
use serde_json::{Value, json};

use crate::{NODE, one_node, redis};

const NO_CONTEXT: &Value = &Value::Null;

fn add(item: &str, details: Value) -> Value {
    json!({"op": "add", "item": item, "quantity": 1, "details": details})
}

#[test]
fn details_that_a_strict_parser_refuses_are_refused() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut http = cluster.client(NODE);
    let nested = |depth| format!("{}1{}", r#"{"a":"#.repeat(depth), "}".repeat(depth));
    for (details, status) in [
        (r#"{"note":"\ud83d"}"#, 400),
        (r#"{"\udc00":1}"#, 400),
        (r#"{"cents":1e999}"#, 400),
        (&nested(61), 400),
        (&nested(60), 200),
        (r#"{"note":"\ud83d\ude00","cents":1e99}"#, 200),
    ] {
        let body = format!(
            r#"{{"changes":[{{"op":"add","item":"mug","quantity":1,"details":{details}}}]}}"#
        );
        let answer = http.send("POST", "/v1/carts/k", &[], body.as_bytes())?;
        assert_eq!(answer.status, status, "{details}");
    }
    assert_eq!(http.cart("k")?.json()?["items"], json!({"mug": 2}));
    Ok(())
}

#[test]
fn every_way_to_remove_a_line_removes_its_details() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let item = "m".repeat(1024);
    for way in ["remove", "set", "clear", "HDEL", "CART.WRITE", "DEL"] {
        http.change("k", NO_CONTEXT, add(&item, json!({"cents": 899})))?
            .json()?;
        let cart = http.cart("k")?.json()?;
        assert_eq!(
            (&cart["details"], cart.get("values")),
            (&json!({&item: {"cents": 899}}), None)
        );
        assert_eq!(redis.say("HLEN k")?, ":1");
        match way {
            "remove" | "set" => {
                _ = http
                    .change(
                        "k",
                        &cart["context"],
                        json!({"op": way, "item": item, "quantity": 0}),
                    )?
                    .json()?
            }
            "clear" => {
                _ = http
                    .change("k", &cart["context"], json!({"op": way}))?
                    .json()?
            }
            "HDEL" => _ = redis.call(&format!("HDEL k {item}"))?,
            "CART.WRITE" => {
                _ = redis.call(&format!(
                    "CART.WRITE k CONTEXT {} REMOVE {item}",
                    cart["context"].as_str().unwrap()
                ))?
            }
            _ => _ = redis.call("DEL k")?,
        }
        http.add("k", &item, 1)?.json()?;
        let cart = http.cart("k")?.json()?;
        assert_eq!(
            (&cart["items"][&item], cart.get("details")),
            (&json!(1), None),
            "after {way}"
        );
    }
    Ok(())
}

#[test]
fn details_are_replaced_only_by_a_write_that_saw_them() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut http = cluster.client(NODE);
    let [blue, red, green] = ["blue", "red", "green"].map(|colour| json!({"colour": colour}));
    http.change("k", NO_CONTEXT, add("mug", blue.clone()))?
        .json()?;
    let early = http.cart("k")?.json()?;
    (0..2).try_for_each(|_| {
        http.change("k", NO_CONTEXT, add("mug", red.clone()))?
            .json()
            .map(drop)
    })?;
    let cart = http.cart("k")?.json()?;
    assert_eq!(
        (&cart["details"]["mug"], &cart["concurrent_details"]["mug"]),
        (&red, &json!([blue, red]))
    );

    http.change(
        "k",
        &early["context"],
        json!({"op": "remove", "item": "mug"}),
    )?
    .json()?;
    let cart = http.cart("k")?.json()?;
    assert_eq!(
        (&cart["items"]["mug"], &cart["details"]["mug"]),
        (&json!(2), &red)
    );
    let set = http
        .change(
            "k",
            &cart["context"],
            json!({"op": "set", "item": "mug", "quantity": 5}),
        )?
        .json()?;
    assert_eq!(http.cart("k")?.json()?["details"]["mug"], red);
    http.change(
        "k",
        &set["context"],
        json!({"op": "set", "item": "mug", "quantity": 5, "details": green}),
    )?
    .json()?;
    let cart = http.cart("k")?.json()?;
    assert_eq!(
        (&cart["details"]["mug"], cart.get("concurrent_details")),
        (&green, None)
    );

    let removal = json!({"op": "remove", "item": "mug", "details": {}});
    for wrong in [
        add("pen", json!(5)),
        add("pen", json!({"long": "x".repeat(16 << 10)})),
        removal,
    ] {
        assert_eq!(http.change("k", &cart["context"], wrong)?.status, 400);
    }
    assert_eq!(http.cart("k")?.json()?["items"], json!({"mug": 5}));
    Ok(())
}

#[test]
fn details_that_come_with_adds_are_all_kept_until_the_cart_is_full() -> Result<()> {
    // These nodes have the default limit of 1 MiB.
    let cluster = crate::three_nodes()?;
    let mut http = cluster.client(NODE);
    let details = |number: usize| json!({"number": number, "text": "x".repeat(10_000)});
    let mut saved = Vec::new();
    loop {
        let next = details(saved.len());
        let response = http.change("k", NO_CONTEXT, add("mug", next.clone()))?;
        if response.status == 413 {
            break;
        }
        response.json()?;
        saved.push(next);
        assert!(saved.len() < 200, "the cart is near twice its limit");
    }
    assert!(saved.len() >= 100, "full after {} adds", saved.len());
    let cart = http.cart("k")?.json()?;
    let versions = cart["concurrent_details"]["mug"].as_array().unwrap();
    assert_eq!(cart["items"]["mug"], saved.len());
    assert!(versions.len() == saved.len() && saved.iter().all(|it| versions.contains(it)));

    // A write that has seen them all replaces them all, which makes room again.
    let set = json!({"op": "set", "item": "mug", "quantity": 1, "details": details(0)});
    http.change("k", &cart["context"], set)?.json()?;
    assert_eq!(http.cart("k")?.json()?.get("concurrent_details"), None);
    http.change("k", NO_CONTEXT, add("mug", details(1)))?
        .json()?;
    Ok(())
}

/// The phone changes the mugs, and the laptop then removes those that both had read. A context knows a long name by its hash.
#[test]
fn a_line_that_survives_a_removal_keeps_its_details_until_it_goes_too() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut http = cluster.client(NODE);
    let price = json!({"cents": 899});
    for item in ["mug", &"mug".repeat(20)] {
        for removal in [
            json!({"op": "clear"}),
            json!({"op": "remove", "item": item}),
        ] {
            for op in ["add", "set"] {
                let key = &format!("{op}-{}-{item}", removal["op"].as_str().unwrap());
                http.change(key, NO_CONTEXT, add(item, price.clone()))?
                    .json()?;
                let seen = &http.cart(key)?.json()?["context"];
                let edit = json!({"op": op, "item": item, "quantity": 2});
                let phone = http.change(key, seen, edit)?.json()?;
                for _double_click in 0..2 {
                    http.change(key, seen, removal.clone())?.json()?;
                    let cart = http.cart(key)?.json()?;
                    assert_eq!(
                        (&cart["items"][item], &cart["details"][item]),
                        (&json!(2), &price),
                        "{key}"
                    );
                }

                http.change(key, &phone["context"], removal.clone())?
                    .json()?;
                http.add(key, item, 1)?.json()?;
                http.change(key, seen, removal.clone())?.json()?;
                let cart = http.cart(key)?.json()?;
                assert_eq!(
                    (&cart["items"][item], cart.get("details")),
                    (&json!(1), None),
                    "{key}"
                );
            }
        }
    }
    Ok(())
}

#[test]
fn the_updated_context_of_a_removal_replaces_the_details_that_it_left() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut http = cluster.client(NODE);
    http.change("k", NO_CONTEXT, add("mug", json!({"cents": 899})))?
        .json()?;
    let seen = &http.cart("k")?.json()?["context"];
    http.add("k", "mug", 1)?.json()?;
    let checkout = http.change("k", seen, json!({"op": "clear"}))?.json()?;
    http.change("k", &checkout["context"], add("mug", json!({"cents": 799})))?
        .json()?;
    let cart = http.cart("k")?.json()?;
    assert_eq!(
        (
            &cart["details"]["mug"]["cents"],
            cart.get("concurrent_details")
        ),
        (&json!(799), None)
    );
    Ok(())
}

#[test]
fn a_quantity_shows_with_the_details_that_were_set_with_it() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut http = cluster.client(NODE);
    http.add("k", "mug", 1)?.json()?;
    let seen = &http.cart("k")?.json()?["context"];
    for quantity in [10, 1, 7, 3] {
        let set =
            json!({"op": "set", "item": "mug", "quantity": quantity, "details": {"for": quantity}});
        http.change("k", seen, set)?.json()?;
        let cart = http.cart("k")?.json()?;
        assert_eq!(cart["items"]["mug"], cart["details"]["mug"]["for"]);
    }
    Ok(())
}

/// The laptop's checkout leaves the price to the phone's mug. The phone has never seen it.
#[test]
fn details_that_a_removal_left_do_not_show_on_a_unit_that_comes_after_the_line_has_gone()
-> Result<()> {
    let cluster = one_node(&[])?;
    let mut http = cluster.client(NODE);
    let empty = http.cart("k")?.json()?;
    http.change("k", NO_CONTEXT, add("mug", json!({"cents": 899})))?
        .json()?;
    let laptop = http.cart("k")?.json()?;
    let one_mug = json!({"op": "add", "item": "mug", "quantity": 1});
    let phone = http.change("k", &empty["context"], one_mug)?.json()?;
    for device in [laptop, phone] {
        assert_eq!(http.cart("k")?.json()?["details"]["mug"]["cents"], 899);
        http.change("k", &device["context"], json!({"op": "clear"}))?
            .json()?;
    }
    http.add("k", "mug", 1)?.json()?;
    let cart = http.cart("k")?.json()?;
    assert_eq!(
        (&cart["items"]["mug"], cart.get("details")),
        (&json!(1), None)
    );
    Ok(())
}
