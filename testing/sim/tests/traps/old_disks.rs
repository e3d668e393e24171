//! Nodes that may be on old or empty disks cannot vouch for each other.

use cartwheel_checker::Write;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, remove, seconds};

use crate::{cart_bound_for, neighbours, nine};

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// The ledger is off, so that a story runs on to what a shopper would see.
fn shape(nodes_per_dc: usize) -> Shape {
    Shape {
        nodes_per_dc,
        audit: false,
        ..Shape::default()
    }
}

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(shape(nodes_per_dc), 0)
}

fn on_every_owner(item: &str) -> Write {
    Write {
        w: 3,
        ..add(item, 1)
    }
}

/// Reads for half a minute, whatever the answers say of themselves.
fn assert_never_shows(cluster: &mut Cluster, host: Host, key: &Key, wrong: &str) {
    for _ in 0..30 {
        cluster.run_for(seconds(1));
        let shown = cluster.shows(host, key);
        assert!(
            !shown.starts_with(wrong),
            "a node answered before it had caught up: {shown}"
        );
    }
}

#[test]
fn two_owners_on_empty_disks_do_not_answer_on_each_others_word() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.isolate(&[C]);
    [A, B].into_iter().for_each(|host| cluster.wipe(host));
    [A, B].into_iter().for_each(|host| cluster.start(host));
    // They hear from C that there is a cluster, and lose it again before they have its rows.
    cluster.mend_all();
    cluster.hold(|item| item.may_bring_rows() && (item.from == C || item.to == C));
    cluster.run_for(seconds(1));
    cluster.isolate(&[C]);
    assert_never_shows(&mut cluster, A, &key, "nothing");
}

#[test]
fn two_owners_on_old_disks_do_not_answer_on_each_others_word() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let old_disks = [A, B].map(|host| cluster.snapshot(host));
    let seen = cluster.read(A, &key);
    cluster.save(A, &key, remove(seen, "mug"));
    cluster.settle();
    cluster.isolate(&[C]);
    old_disks
        .into_iter()
        .for_each(|disk| cluster.roll_back(disk));
    [A, B].into_iter().for_each(|host| cluster.start(host));
    assert_never_shows(&mut cluster, A, &key, "1 mug");
}

/// No disk is lost. The previous owners fall out of reach before the rows have moved.
#[test]
fn three_new_owners_do_not_answer_on_each_others_word() {
    let mut cluster = Cluster::settled(
        Shape {
            partitions: 32,
            ..shape(1)
        },
        0,
    );
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.hold(|item| item.from <= C && item.may_bring_rows());
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(5));
    cluster.isolate(&joiners);
    assert_never_shows(&mut cluster, joiners[0], &key, "nothing");
}

/// They answer nothing for as long as the outage lasts, so hints must not wait for that.
#[test]
fn owners_that_may_not_answer_take_hints_and_repair_each_other() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.crash(c);
    cluster.restart(a);
    cluster.restart(b);
    let fallbacks = neighbours(&cluster, a);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("mug", 1));
    cluster.mend_all();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.shows(a, &key), "refused");
    let holders = cluster.holders(&key);
    assert!(holders.contains(&a) && holders.contains(&b), "{holders:?}");
    cluster.finish();
}

#[test]
fn a_degraded_read_repairs_owners_that_may_not_answer() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [reader, _] = neighbours(&cluster, b);
    cluster.hold(move |item| item.from == a && item.may_bring_write());
    let to_one_node = Write {
        w: 1,
        ..add("mug", 1)
    };
    cluster.save(a, &key, to_one_node);
    cluster.restart(b);
    cluster.restart(c);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(reader, &key), "1 mug (degraded)");
    cluster.run_for(seconds(5));
    assert!(cluster.holders(&key).contains(&c));
}

/// Both have had successors since their snapshots. They are cut off, so they take the write as owners.
#[test]
fn reads_find_a_write_that_two_old_disks_took_under_their_old_ring() {
    for they_restart in [false, true] {
        let mut cluster = cluster_of(3);
        let key = cart_bound_for(&cluster, &["a4", "b4"]);
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        let snapshots = [a, b].map(|host| cluster.snapshot(host));
        cluster.join(0);
        cluster.join(1);
        cluster.settle();
        cluster.isolate(&[a, b]);
        snapshots.into_iter().for_each(|it| cluster.roll_back(it));
        [a, b].into_iter().for_each(|it| cluster.start(it));
        cluster.run_for(seconds(2));
        cluster.save(a, &key, add("mug", 1));
        if they_restart {
            [a, b].into_iter().for_each(|it| cluster.restart(it));
        }
        cluster.hold(|item| item.may_bring_rows());
        cluster.mend_all();
        cluster.run_for(seconds(5));
        assert_eq!(
            cluster.shows(c, &key),
            "1 mug",
            "a read missed a saved write"
        );
    }
}

/// All three have had successors since their snapshots. They catch up from each other, and so come to vote under their old ring.
#[test]
fn reads_find_a_write_that_three_old_disks_took_under_their_old_ring() {
    let mut cluster = cluster_of(3);
    let key = cart_bound_for(&cluster, &["a4", "b4", "c4"]);
    let (old, reader) = (cluster.owners(&key), cluster.strangers(&key)[0]);
    let snapshots = Vec::from_iter(old.iter().map(|host| cluster.snapshot(*host)));
    (0..3).for_each(|dc| _ = cluster.join(dc));
    cluster.settle();
    cluster.isolate(&old);
    snapshots.into_iter().for_each(|it| cluster.roll_back(it));
    old.iter().for_each(|it| cluster.start(*it));
    cluster.run_for(seconds(20));
    cluster.save(old[0], &key, add("mug", 1));
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(5));
    let shown = cluster.shows(reader, &key);
    assert_ne!(shown, "nothing", "a read missed a saved write");
}

#[test]
fn reads_find_a_write_that_was_handed_to_three_old_disks() {
    hand_a_write_to_three_old_disks(4, ["a5", "b5", "c5"]);
}

/// Five of nine are on old disks, so by their own list they are the large side.
#[test]
fn reads_find_a_write_that_most_of_an_old_cluster_took_on_old_disks() {
    hand_a_write_to_three_old_disks(3, ["a4", "b4", "c4"]);
}

/// Two fallbacks are on old disks too, and hand the write to the former owners before the heal.
fn hand_a_write_to_three_old_disks(nodes_per_dc: usize, successors: [&str; 3]) {
    let mut cluster = cluster_of(nodes_per_dc);
    let key = cart_bound_for(&cluster, &successors);
    let old = cluster.owners(&key);
    let strangers = cluster.strangers(&key);
    let (fallbacks, reader) = ([strangers[0], strangers[1]], strangers[2]);
    let side = [&old[..], &fallbacks].concat();
    let snapshots = Vec::from_iter(side.iter().map(|host| cluster.snapshot(*host)));
    (0..3).for_each(|dc| _ = cluster.join(dc));
    cluster.settle();
    cluster.isolate(&side);
    let inner_cuts = cluster.isolate(&fallbacks);
    // A ping that is still under way would tell an old disk of a joiner.
    cluster.run_for(cartwheel_sim::millis(100));
    snapshots.into_iter().for_each(|it| cluster.roll_back(it));
    side.iter().for_each(|it| cluster.start(*it));
    cluster.run_for(seconds(10));
    cluster.save(fallbacks[0], &key, add("mug", 1));
    inner_cuts.into_iter().for_each(|it| cluster.mend(it));
    cluster.run_for(seconds(60));
    assert!(cluster.stored(fallbacks[0], &key).is_empty());
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(5));
    let shown = cluster.shows(reader, &key);
    assert_ne!(shown, "nothing", "a read missed a saved write");
}
