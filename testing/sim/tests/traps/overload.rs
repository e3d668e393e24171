//! Nodes are short of processor time, and no node or link fails.

mod backers;
mod past_trouble;
mod starvation;

use std::time::Duration;

use cartwheel_checker::{Read, Request};
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Cpu, Shape, add, cart, millis, seconds};

use crate::holders::plainly;
use crate::known_issues::add_once;

#[test]
fn strict_reads_find_the_degraded_writes_of_an_overload() {
    let shape = Shape {
        nodes_per_dc: 10,
        partitions: 256,
        watches_disks: false,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    cluster.run_for(seconds(30));
    let cpu = Cpu {
        per_event: millis(50),
        ..Cpu::default()
    };
    cluster.hosts().for_each(|host| cluster.starve(host, cpu));
    let keys = Vec::from_iter((0..3000).map(|number| cart(&number.to_string())));
    let writers = keys.iter().zip(cluster.hosts().cycle());
    let writes = Vec::from_iter(writers.map(|(key, host)| cluster.begin(host, key, add("mug", 1))));
    cluster.run_for(seconds(20));
    cluster.hosts().for_each(|host| cluster.mend_cpu(host));
    cluster.run_for(seconds(3));
    assert!(
        writes
            .iter()
            .all(|it| cluster.says(*it).starts_with("saved"))
    );
    assert!(
        writes
            .iter()
            .any(|it| cluster.says(*it) == "saved (degraded)")
    );

    let strict = Request::Read(Read {
        r: 2,
        strict: true,
        ..Read::default()
    });
    let readers = keys.iter().zip(cluster.hosts().cycle().step_by(7));
    let reads =
        Vec::from_iter(readers.map(|(key, host)| cluster.submit(host, key, strict.clone())));
    for read in reads {
        cluster.wait(read);
        assert_eq!(cluster.says(read), "1 mug");
    }
}

/// Three owners are swamped, so that writes go to fallbacks. The owners then recover, but no hint reaches them.
#[test]
fn every_node_finds_the_writes_that_swamped_owners_still_lack() {
    for reads in [Reads::Quorum, Reads::Local] {
        let shape = Shape {
            nodes_per_dc: 15,
            partitions: 1024,
            reads,
            timer_resolution: millis(8),
            watches_disks: false,
            audit: false,
            ..Shape::default()
        };
        let (first, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
        cluster.run_for(seconds(20));
        let (owners, strangers) = (cluster.owners(&first), cluster.strangers(&first));
        let cpu = Cpu {
            per_event: seconds(3),
            ..Cpu::default()
        };
        owners.iter().for_each(|it| cluster.starve(*it, cpu));
        let swamped = owners.clone();
        cluster.hold(move |it| swamped.contains(&it.to) && it.is_background() && it.carries_rows());
        cluster.run_for(seconds(5));
        let keys = Vec::from_iter(cluster.hosts().map(|it| crate::beside(&first, it)));
        for (key, entry) in keys.iter().zip(strangers[..3].iter().cycle()) {
            cluster.save(*entry, key, add_once("mug"));
        }
        owners.iter().for_each(|it| cluster.mend_cpu(*it));
        cluster.run_for(seconds(15));
        let is_missed = |key: &&Key| {
            owners
                .iter()
                .all(|it| cluster.row_on_disk(*it, key).is_empty())
        };
        assert!(keys.iter().filter(is_missed).count() > keys.len() / 2);
        for (key, host) in keys.iter().zip(cluster.hosts()) {
            assert_eq!(cluster.shows(host, key), "1 mug");
        }
    }
}

/// The server lets no request in while the first count is 512 or more, not even one that needs nothing of the slow peer. The second has a limit too.
#[test]
fn one_slow_peer_does_not_close_a_nodes_door() {
    let [control, (waiting, under_way)] = [millis(0), millis(20)].map(|per_kib| {
        let shape = Shape {
            nodes_per_dc: 1,
            watches_disks: false,
            audit: false,
            ..Shape::default()
        };
        let (mut cluster, per_event) = (Cluster::settled(shape, 0), per_kib / 4);
        cluster.starve(2, Cpu { per_kib, per_event });
        let waiting_after = |number: usize| {
            cluster.submit(0, &cart(&number.to_string()), Request::Read(plainly(3)));
            cluster.run_for(Duration::from_micros(100));
            cluster.node(0).unwrap().awaiting_credit()
        };
        let most = (0..15_000).map(waiting_after).max().unwrap();
        let node = cluster.node(0).unwrap();
        (
            most,
            node.status().requests_in_flight - node.awaiting_one_peer(),
        )
    });
    assert!(control.0 < 512, "{control:?}");
    assert!(
        waiting < 512,
        "one slow peer has closed the door: {waiting}"
    );
    assert!(
        under_way < 1500,
        "{under_way} of 15,000 reads fill the node"
    );
}
