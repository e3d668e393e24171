//! The network drops everything for a second, and the cluster then has nothing to do but what was lost.

use std::time::Duration;

use cartwheel_checker::{OperationId, Outcome, Read, Request};
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds};

fn cluster(nodes: usize) -> Cluster {
    let shape = Shape {
        nodes_per_dc: nodes / 3,
        partitions: 64,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

fn write() -> Request {
    Request::Write(add("mug", 1))
}

fn read(strict: bool) -> Request {
    Request::Read(Read {
        r: 2,
        strict,
        ..Read::default()
    })
}

/// So many requests come to one node as the blip begins. All must have been served within `allowed` of its end.
fn assert_served(mut cluster: Cluster, count: usize, request: &Request, allowed: Duration) {
    let hosts = Vec::from_iter(cluster.hosts());
    cluster.cut(&hosts, &hosts);
    let requests: Vec<OperationId> = (0..count)
        .map(|number| cluster.submit(0, &cart(&number.to_string()), request.clone()))
        .collect();
    cluster.run_for(seconds(1));
    cluster.mend_all();
    cluster.run_for(allowed);
    let is_served = |id: &&OperationId| {
        matches!(
            cluster.outcome(**id),
            Some(Outcome::Saved { .. } | Outcome::Shown { .. })
        )
    };
    assert_eq!(requests.iter().filter(is_served).count(), count);
    cluster.finish();
}

#[test]
fn writes_that_were_lost_in_a_blip_are_saved_soon_after_it() {
    for nodes in [3, 6, 30] {
        assert_served(cluster(nodes), 2000, &write(), seconds(2));
    }
}

#[test]
fn reads_that_were_lost_in_a_blip_are_answered_soon_after_it() {
    for (nodes, strict) in [(3, true), (30, false), (30, true)] {
        assert_served(cluster(nodes), 2000, &read(strict), seconds(2));
    }
}

/// Here the trickle pays for one resend in three seconds.
#[test]
fn a_few_requests_in_a_large_cluster_do_not_wait_for_the_trickle() {
    for request in [write(), read(true)] {
        assert_served(cluster(150), 200, &request, seconds(2));
    }
}

#[test]
fn lost_writes_are_saved_although_no_disk_is_prompt() {
    let mut cluster = cluster(3);
    for host in cluster.hosts() {
        cluster.slow_disk(host, millis(100));
    }
    assert_served(cluster, 2000, &write(), seconds(10));
}

/// Each blip catches the resends of the one before. In a long one requests are refused, and none may be left waiting.
#[test]
fn no_request_is_left_waiting_after_long_or_repeated_blips() {
    for (blips, down, up) in [(1, 3000, 0), (1, 8000, 0), (8, 700, 100), (20, 200, 50)] {
        for (nodes, request) in [(3, write()), (30, write()), (30, read(true))] {
            let (mut cluster, mut requests) = (cluster(nodes), Vec::new());
            let hosts = Vec::from_iter(cluster.hosts());
            for _ in 0..blips {
                cluster.cut(&hosts, &hosts);
                for _ in 0..1000 / blips {
                    let key = cart(&requests.len().to_string());
                    requests.push(cluster.submit(0, &key, request.clone()));
                }
                cluster.run_for(millis(down));
                cluster.mend_all();
                cluster.run_for(millis(up));
            }
            cluster.run_for(seconds(2));
            let waiting = requests.iter().filter(|id| cluster.outcome(**id).is_none());
            let story = format!("{nodes} nodes, {blips} of {down} ms, {request:?}");
            assert_eq!(waiting.count(), 0, "{story}");
            cluster.finish();
        }
    }
}
