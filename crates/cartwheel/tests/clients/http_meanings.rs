//! HTTP's statuses and headers mean here what stock clients take them to mean.

use anyhow::Result;
use serde_json::json;

use crate::{NODE, assert_has, last_words, one_node, three_nodes};

#[test]
fn an_unconfirmed_write_gets_503_only_if_it_is_safe_to_repeat() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.client(NODE).add("ada?w=3", "mug", 1)?.json()?;
    let context = cluster.client(NODE).cart("ada")?.json()?["context"].take();
    cluster.kill_all(&["central-1", "west-1"])?;

    let change =
        |op| json!({"context": context, "changes": [{"op": op, "item": "mug", "quantity": 1}]});
    let (plain, keyed) = (&[][..], &[("idempotency-key", "k")][..]);
    for (method, path, headers, body, status) in [
        (
            "PUT",
            "carts/ada/deadline",
            plain,
            json!({"seconds": 1000}),
            504,
        ),
        ("POST", "carts/ada", plain, change("add"), 504),
        ("POST", "carts/ada", plain, change("set"), 504),
        ("POST", "carts/ada", keyed, change("add"), 503),
        ("POST", "carts/ada", plain, change("remove"), 503),
        ("PUT", "objects/ada", plain, json!(1), 504),
        ("PUT", "objects/ada", keyed, json!(1), 503),
    ] {
        // The second keeps a cart's write off the fast path.
        for connection in ["keep-alive", "close"] {
            let headers = [headers, &[("connection", connection)]].concat();
            let answer =
                cluster
                    .client(NODE)
                    .send_json(method, &format!("/v1/{path}"), &headers, &body)?;
            assert_eq!(answer.status, status, "{method} {path} {headers:?} {body}");
        }
    }
    Ok(())
}

#[test]
fn a_write_with_a_header_that_would_change_its_meaning_is_refused() -> Result<()> {
    const BODY: &str = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;
    let cluster = one_node(&[])?;
    for (method, path, contents) in [
        ("POST", "/v1/carts/k", "items"),
        ("PUT", "/v1/objects/k", "versions"),
    ] {
        let read = |header| {
            anyhow::Ok(
                cluster
                    .client(NODE)
                    .send("GET", path, &[header], b"")?
                    .json()?[contents]
                    .take(),
            )
        };
        let write = |header| {
            cluster
                .client(NODE)
                .send(method, path, &[header], BODY.as_bytes())
        };
        let harmless = ("Content-Encoding", "identity");
        let nothing = read(harmless)?;
        for codings in ["gzip, chunked", "gzip\r\nTransfer-Encoding: chunked"] {
            let request = format!(
                "{method} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nTransfer-Encoding: {codings}\r\n\r\n{:x}\r\n{BODY}\r\n0\r\n\r\n",
                BODY.len()
            );
            assert_has(
                last_words(cluster.node(NODE).http_addr, request)?,
                "400 Bad",
            );
        }
        for (header, status) in [
            (("If-Match", "\"a\""), 400),
            (("If-None-Match", "*"), 400),
            (
                ("If-Unmodified-Since", "Thu, 01 Jan 2026 00:00:00 GMT"),
                400,
            ),
            (("Content-Range", "bytes 0-57/100"), 400),
            (("Content-Encoding", "gzip"), 415),
        ] {
            assert_eq!(write(header)?.status, status, "{method} {header:?}");
            assert_eq!(read(header)?, nothing);
        }
        write(harmless)?.json()?;
        assert_ne!(read(harmless)?, nothing);
    }
    Ok(())
}
