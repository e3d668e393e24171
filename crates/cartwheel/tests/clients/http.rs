//! The HTTP interface, shape by shape.

use std::io::{Read, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_harness::Client;
use serde_json::{Value, json};

use crate::{NODE, assert_has, connect, last_words, one_node, three_nodes, undated};

fn text(value: &Value) -> &str {
    value.as_str().expect("a string")
}

#[test]
fn a_cart_is_edited_with_contexts_tokens_and_idempotency_keys() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut east, mut west) = (cluster.client(NODE), cluster.client("west-1"));

    let empty = east.cart("alice")?.json()?;
    assert_eq!(
        empty,
        json!({"items": {}, "context": text(&empty["context"]), "degraded": false})
    );
    let changes = json!([
        {"op": "add", "item": "gone", "quantity": 1},
        {"op": "clear"},
        {"op": "set", "item": "mug", "quantity": 3},
        {"op": "add", "item": "thé \"vert\"", "quantity": 1_000_000},
    ]);
    let body = json!({"context": empty["context"], "changes": changes});
    let saved = east
        .send_json("POST", "/v1/carts/alice?w=3", &[], &body)?
        .json()?;

    // With no Content-Type, and twice.
    let add = br#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;
    let once = [("Idempotency-Key", "click-1")];
    let added = west.send("POST", "/v1/carts/alice", &once, add)?.json()?;
    assert_eq!(
        added,
        json!({"token": text(&added["token"]), "degraded": false})
    );
    east.send("POST", "/v1/carts/alice", &once, add)?.json()?;
    let other = br#"{"changes": [{"op": "add", "item": "mug", "quantity": 2}]}"#;
    assert_eq!(
        west.send("POST", "/v1/carts/alice", &once, other)?.status,
        422
    );

    // The updated context has not seen west's mug.
    let removed = east
        .change(
            "alice",
            &saved["context"],
            json!({"op": "remove", "item": "mug"}),
        )?
        .json()?;
    let query = format!(
        "alice?r=1&strict=true&after={}&after={}",
        text(&added["token"]),
        text(&removed["token"])
    );
    assert_eq!(
        west.cart(&query)?.json()?["items"],
        json!({"mug": 1, "thé \"vert\"": 1_000_000})
    );
    assert_eq!(west.object("alice")?.json()?["versions"], json!([]));
    Ok(())
}

#[test]
fn fields_that_a_client_sends_with_every_request_do_no_harm() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = cluster.client(NODE);
    for (no_context, item) in [(Value::Null, "mug"), (json!(""), "pen")] {
        let body =
            json!({"context": no_context, "changes": [{"op": "add", "item": item, "quantity": 2}]});
        let saved = client
            .send_json("POST", "/v1/carts/alice?r=1&w=1", &[], &body)?
            .json()?;
        assert!(saved.get("context").is_none());
    }
    for (change, left) in [
        (
            json!({"op": "remove", "item": "mug", "quantity": 1}),
            json!({"pen": 2}),
        ),
        (json!({"op": "clear", "item": "", "quantity": 0}), json!({})),
    ] {
        let cart = client.cart("alice?r=1&w=1&strict=True")?.json()?;
        client.change("alice", &cart["context"], change)?.json()?;
        assert_eq!(client.cart("alice")?.json()?["items"], left);
    }

    let no_context = [("Cartwheel-Context", "")];
    client
        .send("PUT", "/v1/objects/note", &no_context, b"kept")?
        .json()?;
    assert_eq!(
        client
            .send("DELETE", "/v1/objects/note", &no_context, b"")?
            .status,
        400
    );
    assert_eq!(
        Client::values(&client.object("note?page=")?.json()?["versions"])?,
        [b"kept"]
    );
    Ok(())
}

#[test]
fn a_key_is_any_bytes_and_a_cart_any_size() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = cluster.client(NODE);
    let keys = [
        "%00",
        "%FF",
        "%FE",
        "a%2Fb",
        "a+b",
        "a%20b",
        "%2541",
        "A",
        &"%80".repeat(1024),
    ];
    for (key, quantity) in keys.iter().zip(1..) {
        client.add(key, "", quantity)?.json()?;
    }
    for (key, quantity) in keys.iter().zip(1..) {
        assert_eq!(
            client.cart(key)?.json()?["items"],
            json!({"": quantity}),
            "{key}"
        );
    }

    // The largest write there is. Its context has over a megabyte, and its token must still fit in a URL.
    let add = |n| json!({"op": "add", "item": format!("{n:01024}"), "quantity": 2});
    let body = json!({"changes": (0..1000).map(add).collect::<Vec<_>>()});
    let saved = client
        .send_json("POST", "/v1/carts/large", &[], &body)?
        .json()?;
    let cart = client
        .cart(&format!("large?after={}", text(&saved["token"])))?
        .json()?;
    assert_eq!(cart["items"].as_object().context("no items")?.len(), 1000);
    client
        .change("large", &cart["context"], json!({"op": "clear"}))?
        .json()?;
    assert_eq!(client.cart("large")?.json()?["items"], json!({}));
    Ok(())
}

#[test]
fn siblings_are_read_in_pages_and_deleted_by_each_page_s_context() -> Result<()> {
    let cluster = three_nodes()?;
    let mut client = cluster.client(NODE);
    let mut values: Vec<_> = (0..12)
        .map(|n| vec![n; 1 << 20])
        .chain([Vec::new()])
        .collect();
    for value in &values {
        client.put("photo", &Value::Null, value)?.json()?;
    }

    let (mut read, mut path, mut pages) = (Vec::new(), Some("photo".to_owned()), 0);
    while let Some(this) = path {
        let page = client.object(&this)?.json()?;
        read.extend(Client::values(&page["versions"])?);
        assert!(client.delete("photo", &page["context"])?.json()?["context"].is_string());
        path = page["next"]
            .as_str()
            .map(|next| format!("photo?page={next}"));
        pages += 1;
    }
    read.sort();
    values.sort();
    assert!(
        pages > 1 && read == values,
        "{} versions on {pages} pages",
        read.len()
    );
    let none = client.object("photo")?.json()?;
    assert_eq!(
        none,
        json!({"versions": [], "context": text(&none["context"]), "degraded": false, "next": null})
    );
    Ok(())
}

#[test]
fn plain_requests_get_the_same_answers_as_those_that_are_not() -> Result<()> {
    let cluster = one_node(&[])?;
    let body = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;
    let add = |body: &str| {
        let length = body.len();
        format!(
            "POST /v1/carts/a HTTP/1.1\r\nhost: localhost\r\nIdempotency-Key: k\r\nContent-Length: {length}\r\n\r\n{body}"
        )
    };
    let plain = add(body)
        + "GET /v1/carts/a?strict=true HTTP/1.1\r\nhost: localhost\r\n\r\n"
        + &add(&body.replace('1', "2"));
    let other = |connection| {
        format!("GET /v1/objects/a HTTP/1.1\r\nhost: localhost\r\nConnection: {connection}\r\n\r\n")
    };
    let plain = plain + "GET /health/ready HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let not_plain = plain.replace("host:", "origin: http://localhost\r\nhost:");
    let all = [plain, other("keep-alive"), not_plain, other("close")].concat();

    let answers = last_words(cluster.node(NODE).http_addr, all)?;
    let without_date = |answer: &str| {
        let (_, body) = answer.split_once("\r\n\r\n").unwrap();
        let length = format!("content-length: {}\r\n", body.len());
        assert_has(answer, &length);
        let mut answer = answer.replace(&length, "content-length: right\r\n");
        if let Some((_, rest)) = answer.split_once(r#""context":""#) {
            let context = rest.split('"').next().unwrap();
            answer = answer.replace(context, &undated(context));
        }
        answer
            .lines()
            .filter(|line| !line.starts_with("date: "))
            .collect::<Vec<_>>()
            .join("\n")
    };
    let answers: Vec<_> = answers
        .split("HTTP/1.1 ")
        .skip(1)
        .map(without_date)
        .collect();
    assert_eq!(answers.len(), 10);
    assert_eq!(answers[..4], answers[5..9]);
    assert_has(&answers[1], r#"{"items":{"mug":1}"#);
    assert_has(&answers[2], "422 ");
    // Otherwise a cache in front may show a cart that has been sold.
    (answers.iter()).for_each(|it| assert_has(it, "cache-control: no-store"));
    Ok(())
}

#[test]
fn both_doors_say_when_too_few_nodes_answer() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut client, mut redis) = (cluster.client(NODE), crate::redis(&cluster)?);
    client.add("alice?w=3", "mug", 1)?.json()?;
    cluster.kill_all(&["central-1", "west-1"])?;

    assert_eq!(client.cart("alice")?.json()?["degraded"], true);
    assert_eq!(client.cart("alice?strict=true")?.status, 503);
    let refused = client.add("bob", "mug", 1)?;
    assert_eq!(refused.status, 504);
    assert_has(String::from_utf8(refused.body)?, "may still appear");

    assert_has(redis.say("CART.GET alice")?, "[:1 ");
    assert_has(redis.say("CART.GET alice STRICT")?, "-CLUSTERDOWN_READ ");
    assert_has(redis.say("HGETALL alice")?, "-CLUSTERDOWN_READ ");
    redis.call("CART.STALE ON")?;
    assert_eq!(redis.say("HGETALL alice")?, "[mug 1]");
    assert_eq!(redis.say("CART.ADD alice mug 1 W 1")?, ":2");
    // The second finds nothing to remove, but only because of the first, which was not saved.
    for write in ["HINCRBY bob mug 1", "HDEL alice mug", "HDEL alice mug"] {
        assert_has(redis.say(write)?, "-UNCONFIRMED ");
    }
    Ok(())
}

/// Only hyper keeps a buffer for an idle connection.
#[test]
fn a_connection_goes_back_to_the_fast_path_after_a_request_that_is_not_plain() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut clients = Vec::from_iter((0..20).map(|_| cluster.client(NODE)));
    for client in &mut clients {
        assert_eq!(client.get("/v1/objects/a")?.status, 200);
    }
    // Buffers are counted twice a second.
    std::thread::sleep(Duration::from_millis(1500));
    let bytes = clients[0].metric("cartwheel_client_connection_buffer_bytes", &[])?;
    assert!(bytes < 65_536.0, "{bytes}");
    Ok(())
}

#[test]
fn no_byte_is_lost_as_a_connection_changes_hands() -> Result<()> {
    const ROUNDS: usize = 30;
    let (cluster, value) = (one_node(&[])?, "v".repeat(300_000));
    let request = |line: &str, headers: &str, body: &str| {
        format!("{line} HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n{body}")
    };
    let sized =
        |line, body: &str| request(line, &format!("content-length: {}\r\n", body.len()), body);
    let add = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;
    let chunks = format!("{:x}\r\n{add}\r\n0\r\n\r\n", add.len());
    let round = [
        sized("POST /v1/carts/a", add),
        request("GET /v1/objects/large", "", ""),
        request(
            "POST /v1/carts/a",
            "transfer-encoding: chunked\r\n",
            &chunks,
        ),
        request("GET /v1/carts/a", "", ""),
    ];
    let all = sized("PUT /v1/objects/large", &value)
        + &round.concat().repeat(ROUNDS)
        + &request("GET /health/ready", "connection: close\r\n", "");

    // The requests come in pieces that end anywhere, and the socket is full for most answers.
    let (mut socket, mut answers) = (connect(cluster.node(NODE).http_addr)?, Vec::new());
    let mut sender = socket.try_clone()?;
    sender.set_nodelay(true)?;
    let sending = std::thread::spawn(move || {
        let (first, rest) = all.as_bytes().split_at(value.len());
        std::iter::once(first)
            .chain(rest.chunks(61))
            .try_for_each(|piece| {
                std::thread::sleep(Duration::from_millis(3));
                sender.write_all(piece)
            })
    });
    while (&mut socket).take(50_000).read_to_end(&mut answers)? > 0 {
        std::thread::sleep(Duration::from_millis(2));
    }
    sending.join().unwrap()?;

    let (mut rest, mut quantities) = (str::from_utf8(&answers)?, Vec::new());
    for _ in 0..ROUNDS * round.len() + 2 {
        let (head, after) = rest
            .split_once("\r\n\r\n")
            .context("an answer is missing")?;
        assert!(head.starts_with("HTTP/1.1 200 OK"), "{head:.300}");
        let length = head
            .lines()
            .find_map(|it| it.strip_prefix("content-length: "));
        let body;
        (body, rest) = after.split_at(length.context("it has no length")?.parse()?);
        quantities.extend(serde_json::from_str::<Value>(body)?["items"]["mug"].as_u64());
    }
    assert_eq!(rest, "");
    assert_eq!(
        quantities,
        Vec::from_iter((1..=ROUNDS as u64).map(|it| 2 * it))
    );
    Ok(())
}
