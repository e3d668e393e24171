//! A cart's lines in pages, with their dates.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use cartwheel_harness::Client;
use serde_json::{Value, json};

use crate::{NODE, one_node, redis};

/// Goes through the pages, two lines at a time.
fn lines(http: &mut Client, key: &str, order: &str) -> Result<Vec<Value>> {
    let (mut all, mut next) = (Vec::new(), Some(String::new()));
    while let Some(page) = next {
        let page = http
            .get(&format!(
                "/v1/carts/{key}/lines?order={order}&count=2&page={page}"
            ))?
            .json()?;
        all.extend_from_slice(page["lines"].as_array().unwrap());
        next = page["next"].as_str().map(String::from);
    }
    Ok(all)
}

#[test]
fn lines_and_members_come_by_name_or_by_the_date_of_their_oldest_write() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    for name in ["c", "a", "e", "b", "d", "a"] {
        redis.pipeline(&[
            format!("HINCRBY cart {name} 1"),
            format!("SADD set {name}"),
            format!("ZINCRBY zset 1.5 {name}"),
        ])?;
        // Lines of one millisecond are in the order of their names.
        std::thread::sleep(Duration::from_millis(50));
    }
    for (key, order, expected) in [
        ("cart", "name", "abcde"),
        ("cart", "oldest", "caebd"),
        ("cart", "newest", "dbeac"),
        ("set", "newest", "adbec"),
        ("zset", "oldest", "caebd"),
        ("none", "name", ""),
    ] {
        let names = String::from_iter(
            lines(http, key, order)?
                .iter()
                .filter_map(|it| it["item"].as_str()),
        );
        assert_eq!(names, expected, "{key} by {order}");
    }
    let line = &lines(http, "cart", "name")?[0];
    let age = UNIX_EPOCH
        .elapsed()?
        .abs_diff(Duration::from_millis(line["added_at"].as_u64().unwrap()));
    assert!(
        line["quantity"] == 2 && age < Duration::from_secs(3600),
        "{line}"
    );
    assert_eq!(lines(http, "zset", "name")?[0]["score"], "3.0");
    Ok(())
}

#[test]
fn a_pages_context_covers_its_own_lines_and_its_cursor_outlives_them() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    http.change(
        "k",
        &Value::Null,
        json!({"op": "add", "item": "a", "quantity": 1, "details": {"cents": 5}}),
    )?
    .json()?;
    redis.pipeline(&["HSET k b gift c 3", "EXPIREAT k 4000000000"])?;
    let first = http.get("/v1/carts/k/lines?count=2&strict=true")?.json()?;
    assert_eq!(
        [&first["total"], &first["lines"][0]["details"]["cents"]],
        [3, 5]
    );
    assert_eq!(first["lines"][1]["value"], json!({"text": "gift"}));
    http.change("k", &first["context"], json!({"op": "clear"}))?
        .json()?;
    assert_eq!(
        [redis.say("HGETALL k")?, redis.say("EXPIRETIME k")?],
        ["[c 3]", ":4000000000"]
    );

    let next = format!("page={}", first["next"].as_str().unwrap());
    let last = http.get(&format!("/v1/carts/k/lines?{next}"))?.json()?;
    assert_eq!(
        (&last["lines"][0]["item"], &last["next"]),
        (&json!("c"), &Value::Null)
    );
    for wrong in [
        "count=0",
        "count=1001",
        "order=date",
        "page=*",
        "count=1&count=1",
        "cout=1",
        &format!("order=newest&{next}"),
    ] {
        assert_eq!(
            http.get(&format!("/v1/carts/k/lines?{wrong}"))?.status,
            400,
            "{wrong}"
        );
    }
    Ok(())
}
