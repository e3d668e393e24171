//! Membership in large clusters: how fast news travels, what gossip costs, and who is taken for dead.
//!
//! The cluster has the usual 16,384 partitions and regional links, and founds itself. The simulator
//! charges nothing for computing, so "load" here is 1% loss, requests, and nodes that stall.

use std::fmt;
use std::time::Duration;

use cartwheel_protocol::Node;
use cartwheel_ring::{NodeId, Phase};
use fastrand::Rng;

use crate::{Cluster, Host, Shape, Weather, add, cart, millis, seconds};

const WATCHED: Duration = seconds(20);

pub struct Gossip {
    pub nodes: usize,
    pub founding: Duration,
    /// Each node's, in a quiet cluster, without the transport's framing.
    pub bytes_per_second: u64,
    pub false_deaths: u64,
    /// Until the last node knows.
    pub join: Duration,
    pub leave: Duration,
    pub crash: Duration,
    pub removal: Duration,
    /// Each node's, from the first of those changes until the last is known.
    pub bytes_per_second_in_churn: u64,
}

pub fn gossip(nodes: usize) -> Gossip {
    let shape = Shape {
        nodes_per_dc: nodes / 3,
        partitions: 16_384,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::new(shape, 0);
    let began = cluster.now();
    // The seeds hear from everyone before they answer, or each node would draw rings of its own for
    // every list on the way, and thousands of nodes do not fit in one process then.
    cluster.hold(|item| !item.pings());
    cluster.run_for(seconds(1));
    cluster.take_held();
    cluster.release();
    cluster.settle();
    let founding = cluster.now() - began;

    cluster.set_weather(Weather {
        loss: 0.001,
        ..Weather::default()
    });
    let (_, bytes_per_second) = metered(&mut cluster, |cluster| cluster.run_for(WATCHED));

    cluster.set_weather(Weather {
        loss: 0.01,
        ..Weather::default()
    });
    let false_deaths = false_deaths(&mut cluster);

    let ([join, leave, crash, removal], bytes_per_second_in_churn) =
        metered(&mut cluster, |cluster| {
            let (leaver, victim) = (nodes - 1, nodes - 2);
            let has = |phase| {
                move |node: &Node, id| node.members().get(id).is_some_and(|it| it.phase >= phase)
            };
            let joiner = cluster.join(0);
            let join = spread(cluster, joiner, has(Phase::Active));
            cluster.leave(leaver, 0);
            let leave = spread(cluster, leaver, has(Phase::Leaving));
            cluster.crash(victim);
            let crash = spread(cluster, victim, |node, id| !node.is_reachable(id));
            cluster.remove(victim, 0);
            [
                join,
                leave,
                crash,
                spread(cluster, victim, has(Phase::Removed)),
            ]
        });
    cluster.settle();
    Gossip {
        nodes,
        founding,
        bytes_per_second,
        false_deaths,
        join,
        leave,
        crash,
        removal,
        bytes_per_second_in_churn,
    }
}

/// Also gives each node's gossip meanwhile, in bytes a second.
fn metered<T>(cluster: &mut Cluster, run: impl FnOnce(&mut Cluster) -> T) -> (T, u64) {
    let (began, before) = (cluster.now(), cluster.gossip_bytes());
    let result = run(cluster);
    let node_seconds = (cluster.now() - began).as_secs_f64() * cluster.hosts().len() as f64;
    (
        result,
        ((cluster.gossip_bytes() - before) as f64 / node_seconds) as u64,
    )
}

/// Every second, each node takes a write, and one in ten stalls for half a second.
fn false_deaths(cluster: &mut Cluster) -> u64 {
    let deaths = |cluster: &Cluster| cluster.counters().get("members_found_unreachable");
    let (before, mut rng) = (deaths(cluster), Rng::with_seed(0));
    for _ in 0..WATCHED.as_secs() {
        for host in cluster.hosts() {
            cluster.begin(host, &cart(&rng.u8(..32).to_string()), add("mug", 1));
            if rng.u8(..10) == 0 {
                cluster.pause(host);
            }
        }
        cluster.run_for(millis(500));
        cluster.hosts().for_each(|host| cluster.resume(host));
        cluster.run_for(millis(500));
    }
    deaths(cluster) - before
}

/// How long until every running node knows something about `subject`.
fn spread(cluster: &mut Cluster, subject: Host, knows: impl Fn(&Node, NodeId) -> bool) -> Duration {
    let (began, id) = (cluster.now(), NodeId::of(cluster.name(subject)));
    while !cluster
        .hosts()
        .filter_map(|host| cluster.node(host))
        .all(|node| knows(node, id))
    {
        assert!(
            cluster.now() - began < seconds(60),
            "news of {} does not spread",
            cluster.name(subject)
        );
        cluster.run_for(millis(20));
    }
    cluster.now() - began
}

impl Gossip {
    pub const HEADING: &str = "| Nodes | Founded in | Quiet gossip, a node | In churn | False deaths | \
        A join reaches all | A leave | A removal | All notice a crash |\n|--:|--:|--:|--:|--:|--:|--:|--:|--:|";
}

impl fmt::Display for Gossip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            nodes,
            bytes_per_second: quiet,
            bytes_per_second_in_churn: churn,
            false_deaths,
            ..
        } = self;
        let founding = self.founding.as_secs_f64();
        write!(
            f,
            "| {nodes} | {founding:.1} s | {quiet} B/s | {churn} B/s | {false_deaths} |"
        )?;
        let times = [self.join, self.leave, self.removal, self.crash];
        times
            .iter()
            .try_for_each(|time| write!(f, " {:.2} s |", time.as_secs_f64()))
    }
}
