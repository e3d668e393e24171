//! Clients that take too much are held back or cut off, and the others go on.

use std::io::{Read, Write};

use anyhow::{Result, bail, ensure};
use cartwheel_harness::{Client, Cluster, wait_for};
use serde_json::Value;

use crate::resp::frame;
use crate::{NODE, PATIENCE, assert_has, connect, last_words, one_node, peak_memory_mib, redis};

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
const WAITING: &str = "cartwheel_client_pool_waiting";

#[test]
fn a_connection_too_many_is_told_so() -> Result<()> {
    let cluster = one_node(&["--max-connections=4"])?;
    let (node, mut client) = (cluster.node(NODE), cluster.client(NODE));
    client.status()?;
    let held = [node.http_addr, node.redis_addr]
        .repeat(4)
        .into_iter()
        .map(connect)
        .collect::<Result<Vec<_>>>()?;
    assert_has(
        last_words(node.redis_addr, "")?,
        "-ERR max number of clients",
    );
    assert_has(last_words(node.http_addr, "")?, "503 Service Unavailable");
    wait_for_metric(&mut client, REJECTED, &["too_many_connections"], |count| {
        count >= 2.0
    })?;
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
    idle_http.write_all(b"GET /health/ready HTTP/1.1\r\nhost: localhost\r\n\r\n")?;

    // None of these finishes its request, or reads its replies.
    let slow = [
        (node.redis_addr, "*2\r\n$4\r\nECHO\r\n$100000\r\nab".into()),
        (node.redis_addr, "OBJ.GET large\r\n".repeat(500)),
        (node.http_addr, String::new()),
        (
            node.http_addr,
            "GET /v1/carts/k HTTP/1.1\r\nhost: localhost\r\nx: ".into(),
        ),
        (
            node.http_addr,
            "PUT /v1/objects/k HTTP/1.1\r\nhost: localhost\r\ncontent-length: 500000\r\n\r\nab"
                .into(),
        ),
        (
            node.http_addr,
            "PUT /v1/admin/links HTTP/1.1\r\nhost: localhost\r\ncontent-length: 50\r\n\r\n{".into(),
        ),
        (
            node.http_addr,
            "GET /v1/objects/large HTTP/1.1\r\nhost: localhost\r\n\r\n".repeat(100),
        ),
    ];
    let mut sockets = Vec::new();
    for (address, bytes) in slow {
        sockets.push(connect(address)?);
        sockets.last().unwrap().write_all(bytes.as_bytes())?;
    }
    wait_for_metric(&mut client, REJECTED, &["slow_client"], |count| {
        count == 7.0
    })?;
    wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes == 0.0)?;

    assert_has(idle.say("OBJ.GET k")?, " []]");
    let mut answers = String::new();
    idle_http
        .write_all(b"GET /health/ready HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")?;
    idle_http.read_to_string(&mut answers)?;
    assert_eq!(answers.matches("200 OK").count(), 2);
    Ok(())
}

#[test]
fn large_requests_wait_for_room_while_small_ones_are_served() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32", "--client-timeout=600"])?;
    let (node, mut client) = (cluster.node(NODE), cluster.client(NODE));
    let put = frame([&b"OBJ.PUT"[..], b"k", &[7; 1_000_000]]);
    let long_head = format!(
        "GET / HTTP/1.1\r\nhost: localhost\r\nx: {}",
        "x".repeat(40_000)
    );
    // Each of these begins something large, and stalls.
    let mut stalled = Vec::new();
    let mut stall = |count, address, beginning: &[u8]| {
        (0..count).try_for_each(|_| {
            let mut socket = connect(address)?;
            socket.write_all(beginning)?;
            stalled.push(socket);
            anyhow::Ok(())
        })
    };

    // How much is held depends on who came first, so the commands do: one of them takes the whole pool of requests.
    stall(100, node.redis_addr, &put[..1000])?;
    wait_for_metric(&mut client, WAITING, &["requests"], |count| count > 0.0)?;
    stall(100, node.http_addr, long_head.as_bytes())?;
    wait_for("both pools to be full", PATIENCE, || {
        // Those that hold memory are cut off after a while, so others must keep coming.
        if client.metric(WAITING, &["common"])? == 0.0 {
            stall(1, node.http_addr, long_head.as_bytes())?;
            bail!("no head waits");
        }
        let bytes = client.metric(BUFFERED, &[])?;
        ensure!(bytes > f64::from(20 << 20), "they hold {bytes}");
        Ok(())
    })?;
    assert!(client.metric(REJECTED, &["buffers_full"])? > 0.0);
    let long_body =
        b"PUT /v1/objects/k HTTP/1.1\r\nhost: localhost\r\ncontent-length: 1000000\r\n\r\nab";
    stall(100, node.http_addr, long_body)?;
    wait_for_metric(&mut client, WAITING, &["requests"], |count| count > 100.0)?;
    assert!(
        client.metric(BUFFERED, &[])? <= f64::from(24 << 20),
        "the replies' quarter is not theirs to take"
    );
    assert_eq!(redis(&cluster)?.say("HINCRBY k mug 1")?, ":1");
    client.add("k", "mug", 1)?.json()?;
    client.object("k")?.json()?;

    // Nor can they keep out a large request that is really sent.
    let mut sender = redis(&cluster)?;
    assert_has(sender.send(&put).and_then(|()| sender.receive())?, "[:0 ");
    client.put("k", &Value::Null, &[7; 1_000_000])?.json()?;
    assert!(client.metric(REJECTED, &["holding_memory"])? > 0.0);
    drop(stalled);

    // Far more at once than there is room for, and none is refused.
    std::thread::scope(|scope| {
        for _ in 0..20 {
            scope.spawn(|| {
                let mut sender = redis(&cluster).unwrap();
                assert_has(
                    sender.send(&put).and_then(|()| sender.receive()).unwrap(),
                    "[:0 ",
                )
            });
        }
    });
    wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes == 0.0)
}

/// Gives the cart so many lines of a thousand bytes.
fn fill_cart(cluster: &Cluster, key: &str, lines: usize) -> Result<()> {
    let adds: Vec<_> = (0..lines)
        .map(|line| format!("ADD {line:01000} 1"))
        .collect();
    for adds in adds.chunks(1000) {
        assert_has(
            redis(cluster)?.say(&format!("CART.WRITE {key} {}", adds.join(" ")))?,
            "[:0 ",
        );
    }
    Ok(())
}

#[test]
fn clients_that_do_not_read_stay_within_the_budget_and_starve_nobody() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32", "--client-timeout=600"])?;
    let (node, mut client) = (cluster.node(NODE), cluster.client(NODE));
    fill_cart(&cluster, "large", 2000)?;
    fill_cart(&cluster, "middling", 60)?;
    let before = peak_memory_mib(node.pid().unwrap())?;
    let mut deaf = Vec::new();
    for key in ["large", "middling"].repeat(20) {
        for (address, request) in [
            (node.redis_addr, format!("CART.GET {key}\r\n")),
            (
                node.redis_addr,
                format!("HLEN k\r\nHGETALL {key}\r\nEXISTS {key} k {key}\r\n"),
            ),
            (
                node.http_addr,
                format!("GET /v1/carts/{key} HTTP/1.1\r\nhost: localhost\r\n\r\n"),
            ),
            (
                node.http_addr,
                format!("GET /v1/admin/replicas/carts/{key} HTTP/1.1\r\nhost: localhost\r\n\r\n"),
            ),
        ] {
            deaf.push(connect(address)?);
            deaf.last()
                .unwrap()
                .write_all(request.repeat(200).as_bytes())?;
        }
    }
    wait_for_metric(&mut client, REJECTED, &["holding_memory"], |count| {
        count > 0.0
    })?;
    assert_eq!(redis(&cluster)?.say("HINCRBY k mug 1")?, ":1");
    assert_eq!(redis(&cluster)?.call("HKEYS large")?.parts().len(), 2000);
    assert_eq!(
        client.cart("middling")?.json()?["items"]
            .as_object()
            .map(|items| items.len()),
        Some(60)
    );
    let growth = peak_memory_mib(node.pid().unwrap())?.saturating_sub(before);
    assert!(growth < 100, "a budget of 32 MiB took {growth}");
    drop(deaf);
    wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes == 0.0)
}

#[test]
fn the_replies_of_transactions_that_span_or_watch_keys_stay_within_the_budget() -> Result<()> {
    let reads = String::from_iter((0..16).map(|key| format!("GET {{ada}}:{key}\r\n")));
    for transaction in [
        format!("MULTI\r\n{reads}EXEC\r\n"),
        format!(
            "WATCH {{ada}}:0\r\nMULTI\r\n{}EXEC\r\n",
            "GET {ada}:0\r\n".repeat(16)
        ),
    ] {
        let cluster = one_node(&["--client-buffer-mib=32", "--client-timeout=600"])?;
        let (node, mut client) = (cluster.node(NODE), cluster.client(NODE));
        for key in 0..16 {
            redis(&cluster)?.call(&format!("SET {{ada}}:{key} {}", "x".repeat(250_000)))?;
        }
        let before = peak_memory_mib(node.pid().unwrap())?;
        let deaf = (0..100).map(|_| connect(node.redis_addr));
        let deaf = deaf.collect::<Result<Vec<_>>>()?;
        for mut socket in &deaf {
            socket.write_all(transaction.repeat(8).as_bytes())?;
        }
        wait_for_metric(&mut client, REJECTED, &["holding_memory"], |it| it > 0.0)?;
        let growth = peak_memory_mib(node.pid().unwrap())?.saturating_sub(before);
        assert!(growth < 100, "a budget of 32 MiB took {growth}");
        drop(deaf);
        wait_for_metric(&mut client, BUFFERED, &[], |bytes| bytes == 0.0)?;
    }
    Ok(())
}

#[test]
fn replies_larger_than_the_budget_are_served_one_at_a_time_and_in_order() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32"])?;
    // Nearly the largest cart there can be. Reading it takes three times the part of the budget that is for replies.
    fill_cart(&cluster, "enormous", 8000)?;
    fill_cart(&cluster, "middling", 20)?;
    std::thread::scope(|scope| {
        for number in 0..3 {
            let cluster = &cluster;
            scope.spawn(move || {
                let add = format!("HINCRBY middling {number} 1");
                let get = format!("HGET middling {number}");
                let commands = [
                    &get,
                    &add,
                    "HKEYS enormous",
                    &get,
                    "EXISTS enormous middling",
                ]
                .repeat(2);
                let replies = redis(cluster).unwrap().pipeline(&commands).unwrap();
                assert_eq!(
                    [0, 3, 4, 5, 8].map(|at| replies[at].to_string()),
                    ["$-1", "1", ":2", "1", "2"]
                );
                assert_eq!([2, 7].map(|at| replies[at].parts().len()), [8000; 2]);
                cluster
                    .client(NODE)
                    .cart("enormous")
                    .unwrap()
                    .json()
                    .unwrap();
            });
        }
    });
    wait_for_metric(&mut cluster.client(NODE), BUFFERED, &[], |bytes| {
        bytes == 0.0
    })
}

#[test]
fn a_field_named_many_times_is_sent_as_fast_as_it_is_taken() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32"])?;
    let mut redis = redis(&cluster)?;
    redis.call(&format!("HSET k large {} small 1", "x".repeat(1 << 20)))?;
    let before = peak_memory_mib(cluster.node(NODE).pid().unwrap())?;
    let replies = redis.pipeline(&[
        &format!("HMGET k {}small none", "large ".repeat(200)),
        "HGET k small",
    ])?;
    let fields = replies[0].parts();
    assert!(
        fields[..200].iter().all(|field| *field == fields[0])
            && fields[0].to_string().len() == 1 << 20
    );
    assert_eq!(
        format!("{} {} {}", fields[200], fields[201], replies[1]),
        "1 $-1 1"
    );
    let growth = peak_memory_mib(cluster.node(NODE).pid().unwrap())?.saturating_sub(before);
    assert!(growth < 32, "it took {growth} MiB");
    Ok(())
}

#[test]
fn a_transaction_that_keeps_a_deadline_many_times_takes_little_memory() -> Result<()> {
    let cluster = one_node(&[])?;
    fill_cart(&cluster, "k", 200)?;
    let mut redis = redis(&cluster)?;
    assert_eq!(redis.say("EXPIRE k 3600")?, ":1");
    let before = peak_memory_mib(cluster.node(NODE).pid().unwrap())?;
    let sets = (0..1000).map(|number| format!("SET k {number} KEEPTTL GET"));
    let mut commands = vec!["MULTI".into(), "SET k first KEEPTTL".into()];
    commands.extend(sets.skip(2).chain(["EXEC".into()]));
    let replies = redis.pipeline(&commands)?.pop().unwrap();
    assert_eq!(
        [0, 1, 998].map(|at| replies.parts()[at].to_string()),
        ["+OK", "first", "998"]
    );
    let growth = peak_memory_mib(cluster.node(NODE).pid().unwrap())?.saturating_sub(before);
    assert!(growth < 32, "it took {growth} MiB");

    // The lines are gone, and the last value has the deadline.
    assert_eq!(redis.say("GET k")?, "999");
    assert_has(redis.say("HLEN k")?, "-WRONGTYPE");
    assert_has(redis.say("TTL k")?, ":3");
    Ok(())
}

#[test]
fn short_commands_that_make_long_strings_stay_within_the_budget() -> Result<()> {
    const KEYS: usize = 300;
    let script = "EVAL return(redis.call('SETRANGE',KEYS[1],1000000,'y')) 1 #";
    for pattern in [
        "SETRANGE # 1000000 y",
        script,
        "MULTI;SETRANGE {#}a 500000 y;SETRANGE {#}b 500000 y;EXEC",
        "WATCH {#}c;MULTI;SETRANGE {#}a 1000000 y;EXEC",
    ] {
        let flags = [
            "--client-buffer-mib=32",
            "--row-cache-mib=1",
            "--write-buffer-mib=8",
        ];
        let cluster = one_node(&flags)?;
        let peak = || peak_memory_mib(cluster.node(NODE).pid().unwrap());
        let before = peak()?;
        let for_key = |key: usize| pattern.replace('#', &key.to_string());
        let commands = Vec::from_iter((0..KEYS).map(for_key));
        let commands = Vec::from_iter(commands.iter().flat_map(|it| it.split(';')));
        let replies = redis(&cluster)?.pipeline(&commands)?;
        let lengths = replies.iter().filter(|it| it.to_string().contains("00001"));
        assert_eq!(lengths.count(), KEYS, "{pattern}: {:?}", &replies[..4]);
        let growth = peak()? - before;
        // The engine and the allocator keep up to half of this. With no budget it takes 1,000 or more.
        assert!(growth < 700, "{pattern} took {growth} MiB");
    }
    Ok(())
}

#[test]
fn a_pipeline_that_is_sent_whole_is_answered_if_its_replies_fit() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32", "--client-timeout=600"])?;
    let mut redis = redis(&cluster)?;
    redis.call(&format!("SET string {}", "x".repeat(400_000)))?;
    redis.call(&format!("HSET hash field {}", "x".repeat(100_000)))?;
    // The first is too large for spare memory, and the second is answered in pieces.
    for read in ["GET string", "HMGET hash field field field field"] {
        let expected = redis.call(read)?;
        let mut commands = vec![read.to_string(); 10];
        // More than the connection and the sockets hold, so they are sent only if the reads are answered.
        commands.resize(3000, format!("CLIENT SETINFO name {}", "x".repeat(10_000)));
        let replies = redis.pipeline(&commands)?;
        assert!(replies[..10].iter().all(|reply| *reply == expected));
        assert!(replies[10..].iter().all(|reply| reply.to_string() == "+OK"));
    }
    Ok(())
}

#[test]
fn replies_that_were_made_in_pieces_count_once_against_a_pipeline() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.call(&format!("HSET hash field {}", "x".repeat(50_000)))?;
    let commands = [
        "HMGET hash field field field".into(),
        format!("CLIENT SETINFO name {}", "x".repeat(200_000)),
    ];
    let expected = redis.pipeline(&commands)?;
    let replies = redis.pipeline(&[&commands[0], &commands[1]].repeat(150))?;
    assert!(replies.chunks(2).all(|pair| pair == expected));
    Ok(())
}
