//! Saved means synced on W distinct nodes, and any W will do.

use std::cell::Cell;
use std::collections::VecDeque;

use cartwheel_checker::{Read, Write};
use cartwheel_protocol::Traffic;
use cartwheel_sim::{Cluster, Item, Shape, Weather, add, cart, millis, object, put, seconds};

use crate::{neighbours, nine, three};

#[test]
fn a_write_waits_for_the_sync() {
    let (key, (mut cluster, owners)) = (cart("k"), three());
    owners
        .into_iter()
        .for_each(|owner| cluster.slow_disk(owner, seconds(8)));
    let write = cluster.begin(owners[0], &key, add("mug", 1));
    cluster.run_for(millis(900));
    assert_eq!(cluster.says(write), "waiting");
    owners.into_iter().for_each(|owner| cluster.crash(owner));
    cluster.finish();
}

#[test]
fn a_failed_sync_is_never_tried_again_into_an_acknowledgement() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.crash(c);
    cluster.fill_disk(b);
    let write = cluster.begin(a, &key, add("mug", 1));
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.finish();
}

#[test]
fn a_node_that_confirms_twice_counts_once() {
    // The second copy of a message comes at a random time, which may be after the answer.
    for seed in 0..8 {
        let shape = Shape {
            nodes_per_dc: 1,
            partitions: 32,
            ..Shape::default()
        };
        let (key, mut cluster, [a, c]) = (cart("k"), Cluster::settled(shape, seed), [0, 2]);
        cluster.crash(c);
        cluster.fill_disk(a);
        cluster.set_weather(Weather {
            duplication: 1.0,
            ..Weather::default()
        });
        let write = cluster.begin(a, &key, add("mug", 1));
        cluster.wait(write);
        assert_eq!(cluster.says(write), "refused");
        cluster.finish();
    }
}

#[test]
fn the_last_two_nodes_save_a_write_before_anyone_has_noticed_the_others_die() {
    let key = cart("k");
    let (mut cluster, _) = nine(&key);
    let strangers = cluster.strangers(&key);
    let (near, far) = (strangers[0], strangers[5]);
    cluster
        .hosts()
        .filter(|host| ![near, far].contains(host))
        .for_each(|host| cluster.crash(host));
    let began = cluster.now();
    cluster.save(near, &key, add("mug", 1));
    assert!(cluster.now() - began < seconds(2));

    cluster.wipe(far);
    let alone = cluster.begin(near, &cart("other"), add("mug", 1));
    cluster.wait(alone);
    assert_eq!(cluster.says(alone), "refused");
    cluster.finish();
    assert_eq!(cluster.shows(far, &key), "1 mug");
}

#[test]
fn so_do_the_last_two_of_a_hundred_and_fifty() {
    let (key, mut cluster) = (
        cart("k"),
        Cluster::settled(
            Shape {
                nodes_per_dc: 50,
                ..Shape::default()
            },
            0,
        ),
    );
    let strangers = cluster.strangers(&key);
    let (near, far) = (strangers[0], strangers[strangers.len() - 1]);
    cluster
        .hosts()
        .filter(|host| ![near, far].contains(host))
        .for_each(|host| cluster.crash(host));
    let began = cluster.now();
    cluster.save(near, &key, add("mug", 1));
    assert!(cluster.now() - began < seconds(2));
}

#[test]
fn a_read_takes_one_round_trip_even_when_replicas_differ() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.hold(move |item| item.to == a && item.may_bring_write());
    cluster.save(b, &key, add("mug", 1));
    let began = cluster.now();
    assert_eq!(cluster.shows(a, &key), "1 mug");
    assert!(cluster.now() - began < millis(15));
    cluster.finish();
}

#[test]
fn with_a_data_center_out_a_lost_question_is_asked_again_within_the_latency_limit() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.crash(c);
    (0..50).for_each(|_| _ = cluster.read(a, &key));
    cluster.run_for(millis(50));
    let is_lost = Cell::new(false);
    cluster.hold(move |item| {
        item.to == b && item.traffic == Traffic::Request && !is_lost.replace(true)
    });
    let began = cluster.now();
    assert_eq!(cluster.shows(a, &key), "nothing");
    assert!(cluster.now() - began < millis(50));
    cluster.finish();
}

#[test]
fn a_read_that_cannot_see_its_token_says_so() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.isolate(&[c]);
    let write = cluster.save(a, &key, add("mug", 1));
    let read = Read {
        r: 1,
        after: vec![write],
        ..Read::default()
    };
    let lenient = cluster.read_with(c, &key, read.clone());
    let strict = cluster.read_with(
        c,
        &key,
        Read {
            strict: true,
            ..read
        },
    );
    assert_eq!(
        [cluster.says(lenient), cluster.says(strict)],
        ["nothing (degraded)", "refused"]
    );
    cluster.finish();
}

/// Here the read has its votes, so the token is all that is wrong.
#[test]
fn so_does_a_read_that_has_its_quorum() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.isolate(&[c]);
    let write = cluster.save(
        c,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    let read = Read {
        after: vec![write],
        ..Read::default()
    };
    let reads = [
        Read::default(),
        read.clone(),
        Read {
            strict: true,
            ..read
        },
    ];
    let reads = reads.map(|read| cluster.read_with(a, &key, read));
    assert_eq!(
        reads.map(|read| cluster.says(read)),
        ["nothing", "nothing (degraded)", "refused"]
    );
    cluster.finish();
}

#[test]
fn a_read_waits_for_its_tokens_write_to_arrive_rather_than_fetch_it() {
    let round_trips = [80; 3].map(millis);
    let shape = Shape {
        nodes_per_dc: 2,
        replicas_per_dc: 2,
        round_trips,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let write = cluster.save(0, &key, add("mug", 1));
    let began = cluster.now();
    let read = cluster.read_with(
        1,
        &key,
        Read {
            r: 2,
            after: vec![write],
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(read), "1 mug");
    assert!(
        cluster.now() - began < millis(60),
        "no round trip to another data center"
    );
    cluster.finish();
}

#[test]
fn reads_keep_away_from_an_owner_that_is_working_through_a_queue() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    let read_from_b = move |item: &Item| item.to == b && item.asks_for_read();
    cluster.hold(move |item| item.from == b);
    cluster.read(a, &key);
    cluster.run_for(seconds(3));
    let old = cluster.take_held();
    cluster.run_for(millis(100));
    // Old replies begin to come, and none yet to anything new.
    old.into_iter().for_each(|item| cluster.deliver(item));
    cluster.hold_if_any(move |item| item.from == b || read_from_b(item));
    assert_eq!(cluster.shows(a, &key), "nothing");
    assert!(!cluster.held().iter().any(read_from_b));

    cluster.release();
    cluster.run_for(seconds(1));
    cluster.hold(read_from_b);
    assert_eq!(cluster.shows(a, &key), "nothing");
    assert!(
        cluster.held().iter().any(read_from_b),
        "it is the nearest again"
    );
    cluster.finish();
}

#[test]
fn disks_that_are_behind_slow_writers_down_and_refuse_none() {
    let (mut cluster, owners) = three();
    owners
        .into_iter()
        .for_each(|owner| cluster.slow_disk(owner, millis(900)));
    let large =
        |number| cluster.begin(owners[0], &object(&format!("{number}")), put(None, "large"));
    for write in Vec::from_iter((0..260).map(large)) {
        cluster.wait(write);
        assert!(
            cluster.says(write).starts_with("saved"),
            "#{write} was {}",
            cluster.says(write)
        );
    }
}

#[test]
fn neighbours_too_slow_to_be_chosen_as_fallbacks_cause_no_refusal() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let beside = neighbours(&cluster, a);
    cluster.isolate(&[a, beside[0], beside[1]]);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(5));

    // They answer everything, but only now and then: often enough to stay reachable.
    cluster.hold(move |item| beside.contains(&item.from) && item.to == a);
    let mut writes = Vec::new();
    for tenth in 0..60 {
        writes.push(cluster.begin(a, &key, add("mug", 1)));
        cluster.run_for(millis(100));
        if tenth % 22 == 21 {
            cluster
                .take_held()
                .into_iter()
                .for_each(|item| cluster.deliver(item));
        }
    }
    cluster.release();
    for write in writes {
        cluster.wait(write);
        assert!(
            cluster.says(write).starts_with("saved"),
            "#{write} was {}",
            cluster.says(write)
        );
    }
    cluster.finish();
}

#[test]
fn acknowledgements_that_each_take_three_seconds_save_a_write() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.hold(|item| item.confirms_disk());
    let (write, mut on_their_way) = (cluster.begin(a, &key, add("mug", 1)), VecDeque::new());
    for _ in 0..20 {
        cluster.run_for(seconds(1));
        on_their_way.push_back(cluster.take_held());
        if on_their_way.len() > 3 {
            on_their_way
                .pop_front()
                .into_iter()
                .flatten()
                .for_each(|item| cluster.deliver(item));
        }
    }
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}
