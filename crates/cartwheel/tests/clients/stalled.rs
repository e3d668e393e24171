//! After a stall with a full socket, a removal waits until its client has acknowledged a byte. An open connection has none refused.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use socket2::SockRef;

use crate::abandoned::{deafen, fill};
use crate::resp::Redis;
use crate::{BINARY, NODE, connect, one_node, redis, three_nodes};

const CARTS: usize = 100;
const PING: &[u8] = b"PING\r\n";
/// A node that stops for this long knows that it was paused.
const PAUSE: Duration = Duration::from_millis(700);
/// The node has long ended its look for a close, and is far from giving up on an acknowledgement.
const SILENCE: Duration = Duration::from_millis(1500);
/// Each takes the mug out of `KEY`, and ends with this reply.
const REMOVALS: [(&str, &str); 7] = [
    ("DEL KEY", ":1"),
    ("DEL KEYnone KEY", ":1"),
    ("SET KEY text", "+OK"),
    ("HGET KEY mug\r\nHDEL KEY mug", ":1"),
    ("RENAME KEY KEYnew", "+OK"),
    ("CART.MERGE KEYada KEY", "[:0 "),
    (
        "MULTI\r\nHDEL KEY mug\r\nHSET KEYto mug 1\r\nEXEC",
        "[:1 :1]",
    ),
];

/// A client whose commands lie in a full socket, behind which its link delivers nothing more.
struct Stalled {
    redis: Redis,
    pings: usize,
}

/// Leaves the node paused, with a client for each of these pipelines.
fn stall(cluster: &mut Cluster, pipelines: &[String]) -> Result<Vec<Stalled>> {
    let connect = |_| {
        let mut redis = redis(cluster)?;
        redis.call("PING").map(|_| redis)
    };
    let clients = pipelines.iter().map(connect).collect::<Result<Vec<_>>>()?;
    cluster.pause(NODE)?;
    let stall_one = |(mut redis, commands): (Redis, &String)| {
        SockRef::from(redis.0.get_ref()).set_send_buffer_size(64 << 10)?;
        redis.send(format!("{commands}\r\n").as_bytes())?;
        let pings = fill(redis.0.get_ref(), PING)? / PING.len();
        Ok(Stalled { redis, pings })
    };
    let stalled =
        (clients.into_iter().zip(pipelines).map(stall_one)).collect::<Result<Vec<_>>>()?;
    sleep(PAUSE);
    stalled.iter().try_for_each(|it| deafen(&it.redis))?;
    Ok(stalled)
}

/// Gives each of the [`REMOVALS`] a key that has a mug. Returns those keys too, and a connection to another node.
fn stall_removals(cluster: &mut Cluster) -> Result<(Vec<Stalled>, Vec<String>, Redis)> {
    let mut shopper = Redis::connect(cluster.node("west-1").redis_addr)?;
    let keys = Vec::from_iter((0..REMOVALS.len()).map(|it| format!("{{{it}}}")));
    for key in &keys {
        shopper.call(&format!("CART.ADD {key} mug 1 W 3"))?;
    }
    let pipelines = REMOVALS.iter().zip(&keys);
    let pipelines = Vec::from_iter(pipelines.map(|((it, _), key)| it.replace("KEY", key)));
    Ok((stall(cluster, &pipelines)?, keys, shopper))
}

fn mend(link: &Redis) -> Result<()> {
    Ok(SockRef::from(link.0.get_ref()).detach_filter()?)
}

#[test]
fn a_removal_spares_a_later_add_although_its_close_waits_behind_a_silent_link() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (clients, keys, mut shopper) = stall_removals(&mut cluster)?;
    drop(clients);
    for key in &keys {
        shopper.call(&format!("CART.ADD {key} mug 50"))?;
    }
    cluster.resume(NODE)?;
    cluster.wait_for("the removals to be refused", |cluster| {
        let mut node = cluster.client(NODE);
        let refused = node.metric("cartwheel_client_rejections_total", &["backlogged"])?;
        for key in &keys {
            let mugs = shopper.say(&format!("HGET {key} mug"))?;
            ensure!(!mugs.starts_with("-CLUSTERDOWN"));
            assert_eq!(mugs, "51", "in {key}");
        }
        ensure!(refused >= keys.len() as f64);
        Ok(())
    })
}

#[test]
fn a_removal_is_made_once_its_clients_link_is_back_and_every_reply_is_whole() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut clients, keys, mut shopper) = stall_removals(&mut cluster)?;
    cluster.resume(NODE)?;
    sleep(SILENCE);
    clients.iter().try_for_each(|it| mend(&it.redis))?;
    for ((client, key), (commands, last)) in clients.iter_mut().zip(keys).zip(REMOVALS) {
        let replies = commands.lines().map(|_| client.redis.receive());
        let reply = replies.collect::<Result<Vec<_>>>()?.pop().unwrap();
        assert!(reply.to_string().starts_with(last), "{commands}: {reply}");
        for _ in 0..client.pings {
            assert_eq!(client.redis.receive()?.to_string(), "+PONG");
        }
        assert_ne!(shopper.say(&format!("HEXISTS {key} mug"))?, ":1");
    }
    Ok(())
}

#[test]
fn a_connection_ends_if_a_command_fails_after_its_reply_has_begun() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        init_args: vec!["--max-cart-bytes=65536".into()],
        ..Spec::new(BINARY)
    })?;
    redis(&cluster)?.call(&format!("HSET k mug 1 note {}", "x".repeat(60_000)))?;
    let overfill = format!("HSET k mug {}", "x".repeat(10_000));
    let client = stall(&mut cluster, &[overfill])?.remove(0).redis;
    cluster.resume(NODE)?;
    sleep(SILENCE);
    mend(&client)?;
    let mut all = Vec::new();
    // The end may come as a reset.
    _ = client.0.take(100).read_to_end(&mut all);
    assert_eq!(String::from_utf8(all)?, ":");
    assert_eq!(redis(&cluster)?.say("HGET k mug")?, "1");
    Ok(())
}

/// Its kernel has no room for the earlier replies, and so acknowledges nothing more.
#[test]
fn a_removal_is_made_for_a_client_that_has_yet_to_read_its_replies() -> Result<()> {
    const ECHOES: usize = 40;
    let mut cluster = three_nodes()?;
    let mut client = redis(&cluster)?;
    client.call("CART.ADD k mug 1 W 3")?;
    SockRef::from(client.0.get_ref()).set_send_buffer_size(1 << 20)?;
    let echoes = format!("ECHO {}\r\n", "x".repeat(10_000)).repeat(ECHOES);
    cluster.pause(NODE)?;
    std::thread::scope(|scope| {
        let sending = scope.spawn(|| client.send(format!("{echoes}DEL k\r\n").as_bytes()));
        sleep(PAUSE);
        cluster.resume(NODE)?;
        sending.join().unwrap()
    })?;
    cluster.wait_for("the removal", |cluster| {
        ensure!(redis(cluster)?.say("EXISTS k")? == ":0");
        Ok(())
    })?;
    (0..ECHOES).try_for_each(|_| client.receive().map(drop))?;
    assert_eq!(client.receive()?.to_string(), ":1");
    Ok(())
}

/// Sends these while the node is paused, and gives their replies.
fn through_a_pause(
    cluster: &mut Cluster,
    client: &mut Redis,
    all: &[String],
) -> Result<Vec<String>> {
    cluster.pause(NODE)?;
    client.send((all.join("\r\n") + "\r\n").as_bytes())?;
    sleep(PAUSE);
    cluster.resume(NODE)?;
    (all.iter().map(|_| Ok(client.receive()?.to_string()))).collect()
}

fn for_each_cart(command: &str) -> Vec<String> {
    Vec::from_iter((0..CARTS).map(|it| command.replace("KEY", &format!("{{{it}}}"))))
}

/// go-redis sends a whole pipeline again if its first reply is `TRYAGAIN`.
#[test]
fn a_pause_refuses_no_write_with_a_lifetime_on_an_open_connection() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut client = redis(&cluster)?;
    client.pipeline(&for_each_cart("CART.ADD KEY mug 1 W 3"))?;
    // The first gives a deadline, the second lengthens it, and the last shortens it.
    for (command, reply, seconds) in [
        ("CART.ADD KEY pen 1 ID first EX 5000", ":1", 5000),
        ("CART.ADD KEY pen 1 EX 9000", ":2", 9000),
        ("CART.WRITE KEY EX 1000 ADD pen 1", "[", 1000),
    ] {
        for answer in through_a_pause(&mut cluster, &mut client, &for_each_cart(command))? {
            assert!(answer.starts_with(reply), "{command}: {answer}");
        }
        for left in client.pipeline(&for_each_cart("TTL KEY"))? {
            let left: u64 = left.to_string()[1..].parse()?;
            assert!((seconds - 500..=seconds).contains(&left), "{left}");
        }
    }
    Ok(())
}

/// In about every other round, some have read one of their carts when the node stops, and not the other.
#[test]
fn a_pause_refuses_no_merge_on_an_open_connection() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.slow_down(&cluster.names_in("east"), Duration::from_millis(20))?;
    let mut client = redis(&cluster)?;
    for round in 0..8 {
        let each = |command: &str| for_each_cart(&command.replace("KEY", &format!("KEY{round}")));
        client.pipeline(
            &[
                each("CART.ADD KEYguest mug 1 W 3"),
                each("CART.ADD KEY mug 1 W 3"),
            ]
            .concat(),
        )?;
        for merge in each("CART.MERGE KEY KEYguest ID login\r\n") {
            client.send(merge.as_bytes())?;
            sleep(Duration::from_millis(2));
        }
        // The first replies are the merges'.
        for answer in through_a_pause(&mut cluster, &mut client, &each("HLEN KEYother"))? {
            assert!(answer.starts_with('['), "{answer}");
        }
        (0..CARTS).try_for_each(|_| client.receive().map(drop))?;
    }
    cluster.settle()?;
    for mugs in client.pipeline(&for_each_cart("HGET KEY7 mug"))? {
        assert_eq!(mugs.to_string(), "2");
    }
    Ok(())
}

/// Together they have sent more than the node has memory to read ahead.
#[test]
fn a_stall_with_no_memory_refuses_no_edit() -> Result<()> {
    let mut cluster = one_node(&["--client-buffer-mib=32"])?;
    let keys = Vec::from_iter((0..64).map(|it| format!("k{it}")));
    let mut clients = Vec::new();
    for key in &keys {
        clients.push(redis(&cluster)?);
        clients
            .last_mut()
            .unwrap()
            .call(&format!("HSET {key} mug 1"))?;
    }
    cluster.pause(NODE)?;
    let echo = format!("ECHO {}\r\n", "x".repeat(1000));
    for (client, key) in clients.iter_mut().zip(&keys) {
        client.send(format!("HDEL {key} mug\r\n").as_bytes())?;
        fill(client.0.get_ref(), echo.as_bytes())?;
    }
    sleep(PAUSE);
    cluster.resume(NODE)?;
    for client in &mut clients {
        assert_eq!(client.receive()?.to_string(), ":1");
    }
    Ok(())
}

/// A socket that is half closed acknowledges what it is sent, so only the end of its backlog shows the close.
#[test]
fn a_removal_spares_a_later_add_although_a_half_close_waits_behind_a_slow_backlog() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut shopper = Redis::connect(cluster.node("west-1").redis_addr)?;
    shopper.call("CART.ADD k mug 1 W 3")?;
    let mut client = redis(&cluster)?;
    client.call("PING")?;
    cluster.pause(NODE)?;
    send_a_removal_and_a_burst(&mut client)?;
    sleep(PAUSE);
    shopper.call("CART.ADD k mug 50")?;
    let resumed = Instant::now();
    cluster.resume(NODE)?;
    trickle_and_half_close(&mut cluster, client, &mut shopper, resumed)
}

/// The node runs on, and the removal's read takes too little time for a stall.
#[test]
fn a_removal_spares_a_later_add_although_the_rest_of_a_burst_is_slow_to_come() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut shopper = Redis::connect(cluster.node("west-1").redis_addr)?;
    shopper.call("CART.ADD k mug 1 W 3")?;
    cluster.slow_down(&[NODE], Duration::from_millis(120))?;
    let mut client = redis(&cluster)?;
    client.call("PING")?;
    send_a_removal_and_a_burst(&mut client)?;
    let sent = Instant::now();
    shopper.call("CART.ADD k mug 50")?;
    trickle_and_half_close(&mut cluster, client, &mut shopper, sent)
}

/// The others are answered behind the removal, so most are left in the socket. The last is unfinished.
fn send_a_removal_and_a_burst(client: &mut Redis) -> Result<()> {
    client.send(format!("DEL k\r\n{}ECHO x", "PING\r\n".repeat(10_000)).as_bytes())
}

/// Plays the slow link of a client that has sent `DEL k` and closed, and checks that the cart is whole.
fn trickle_and_half_close(
    cluster: &mut Cluster,
    mut client: Redis,
    shopper: &mut Redis,
    mut last: Instant,
) -> Result<()> {
    // If this thread is itself held up, the link has fallen silent, and nothing can be seen.
    let mut longest_gap = Duration::ZERO;
    for _ in 0..100 {
        client.send(&[b'x'; 100])?;
        sleep(Duration::from_millis(20));
        longest_gap = longest_gap.max(std::mem::replace(&mut last, Instant::now()).elapsed());
    }
    client.0.get_ref().shutdown(Shutdown::Write)?;
    _ = client.0.read_to_end(&mut Vec::new());
    cluster.settle()?;
    let mugs = shopper.say("HGET k mug")?;
    assert!(
        mugs == "51" || longest_gap > Duration::from_millis(300),
        "{mugs}"
    );
    Ok(())
}

#[test]
fn pipelined_http_writes_are_made_however_many_wait_behind_them() -> Result<()> {
    const BODY: &str =
        r#"{"changes": [{"op": "add", "item": "pen", "quantity": 1}], "expires_in": 5000}"#;
    let cluster = three_nodes()?;
    let mut shopper = redis(&cluster)?;
    let post = |path: &str, body: &str| {
        let (padding, length) = ("x".repeat(2000), body.len());
        format!(
            "{path} HTTP/1.1\r\nhost: localhost\r\nuser-agent: {padding}\r\nidempotency-key: first\r\ncontent-length: {length}\r\n\r\n{body}"
        )
    };
    // The first is served without hyper.
    for (number, request) in [
        post("POST /v1/carts/KEY", BODY).replace(&"x".repeat(2000), &"x".repeat(500)),
        post("POST /v1/carts/KEY/take", ""),
        post("POST /v1/carts/KEYada/merge-from/KEY", ""),
        post("PUT /v1/carts/KEY/deadline", r#"{"seconds": 5000}"#)
            .replace("idempotency-key", "other"),
    ]
    .iter()
    .enumerate()
    {
        let keys = Vec::from_iter((0..CARTS).map(|it| format!("k{number}-{it}")));
        shopper.pipeline(&Vec::from_iter(
            keys.iter().map(|it| format!("CART.ADD {it} mug 1 W 3")),
        ))?;
        let all = String::from_iter(keys.iter().map(|it| request.replace("KEY", it)))
            + "GET /health/quorum HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
        let (mut socket, mut answers) = (connect(cluster.node(NODE).http_addr)?, String::new());
        let mut sender = socket.try_clone()?;
        let sending = std::thread::spawn(move || sender.write_all(all.as_bytes()));
        socket.read_to_string(&mut answers)?;
        sending.join().unwrap()?;
        let count = |it| answers.matches(it).count();
        assert_eq!(
            [count("HTTP/1.1 200 OK\r\n"), count("HTTP")],
            [CARTS + 1; 2],
            "{answers:.2000}"
        );
    }
    Ok(())
}

/// Together they have sent more than the node has memory to read ahead.
#[test]
fn a_removal_spares_a_later_add_although_its_half_close_is_beyond_the_nodes_memory() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        node_args: vec!["--client-buffer-mib=32".into()],
        ..Spec::new(BINARY)
    })?;
    let mut shopper = Redis::connect(cluster.node("west-1").redis_addr)?;
    shopper.pipeline(&for_each_cart("CART.ADD KEY mug 1 W 3"))?;
    let connect = |_| redis(&cluster).and_then(|mut it| it.call("PING").map(|_| it));
    let mut clients = (0..CARTS).map(connect).collect::<Result<Vec<_>>>()?;
    cluster.pause(NODE)?;
    let echo = format!("ECHO {}\r\n", "x".repeat(1000));
    for (client, removal) in clients.iter_mut().zip(for_each_cart("DEL KEY\r\n")) {
        client.send(removal.as_bytes())?;
        fill(client.0.get_ref(), echo.as_bytes())?;
        client.0.get_ref().shutdown(Shutdown::Write)?;
    }
    shopper.pipeline(&for_each_cart("CART.ADD KEY mug 50"))?;
    sleep(PAUSE);
    cluster.resume(NODE)?;
    clients.iter_mut().for_each(|it| _ = it.receive());
    drop(clients);
    cluster.settle()?;
    for mugs in shopper.pipeline(&for_each_cart("HGET KEY mug"))? {
        assert_eq!(mugs.to_string(), "51", "the removal took a later add");
    }
    Ok(())
}

mod known_issues {
    use super::*;
    use crate::known_issues::run;

    /// The thread plays a proxy that has taken all of this, and its client's half close, before the add.
    #[test]
    #[should_panic = "the removal took a later add"]
    fn a_removal_spares_a_later_add_however_much_a_proxy_holds_before_its_half_close() {
        run(|| {
            let mut cluster = three_nodes()?;
            let mut shopper = Redis::connect(cluster.node("west-1").redis_addr)?;
            // A read just after a pause may be degraded, and miss the add.
            for key in 0..5 {
                shopper.call(&format!("CART.ADD {key} mug 1 W 3"))?;
                let mut client = redis(&cluster)?;
                client.call("PING")?;
                cluster.pause(NODE)?;
                let mut proxy = client.0.get_ref().try_clone()?;
                let echoes = format!("ECHO {}\r\n", "x".repeat(1000)).repeat(60_000);
                let sending = std::thread::spawn(move || {
                    proxy.write_all(format!("DEL {key}\r\n{echoes}").as_bytes())?;
                    proxy.shutdown(Shutdown::Write)
                });
                shopper.call(&format!("CART.ADD {key} mug 50"))?;
                sleep(PAUSE);
                cluster.resume(NODE)?;
                _ = std::io::copy(&mut client.0, &mut std::io::sink());
                _ = sending.join();
                cluster.settle()?;
                let mugs = shopper.say(&format!("HGET {key} mug"))?;
                assert_eq!(mugs, "51", "the removal took a later add");
            }
            Ok(())
        });
    }
}
