//! Strict reads find the degraded writes in their reach in partial cuts, behind slow links and after a change of owners.

use std::cell::Cell;

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, add, cart, millis, remove, seconds};

use crate::known_issues::{
    A, B, C, answer_to, cluster_of, in_the_end, on_every_owner, read_strictly,
};
use crate::{cart_bound_for, neighbours, nine};

/// The last data center is cut off, but for the links of one outsider to those of its nodes that `is_reached` picks by
/// their place. The owner is first. It then saves a mug. Returns the outsider.
fn save_behind_one_link(key: &Key, is_reached: fn(usize) -> bool) -> (Cluster, Host) {
    let (mut cluster, [a, _, c]) = nine(key);
    let [gate, _] = neighbours(&cluster, a);
    let side = [&[c], &neighbours(&cluster, c)[..]].concat();
    cluster.run_for(seconds(30));
    for (place, host) in side.iter().enumerate() {
        let is_cut = |it: &Host| !side.contains(it) && (*it != gate || !is_reached(place));
        let others = Vec::from_iter(cluster.hosts().filter(is_cut));
        cluster.cut(&[*host], &others);
        cluster.cut(&others, &[*host]);
    }
    cluster.run_for(seconds(8));
    assert_eq!(
        answer_to(&mut cluster, c, key, add("mug", 1)),
        "saved (degraded)"
    );
    cluster.run_for(seconds(5));
    (cluster, gate)
}

#[test]
fn a_read_through_the_only_node_that_reaches_a_data_center_finds_its_writes() {
    let key = cart("k");
    let (mut cluster, gate) = save_behind_one_link(&key, |_| true);
    read_strictly(&mut cluster, gate, &key, 2);
    cluster.finish();
}

#[test]
fn a_read_through_a_node_that_reaches_only_a_data_centers_fallbacks_finds_its_writes() {
    let key = cart("k");
    let (mut cluster, gate) = save_behind_one_link(&key, |place| place > 0);
    read_strictly(&mut cluster, gate, &key, 2);
    cluster.finish();
}

#[test]
fn a_cart_that_is_deleted_through_the_only_node_that_reaches_a_data_center_stays_deleted() {
    let key = cart("k");
    let (mut cluster, gate) = save_behind_one_link(&key, |_| true);
    let seen = cluster.read(gate, &key);
    assert!(!cluster.says(seen).contains("degraded"));
    cluster.save(gate, &key, remove(seen, "mug"));
    assert_eq!(
        in_the_end(&mut cluster, &key),
        "nothing",
        "a deleted cart came back"
    );
}

#[test]
fn a_strict_read_finds_a_degraded_write_from_behind_a_link_that_has_long_been_slow() {
    read_from_behind_a_slow_link(3);
}

/// It does not time its links while a ping is unanswered, so only a slow pong can have them timed.
#[test]
fn a_large_cluster_finds_a_degraded_write_from_behind_a_link_that_has_long_been_slow() {
    (9..12).for_each(read_from_behind_a_slow_link);
}

fn read_from_behind_a_slow_link(nodes_per_dc: usize) {
    let shape = Shape {
        nodes_per_dc,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let (side, others): (Vec<_>, Vec<_>) = cluster
        .hosts()
        .partition(|it| cluster.dc(*it) == cluster.dc(c));
    cluster.run_for(seconds(30));
    cluster.slow_link(
        &side,
        &others,
        SlowLink {
            delay: millis(2500),
            ..SlowLink::default()
        },
    );
    cluster.run_for(seconds(20));
    cluster.save(c, &key, add("mug", 1));
    read_strictly(&mut cluster, a, &key, 2);
    cluster.finish();
}

/// A data center of two is cut off, and saves a removal. Its owner then goes by `depart`, so the fallback takes its place.
fn read_while_a_holder_becomes_an_owner(depart: fn(&mut Cluster, Host, Host)) {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let side = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(c)),
    );
    cluster.save(a, &key, on_every_owner("mug"));
    let seen = cluster.read(a, &key);
    cluster.run_for(seconds(30));
    cluster.isolate(&side);
    cluster.run_for(seconds(4));
    assert_eq!(
        answer_to(&mut cluster, c, &key, remove(seen, "mug")),
        "saved (degraded)"
    );
    depart(&mut cluster, c, a);
    cluster.run_for(seconds(2));
    // As behind a long backlog.
    cluster.hold(|item| item.carries_rows());
    cluster.mend_all();
    cluster.run_for(seconds(10));
    let shown = read_strictly(&mut cluster, a, &key, 2);
    assert_ne!(shown, "1 mug", "a strict read showed a removed item");
}

#[test]
fn a_holder_that_takes_the_place_of_a_dead_owner_hides_no_write() {
    read_while_a_holder_becomes_an_owner(|cluster, owner, via| {
        cluster.crash(owner);
        assert!(cluster.remove(owner, via));
    });
}

/// The control for the last story: an owner that leaves still runs.
#[test]
fn a_holder_that_takes_the_place_of_a_leaving_owner_hides_no_write() {
    read_while_a_holder_becomes_an_owner(|cluster, owner, via| assert!(cluster.leave(owner, via)));
}

/// By their own list they are the whole cluster.
#[test]
fn reads_find_a_write_that_the_founders_took_on_disks_from_before_the_cluster_grew() {
    let mut cluster = cluster_of(1);
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    let old_disks = [A, B, C].map(|host| cluster.snapshot(host));
    let [reader, ..] = [0, 1, 2, 0, 1, 2].map(|dc| cluster.join(dc));
    cluster.settle();
    cluster.isolate(&[A, B, C]);
    old_disks.into_iter().for_each(|it| cluster.roll_back(it));
    [A, B, C].into_iter().for_each(|it| cluster.start(it));
    cluster.run_for(seconds(60));
    cluster.save(A, &key, add("mug", 1));
    // As behind a long backlog.
    cluster.hold(|item| item.is_background() && item.carries_rows());
    cluster.mend_all();
    cluster.run_for(seconds(5));
    let shown = read_strictly(&mut cluster, reader, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// Cuts every link of `host` but those to `reach`.
fn leave_links(cluster: &mut Cluster, host: Host, reach: &[Host]) {
    let others = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| *it != host && !reach.contains(it)),
    );
    cluster.cut(&[host], &others);
    cluster.cut(&others, &[host]);
}

#[test]
fn a_read_finds_a_holder_whose_only_owner_reaches_no_other() {
    let key = cart("k");
    let (mut cluster, [owner, other, _]) = nine(&key);
    let ([holder, _], [reader, _]) = (neighbours(&cluster, owner), neighbours(&cluster, other));
    cluster.run_for(seconds(30));
    leave_links(&mut cluster, owner, &[holder]);
    leave_links(&mut cluster, holder, &[owner, reader]);
    cluster.run_for(seconds(10));
    assert_eq!(
        answer_to(&mut cluster, owner, &key, add("mug", 1)),
        "saved (degraded)"
    );
    cluster.run_for(seconds(5));
    let shown = read_strictly(&mut cluster, reader, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// That owner reaches no other, and its first word to the reader is lost.
#[test]
fn a_read_at_once_finds_a_write_whose_coordinator_reaches_one_owner() {
    for first in 0..3 {
        let key = cart("k");
        let (mut cluster, owners) = nine(&key);
        let (owner, other) = (owners[first], owners[(first + 1) % 3]);
        let ([writer, _], [reader, _]) = (neighbours(&cluster, owner), neighbours(&cluster, other));
        cluster.run_for(seconds(30));
        leave_links(&mut cluster, writer, &[owner]);
        cluster.cut(&[owner], &[other, owners[(first + 2) % 3]]);
        cluster.run_for(seconds(10));
        let is_lost = Cell::new(true);
        cluster.hold(move |it| {
            (it.from, it.to) == (owner, reader) && it.announces_holder() && is_lost.take()
        });
        assert_eq!(
            answer_to(&mut cluster, writer, &key, add("mug", 1)),
            "saved (degraded)"
        );
        let shown = read_strictly(&mut cluster, reader, &key, 2);
        assert_ne!(shown, "nothing", "the read missed a saved write");
    }
}

/// Nothing is cut or down. A's round trips are just short of silence.
#[test]
fn a_read_waits_for_owners_whose_links_have_just_become_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.run_for(seconds(10));
    let link = SlowLink {
        delay: millis(750),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[A], link);
    assert_eq!(answer_to(&mut cluster, B, &key, add("mug", 1)), "saved");
    let shown = cluster.shows(A, &key);
    assert!(shown.starts_with("1 mug"), "the read missed a saved write");
}
