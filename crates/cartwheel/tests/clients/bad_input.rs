//! Bad input gets a clear error, changes nothing, and never stops a node.

use anyhow::Result;
use cartwheel_harness::{Client, Cluster};
use serde_json::{Value, json};

use crate::resp::frame;
use crate::{NODE, assert_has, last_words, redis, three_nodes, undated};

/// A cluster in which cart and object `k` hold something, and what a client may know of them.
struct Stocked {
    cluster: Cluster,
    before: [Value; 2],
    token: String,
    context: String,
    /// With one character changed.
    forged: String,
    object_context: String,
}

impl Stocked {
    fn start() -> Result<Self> {
        let cluster = three_nodes()?;
        let mut client = cluster.client(NODE);
        let token = client.add("k?w=3", "mug", 2)?.json()?["token"]
            .as_str()
            .unwrap()
            .into();
        client.put("k?w=3", &Value::Null, b"value")?.json()?;
        let before = Self::contents(&mut client)?;
        let [context, object_context] = before
            .each_ref()
            .map(|read| read["context"].as_str().unwrap().to_owned());
        let forged = format!(
            "{}{}{}",
            &context[..9],
            if &context[9..10] == "A" { 'B' } else { 'A' },
            &context[10..]
        );
        Ok(Self {
            cluster,
            before,
            token,
            context,
            forged,
            object_context,
        })
    }

    fn contents(client: &mut Client) -> Result<[Value; 2]> {
        Ok([
            client.cart("k?r=3")?.json()?,
            client.object("k?r=3")?.json()?,
        ])
    }

    fn assert_unharmed(mut self) -> Result<()> {
        let mut after = Self::contents(&mut self.cluster.client(NODE))?;
        for [cart, _] in [&mut self.before, &mut after] {
            cart["context"] = undated(cart["context"].as_str().unwrap()).into();
        }
        assert_eq!(after, self.before);
        self.cluster.check_alive()
    }
}

#[test]
fn over_http() -> Result<()> {
    let stocked = Stocked::start()?;
    let Stocked {
        cluster,
        token,
        context,
        forged,
        object_context,
        ..
    } = &stocked;
    let mut client = cluster.client(NODE);
    let mut refuse = |request: &str,
                      headers: &[(&str, &str)],
                      body: &str,
                      status: u16,
                      advice: &str|
     -> Result<()> {
        let (method, path) = request.split_once(' ').unwrap();
        let answer = client.send(method, path, headers, body.as_bytes())?;
        let problem: Value = serde_json::from_slice(&answer.body)?;
        assert_eq!(
            (answer.status, &problem["status"]),
            (status, &json!(status)),
            "{request:.80} {body:.80}: {problem}"
        );
        assert_has(&problem["detail"], advice);
        Ok(())
    };

    // Each wrong change comes after a right one, which must not be applied either.
    let add = json!({"op": "add", "item": "mug", "quantity": 1});
    let after_add = |change: Value| json!({"changes": [add, change]}).to_string();
    let adding =
        |quantity: Value| after_add(json!({"op": "add", "item": "mug", "quantity": quantity}));
    let clearing =
        |context: &str| json!({"context": context, "changes": [{"op": "clear"}]}).to_string();
    for (body, advice) in [
        (String::new(), "a body looks like"),
        (r#"{"changes": [{"op": "add""#.into(), "a body looks like"),
        (
            json!({"changes": [add], "contxt": "x"}).to_string(),
            "unknown field `contxt`",
        ),
        (json!({"changes": []}).to_string(), "1 to 1000 changes"),
        (
            json!({"changes": vec![&add; 1001]}).to_string(),
            "1 to 1000 changes",
        ),
        (adding(json!(0)), "from 1 to 1000000"),
        (adding(json!(-1)), "from 1 to 1000000"),
        (adding(json!(1.5)), "whole number"),
        (adding(json!(1_000_001)), "from 1 to 1000000"),
        (adding(json!(4_294_967_297u64)), "from 1 to 1000000"),
        (adding(json!("1")), "a body looks like"),
        (
            after_add(json!({"op": "add", "item": "x".repeat(1025), "quantity": 1})),
            "at most 1024 bytes",
        ),
        (
            after_add(json!({"op": "double", "item": "mug"})),
            "must be add or set",
        ),
        (
            after_add(json!({"op": "clear", "item": "mug"})),
            "must be add or set",
        ),
        (
            after_add(json!({"op": "remove", "item": "mug"})),
            "read the key first",
        ),
        (clearing(""), "read the key first"),
        (clearing(forged), "context is not valid"),
        (
            clearing(&context[..context.len() - 4]),
            "context is not valid",
        ),
        (clearing(token), "context is not valid"),
        (clearing(object_context), "context is not valid"),
    ] {
        refuse("POST /v1/carts/k", &[], &body, 400, advice)?;
    }
    refuse(
        "POST /v1/carts/other",
        &[],
        &clearing(context),
        400,
        "context is not valid",
    )?;
    refuse(
        "POST /v1/carts/k",
        &[("idempotency-key", &"x".repeat(256))],
        &adding(json!(1)),
        400,
        "1 to 255",
    )?;
    refuse(
        "POST /v1/carts/k?w=4",
        &[],
        &adding(json!(1)),
        400,
        "from 1 to 3",
    )?;
    refuse(
        "POST /v1/carts/k",
        &[],
        &" ".repeat(20 << 20),
        413,
        "at most",
    )?;
    refuse(
        "PUT /v1/objects/k",
        &[],
        &"x".repeat((1 << 20) + 1),
        413,
        "at most 1048576 bytes",
    )?;
    refuse(
        "PUT /v1/objects/k",
        &[("cartwheel-context", context)],
        "x",
        400,
        "context is not valid",
    )?;
    for (request, status, advice) in [
        ("DELETE /v1/objects/k", 400, "read the key first"),
        ("GET /v1/carts/k?r=0", 400, "from 1 to 3"),
        ("GET /v1/carts/k?r=two", 400, "from 1 to 3"),
        ("GET /v1/carts/k?r=1&r=2", 400, "only once"),
        ("GET /v1/carts/k?strict=yes", 400, "true or false"),
        ("GET /v1/carts/k?stict=true", 400, "no parameter"),
        (
            &format!("GET /v1/carts/k?after={context}"),
            400,
            "token is not valid",
        ),
        (
            &format!("GET /v1/carts/other?after={token}"),
            400,
            "token is not valid",
        ),
        ("GET /v1/objects/k?page=2", 400, "page is not valid"),
        (
            &format!("GET /v1/carts/{}", "k".repeat(1025)),
            400,
            "1 to 1024 bytes",
        ),
        ("GET /v1/carts/100%", 400, "%25"),
        ("GET /v1/carts/", 404, "cannot be empty"),
        ("GET /v1/carts/a/b", 404, "%2F"),
        ("DELETE /v1/carts/k", 405, "Allow"),
    ] {
        refuse(request, &[], "", status, advice)?;
    }

    let http = cluster.node(NODE).http_addr;
    let chunked = format!(
        "PUT /v1/objects/k HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\n\r\n200000\r\n{}",
        "x".repeat(0x18_0000)
    );
    assert_has(
        last_words(http, chunked)?,
        "413 Payload Too Large\r\ncontent-type: application/problem+json",
    );
    // A client that keeps its connections must be told of one that will not be kept.
    let unread = "PUT /v1/objects/k HTTP/1.1\r\nhost: localhost\r\ncontent-length: 2000000\r\n\r\n";
    assert_has(last_words(http, unread)?, "connection: close");
    assert_has(
        last_words(http, b"\x16\x03\x01 not HTTP\r\n\r\n")?,
        "400 Bad Request",
    );
    assert_has(
        last_words(
            http,
            format!(
                "GET / HTTP/1.1\r\nhost: localhost\r\nx: {}",
                "x".repeat(1 << 20)
            ),
        )?,
        "431 ",
    );
    stocked.assert_unharmed()
}

#[test]
fn over_the_redis_protocol() -> Result<()> {
    let stocked = Stocked::start()?;
    let Stocked {
        cluster,
        token,
        context,
        forged,
        ..
    } = &stocked;
    let mut redis = redis(cluster)?;
    let long = "x".repeat(1025);
    for (command, advice) in [
        ("HGETALL", "wrong number of arguments"),
        ("HSET k mug 1 pen", "wrong number of arguments"),
        (
            &format!("HSET k mug 1 pen {}", "x".repeat((1 << 20) + 1)),
            "at most 1048576 bytes",
        ),
        ("CART.WRITE k SET mug -1", "whole number from 0"),
        ("HINCRBY k mug 1000001", "out of range"),
        ("HINCRBY k mug -9223372036854775808", "out of range"),
        (&format!("HINCRBY k {long} 1"), "at most 1024 bytes"),
        (&format!("DEL k {long}"), "1 to 1024 bytes"),
        ("HLEN ", "1 to 1024 bytes"),
        (&format!("HDEL k{}", " mug".repeat(1001)), "at most 1000"),
        ("CART.ADD k mug 0", "from 1 to 1000000"),
        ("CART.ADD k mug 1 W 4", "from 1 to 3"),
        ("CART.ADD k mug 1 ID", "use CART.ADD key item n"),
        ("CART.ADD k mug 1 ID a ID b", "syntax error"),
        ("CART.GET k R 0", "from 1 to 3"),
        (
            &format!("CART.GET other AFTER {token}"),
            "token is not valid",
        ),
        ("CART.WRITE k W 2", "1 to 1000 changes"),
        ("CART.WRITE k ADD mug 1 ADD mug", "syntax error"),
        ("CART.WRITE k ADD mug 1 CLEAR", "read the key first"),
        (
            &format!("CART.WRITE k CONTEXT {forged} CLEAR"),
            "context is not valid",
        ),
        (&format!("OBJ.DEL k {context}"), "context is not valid"),
        (
            &format!("OBJ.PUT k {}", "x".repeat((1 << 20) + 1)),
            "at most 1048576 bytes",
        ),
        ("OBJ.GET k PAGE 2", "page is not valid"),
        ("NO\r\n+OK", "unknown command"),
    ] {
        let reply = redis.say(command)?;
        assert!(
            reply.starts_with("-ERR ") && reply.contains(advice),
            "{command:.80}: {reply}"
        );
    }
    redis.send(&frame([&b"HINCRBY"[..], b"k", &[0xff; 1025], b"1"]))?;
    assert_has(redis.receive()?, "at most 1024 bytes");
    assert_eq!(redis.say("PING")?, "+PONG");

    // After a broken frame nothing can be trusted to be a command, so the connection ends there.
    let address = cluster.node(NODE).redis_addr;
    for broken in [
        "*-2\r\n",
        "*1\r\n*1\r\n",
        "*1\r\n$2\r\nabc\r\n",
        "*99999999999\r\n",
        "*1\r\n$99999999999\r\n",
    ] {
        let words = last_words(address, format!("PING\r\n{broken}DEL k\r\n"))?;
        assert!(
            words.starts_with("+PONG\r\n-ERR Protocol error") && words.lines().count() == 2,
            "{words}"
        );
    }
    // If one that is only too large ended the connection, a stock client would send its whole pipeline again.
    for large in [
        frame([&b"OBJ.PUT"[..], b"k", &vec![0; 20 << 20]]),
        frame([&b"DEL"[..]].into_iter().chain([&b"k"[..]; 17_000])),
    ] {
        let twice = [
            &large[..],
            b"MULTI\r\nDEL k\r\n",
            &large,
            b"EXEC\r\nQUIT\r\n",
        ]
        .concat();
        let words = last_words(address, twice)?;
        let due = [
            "too large",
            "+OK",
            "+QUEUED",
            "too large",
            "-EXECABORT",
            "+OK",
        ];
        assert_eq!(words.lines().count(), due.len(), "{words}");
        (words.lines().zip(due)).for_each(|(line, due)| assert_has(line, due));
    }
    assert_has(
        last_words(address, "POST / HTTP/1.1\r\nHost: x\r\n\r\nDEL k\r\n")?,
        "--http-addr",
    );
    stocked.assert_unharmed()
}
