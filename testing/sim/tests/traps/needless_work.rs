//! Lateness and the end of a cut make no work.

use cartwheel_checker::{Read, Request};
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, seconds};

use crate::{beside, three};

#[test]
fn reads_ask_no_second_voter_while_both_are_late_and_keep_answering() {
    let (mut cluster, [a, ..]) = three();
    let asked = cluster.count(move |item| item.from == a && item.asks_for_read());
    let (mut queue, mut before) = (std::collections::VecDeque::new(), 0);
    cluster.hold(move |item| item.to == a && item.answers_read());
    for number in 0..300 {
        if number == 100 {
            before = asked.get();
        }
        cluster.submit(
            a,
            &cart(&format!("k{number}")),
            Request::Read(Read {
                r: 2,
                ..Read::default()
            }),
        );
        cluster.run_for(millis(10));
        queue.push_back(cluster.take_held());
        if queue.len() > 15 {
            for answer in queue.pop_front().unwrap() {
                cluster.deliver(answer);
            }
        }
    }
    // The one that is left alone is tried again once, and those reads ask both.
    assert!(
        (200..=225).contains(&(asked.get() - before)),
        "{}",
        asked.get() - before
    );
}

#[test]
fn the_short_writes_that_are_under_way_as_a_cut_heals_make_no_holders_beyond_it() {
    let shape = Shape {
        nodes_per_dc: 3,
        ..Shape::default()
    };
    let (mut cluster, key) = (Cluster::settled(shape, 0), cart("k"));
    let home = cluster.owners(&key)[0];
    let (near, far): (Vec<Host>, _) = cluster
        .hosts()
        .partition(|it| cluster.dc(*it) == cluster.dc(home));
    let episodes = |cluster: &Cluster| {
        far.iter()
            .map(|it| cluster.node(*it).unwrap().counters().episodes)
            .sum::<u64>()
    };
    let before = episodes(&cluster);
    cluster.isolate(&near);
    for number in 0..2000 {
        if number == 1000 {
            cluster.mend_all();
        }
        cluster.begin(home, &beside(&key, number), add("mug", 1));
        cluster.run_for(millis(4));
    }
    assert!(cluster.counters().get("short_writes") >= 900);
    assert_eq!(episodes(&cluster), before);
    cluster.finish();
}

/// The door closes by this count.
#[test]
fn requests_that_wait_for_one_peer_are_not_taken_for_an_overload() {
    let waiting = |r| {
        let (mut cluster, [a, ..]) = three();
        let read = || {
            Request::Read(Read {
                r,
                ..Read::default()
            })
        };
        let first = cluster.submit(a, &cart("k"), read());
        cluster.wait(first);
        for number in 0..2500 {
            cluster.submit(a, &cart(&format!("k{number}")), read());
        }
        cluster.run_for(millis(1));
        cluster.node(a).unwrap().awaiting_credit()
    };
    assert_eq!(waiting(2), 0);
    assert!(waiting(3) > 512);
}

#[test]
fn a_read_gets_a_cart_of_a_few_kilobytes_without_a_stream() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    let cuts = cluster.isolate(&[a]);
    cluster.save(b, &cart("first"), add("mug", 1));
    cluster.run_for(seconds(5));
    for number in 0..30 {
        cluster.save(b, &key, add(&format!("{number:0100}"), 1));
    }
    cluster.hold(|item| item.is_background());
    cuts.into_iter().for_each(|it| cluster.mend(it));
    cluster.run_for(seconds(5));
    let large =
        cluster.count_if_any(move |item| item.to == a && !item.is_work() && item.bytes() > 1500);
    assert_eq!(cluster.shows(a, &key).matches(", ").count(), 29);
    assert_eq!(large.get(), 0);
}
