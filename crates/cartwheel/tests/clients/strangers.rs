//! Connections that have shown no token get little, and take nothing from those that have.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, wait_for};

use crate::security::{Guarded, new_token, wait_until_it_answers};
use crate::{NODE, PATIENCE, assert_has, connect, last_words, redis, three_nodes};

const HEALTH_CHECK: &[u8] = b"GET /health/ready HTTP/1.1\r\nhost: localhost\r\n\r\n";

fn guarded(flags: &[&str]) -> Result<(Guarded, String)> {
    let cluster = Guarded::plan()?;
    let token = new_token(&cluster.dir().join("tokens"), "admin")?;
    let node = Guarded::start(cluster, &[flags, &["--tokens-file=tokens"]].concat())?;
    wait_until_it_answers(&node.cluster, &token)?;
    Ok((node, token))
}

/// On a connection of its own.
fn status(cluster: &Cluster, token: &str, method: &str, path: &str, body: &[u8]) -> Result<u16> {
    let authorization = format!("Bearer {token}");
    Ok(cluster
        .client(NODE)
        .send(method, path, &[("authorization", &authorization)], body)?
        .status)
}

fn is_closed(mut socket: &TcpStream) -> bool {
    socket.read_to_end(&mut Vec::new()).map_or_else(
        |error| error.kind() == std::io::ErrorKind::ConnectionReset,
        |_| true,
    )
}

#[test]
fn idle_strangers_keep_nobody_out_and_push_out_only_each_other() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (Guarded { cluster, .. }, token) =
        &guarded(&["--max-connections=3", "--client-timeout=600"])?;
    let node = cluster.node(NODE);
    let mut till = redis(cluster)?;
    till.call(&format!("AUTH {token}"))?;

    let mut strangers = Vec::new();
    for _ in 0..1100 {
        let mut checker = connect(node.http_addr)?;
        checker.write_all(HEALTH_CHECK)?;
        checker.read_exact(&mut [0; 15])?;
        strangers.extend([checker, connect(node.redis_addr)?]);
    }
    assert!(is_closed(&strangers[0]) && is_closed(&strangers[1]));
    assert_eq!(till.say("HINCRBY k mug 1")?, ":1");
    for path in ["/v1/carts/k", "/health/ready", "/metrics"] {
        assert_eq!(status(cluster, token, "GET", path, b"")?, 200);
    }

    // The limit on clients is met when a token is shown.
    let mut others = [redis(cluster)?, redis(cluster)?];
    for other in &mut others {
        assert_eq!(other.say(&format!("AUTH {token}"))?, "+OK");
    }
    assert_has(
        last_words(node.redis_addr, format!("AUTH {token}\r\n"))?,
        "-ERR max number of clients",
    );
    Ok(())
}

#[test]
fn nothing_that_a_stranger_sends_puts_off_its_deadline() -> Result<()> {
    let (Guarded { cluster, .. }, token) = &guarded(&["--client-timeout=2"])?;
    let node = cluster.node(NODE);
    let mut till = redis(cluster)?;
    till.call(&format!("AUTH {token}"))?;
    let mut idle = connect(node.http_addr)?;
    idle.write_all(HEALTH_CHECK)?;
    for (address, request) in [
        (node.http_addr, HEALTH_CHECK),
        (node.redis_addr, b"AUTH guess\r\n"),
    ] {
        let mut busy = connect(address)?;
        wait_for("the node to hang up", PATIENCE, || {
            let answer = busy
                .write_all(request)
                .and_then(|()| busy.read(&mut [0; 1000]));
            ensure!(!answer.is_ok_and(|length| length > 0));
            Ok(())
        })?;
    }
    assert!(is_closed(&idle));
    assert_eq!(till.say("PING")?, "+PONG");

    // An idle client whose token is revoked is a stranger again.
    std::fs::write(cluster.dir().join("tokens"), "")?;
    assert!(is_closed(till.0.get_ref()));
    Ok(())
}

#[test]
fn unfinished_heads_spend_nothing_of_the_clients_budget() -> Result<()> {
    let (node, token) = &guarded(&["--client-buffer-mib=32", "--client-timeout=600"])?;
    let cluster = &node.cluster;
    let before = node.peak_memory_mib()?;
    let head = format!(
        "GET / HTTP/1.1\r\nhost: localhost\r\nx: {}",
        "x".repeat(250_000)
    );
    let mut strangers = Vec::new();
    for _ in 0..600 {
        let mut stranger = connect(cluster.node(NODE).http_addr)?;
        // The node hangs up on the oldest.
        let _ = stranger.write_all(head.as_bytes());
        strangers.push(stranger);
    }
    assert_eq!(
        status(cluster, token, "PUT", "/v1/objects/k", &[7; 1 << 20])?,
        200
    );
    assert_eq!(status(cluster, token, "GET", "/v1/objects/k", b"")?, 200);
    let long = head.replace(
        "GET / HTTP/1.1",
        &format!("GET /v1/carts/k HTTP/1.1\r\nauthorization: Bearer {token}"),
    );
    assert_has(
        last_words(cluster.node(NODE).http_addr, long + "\r\n\r\n")?,
        "200 OK",
    );
    let growth = node.peak_memory_mib()?.saturating_sub(before);
    assert!(growth < 100, "150 MB of heads took {growth} MiB");
    Ok(())
}

#[test]
fn a_request_needs_exactly_one_host() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    for path in ["/v1/carts/k", "/v1/objects/k", "/health/ready"] {
        for (rest, status) in [
            ("1.1", "400 Bad Request"),
            (
                "1.1\r\nhost: localhost\r\nhost: localhost",
                "400 Bad Request",
            ),
            ("1.0", "200 OK"),
        ] {
            let request = format!("GET {path} HTTP/{rest}\r\n\r\n");
            assert_has(last_words(cluster.node(NODE).http_addr, request)?, status);
        }
    }
    Ok(())
}

#[test]
fn silent_connections_to_the_peer_port_leave_descriptors_for_the_disk_and_for_clients() -> Result<()>
{
    let mut cluster = crate::one_node(&[])?;
    cluster.kill(NODE)?;
    let limit = ["prlimit", "--nofile=256"].map(String::from);
    let _node = cluster.run_beside(&[&limit, &cluster.command(NODE)[..]].concat())?;
    cluster.wait_for("a write", |it| it.client(NODE).add("ada", "mug", 1)?.json())?;
    let strangers = (0..300).map(|_| connect(cluster.node(NODE).peer_addr));
    let mut strangers = strangers.collect::<Result<Vec<_>, _>>()?;
    // Once the node hangs up on the last, it has accepted them all.
    strangers[299].write_all(&[0; 256])?;
    _ = std::io::Read::read(&mut strangers[299], &mut [0]);
    cluster.client(NODE).add("ada", "mug", 1)?.json()?;
    let log = std::fs::read_to_string(cluster.dir().join("beside.log"))?;
    assert!(!log.contains("Too many open files"), "{log}");
    Ok(())
}

/// Kubernetes stops a pod as soon as its hook ends, with or without an answer.
#[test]
fn a_stop_hook_outlasts_the_timeout_for_strangers() -> Result<()> {
    let mut cluster = three_nodes()?;
    new_token(&cluster.dir().join("tokens"), "admin")?;
    cluster.kill_all(&[NODE, "west-1"])?;
    let Guarded { cluster, .. } =
        &mut Guarded::start(cluster, &["--tokens-file=tokens", "--client-timeout=1"])?;
    let mut hook = connect(cluster.node(NODE).http_addr)?;
    hook.write_all(b"GET /health/stoppable?wait=true HTTP/1.1\r\nhost: localhost\r\n\r\n")?;
    // Two of these take longer than any one stranger's time.
    for _ in 0..2 {
        assert!(is_closed(&connect(cluster.node(NODE).http_addr)?));
    }
    cluster.restart("west-1")?;
    let mut answer = String::new();
    hook.read_to_string(&mut answer)?;
    assert_has(answer, "HTTP/1.1 200 ");
    Ok(())
}
