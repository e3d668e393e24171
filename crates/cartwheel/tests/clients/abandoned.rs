//! A command that reads and then writes destroys nothing that was saved after its client gave up, and is not
//! refused to a client that waits.

use std::env;
use std::io::Read;
use std::net::Shutdown;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::Cluster;
use serde_json::json;
use socket2::{SockFilter, SockRef};

use crate::resp::Redis;
use crate::{NODE, assert_has, one_node, redis, three_nodes};

const OTHERS: [&str; 2] = ["central-1", "west-1"];
/// How long the clients here wait before they give up. Twice this is a long pause.
const TIMEOUT: Duration = Duration::from_millis(700);
const COMMANDS: [&str; 5] =
    ["DEL KEY", "HDEL KEY mug", "HSET KEY mug 1", "HINCRBY KEY mug -9", "DEL none KEY"];

const TRANSACTION: &str = "MULTI\r\nHDEL KEY mug\r\nHSET KEY pen 1\r\nEXEC";

fn elsewhere(cluster: &Cluster) -> Result<Redis> {
    Redis::connect(cluster.node(OTHERS[0]).redis_addr)
}

fn send(redis: &mut Redis, command: &str, key: &str) -> Result<()> {
    redis.send(format!("{}\r\n", command.replace("KEY", key)).as_bytes())
}

/// Waits until so many commands have been dropped or refused.
fn wait_for_rejections(cluster: &mut Cluster, reason: &str, expected: usize) -> Result<()> {
    cluster.wait_for(reason, |cluster| {
        let count = cluster.client(NODE).metric("cartwheel_client_rejections_total", &[reason])?;
        ensure!(count == expected as f64, "there are {count}");
        Ok(())
    })
}

/// Where a command is when its node stops.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Stage {
    Reading,
    InTheSocket,
    InTheBacklog,
}

#[test]
fn a_command_that_lay_through_a_pause_spares_what_was_added_since() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut cases = Vec::new();
    for stage in [Stage::Reading, Stage::InTheSocket, Stage::InTheBacklog] {
        for (command, closes) in
            COMMANDS.into_iter().chain([TRANSACTION]).flat_map(|command| [(command, true), (command, false)])
        {
            let (mut client, key) = (redis(&cluster)?, format!("{stage:?}{}", cases.len()));
            client.call(&format!("HINCRBY {key} mug 1"))?;
            cases.push((stage, command, closes, key, client));
        }
    }
    OTHERS.iter().try_for_each(|name| cluster.pause(name))?;
    for (_, command, _, key, client) in cases.iter_mut().filter(|case| case.0 == Stage::Reading) {
        send(client, command, key)?;
    }
    // The node takes its connections in turn, so it has started those commands when it answers this.
    redis(&cluster)?.call("PING")?;
    cluster.pause(NODE)?;
    OTHERS.iter().try_for_each(|name| cluster.resume(name))?;
    for (stage, command, _, key, client) in cases.iter_mut().filter(|case| case.0 != Stage::Reading) {
        if *stage == Stage::InTheBacklog {
            *client = redis(&cluster)?;
        }
        send(client, command, key)?;
    }

    sleep(TIMEOUT);
    let keys: Vec<_> = cases.iter().map(|case| case.3.clone()).collect();
    cases.retain(|case| !case.2);
    let mut shopper = elsewhere(&cluster)?;
    for key in &keys {
        shopper.call(&format!("CART.ADD {key} mug 50"))?;
    }
    sleep(TIMEOUT);
    cluster.resume(NODE)?;

    for (stage, command, _, key, client) in &mut cases {
        let replies = command.lines().map(|_| client.receive()).collect::<Result<Vec<_>>>()?;
        let reply = replies.last().unwrap().to_string();
        // A read that had begun may end with what it found before the pause, and remove just that.
        ensure!(
            reply.contains("nothing was written") || *stage == Stage::Reading,
            "{command} on {key}: {reply}"
        );
    }
    drop((cases, shopper));
    cluster.wait_for("the abandoned connections to end", |cluster| {
        ensure!(cluster.client(NODE).metric("cartwheel_client_connections", &["redis"])? == 0.0);
        Ok(())
    })?;
    cluster.settle()?;
    for key in &keys {
        let mugs = cluster.client(NODE).cart(key)?.json()?["items"]["mug"].as_u64();
        assert!(mugs >= Some(42), "{key} has {mugs:?}");
    }
    Ok(())
}

#[test]
fn a_client_that_waits_through_a_pause_is_served() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut shopper = elsewhere(&cluster)?;
    cluster.pause(NODE)?;
    sleep(TIMEOUT);
    let mut clients = Vec::new();
    for half_closes in [false, true] {
        for command in COMMANDS {
            let (mut client, key) = (redis(&cluster)?, clients.len().to_string());
            // The paused node has never seen this, and the command must replace it all the same.
            shopper.call(&format!("CART.ADD {key} mug 9"))?;
            send(&mut client, command, &key)?;
            if half_closes {
                client.0.get_ref().shutdown(Shutdown::Write)?;
            }
            clients.push(client);
        }
    }
    sleep(TIMEOUT);
    cluster.resume(NODE)?;
    let replies = clients.iter_mut().map(|client| Ok(client.receive()?.to_string()));
    assert_eq!(replies.collect::<Result<Vec<_>>>()?, [":1", ":1", ":0", ":0", ":1"].repeat(2));
    for key in 0..clients.len() {
        let expected = if key % COMMANDS.len() == 2 { json!({"mug": 1}) } else { json!({}) };
        assert_eq!(cluster.client(NODE).cart(&key.to_string())?.json()?["items"], expected);
    }
    Ok(())
}

/// From now on nothing reaches this client, so it neither acknowledges nor resets: it is as good as cut off.
fn deafen(redis: &Redis) -> Result<()> {
    const RETURN_CONSTANT: u16 = 6;
    Ok(SockRef::from(redis.0.get_ref()).attach_filter(&[SockFilter::new(RETURN_CONSTANT, 0, 0, 0)])?)
}

#[test]
fn a_command_on_a_slow_node_waits_for_a_client_that_is_cut_off() -> Result<()> {
    let mut cluster = three_nodes()?;
    let slow = json!({"links": [{"to": "central", "delay_ms": 400}, {"to": "west", "delay_ms": 400}]});
    cluster.client(NODE).send_json("PUT", "/v1/admin/links", &[], &slow)?.json()?;
    let mut shopper = elsewhere(&cluster)?;
    let mut clients = Vec::new();
    for key in ["gone", "back"] {
        let mut client = redis(&cluster)?;
        send(&mut client, "PING\r\nHSET KEY a 1\r\nHSET KEY b 1\r\nHSET KEY c 1\r\nDEL KEY", key)?;
        client.receive()?;
        deafen(&client)?;
        clients.push(client);
    }
    sleep(TIMEOUT);
    shopper.pipeline(&["CART.ADD gone television 1", "CART.ADD back television 1"])?;
    let [gone, mut back] = <[Redis; 2]>::try_from(clients).ok().unwrap();
    // By the time that the same work is done for a client that can hear, those two are at their `DEL`.
    redis(&cluster)?.pipeline(&["HSET k a 1", "HSET k b 1", "HSET k c 1", "DEL k", "HLEN k"])?;
    assert_eq!(shopper.say("HLEN back")?, ":4");

    SockRef::from(back.0.get_ref()).detach_filter()?;
    for _ in 0..4 {
        assert_eq!(back.receive()?.to_string(), ":1");
    }
    assert_eq!(shopper.say("HLEN back")?, ":0");
    drop(gone);
    wait_for_rejections(&mut cluster, "abandoned", 1)?;
    assert_eq!(shopper.say("HLEN gone")?, ":4");
    Ok(())
}

/// The client's kernel sends the command again when the network is back, but keeps the FIN until the command is
/// acknowledged. The test runs itself again in a network of its own, which it can break.
#[test]
fn a_command_that_the_network_held_up_is_not_taken_for_a_fresh_one() -> Result<()> {
    const NAME: &str = "abandoned::a_command_that_the_network_held_up_is_not_taken_for_a_fresh_one";
    const INSIDE: &str = "TEST_HAS_ITS_OWN_NETWORK";
    let run = |command: &mut Command| {
        let output = command.output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    };
    if env::var_os(INSIDE).is_none() {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net"]).arg(env::current_exe()?).args(["--exact", NAME]);
        return run(unshare.env(INSIDE, "1"));
    }
    run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    let mut cluster = one_node(&[])?;
    let mut client = redis(&cluster)?;
    client.call("HINCRBY k mug 1")?;

    let port = client.0.get_ref().local_addr()?.port();
    let chain = "add table ip cut; add chain ip cut in { type filter hook input priority 0; }";
    run(Command::new("nft").arg(format!("{chain}; add rule ip cut in tcp sport {port} drop")))?;
    send(&mut client, "DEL KEY", "k")?;
    sleep(TIMEOUT);
    drop(client);
    redis(&cluster)?.call("HINCRBY k mug 50")?;
    run(Command::new("nft").arg("flush ruleset"))?;

    wait_for_rejections(&mut cluster, "abandoned", 1)?;
    assert_eq!(redis(&cluster)?.say("HGET k mug")?, "51");
    Ok(())
}

#[test]
fn a_client_that_has_finished_sending_is_told_apart_from_one_that_has_gone() -> Result<()> {
    let mut cluster = one_node(&[])?;
    redis(&cluster)?.pipeline(&["HSET gone mug 1", "HSET typed mug 1"])?;
    let [mut gone, mut typed] = [redis(&cluster)?, redis(&cluster)?];
    // Only so that the node sees each command and its FIN together, as it would after a break in the network.
    cluster.pause(NODE)?;
    send(&mut gone, "DEL KEY", "gone")?;
    drop(gone);
    send(&mut typed, "HMSET KEY mug 2\r\nHINCRBY KEY mug -1\r\nCLIENT UNORDERED\r\nDEL KEY", "typed")?;
    typed.0.get_ref().shutdown(Shutdown::Write)?;
    cluster.resume(NODE)?;

    let mut replies = String::new();
    typed.0.read_to_string(&mut replies)?;
    assert_eq!(replies, "+OK\r\n:1\r\n+OK\r\n*2\r\n:0\r\n:1\r\n");
    wait_for_rejections(&mut cluster, "abandoned", 1)?;
    assert_has(redis(&cluster)?.say("EXISTS gone typed")?, ":1");
    assert_has(redis(&cluster)?.say("HLEN gone")?, ":1");
    Ok(())
}

#[test]
fn a_client_that_sends_a_long_pipeline_before_it_reads_is_not_kept_waiting_for_proof() -> Result<()> {
    let cluster = one_node(&[])?;
    let padding = format!("ECHO {}", "x".repeat(4000));
    let commands = (0..2000).flat_map(|n| [format!("HSET {} mug {}", n % 200, n + 1), padding.clone()]);
    let replies = redis(&cluster)?.pipeline(&commands.collect::<Vec<_>>())?;
    assert_eq!(replies[3998].to_string(), ":0");
    assert_eq!(redis(&cluster)?.say("HGET 199 mug")?, "2000");
    Ok(())
}
