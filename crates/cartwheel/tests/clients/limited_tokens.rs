//! A token with prefixes reaches no other key, by any route.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::{Answer, Client, wait_for};
use serde_json::{Value as Json, json};

use crate::resp::Redis;
use crate::security::{Guarded, new_token, stdout, wait_until_it_answers};
use crate::{BINARY, NODE, PATIENCE, assert_has, redis};

const ADD: &str = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;

/// A node with two tenants' keys. The limited token has the shop's.
struct Tenants {
    node: Guarded,
    admin: String,
    limited: String,
}

impl Tenants {
    fn start() -> Result<Self> {
        let cluster = Guarded::plan()?;
        let file = cluster.dir().join("tokens");
        let admin = new_token(&file, "admin")?;
        let flags = ["token", "--role=write", "--prefix=shop:", "--prefix={t}a b"];
        let limited = stdout(Command::new(BINARY).args(flags).arg(file).output()?)?;
        let node = Guarded::start(cluster, &["--tokens-file=tokens"])?;
        wait_until_it_answers(&node.cluster, &admin)?;
        let tenants = Self {
            node,
            admin,
            limited,
        };
        let fill = [
            "HSET shop:{t} mug 1",
            "HSET bank:{t} gold 1",
            "OBJ.PUT shop:{t} v",
            "OBJ.PUT bank:{t} v",
        ];
        tenants.redis(&tenants.admin)?.pipeline(&fill)?;
        Ok(tenants)
    }

    fn redis(&self, token: &str) -> Result<Redis> {
        let mut redis = redis(&self.node.cluster)?;
        assert_eq!(redis.say(&format!("AUTH {token}"))?, "+OK");
        Ok(redis)
    }

    fn send(&self, token: &str, request: &str, body: &str) -> Result<Answer> {
        send(&mut self.node.cluster.client(NODE), token, request, body)
    }

    fn get(&self, token: &str, path: &str) -> Result<Json> {
        self.send(token, &format!("GET {path}"), "")?.json()
    }

    fn assert_bank_is_untouched(&self) -> Result<()> {
        let cart = self.get(&self.admin, "/v1/carts/bank:%7Bt%7D")?;
        assert_eq!(cart["items"], json!({"gold": 1}));
        assert_eq!(cart["expires_at"], Json::Null);
        let object = self.get(&self.admin, "/v1/objects/bank:%7Bt%7D")?;
        assert_eq!(Client::values(&object["versions"])?, [b"v"]);
        Ok(())
    }
}

fn send(client: &mut Client, token: &str, request: &str, body: &str) -> Result<Answer> {
    let (method, path) = request.split_once(' ').expect("a method and a path");
    let (bearer, id) = (format!("Bearer {token}"), rand::random::<u64>().to_string());
    let mut headers = vec![("authorization", bearer.as_str())];
    headers.extend((method == "POST").then_some(("idempotency-key", id.as_str())));
    Ok(client.send(method, path, &headers, body.as_bytes())?)
}

/// It goes by the node's own list of routes, so one that is added later is tried too.
#[test]
fn every_http_route_refuses_other_keys_or_is_closed() -> Result<()> {
    let tenants = Tenants::start()?;
    let narrowed = [
        "/metrics",
        "/v1/admin/history",
        "/v1/admin/overview",
        "/v1/admin/settling",
        "/v1/batch/read",
        "/v1/carts",
        "/v1/changes",
        "/v1/objects",
        "/v1/ring",
    ];
    let api = tenants.get(&tenants.limited, "/openapi.json")?;
    let mut with_keys = 0;
    for (path, methods) in api["paths"].as_object().unwrap() {
        if path.starts_with("/health/") || narrowed.contains(&path.as_str()) {
            continue;
        }
        for method in methods.as_object().unwrap().keys() {
            let status = |key: &str, guest: &str| -> Result<u16> {
                let path = path.replace("{key}", key).replace("{guest}", guest);
                let request = format!("{} {}", method.to_uppercase(), path.replace("{name}", NODE));
                let body = if method == "post" { ADD } else { "" };
                Ok(tenants.send(&tenants.limited, &request, body)?.status)
            };
            for other in ["bank:%7Bt%7D", "shop", "%7Bt%7Da", "x%2Fshop:", "shop%253A"] {
                assert_eq!(status(other, "shop:2")?, 403, "{method} {path}, {other}");
                if path.contains("{guest}") {
                    assert_eq!(status("shop:1", other)?, 403, "{method} {path}, {other}");
                }
            }
            let has_key = path.contains("{key}") && !path.starts_with("/v1/admin/");
            with_keys += usize::from(has_key);
            for own in ["shop:1", "%73hop%3A1", "%7Bt%7Da%20b"] {
                assert_eq!(
                    status(own, "shop:2")? != 403,
                    has_key,
                    "{method} {path}, {own}"
                );
            }
        }
    }
    assert!(with_keys >= 10);

    // One connection, which its first request leaves on the fast path.
    let mut client = tenants.node.cluster.client(NODE);
    for (key, status) in [("shop:3", 200), ("bank:%7Bt%7D", 403)] {
        let request = format!("POST /v1/carts/{key}");
        assert_eq!(
            send(&mut client, &tenants.limited, &request, ADD)?.status,
            status
        );
    }
    for (second, status) in [("shop:2", 200), ("bank:{t}", 403)] {
        let body = json!({"carts": ["shop:{t}", second]}).to_string();
        let answer = tenants.send(&tenants.limited, "POST /v1/batch/read", &body)?;
        assert_eq!(answer.status, status);
    }
    tenants.assert_bank_is_untouched()
}

#[test]
fn no_redis_command_reaches_another_key() -> Result<()> {
    let tenants = Tenants::start()?;
    let mut till = tenants.redis(&tenants.limited)?;
    for command in [
        "HGETALL KEY",
        "HINCRBY KEY mug 1",
        "HSET KEY mug 1",
        "EXPIRE KEY 1000",
        "MGET shop:1 KEY",
        "EXISTS shop:1 KEY",
        "CART.GET KEY",
        "CART.WRITE KEY ADD mug 1",
        "CART.ADD KEY mug 1 EX 1000",
        "CART.MERGE KEY shop:2",
        "CART.MERGE shop:2 KEY",
        "CART.TAKE KEY ID k",
        "OBJ.GET KEY",
        "OBJ.PUT KEY w",
        "RENAME KEY shop:{t}2",
        "RENAME shop:{t}2 KEY",
        "EVAL return(redis.call('hgetall',KEYS[1])) 1 KEY",
        "LMPOP 1 KEY LEFT",
        "DEL shop:1 KEY",
        "WATCH shop:{t} KEY",
    ] {
        assert_has(
            till.say(
                &command
                    .replace("KEY ", "bank:{t} ")
                    .replace(" KEY", " bank:{t}"),
            )?,
            "-NOPERM ",
        );
        let own = till.say(
            &command
                .replace("KEY ", "shop:{t} ")
                .replace(" KEY", " shop:{t}"),
        )?;
        assert!(!own.contains("NOPERM"), "{command}: {own}");
    }
    for script in [
        "return(redis.call('hgetall','bank:{t}')) 1 shop:{t}",
        "return(redis.call('hgetall',KEYS[2])) 2 shop:{t} bank:{t}",
        "return(redis.call('hgetall','bank:{t}')) 0",
    ] {
        assert_has(till.say(&format!("EVAL {script}"))?, "-ERR ");
    }
    for command in ["SLOWLOG GET", "SCRIPT FLUSH"] {
        assert_has(till.say(command)?, "-NOPERM ");
    }
    assert!(!till.say("INFO all")?.contains("db0"));

    let replies = till.pipeline(&["MULTI", "HSET shop:{t}3 mug 1", "DEL bank:{t}", "EXEC"])?;
    assert_has(format!("{} {}", replies[1], replies[2]), "+QUEUED -NOPERM ");
    assert_has(replies[3].to_string(), "-EXECABORT ");
    assert_eq!(till.say("EXISTS shop:{t}3")?, ":0");
    tenants.assert_bank_is_untouched()
}

#[test]
fn a_token_that_is_narrowed_cannot_finish_its_transaction() -> Result<()> {
    let tenants = Tenants::start()?;
    let mut till = tenants.redis(&tenants.limited)?;
    let mut other = tenants.redis(&tenants.limited)?;
    till.pipeline(&["MULTI", "DEL shop:{t}"])?;
    let file = tenants.node.cluster.dir().join("tokens");
    let narrowed = fs::read_to_string(&file)?.replace("prefix=shop:", "prefix=shop:eu:");
    fs::write(&file, narrowed)?;
    wait_for("the token to be narrowed", PATIENCE, || {
        ensure!(other.say("HLEN shop:{t}")?.starts_with("-NOPERM "));
        Ok(())
    })?;
    assert_has(till.say("EXEC")?, "-EXECABORT ");
    assert_eq!(tenants.redis(&tenants.admin)?.say("HLEN shop:{t}")?, ":1");
    Ok(())
}

#[test]
fn listings_the_feed_the_overview_and_an_export_have_only_its_keys() -> Result<()> {
    let tenants = Tenants::start()?;
    let (mut till, mut operator) = (
        tenants.redis(&tenants.limited)?,
        tenants.redis(&tenants.admin)?,
    );
    assert_eq!([till.say("DBSIZE")?, operator.say("DBSIZE")?], [":1", ":2"]);
    let scan = till.say("SCAN 0 COUNT 1000")?;
    assert!(scan.contains("shop:") && !scan.contains("bank"), "{scan}");
    for path in ["/v1/carts", "/v1/objects", "/v1/carts?every_owner=true"] {
        let page = tenants.get(&tenants.limited, path)?;
        assert_eq!(page["keys"], json!(["shop:%7Bt%7D"]), "{path}");
    }

    let mut cursor = wait_for("a cursor", PATIENCE, || {
        Ok(tenants.get(&tenants.limited, "/v1/changes")?["cursor"].take())
    })?;
    operator.say("HSET bank:2 gold 1")?;
    operator.say("HSET shop:2 mug 1")?;
    let mut named = BTreeSet::new();
    wait_for("the feed to name a cart", PATIENCE, || {
        let path = format!("/v1/changes?cursor={}", cursor.as_str().unwrap());
        let mut page = tenants.get(&tenants.limited, &path)?;
        cursor = page["cursor"].take();
        let changes = page["changes"].as_array().unwrap().iter();
        named.extend(changes.map(|it| it["cart"].as_str().unwrap().to_owned()));
        ensure!(named.contains("shop:2"));
        Ok(())
    })?;
    assert!(named.iter().all(|it| it.starts_with("shop:")), "{named:?}");

    let overview =
        |token| Ok::<_, anyhow::Error>(tenants.get(token, "/v1/admin/overview")?.to_string());
    wait_for("a hot key", PATIENCE, || {
        operator.pipeline(&["HGETALL bank:2"; 2000])?;
        assert!(!overview(&tenants.limited)?.contains("bank"));
        ensure!(overview(&tenants.admin)?.contains("bank:2"));
        Ok(())
    })?;

    let cluster = &tenants.node.cluster;
    let file = cluster.dir().join("export.jsonl");
    let mut export = Command::new(BINARY);
    export.arg("export").arg(&file);
    export.env("CARTWHEEL_ADDR", cluster.node(NODE).http_addr.to_string());
    let said = stdout(export.env("CARTWHEEL_TOKEN", &tenants.limited).output()?)?;
    assert_has(&said, "Exported 3 keys");
    assert_has(&said, "The token is limited");
    assert!(!fs::read_to_string(file)?.contains("bank"));
    Ok(())
}

#[test]
fn a_status_token_sees_the_cluster_and_no_key() -> Result<()> {
    let tenants = Tenants::start()?;
    let token = new_token(&tenants.node.cluster.dir().join("tokens"), "status")?;
    let overview = wait_for("the token to work", PATIENCE, || {
        tenants.get(&token, "/v1/admin/overview")
    })?;
    assert_eq!(overview["hides_keys"], true);
    let api = tenants.get(&token, "/openapi.json")?;
    for (path, methods) in api["paths"].as_object().unwrap() {
        let is_open = path.starts_with("/health/")
            || ["/metrics", "/v1/admin/overview", "/v1/admin/history"].contains(&path.as_str());
        let path = path.replace(['{', '}'], "");
        for method in methods.as_object().unwrap().keys() {
            let status = tenants
                .send(&token, &format!("{} {path}", method.to_uppercase()), "")?
                .status;
            assert_eq!(status != 403, is_open, "{method} {path}");
        }
    }
    let mut till = tenants.redis(&token)?;
    for command in ["HGETALL shop:{t}", "SCAN 0", "SLOWLOG GET"] {
        assert_has(till.say(command)?, "-NOPERM ");
    }
    Ok(())
}
