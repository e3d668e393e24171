//! Clients that take too much are held back or cut off, and the others go on.

use std::io::{Read, Write};

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, wait_for};

use crate::resp::frame;
use crate::{NODE, PATIENCE, assert_has, connect, last_words, one_node, redis};

fn wait_for_metric(
    client: &mut Client,
    name: &str,
    labels: &[&str],
    is_right: fn(f64) -> bool,
) -> Result<()> {
    wait_for(name, PATIENCE, || {
        let value = client.metric(name, labels)?;
        ensure!(is_right(value), "it is {value}");
        Ok(())
    })
}

const REJECTED: &str = "cartwheel_client_rejections_total";
const BUFFERED: &str = "cartwheel_client_buffered_bytes";

#[test]
fn a_connection_too_many_is_told_so() -> Result<()> {
    let cluster = one_node(&["--max-connections=4"])?;
    let (node, mut client) = (cluster.node(NODE), cluster.client(NODE));
    client.status()?;
    let held =
        [node.http_addr, node.redis_addr].repeat(4).into_iter().map(connect).collect::<Result<Vec<_>>>()?;
    assert_has(last_words(node.redis_addr, "")?, "-ERR max number of clients");
    assert_has(last_words(node.http_addr, "")?, "503 Service Unavailable");
    wait_for_metric(&mut client, REJECTED, &["too_many_connections"], |count| count >= 2.0)?;
    drop(held);
    wait_for("room", PATIENCE, || {
        ensure!(redis(&cluster)?.say("PING")? == "+PONG");
        Ok(())
    })
}

#[test]
fn a_slow_client_is_cut_off_and_an_idle_one_is_not() -> Result<()> {
    let cluster = one_node(&["--client-timeout=2"])?;
    let (node, mut client, mut idle) = (cluster.node(NODE), cluster.client(NODE), redis(&cluster)?);
    idle.call(&format!("OBJ.PUT large {}", "x".repeat(1 << 20)))?;
    let mut idle_http = connect(node.http_addr)?;
    idle_http.write_all(b"GET /health/ready HTTP/1.1\r\n\r\n")?;

    // None of these finishes its request, or reads its replies.
    let slow = [
        (node.redis_addr, "*2\r\n$4\r\nECHO\r\n$100000\r\nab".into()),
        (node.redis_addr, "OBJ.GET large\r\n".repeat(500)),
        (node.http_addr, String::new()),
        (node.http_addr, "GET /v1/carts/k HTTP/1.1\r\nx: ".into()),
        (node.http_addr, "PUT /v1/objects/k HTTP/1.1\r\ncontent-length: 500000\r\n\r\nab".into()),
        (node.http_addr, "PUT /v1/admin/links HTTP/1.1\r\ncontent-length: 50\r\n\r\n{".into()),
        (node.http_addr, "GET /v1/objects/large HTTP/1.1\r\n\r\n".repeat(100)),
    ];
    let mut sockets = Vec::new();
    for (address, bytes) in slow {
        sockets.push(connect(address)?);
        sockets.last().unwrap().write_all(bytes.as_bytes())?;
    }
    wait_for_metric(&mut client, REJECTED, &["slow_client"], |count| count == 7.0)?;
    wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes == 0.0)?;

    assert_has(idle.say("OBJ.GET k")?, " []]");
    let mut answers = String::new();
    idle_http.write_all(b"GET /health/ready HTTP/1.1\r\nconnection: close\r\n\r\n")?;
    idle_http.read_to_string(&mut answers)?;
    assert_eq!(answers.matches("200 OK").count(), 2);
    Ok(())
}

#[test]
fn large_requests_wait_for_room_while_small_ones_are_served() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32", "--client-timeout=600"])?;
    let mut client = cluster.client(NODE);
    let put = frame([&b"OBJ.PUT"[..], b"k", &[7; 100_000]]);
    let mut senders = Vec::new();
    for _ in 0..20 {
        let mut sender = redis(&cluster)?;
        sender.send(&put[..1000])?;
        senders.push(sender);
    }
    wait_for_metric(&mut client, REJECTED, &["buffers_full"], |count| count > 0.0)?;
    let mut heads = Vec::new();
    for _ in 0..100 {
        heads.push(connect(cluster.node(NODE).http_addr)?);
        // The node hangs up on those that it has no room for.
        let _ = heads
            .last()
            .unwrap()
            .write_all(format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(200_000)).as_bytes());
    }
    wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes > f64::from(31 << 20))?;
    assert!(client.metric(BUFFERED, &[])? <= f64::from(32 << 20));
    assert_eq!(redis(&cluster)?.say("HINCRBY k mug 1")?, ":1");
    client.add("k", "mug", 1)?.json()?;

    drop(heads);
    std::thread::scope(|scope| {
        for sender in &mut senders {
            scope.spawn(|| {
                assert_has(sender.send(&put[1000..]).and_then(|()| sender.receive()).unwrap(), "[:0 ")
            });
        }
    });
    wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes == 0.0)
}
