//! A node's figures are those of its clients' commands, and Redis's own tools find a slow command or a noisy client.

use std::fs;

use anyhow::{Context, Result, ensure};
use cartwheel_admin_client::Metrics;
use cartwheel_harness::{Cluster, Spec, wait_for};
use serde_json::json;

use crate::resp::Redis;
use crate::security::{Guarded, new_token, wait_until_it_answers};
use crate::stock::{Program, with_client};
use crate::{BINARY, NODE, PATIENCE, assert_has, last_words, one_node, redis};

#[test]
fn each_command_counts_once_however_many_steps_it_has() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, http) = (redis(&cluster)?, &mut cluster.client(NODE));
    redis.pipeline(&["HSET guest mug 1", "HGETALL guest", "GET guest", "PING"])?;
    redis.pipeline(&["CART.MERGE ada guest", "NONSENSE"])?;
    http.cart("ada")?.json()?;
    http.send_json(
        "POST",
        "/v1/carts/ada/take",
        &[("Idempotency-Key", "k")],
        &json!({}),
    )?
    .json()?;
    let mut count = |name: &str, label: &str| http.metric(&format!("cartwheel_{name}"), &[label]);
    for command in [
        "hset",
        "hgetall",
        "cart.merge",
        "ping",
        "unknown",
        "http-read-cart",
        "http-take",
    ] {
        let label = format!("command=\"{command}\"");
        assert_eq!(
            count("command_duration_seconds_count", &label)?,
            1.0,
            "{command}"
        );
    }
    assert_eq!(count("command_errors_total", "command=\"get\"")?, 1.0);
    assert_eq!(
        count("request_duration_seconds_count", "kind=\"write\"")?,
        3.0
    );
    assert_eq!(
        count("request_duration_seconds_count", "kind=\"read\"")?,
        3.0
    );
    assert_has(redis.say("INFO commandstats")?, "cmdstat_hset:calls=1,");
    Ok(())
}

#[test]
fn the_slow_log_tells_a_slow_command_from_one_that_waited_behind_it() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    redis.call("CLIENT SETNAME storefront")?;
    cluster.cut_off(&[NODE.to_owned()])?;
    assert_eq!(redis.say("SLOWLOG RESET")?, "+OK");
    assert_has(
        &redis.pipeline(&["HGETALL ada", "PING"])?[0],
        "-CLUSTERDOWN_READ",
    );
    let log = redis.call("SLOWLOG GET -1")?;
    let stages = |command: &str| -> Result<Vec<u64>> {
        let entry = log
            .parts()
            .iter()
            .find(|it| it.parts()[3].to_string().starts_with(command))
            .unwrap();
        assert_eq!(entry.parts()[5].to_string(), "storefront");
        let words = entry.parts()[3].parts().last().unwrap().to_string();
        let millis = |it: &str| {
            Ok(it
                .split_once('=')
                .unwrap()
                .1
                .trim_end_matches("ms")
                .parse()?)
        };
        words.split(' ').map(millis).collect()
    };
    assert!(stages("[hgetall ada")?[2] >= 100 && stages("[ping")?[1] >= 100);
    assert_eq!(
        cluster
            .client(NODE)
            .metric("cartwheel_refused_reads_total", &[])?,
        1.0
    );
    Ok(())
}

#[test]
fn only_an_operator_sees_and_closes_another_tokens_connections() -> Result<()> {
    let cluster = Guarded::plan()?;
    let file = cluster.dir().join("tokens");
    let tokens = [new_token(&file, "write")?, new_token(&file, "admin")?];
    let mut guarded = Guarded::start(cluster, &["--tokens-file=tokens"])?;
    wait_until_it_answers(&guarded.cluster, &tokens[1])?;
    let [mut shop, mut operator] =
        [0, 1].map(|_| Redis::connect(guarded.cluster.node(NODE).redis_addr).unwrap());
    for (redis, (token, name)) in [&mut shop, &mut operator]
        .into_iter()
        .zip(tokens.iter().zip(["shop", "operator"]))
    {
        redis.pipeline(&[format!("AUTH {token}"), format!("CLIENT SETNAME {name}")])?;
    }
    let lines = fs::read_to_string(&file)?;
    let user = &lines.split_once("write blake3:").unwrap().1[..8];
    assert!(!shop.say("CLIENT LIST")?.contains("name=operator"));
    assert_has(
        operator.say("CLIENT LIST")?,
        &format!("user={user} protocol=redis"),
    );
    assert_has(shop.say("CLIENT KILL ID 1")?, "-NOPERM");
    assert_has(shop.say("SLOWLOG RESET")?, "-NOPERM");
    assert_has(operator.say("CLIENT KILL TYPE normal")?, "-ERR syntax");
    assert_eq!(operator.say(&format!("CLIENT KILL USER {user}"))?, ":1");
    guarded.cluster.wait_for("the connection to close", |_| {
        ensure!(shop.call("PING").is_err());
        Ok(())
    })
}

#[test]
fn redis_exporter_reports_the_keys_and_the_commands() -> Result<()> {
    const KEYS: u32 = 20_000;
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for first in (0..KEYS).step_by(1000) {
        let writes = (first..first + 1000).map(|it| format!("HINCRBY cart:{it} mug 1"));
        redis.pipeline(&Vec::from_iter(writes))?;
    }
    assert!(
        !redis.say("INFO")?.contains("Keyspace"),
        "a client's handshake lists nothing"
    );

    let node = cluster.node(NODE).redis_addr;
    let exporter = std::net::TcpListener::bind((node.ip(), 0))?.local_addr()?;
    let _exporter = Program::start(with_client("prometheus-redis-exporter").args([
        format!("--redis.addr=redis://{node}"),
        format!("--web.listen-address={exporter}"),
    ]))?;
    let metric = |name: &str, labels: &[&str]| {
        let page = last_words(exporter, "GET /metrics HTTP/1.0\r\n\r\n")?;
        let (_, text) = page.split_once("\r\n\r\n").context("no body")?;
        (Metrics::from(text.to_owned()).sum(name, labels))
            .with_context(|| format!("no {name} in {text}"))
    };
    // A count that ran out of time is made again after a minute.
    let keys = wait_for("a count of the keys", 3 * PATIENCE, || {
        let keys = metric("redis_db_keys", &[])?;
        ensure!(keys > 0.0);
        Ok(keys)
    })?;
    assert!((keys / f64::from(KEYS) - 1.0).abs() < 0.15, "{keys}");
    assert_eq!(metric("redis_up", &[])?, 1.0);
    assert!(metric("redis_connections_received_total", &[])? >= 2.0);
    assert_has(redis.say("INFO stats")?, "total_error_replies:0");
    assert_eq!(
        metric("redis_commands_total", &["cmd=\"hincrby\""])?,
        f64::from(KEYS)
    );
    assert_has(redis.say("INFO")?, &format!("db0:keys={keys},"));
    Ok(())
}
