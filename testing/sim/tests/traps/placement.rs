//! Members keep their numbers, copies keep apart, and member lists are spread at a bounded cost.

use std::collections::BTreeSet;

use cartwheel_checker::Write;
use cartwheel_ring::NodeId;
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, millis, seconds};

/// The number of a member, as `observer` sees it.
fn number(cluster: &Cluster, observer: Host, name: &str) -> Option<u32> {
    cluster
        .node(observer)
        .unwrap()
        .ring()
        .number_of(NodeId::of(name))
}

/// What has been sent to spread and reconcile member lists, for each node.
fn list_bytes_per_node(cluster: &Cluster) -> u64 {
    (cluster.sent(Kind::Buckets).bytes + cluster.sent(Kind::Records).bytes)
        / cluster.hosts().len() as u64
}

#[test]
fn founders_with_ordinary_names_are_mirrors() {
    let cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 8,
            partitions: 64,
            ..Shape::default()
        },
        0,
    );
    let ring = cluster.node(0).unwrap().ring();
    for owners in cluster
        .layout()
        .all_partitions()
        .map(|partition| ring.owners(partition))
    {
        assert_eq!(
            BTreeSet::from_iter(owners.iter().map(|owner| ring.number_of(*owner))).len(),
            1
        );
    }
}

#[test]
fn joiners_that_claim_one_number_on_both_sides_of_a_cut_lose_no_write() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let [first, second] = [cluster.join(0), cluster.join(0)];
    cluster.isolate(&[0, 1, 2, first]);
    cluster.run_for(seconds(10));
    assert_eq!(
        [
            number(&cluster, first, "a4"),
            number(&cluster, second, "a5")
        ],
        [Some(3), Some(3)]
    );
    let carts = (0..1000).map(|name| cart(&name.to_string()));
    let key = carts
        .into_iter()
        .find(|key| cluster.owners_at(second, key).contains(&second))
        .unwrap();
    [first, second]
        .into_iter()
        .for_each(|joiner| _ = cluster.save(joiner, &key, add("mug", 1)));
    let fenced = cluster.counters().get("messages_fenced");
    cluster.finish();
    assert_eq!(
        ["a4", "a5"].map(|name| number(&cluster, 0, name)),
        [Some(3), Some(4)]
    );
    assert_eq!(cluster.shows(second, &key), "2 mug");
    assert_eq!(
        cluster.counters().get("messages_fenced"),
        fenced,
        "a new claim looked like a new process"
    );
}

#[test]
fn a_name_keeps_its_number_through_a_wipe_a_move_and_a_replacement() {
    let (mut cluster, a2, a3, observer) = (Cluster::settled(Shape::default(), 0), 3, 6, 1);
    let before = number(&cluster, observer, "a3");
    // With a lower number free, a name that forgot its own would take that one.
    let lower = [0, a2]
        .into_iter()
        .find(|host| number(&cluster, observer, cluster.name(*host)) < before);
    cluster.leave(lower.unwrap(), observer);
    cluster.settle();
    let faults: [fn(&mut Cluster, Host); 3] = [
        |cluster, host| (cluster.wipe(host), cluster.start(host)).1,
        |cluster, host| (cluster.move_machine(host), cluster.start(host)).1,
        |cluster, host| _ = cluster.replace(host),
    ];
    for fault in faults {
        cluster.crash(a3);
        fault(&mut cluster, a3);
        cluster.run_for(seconds(20));
        assert_eq!(number(&cluster, observer, "a3"), before);
    }
    cluster.finish();
}

#[test]
fn a_joiner_that_has_met_only_a_wiped_node_takes_no_members_number() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 9,
            ..Shape::default()
        },
        0,
    );
    let numbers =
        |cluster: &Cluster| Vec::from_iter((1..=9).map(|n| number(cluster, 1, &format!("a{n}"))));
    let before = numbers(&cluster);
    // "a10" is a lower name than "a2", and would win a clash with it.
    let (wiped_seed, joiner) = (0, cluster.join(0));
    cluster.isolate(&[wiped_seed, joiner]);
    cluster.wipe(wiped_seed);
    cluster.start(wiped_seed);
    cluster.run_for(seconds(10));
    cluster.finish();
    assert_eq!(numbers(&cluster), before);
}

#[test]
fn a_data_center_that_is_cut_off_keeps_each_copy_on_another_machine() {
    let shape = Shape {
        nodes_per_dc: 9,
        nodes_per_machine: 3,
        partitions: 64,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let inside = Vec::from_iter(cluster.hosts().filter(|host| cluster.dc(*host) == 0));
    cluster.isolate(&inside);
    cluster.run_for(seconds(10));
    for key in (0..20).map(|name| cart(&name.to_string())) {
        cluster.save(
            cluster.owners(&key)[0],
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        let members = cluster.node(0).unwrap().members();
        let machine = |host| &members.get(NodeId::of(cluster.name(host))).unwrap().machine;
        let holders = cluster.holders(&key);
        assert_eq!(
            (
                holders.len(),
                BTreeSet::from_iter(holders.into_iter().map(machine)).len()
            ),
            (3, 3)
        );
    }
    cluster.finish();
}

#[test]
fn a_node_that_missed_a_join_is_sent_that_one_record() {
    miss_a_join_for(millis(1500));
    // By then nobody is spreading the news.
    miss_a_join_for(seconds(10));
}

fn miss_a_join_for(time: std::time::Duration) {
    let (mut cluster, unaware) = (
        Cluster::settled(
            Shape {
                nodes_per_dc: 20,
                ..Shape::default()
            },
            0,
        ),
        10,
    );
    cluster.hold(move |item| item.to == unaware || item.from == unaware);
    cluster.join(0);
    cluster.run_for(time);
    cluster.take_held();
    cluster.hold_if_any(|item| item.is(Kind::Buckets));
    cluster.run_for(seconds(2));
    assert_eq!(number(&cluster, unaware, "a21"), Some(20));
    cluster.finish();
}

/// A cluster that is large enough for its gossip to matter, and quick to simulate.
fn large(nodes: usize) -> Cluster {
    Cluster::new(
        Shape {
            nodes_per_dc: nodes / 3,
            audit: false,
            ..Shape::default()
        },
        0,
    )
}

#[test]
fn three_hundred_founders_have_their_numbers_in_seconds_for_a_few_copies_of_the_list() {
    let mut cluster = large(300);
    cluster.run_for(seconds(8));
    for node in cluster.hosts().map(|host| cluster.node(host).unwrap()) {
        assert!(node.status().founded);
        assert!(
            node.members()
                .all()
                .all(|(_, member)| node.ring().claim_for(member).is_none())
        );
    }
    // A record takes about 90 bytes.
    let copies = list_bytes_per_node(&cluster) / (300 * 90);
    assert!(copies <= 6, "each node sent {copies} copies of the list");
}

#[test]
fn a_join_costs_a_node_no_more_in_a_large_cluster_than_in_a_small_one() {
    const JOINS: usize = 6;
    let [small, large] = [30, 300].map(|nodes| {
        let mut cluster = large(nodes);
        cluster.settle();
        let before = list_bytes_per_node(&cluster) * nodes as u64;
        for join in 0..JOINS {
            cluster.join(join % 3);
            cluster.run_for(seconds(3));
        }
        let after = list_bytes_per_node(&cluster) * (nodes + JOINS) as u64;
        (after - before) / (nodes * JOINS) as u64
    });
    println!("a join costs each of 30 nodes {small} bytes, and each of 300 nodes {large}");
    assert!(large <= small);
}
