//! A real partition has millions of rows, and a node serves nobody while it scans them. So no one event
//! may scan more than a few thousand.

use cartwheel_checker::{Change, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, seconds};

use crate::{beside, cart_bound_for, three};

const ROWS: usize = 12_000;
const MOST_ROWS_AT_ONCE: u64 = 2500;

/// Adds to these carts of a key's partition.
fn fill(cluster: &mut Cluster, via: Host, key: &Key, numbers: impl Iterator<Item = usize>, w: u8) {
    let begin = |number| cluster.begin(via, &beside(key, number), Write { w, ..add("mug", 1) });
    for write in Vec::from_iter(numbers.map(begin)) {
        cluster.wait(write);
    }
    cluster.run_for(seconds(3));
}

fn settle_in_small_steps(cluster: &mut Cluster) {
    let scanned = |cluster: &Cluster| -> u64 {
        cluster
            .hosts()
            .filter_map(|host| cluster.node(host))
            .map(|node| node.counters().rows_scanned)
            .sum()
    };
    cluster.heal();
    let mut before = scanned(cluster);
    cluster.run_until(seconds(25), |cluster| {
        let at_once =
            scanned(cluster).saturating_sub(std::mem::replace(&mut before, scanned(cluster)));
        assert!(
            at_once <= MOST_ROWS_AT_ONCE,
            "one event scanned {at_once} rows"
        );
        false
    });
    cluster.settle();
}

#[test]
fn a_replica_that_has_a_few_rows_of_many_is_repaired_in_small_steps() {
    // One of a pair walks the trees, so each must have a turn at being behind.
    for behind in [0, 1] {
        let (mut cluster, [.., c]) = three();
        let key = cart_bound_for(&cluster, &[]);
        fill(&mut cluster, c, &key, 0..3, 3);
        cluster.isolate(&[behind]);
        fill(&mut cluster, c, &key, 3..ROWS, 2);
        settle_in_small_steps(&mut cluster);
    }
}

#[test]
fn replicas_that_differ_under_most_leaves_are_repaired_in_small_steps() {
    let (mut cluster, [a, _, c]) = three();
    let key = cart_bound_for(&cluster, &[]);
    fill(&mut cluster, a, &key, 0..ROWS, 3);
    cluster.isolate(&[c]);
    fill(&mut cluster, a, &key, 0..500, 2);
    settle_in_small_steps(&mut cluster);
}

/// As happens to many partitions when several nodes join one after another.
#[test]
fn an_owner_that_never_moved_in_hands_back_its_few_rows_in_small_steps() {
    let (mut cluster, [a, ..]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    fill(&mut cluster, a, &key, 0..ROWS, 3);
    cluster.hold(|item| item.is(Kind::Compare));
    let newcomer = cluster.join(0);
    cluster.run_for(seconds(1));
    fill(&mut cluster, newcomer, &key, 0..20, 2);
    cluster.leave(newcomer, newcomer);
    settle_in_small_steps(&mut cluster);
}

#[test]
fn a_cart_of_thirty_mebibytes_reaches_a_replica_that_missed_it() {
    // As if four sides of a split had each filled it to the highest limit.
    let max_cart_bytes = 4 * cartwheel_protocol::HIGHEST_MAX_CART_BYTES;
    let shape = Shape {
        nodes_per_dc: 1,
        max_cart_bytes,
        audit: false,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.crash(2);
    let changes = (0..32_000)
        .map(|line| Change::Add(format!("{line:01000}"), 1))
        .collect();
    cluster.save(
        0,
        &key,
        Write {
            changes,
            ..add("", 1)
        },
    );
    cluster.run_for(seconds(3));

    cluster.watch(|item| assert!(item.bytes() < 64 << 20));
    cluster.start(2);
    assert!(cluster.run_until(seconds(120), |cluster| {
        cluster.node(2).unwrap().status().settled
    }));
    cluster.run_for(seconds(1));
    assert!(cluster.stored(2, &key) == cluster.stored(0, &key));
}
