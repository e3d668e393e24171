//! What a read leaves out to be quick at a heal costs no right answer.

use std::time::Duration;

use cartwheel_checker::{Change, Request};
use cartwheel_protocol::Meaning;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, remove, seconds, set};

use crate::known_issues::{C, begin_read, taking, time_of, unwatched};
use crate::sharing::{on_one_node, read_strictly, strict};
use crate::{neighbours, nine};

/// Only the reads that are under way when a holder's word comes may pass it over. No owner of the large side gets the mug.
#[test]
fn reads_through_a_node_go_on_showing_a_holders_write_once_one_has() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let holders = neighbours(&cluster, c);
    cluster.isolate(&holders);
    cluster.save(holders[0], &key, add("mug", 1));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(12));
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    let reads = Vec::from_iter((0..500).map(|_| {
        cluster.run_for(millis(4));
        cluster.submit(a, &key, Request::Read(strict(2)))
    }));
    reads.iter().for_each(|read| _ = cluster.wait(*read));
    let (fresh, stale): (Vec<_>, Vec<_>) =
        (reads.into_iter()).partition(|read| cluster.says(*read) == "1 mug, 1 pen");
    let first = fresh.iter().map(|read| cluster.operation(*read).end).min();
    let first = first.expect("no read has shown the mug within 2 s");
    for read in stale {
        let began = cluster.operation(read).start;
        assert!(began <= first, "a later read says {}", cluster.says(read));
    }
}

/// The swap is on the reader's disk and the third owner's, so the read does not send it to the second.
#[test]
fn an_edit_stays_behind_a_request_that_its_read_took_for_settled() {
    for lost in [0, 2] {
        let key = cart("k");
        let (mut cluster, owners @ [a, b, c]) = nine(&key);
        cluster.save(a, &key, add("mug", 1));
        cluster.run_for(seconds(5));
        let mut swap = remove(cluster.read(a, &key), "mug");
        swap.changes.push(Change::Add("pen".into(), 1));
        cluster.hold(move |item| item.to == b && item.from != b && item.may_bring_write());
        cluster.save(a, &key, on_one_node(swap));
        cluster.run_for(seconds(8));
        assert_eq!(cluster.stored(c, &key).quantity(b"pen"), 1);

        let seen = cluster.read(a, &key);
        assert_eq!(cluster.says(seen), "1 pen");
        assert_eq!(cluster.counters().get("reads_shared"), 0);
        cluster.wipe(owners[lost]);
        cluster.save(b, &key, set(seen, "pen", 7));
        let shown = read_strictly(&mut cluster, b, &key, 2);
        assert_eq!(shown, "7 pen", "the edit shows beside the mug");
    }
}

/// Both sides have filled their links to the other as the cut began, and both have edited the carts.
#[test]
fn no_read_waits_for_what_a_busy_link_replays_at_a_heal() {
    let keys = Vec::from_iter((0..50).map(|it| cart(&format!("{{k}}{it}"))));
    let (mut cluster, [a, _, c]) = nine(&keys[0]);
    cluster.isolate(&[&neighbours(&cluster, a)[..], &[a]].concat());
    for (number, key) in keys.iter().cycle().take(1000).enumerate() {
        cluster.begin([a, c][number / 50 % 2], key, add("mug", 1));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(8));
    cluster.mend_all();
    let reads = Vec::from_iter(keys.iter().cycle().take(1000).map(|key| {
        cluster.run_for(millis(2));
        cluster.submit(c, key, Request::Read(strict(2)))
    }));
    reads.iter().for_each(|read| _ = cluster.wait(*read));
    let times = reads.iter().map(|it| cluster.operation(*it));
    let longest = times.map(|it| it.end - it.start).max();
    assert!(longest < Some(35_000_000), "one took {longest:?} ns");
    assert_eq!(cluster.says(reads[0]), "10 mug");
    assert_eq!(cluster.says(reads[999]), "20 mug");
    cluster.finish();
}

/// The others had every cart, but had yet to say so.
#[test]
fn a_holder_pushes_only_the_rows_that_it_has_changed_in_a_cut() {
    let keys = Vec::from_iter((0..20).map(|it| cart(&format!("{{k}}{it}"))));
    let (mut cluster, [a, b, _]) = nine(&keys[0]);
    cluster.run_for(seconds(5));
    for key in &keys {
        cluster.save(b, key, add("mug", 1));
    }
    cluster.isolate(&[&neighbours(&cluster, b)[..], &[b]].concat());
    cluster.save(b, &keys[0], add("pen", 1));
    cluster.run_for(seconds(5));
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(b, &keys[0]), "1 mug, 1 pen");
    for key in &keys[1..] {
        assert_eq!(cluster.shows(b, key), "1 mug");
    }
    // Nor is that one pushed back.
    assert_eq!(cluster.shows(a, &keys[0]), "1 mug, 1 pen");
    assert_eq!(cluster.counters().get("rows_pushed"), 1);
    cluster.release();
    cluster.finish();
}

/// Reads the cart, and replaces one of its lines with another.
fn swap(cluster: &mut Cluster, via: Host, key: &Key, [old, new]: [&str; 2]) {
    let mut swap = remove(cluster.read(via, key), old);
    swap.changes.push(Change::Add(new.into(), 1));
    cluster.save(via, key, swap);
}

/// The second owner's data center has been cut off for a while from a cart with a mug and a cap.
fn long_cut(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners @ [a, b, _]) = nine(key);
    cluster.save(a, key, add("mug", 1));
    cluster.save(a, key, add("cap", 1));
    cluster.run_for(seconds(5));
    cluster.isolate(&[&neighbours(&cluster, b)[..], &[b]].concat());
    // The channel would replay a write that was sent before the silence.
    cluster.read(a, key);
    cluster.save(a, &cart("{k}other"), add("mug", 1));
    cluster.run_for(seconds(5));
    swap(&mut cluster, a, key, ["mug", "pen"]);
    cluster.run_for(seconds(15));
    (cluster, owners)
}

#[test]
fn a_read_takes_what_its_settled_copy_lacks_and_shares_nothing() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = long_cut(&key);
    swap(&mut cluster, b, &key, ["cap", "ink"]);
    cluster.hold(|item| item.means(Meaning::AnswersPull));
    cluster.mend_all();
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(a, &key), "1 ink, 1 pen");
    let counts = ["reads_shared", "rows_pushed"].map(|it| cluster.counters().get(it));
    assert_eq!(counts, [0, 0]);
    cluster.run_for(millis(100));
    assert!(cluster.stored(a, &key).has_line(b"ink"));
    cluster.release();
    cluster.finish();
}

/// The row has been pushed once, so no further push brings the voter the last swap.
#[test]
fn a_read_after_a_heal_still_shares_a_request_that_only_its_own_copy_has() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = long_cut(&key);
    swap(&mut cluster, b, &key, ["cap", "ink"]);
    cluster.hold(|item| item.means(Meaning::AnswersPull));
    cluster.mend_all();
    cluster.run_for(seconds(3));
    cluster.save(a, &key, add("box", 1));
    let mut swap = remove(cluster.read(a, &key), "pen");
    swap.changes.push(Change::Add("jar".into(), 1));
    assert_eq!(cluster.counters().get("rows_pushed"), 1);

    cluster.hold(move |item| item.to != a && item.may_bring_write());
    cluster.save(a, &key, on_one_node(swap));
    assert_eq!(cluster.shows(a, &key), "1 box, 1 ink, 1 jar");
    assert_eq!(cluster.counters().get("reads_shared"), 1);
    cluster.release();
    cluster.finish();
}

/// The side that was cut off took no write, so there is no holder.
#[test]
fn a_read_takes_one_round_trip_for_as_long_as_its_voter_lags() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = long_cut(&key);
    cluster.hold(|item| item.means(Meaning::AnswersPull));
    cluster.mend_all();
    cluster.run_for(seconds(3));
    cluster.save(a, &key, add("box", 1));
    let read = cluster.read(a, &key);
    assert_eq!(cluster.says(read), "1 box, 1 cap, 1 pen");
    assert!(time_of(&mut cluster, read) < millis(20));
    cluster.release();
    cluster.finish();
}

#[test]
fn only_a_busy_node_lets_its_clients_go_first_after_a_long_cut() {
    for (idle_share, is_prompt) in [(1.0, true), (0.0, false)] {
        let key = cart("k");
        let (mut cluster, [_, b, _]) = long_cut(&key);
        cluster.set_idle_share(b, idle_share);
        cluster.mend_all();
        cluster.run_for(millis(2900));
        assert_eq!(cluster.stored(b, &key).has_line(b"pen"), is_prompt);
        cluster.run_for(seconds(3));
        assert!(cluster.stored(b, &key).has_line(b"pen"));
    }
}

/// Nine slow nodes serve 1,100 operations a second with ease, even through the cut.
#[test]
fn a_busy_cluster_keeps_up_when_a_data_center_rejoins() {
    (0..6).for_each(rejoin_a_busy_cluster);
}

fn rejoin_a_busy_cluster(seed: u64) {
    let shape = Shape {
        partitions: 64,
        ..unwatched(3)
    };
    let (mut cluster, mut number) = (Cluster::settled(shape, seed), 0);
    cluster
        .hosts()
        .for_each(|it| cluster.starve(it, taking(Duration::from_micros(500))));
    let mut shop_for = |cluster: &mut Cluster, time| {
        let (until, mut reads) = (cluster.now() + time, Vec::new());
        while cluster.now() < until {
            number += 1;
            let (host, key) = (number % 9, cart(&(number % 10_007).to_string()));
            match number % 7 < 2 {
                true => _ = cluster.begin(host, &key, add("mug", 1)),
                false => reads.push(begin_read(cluster, host, &key, 2)),
            }
            cluster.run_for(Duration::from_micros(900));
        }
        reads
    };
    let before = shop_for(&mut cluster, seconds(10));
    cluster.isolate(&[C, C + 3, C + 6]);
    shop_for(&mut cluster, seconds(55));
    let during = shop_for(&mut cluster, seconds(5));
    cluster.mend_all();
    let after = shop_for(&mut cluster, seconds(10));
    let [before, during, after] = [before, during, after].map(|reads| {
        let mut times = Vec::from_iter(reads.into_iter().map(|it| time_of(&mut cluster, it)));
        times.sort();
        times[times.len() * 99 / 100]
    });
    assert!(before.max(during) <= millis(50), "{before:?}, {during:?}");
    assert!(
        after <= millis(200),
        "the rejoin has stalled the cluster: read p99 is {after:?}"
    );
}
