//! What docs/failover.md advises, with HAProxy and redis-py.

use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec};

use crate::resp::Redis;
use crate::stock::{Program, with_client};
use crate::{BINARY, NODE, assert_has, redis};

/// Carts may be stale, and sessions may not.
fn six_nodes() -> Result<Cluster> {
    let cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        node_args: vec!["--redis-stale-prefix=cart:".into()],
        ..Spec::new(BINARY)
    })?;
    redis(&cluster)?.pipeline(&["CART.ADD cart:ada mug 1 W 3", "SET session ada"])?;
    Ok(cluster)
}

fn wait_for_health(cluster: &mut Cluster, due: &[(&str, u16)]) -> Result<()> {
    cluster.wait_for("the checks to say so", |cluster| {
        for (node, status) in due {
            ensure!(
                cluster.client(node).get("/health/reads")?.status == *status,
                "{node}"
            );
            let info = Redis::connect(cluster.node(node).redis_addr)?.say("CLUSTER INFO")?;
            ensure!(
                info.contains("cluster_reads:ok") == (*status == 200),
                "{node}"
            );
        }
        Ok(())
    })
}

fn kill_all_but_the_west(cluster: &mut Cluster) -> Result<()> {
    let others = [cluster.names_in("east"), cluster.names_in("central")].concat();
    others.iter().try_for_each(|it| cluster.kill(it))
}

#[test]
fn only_a_side_that_is_cut_off_says_that_it_cannot_read() -> Result<()> {
    let mut cluster = six_nodes()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    wait_for_health(
        &mut cluster,
        &[
            ("west-1", 503),
            ("west-2", 503),
            (NODE, 200),
            ("central-1", 200),
        ],
    )?;
    let west = &mut cluster.client("west-1");
    assert_eq!(west.get("/health/quorum")?.status, 200);
    let health = &west.get("/v1/admin/overview")?.json()?["health"];
    assert_eq!(health["level"], "failing");
    assert_has(&health["reasons"], "send shoppers to another data center");
    cluster.heal()?;
    cluster.kill("east-2")?;
    cluster.wait_for("the death to be noticed", |cluster| {
        ensure!(
            cluster
                .client(NODE)
                .metric("cartwheel_unreachable_members", &[])?
                == 1.0
        );
        Ok(())
    })?;
    wait_for_health(
        &mut cluster,
        &[("west-1", 200), ("west-2", 200), (NODE, 200)],
    )
}

/// Gives its addresses for Redis and HTTP too.
fn start_haproxy(cluster: &Cluster) -> Result<(Program, [SocketAddr; 2])> {
    let free = || TcpListener::bind((cluster.node(NODE).redis_addr.ip(), 0))?.local_addr();
    let [for_redis, for_http]: [SocketAddr; 2] = [free()?, free()?];
    let mut haproxy = with_client("haproxy");
    haproxy.args(["-db", "-q", "-f", "examples/failover/haproxy.cfg"]);
    haproxy.env("LISTEN_REDIS", for_redis.to_string());
    haproxy.env("LISTEN_HTTP", for_http.to_string());
    for name in cluster.names() {
        let (node, name) = (cluster.node(&name), name.to_uppercase().replace('-', "_"));
        haproxy.env(format!("{name}_HTTP"), node.http_addr.to_string());
        haproxy.env(format!("{name}_REDIS"), node.redis_addr.to_string());
    }
    Ok((Program::start(&mut haproxy)?, [for_redis, for_http]))
}

#[test]
fn haproxy_moves_shoppers_off_a_cut_off_side_unless_no_other_is_in_reach() -> Result<()> {
    let mut cluster = six_nodes()?;
    let (_haproxy, [for_redis, for_http]) = start_haproxy(&cluster)?;
    let is_served_in = |cluster: &mut Cluster, dc: &str, session: &str| {
        cluster.wait_for("HAProxy to choose", |_| {
            let node = Client::new(for_http).get("/v1/admin/overview")?.json()?["node"].to_string();
            ensure!(node.contains(dc), "{node}");
            let replies =
                Redis::connect(for_redis)?.pipeline(&["HGET cart:ada mug", "GET session"])?;
            ensure!(replies[0].to_string() == "1" && replies[1].to_string().starts_with(session));
            Ok(())
        })
    };
    is_served_in(&mut cluster, "west", "ada")?;
    cluster.cut_off(&cluster.names_in("west"))?;
    is_served_in(&mut cluster, "east", "ada")?;
    cluster.heal()?;
    is_served_in(&mut cluster, "west", "ada")?;
    kill_all_but_the_west(&mut cluster)?;
    is_served_in(&mut cluster, "west", "-CLUSTERDOWN_READ")?;
    assert_has(
        Redis::connect(for_redis)?.say("CART.WRITE cart:ada ADD pen 1")?,
        "[:1 ",
    );
    Ok(())
}

#[test]
fn redis_py_moves_shoppers_off_a_cut_off_side_unless_no_other_is_in_reach() -> Result<()> {
    let mut cluster = six_nodes()?;
    let addresses = ["west-1", NODE].map(|it| cluster.node(it).redis_addr.to_string());
    let mut shop = Program::start(
        with_client("python")
            .arg("examples/failover/multidb.py")
            .args(addresses),
    )?;
    let mut gets = |cluster: &mut Cluster, command: &str, due: &str| {
        cluster.wait_for("redis-py to choose", |_| {
            let reply = shop.tell(command).and_then(|()| shop.hear())?;
            ensure!(reply.contains(due), "{reply}");
            Ok(())
        })
    };
    gets(&mut cluster, "GET session", "ada")?;
    cluster.cut_off(&cluster.names_in("west"))?;
    redis(&cluster)?.call("SET session bob")?;
    gets(&mut cluster, "GET session", "bob")?;
    kill_all_but_the_west(&mut cluster)?;
    gets(&mut cluster, "CART.GET cart:ada", "[1, ")?;
    gets(&mut cluster, "HGET cart:ada mug", "1")
}

/// A stock client sends a command again if its connection closes before the reply.
#[test]
fn a_planned_restart_behind_haproxy_cuts_off_no_reply() -> Result<()> {
    let mut cluster = six_nodes()?;
    cluster.slow_down(&cluster.names_in("west"), Duration::from_millis(20))?;
    let (_haproxy, [for_redis, _]) = start_haproxy(&cluster)?;
    cluster.wait_for("HAProxy to serve", |_| {
        Redis::connect(for_redis)?.call("PING")
    })?;
    let is_over = &AtomicBool::new(false);
    let shop = |shopper: usize| {
        let (mut client, mut answered) = (Redis::connect(for_redis)?, 0);
        while !is_over.load(Relaxed) {
            match client.say(&format!("HINCRBY cart{shopper} mug 1")) {
                Ok(reply) => answered += u64::from(!reply.starts_with('-')),
                Err(_) => client = Redis::connect(for_redis)?,
            }
        }
        anyhow::Ok(answered)
    };
    let (restarted, answered) = std::thread::scope(|scope| {
        let shoppers = Vec::from_iter((0..8).map(|it| scope.spawn(move || shop(it))));
        let restarted = cluster.names_in("west").iter().try_for_each(|name| {
            cluster.stop(name)?;
            cluster.restart(name)?;
            cluster.settle()
        });
        is_over.store(true, Relaxed);
        (
            restarted,
            Vec::from_iter(shoppers.into_iter().map(|it| it.join().unwrap())),
        )
    });
    restarted?;
    for (shopper, answered) in answered.into_iter().enumerate() {
        let mugs = redis(&cluster)?.say(&format!("HGET cart{shopper} mug"))?;
        assert_eq!(mugs, answered?.to_string());
    }
    Ok(())
}

/// The west has restarted, and gets no vote without the east. It still reaches two owners of every key.
#[test]
fn a_side_whose_owners_are_in_reach_and_cannot_vote_says_that_it_cannot_read() -> Result<()> {
    let mut cluster = six_nodes()?;
    let [east, west] = ["east", "west"].map(|it| cluster.names_in(it));
    cluster.kill_all(&[&east[..], &west[..]].concat())?;
    cluster.restart_all(&west)?;
    wait_for_health(&mut cluster, &[("west-1", 503), ("west-2", 503)])?;
    // A node that has just started may also say so until it has heard from the others.
    cluster.wait_for("the owners to be in reach", |cluster| {
        ensure!(
            cluster
                .client("west-1")
                .metric("cartwheel_unreachable_members", &[])?
                == 2.0
        );
        Ok(())
    })?;
    wait_for_health(&mut cluster, &[("west-1", 503), ("west-2", 503)])?;
    cluster.restart_all(&east)?;
    wait_for_health(&mut cluster, &[("west-1", 200), ("west-2", 200)])
}

/// The client plays a balancer, whose kernel has all the replies long before its own client has.
#[test]
fn a_stopping_node_answers_checks_while_a_balancer_may_hold_its_replies() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    let mut balancer = redis(&cluster)?;
    balancer.call(&format!("SET k {}", "x".repeat(500_000)))?;
    let check = || Ok(cluster.client(NODE).get("/health/reads")?.status);
    for _ in 0..10 {
        balancer.call("GET k")?;
    }
    let sent = Instant::now();
    check()?;
    crate::restarts::tell_to_stop(&cluster)?;
    assert!(balancer.receive().is_err());
    std::thread::sleep(Duration::from_secs(1));
    let status: Result<u16> = check();
    // The node waits for nine seconds at most.
    assert!(status.is_ok_and(|it| it == 404) || sent.elapsed().as_secs() >= 8);
    Ok(())
}
