//! Cluster clients are told when the slot map changes, and plain clients never are.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::resp::Redis;
use crate::{BINARY, NODE, redis, three_nodes};

pub fn cluster_port(cluster: &Cluster, name: &str) -> SocketAddr {
    let plain = cluster.node(name).redis_addr;
    SocketAddr::new(plain.ip(), plain.port() + 10_000)
}

/// Waits for a `MOVED`, which stays due until it is given.
fn wait_until_told(cluster: &mut Cluster, client: &mut Redis, key: &str) -> Result<()> {
    let slot = redis(cluster)?.say(&format!("CLUSTER KEYSLOT {key}"))?;
    let moved = format!("-MOVED {} {}", &slot[1..], cluster_port(cluster, NODE));
    cluster.wait_for("a redirect", |_| {
        let reply = client.say(&format!("HGETALL {key}"))?;
        ensure!(reply == moved, "{reply}");
        Ok(())
    })
}

#[test]
fn a_join_and_a_silent_machine_are_announced_on_the_cluster_port_only() -> Result<()> {
    let mut cluster = three_nodes()?;
    let connect = |address| -> Result<Redis> {
        let mut client = Redis::connect(address)?;
        assert_eq!(client.say("PING")?, "+PONG");
        Ok(client)
    };
    let mut plain = connect(cluster.node(NODE).redis_addr)?;
    let mut client = connect(cluster_port(&cluster, NODE))?;
    let joiner = cluster.join("east")?;
    cluster.settle()?;
    wait_until_told(&mut cluster, &mut client, "ada")?;
    assert_eq!(plain.say("HSET bob mug 1")?, ":1");

    let mut client = connect(cluster_port(&cluster, NODE))?;
    cluster.pause(&joiner)?;
    wait_until_told(&mut cluster, &mut client, "cy")
}

/// A client that has fetched a new map sends a key's next command to its new node, while the old one has yet to read the last two.
#[test]
fn commands_that_are_not_awaited_keep_their_order_only_on_one_connection() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut old = redis(&cluster)?;
    old.call("PING")?;
    let joiner = cluster.join("east")?;
    cluster.settle()?;
    let mut new = Redis::connect(cluster.node(&joiner).redis_addr)?;
    cluster.pause(NODE)?;
    old.send(b"RPUSH k 1\r\nRPUSH k 2\r\n")?;
    new.say("RPUSH k 3")?;
    cluster.resume(NODE)?;
    (0..2).try_for_each(|_| old.receive().map(drop))?;
    let list = cluster.wait_for("every push to show", |_| {
        ensure!(new.say("LLEN k")? == ":3");
        new.call("LRANGE k 0 -1")
    })?;
    assert_eq!(list.to_string(), "[3 1 2]");
    Ok(())
}

/// Envoy passes `MOVED` on, and fetches the map only every five seconds.
#[test]
fn a_proxy_is_told_the_plain_ports_and_a_stopping_node_serves_it_until_its_next_map() -> Result<()>
{
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let address = cluster.node(NODE).redis_addr;
    let names = |map: String, port: SocketAddr| map.contains(&format!(" :{} ", port.port()));
    let [mut proxy, mut library] = [Redis::connect(address)?, Redis::connect(address)?];
    library.call("CLIENT SETINFO LIB-NAME go-redis")?;
    assert!(names(
        library.say("CLUSTER SLOTS")?,
        cluster_port(&cluster, NODE)
    ));
    assert!(names(proxy.say("CLUSTER SLOTS")?, address));
    let began = std::time::Instant::now();
    let served_for = std::thread::scope(|scope| {
        let stopping = scope.spawn(|| cluster.stop(NODE));
        while proxy
            .say("HINCRBY ada mug 1")
            .is_ok_and(|it| it.starts_with(':'))
        {}
        let served_for = began.elapsed();
        stopping.join().unwrap().map(|_| served_for)
    })?;
    assert!(served_for.as_secs() >= 6, "{served_for:?}");
    Ok(())
}
