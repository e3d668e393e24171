//! Cluster clients are told when the slot map changes, and plain clients never are.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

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

/// A proxy is announced ever more seldom. This one is not announced again.
#[test]
fn a_node_that_restarts_learns_of_a_proxy_from_its_neighbour() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let knows = |cluster: &Cluster, node| {
        let info = Redis::connect(cluster.node(node).redis_addr)?.say("INFO server")?;
        anyhow::Ok(info.contains("proxies:1"))
    };
    for _ in 0..crate::MOST_SET_UPS {
        let mut discovery = Redis::connect(cluster_port(&cluster, "east-2"))?;
        discovery.call("CLUSTER SLOTS")?;
        cluster.wait_for("the proxy to be noticed", |it| {
            ensure!(knows(it, NODE)?);
            Ok(())
        })?;
        cluster.kill(NODE)?;
        cluster.restart(NODE)?;
        // On a slow machine the proxy may be forgotten first.
        while knows(&cluster, "east-2")? {
            if knows(&cluster, NODE)? {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }
    anyhow::bail!("the node never heard of the proxy")
}

/// Envoy passes `MOVED` on, and fetches the map only every five seconds, from any one node.
#[test]
fn a_proxy_gets_no_moved_and_a_stopping_node_serves_it_until_its_next_map() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let [mut proxy, mut library] =
        [(); 2].map(|()| Redis::connect(cluster_port(&cluster, NODE)).unwrap());
    library.call("CLIENT SETINFO LIB-NAME go-redis")?;
    let is_over = &AtomicBool::new(false);
    let poll = |address| -> Result<()> {
        let mut discovery = Redis::connect(address)?;
        while !is_over.load(Relaxed) && discovery.call("CLUSTER SLOTS").is_ok() {
            std::thread::sleep(Duration::from_millis(500));
        }
        Ok(())
    };
    let polled = cluster_port(&cluster, "east-2");
    let mut story = || -> Result<()> {
        cluster.wait_for("its neighbour to hear of the proxy", |cluster| {
            ensure!(redis(cluster)?.say("INFO server")?.contains("proxies:1"));
            Ok(())
        })?;
        cluster.join("east")?;
        cluster.wait_for("the join to be announced", |_| {
            ensure!(library.say("HLEN ada")?.starts_with("-MOVED"));
            Ok(())
        })?;
        assert_eq!(proxy.say("HLEN bob")?, ":0");
        let began = Instant::now();
        std::thread::scope(|scope| {
            let stopping = scope.spawn(|| cluster.stop(NODE));
            while proxy
                .say("HINCRBY bob mug 1")
                .is_ok_and(|it| it.starts_with(':'))
            {}
            ensure!(began.elapsed().as_secs() >= 6, "{:?}", began.elapsed());
            stopping.join().unwrap().map(drop)
        })
    };
    std::thread::scope(|scope| {
        scope.spawn(|| poll(polled));
        let outcome = catch_unwind(AssertUnwindSafe(&mut story));
        is_over.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    })
}
