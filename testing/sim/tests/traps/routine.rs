//! No read is refused through any overlap of joins, leaves and restarts.

use cartwheel_checker::{Read, Request};
use cartwheel_protocol::Node;
use cartwheel_ring::Partition;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis};

/// As `can-stop` would say. A caretaker counts only together with its successor.
fn can_stop(cluster: &Cluster, host: Host) -> bool {
    let stopping = cluster.node(host).unwrap();
    let agrees =
        |it: &(Host, &Node)| it.0 != host && it.1.members().digest() == stopping.members().digest();
    let staying = Vec::from_iter(
        cluster
            .hosts()
            .filter_map(|it| Some((it, cluster.node(it)?)))
            .filter(agrees),
    );
    let stays = |id| staying.iter().any(|(_, it)| it.id() == id);
    let mut votes = vec![0; cluster.layout().partitions.into()];
    for (host, node) in &staying {
        let has_successor =
            |it: &Partition| node.ring().owners_in(cluster.dc(*host), *it).all(stays);
        let in_care = node.partitions_in_care().filter(has_successor);
        (node.voting_partitions().chain(in_care)).for_each(|it| votes[it.index()] += 1);
    }
    votes.into_iter().all(|it| it >= 2)
}

#[derive(Clone, Copy, PartialEq)]
enum Faults {
    None,
    /// Nodes also come back at new addresses, and one at a time stays down for 20 s.
    Some,
}

/// For a minute, with about one change a second.
fn assert_reads_go_on(nodes_per_dc: usize, seed: u64, faults: Faults) {
    let shape = Shape {
        nodes_per_dc,
        partitions: 128,
        ..Shape::default()
    };
    let (mut cluster, mut rng) = (
        Cluster::settled(shape, seed),
        fastrand::Rng::with_seed(seed),
    );
    let keys = Vec::from_iter((0..200).map(|number| cart(&number.to_string())));
    keys.iter()
        .for_each(|it| _ = cluster.save(0, it, add("mug", 1)));
    let (mut staying, mut reads) = (Vec::from_iter(cluster.hosts().skip(1)), Vec::new());
    let mut dead: Option<(Host, usize)> = None;
    for step in 0..600 {
        let host = staying[rng.usize(..staying.len())];
        let dc = cluster.dc(host);
        let size = staying.iter().filter(|it| cluster.dc(**it) == dc).count();
        if let Some((host, _)) = dead.take_if(|(_, since)| step > *since + 200) {
            cluster.start(host);
            staying.push(host);
        }
        match rng.u8(..30) {
            // A move waits only for an owner that is known to be away.
            _ if dead.is_some_and(|(_, since)| step < since + 50) => {}
            0 if size <= nodes_per_dc => staying.push(cluster.join_with_care(dc)),
            1 if size >= nodes_per_dc && cluster.leave(host, 0) => staying.retain(|it| *it != host),
            2 if can_stop(&cluster, host) => {
                if faults == Faults::Some && rng.bool() {
                    cluster.kill(host);
                    cluster.move_machine(host);
                    cluster.start(host);
                } else {
                    cluster.restart(host);
                }
            }
            3 if faults == Faults::Some && dead.is_none() && can_stop(&cluster, host) => {
                cluster.kill(host);
                dead = Some((host, step));
                staying.retain(|it| *it != host);
            }
            _ => {}
        }
        for key in keys.iter().skip(step % 4).step_by(4) {
            let read = Read {
                r: 2,
                strict: true,
                ..Read::default()
            };
            reads.push(cluster.submit(0, key, Request::Read(read)));
        }
        cluster.run_for(millis(100));
        for read in reads.extract_if(.., |it| cluster.says(*it) != "waiting") {
            assert_eq!(cluster.says(read), "1 mug", "seed {seed}, step {step}");
        }
    }
}

#[test]
fn routine_changes_among_nine_nodes_refuse_no_read() {
    for seed in [1, 6] {
        assert_reads_go_on(3, seed, Faults::None);
    }
}

#[test]
fn routine_changes_among_thirty_nodes_refuse_no_read() {
    assert_reads_go_on(10, 6, Faults::None);
}

#[test]
fn routine_changes_beside_a_dead_node_refuse_no_read() {
    assert_reads_go_on(3, 13, Faults::Some);
    assert_reads_go_on(10, 14, Faults::Some);
}
