//! What becomes of a request whose client has closed the connection, and of one whose client waits.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cartwheel_harness::Cluster;
use serde_json::json;
use socket2::{SockFilter, SockRef};

use crate::resp::Redis;
use crate::{MOST_SET_UPS, NODE, assert_has, connect, one_node, redis, three_nodes};

const OTHERS: [&str; 2] = ["central-1", "west-1"];
/// How long the clients here wait before they give up. A node that stops for this long knows that it was paused.
const TIMEOUT: Duration = Duration::from_millis(700);
const COMMANDS: [&str; 5] = [
    "DEL KEY",
    "HDEL KEY mug",
    "HSET KEY mug 1",
    "HINCRBY KEY mug -9",
    "DEL none KEY",
];

const TRANSACTION: &str = "MULTI\r\nHDEL KEY mug\r\nHSET KEY pen 1\r\nEXEC";

fn elsewhere(cluster: &Cluster) -> Result<Redis> {
    Redis::connect(cluster.node(OTHERS[0]).redis_addr)
}

fn send(redis: &mut Redis, command: &str, key: &str) -> Result<()> {
    redis.send(format!("{}\r\n", command.replace("KEY", key)).as_bytes())
}

/// Waits until the node has ended so many connections that it found closed after a pause.
fn wait_until_dropped(cluster: &mut Cluster, expected: usize) -> Result<()> {
    cluster.wait_for("connections to be dropped", |cluster| {
        let count = cluster.client(NODE).metric(
            "cartwheel_client_rejections_total",
            &["closed_during_pause"],
        )?;
        ensure!(count == expected as f64, "there are {count}");
        Ok(())
    })
}

/// Sends a command and half closes, as `nc` does. Gives all that comes back.
fn send_like_nc(mut redis: Redis, command: &str, key: &str) -> Result<String> {
    // Corked, so that the command and the end of the stream arrive together.
    SockRef::from(redis.0.get_ref()).set_tcp_cork(true)?;
    send(&mut redis, command, key)?;
    redis.0.get_ref().shutdown(Shutdown::Write)?;
    let mut replies = String::new();
    redis.0.read_to_string(&mut replies)?;
    Ok(replies)
}

/// Where a command is when its node stops.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Reading,
    /// The node has parsed it, and it waits for an earlier command on its key.
    InThePipeline,
    InTheSocket,
    InTheBacklog,
}

#[test]
fn a_command_that_lay_through_a_pause_spares_what_was_added_since() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut cases = Vec::new();
    for stage in [
        Stage::Reading,
        Stage::InThePipeline,
        Stage::InTheSocket,
        Stage::InTheBacklog,
    ] {
        for (command, closes) in COMMANDS
            .into_iter()
            .chain([TRANSACTION])
            .flat_map(|command| [(command, true), (command, false)])
        {
            let (mut client, key) = (redis(&cluster)?, format!("{stage:?}{}", cases.len()));
            client.call(&format!("HINCRBY {key} mug 1"))?;
            cases.push((stage, command, closes, key, client));
        }
    }
    OTHERS.iter().try_for_each(|name| cluster.pause(name))?;
    for (stage, command, _, key, client) in
        cases.iter_mut().filter(|case| case.0 < Stage::InTheSocket)
    {
        if *stage == Stage::InThePipeline {
            send(client, "HLEN KEY", key)?;
        }
        send(client, command, key)?;
    }
    // The node takes its connections in turn, so it has started those commands when it answers this.
    let mut bystanders = vec![redis(&cluster)?];
    bystanders[0].call("PING")?;
    cluster.pause(NODE)?;
    OTHERS.iter().try_for_each(|name| cluster.resume(name))?;
    for (stage, command, _, key, client) in
        cases.iter_mut().filter(|case| case.0 >= Stage::InTheSocket)
    {
        if *stage == Stage::InTheBacklog {
            bystanders.push(std::mem::replace(client, redis(&cluster)?));
        }
        send(client, command, key)?;
    }

    sleep(TIMEOUT);
    let keys: Vec<_> = cases.iter().map(|case| case.3.clone()).collect();
    cases.retain(|case| !case.2);
    cases
        .iter()
        .try_for_each(|case| case.4.0.get_ref().shutdown(Shutdown::Write))?;
    let mut shopper = elsewhere(&cluster)?;
    for key in &keys {
        shopper.call(&format!("CART.ADD {key} mug 50"))?;
    }
    sleep(TIMEOUT);
    cluster.resume(NODE)?;

    wait_until_dropped(&mut cluster, keys.len())?;
    for bystander in &mut bystanders {
        assert_eq!(bystander.say("PING")?, "+PONG");
    }
    cluster.settle()?;
    for key in &keys {
        assert_eq!(
            cluster.client(NODE).cart(key)?.json()?["items"],
            json!({"mug": 51}),
            "{key}"
        );
    }
    Ok(())
}

#[test]
fn a_request_that_was_held_up_by_other_nodes_spares_what_was_added_since() -> Result<()> {
    const HTTP: [&str; 3] = [
        "PUT /v1/carts/KEY/deadline HTTP/1.1\r\nhost: localhost\r\ncontent-length: 14\r\n\r\n{\"seconds\": 0}",
        "DELETE /v1/carts/KEY/deadline HTTP/1.1\r\nhost: localhost\r\n\r\n",
        "POST /v1/carts/shopper/merge-from/KEY HTTP/1.1\r\nhost: localhost\r\n\r\n",
    ];
    const OTHER_COMMANDS: [&str; 7] = [
        "HSET KEY pen 1 mug 1",
        "HDEL KEY mug\r\nHSET KEY pen 1",
        TRANSACTION,
        "EXPIRE KEY 0",
        "SET KEY text",
        "CART.MERGE shopper KEY",
        "DEL KEY\r\nHINCRBY KEY pen 1",
    ];
    let mut cluster = three_nodes()?;
    let (node, mut shopper) = (cluster.node(NODE), elsewhere(&cluster)?);
    let commands = COMMANDS.into_iter().chain(OTHER_COMMANDS);
    let requests: Vec<_> = commands
        .map(|command| (node.redis_addr, format!("{command}\r\n")))
        .chain(HTTP.map(|request| (node.http_addr, request.into())))
        .collect();
    let keys: Vec<_> = (0..requests.len()).map(|at| format!("k{at}")).collect();
    for key in &keys {
        shopper.call(&format!("CART.ADD {key} mug 1"))?;
    }
    cluster.settle()?;

    // The node itself runs on, but its reads take a second.
    let slow =
        json!({"links": [{"to": "central", "delay_ms": 1000}, {"to": "west", "delay_ms": 1000}]});
    let set_links = |links| {
        cluster
            .client(NODE)
            .send_json("PUT", "/v1/admin/links", &[], links)?
            .json()
    };
    set_links(&slow)?;
    let mut sockets = Vec::new();
    for ((address, request), key) in requests.iter().zip(&keys) {
        // Corked, so that the request and the end of the stream arrive together, however slow this thread is.
        let mut socket = connect(*address)?;
        SockRef::from(&socket).set_tcp_cork(true)?;
        socket.write_all(request.replace("KEY", key).as_bytes())?;
        socket.shutdown(Shutdown::Write)?;
        sockets.push(socket);
    }
    for key in &keys {
        shopper.call(&format!("CART.ADD {key} mug 50"))?;
    }
    let healthy = json!({"links": []});
    set_links(&healthy)?;
    for mut socket in sockets {
        // The node has done with the request when it closes its side. After a pause it may do so with a reset.
        _ = socket.read_to_end(&mut Vec::new());
    }
    cluster.settle()?;
    for (key, (_, request)) in keys.iter().zip(requests) {
        let cart = cluster.client(NODE).cart(key)?.json()?;
        assert_eq!(cart["items"], json!({"mug": 51}), "{request}");
    }
    assert_eq!(shopper.say("EXISTS shopper")?, ":0");
    Ok(())
}

/// The node's witness is far, so a write waits long for its dots. A `DEL` would find nothing meanwhile, and the deadline would
/// then take the next cart.
#[test]
fn a_deadline_is_not_given_once_its_client_has_closed_while_it_waits_for_dots() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(100))?;
    for write in ["HINCRBY KEY pen 1", "HSET KEY pen 1"] {
        let command = format!("MULTI\r\n{write}\r\nEXPIRE KEY 1000\r\nEXEC");
        let closes_in_time = |key: &str| {
            let mut client = redis(&cluster)?;
            let metric = |name| cluster.client(NODE).metric(name, &[]);
            let withdrawn = || metric("cartwheel_writes_withdrawn_total");
            let (before, sent) = (withdrawn()?, Instant::now());
            send(&mut client, &command, key)?;
            while metric("cartwheel_awaiting_witness")? == 0.0 && sent.elapsed() < TIMEOUT {
                sleep(Duration::from_millis(5));
            }
            client.0.get_ref().shutdown(Shutdown::Write)?;
            // The node has done with the request when it closes its side.
            _ = client.0.read_to_end(&mut Vec::new());
            anyhow::Ok(withdrawn()? > before)
        };
        let mut keys = (0..MOST_SET_UPS).map(|it| format!("{}{it}", &write[..4]));
        let key = loop {
            let Some(key) = keys.next() else {
                bail!("{write} was always saved with its deadline");
            };
            if closes_in_time(&key)? {
                break key;
            }
        };
        assert_eq!(
            redis(&cluster)?.say(&format!("HINCRBY {key} mug 10"))?,
            ":10"
        );
        assert_eq!(redis(&cluster)?.say(&format!("HLEN {key}"))?, ":1");
        assert_eq!(redis(&cluster)?.say(&format!("TTL {key}"))?, ":-1");
    }
    Ok(())
}

#[test]
fn a_client_that_half_closes_is_told_why_its_removal_was_not_made() -> Result<()> {
    const WHY: &str = "the write was dropped, because the connection was closed";
    let cluster = one_node(&[])?;
    redis(&cluster)?.call("HINCRBY k mug 1")?;
    let node = cluster.node(NODE);
    for (address, request, expected) in [
        (node.redis_addr, "DEL k\r\n", "-TRYAGAIN "),
        (
            node.http_addr,
            "DELETE /v1/carts/k/deadline HTTP/1.1\r\nhost: localhost\r\n\r\n",
            "400 Bad Request",
        ),
    ] {
        let (mut socket, mut answer) = (connect(address)?, String::new());
        SockRef::from(&socket).set_tcp_cork(true)?;
        socket.write_all(request.as_bytes())?;
        socket.shutdown(Shutdown::Write)?;
        socket.read_to_string(&mut answer)?;
        assert_has(&answer, expected);
        assert_has(&answer, WHY);
    }
    assert_eq!(redis(&cluster)?.say("HGET k mug")?, "1");
    let count = cluster
        .client(NODE)
        .metric("cartwheel_client_rejections_total", &["abandoned"])?;
    assert_eq!(count, 2.0);
    Ok(())
}

#[test]
fn a_client_that_waits_through_a_pause_is_served() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut shopper = elsewhere(&cluster)?;
    cluster.pause(NODE)?;
    sleep(TIMEOUT);
    let mut clients = Vec::new();
    for is_changed_meanwhile in [false, true] {
        for command in COMMANDS {
            let (mut client, key) = (redis(&cluster)?, clients.len().to_string());
            // The paused node has never seen this, and the command must replace it all the same.
            shopper.call(&format!("CART.ADD {key} mug 9"))?;
            send(&mut client, command, &key)?;
            if is_changed_meanwhile {
                sleep(TIMEOUT / 2);
                shopper.call(&format!("CART.WRITE {key} ADD pen 1"))?;
            }
            clients.push(client);
        }
    }
    sleep(TIMEOUT);
    cluster.resume(NODE)?;
    let replies = clients
        .iter_mut()
        .map(|client| Ok(client.receive()?.to_string()));
    assert_eq!(
        replies.collect::<Result<Vec<_>>>()?,
        [":1", ":1", ":0", ":0", ":1"].repeat(2)
    );
    for key in 0..clients.len() {
        let expected = if key % COMMANDS.len() == 2 {
            json!(1)
        } else {
            json!(null)
        };
        let items = &cluster.client(NODE).cart(&key.to_string())?.json()?["items"];
        assert_eq!(items["mug"], expected);
        let keeps_pen = key >= COMMANDS.len() && !COMMANDS[key % COMMANDS.len()].starts_with("DEL");
        assert_eq!(items["pen"], if keeps_pen { json!(1) } else { json!(null) });
    }
    Ok(())
}

/// From now on nothing reaches this client, so it neither acknowledges nor resets: it is as good as cut off.
pub fn deafen(redis: &Redis) -> Result<()> {
    const RETURN_CONSTANT: u16 = 6;
    Ok(
        SockRef::from(redis.0.get_ref()).attach_filter(&[SockFilter::new(
            RETURN_CONSTANT,
            0,
            0,
            0,
        )])?,
    )
}

#[test]
fn a_command_needs_no_word_from_its_client() -> Result<()> {
    let mut cluster = three_nodes()?;
    let slow =
        json!({"links": [{"to": "central", "delay_ms": 400}, {"to": "west", "delay_ms": 400}]});
    cluster
        .client(NODE)
        .send_json("PUT", "/v1/admin/links", &[], &slow)?
        .json()?;
    let (mut client, mut shopper) = (redis(&cluster)?, elsewhere(&cluster)?);
    send(
        &mut client,
        "PING\r\nHSET KEY a 1\r\nHSET KEY b 1\r\nDEL KEY\r\nHSET KEY done 1",
        "k",
    )?;
    client.receive()?;
    deafen(&client)?;
    cluster.wait_for("the commands to run", |_| {
        ensure!(shopper.say("HKEYS k")? == "[done]");
        Ok(())
    })?;

    SockRef::from(client.0.get_ref()).detach_filter()?;
    for _ in 0..4 {
        assert_eq!(client.receive()?.to_string(), ":1");
    }
    Ok(())
}

#[test]
fn a_client_that_half_closes_may_add_and_read_unless_the_node_was_paused_meanwhile() -> Result<()> {
    const TYPED: &str = "HMSET KEY mug 2\r\nHSET KEY pen 1\r\nHLEN KEY\r\nHINCRBY KEY mug 1";
    const REPLIES: &str = "+OK\r\n:1\r\n:2\r\n:3\r\n";
    let mut cluster = one_node(&[])?;
    assert_eq!(send_like_nc(redis(&cluster)?, TYPED, "before")?, REPLIES);

    let [mut idle, mut gone] = [redis(&cluster)?, redis(&cluster)?];
    assert_eq!([idle.say("PING")?, gone.say("PING")?], ["+PONG"; 2]);
    cluster.pause(NODE)?;
    send(&mut gone, "HINCRBY KEY mug 1", "gone")?;
    drop(gone);
    sleep(TIMEOUT);
    cluster.resume(NODE)?;
    wait_until_dropped(&mut cluster, 1)?;

    // The pause is held neither against a connection that was idle through it, nor against the next one to come.
    assert_eq!(send_like_nc(idle, TYPED, "idle")?, REPLIES);
    assert_eq!(send_like_nc(redis(&cluster)?, TYPED, "after")?, REPLIES);
    assert_eq!(redis(&cluster)?.say("EXISTS gone")?, ":0");
    Ok(())
}

#[test]
fn a_del_of_many_keys_is_answered_however_often_they_change() -> Result<()> {
    let cluster = three_nodes()?;
    let keys: Vec<_> = (0..500).map(|number| format!("old{number}")).collect();
    let adds: Vec<_> = keys
        .iter()
        .map(|key| format!("HINCRBY {key} mug 1\r\n"))
        .collect();
    let (mut cleaner, mut shopper) = (redis(&cluster)?, elsewhere(&cluster)?);
    for _ in 0..10 {
        shopper.pipeline(&adds.iter().map(|add| add.trim()).collect::<Vec<_>>())?;
        shopper.send(adds.concat().as_bytes())?;
        assert_eq!(cleaner.say(&format!("DEL {}", keys.join(" ")))?, ":500");
        keys.iter().try_for_each(|_| shopper.receive().map(drop))?;
    }
    Ok(())
}

#[test]
fn a_client_that_sends_a_long_pipeline_before_it_reads_is_served() -> Result<()> {
    let cluster = one_node(&[])?;
    let padding = format!("ECHO {}", "x".repeat(4000));
    let commands =
        (0..2000).flat_map(|n| [format!("HSET {} mug {}", n % 200, n + 1), padding.clone()]);
    let replies = redis(&cluster)?.pipeline(&commands.collect::<Vec<_>>())?;
    assert_eq!(replies[3998].to_string(), ":0");
    assert_eq!(redis(&cluster)?.say("HGET 199 mug")?, "2000");
    Ok(())
}

/// Sends `filler` until the socket takes no more. Gives how many bytes that was.
pub fn fill(mut socket: &TcpStream, filler: &[u8]) -> Result<usize> {
    let (fillers, mut sent) = (filler.repeat(1000), 0);
    socket.set_nonblocking(true)?;
    while let Ok(length) = socket.write(&fillers[sent % fillers.len()..]) {
        sent += length;
    }
    socket.set_nonblocking(false)?;
    Ok(sent)
}

/// The client has closed its side, but the end of the stream waits behind commands that the node has no room for.
#[test]
fn a_del_does_not_run_when_the_close_waits_behind_a_full_socket() -> Result<()> {
    let mut cluster = three_nodes()?;
    // A read just after a pause may be degraded and miss the add, so one try is not certain.
    for key in 0..10 {
        let mut redis = redis(&cluster)?;
        redis.call("PING")?;
        cluster.pause(NODE)?;
        redis.send(format!("DEL {key}\r\n").as_bytes())?;
        fill(redis.0.get_ref(), b"PING\r\n")?;
        redis.0.get_ref().shutdown(Shutdown::Write)?;
        cluster
            .client(OTHERS[1])
            .add(&key.to_string(), "mug", 1)?
            .json()?;
        cluster.resume(NODE)?;
        assert!(
            !redis.receive().is_ok_and(|it| it.to_string() == ":1"),
            "a DEL that was sent before the close removed a later add"
        );
    }
    Ok(())
}

/// The node itself runs on. A command's read is held up, and the socket fills behind it.
#[test]
fn a_request_behind_which_the_socket_has_filled_runs_only_if_its_client_is_there() -> Result<()> {
    for _ in 0..MOST_SET_UPS {
        if close_behind_full_sockets()? {
            return Ok(());
        }
    }
    bail!("this machine is too slow for the clients to close while their reads are under way")
}

/// Says whether the clients closed in time for anything to be checked.
fn close_behind_full_sockets() -> Result<bool> {
    const PING: &[u8] = b"PING\r\n";
    const HTTP: &str = "PUT /v1/carts/http/deadline HTTP/1.1\r\nhost: localhost\r\ncontent-length: 14\r\n\r\n{\"seconds\": 0}";
    let mut cluster = three_nodes()?;
    let mut shopper = elsewhere(&cluster)?;
    for key in ["gone", "there", "http"] {
        shopper.call(&format!("CART.ADD {key} mug 1"))?;
    }
    cluster.settle()?;
    cluster.slow_down(&[NODE], Duration::from_millis(400))?;
    let (mut gone, mut there) = (redis(&cluster)?, redis(&cluster)?);
    let mut http = connect(cluster.node(NODE).http_addr)?;
    let began = Instant::now();
    send(&mut gone, "DEL KEY", "gone")?;
    fill(gone.0.get_ref(), PING)?;
    gone.0.get_ref().shutdown(Shutdown::Write)?;
    http.write_all(HTTP.as_bytes())?;
    fill(
        &http,
        b"GET /health/live HTTP/1.1\r\nhost: localhost\r\n\r\n",
    )?;
    http.shutdown(Shutdown::Write)?;
    // Otherwise their reads may rightly have ended before they closed.
    let were_prompt = began.elapsed() < Duration::from_millis(250);
    let echo = format!("ECHO {}\r\n", "x".repeat(200));
    send(&mut there, "DEL KEY", "there")?;
    let echoes = fill(there.0.get_ref(), echo.as_bytes())? / echo.len();

    // Each request is over when its answer begins.
    _ = (gone.receive(), http.read_exact(&mut [0]));
    assert_eq!(there.receive()?.to_string(), ":1");
    for _ in 0..echoes {
        assert_eq!(there.receive()?.to_string().len(), 200);
    }
    cluster.heal()?;
    cluster.settle()?;
    let left = [shopper.say("EXISTS gone")?, shopper.say("EXISTS http")?];
    assert!(left == [":1"; 2] || !were_prompt, "{left:?}");
    Ok(were_prompt)
}

/// The node is far from full. It would refuse the writes only when it had given up on the other two, after five seconds.
#[test]
fn stalled_writes_are_dropped_once_their_clients_have_gone_and_no_others_are() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut waiting = redis(&cluster)?;
    waiting.call("HINCRBY k mug 1")?;
    OTHERS.iter().try_for_each(|name| cluster.pause(name))?;
    send(&mut waiting, "HINCRBY KEY mug 1", "k")?;
    let mut gone = connect(cluster.node(NODE).redis_addr)?;
    gone.write_all(b"HINCRBY gone mug 1\r\n")?;
    sleep(TIMEOUT);
    SockRef::from(&gone).set_linger(Some(Duration::ZERO))?;
    drop(gone);
    let dropped =
        |it: &Cluster| (it.client(NODE)).metric("cartwheel_requests_abandoned_total", &[]);
    cluster.wait_for("the write to be dropped", |it| {
        ensure!(dropped(it)? > 0.0);
        Ok(())
    })?;
    OTHERS.iter().try_for_each(|name| cluster.resume(name))?;
    let answer = waiting.receive()?.to_string();
    assert!(!answer.contains("dropped"), "{answer}");
    assert_eq!(dropped(&cluster)?, 1.0);
    Ok(())
}
