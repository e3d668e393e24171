//! No dot is issued twice: if one were, two adds would merge into one.

use cartwheel_checker::{Change, Write};
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds};

use crate::{cart_bound_for, neighbours, nine, three};

#[test]
fn an_issuer_on_an_old_disk_does_not_repeat_its_dots() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    let old = cluster.snapshot(a);
    cluster.save(a, &key, add("mug", 1));
    cluster.roll_back(old);
    cluster.start(a);
    cluster.save(a, &key, add("mug", 1));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "3 mug");
}

#[test]
fn an_issuer_remembers_dots_that_its_row_does_not_show() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.hold(move |item| item.to == a && item.saves_at_home());
    for entry in neighbours(&cluster, a) {
        cluster.begin(entry, &key, add("mug", 1));
        cluster.run_for(millis(10));
    }
    assert_eq!(cluster.held().len(), 2);
    assert!(cluster.stored(a, &key).is_empty());
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "2 mug");
}

#[test]
fn a_fallback_that_has_handed_over_does_not_count_from_zero_again() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let [coordinator, _] = neighbours(&cluster, owners[0]);
    for _ in 0..2 {
        cluster.isolate(&owners);
        cluster.save(coordinator, &key, add("mug", 1));
        cluster.finish();
    }
    assert_eq!(cluster.shows(coordinator, &key), "2 mug");
    assert_eq!(
        cluster.stored(owners[0], &key).run_count(),
        1,
        "and it needed no new actor for that"
    );
}

#[test]
fn nor_does_an_owner_that_has() {
    let key = cart_bound_for(&three().0, &["a2"]);
    let (mut cluster, [a, ..]) = three();
    cluster.save(a, &key, add("mug", 1));
    let joiner = cluster.join(0);
    cluster.settle();
    let owners = cluster.owners(&key);
    assert!(owners.contains(&joiner) && cluster.stored(a, &key).is_empty());

    cluster.isolate(&[a]);
    cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "2 mug");
}

/// It keeps its series, so it would use its usual actor.
#[test]
fn nor_does_one_that_can_reach_only_its_witness() {
    let key = cart_bound_for(&nine(&cart("k")).0, &["a4"]);
    let (mut cluster, [a, ..]) = nine(&key);
    let [second, third] = neighbours(&cluster, a);
    cluster.save(a, &key, add("mug", 1));
    cluster.join(0);
    cluster.settle();
    assert!(cluster.stored(a, &key).is_empty());

    cluster.isolate(&[a, second, third]);
    cluster.hold_if_any(move |item| item.from == a && item.asks_for_dots());
    let write = Write {
        w: 1,
        ..add("mug", 1)
    };
    cluster.save(a, &key, write);
    let counters = cluster.node(a).unwrap().counters();
    assert_eq!((counters.series_begun, counters.witness_steps), (1, 2));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "2 mug");
}

#[test]
fn an_issuer_with_no_room_for_more_dots_takes_a_new_actor() {
    // One of the neighbours is its witness, whose crash would cost it the actor anyway.
    (0..2).for_each(flood_an_issuer);
}

fn flood_an_issuer(neighbour: usize) {
    let key = cart("{tag}k");
    let (mut cluster, [a, ..]) = nine(&key);
    let beside = neighbours(&cluster, a);
    let (coordinator, flooder) = (beside[neighbour], beside[1 - neighbour]);
    cluster.hold(move |item| (item.to == flooder && item.grants_dots()) || item.saves_at_home());
    cluster.begin(coordinator, &key, add("mug", 1));
    cluster.run_for(millis(5));

    for number in 0..17_000 {
        cluster.begin(flooder, &cart(&format!("{{tag}}{number}")), add("pen", 1));
    }
    cluster.run_for(millis(40));
    cluster.crash(flooder);
    assert_eq!(cluster.node(a).unwrap().counters().allocations, 17_001);
    assert!(cluster.node(a).unwrap().status().outstanding_keys < 1000);

    cluster.begin(coordinator, &key, add("mug", 1));
    cluster.run_for(millis(500));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "2 mug");
}

#[test]
fn dots_that_are_declined_go_to_no_other_write() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let [impatient, other] = neighbours(&cluster, a);
    cluster.hold(move |item| (item.from == a && item.grants_dots()) || item.returns_dots());
    cluster.save(impatient, &key, add("mug", 1));
    cluster.run_for(millis(5));
    let held = cluster.take_held();
    for _ in 0..2 {
        held.iter().for_each(|item| cluster.deliver(item.clone()));
        cluster.release();
        cluster.save(other, &key, add("mug", 1));
    }
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "3 mug");
    assert_eq!(cluster.counters().get("allocations_voided"), 1);
    assert_eq!(cluster.stored(a, &key).gaps(), 0);
}

#[test]
fn returned_dots_that_no_write_needs_leave_no_gap() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let [impatient, _] = neighbours(&cluster, a);
    cluster.save(a, &key, add("mug", 1));
    cluster.hold(move |item| item.from == a && item.grants_dots());
    cluster.save(impatient, &key, add("mug", 7));
    cluster.release();
    cluster.run_for(seconds(2));
    cluster.save(a, &key, add("mug", 1));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "9 mug");
    assert_eq!(cluster.stored(a, &key).gaps(), 0);
}

/// A design that forwards the write to a replica would add it twice here.
#[test]
fn a_replica_that_stores_a_write_and_falls_silent_does_not_double_it() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let [coordinator, _] = neighbours(&cluster, a);
    cluster.hold(move |item| item.from == a && !item.perhaps().grants_dots());
    cluster.save(coordinator, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    assert!(cluster.holders(&key).contains(&a));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// Found by random search.
#[test]
fn a_node_whose_disk_fails_during_its_own_allocation_takes_a_new_actor() {
    let shape = Shape {
        nodes_per_dc: 1,
        cache_bytes: 0,
        ..Default::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.save(0, &key, add("mug", 1));
    cluster.crash(1);
    cluster.crash(2);
    cluster.run_for(seconds(3));
    cluster.fail_reads(0);
    cluster.begin(0, &key, add("mug", 1));
    cluster.start(1);
    cluster.start(2);
    cluster.finish();
    assert_eq!(cluster.shows(1, &key), "2 mug");
}

#[test]
fn an_entry_that_cannot_read_its_row_numbers_a_write_that_no_other_home_will() {
    let shape = Shape {
        cache_bytes: 0,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let owner = cluster.owners(&key)[0];
    for key in [&key, &crate::beside(&key, 1)] {
        cluster.save(owner, key, add("mug", 1));
    }
    cluster.run_for(seconds(1));
    cluster.hang_reads(owner);
    cluster.hold(|item| item.grants_dots());
    let write = cluster.begin(owner, &key, add("mug", 1));
    cluster.run_for(seconds(2));
    assert!(cluster.says(write).starts_with("saved"));
    cluster.finish();
    assert_eq!(cluster.shows(owner, &key), "2 mug");
}

#[test]
fn a_decline_does_not_overtake_a_large_request_for_dots() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let [entry, _] = neighbours(&cluster, a);
    let changes = Vec::from_iter((0..200).map(|line| Change::Add(format!("item{line}"), 1)));
    cluster.hold(move |item| item.from == entry && item.to == a);
    cluster.save(
        entry,
        &key,
        Write {
            changes,
            ..add("", 1)
        },
    );
    cluster.hold_if_any(move |item| item.from == entry && item.to == a && item.bytes() > 1200);
    cluster.run_for(millis(300));
    cluster.release();
    cluster.run_for(seconds(2));
    cluster.save(a, &key, add("mug", 1));
    cluster.finish();
    assert_eq!(cluster.stored(a, &key).gaps(), 0);
    assert_eq!(cluster.node(a).unwrap().status().open_offers, 0);
}
