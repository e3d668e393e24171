//! No token takes the thread, the connections or the memory from the others, and nor do strangers.
//!
//! The tests of the thread stop the node, send it a mountain of one credential's work and then one request of
//! another's, and let it go on. That request's answer counts how much of the mountain went first.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::wait_for;
use serde_json::Value;
use socket2::{Domain, Socket, Type};

use crate::resp::Redis;
use crate::security::{Guarded, new_token, wait_until_it_answers};
use crate::{NODE, PATIENCE, assert_has, connect, redis};

/// A node, and tokens that work there.
struct Shop {
    node: Guarded,
    attacker: String,
    till: String,
    operator: String,
}

impl Shop {
    fn open(attackers_role: &str, flags: &[&str]) -> Result<Self> {
        rlimit::increase_nofile_limit(u64::MAX)?;
        let cluster = Guarded::plan()?;
        let token = |role| new_token(&cluster.dir().join("tokens"), role);
        let (attacker, till, operator) = (token(attackers_role)?, token("write")?, token("admin")?);
        let node = Guarded::start(
            cluster,
            &[flags, &["--tokens-file=tokens", "--client-timeout=600"]].concat(),
        )?;
        wait_until_it_answers(&node.cluster, &till)?;
        Ok(Self {
            node,
            attacker,
            till,
            operator,
        })
    }

    fn redis(&self, token: &str) -> Result<Redis> {
        let mut redis = redis(&self.node.cluster)?;
        ensure!(redis.say(&format!("AUTH {token}"))? == "+OK");
        Ok(redis)
    }

    fn http(&self) -> Result<BufReader<TcpStream>> {
        connect(self.node.cluster.node(NODE).http_addr).map(BufReader::new)
    }

    /// Has the node find the attack, and behind it so many reads from the till, which it takes one at a time.
    /// Gives the items that the last of those reads found in the cart.
    fn read_during(
        &self,
        reads: usize,
        cart: &str,
        attack: impl FnOnce() -> Result<()>,
    ) -> Result<Value> {
        let mut till = self.http()?;
        send_get(&mut till, "/v1/carts/other", &self.till)?;
        receive(&mut till)?;
        self.node.while_stopped(|| {
            attack()?;
            (1..reads).try_for_each(|_| send_get(&mut till, "/v1/carts/other", &self.till))?;
            send_get(&mut till, &format!("/v1/carts/{cart}"), &self.till)
        })?;
        (1..reads).try_for_each(|_| receive(&mut till).map(drop))?;
        Ok(serde_json::from_str::<Value>(&receive(&mut till)?)?["items"].take())
    }

    /// As the operator sees it, on a new connection.
    fn metric(&self, name: &str) -> Result<u64> {
        let mut http = self.http()?;
        send_get(&mut http, "/metrics", &self.operator)?;
        figure(&receive(&mut http)?, name)
    }
}

fn send_get(http: &mut BufReader<TcpStream>, path: &str, token: &str) -> Result<()> {
    let request =
        format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\r\n");
    Ok(http.get_mut().write_all(request.as_bytes())?)
}

/// The body of a response, which must be a success.
fn receive(http: &mut BufReader<TcpStream>) -> Result<String> {
    let head: Vec<_> = http
        .lines()
        .map_while(Result::ok)
        .take_while(|line| !line.is_empty())
        .collect();
    ensure!(
        head.first().is_some_and(|status| status.contains("200 OK")),
        "{head:?}"
    );
    let length = head
        .iter()
        .find_map(|line| line.strip_prefix("content-length: "))
        .context("no length")?;
    let mut body = vec![0; length.parse()?];
    http.read_exact(&mut body)?;
    Ok(String::from_utf8(body)?)
}

fn figure(metrics: &str, name: &str) -> Result<u64> {
    let value = metrics
        .lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value
        .with_context(|| format!("there is no {name}"))?
        .parse()?)
}

fn rejections(reason: &str) -> String {
    format!("cartwheel_client_rejections_total{{reason=\"{reason}\"}}")
}

/// How many of the first responses have reached these sockets.
fn responses_at(sockets: &[BufReader<TcpStream>]) -> Result<usize> {
    let mut bytes = vec![0; 1 << 16];
    let count = |socket: &BufReader<TcpStream>| {
        socket.get_ref().set_nonblocking(true)?;
        let length = socket.get_ref().peek(&mut bytes).unwrap_or(0);
        Ok(String::from_utf8_lossy(&bytes[..length])
            .matches("200 OK")
            .count())
    };
    sockets.iter().map(count).sum()
}

#[test]
fn a_client_is_served_ahead_of_a_thousand_busy_strangers() -> Result<()> {
    let shop = Shop::open("read", &[])?;
    let mut strangers = (0..1000)
        .map(|_| redis(&shop.node.cluster))
        .collect::<Result<Vec<_>>>()?;
    strangers
        .iter_mut()
        .try_for_each(|stranger| stranger.call("NOTHING").map(drop))?;
    let mut operator = shop.http()?;
    send_get(&mut operator, "/v1/carts/k", &shop.operator)?;
    receive(&mut operator)?;

    shop.node.while_stopped(|| {
        strangers
            .iter_mut()
            .try_for_each(|stranger| stranger.send(&b"AUTH guess\r\n".repeat(400)))?;
        send_get(&mut operator, "/metrics", &shop.operator)
    })?;
    let guesses_first = figure(&receive(&mut operator)?, &rejections("unauthenticated"))?;
    assert!(
        guesses_first < 1000,
        "{guesses_first} guesses were answered first: one for every stranger"
    );
    Ok(())
}

#[test]
fn a_quiet_health_check_passes_strangers_that_pipeline_theirs() -> Result<()> {
    const CHECK: &[u8] = b"GET /health/ready HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let shop = Shop::open("read", &[])?;
    let (mut flood, mut quiet) = (Vec::new(), None);
    shop.node.while_stopped(|| {
        for _ in 0..1000 {
            flood.push(shop.http()?);
            flood
                .last_mut()
                .unwrap()
                .get_mut()
                .write_all(&CHECK.repeat(200))?;
        }
        Ok(quiet.insert(shop.http()?).get_mut().write_all(CHECK)?)
    })?;
    receive(&mut quiet.unwrap())?;
    let answered = shop.node.while_stopped(|| responses_at(&flood))?;
    assert!(
        answered < 100_000,
        "{answered} of the flood's 200,000 were answered first"
    );
    Ok(())
}

#[test]
fn a_token_with_one_connection_does_not_queue_behind_a_token_with_a_thousand() -> Result<()> {
    let shop = Shop::open("write", &[])?;
    let mut flood = (0..1000)
        .map(|_| shop.redis(&shop.attacker))
        .collect::<Result<Vec<_>>>()?;
    let adds = b"HINCRBY flood adds 1\r\n".repeat(200);
    let items = shop.read_during(5, "flood", || {
        flood.iter_mut().try_for_each(|redis| redis.send(&adds))
    })?;
    let adds_first = items["adds"].as_u64().unwrap_or(0);
    assert!(
        adds_first < 50_000,
        "{adds_first} of the flood's 200,000 adds went before five reads"
    );
    Ok(())
}

/// A known issue. It is the last test, but for the flood's token.
#[test]
#[should_panic = "adds went before five reads"]
fn one_connection_does_not_queue_behind_a_thousand_with_its_own_token() {
    let shop = Shop::open("write", &[]).unwrap();
    let mut flood = Vec::from_iter((0..1000).map(|_| shop.redis(&shop.till).unwrap()));
    let adds = b"HINCRBY flood adds 1\r\n".repeat(200);
    let send = || flood.iter_mut().try_for_each(|redis| redis.send(&adds));
    let items = shop.read_during(5, "flood", send).unwrap();
    let adds_first = items["adds"].as_u64().unwrap_or(0);
    assert!(
        adds_first < 50_000,
        "{adds_first} of the flood's 200,000 adds went before five reads"
    );
}

#[test]
fn a_long_transaction_lets_others_in_between_its_commands() -> Result<()> {
    let shop = Shop::open("write", &[])?;
    let (mut attacker, mut till) = (shop.redis(&shop.attacker)?, shop.redis(&shop.till)?);
    for part in 0..2 {
        let fields: String = (0..1000)
            .map(|field| format!(" {part}.{field} 1"))
            .collect();
        assert_eq!(till.say(&format!("HSET long{fields}"))?, ":1000");
    }
    let queued = [
        &["MULTI"][..],
        &["HGETALL long"; 999],
        &["HINCRBY long done 1"],
    ]
    .concat();
    attacker.pipeline(&queued)?;
    // The transaction reads its cart several times, as it finds that it needs more memory. Without breaks, the
    // till would get only a few reads in at each.
    let items = shop.read_during(60, "long", || attacker.send(b"EXEC\r\n"))?;
    assert_eq!(
        items.as_object().map(|items| items.len()),
        Some(2000),
        "the transaction has not ended yet"
    );
    assert_eq!(attacker.receive()?.parts().len(), 1000);
    assert_eq!(till.say("HEXISTS long done")?, ":1");
    Ok(())
}

#[test]
fn a_token_that_holds_every_connection_loses_some_to_other_tokens() -> Result<()> {
    let shop = Shop::open("read", &["--max-connections=40"])?;
    let connect_many = |token: &str| {
        let connect = |_| {
            let mut http = shop.http().ok()?;
            send_get(&mut http, "/v1/carts/k", token)
                .and_then(|()| receive(&mut http))
                .ok()
                .map(|_| http)
        };
        (0..100).filter_map(connect).collect::<Vec<_>>()
    };
    let attackers = connect_many(&shop.attacker);
    let tills = connect_many(&shop.till);
    assert_eq!(
        [
            attackers.len(),
            tills.len(),
            connect_many(&shop.attacker).len()
        ],
        [40, 20, 0]
    );
    assert_eq!(
        shop.metric(&rejections("displaced"))?,
        21,
        "the last is for the operator"
    );
    let mut stranger = shop.http()?;
    send_get(&mut stranger, "/health/ready", "")?;
    receive(&mut stranger).map(drop)
}

#[test]
fn a_token_at_many_addresses_leaves_memory_for_other_tokens() -> Result<()> {
    let shop = Shop::open("read", &[])?;
    let mut till = shop.redis(&shop.till)?;
    till.call(&format!("HSET big data {}", "x".repeat(900_000)))?;
    let mut deaf = Vec::new();
    for number in 0..500 {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_recv_buffer_size(4096)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::from_bits(0x7f01_0001 + number), 0)).into())?;
        socket.connect(&shop.node.cluster.node(NODE).redis_addr.into())?;
        socket.send(
            format!("AUTH {}\r\n{}", shop.attacker, "HGETALL big\r\n".repeat(20)).as_bytes(),
        )?;
        deaf.push(socket);
    }
    wait_for("the readers to queue", PATIENCE, || {
        ensure!(shop.metric("cartwheel_client_pool_waiting{pool=\"replies\"}")? > 200);
        Ok(())
    })?;

    assert_eq!(till.call("HGETALL big")?.parts().len(), 2);
    assert_eq!(
        till.say(&format!("HSET session data {}", "y".repeat(50_000)))?,
        ":1"
    );
    let mut operator = shop.http()?;
    send_get(&mut operator, "/v1/admin/status", &shop.operator)?;
    assert_has(receive(&mut operator)?, NODE);
    let still_waiting = shop.metric("cartwheel_client_pool_waiting{pool=\"replies\"}")?;
    assert!(
        still_waiting > 100,
        "they were served after all but {still_waiting} of the attacker's readers"
    );
    Ok(())
}

#[test]
fn buffers_of_stalled_connections_count_against_the_budget() -> Result<()> {
    let shop = Shop::open("read", &["--client-buffer-mib=32"])?;
    // It is too short to need a permit.
    let unfinished = format!("*2\r\n$4\r\nECHO\r\n$16000\r\n{}", "x".repeat(15_990));
    let mut till = shop.redis(&shop.till)?;
    till.send(unfinished.as_bytes())?;
    let mut stalled = (0..2500)
        .map(|_| shop.redis(&shop.attacker))
        .collect::<Result<Vec<_>>>()?;
    stalled
        .iter_mut()
        .try_for_each(|redis| redis.send(unfinished.as_bytes()))?;
    wait_for("the attacker to be cut back", PATIENCE, || {
        ensure!(shop.metric(&rejections("holding_memory"))? > 0);
        ensure!(shop.metric("cartwheel_client_connection_buffer_bytes")? <= 32 << 20);
        Ok(())
    })?;
    till.send(b"xxxxxxxxxx\r\n")?;
    assert_eq!(
        till.receive()?.to_string().len(),
        16_000,
        "only the token that holds most is cut off"
    );
    Ok(())
}

/// A node that speaks TLS, with a token and its Redis address.
fn node_with_tls() -> Result<(Guarded, String, SocketAddr)> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let cluster = Guarded::plan()?;
    let (token, address) = (
        new_token(&cluster.dir().join("tokens"), "write")?,
        cluster.node(NODE).redis_addr,
    );
    let request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out cert.pem";
    ensure!(
        Command::new("openssl")
            .current_dir(cluster.dir())
            .args(request.split(' '))
            .output()?
            .status
            .success()
    );
    let node = Guarded::start(
        cluster,
        &[
            "--tokens-file=tokens",
            "--tls-cert=cert.pem",
            "--tls-key=key.pem",
        ],
    )?;
    Ok((node, token, address))
}

fn dial(address: SocketAddr) -> std::io::Result<std::process::Child> {
    let mut openssl = Command::new("openssl");
    openssl.args([
        "s_client",
        "-quiet",
        "-no_ign_eof",
        "-connect",
        &address.to_string(),
    ]);
    openssl
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
}

/// One real hello, to be replayed.
fn recorded_hello() -> Result<Vec<u8>> {
    let (recorder, mut hello) = (TcpListener::bind("127.0.0.1:0")?, vec![0; 4096]);
    let mut recorded = dial(recorder.local_addr()?)?;
    let length = recorder.accept()?.0.read(&mut hello)?;
    recorded.wait()?;
    hello.truncate(length);
    Ok(hello)
}

/// A known issue. Handshakes are made in the order of their arrival. The node is stopped meanwhile, so its speed plays no part.
#[test]
#[should_panic = "the newcomer waited behind"]
fn a_flood_of_tls_hellos_keeps_no_new_client_waiting() {
    let ((node, _, address), hello) = (node_with_tls().unwrap(), recorded_hello().unwrap());
    let greet = |_| -> Result<TcpStream> {
        let mut stream = connect(address)?;
        stream.write_all(&hello)?;
        Ok(stream)
    };
    let arrive = || (0..=100).map(greet).collect::<Result<Vec<_>>>();
    let mut flood = node.while_stopped(arrive).unwrap();
    flood.pop().unwrap().peek(&mut [0]).unwrap();
    let is_answered = |stranger: &&TcpStream| {
        stranger.set_nonblocking(true).is_ok() && stranger.peek(&mut [0]).is_ok()
    };
    let ahead = flood.iter().filter(is_answered).count();
    assert!(ahead < 25, "the newcomer waited behind {ahead} replays");
}

#[test]
fn a_client_is_served_ahead_of_a_flood_of_tls_handshakes_which_another_thread_makes() -> Result<()>
{
    let ((node, token, address), hello) = (node_with_tls()?, recorded_hello()?);
    let mut till = dial(address)?;
    let (mut commands, mut replies) = (
        till.stdin.take().unwrap(),
        BufReader::new(till.stdout.take().unwrap()).lines(),
    );
    writeln!(commands, "AUTH {token}")?;
    assert_eq!(replies.next().context("no reply")??, "+OK");

    let mut flood = (0..1500)
        .map(|_| connect(address))
        .collect::<Result<Vec<_>, _>>()?;
    let before = node.cpu_time()?;
    node.while_stopped(|| {
        flood
            .iter_mut()
            .try_for_each(|stranger| stranger.write_all(&hello))?;
        Ok(writeln!(commands, "PING")?)
    })?;
    assert_eq!(replies.next().context("no reply")??, "+PONG");
    let is_answered = |stranger: &&TcpStream| {
        stranger.set_nonblocking(true).is_ok() && stranger.peek(&mut [0]).is_ok()
    };
    let signed_first = node.while_stopped(|| Ok(flood.iter().filter(is_answered).count()))?;
    assert!(
        signed_first < 750,
        "{signed_first} of 1,500 handshakes went first"
    );
    wait_for("the last hello to be answered", PATIENCE, || {
        let mut record_type = [0];
        flood[1499].peek(&mut record_type)?;
        ensure!(record_type == [22], "the hellos were not real ones");
        Ok(())
    })?;
    let after = node.cpu_time()?;
    let (own, all) = (
        after.node_thread - before.node_thread,
        after.all_threads - before.all_threads,
    );
    assert!(
        own < all / 2,
        "the node's own thread took {own} of {all} ns"
    );
    drop(commands);
    Ok(till.wait().map(drop)?)
}

/// Matching the pattern takes some hundred million steps, which is far more work than the till's reads are.
#[test]
fn a_costly_hscan_pattern_lets_others_in() -> Result<()> {
    let shop = Shop::open("read", &[])?;
    let (mut attacker, mut till) = (shop.redis(&shop.attacker)?, shop.redis(&shop.till)?);
    let name = "a".repeat(1000);
    let fields: String = (0..900).map(|field| format!(" {name}{field} 1")).collect();
    assert_eq!(till.say(&format!("HSET long{fields}"))?, ":900");
    let scan = format!("HSCAN long 0 MATCH *{}b", "a".repeat(126));
    assert_eq!(attacker.say(&scan)?, "[0 []]");

    shop.read_during(500, "other", || {
        attacker.send(format!("{scan}\r\n").as_bytes())
    })?;
    attacker.0.get_ref().set_nonblocking(true)?;
    assert!(
        attacker.0.get_ref().peek(&mut [0]).is_err(),
        "the scan held the thread"
    );
    Ok(())
}
