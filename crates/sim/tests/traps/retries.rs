//! A write retried with its idempotency key applies once.

use cartwheel_checker::Write;
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds, set};

use crate::{neighbours, nine, three};

fn add_once(item: &str) -> Write {
    Write { idempotency_key: Some(1), ..add(item, 1) }
}

#[test]
fn a_first_attempt_that_hides_on_its_crashed_coordinator_is_not_doubled() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.hold(|packet| packet.kind == "store");
    cluster.begin(a, &key, add_once("mug"));
    assert!(cluster.run_until(seconds(1), |cluster| cluster.holders(&key) == [a]));
    cluster.crash(a);
    cluster.take_held();
    cluster.release();

    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn a_paused_first_attempt_does_not_double_its_retry_whenever_it_was_paused() {
    for paused_after in 0..50 {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = nine(&key);
        let [first, _] = neighbours(&cluster, a);
        cluster.begin(first, &key, add_once("mug"));
        cluster.run_for(millis(paused_after));
        cluster.pause(first);
        cluster.save(b, &key, add_once("mug"));
        cluster.finish();
        assert_eq!(cluster.shows(b, &key), "1 mug", "paused after {paused_after} ms");
    }
}

/// Found by random search: it went ahead on fallbacks, without waiting for owners that it still took for dead.
#[test]
fn a_node_that_wakes_from_a_pause_asks_the_owners_that_were_down_before_it() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    [b, c].into_iter().for_each(|owner| cluster.crash(owner));
    cluster.save(a, &key, add("pen", 1));
    cluster.run_for(seconds(1));
    cluster.pause(a);
    [b, c].into_iter().for_each(|owner| cluster.start(owner));
    cluster.run_for(seconds(5));

    let paused = cluster.begin(a, &key, add_once("mug"));
    cluster.save(b, &key, add_once("mug"));
    cluster.resume(a);
    cluster.wait(paused);
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug, 1 pen");
}

/// Found by random search: two attempts swapped dots for ever beside a third that had gone ahead.
#[test]
fn three_attempts_at_once_agree_however_they_are_spaced() {
    for seed in 0..200 {
        let shape = Shape { nodes_per_dc: 1, partitions: 1, ..Default::default() };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, seed));
        for (coordinator, gap) in [(0, seed % 20), (1, seed / 20 * 3), (2, 0)] {
            cluster.begin(coordinator, &key, add_once("mug"));
            cluster.run_for(millis(gap));
        }
        cluster.finish();
        assert_eq!(cluster.shows(0, &key), "1 mug", "seed {seed}");
    }
}

/// Killing one twin would leave this shopper with nothing.
#[test]
fn twins_from_two_sides_of_a_partition_both_stay_once_a_shopper_has_seen_them() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let [second, third] = neighbours(&cluster, a);
    cluster.isolate(&[a, second, third]);
    cluster.save(a, &key, add_once("mug"));
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();

    let seen = cluster.read(a, &key);
    assert_eq!(cluster.says(seen), "2 mug");
    cluster.save(a, &key, set(seen, "mug", 1));
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn a_key_is_remembered_for_two_minutes_through_restarts_and_then_forgotten() {
    for uptime in [0, 100, 175, 355] {
        let (key, (mut cluster, owners)) = (cart("k"), three());
        cluster.run_for(seconds(uptime));
        let first = cluster.save(owners[0], &key, add_once("mug"));
        cluster.run_for(seconds(60));
        owners.into_iter().for_each(|owner| cluster.restart(owner));
        cluster.run_for(seconds(60));
        cluster.save(owners[1], &key, add_once("mug"));
        assert_eq!(cluster.shows(owners[2], &key), "1 mug", "#{first} was forgotten");

        cluster.run_for(seconds(600));
        cluster.save(owners[1], &key, add_once("mug"));
        assert_eq!(cluster.shows(owners[2], &key), "2 mug");
    }
}

#[test]
fn a_key_used_for_another_request_is_rejected() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(a, &key, add_once("mug"));
    let other = cluster.begin(b, &key, add_once("pen"));
    cluster.wait(other);
    assert_eq!(cluster.says(other), "rejected");
    cluster.save(b, &key, add_once("mug"));
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// Found by random search: it took itself for the only owner, and so for a majority.
#[test]
fn a_node_that_has_yet_to_meet_the_cluster_does_not_double_a_retry() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(a, &key, add_once("mug"));
    cluster.wipe(b);
    cluster.start(b);
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn a_retry_after_a_partition_has_healed_finds_a_first_attempt_that_one_owner_knows_of() {
    let key = cart("k");
    let (mut cluster, [_, b, c]) = nine(&key);
    let [second, third] = neighbours(&cluster, c);
    cluster.isolate(&[c, second, third]);
    cluster.save(c, &key, add_once("mug"));
    cluster.run_for(seconds(10));
    cluster.mend_all();
    cluster.run_for(seconds(1));
    cluster.save(b, &key, add_once("mug"));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// Found by random search: the partition healed between the claim and the store.
#[test]
fn an_attempt_that_claimed_on_fallbacks_alone_is_degraded_though_the_owners_store_it() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let [coordinator, _] = neighbours(&cluster, owners[0]);
    cluster.hold(move |packet| packet.kind == "claim" && owners.contains(&packet.to));
    let write = cluster.save(coordinator, &key, add_once("mug"));
    assert!(owners[..2].iter().all(|owner| cluster.holders(&key).contains(owner)));
    assert_eq!(cluster.says(write), "saved (degraded)");
    cluster.finish();
}
