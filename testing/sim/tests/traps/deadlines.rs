//! With W healthy nodes in reach a write is answered in two seconds. With W slow ones it is answered in the end.

use std::time::Duration;

use cartwheel_checker::{Change, OperationId, Read, Request, Write};
use cartwheel_protocol::Traffic;
use cartwheel_ring::Key;
use cartwheel_sim::{
    Bottleneck, Cluster, Cpu, DiskSpeed, Host, Shape, SlowLink, Snapshot, add, cart, millis,
    seconds,
};

use crate::{neighbours, nine, three};

fn steady(fsync_millis: u64) -> DiskSpeed {
    DiskSpeed {
        fsync: millis(fsync_millis),
        is_steady: true,
        ..DiskSpeed::default()
    }
}

fn delayed(delay_millis: u64) -> SlowLink {
    SlowLink {
        delay: millis(delay_millis),
        ..SlowLink::default()
    }
}

#[track_caller]
fn save_in_time(cluster: &mut Cluster, host: Host, key: &Key) -> OperationId {
    let began = cluster.now();
    let write = cluster.save(host, key, add("mug", 1));
    assert!(
        cluster.now() - began < seconds(2),
        "#{write} took {:?}",
        cluster.now() - began
    );
    write
}

#[test]
fn an_uplink_that_slows_by_degrees_holds_no_write_up() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let (inside, outside): (Vec<_>, Vec<_>) = cluster
        .hosts()
        .partition(|host| cluster.dc(*host) == cluster.dc(a));
    cluster.slow_link(
        &inside,
        &outside,
        SlowLink {
            creep: seconds(30),
            ..delayed(3000)
        },
    );
    for _ in 0..200 {
        cluster.begin(a, &key, add("mug", 1));
        cluster.run_for(millis(100));
        save_in_time(&mut cluster, a, &key);
    }
    cluster.finish();
}

#[test]
fn two_disks_that_turn_slow_and_then_hang_hold_no_write_up() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    [b, c]
        .into_iter()
        .for_each(|owner| cluster.limp_disk(owner, steady(700)));
    (0..30).for_each(|_| _ = save_in_time(&mut cluster, a, &key));
    [b, c]
        .into_iter()
        .for_each(|owner| cluster.hang_disk(owner));
    (0..3).for_each(|_| _ = save_in_time(&mut cluster, a, &key));
    cluster.finish();
}

#[test]
fn the_last_two_working_disks_of_a_hundred_and_fifty_are_found_in_time() {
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
    // Every node answers pings, and the coordinator's own disk is among those that hang.
    let healthy = &strangers[strangers.len() - 2..];
    cluster
        .hosts()
        .filter(|host| !healthy.contains(host))
        .for_each(|host| cluster.hang_disk(host));
    save_in_time(&mut cluster, strangers[0], &key);
}

#[test]
fn issuers_that_answer_all_else_are_passed_over_in_time() {
    pass_over_issuers_that_answer_all_else(millis(1500));
}

fn pass_over_issuers_that_answer_all_else(limit: Duration) {
    let key = cart("k");
    let (mut cluster, _) = nine(&key);
    cluster.hold(|item| item.grants_dots());
    let coordinator = cluster.strangers(&key)[0];
    let writes = Vec::from_iter((0..40).map(|_| cluster.begin(coordinator, &key, add("mug", 1))));
    // Their replies to these keep the owners from seeming silent. A quarter of the two seconds must be left for storing.
    for _ in 0..limit.as_millis() / 5 {
        cluster.submit(
            coordinator,
            &key,
            Request::Read(Read {
                r: 3,
                ..Read::default()
            }),
        );
        cluster.run_for(millis(5));
    }
    assert!(
        writes
            .into_iter()
            .all(|write| cluster.says(write) == "saved"),
        "a write is late"
    );
    cluster.finish();
}

#[test]
fn owners_that_stall_for_a_moment_cause_no_degraded_answer() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    [b, c]
        .into_iter()
        .for_each(|owner| cluster.limp_disk(owner, steady(600)));
    let write = cluster.save(a, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn when_every_disk_is_slow_few_fallbacks_are_called_in() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    cluster
        .hosts()
        .for_each(|host| cluster.limp_disk(host, steady(600)));
    for number in 0..500 {
        cluster.begin(0, &cart(&format!("{}", number % 50)), add("mug", 1));
        cluster.run_for(millis(40));
    }
    let hints = cluster.counters().get("hints_stored");
    assert!(hints < 100, "500 writes made {hints} hints");
    cluster.finish();
}

#[test]
fn a_fallback_that_is_only_slow_is_better_than_owners_that_hang() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let [slow, _] = neighbours(&cluster, a);
    cluster
        .hosts()
        .filter(|host| ![a, slow].contains(host))
        .for_each(|host| cluster.hang_disk(host));
    cluster.limp_disk(slow, steady(1500));
    (0..3).for_each(|_| _ = cluster.save(a, &key, add("mug", 1)));
    cluster.finish();
}

#[test]
fn disks_that_take_ten_minutes_cause_no_refusal() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    [b, c]
        .into_iter()
        .for_each(|owner| cluster.hang_disk(owner));
    let write = cluster.begin(a, &key, add("mug", 1));
    cluster.run_for(seconds(600));
    assert_eq!(cluster.says(write), "waiting");
    cluster.mend_disk(b);
    cluster.wait(write);
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn nor_do_links_that_become_very_slow() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    let strict = Read {
        r: 2,
        strict: true,
        ..Read::default()
    };
    cluster.slow_links_of(&[a], delayed(1500));
    let read = cluster.read_with(a, &key, strict.clone());
    assert_eq!(cluster.says(read), "nothing");
    cluster.save(a, &key, add("mug", 1));

    cluster.slow_links_of(
        &[a],
        SlowLink {
            creep: seconds(30),
            ..delayed(8000)
        },
    );
    cluster.run_for(seconds(60));
    let (write, read) = (
        cluster.begin(a, &cart("other"), add("pen", 1)),
        cluster.read_with(a, &key, strict),
    );
    cluster.wait(write);
    assert_eq!(
        [cluster.says(write), cluster.says(read)],
        ["saved", "1 mug"]
    );
    cluster.finish();
}

#[test]
fn nor_does_an_uplink_that_is_suddenly_seven_seconds_long() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.slow_link(&[a], &[b, c], delayed(7000));
    cluster.save(a, &key, add("mug", 1));
    cluster.finish();
}

/// The delay may be in the node's own queue, where the other's answer then waits too.
#[test]
fn one_slow_answer_makes_a_node_wait_longer_for_its_other_peers() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.slow_link(&[b], &[a], delayed(3500));
    cluster.slow_link(&[c], &[a], delayed(7000));
    let to_all = cartwheel_checker::Write {
        w: 3,
        ..add("mug", 1)
    };
    cluster.save(a, &key, to_all);
    cluster.finish();
}

#[test]
fn a_node_that_is_cut_off_comes_to_refuse_writes_before_its_clients_resend_them() {
    for is_one_way in [false, true] {
        let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
        cluster.cut(&[a], &[b, c]);
        if !is_one_way {
            cluster.cut(&[b, c], &[a]);
        }
        for limit in [if is_one_way { 9 } else { 5 }, 2] {
            let write = cluster.begin(a, &key, add("mug", 1));
            cluster.run_for(seconds(limit));
            assert_eq!(cluster.says(write), "refused");
        }
        cluster.finish();
    }
}

#[test]
fn an_acknowledgement_from_a_disk_since_wiped_is_no_copy() {
    lose_an_acknowledged_copy(|cluster, _| cluster.wipe(1));
}

#[test]
fn nor_is_one_from_a_disk_since_rolled_back() {
    lose_an_acknowledged_copy(Cluster::roll_back);
}

fn lose_an_acknowledged_copy(lose_disk: fn(&mut Cluster, Snapshot)) {
    let (key, (mut cluster, [coordinator, early, late])) = (cart("k"), three());
    let old = cluster.snapshot(early);
    cluster.hang_disk(coordinator);
    cluster.hang_disk(late);
    let write = cluster.begin(coordinator, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    assert_eq!(cluster.holders(&key), [early]);
    lose_disk(&mut cluster, old);
    cluster.start(early);
    cluster.hold(move |item| item.to == early && item.may_bring_write());
    cluster.run_for(seconds(3));

    cluster.mend_disk(late);
    cluster.run_for(seconds(3));
    assert_eq!(
        (cluster.holders(&key), cluster.says(write)),
        (vec![late], "waiting".into())
    );
    cluster.release();
    cluster.wait(write);
    assert_eq!(cluster.holders(&key), [early, late]);
    cluster.finish();
}

#[test]
fn stalled_writes_are_dropped_once_their_clients_have_gone() {
    let (mut cluster, [a, _, c]) = three();
    cluster.hang_disk(c);
    let [gone, waiting] = ["gone", "waiting"].map(|key| {
        cluster.begin(
            a,
            &cart(key),
            Write {
                w: 3,
                ..add("mug", 1)
            },
        )
    });
    cluster.run_for(seconds(3));
    cluster.give_up(gone);
    cluster.abandon_requests(a);
    assert_eq!(cluster.counters().get("requests_abandoned"), 1);
    cluster.mend_disk(c);
    cluster.wait(waiting);
    assert_eq!(cluster.says(waiting), "saved");
    cluster.finish();
}

/// Dots that such a write has asked for stay a gap, so it is kept while there is room.
#[test]
fn so_are_writes_that_still_wait_for_their_dots_once_the_node_is_full() {
    let key = cart("k");
    let shape = Shape {
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let writer = cluster.strangers(&key)[0];
    cluster.isolate(&[writer]);
    let gone = cluster.begin(writer, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    cluster.give_up(gone);
    cluster.abandon_requests(writer);
    assert_eq!(cluster.counters().get("requests_abandoned"), 0);

    while cluster.node(writer).unwrap().room() > 0 {
        cluster.submit(
            writer,
            &cart("other"),
            Request::Read(Read {
                r: 2,
                ..Read::default()
            }),
        );
    }
    cluster.abandon_requests(writer);
    assert_eq!(cluster.counters().get("requests_abandoned"), 1);
    cluster.mend_all();
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(writer, &key), "nothing");
}

#[test]
fn a_malformed_delta_is_not_sent_again_and_is_not_taken_for_a_slow_disk() {
    let shape = Shape {
        nodes_per_dc: 1,
        audit: false,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    cluster.tamper(|item, packet| {
        let name = packet.bytes.windows(3).position(|bytes| bytes == b"mug");
        if let Some(name) = name.filter(|_| !item.perhaps().is_background()) {
            // The length of the item's name.
            packet.bytes[name - 1] = 100;
        }
    });
    let write = cluster.begin(0, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.says(write), "refused");
    assert_eq!(cluster.counters().get("declined_malformed"), 2);
}

#[test]
fn a_retry_that_meets_its_twin_among_hung_disks_does_not_search_for_fallbacks_twice() {
    let (key, mut cluster) = (
        cart("k"),
        Cluster::settled(
            Shape {
                nodes_per_dc: 20,
                ..Shape::default()
            },
            0,
        ),
    );
    let (owners, strangers) = (cluster.owners(&key), cluster.strangers(&key));
    let (first, second) = (strangers[0], strangers[strangers.len() - 1]);
    cluster
        .hosts()
        .filter(|host| ![first, second].contains(host))
        .for_each(|host| cluster.hang_disk(host));
    // Neither attempt can get the other's dots from an issuer.
    cluster.hold(|item| item.asks_for_dots() || item.carries_write());
    let attempts = [first, second].map(|host| {
        cluster.begin(
            host,
            &key,
            Write {
                idempotency_key: Some(1),
                ..add("mug", 1)
            },
        )
    });
    let deadline = cluster.now() + seconds(2);
    let has_dots = |cluster: &Cluster, host| {
        cluster
            .held()
            .iter()
            .any(|it| it.from == host && it.carries_write())
    };
    assert!(cluster.run_until(seconds(2), |it| has_dots(it, first) && has_dots(it, second)));
    cluster.release();
    cluster.hold_if_any(move |item| item.carries_write() && owners.contains(&item.to));
    let is_saved = |cluster: &Cluster, attempt| cluster.outcome(attempt).is_some();
    while !attempts.into_iter().all(|it| is_saved(&cluster, it)) {
        cluster.run_for(millis(1));
        assert!(cluster.now() <= deadline, "an attempt took over 2 s");
    }
    assert!(
        cluster.counters().get("twins_aliased") > 0,
        "no twin was found"
    );
    for attempt in attempts {
        assert_eq!(cluster.says(attempt), "saved (degraded)");
    }
    cluster.finish();
}

#[test]
fn nodes_that_come_back_behind_a_slow_uplink_are_waited_for_again() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.isolate(&[a]);
    cluster.run_for(seconds(20));
    cluster.slow_link(&[a], &[b, c], delayed(5000));
    cluster.mend_all();
    cluster.save(a, &key, add("mug", 1));
    cluster.finish();
}

#[test]
fn an_owner_back_on_an_old_disk_does_not_vote_while_its_acknowledgement_may_count() {
    for wait in [1000, 1500, 1800] {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = nine(&key);
        let ([coordinator, _], old) = (neighbours(&cluster, c), cluster.snapshot(a));
        cluster.hang_disk(coordinator);
        // The coordinator becomes the home, so no voter keeps the write for the owner to get back.
        cluster.hold(move |item| item.asks_for_dots() || (item.may_bring_write() && item.to != a));
        // An add to one line would also wait to be told its quantity.
        let mut two_lines = add("mug", 1);
        two_lines.changes.extend(add("pen", 1).changes);
        let write = cluster.begin(coordinator, &key, two_lines);
        assert!(cluster.run_until(seconds(2), |it| !it.holders(&key).is_empty()));
        cluster.run_for(millis(30));
        assert_eq!(cluster.holders(&key), [a]);
        let late = cluster
            .held()
            .iter()
            .find(|item| item.to == b && item.carries_write())
            .unwrap()
            .clone();

        cluster.hold_if_any(move |item| item.from == coordinator && item.may_bring_write());
        cluster.cut(&[a], &[coordinator]);
        // Or the read would find the write on the home, which becomes a holder.
        cluster.cut(&[coordinator], &[a, c]);
        cluster.roll_back(old);
        cluster.start(a);
        cluster.run_for(millis(wait));
        assert_eq!(
            cluster.holders(&key),
            [],
            "the write is on no disk, though one acknowledged it"
        );
        cluster.deliver(late);
        cluster.run_for(millis(50));
        assert_eq!(cluster.says(write), "saved");

        cluster.isolate(&[b]);
        assert_ne!(cluster.shows(c, &key), "nothing", "after {wait} ms");
        cluster.finish();
    }
}

#[test]
fn the_read_before_a_redis_set_leaves_time_for_the_write_when_every_owner_falls_silent() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let (coordinator, began) = (cluster.strangers(&key)[0], cluster.now());
    owners.into_iter().for_each(|owner| cluster.crash(owner));
    cluster.read_any_copy();
    assert_eq!(cluster.shows(coordinator, &key), "nothing (degraded)");
    cluster.save(coordinator, &key, add("mug", 1));
    assert!(cluster.now() - began < seconds(2));
}

#[test]
fn late_news_of_a_disk_that_has_been_mended_since_refuses_nothing() {
    let (mut cluster, [a, _, c]) = three();
    let on_all = Write {
        w: 3,
        ..add("mug", 1)
    };
    cluster.slow_link(&[c], &[a], delayed(4000));
    cluster.fill_disk(c);
    cluster.begin(a, &cart("earlier"), on_all.clone());
    cluster.run_for(seconds(5));
    cluster.mend_disk(c);
    cluster.run_for(seconds(1));
    cluster.save(a, &cart("k"), on_all);
    cluster.finish();
}

#[test]
fn a_peers_requests_are_as_good_a_sign_of_life_as_its_pings() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.slow_link(&[a], &[b, c], delayed(7000));
    cluster.hold(move |item| item.to == a && (item.is_gossip() || item.perhaps().is_background()));
    let write = cluster.begin(a, &key, add("mug", 1));
    for _ in 0..8 {
        cluster.begin(
            b,
            &cart("other"),
            Write {
                w: 3,
                ..add("pen", 1)
            },
        );
        cluster.run_for(seconds(1));
    }
    cluster.release();
    cluster.wait(write);
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn a_delta_that_no_datagram_delivers_to_a_prompt_node_goes_by_stream() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.hold(|it| !it.is_work() && it.bytes() > 400 && it.traffic != Traffic::Ordered);
    let began = cluster.now();
    cluster.save(a, &key, add(&"mug".repeat(150), 1));
    assert!(cluster.now() - began < seconds(2));
    cluster.finish();
}

#[test]
fn a_coordinator_does_not_give_up_on_a_peer_whose_replies_wait_in_its_own_queue() {
    // In the first case the reply may just beat the time for giving up. In the others it is well past that.
    for (per_event, delay) in [(16, 4000), (20, 4400), (25, 4700)] {
        let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
        cluster.starve(
            a,
            Cpu {
                per_event: millis(per_event),
                ..Cpu::default()
            },
        );
        cluster.slow_link(&[c], &[a], delayed(delay));
        let write = cluster.begin(
            a,
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        for number in 0..150 {
            cluster.begin(b, &cart(&number.to_string()), add("pen", 1));
            cluster.run_for(millis(40));
        }
        cluster.mend_cpu(a);
        cluster.wait(write);
        assert_eq!(cluster.says(write), "saved");
        cluster.finish();
    }
}

/// It cannot tell this from a queue of its own.
#[test]
fn a_node_that_hears_one_peer_late_waits_longer_for_the_other() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.slow_link(&[b], &[a], delayed(4000));
    cluster.slow_link(&[c], &[a], delayed(7000));
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.finish();
}

#[test]
fn a_stream_that_stays_stalled_after_its_link_has_recovered_holds_no_write_up() {
    let (mut cluster, [a, b, c]) = three();
    let many_items = |write: usize| Write {
        changes: (0..100)
            .map(|item| Change::Add(format!("item {item} of write {write}"), 1))
            .collect(),
        ..add("mug", 1)
    };
    let slow = cluster.slow_link(&[a], &[b, c], delayed(4000));
    cluster.begin(a, &cart("earlier"), many_items(0));
    cluster.run_for(millis(50));
    cluster.mend_link(slow);
    cluster.run_for(millis(50));
    let began = cluster.now();
    cluster.save(a, &cart("k"), many_items(1));
    assert!(cluster.now() - began < seconds(2));
    cluster.finish();
}

#[test]
fn nor_does_one_that_stalls_with_a_delta_in_it() {
    // The shorter delta goes in datagrams.
    [1, 320].into_iter().for_each(stall_with_a_delta);
}

fn stall_with_a_delta(name_bytes: usize) {
    let (mut cluster, [a, b, c]) = three();
    let many_items = |write: usize| Write {
        changes: (0..100)
            .map(|item| Change::Add(format!("item {item:name_bytes$} of write {write}"), 1))
            .collect(),
        ..add("mug", 1)
    };
    // The link becomes slow behind the write's step, and ahead of its delta.
    cluster.begin(a, &cart("earlier"), many_items(0));
    cluster.run_for(millis(1));
    let slow = cluster.slow_link(&[a], &[b, c], delayed(4000));
    cluster.run_for(millis(50));
    cluster.mend_link(slow);
    cluster.run_for(millis(50));
    let began = cluster.now();
    cluster.save(a, &cart("k"), many_items(1));
    assert!(cluster.now() - began < seconds(2));
    cluster.finish();
}

#[test]
fn owners_that_are_late_are_sent_no_write_twice() {
    const WRITES: usize = 2000;
    let (mut cluster, [a, b, c]) = three();
    [b, c]
        .into_iter()
        .for_each(|owner| cluster.limp_disk(owner, steady(700)));
    let sent = std::rc::Rc::new(std::cell::Cell::new(0));
    let deltas = sent.clone();
    cluster.count(move |item| {
        let carries_write = item.carries_write();
        deltas.update(|sum| sum + if carries_write { item.rows() } else { 0 });
        carries_write
    });
    for number in 0..WRITES {
        cluster.begin(a, &cart(&number.to_string()), add("mug", 1));
        cluster.run_for(millis(2));
    }
    assert!(sent.get() <= 2 * WRITES, "{} were sent", sent.get());
    cluster.finish();
}

/// Found by random search. Each fsync released the answers to eight probes and then the acknowledgement, which the link dropped.
#[test]
fn answers_to_probes_do_not_crowd_a_slow_disks_acknowledgement_off_a_thin_link() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.limp_disk(a, steady(3200));
    let bottleneck = Some(Bottleneck {
        bytes_per_second: 16_000,
        queue: millis(20),
    });
    cluster.slow_link(
        &[a],
        &[c],
        SlowLink {
            bottleneck,
            ..SlowLink::default()
        },
    );
    let write = cluster.begin(
        c,
        &key,
        Write {
            w: 3,
            idempotency_key: Some(1),
            ..add("mug", 1)
        },
    );
    assert!(cluster.run_until(seconds(20), |cluster| cluster.outcome(write).is_some()));
    assert_ne!(cluster.says(write), "refused");
    cluster.finish();
}

/// Every node that the write goes to answers, so only its age can raise the alarm.
#[test]
fn hung_owners_and_a_dead_stranger_are_waited_for_together() {
    let shape = Shape {
        nodes_per_dc: 8,
        round_trips: [40, 60, 80].map(millis),
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    [b, c]
        .into_iter()
        .for_each(|owner| cluster.hang_disk(owner));
    let mut strangers = cluster.strangers(&key).into_iter();
    cluster.crash(
        strangers
            .find(|it| cluster.dc(*it) == cluster.dc(c))
            .unwrap(),
    );
    save_in_time(&mut cluster, a, &key);
    cluster.finish();
}

#[test]
fn a_write_does_not_wait_for_a_node_that_has_started_meanwhile_to_find_the_dead() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    [b, c, neighbours(&cluster, c)[0]]
        .into_iter()
        .for_each(|host| cluster.crash(host));
    let write = cluster.begin(a, &key, add("mug", 1));
    cluster.run_for(millis(800));
    [b, c].into_iter().for_each(|owner| cluster.start(owner));
    cluster.run_for(millis(1200));
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}

#[test]
fn an_add_that_is_amended_among_hung_disks_does_not_search_for_fallbacks_twice() {
    let shape = Shape {
        nodes_per_dc: 20,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let (owners, strangers) = (cluster.owners(&key), cluster.strangers(&key));
    let (entry, other) = (strangers[0], strangers[strangers.len() - 1]);
    (cluster.hosts().filter(|it| ![entry, other].contains(it)))
        .for_each(|host| cluster.hang_disk(host));
    cluster.hold(|item| item.asks_for_dots() || item.carries_write());
    let (began, write) = (cluster.now(), cluster.begin(entry, &key, add("pen", 1)));
    let is_stamped = |cluster: &Cluster| {
        (cluster.held().iter()).any(|it| it.from == entry && it.carries_write())
    };
    assert!(cluster.run_until(seconds(2), is_stamped));
    cluster.set_wall_clock(other, 86_400_000);
    cluster.release();
    cluster.hold_if_any(move |item| item.carries_write() && owners.contains(&item.to));
    assert!(cluster.run_until(
        seconds(2),
        |it| it.node(entry).unwrap().counters().writes_amended == 1
    ));
    assert!(cluster.outcome(write).is_none());
    let astray = cluster.count_if_any(move |item| {
        item.perhaps().saves_at_home() && item.from == entry && item.to != other
    });
    cluster.wait(write);
    assert_eq!(astray.get(), 0, "the second round has tried a hung node");
    assert!(cluster.now() - began <= seconds(2), "it took over 2 s");
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "a write is late"]
    fn issuers_that_answer_all_else_are_passed_over_within_800_ms() {
        pass_over_issuers_that_answer_all_else(millis(800));
    }
}
